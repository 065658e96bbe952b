#pragma once

#include <deque>

#include "rpc/tcp_transport.h"

namespace zonestore {

// Writes large batches by reference, and retains each until the peer is known to have read it: on the same host, the
// peer's recv() copies from the sender's memory.
class ZeroCopySender {
 public:
  explicit ZeroCopySender(const TcpTransportOptions& options) : options_(options) {}
  ZeroCopySender(const ZeroCopySender&) = delete;
  ZeroCopySender& operator=(const ZeroCopySender&) = delete;
  ~ZeroCopySender() { retain_batches_permanently(); }

  bool accepts_batch(const BufferChain& bytes) const;
  // Requires: accepts_batch(bytes), and `batch_id` increases along the stream.
  Task<Result<void>> write_batch(Stream& stream, BufferChain bytes, uint64_t batch_id);
  void release_batches(uint64_t last_read_batch_id);
  bool has_retained_batches() const { return !batches_.empty(); }
  // Releases all batches once the peer closes the connection. A paused peer still reads them when it resumes, so
  // after `drain_timeout` only the stream is released.
  Task<> drain_stream(Runtime& runtime, std::unique_ptr<Stream> stream);

 private:
  struct RetainedBatch {
    uint64_t batch_id = 0;
    BufferChain bytes;
  };

  void retain_batches_permanently();

  const TcpTransportOptions& options_;
  std::deque<RetainedBatch> batches_;
};

}  // namespace zonestore
