#pragma once

#include <functional>
#include <memory>

#include "runtime/task_scope.h"
#include "s3/body/md5_batcher.h"

namespace zonestore {

class EventLoop;

// Hashes the large bodies of one event loop on a few worker threads. The MD5 of one piece would otherwise delay the
// loop's other requests by over 1 ms (journal/large-bodies.md).
class HashWorkers {
 public:
  explicit HashWorkers(Runtime& runtime);

  // False for a piece whose hashing is too short to repay the hand-off, and for a runtime without threads.
  bool accepts_piece(size_t size) const { return loop_ != nullptr && size >= kMinPieceBytes; }
  Md5Batcher& get_md5_batcher() { return md5_batcher_; }

  // The concurrent pieces of all loops of the process are hashed together, in the lanes of a vector.
  Task<> add_md5_bytes(Md5& md5, BufferChain bytes);
  // Cancellation does not await `function`, so it must own everything that it uses.
  Task<> run_function(std::move_only_function<void()> function);

 private:
  static constexpr size_t kMinPieceBytes = size_t{1} << 20;
  static constexpr uint64_t kFunctionWorkerCount = 4;

  EventLoop* const loop_;
  Md5Batcher md5_batcher_;
  Semaphore function_workers_{kFunctionWorkerCount};
};

}  // namespace zonestore
