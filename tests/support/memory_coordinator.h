#pragma once

#include <map>
#include <string>

#include "base/log.h"
#include "cluster/coordinator.h"
#include "runtime/runtime.h"

namespace zonestore {

// A Coordinator in memory, for unit tests. Several nodes may share one.
class MemoryCoordinator : public Coordinator {
 public:
  // Copy it to take a snapshot, and assign it to restore one.
  struct State {
    std::map<std::string, CoordinatorEntry> entries;
    int64_t revision = 1;
  };

  // Each call takes effect after `latency`.
  explicit MemoryCoordinator(Runtime& runtime, Duration latency = 1ms) : runtime_(runtime), latency_(latency) {}

  Task<Result<CoordinatorEntry>> read_key(std::string key) override {
    ZS_CO_TRY(co_await wait_for_quorum());
    co_return get_entry(key);
  }

  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override {
    ZS_CO_TRY(co_await wait_for_quorum());
    std::vector<CoordinatorEntry> entries;
    for (auto entry = state_.entries.lower_bound(prefix);
         entry != state_.entries.end() && entry->first.starts_with(prefix); ++entry) {
      entries.push_back(entry->second);
    }
    co_return entries;
  }

  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override {
    ZS_CHECK(transaction.comparisons.size() <= 128 && transaction.writes.size() <= 128);
    ZS_CO_TRY(co_await wait_for_quorum());
    for (const auto& [key, revision] : transaction.comparisons) {
      if (get_entry(key).revision != revision) {
        co_return make_error(ErrorCode::kConflict, "key={} is not at revision={}", key, revision);
      }
    }
    if (!transaction.writes.empty()) ++state_.revision;
    for (const auto& [key, value] : transaction.writes) {
      state_.entries.erase(key);
      if (value) state_.entries[key] = {key, *value, state_.revision};
    }
    co_return state_.revision;
  }

  CoordinatorEntry get_entry(const std::string& key) const {
    const auto entry = state_.entries.find(key);
    return entry == state_.entries.end() ? CoordinatorEntry{.key = key} : entry->second;
  }
  State& get_state() { return state_; }
  void set_available(bool is_available) { is_available_ = is_available; }

 private:
  Task<Result<void>> wait_for_quorum() {
    co_await runtime_.sleep_for(latency_);
    if (!is_available_) co_return make_error(ErrorCode::kTimeout, "the coordinator has no quorum");
    co_return {};
  }

  Runtime& runtime_;
  Duration latency_;
  State state_;
  bool is_available_ = true;
};

}  // namespace zonestore
