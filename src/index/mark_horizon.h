#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "index/index.pb.h"
#include "runtime/runtime.h"

namespace zonestore::lsm {

// Lets an index discard marks without returning a missing key to an earlier generation (journal/generations.md).
// Invariant: each change since get_id() was drawn still has its mark, or a later one of its key, and that mark's time
// is above get_time_ms(). So the id and such a time identify the state of a missing key, whatever the clocks do.
class MarkHorizon {
 public:
  explicit MarkHorizon(Runtime& runtime) : runtime_(runtime) {}

  uint64_t get_id() const { return value_.id(); }
  int64_t get_time_ms() const { return value_.time_ms(); }
  const pb::MarkHorizon& get_value() const { return value_; }

  // `states` are those of the index's sources. A release before 0.5.0 discards marks, and stores no horizon.
  void load_states(std::span<const pb::IndexState> states) {
    if (states.empty()) return;
    value_ = states.front().mark_horizon();
    const auto has_same_horizon = [&](const pb::IndexState& state) {
      return state.has_mark_horizon() && state.mark_horizon().id() == get_id();
    };
    if (!std::ranges::all_of(states, has_same_horizon)) set_time(0);
  }

  void record_new_mark(int64_t time_ms) {
    if (time_ms <= get_time_ms()) set_time(time_ms - 1);
  }

  // The horizon also passes the marks that have yet to expire, so it moves about once per kMarkLifetimeMs.
  void record_discarded_mark(int64_t time_ms) {
    if (time_ms > get_time_ms()) set_time(std::max(time_ms, runtime_.get_min_unix_time_ms() - 1));
  }

  // The deletion's author has called record_discarded_mark(), but its horizon may not have reached the checkpoint.
  void record_unmarked_deletion() {
    if (is_inherited_) set_time(get_time_ms());
  }

 private:
  void set_time(int64_t time_ms) {
    value_.set_time_ms(time_ms);
    value_.set_id(runtime_.generate_random());
    is_inherited_ = false;
  }

  Runtime& runtime_;
  pb::MarkHorizon value_;
  bool is_inherited_ = true;
};

}  // namespace zonestore::lsm
