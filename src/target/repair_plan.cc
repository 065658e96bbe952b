#include "target/repair_plan.h"

#include <algorithm>
#include <numeric>

#include "base/probe.h"

namespace zonestore {
namespace {

// Once one source is complete, the others are awaited only this long, and only if the cluster map has them up.
constexpr Duration kSlowSourceTimeout = 200ms;

bool is_short(const std::vector<uint32_t>& record_numbers, uint32_t record_limit) {
  return (record_numbers.empty() ? 0 : record_numbers.back() + 1) < record_limit;
}

bool has_gap(const std::vector<uint32_t>& record_numbers) {
  return !record_numbers.empty() && record_numbers.back() >= record_numbers.size();
}

}  // namespace

Task<Result<RepairPlan>> RepairPlan::create(Runtime& runtime, PeerCaller& peers,
                                            const pb::CopyReplicaRequest& request) {
  // The members of a coded segment have other records under the same numbers, each with a valid CRC.
  if (!request.member_digests().empty() ||
      std::ranges::any_of(request.sources(), [](const pb::Replica& source) { return source.member_index() > 0; }))
    co_return make_error(ErrorCode::kInvalidArgument, "the members of a coded segment have no union");
  RepairPlan plan;
  plan.backing_extents_ = &request.backing_extents();
  plan.record_limit_ = request.record_limit();
  for (const pb::Replica& replica : request.sources()) plan.sources_.push_back({.replica = &replica});
  size_t pending_count = plan.sources_.size();
  size_t responsive_pending_count = 0;
  Condition source_ended;
  TaskScope scope;
  for (Source& source : plan.sources_) {
    const bool is_responsive = peers.is_responsive(source.replica->target_id());
    if (is_responsive) ++responsive_pending_count;
    scope.spawn([&, is_responsive]() -> Task<> {
      co_await read_source(peers, source, request.backing_extents(), request.record_limit());
      --pending_count;
      if (is_responsive) --responsive_pending_count;
      source_ended.notify_all();
    });
  }
  while (pending_count > 0 && !plan.has_source(Source::State::kComplete)) co_await source_ended.wait();
  const TimePoint deadline = runtime.get_time() + kSlowSourceTimeout;
  while (responsive_pending_count > 0 && runtime.get_time() < deadline)
    co_await source_ended.wait_until(runtime, deadline);
  scope.cancel_tasks();
  // As in get_witness_strength(), a replaced drive is excused only if a missing record would take three failures.
  const auto has_replied = [](const Source& source) { return source.state >= Source::State::kIncomplete; };
  const bool excuses_replaced_drive = std::ranges::count_if(plan.sources_, has_replied) >= kReplicaCount - 1;
  for (Source& source : plan.sources_) {
    if (source.state != Source::State::kUnreachable) continue;
    peers.mark_unresponsive(source.replica->target_id());
    if (peers.get_view().is_declared_lost(*source.replica) || (source.is_drive_replaced && excuses_replaced_drive))
      source.state = Source::State::kDriveGone;
  }
  ZS_CO_TRY(plan.merge_sources());
  co_return plan;
}

Task<> RepairPlan::read_source(PeerCaller& peers, Source& source, const BackingExtents& extents,
                               uint32_t record_limit) {
  if (is_deferred(*source.replica)) {
    for (const pb::BackingExtent& extent : extents) {
      for (uint32_t index = 0; index < extent.record_count(); ++index)
        source.record_numbers.push_back(extent.first_record_number() + index);
    }
    source.state = Source::State::kIncomplete;
    co_return;
  }
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = *source.replica;
  request.set_seal(true);
  request.set_max_record_count(kRecordsPerStep);
  Source::State state = Source::State::kComplete;
  for (bool has_next_page = true; has_next_page;) {
    const auto reply = co_await peers.call_target(source.replica->target_id(), kReadSummary, request);
    if (!reply) {
      const uint64_t detail = reply.error().detail;
      if (detail == kDriveGoneDetail || detail == kDriveFailedDetail) source.state = Source::State::kDriveGone;
      source.is_drive_replaced = detail == kDriveReplacedDetail;
      co_return;
    }
    const pb::ReadSummaryResponse& page = reply->message;
    for (const pb::RecordHeader& record : page.records()) source.record_numbers.push_back(record.record_number());
    // After a restart, a rollback of the drive may have caused the gap.
    if (page.torn_tail() || (page.restarted() && has_gap(source.record_numbers)))
      state = std::min(state, Source::State::kTornTail);
    if (page.damaged()) state = Source::State::kIncomplete;
    has_next_page = page.has_next_record_number();
    request.set_first_record_number(page.next_record_number());
  }
  source.state = is_short(source.record_numbers, record_limit) ? Source::State::kIncomplete : state;
}

bool RepairPlan::has_source(Source::State state) const {
  return std::ranges::find(sources_, state, &Source::state) != sources_.end();
}

Result<void> RepairPlan::merge_sources() {
  // Backing extents cover every record that may be live, so no other source is needed.
  if (!backing_extents_->empty()) {
    record_numbers_.resize(record_limit_);
    std::iota(record_numbers_.begin(), record_numbers_.end(), 0);
  }
  for (const Source& source : sources_) {
    std::vector<uint32_t> merged;
    std::ranges::set_union(record_numbers_, source.record_numbers, std::back_inserter(merged));
    record_numbers_ = std::move(merged);
  }
  if (has_source(Source::State::kComplete)) return {};
  // Records are stored in any order, so damage to the last one looks like a torn write and may leave a gap. So may a
  // rollback. An unreachable source may hold the missing record, however long it has been down.
  const bool may_lack_record = has_gap(record_numbers_) && has_source(Source::State::kUnreachable);
  if (!may_lack_record && has_source(Source::State::kTornTail)) return {};
  ZS_PROBE("target.repair_without_complete_source");
  const auto count_below_limit = std::ranges::lower_bound(record_numbers_, record_limit_) - record_numbers_.begin();
  if (record_limit_ > 0 && count_below_limit == record_limit_) return {};
  if (has_source(Source::State::kUnreachable) || !has_source(Source::State::kIncomplete)) {
    return make_record_missing_error(
        ErrorCode::kUnavailable, fmt::format("no reachable source is complete up to record_limit={}", record_limit_));
  }
  if (is_short(record_numbers_, record_limit_)) {
    return make_record_missing_error(ErrorCode::kCorruption,
                                     fmt::format("every source ends below record_limit={}", record_limit_));
  }
  return {};
}

CopyItem RepairPlan::make_item(size_t index) const {
  const uint32_t record_number = record_numbers_[index];
  CopyItem item{.destination_record_number = record_number};
  // A committed record is on every replica. So one is uncommitted if a complete source lacks it.
  for (const Source& source : sources_) {
    if (source.state == Source::State::kUnreachable ||
        std::ranges::binary_search(source.record_numbers, record_number)) {
      const RecordCopy copy = locate_copy(*backing_extents_, *source.replica, record_number);
      item.sources.push_back({*copy.replica, copy.record_number});
    } else if (source.state == Source::State::kComplete) {
      item.if_missing = MissingRecordAction::kSkip;
    }
  }
  // GC removes a backing extent only after it has moved that backing extent's live records.
  if (!backing_extents_->empty() && record_number < record_limit_ &&
      find_backing_extent(*backing_extents_, record_number) == nullptr)
    item.if_missing = MissingRecordAction::kWriteEmpty;
  return item;
}

}  // namespace zonestore
