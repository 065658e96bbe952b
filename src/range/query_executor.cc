#include "range/query_executor.h"

#include "base/probe.h"
#include "range/bucket_executor.h"
#include "range/key_generation.h"
#include "range/object_queries.h"

namespace zonestore {
namespace {

// Over twice the CPU time, so listings of parts leave most of the thread to other work.
constexpr Duration kDelayPerListedPart = 12us;
constexpr Duration kPartListingBurst = 4ms;
constexpr Duration kMaxPartListingWait = 300ms;  // Senders report an owner that takes 500 ms as late.

}  // namespace

void QueryExecutor::start_query(RangeOperation& operation) {
  const pb::RangeRequest& request = *operation.get_call().request;
  if (request.has_list_parts_of_upload() && !request.omits_parts()) {
    // A small upload does not wait, and is not refused, behind the listings of large ones.
    const bool is_small =
        !read_only_state_ && has_few_parts(state_.get_index(), request.key(), request.list_parts_of_upload());
    operation.start_task(is_small ? pace_key_listing(operation) : pace_part_listing(operation));
  } else if (request.has_list()) {
    operation.start_task(pace_key_listing(operation));
  } else {
    execute_query(operation, {});
  }
}

Task<> QueryExecutor::pace_part_listing(RangeOperation& operation) {
  const Semaphore::Permit lock = co_await part_listing_lock_.acquire();
  if (next_part_listing_time_ - operation.get_start_time() > kMaxPartListingWait) {
    operation.finish(make_error(ErrorCode::kOverloaded, "the key's range has a backlog of listings of parts"));
    co_return;
  }
  if (runtime_.get_time() < next_part_listing_time_) co_await runtime_.sleep_until(next_part_listing_time_);
  execute_query(operation, {});
  next_part_listing_time_ = std::max(next_part_listing_time_, runtime_.get_time() - kPartListingBurst) +
                            (operation.get_call().response->uploads_size() * kDelayPerListedPart);
}

Task<> QueryExecutor::pace_key_listing(RangeOperation& operation) {
  // With the lock, a step of background work waits behind at most one listing.
  const Semaphore::Permit lock = co_await key_listing_lock_.acquire();
  co_await runtime_.wait_for_step();
  ZS_PROBE("query.listing_started");
  execute_query(operation, {});
}

void QueryExecutor::execute_query(RangeOperation& operation, Result<void> wait_status) {
  CommittedState& state = read_only_state_ ? read_only_state_->get_state() : state_;
  if (wait_status) wait_status = check_bucket_is_open(state, operation.get_call());
  // A listing ends at an undecided key as it does at the end of the range, and its continuation is refused.
  Result<pb::KeyInterval> decided_keys;
  if (wait_status && read_only_state_)
    decided_keys = read_only_state_->find_decided_interval(operation.get_call().get_key());
  const bool is_undecided = !decided_keys;
  if (is_undecided && operation.get_call().request->read().accepts_undecided()) decided_keys = interval_;
  if (!decided_keys) wait_status = std::unexpected(decided_keys.error());
  if (!wait_status) {
    operation.finish(std::move(wait_status));
    return;
  }
  const pb::KeyInterval& keys = read_only_state_ ? *decided_keys : interval_;
  Result<void> status = operation.store_response(answer_query(state, keys, *operation.get_call().request));
  if (is_feature_enabled(root_store_.get_cluster_version(), Feature::kKeyMarks))
    status = add_query_generation(state.get_index(), operation.get_call(), root_store_.get_cluster_version(),
                                  std::move(status));
  if (has_error(status, ErrorCode::kUnavailable)) {
    operation.start_task(repeat_query(operation));
  } else {
    operation.get_call().response->set_is_undecided(is_undecided);
    const pb::ReadOperation& read = operation.get_call().request->read();
    state.get_read_leases().record_read(read, *operation.get_call().response, runtime_.get_time());
    state.get_retained_chunks().record_read(read, *operation.get_call().response);
    operation.start_task(operation.confirm_answer(log_, std::move(status)));
  }
}

Task<> QueryExecutor::repeat_query(RangeOperation& operation) {
  const std::shared_ptr<ReadOnlyState> read_only = read_only_state_;  // The range may replace it meanwhile.
  CommittedState& state = read_only ? read_only->get_state() : state_;
  execute_query(operation, co_await state.load_missing_blocks());
}

}  // namespace zonestore
