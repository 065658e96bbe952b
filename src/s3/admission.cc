#include "s3/admission.h"

#include <algorithm>

#include "runtime/task_scope.h"

namespace zonestore {
namespace {

// A credential gets no more of a limit once it holds this multiple of what remains.
constexpr uint64_t kMaxUsagePerRemainingUnit = 15;
constexpr uint64_t kMaxBatchesPerCredential = 8;
constexpr Duration kMaxBatchWait = 4s;

}  // namespace

AdmissionController::AdmissionController(Runtime& runtime, const AdmissionLimits& limits)
    : runtime_(runtime),
      limits_(limits),
      small_bodies_{.total_bytes = limits.small_body_budget_bytes},
      large_bodies_{.total_bytes = limits.large_body_budget_bytes} {}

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

AdmissionTicket::AdmissionTicket(AdmissionController& controller)
    : controller_(controller), client_wait_end_time_(controller.runtime_.get_time()) {
  ++controller_.active_request_count_;
}

AdmissionTicket::~AdmissionTicket() {
  release_reservation();
  --controller_.active_request_count_;
  end_bulk_read();
  if (credential_hash_) --get_usage(controller_.request_counts_);
  if (is_follower_) {
    --controller_.follower_count_;
    --get_usage(controller_.follower_counts_);
  }
}

Result<void> AdmissionTicket::check_request_limit() const {
  const uint64_t max_count = controller_.limits_.max_active_requests;
  if (controller_.active_request_count_ <= max_count - get_read_reserve(max_count)) return {};
  return make_error(ErrorCode::kOverloaded, "the gateway is overloaded: max_active_requests={} is reached", max_count);
}

Result<void> AdmissionTicket::set_credential(std::string_view access_key_id) {
  credential_hash_ = std::hash<std::string_view>()(access_key_id);
  const uint64_t max_count = controller_.limits_.max_active_requests;
  const uint64_t remaining_count = max_count - std::min(max_count, controller_.active_request_count_ - 1);
  if (get_usage(controller_.request_counts_)++ <= kMaxUsagePerRemainingUnit * remaining_count) return {};
  return make_error(ErrorCode::kOverloaded,
                    "the gateway is overloaded: the credential has used its share of max_active_requests={}",
                    max_count);
}

Result<void> AdmissionTicket::reserve_body(uint64_t body_size) {
  release_reservation();
  const bool is_small = body_size <= controller_.limits_.max_small_body_size;
  BodyBudget& budget = is_small ? controller_.small_bodies_ : controller_.large_bodies_;
  const uint64_t required_bytes = std::min(body_size, controller_.limits_.stream_window_bytes);
  uint64_t& credential_bytes = get_usage(budget.reserved_bytes);
  const uint64_t min_available_bytes =
      std::max({required_bytes, credential_bytes / kMaxUsagePerRemainingUnit, get_read_reserve(budget.total_bytes)});
  if (budget.available_bytes < min_available_bytes) controller_.evict_stalled_requests(budget, min_available_bytes);
  if (budget.available_bytes < min_available_bytes) {
    return make_error(ErrorCode::kOverloaded, "the gateway is overloaded: {}_body_budget_bytes is exhausted",
                      is_small ? "small" : "large");
  }
  budget.available_bytes -= required_bytes;
  budget_ = &budget;
  credential_bytes += required_bytes;
  credential_bytes_ = &credential_bytes;
  reserved_bytes_ = required_bytes;
  restart_progress_interval();
  return {};
}

Result<void> AdmissionTicket::admit_follower() {
  const uint64_t max_count = controller_.limits_.max_follower_count;
  uint64_t& credential_count = get_usage(controller_.follower_counts_);
  if (credential_count >= kMaxUsagePerRemainingUnit * (max_count - controller_.follower_count_)) {
    return make_error(ErrorCode::kOverloaded,
                      "the gateway is overloaded: the credential has its share of the {} followers that "
                      "max_connections allows",
                      max_count);
  }
  is_follower_ = true;
  ++controller_.follower_count_;
  ++credential_count;
  return {};
}

Task<Result<Semaphore::Permit>> AdmissionTicket::admit_batch() {
  std::unique_ptr<Semaphore>& limit =
      controller_.batch_limits_[get_credential_hash() % controller_.batch_limits_.size()];
  if (!limit) limit = std::make_unique<Semaphore>(kMaxBatchesPerCredential);
  const auto acquire_permit = [&]() -> Task<Result<Semaphore::Permit>> { co_return co_await limit->acquire(); };
  Result<Semaphore::Permit> permit = co_await run_with_timeout(controller_.runtime_, kMaxBatchWait, acquire_permit());
  if (permit) co_return permit;
  co_return make_error(ErrorCode::kOverloaded,
                       "the gateway is overloaded: the credential has a backlog of DeleteObjects requests");
}

void AdmissionTicket::record_progress(uint64_t byte_count) {
  progress_bytes_ += byte_count;
  if (budget_ != nullptr && progress_bytes_ >= controller_.limits_.min_progress_bytes) restart_progress_interval();
}

bool AdmissionTicket::try_admit_read_ahead(uint64_t offset, uint64_t body_size) {
  const uint64_t end_offset = std::min(offset + reserved_bytes_, body_size);
  if (budget_ != &controller_.large_bodies_) return true;
  if (!std::exchange(is_bulk_read_, true)) controller_.read_pacer_.add_stream();
  if (end_offset <= admitted_read_bytes_) return true;
  if (!controller_.read_pacer_.try_admit_bytes(end_offset - admitted_read_bytes_)) return false;
  admitted_read_bytes_ = end_offset;
  return true;
}

Task<> AdmissionTicket::wait_for_read_turn(uint64_t offset) {
  // Short turns let every paced stream progress often, so that no client times out.
  constexpr uint64_t kBytesPerTurn = uint64_t{128} << 10;
  if (offset < admitted_read_bytes_) co_return;
  const uint64_t previous_bytes = std::exchange(admitted_read_bytes_, offset + kBytesPerTurn);
  co_await controller_.read_pacer_.admit_bytes(get_credential_hash(), admitted_read_bytes_ - previous_bytes);
}

Task<> AdmissionTicket::admit_bulk_read(uint64_t byte_count) {
  ReadPacer& pacer = controller_.read_pacer_;
  if (!std::exchange(is_bulk_read_, true)) pacer.add_stream();
  if (!pacer.try_admit_bytes(byte_count)) co_await pacer.admit_bytes(get_credential_hash(), byte_count);
}

void AdmissionTicket::end_bulk_read() {
  if (std::exchange(is_bulk_read_, false)) controller_.read_pacer_.remove_stream();
}

void AdmissionTicket::start_response() { cluster_wait_ = controller_.runtime_.get_time() - client_wait_end_time_; }

void AdmissionTicket::record_append() {
  if (budget_ == &controller_.small_bodies_) controller_.read_pacer_.record_append(reserved_bytes_, cluster_wait_);
}

void AdmissionTicket::set_client_wait(ClientWaitBase* client_wait) {
  const int change = int{client_wait_ != nullptr} - int{client_wait != nullptr};
  controller_.active_request_count_ += change;
  if (credential_hash_) get_usage(controller_.request_counts_) += change;
  client_wait_ = client_wait;
  client_wait_end_time_ = controller_.runtime_.get_time();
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
  *credential_bytes_ -= reserved_bytes_;
  budget_ = nullptr;
  unlink();
}

}  // namespace zonestore
