#include "cluster/shared_polls.h"

namespace zonestore {

Task<Result<CoordinatorEntry>> SharedPolls::poll_key(Runtime& runtime, std::string key,
                                                     Task<Result<CoordinatorEntry>> poll) {
  constexpr Duration kCheckInterval = 20ms;
  // A poll of a stuck thread expires like any other.
  while (const std::optional<Poll> shared = join_poll(key, runtime.get_time())) {
    if (shared->result) co_return *shared->result;
    co_await runtime.sleep_for(kCheckInterval);
  }
  Result<CoordinatorEntry> result = co_await poll;
  const std::scoped_lock lock(mutex_);
  polls_[key] = {runtime.get_time(), result};
  co_return result;
}

std::optional<SharedPolls::Poll> SharedPolls::join_poll(const std::string& key, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Poll& poll = polls_[key];
  if (poll.time > now - kMaxAge) return poll;
  poll = {.time = now};
  return std::nullopt;
}

}  // namespace zonestore
