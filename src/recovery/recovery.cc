#include "recovery/recovery.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "recovery/excused_replicas.h"
#include "recovery/record_rewriter.h"
#include "recovery/restore_check.h"
#include "runtime/steps.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr size_t kMaxNamedTargetCount = 8;

bool has_all_summaries(const SealedSegment& segment) {
  return std::ranges::all_of(segment.summaries, [](const auto& summary) { return summary.has_value(); });
}

// Returns the replicas that have listed records of a segment whose other replicas have not all answered.
std::vector<pb::Replica> list_remaining_replicas(std::span<const SealedSegment> segments) {
  std::vector<pb::Replica> replicas;
  for (const SealedSegment& segment : segments) {
    if (has_all_summaries(segment)) continue;
    for (int index = 0; index < kReplicaCount; ++index) {
      const auto& summary = segment.summaries[index];
      if (summary && !summary->records().empty()) replicas.push_back(segment.listing.segment().replicas(index));
    }
  }
  return replicas;
}

// Whether each record of `tail` in such a segment has a replica with an intact zone header.
bool has_intact_headers(const Recovery::Tail& tail, const CopyVerifier& verifier) {
  std::map<SegmentId, std::vector<pb::Replica>> remaining_replicas;
  for (const SealedSegment& segment : tail.sealed_segments) {
    if (!has_all_summaries(segment))
      remaining_replicas[segment.listing.segment().segment_id()] = list_remaining_replicas({&segment, 1});
  }
  return std::ranges::all_of(tail.records, [&](const RecoveredRecord& record) {
    const auto remaining = remaining_replicas.find(record.location.segment_id);
    return remaining == remaining_replicas.end() ||
           std::ranges::any_of(record.rewrite_sources.empty() ? remaining->second : record.rewrite_sources,
                               std::bind_front(&CopyVerifier::has_intact_header, &verifier));
  });
}

}  // namespace

Task<Result<Recovery::Tail>> Recovery::recover_tail(CheckpointLoader load_checkpoint) {
  services_.targets.detect_silent_targets();
  TaskScope checkpoint_scope;
  checkpoint_scope.spawn([&]() -> Task<> {
    for (auto loaded = co_await load_checkpoint(); !loaded; loaded = co_await load_checkpoint())
      co_await wait_to_retry(loaded.error());
  });

  if (root_store_.get_root().sequence() == 0) co_await wait_for_failure_domains(services_);
  const auto [zone_sequence, manifest_lsn] =
      co_await collect_zone_evidence(services_, root_store_.get_root(), unchecked_target_ids_);
  if (zone_sequence > root_store_.get_root().sequence()) {
    co_await root_store_.report_newer_zone(zone_sequence);
    co_return make_error(ErrorCode::kNotOwner, "a zone names root sequence={}", zone_sequence);
  }

  Result<Tail> tail = co_await try_recover_tail(checkpoint_scope, manifest_lsn);
  while (!tail) {
    co_await wait_to_retry(tail.error());
    tail = co_await try_recover_tail(checkpoint_scope, manifest_lsn);
  }
  co_await checkpoint_scope.join_tasks();
  co_return tail;
}

Task<> Recovery::release_tail(Tail tail) const {
  Runtime& runtime = services_.runtime;
  tail.rewrite_segments.clear();  // Releases their pins.
  co_await destroy_in_steps(runtime, std::move(tail.records), kRecoveredRecordsPerStep);
  for (SealedSegment& segment : tail.sealed_segments) {
    for (auto& summary : segment.summaries) {
      if (summary) co_await destroy_in_steps(runtime, std::move(*summary->mutable_records()), kRecoveredRecordsPerStep);
    }
  }
}

void Recovery::fill_report(pb::RangeReport& report) const {
  report.set_has_verified_copies(copy_verifier_.has_verified_copies());
  report.set_scrub_id(copy_verifier_.get_scrub_id());
  for (pb::Replica& replica : sealer_.list_awaited_replicas()) *report.add_awaited_replicas() = std::move(replica);
  for (const uint32_t target_id : unchecked_target_ids_) report.add_awaited_replicas()->set_target_id(target_id);
  std::set<std::string> names;
  for (const pb::Replica& replica : report.awaited_replicas()) {
    const TargetInfo* target = services_.view.find_target(replica.target_id());
    if (names.size() < kMaxNamedTargetCount)
      names.insert(target == nullptr ? std::to_string(replica.target_id()) : target->name);
  }
  if (names.empty()) {
    report.set_stall_reason(stall_reason_);
  } else if (unchecked_target_ids_.empty()) {
    report.set_stall_reason(
        fmt::format("the end of its log may be only on targets that have not answered: {}", fmt::join(names, ", ")));
  } else {
    report.set_stall_reason(
        fmt::format("targets in three failure domains have not answered since the cluster restarted, and may hold "
                    "writes that a restored etcd lacks: {}",
                    fmt::join(names, ", ")));
  }
}

