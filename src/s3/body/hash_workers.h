#pragma once

#include <deque>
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

  // The pieces that wait while all workers are busy are hashed together, in the lanes of a vector.
  Task<> add_md5_bytes(Md5& md5, BufferChain bytes);
  // Cancellation does not await `function`, so it must own everything that it uses.
  Task<> run_function(std::move_only_function<void()> function);

 private:
  static constexpr size_t kMinPieceBytes = size_t{1} << 20;
  static constexpr uint64_t kMd5WorkerCount = 2;
  static constexpr uint64_t kOtherWorkerCount = 4;

  struct Md5Job {
    Md5Batcher::Input input;
    Condition ended;
  };

  Task<> run_md5_jobs(Semaphore::Permit worker);

  EventLoop* const loop_;
  Md5Batcher md5_batcher_;
  Semaphore md5_workers_{kMd5WorkerCount};
  Semaphore other_workers_{kOtherWorkerCount};
  std::deque<std::shared_ptr<Md5Job>> md5_jobs_;
  TaskScope scope_;
};

}  // namespace zonestore
