#pragma once

#include <list>

#include "segment/record_reader.h"

namespace zonestore {

// Limits the object data that one thread has requested from targets, so that a backlog of reads waits in the gateway.
// In the queue of the gateway's link it would delay heartbeats, probes and log rounds, and so cause a failover.
class ReadWindow {
 public:
  ReadWindow(Runtime& runtime, RecordReader& reader) : runtime_(runtime), reader_(reader) {}

  // Calls RecordReader::read_records() once the window admits `batch`, in arrival order.
  Task<Result<std::vector<BufferChain>>> read_records(RecordBatch batch);
  // The last batch that is admitted may exceed it.
  uint64_t get_window_bytes() const { return window_bytes_; }
  bool has_backlog() const { return admission_lock_.get_available_units() == 0; }

 private:
  static constexpr uint64_t kMinWindowBytes = uint64_t{2} << 20;

  struct Read {
    // A read that takes longer waits for failed targets, and no longer occupies the window.
    TimePoint expiry_time;
    uint64_t byte_count = 0;
  };

  uint64_t count_bytes_in_flight() const;

  Runtime& runtime_;
  RecordReader& reader_;
  uint64_t window_bytes_ = kMinWindowBytes;
  std::list<Read> reads_;
  Semaphore admission_lock_{1};
  Condition read_ended_;
};

}  // namespace zonestore
