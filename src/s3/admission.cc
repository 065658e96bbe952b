#include "s3/admission.h"

#include <algorithm>

namespace zonestore {

AdmissionController::AdmissionController(Runtime& runtime, const AdmissionLimits& limits)
    : runtime_(runtime), limits_(limits) {
  small_bodies_.available_bytes = limits.small_body_budget_bytes;
  large_bodies_.available_bytes = limits.large_body_budget_bytes;
}

void AdmissionController::evict_stalled_requests(BodyBudget& budget, uint64_t required_bytes) {
  const TimePoint stall_threshold = runtime_.get_time() - limits_.progress_interval;
  while (budget.available_bytes < required_bytes && !budget.tickets.empty() &&
         budget.tickets.front().progress_time_ < stall_threshold) {
    AdmissionTicket& ticket = budget.tickets.front();
    if (ticket.client_wait_ == nullptr) {
      ticket.restart_progress_interval();  // It waits for the cluster.
      continue;
    }
    ticket.release_reservation();
    ticket.client_wait_->cancel_task();
    schedule_waiter(ticket.client_wait_->waiter);
  }
}

AdmissionTicket::AdmissionTicket(AdmissionController& controller) : controller_(controller) {
  ++controller_.active_request_count_;
}

AdmissionTicket::~AdmissionTicket() {
  release_reservation();
  --controller_.active_request_count_;
}

Result<void> AdmissionTicket::check_request_limit() const {
  if (controller_.active_request_count_ <= controller_.limits_.max_active_requests) return {};
  return make_error(ErrorCode::kOverloaded, "the gateway is overloaded: max_active_requests={} is reached",
                    controller_.limits_.max_active_requests);
}

Result<void> AdmissionTicket::reserve_body(uint64_t body_size) {
  release_reservation();
  const bool is_small = body_size <= controller_.limits_.max_small_body_size;
  BodyBudget& budget = is_small ? controller_.small_bodies_ : controller_.large_bodies_;
  const uint64_t required_bytes = std::min(body_size, controller_.limits_.stream_window_bytes);
  if (budget.available_bytes < required_bytes) controller_.evict_stalled_requests(budget, required_bytes);
  if (budget.available_bytes < required_bytes) {
    return make_error(ErrorCode::kOverloaded, "the gateway is overloaded: {}_body_budget_bytes is exhausted",
                      is_small ? "small" : "large");
  }
  budget.available_bytes -= required_bytes;
  budget_ = &budget;
  reserved_bytes_ = required_bytes;
  restart_progress_interval();
  return {};
}

void AdmissionTicket::record_progress(uint64_t byte_count) {
  progress_bytes_ += byte_count;
  if (budget_ != nullptr && progress_bytes_ >= controller_.limits_.min_progress_bytes) restart_progress_interval();
}

void AdmissionTicket::set_client_wait(ClientWaitBase* client_wait) {
  if (client_wait_ != nullptr) ++controller_.active_request_count_;
  client_wait_ = client_wait;
  if (client_wait_ != nullptr) --controller_.active_request_count_;
}

void AdmissionTicket::restart_progress_interval() {
  progress_bytes_ = 0;
  progress_time_ = controller_.runtime_.get_time();
  unlink();
  budget_->tickets.push_back(*this);
}

void AdmissionTicket::release_reservation() {
  if (budget_ == nullptr) return;
  budget_->available_bytes += reserved_bytes_;
  budget_ = nullptr;
  unlink();
}

}  // namespace zonestore
