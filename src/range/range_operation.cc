#include "range/range_operation.h"

#include "range/request_executor.h"

namespace zonestore {

RangeOperation::~RangeOperation() {
  if (executor_ == nullptr) return;
  --executor_->active_request_count_;
  executor_->active_payload_bytes_ -= payload_size_;
}

void RangeOperation::finish(Result<void> status) {
  unlink();
  release_lock_and_admission();
  status_ = std::move(status);
  schedule_waiter(waiter_);
}

void RangeOperation::release_lock_and_admission() {
  lock_.release();
  admission_ = {};
}

void RangeOperation::run_callback() {
  unlink();
  if (last_lsn_ != 0) {
    status_ = executor_->log_.check_commit(last_lsn_);
    if (!executor_->log_.is_date_confirmed(last_lsn_)) call_.report_unconfirmed_date();
  }
  on_end_();
}

}  // namespace zonestore
