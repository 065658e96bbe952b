#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/load_model.h"

namespace zonestore {

struct Overload {
  enum class Cause : uint8_t {
    kSevere,         // The thread has twice the mean load.
    kAscendingKeys,  // Its load is about to exceed the limit.
    kSaturation,     // Its requests wait.
    kPersistent,
  };

  MemberId thread;
  Cause cause = Cause::kPersistent;
  bool has_spare_capacity = false;
  // It is saturated at about the highest load that the others have served, so they may have no headroom.
  bool is_near_peak = false;
};

inline bool is_urgent(std::optional<Overload::Cause> cause) {
  return cause == Overload::Cause::kSevere || cause == Overload::Cause::kSaturation;
}

// Decides which gateway threads should give up load (journal/range-balancing.md).
class OverloadDetector {
 public:
  explicit OverloadDetector(ClusterState& state) : state_(state), config_(state.config.balancer) {}

  // Returns whether the number of threads that can own ranges has changed. Earlier rounds then no longer count.
  bool detect_owner_change();
  // Returns the busiest thread first.
  std::vector<Overload> find_overloads(const LoadModel& model);
  bool is_overloaded(const LoadModel& model, MemberId thread) const;

  void record_attempt(MemberId thread) { threads_.erase(thread); }
  // Each round with the cause kPersistent doubles the evidence that the next one needs, because an imbalance that
  // keeps returning is fluctuation. A severe overload shows that the load has really changed.
  void record_round(const std::set<Overload::Cause>& causes);

 private:
  struct ThreadState {
    Duration overload_duration{};  // Without interruption.
    double evidence_seconds = 0;   // Time above the limit, weighted by the excess, less the time below it.
  };

  std::optional<Overload::Cause> classify_thread(const LoadModel& model, MemberId id, Duration elapsed);

  ClusterState& state_;
  const BalancerConfig& config_;
  std::map<MemberId, ThreadState> threads_;
  Duration update_time_{};
  Duration settled_time_{};
  size_t owner_count_ = 0;
  double recent_round_count_ = 0;
  double peak_load_ = 0;  // A decaying maximum of the mean load.
};

}  // namespace zonestore
