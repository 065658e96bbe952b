#include "runtime/loop_pacer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace zonestore {
namespace {

constexpr double kMinUtilization = 0.3;
constexpr Duration kIdleWakeupLatency = 50us;
constexpr int kPeriodPerWait = 16;
constexpr Duration kMaxPeriod = 1200us;
constexpr int kSmoothedSampleCount = 4;

}  // namespace

SchedulerStatisticsReader::SchedulerStatisticsReader()
    : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

SchedulerStatistics SchedulerStatisticsReader::read_statistics() const {
  std::array<char, 80> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) < 0) return {};
  char* position = text.data();
  const auto parse_field = [&] { return std::strtoll(position, &position, 10); };
  return {.run_time = Duration(parse_field()), .wait_time = Duration(parse_field()), .run_count = parse_field()};
}

void LoopPacer::add_sample(TimePoint now, const SchedulerStatistics& statistics) {
  const double utilization = to_seconds(statistics.run_time - statistics_.run_time) / to_seconds(now - sample_time_);
  const Duration wait = (statistics.wait_time - statistics_.wait_time) /
                        std::max<int64_t>(1, statistics.run_count - statistics_.run_count);
  sample_time_ = now;
  statistics_ = statistics;
  mean_utilization_ += (utilization - mean_utilization_) / kSmoothedSampleCount;
  mean_wait_ += (std::min(wait, kMaxPeriod) - mean_wait_) / kSmoothedSampleCount;
  period_ = mean_utilization_ < kMinUtilization
                ? Duration()
                : std::clamp(kPeriodPerWait * (mean_wait_ - kIdleWakeupLatency), Duration(), kMaxPeriod);
}

}  // namespace zonestore
