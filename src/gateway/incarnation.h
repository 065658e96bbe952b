#pragma once

#include <functional>
#include <optional>

#include "cluster/membership.h"
#include "gateway/caller.h"

namespace zonestore {

// A stall or isolation of this length ends an incarnation.
inline constexpr Duration kMaxInterruption = 800ms;

// A period in which a gateway thread has run and been connected without interruption. It ends when the thread notices
// its own stall or isolation, or when the controller revokes it. Starting the next one needs no other node.
//
// Invariant: a mutation is sent to its owner only during the incarnation in which its first byte arrived.
class Incarnation {
 public:
  // Called after a stall with a time before it. Input that is not yet read may have arrived that early.
  using StallCallback = std::function<void(TimePoint)>;

  Incarnation(Runtime& runtime, Membership& membership);

  uint64_t get_id() const { return id_; }
  void set_stall_callback(StallCallback on_stall) { on_stall_ = std::move(on_stall); }

  // Succeeds if a mutation of `caller` may execute now, or if `caller` is null. Errors: kFenced.
  Result<void> check_caller(const Caller* caller);

  // The thread is isolated while replies of owners are missing and it hears from no owner and no controller.
  void record_reply() { silence_start_time_.reset(); }
  void record_missing_reply();

  // `reason` is a metric label.
  void start_next_incarnation(const char* reason);

 private:
  Task<> monitor_thread();
  void detect_stall();

  Runtime& runtime_;
  Membership& membership_;
  StallCallback on_stall_;
  uint64_t id_;  // Random, and not 0.
  TimePoint start_time_;
  const char* start_reason_ = "";
  TimePoint last_run_time_;
  std::optional<TimePoint> silence_start_time_;
  TaskScope scope_;
};

}  // namespace zonestore
