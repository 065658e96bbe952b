#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "cluster/coordinator.h"
#include "runtime/runtime.h"

namespace zonestore {

// Lets the threads of a process reuse each other's Coordinator::poll_shared_key(), so that etcd's load does not grow
// with their number. Thread-safe.
class SharedPolls {
 public:
  static constexpr Duration kMaxAge = 250ms;

  // Returns the result of a poll that is running or has ended within kMaxAge, or else awaits `poll`.
  Task<Result<CoordinatorEntry>> poll_key(Runtime& runtime, std::string key, Task<Result<CoordinatorEntry>> poll);

 private:
  struct Poll {
    TimePoint time = TimePoint::min();  // Of its start, and then of its end.
    std::optional<Result<CoordinatorEntry>> result;
  };

  // Returns nothing if the caller must poll.
  std::optional<Poll> join_poll(const std::string& key, TimePoint now);

  std::mutex mutex_;
  std::map<std::string, Poll> polls_;
};

}  // namespace zonestore
