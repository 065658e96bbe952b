#include "rpc/zero_copy_sender.h"

#include <list>

namespace zonestore {
namespace {

// Referring to a page costs about as much as copying a short buffer.
constexpr size_t kMinMeanBufferBytes = size_t{12} << 10;
constexpr size_t kMaxRetainedBatchCount = 16;

}  // namespace

// The peer can read these bytes even after this process has exited, so their memory is never reused.
void ZeroCopySender::retain_batches_permanently() {
  static std::mutex mutex;
  static auto& unread_batches = *new std::list<RetainedBatch>();  // NOLINT(bugprone-unhandled-exception-at-new)
  const std::scoped_lock lock(mutex);
  std::ranges::move(batches_, std::back_inserter(unread_batches));
  batches_.clear();
}

bool ZeroCopySender::accepts_batch(const BufferChain& bytes) const {
  return options_.use_zero_copy && !options_.tls && batches_.size() < kMaxRetainedBatchCount &&
         bytes.size() >= kMinMeanBufferBytes * (bytes.end() - bytes.begin());
}

Task<Result<void>> ZeroCopySender::write_batch(Stream& stream, BufferChain bytes, uint64_t batch_id) {
  batches_.push_back({batch_id, bytes});
  return stream.write_all_by_reference(std::move(bytes), options_.stall_timeout);
}

void ZeroCopySender::release_batches(uint64_t last_read_batch_id) {
  while (!batches_.empty() && batches_.front().batch_id <= last_read_batch_id) batches_.pop_front();
}

Task<> ZeroCopySender::drain_stream(Runtime& runtime, std::unique_ptr<Stream> stream) {
  const TimePoint deadline = runtime.get_time() + options_.drain_timeout;
  co_await stream->shutdown_write();
  while (has_retained_batches() && runtime.get_time() < deadline) {
    const Result<Buffer> bytes = co_await stream->read_some(deadline);
    if (bytes ? bytes->empty() : !has_error(bytes, ErrorCode::kTimeout)) batches_.clear();
  }
  retain_batches_permanently();
}

}  // namespace zonestore
