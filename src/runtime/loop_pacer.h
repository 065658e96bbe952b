#pragma once

#include "base/file_descriptor.h"
#include "runtime/runtime.h"

namespace zonestore {

// Totals since the start of a thread.
struct SchedulerStatistics {
  Duration run_time{};
  Duration wait_time{};  // Runnable, but without a processor.
  int64_t run_count = 0;
};

// Reads the statistics of the thread that constructed it. They are 0 if the kernel keeps none.
class SchedulerStatisticsReader {
 public:
  SchedulerStatisticsReader();
  SchedulerStatistics read_statistics() const;

 private:
  FileDescriptor file_;
};

// Chooses the minimum interval between the polls of an event loop (journal/append-path.md).
//
// When busy loops outnumber the processors, each wake-up delays another loop. They then poll less often, in proportion
// to that delay. A loop that is mostly idle, or that gets a processor at once, is not paced.
class LoopPacer {
 public:
  bool needs_sample(TimePoint now) const { return now >= sample_time_ + kSampleInterval; }
  void add_sample(TimePoint now, const SchedulerStatistics& statistics);
  Duration get_period() const { return period_; }

 private:
  static constexpr Duration kSampleInterval = 25ms;

  TimePoint sample_time_;
  SchedulerStatistics statistics_;
  double mean_utilization_ = 0;
  Duration mean_wait_{};
  Duration period_{};
};

}  // namespace zonestore
