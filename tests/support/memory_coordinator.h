#pragma once

#include <string>

#include "cluster/coordinator.h"
#include "runtime/runtime.h"
#include "support/coordinator_state.h"

namespace zonestore {

// A Coordinator in memory, for unit tests. Several nodes may share one.
class MemoryCoordinator : public Coordinator {
 public:
  // Each call takes effect after `latency`.
  explicit MemoryCoordinator(Runtime& runtime, Duration latency = 1ms) : runtime_(runtime), latency_(latency) {}

  Task<Result<CoordinatorEntry>> read_key(std::string key) override {
    ZS_CO_TRY(co_await wait_for_quorum());
    co_return get_entry(key);
  }

  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override {
    ZS_CO_TRY(co_await wait_for_quorum());
    co_return state_.read_prefix(prefix);
  }

  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override {
    CoordinatorState::check_etcd_limits(transaction);  // Also without a quorum.
    ZS_CO_TRY(co_await wait_for_quorum());
    const Result<int64_t> revision = state_.commit_transaction(transaction);
    if (transaction.writes.empty() || transaction.writes.front().key != lost_reply_key_) co_return revision;
    co_return make_error(ErrorCode::kTimeout, "the reply for key={} was lost", std::exchange(lost_reply_key_, {}));
  }

  CoordinatorEntry get_entry(const std::string& key) const { return state_.read_key(key); }
  CoordinatorState& get_state() { return state_; }
  void set_available(bool is_available) { is_available_ = is_available; }
  void drop_next_write_reply(std::string key) { lost_reply_key_ = std::move(key); }

 private:
  Task<Result<void>> wait_for_quorum() {
    co_await runtime_.sleep_for(latency_);
    if (!is_available_) co_return make_error(ErrorCode::kTimeout, "the coordinator has no quorum");
    co_return {};
  }

  Runtime& runtime_;
  Duration latency_;
  CoordinatorState state_;
  bool is_available_ = true;
  std::string lost_reply_key_;
};

}  // namespace zonestore