Task<Result<Recovery::Tail>> Recovery::try_recover_tail(TaskScope& checkpoint_scope, uint64_t manifest_lsn) {
  std::vector<SealedSegment> segments = co_await sealer_.seal_segments(root_store_.get_root());
  ZS_PROBE("recovery.sealed");
  // Version 0.1.0 stored records in the root if it had no zones for their rewrite.
  segments.insert(segments.begin(), make_inline_segment(root_store_.get_root()));
  ZS_CO_ASSIGN(RecoveryPlan plan, co_await plan_recovery(services_.runtime, root_store_.get_root(), segments));
  segments.erase(segments.begin());
  const uint64_t last_lsn = plan.get_last_possibly_committed_lsn(root_store_.get_root().checkpoint_lsn());
  Tail tail{.records = std::move(plan.records)};
  tail.excused_replicas = list_excused_replicas(segments, last_lsn);
  tail.sealed_segments = std::move(segments);
  // Unless an operator has accepted the loss of the log's end, only a later root can have removed committed records.
  const bool is_checked = root_store_.get_root().checked_epoch() == root_store_.get_root().epoch();
  if (!is_checked && last_lsn < manifest_lsn && tail.excused_replicas.empty()) {
    ZS_PROBE("recovery.tail_was_reset");
    co_await root_store_.report_newer_zone(root_store_.get_root().sequence() + 1);
    co_return make_error(ErrorCode::kNotOwner, "the log ends at lsn={}, but a manifest has lsn={}", last_lsn,
                         manifest_lsn);
  }
  const Result<void> rewritten = co_await rewrite_tail(tail, checkpoint_scope);
  if (rewritten) co_return tail;
  co_await copy_verifier_.verify_copies(root_store_.get_root(), predict_segment_table(tail));
  if (copy_verifier_.needs_scrub() &&
      co_await copy_verifier_.scrub_tail_replicas(list_remaining_replicas(tail.sealed_segments)) &&
      has_intact_headers(tail, copy_verifier_)) {
    const SegmentMap table = predict_segment_table(tail);
    co_await copy_verifier_.scrub_copies(root_store_.get_root(), table,
                                         std::bind_front(&Recovery::confirm_assumptions, this, std::cref(tail)));
  }
  co_return std::unexpected(rewritten.error());
}

// If the segments were released, the record that freed them has committed. If a drive has rolled back instead, a later
// recovery could drop that record, and need a segment whose last copy was erased. The root's bound suits both cases.
// It likewise keeps the record of a repair that has supplied a segment's last copy.
Task<Result<void>> Recovery::confirm_assumptions(const Tail& tail, const CopyVerifier::Assumptions& assumptions) {
  uint64_t lsn = 0;
  if (!assumptions.released_ids.empty()) {
    ZS_CO_ASSIGN(lsn, co_await find_freeing_lsn_(tail.records, assumptions.released_ids));
  }
  const auto is_repaired = [&](const pb::Segment& segment) {
    return assumptions.repaired_ids.contains(segment.segment_id());
  };
  bool has_repair_in_group = false;
  for (size_t index = 0; index < tail.records.size(); ++index) {
    const pb::LogRecord& record = tail.records[index].record;
    has_repair_in_group |= std::ranges::any_of(record.put_segments(), is_repaired);
    if (!record.continues() && std::exchange(has_repair_in_group, false))
      lsn = std::max(lsn, root_store_.get_root().checkpoint_lsn() + index + 1);
  }
  if (lsn <= root_store_.get_root().committed_lsn()) co_return {};
  ZS_PROBE("recovery.freeing_record_kept");
  co_return co_await root_store_.update_root([lsn](pb::RangeRoot& root) { root.set_committed_lsn(lsn); });
}

// The tail's own records need no entry, because their summaries have just been read. Requires: the checkpoint is
// loaded.
SegmentMap Recovery::predict_segment_table(const Tail& tail) const {
  SegmentMap segments = table_;
  for (const RecoveredRecord& recovered : tail.records) {
    for (const pb::Segment& segment : recovered.record.put_segments()) {
      pb::Segment& entry = segments[segment.segment_id()];
      entry = entry.replicas().empty() ? segment : predict_table_entry(entry, segment, recovered.is_committed);
    }
    for (const SegmentId segment_id : recovered.record.released_segments()) segments.erase(segment_id);
  }
  return segments;
}

