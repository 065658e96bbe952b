#include "recovery/log_sealer.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "segment/summary_reader.h"

namespace zonestore {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kMinOptionalWait = 100ms;

Task<> wait_for_topology_change(ClusterView& view, uint64_t topology_version) {
  while (view.get_topology_version() == topology_version) co_await view.get_change_condition().wait();
}

}  // namespace

Task<std::vector<SealedSegment>> LogSealer::seal_segments(pb::RangeRoot root) {
  Runtime& runtime = services_.runtime;
  const TimePoint now = runtime.get_time();
  const TimePoint first_attempt_time = first_attempt_time_.emplace(first_attempt_time_.value_or(now));
  optional_deadline_ = now + std::clamp<Duration>(now - first_attempt_time, kMinOptionalWait, kMaxOptionalSummaryWait);

  for (const pb::LogSegment& listing : root.log_segments()) segments_.push_back({.listing = listing});
  TaskScope scope;
  scope.spawn(follow_cluster_map());
  for (SealedSegment& segment : segments_) {
    for (int index = 0; index < kReplicaCount; ++index)
      scope.spawn(seal_replica(&segment, index, root.checkpoint_lsn() + 1));
  }
  while (true) {
    WitnessStrength weakest = WitnessStrength::kComplete;
    for (const SealedSegment& segment : segments_) weakest = std::min(weakest, get_witness_strength(segment));
    const TimePoint deadline = expects_further_summary() ? optional_deadline_ : now + kMinOptionalWait;
    if (weakest == WitnessStrength::kInsufficient) {
      co_await evidence_changed_.wait();
    } else if (weakest == WitnessStrength::kSufficient && runtime.get_time() < deadline) {
      co_await evidence_changed_.wait_until(runtime, deadline);
    } else {
      if (weakest == WitnessStrength::kSufficient) ZS_PROBE("recovery.replica_not_awaited");
      break;
    }
  }
  scope.cancel_tasks();
  reported_absences_.clear();
  co_return std::exchange(segments_, {});
}

bool LogSealer::expects_further_summary() const {
  for (const SealedSegment& segment : segments_) {
    for (int index = 0; index < kReplicaCount; ++index) {
      if (segment.summaries[index] || segment.absences[index] != Absence::kSilent) continue;
      const pb::Replica& replica = segment.listing.segment().replicas(index);
      if (is_readable(services_.view.get_replica_state(replica)) ||
          !services_.targets.is_suspected(replica.target_id()))
        return true;
    }
  }
  return false;
}

std::vector<pb::Replica> LogSealer::list_awaited_replicas() const {
  std::vector<pb::Replica> replicas;
  if (services_.runtime.get_time() < optional_deadline_) return replicas;
  for (const SealedSegment& segment : segments_) {
    if (get_witness_strength(segment) != WitnessStrength::kInsufficient) continue;
    const auto may_answer = [&](int index) {
      return !segment.summaries[index] && segment.absences[index] != Absence::kGone;
    };
    // If every replica is gone or damaged, only the return of a gone one can help.
    const bool needs_gone_replica = std::ranges::none_of(std::views::iota(0, kReplicaCount), may_answer);
    for (int index = 0; index < kReplicaCount; ++index) {
      const pb::Replica& replica = segment.listing.segment().replicas(index);
      const auto& summary = segment.summaries[index];
      const bool is_awaited = needs_gone_replica ? !summary || summary->rolled_back() : may_answer(index);
      if (is_awaited && std::ranges::count(replicas, replica.drive_id(), &pb::Replica::drive_id) == 0)
        replicas.push_back(replica);
    }
  }
  return replicas;
}

Task<> LogSealer::seal_replica(SealedSegment* segment, int replica_index, uint64_t min_lsn) {
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = segment->listing.segment().replicas(replica_index);
  request.set_seal(true);
  request.set_min_lsn(min_lsn);
  while (true) {
    const uint64_t topology_version = services_.view.get_topology_version();
    auto summary = co_await fetch_summary(services_.targets, request, kRequestTimeout);
    evidence_changed_.notify_all();
    if (summary) {
      if (!segment->summaries[replica_index].emplace(*std::move(summary)).rolled_back()) co_return;
      // The target may restart with the drive's original.
      co_await wait_for_topology_change(services_.view, topology_version);
      continue;
    }
    const uint64_t detail = has_error(summary, ErrorCode::kUnavailable) ? summary.error().detail : 0;
    Absence& reported = reported_absences_[request.replica().drive_id()] = Absence::kSilent;
    if (detail == kDriveFailedDetail) reported = Absence::kFailed;
    // Without stored clean stops, every replacement of a drive during a planned outage would need an operator.
    const bool has_clean_stops = is_feature_enabled(services_.view.get_cluster_version(), Feature::kCleanStops);
    if (detail == kDriveReplacedDetail) reported = has_clean_stops ? Absence::kReplaced : Absence::kFailed;
    if (detail == kDriveGoneDetail) reported = Absence::kGone;
    update_absences(*segment);
    co_await services_.runtime.sleep_for(kRetryInterval);
  }
}

Task<> LogSealer::follow_cluster_map() {
  while (true) {
    for (SealedSegment& segment : segments_) update_absences(segment);
    evidence_changed_.notify_all();
    co_await wait_for_topology_change(services_.view, services_.view.get_topology_version());
  }
}

void LogSealer::update_absences(SealedSegment& segment) const {
  const ClusterView& view = services_.view;
  for (int index = 0; index < kReplicaCount; ++index) {
    const pb::Replica& replica = segment.listing.segment().replicas(index);
    const auto reported = reported_absences_.find(replica.drive_id());
    const Absence absence = reported == reported_absences_.end() ? Absence::kSilent : reported->second;
    segment.absences[index] = view.is_declared_lost(replica) ? Absence::kGone : absence;
  }
}

}  // namespace zonestore
