#include "gateway/incarnation.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kCheckInterval = 100ms;
static_assert(2 * kCheckInterval < kMaxInterruption);  // An idle thread does not look stalled.

}  // namespace

Incarnation::Incarnation(Runtime& runtime, Membership& membership)
    : runtime_(runtime),
      membership_(membership),
      id_(runtime.generate_random() | 1),
      last_run_time_(runtime.get_time()) {
  membership_.set_incarnation(id_);
  scope_.spawn(monitor_thread());
}

Result<void> Incarnation::check_caller(const Caller* caller) {
  if (caller == nullptr) return {};
  ZS_TRY(caller->check_authorization());
  detect_stall();  // After a stall, input is processed before timers.
  if (caller->get_arrival_time() < start_time_) {
    ZS_PROBE("fence.earlier_incarnation_refused");
    return make_error(ErrorCode::kFenced, "the request may predate an interruption of the gateway (reason={})",
                      start_reason_);
  }
  if (caller->is_abandoned()) {
    ZS_PROBE("fence.abandoned_request_refused");
    return make_error(ErrorCode::kFenced, "the client closed or half-closed its connection before the response");
  }
  return {};
}

void Incarnation::record_missing_reply() {
  const TimePoint now = runtime_.get_time();
  silence_start_time_ = std::max(silence_start_time_.value_or(now), membership_.get_contact_time());
  if (now - *silence_start_time_ < kMaxInterruption) return;
  ZS_PROBE("fence.isolation_noticed");
  start_next_incarnation("isolation");
}

void Incarnation::start_next_incarnation(const char* reason) {
  id_ = runtime_.generate_random() | 1;
  start_time_ = runtime_.get_time() + 1ns;  // Later than every arrival so far, even if the clock has stopped.
  start_reason_ = reason;
  silence_start_time_.reset();
  membership_.set_incarnation(id_);
  if (on_stall_) on_stall_(last_run_time_);
  log_warning("the gateway thread refuses the mutations that it has received so far: reason={}", reason);
  get_counter("zonestore_gateway_interruptions_total",
              "Stalls, isolations and suspicions after which a gateway thread refused its pending mutations.",
              {{"reason", reason}})
      .Increment();
}

Task<> Incarnation::monitor_thread() {
  while (true) {
    co_await membership_.get_change_condition().wait_for(runtime_, kCheckInterval);
    detect_stall();
    if (membership_.is_incarnation_revoked(id_)) start_next_incarnation("declared_down");
  }
}

void Incarnation::detect_stall() {
  const Duration stall = runtime_.get_time() - last_run_time_;
  if (stall >= kMaxInterruption) {
    ZS_PROBE("fence.stall_noticed");
    start_next_incarnation("stall");
  }
  last_run_time_ = runtime_.get_time();
}

}  // namespace zonestore
