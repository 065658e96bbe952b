#pragma once

#include <openssl/md5.h>

#include <span>
#include <string>

#include "base/buffer.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

inline constexpr size_t kMd5LaneCount = 8;
// Fewer streams are hashed faster one after another.
inline constexpr size_t kMinMd5LaneCount = 3;

class Md5 {
 public:
  Md5();

  void add_bytes(std::string_view bytes);
  std::string finish_digest();

 private:
  friend class Md5Batcher;

  MD5_CTX context_{};
};

// Hashes the concurrent bodies of one thread in the lanes of a vector. One MD5 is a chain of dependent instructions,
// so eight take about as long as two (journal/read-path.md).
class Md5Batcher {
 public:
  explicit Md5Batcher(Runtime& runtime) : runtime_(runtime) {}

  // Waits at most one iteration of the event loop for other callers.
  Task<> add_bytes(Md5& md5, BufferChain bytes);

  struct Input {
    Md5 md5;
    BufferChain bytes;
  };
  // Hashes all `inputs` at once, on any thread.
  static void hash_inputs(std::span<Input> inputs);

 private:
  struct Job : ListHook {
    // Hashes bytes until `bytes` starts with whole, contiguous blocks, and returns their count: 0 at its end.
    size_t align_to_block();

    Md5& md5;
    BufferChain bytes;
  };

  static void run_jobs(IntrusiveList<Job>& jobs);

  Runtime& runtime_;
  IntrusiveList<Job> jobs_;
};

}  // namespace zonestore
