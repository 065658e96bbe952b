#include "gateway/read_window.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace zonestore {
namespace {

// The window grows while reads are faster than this, and shrinks while they are slower.
constexpr Duration kTargetLatency = 50ms;
constexpr uint64_t kReadBytesPerStepByte = 4;  // The window changes by at most a quarter per round trip.
constexpr uint64_t kMaxUnlimitedReadBytes = uint64_t{16} << 10;
constexpr Duration kReadExpiryTimeout = 1s;

}  // namespace

Task<Result<std::vector<BufferChain>>> ReadWindow::read_records(RecordBatch batch) {
  const BatchPacer::Exemption exemption(runtime_.batch_pacer);
  uint64_t byte_count = 0;
  for (const RecordRead& record : batch.records) byte_count += record.length;
  if (byte_count <= kMaxUnlimitedReadBytes) co_return co_await reader_.read_records(std::move(batch));
  Semaphore::Permit lock = co_await admission_lock_.acquire();
  while (count_bytes_in_flight() >= window_bytes_) co_await read_ended_.wait_for(runtime_, kTargetLatency);
  // A window that is mostly unused must not grow, or it would admit any later burst.
  const bool may_grow = 2 * (count_bytes_in_flight() + byte_count) >= window_bytes_;
  const TimePoint start_time = runtime_.get_time();
  const auto read = reads_.insert(reads_.end(), {start_time + kReadExpiryTimeout, byte_count});
  const absl::Cleanup end_read = [&] {
    reads_.erase(read);
    read_ended_.notify_all();
  };
  lock.reset();

  auto payloads = co_await reader_.read_records(std::move(batch));
  const uint64_t step_bytes = byte_count / kReadBytesPerStepByte;
  if (runtime_.get_time() - start_time > kTargetLatency) {
    window_bytes_ -= std::min(step_bytes, window_bytes_ - kMinWindowBytes);
  } else if (payloads && may_grow) {
    window_bytes_ += step_bytes;
  }
  co_return payloads;
}

uint64_t ReadWindow::count_bytes_in_flight() const {
  const TimePoint now = runtime_.get_time();
  uint64_t byte_count = 0;
  for (const Read& read : reads_) byte_count += now < read.expiry_time ? read.byte_count : 0;
  return byte_count;
}

}  // namespace zonestore
