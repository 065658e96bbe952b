#include "range/range_operation.h"

#include "base/metrics.h"
#include "range/request_executor.h"

namespace zonestore {
namespace {

// These errors say nothing about the range's objects.
bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kNotOwner || code == ErrorCode::kUnavailable || code == ErrorCode::kOverloaded ||
         code == ErrorCode::kUnknownOutcome || code == ErrorCode::kBucketClosed || code == ErrorCode::kFenced ||
         code == ErrorCode::kRecentlyChanged || code == ErrorCode::kPossiblyLate;
}

prometheus::Counter& get_stage_counter(const char* stage) {
  return get_counter("zonestore_write_stage_seconds_total", "Time that payloads have spent at their owner, by stage.",
                     {{"stage", stage}});
}

}  // namespace

RangeOperation::~RangeOperation() {
  if (executor_ == nullptr) return;
  --executor_->active_request_count_;
  executor_->active_payload_bytes_ -= payload_size_;
}

void RangeOperation::finish(Result<void> status) {
  unlink();
  release_lock_and_admission();
  if (!status && executor_ != nullptr) executor_->record_refusal(call_, status.error());
  status_ = std::move(status);
  schedule_waiter(waiter_);
}

Task<> RangeOperation::confirm_answer(RangeLog& log, Result<void> status) {
  release_lock_and_admission();
  if (status || !is_retryable(status.error().code)) {
    if (Result<void> confirmed = co_await log.confirm_ownership(); !confirmed) status = std::move(confirmed);
  }
  finish(std::move(status));
}

Result<void> RangeOperation::store_response(Result<pb::RangeResponse> answer) const {
  if (!answer) return std::unexpected(std::move(answer).error());
  call_.response->Swap(&*answer);
  return {};
}

void RangeOperation::release_lock_and_admission() {
  lock_.release();
  admission_ = {};
}

void RangeOperation::record_stage_durations() const {
  thread_local auto& admission = get_stage_counter("admission");
  thread_local auto& ordering = get_stage_counter("ordering");
  thread_local auto& replication = get_stage_counter("replication");
  thread_local auto& unlogged = get_stage_counter("unlogged");
  const TimePoint now = executor_->runtime_.get_time();
  if (last_lsn_ == 0) {
    unlogged.Increment(to_seconds(now - start_time_));
    return;
  }
  admission.Increment(to_seconds(admission_wait_));
  ordering.Increment(to_seconds(submission_time_ - start_time_ - admission_wait_));
  replication.Increment(to_seconds(now - submission_time_));
}

void RangeOperation::run_callback() {
  unlink();
  if (executor_ != nullptr && payload_size_ > 0) record_stage_durations();
  if (last_lsn_ != 0) {
    status_ = executor_->log_.check_commit(last_lsn_);
    if (!executor_->log_.is_date_confirmed(last_lsn_)) call_.report_unconfirmed_date();
  }
  on_end_();
}

}  // namespace zonestore
