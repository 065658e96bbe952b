#pragma once

#include <functional>
#include <span>

#include "gateway/bucket_client.h"
#include "gateway/object_service.h"

namespace zonestore {

// Stages a byte range of a stored object as the body of a write. Targets copy its whole chunks (see ChunkCopier). This
// thread reads and sends only the partial chunks at both ends, and those whose copy has failed.
class BodyCopier {
 public:
  // Stages at most kMaxRequestPayloadSize bytes at an offset of the body.
  using PieceSender = std::function<Task<Result<void>>(uint64_t, BufferChain)>;

  BodyCopier(ObjectReader& source, BucketClient& client, const std::string& key, StreamId upload, PieceSender sender)
      : source_(source), client_(client), key_(key), upload_(upload), send_piece_(std::move(sender)) {}

  // False if the copy is short, or if sending the bytes would merge many small chunks.
  static bool is_worthwhile(const ObjectReader& source);

  Task<Result<void>> stage_body();

 private:
  static constexpr uint64_t kMaxConcurrentBatchCount = 8;

  Task<> start_task(Task<Result<void>> task);
  Task<Result<void>> copy_batch(pb::ChunkPage batch);
  // Stages the source from `offset` on as chunks with `lengths`.
  Task<Result<void>> send_chunks(uint64_t offset, std::vector<uint32_t> lengths);

  ObjectReader& source_;
  BucketClient& client_;
  const std::string& key_;
  const StreamId upload_;
  const PieceSender send_piece_;
  Semaphore slots_{kMaxConcurrentBatchCount};
  Result<void> outcome_;
  TaskScope scope_;
};

}  // namespace zonestore
