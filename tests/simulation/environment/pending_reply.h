#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "runtime/sync.h"
#include "simulation/environment/process.h"

namespace zonestore::simulation {

// The result of a request that a process has sent. Copies share the state, which outlives a cancelled caller.
template <typename T>
class PendingReply {
 public:
  explicit PendingReply(Process& caller) : state_(std::make_shared<State>(caller)) {}

  Process& get_caller() const { return state_->caller; }

  // The first result wins. Not callable from a process.
  void deliver_result(Result<T> result) const {
    if (!state_->arrived.has_waiters()) return;
    state_->caller.deliver_input([state = state_, result = std::move(result)]() mutable {
      state->result = std::move(result);
      state->arrived.notify_all();
    });
  }

  Task<Result<T>> wait_for_result(Duration timeout) const {
    co_await state_->arrived.wait_for(state_->caller, timeout);
    std::optional<Result<T>>& result = state_->result;
    if (!result) co_return make_error(ErrorCode::kTimeout, "no reply within timeout={}s", to_seconds(timeout));
    co_return *std::move(result);
  }

 private:
  struct State {
    Process& caller;
    std::optional<Result<T>> result = {};
    Condition arrived = {};
  };

  std::shared_ptr<State> state_;
};

}  // namespace zonestore::simulation