// If the free zones do not suffice, it proceeds in steps. Each replaces segments in the root by the copies made so far,
// and resets them. The end of the log stays open, because the remaining records may still be lost.
Task<Result<void>> Recovery::rewrite_tail(Tail& tail, TaskScope& checkpoint_scope) {
  while (true) {
    std::vector<RecoveredRecord*> records = plan_next_segment_rewrite(tail);
    const bool is_last_step = records.empty();
    for (RecoveredRecord& record : tail.records) {
      if (is_last_step && !record.rewrite_sources.empty()) records.push_back(&record);
    }
    if (!records.empty() &&
        (has_failed_rewrite_ || !services_.targets.get_zones().can_place_segment(pb::ZONE_CLASS_CHECKPOINT)))
      co_await on_blocked_(tail.records);
    const pb::ZoneClass zone_class = is_borrowing_ ? pb::ZONE_CLASS_CHECKPOINT : pb::ZONE_CLASS_OVERFLOW;
    const Result<void> outcome = co_await rewrite_records(services_, allocator_, zone_class, records, copy_timeout_,
                                                          source_index_, failed_targets_, tail.rewrite_segments);
    // A packed run is written one append at a time, which takes long on slow drives.
    if (has_error(outcome, ErrorCode::kTimeout)) copy_timeout_ = std::min<Duration>(2 * copy_timeout_, 4s);
    // A destination waits for a source whose drive hangs, so each source is tried alone before all are tried again.
    if (!outcome && source_index_) {
      if (++*source_index_ == kReplicaCount) source_index_.reset();
    } else if (has_error(outcome, ErrorCode::kTimeout)) {
      source_index_ = 0;
    }
    if (outcome && is_last_step) co_return {};
    co_await checkpoint_scope.join_tasks();
    const std::vector<SegmentId> superseded_ids = take_superseded_segments(tail, /*includes_checkpointed=*/false);
    // A failed step may take more zones than it frees, and must not take the one that a whole segment's copy needs.
    const bool lacks_zones = has_error(outcome, ErrorCode::kNoSpace);
    const bool must_return_zones = !tail.rewrite_segments.empty() && (is_borrowing_ ? !is_last_step : lacks_zones);
    const bool has_progressed = outcome || (!superseded_ids.empty() && !must_return_zones);
    if (has_progressed) {
      ZS_CO_TRY(co_await root_store_.update_root([&](pb::RangeRoot& root) {
        remove_log_segments(root, superseded_ids);
        add_log_segments(root, tail.rewrite_segments);
        add_excused_replicas(root, tail.excused_replicas);
        root.set_checked_epoch(root.epoch());
      }));
      if (!std::exchange(tail.rewrite_segments, {}).empty()) ZS_PROBE("recovery.partial_rewrite_listed");
    }
    co_await reset_unlisted_segments(services_, root_store_.get_root(), table_,
                                     list_committed_releases(root_store_.get_root().checkpoint_lsn(), tail.records));
    if (has_progressed) continue;
    has_failed_rewrite_ = true;
    is_borrowing_ |= lacks_zones;
    co_return outcome;
  }
}

// The records to rewrite may be a few of each segment. A step that borrows copies a whole one, so that it frees a zone.
std::vector<RecoveredRecord*> Recovery::plan_next_segment_rewrite(Tail& tail) const {
  if (!is_borrowing_) return {};
  for (const SealedSegment& source : tail.sealed_segments) {
    if (has_checkpointed_records(table_, source.listing.segment().segment_id())) continue;
    auto records = plan_segment_rewrite(source, tail.sealed_segments, root_store_.get_root(), tail.records);
    if (records.empty()) continue;
    ZS_PROBE("recovery.whole_segment_rewritten");
    return records;
  }
  return {};
}

// Removing them from the root keeps repeated failovers from growing it and from holding zones. If one holds a record
// from before the tail, the manifest's table has it.
std::vector<SegmentId> Recovery::take_superseded_segments(Tail& tail, bool includes_checkpointed) const {
  std::vector<SegmentId> segment_ids;
  std::erase_if(tail.sealed_segments, [&](const SealedSegment& segment) {
    const SegmentId segment_id = segment.listing.segment().segment_id();
    if (!includes_checkpointed && has_checkpointed_records(table_, segment_id)) return false;
    if (!is_superseded(segment, root_store_.get_root(), tail.records)) return false;
    segment_ids.push_back(segment_id);
    return true;
  });
  return segment_ids;
}

Task<Result<void>> Recovery::install_root(Tail& tail, std::span<const AllocatedSegment> standbys) {
  const uint64_t last_lsn = root_store_.get_root().checkpoint_lsn() + tail.records.size();
  const std::vector<SegmentId> superseded_ids = take_superseded_segments(tail, /*includes_checkpointed=*/true);
  stall_reason_ = "etcd has not confirmed the new root";
  ZS_CO_TRY(co_await root_store_.update_root([&](pb::RangeRoot& root) {
    remove_log_segments(root, superseded_ids);
    add_log_segments(root, tail.rewrite_segments);
    for (pb::LogSegment& listing : *root.mutable_log_segments()) {
      if (!listing.has_last_lsn()) listing.set_last_lsn(last_lsn);
    }
    add_log_segments(root, standbys);
    add_excused_replicas(root, tail.excused_replicas);
    root.set_committed_lsn(last_lsn);
    root.set_recovered_epoch(root.epoch());
  }));
  ZS_PROBE("recovery.root_installed");
  co_return {};
}

Task<> Recovery::wait_to_retry(Error error) {
  ZS_PROBE("recovery.retried");
  if (error.message != stall_reason_)
    log_warning("recovery of range={:016x} is waiting: {}", root_store_.get_root().range_id(), error.message);
  stall_reason_ = std::move(error.message);
  co_await services_.runtime.sleep_for(kRetryInterval);
}

}  // namespace zonestore
