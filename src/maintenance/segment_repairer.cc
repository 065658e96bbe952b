#include "maintenance/segment_repairer.h"

#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "cluster/node_id.h"
#include "maintenance/origin_order.h"
#include "protocol/origins.h"
#include "segment/restarted_target.h"

namespace zonestore {
namespace {

constexpr Duration kMinScanInterval = 100ms;
constexpr Duration kScanIntervalPerSegment = 100us;
constexpr Duration kMinCopyTimeout = 10s;
constexpr double kSlowestCopyBytesPerSecond = 4e6;
constexpr double kMoveRateFraction = 0.25;
constexpr Duration kMaxRetryDelay = 20s;
constexpr Duration kZoneRetryDelay = 20ms;
constexpr Duration kOriginEvacuationDelay = 100ms;

Duration get_transfer_time(const pb::Segment& segment, double bytes_per_second) {
  return std::chrono::ceil<Duration>(static_cast<double>(segment.capacity_bytes()) / bytes_per_second * 1s);
}

}  // namespace

Task<> SegmentRepairer::run() {
  Runtime& runtime = context_.runtime;
  TaskScope workers;
  for (size_t index = 0; index < budget_.paced_slots.size(); ++index)
    workers.spawn(process_queue(/*is_urgent=*/false, index));
  for (size_t index = 0; index < RepairBudget::kUrgentSlotCount; ++index)
    workers.spawn(process_queue(/*is_urgent=*/true, index));
  while (true) {
    const bool is_exact = context_.range.get_index().has_exact_usage();
    const uint64_t reconciler_version = reconciler_.get_version();
    // A change of the topology may have removed the cause of any failure.
    if (statistics_.topology_version != context_.view.get_topology_version()) backoffs_.clear();
    std::erase_if(backoffs_, [&](const auto& entry) { return context_.find_segment(entry.first) == nullptr; });
    co_await scan_segment_table();
    const TimePoint deadline = runtime.get_time() + (is_exact ? context_.config.scan_interval : Duration());
    co_await runtime.sleep_for(context_.scale_interval(kMinScanInterval, kScanIntervalPerSegment));
    while (runtime.get_time() < deadline && statistics_.topology_version == context_.view.get_topology_version() &&
           reconciler_version == reconciler_.get_version()) {
      co_await context_.view.get_change_condition().wait_for(runtime, kMinScanInterval);
    }
  }
}

// A deferred replica counts as defective: it is readable through its origins, and its replacement frees them.
ReplicaCondition SegmentRepairer::get_condition(const pb::Segment& segment, const pb::Replica& replica) const {
  ReplicaCondition condition{.state = get_copy_state(context_.view, segment, replica),
                             .is_defective = is_deferred(replica) || reconciler_.is_defective(replica),
                             .is_verified = reconciler_.is_verified(segment, replica)};
  if (const TargetInfo* target = context_.view.find_target(replica.target_id())) {
    condition.failure_domain =
        is_unknown_node_name(target->name) ? std::string_view() : std::string_view(target->failure_domain);
  }
  return condition;
}

ReplacementPlan SegmentRepairer::plan_segment_repair(const pb::Segment& segment) const {
  boost::container::small_vector<ReplicaCondition, kReplicaCount> conditions;
  for (const pb::Replica& replica : segment.replicas()) conditions.push_back(get_condition(segment, replica));
  return plan_replacements({conditions.data(), conditions.size()});
}

// True if the data has three copies, and the target of the origins can write the deferred replica from its own zones.
bool SegmentRepairer::can_compact_origins(const pb::Segment& segment, const ReplacementPlan& plan) const {
  if (plan.is_urgent() || segment.origins().empty()) return false;
  const pb::Replica& replica = segment.replicas(plan.replaced_indexes.front());
  return is_deferred(replica) && get_copy_state(context_.view, segment, replica) == ReplicaState::kHealthy;
}

Task<> SegmentRepairer::scan_segment_table() {
  SegmentStatistics statistics{.topology_version = context_.view.get_topology_version()};
  pb::RangeReport& report = statistics.report;
  RepairQueue urgent_queue;
  RepairQueue paced_queue;
  std::vector<SegmentId> evicted_ids;
  OriginGraph origin_graph;
  co_await context_.scan_segments([&](const pb::Segment& segment) {
    const SegmentId segment_id = segment.segment_id();
    const bool is_primary = context_.range.is_primary(segment);
    // It may remain in the table as an origin, with its other replicas reset.
    if (is_primary && collector_.is_dead(segment)) {
      // The range whose deferred replica names this origin may not have counted that replica yet.
      if (!shared_.get_peer_usage(segment).value_or(PeerUsage()).origin_replica_ids.empty())
        report.set_unverified_segments(report.unverified_segments() + 1);
      return;
    }
    count_live_data(segment, statistics);
    if (is_primary) report.set_segment_count(report.segment_count() + 1);
    const ReplacementPlan plan = plan_segment_repair(segment);
    // A drain is complete only when no range reads from the drive.
    if (plan.is_draining && (is_primary || context_.range.is_referenced(segment_id))) {
      report.set_draining_segments(report.draining_segments() + 1);
    }
    if (is_primary && segment.record_limit() > 0) count_verified_copies(segment, plan, report);
    // Recovery needs a replica even of an empty segment in the root, to prove that it is empty.
    if (is_primary && plan.intact_count < kReplicaCount &&
        (segment.record_limit() > 0 || context_.range.is_in_root(segment_id))) {
      report.set_under_replicated_segments(report.under_replicated_segments() + 1);
      if (!plan.is_readable) report.set_unreadable_segments(report.unreadable_segments() + 1);
    } else if (segment.kind() == pb::SEGMENT_KIND_LOG && segment.epoch() == context_.range.get_root().epoch() &&
               has_restarted_target(context_.view, segment) && context_.range.is_in_root(segment_id)) {
      // The restarted replica may have a torn tail, and recovery cannot rely on such a replica alone.
      report.set_under_replicated_segments(report.under_replicated_segments() + 1);
      context_.range.request_checkpoint();
    }
    if (plan.replaced_indexes.empty() || !is_primary) return;
    if (context_.is_in_use(segment_id)) {
      // GC closes a segment with a deferred replica once repair can write that replica.
      if (!plan.is_urgent() && (!segment.origins().empty() || collector_.is_evacuating(segment_id))) return;
      // The log replaces its unused standby segments by itself.
      if (segment.record_limit() > 0) evicted_ids.push_back(segment_id);
    } else if (can_compact_origins(segment, plan)) {
      for (const pb::Origin& origin : segment.origins()) origin_graph[segment_id].insert(origin.source_segment_id());
    } else {
      (plan.is_urgent() ? urgent_queue : paced_queue).emplace(plan.intact_count, 0, segment_id);
    }
  });
  for (const SegmentId segment_id : order_by_freed_origins(origin_graph))
    paced_queue.emplace(kReplicaCount, paced_queue.size(), segment_id);
  for (const SegmentId segment_id : evicted_ids) {
    if (active_ids_.contains(segment_id)) continue;
    ZS_PROBE("repair.segment_evicted");
    collector_.close_segment(segment_id);
    if (context_.is_in_use(segment_id)) context_.range.evict_segment(segment_id);
  }
  statistics_ = std::move(statistics);
  repair_count_ = 0;
  urgent_queue_ = std::move(urgent_queue);
  paced_queue_ = std::move(paced_queue);
  if (!urgent_queue_.empty() || !paced_queue_.empty()) queues_filled_.notify_all();
}

void SegmentRepairer::count_verified_copies(const pb::Segment& segment, const ReplacementPlan& plan,
                                            pb::RangeReport& report) {
  for (const int index : plan.unverified_indexes) reconciler_.request_report(segment.replicas(index).target_id());
  if (!plan.unverified_indexes.empty()) report.set_unverified_segments(report.unverified_segments() + 1);
  const auto verified_count = plan.intact_count - std::ssize(plan.unverified_indexes);
  if (verified_count < 2) report.set_single_copy_segments(report.single_copy_segments() + 1);
  if (verified_count == 0) report.set_no_intact_copy_segments(report.no_intact_copy_segments() + 1);
}

void SegmentRepairer::count_live_data(const pb::Segment& segment, SegmentStatistics& statistics) const {
  const SegmentUsage usage = context_.range.get_index().get_segment_usage(segment.segment_id());
  if (usage.record_count == 0) return;
  const uint64_t live_bytes =
      std::min(usage.record_count * estimate_record_footprint(segment, usage), segment.capacity_bytes());
  for (const pb::Replica& replica : segment.replicas()) {
    const ReplicaState state = get_copy_state(context_.view, segment, replica);
    if (state == ReplicaState::kLost || state == ReplicaState::kUnreachable) {
      statistics.report.set_missing_bytes(statistics.report.missing_bytes() + live_bytes);
      continue;
    }
    statistics.report.set_live_bytes(statistics.report.live_bytes() + live_bytes);
    statistics.live_zones[replica.target_id()] +=
        static_cast<double>(live_bytes) / static_cast<double>(segment.capacity_bytes());
  }
}

// The cluster has one slot per gateway thread, and ranges share them by their backlogs. In a large cluster, few ranges
// have segments on any one target.
size_t SegmentRepairer::count_paced_slots() const {
  const pb::ClusterSpace& cluster = context_.space.get_cluster_space();
  if (cluster.is_provisional() || cluster.under_replicated_segments() == 0) return 1;
  return std::max<size_t>(1, cluster.gateway_thread_count() * statistics_.report.under_replicated_segments() /
                                 cluster.under_replicated_segments());
}

Task<> SegmentRepairer::process_queue(bool is_urgent, size_t slot_index) {
  Runtime& runtime = context_.runtime;
  RepairQueue& queue = is_urgent ? urgent_queue_ : paced_queue_;
  while (true) {
    while (queue.empty() || (!is_urgent && slot_index >= count_paced_slots())) co_await queues_filled_.wait();
    co_await runtime.yield();
    Semaphore::Permit slot =
        co_await (is_urgent ? budget_.urgent_slots : budget_.paced_slots.at(slot_index).semaphore).acquire();
    // Waits for the urgent repairs of every range on this thread.
    if (!is_urgent) co_await budget_.urgent_slots.acquire(RepairBudget::kUrgentSlotCount);
    if (queue.empty()) continue;
    auto entry = queue.extract(queue.begin());
    const SegmentId segment_id = std::get<SegmentId>(entry.value());
    const pb::Segment* segment = context_.find_segment(segment_id);
    if (segment == nullptr || context_.is_in_use(segment_id)) continue;
    if (const auto backoff = backoffs_.find(segment_id);
        backoff != backoffs_.end() && runtime.get_time() < backoff->second.retry_time) {
      continue;
    }
    // A dead segment may have a release in flight, which the commit of a repair would undo.
    if (collector_.is_dead(*segment)) continue;
    const ReplacementPlan plan = plan_segment_repair(*segment);
    if (plan.replaced_indexes.empty() || (is_urgent && !plan.is_urgent())) continue;
    const std::optional<Replacement> replacement = choose_replacement(*segment, plan);
    if (!replacement && can_compact_origins(*segment, plan) &&
        context_.space.accepts_copies(segment->origins(0).source().target_id())) {
      slot.reset();
      const SegmentId origin_id = segment->origins(0).source_segment_id();
      queue.insert(std::move(entry));
      // Usually the origins of the previous repair are about to be reset.
      if (runtime.get_time() - placement_failure_time_.value_or(runtime.get_time()) >= kOriginEvacuationDelay)
        co_await collector_.evacuate_origin(origin_id);
      co_await runtime.sleep_for(kZoneRetryDelay);
    }
    if (!replacement) continue;

    const TimePoint start_time = runtime.get_time();
    const TimePoint resume_time =
        start_time + get_transfer_time(*segment, static_cast<double>(context_.config.repair_bytes_per_second));
    ++repair_count_;
    active_ids_.insert(segment_id);
    const Result<void> outcome = co_await replace_replica(*segment, *replacement);
    active_ids_.erase(segment_id);
    get_counter("zonestore_repairs_total", "Attempts to replace a replica.",
                {{"outcome", outcome ? "success" : "failure"}})
        .Increment();
    if (!outcome) {
      ZS_PROBE("repair.failed");
      log_debug("repair of segment_id={:016x} failed: {}", segment_id, outcome.error().message);
      Backoff& backoff = backoffs_[segment_id];
      backoff.delay =
          std::min(2 * std::max({backoff.delay, runtime.get_time() - start_time, kMinScanInterval}), kMaxRetryDelay);
      backoff.retry_time = runtime.get_time() + backoff.delay;
      continue;
    }
    backoffs_.erase(segment_id);
    if (!is_urgent) co_await runtime.sleep_until(resume_time);
  }
}

bool SegmentRepairer::is_movable(const pb::Segment& segment) const {
  const SegmentId segment_id = segment.segment_id();
  const ReplacementPlan plan = plan_segment_repair(segment);
  return context_.range.is_primary(segment) && !context_.is_in_use(segment_id) && !collector_.is_dead(segment) &&
         !collector_.is_evacuating(segment_id) && plan.intact_count == kReplicaCount && plan.unverified_indexes.empty();
}

Task<bool> SegmentRepairer::move_replica(SegmentId segment_id, Replacement replacement) {
  const uint32_t replica_version = context_.find_segment(segment_id)->replica_version();
  const Semaphore::Permit slot = co_await budget_.move_slot.acquire();
  // After a repair during the wait, the destination may share a failure domain with another replica.
  const pb::Segment* segment = context_.find_segment(segment_id);
  if (segment == nullptr || segment->replica_version() != replica_version || !is_movable(*segment)) co_return false;
  const double bytes_per_second = kMoveRateFraction * static_cast<double>(context_.config.repair_bytes_per_second);
  const TimePoint resume_time = context_.runtime.get_time() + get_transfer_time(*segment, bytes_per_second);
  active_ids_.insert(segment_id);
  const bool is_moved = (co_await replace_replica(*segment, replacement)).has_value();
  active_ids_.erase(segment_id);
  if (is_moved) {
    ZS_PROBE("repair.replica_moved");
    get_counter("zonestore_moved_replicas_total", "Replicas moved to emptier drives.").Increment();
  }
  co_await context_.runtime.sleep_until(resume_time);
  co_return is_moved;
}

std::optional<SegmentRepairer::Replacement> SegmentRepairer::choose_replacement(const pb::Segment& segment,
                                                                                const ReplacementPlan& plan) {
  // Without writes, GC may settle at the throttle watermark. Taking one more zone raises its pressure.
  constexpr Duration kMaxPlacementDelay = 5s;
  const TimePoint now = context_.runtime.get_time();
  const bool is_overdue = plan.is_urgent() || now - placement_failure_time_.value_or(now) >= kMaxPlacementDelay;
  for (const int replica_index : plan.replaced_indexes) {
    const pb::Replica& replaced = segment.replicas(replica_index);
    const ReplicaCondition condition = get_condition(segment, replaced);
    const uint32_t previous_target_id =
        (is_deferred(replaced) && !segment.origins().empty() ? segment.origins(0).source() : replaced).target_id();
    // Replacing a defective replica frees its zone, so the fill ceiling does not apply.
    const bool frees_zone = condition.is_defective && condition.state == ReplicaState::kHealthy;
    if (!plan.is_urgent() && !frees_zone && repair_count_ >= context_.space.count_affordable_repairs()) continue;
    const bool is_compaction = is_deferred(replaced) && can_compact_origins(segment, plan);
    if (is_compaction && !context_.space.accepts_copies(previous_target_id)) continue;
    const auto has_space = [&](const TargetInfo& target) {
      const uint32_t free_zone_count = context_.targets.get_usable_zone_count(target);
      if (is_compaction && target.target_id == previous_target_id)
        return context_.targets.has_zone(target.target_id, pb::ZONE_CLASS_RECLAIM);
      const Watermarks watermarks = context_.space.get_watermarks(target);
      // Ingest stops at the reserve, so it cannot take these zones first.
      if (is_overdue && !is_compaction && (plan.is_urgent() || context_.space.is_repair_small()) &&
          context_.space.count_spare_zones(target.target_id) > 0) {
        return true;
      }
      return is_overdue ? free_zone_count > watermarks.reserve
                        : !is_compaction && free_zone_count > watermarks.throttle;
    };
    std::vector<uint32_t> kept_targets;
    for (int index = 0; index < segment.replicas_size(); ++index) {
      const pb::Replica& replica = segment.replicas(index);
      // A target that was removed from the cluster has no failure domain.
      const bool is_removed = context_.view.find_target(replica.target_id()) == nullptr &&
                              context_.view.get_replica_state(replica) == ReplicaState::kLost;
      if (index != replica_index && !is_removed) kept_targets.push_back(replica.target_id());
    }
    PlacementState& state = context_.range.get_allocator().get_placement_state();
    if (const auto target_id =
            context_.placement.choose_replacement(state, kept_targets, previous_target_id, has_space)) {
      placement_failure_time_.reset();
      const bool is_in_place = is_compaction && *target_id == previous_target_id;
      if (is_in_place) return Replacement{replica_index, *target_id, pb::ZONE_CLASS_RECLAIM};
      const bool outranks_ingest = plan.is_urgent() || context_.space.is_repair_small();
      return Replacement{replica_index, *target_id, outranks_ingest ? pb::ZONE_CLASS_OVERFLOW : pb::ZONE_CLASS_DATA};
    }
    if (!placement_failure_time_) placement_failure_time_ = now;
  }
  return std::nullopt;
}

Task<Result<void>> SegmentRepairer::replace_replica(pb::Segment segment, Replacement replacement) {
  SegmentAllocator& allocator = context_.range.get_allocator();
  const SegmentPin pin = allocator.pin_segment(segment.segment_id());
  pb::CopyReplicaRequest request;
  ZS_CO_ASSIGN(*request.mutable_destination(),
               co_await allocator.allocate_repair_replica(segment, replacement.target_id, replacement.zone_class));
  // Unreachable replicas are listed too, so that the copy fails rather than omit a record that only they hold.
  *request.mutable_sources() = segment.replicas();
  *request.mutable_origins() = segment.origins();
  request.set_record_limit(segment.record_limit());
  const Duration timeout = kMinCopyTimeout + get_transfer_time(segment, kSlowestCopyBytesPerSecond);
  const auto reply =
      co_await context_.targets.call_responsive_target(request.destination(), kCopyReplica, request, timeout);
  if (!reply) {
    // The destination is an orphan, and a source may be defective.
    reconciler_.request_report(replacement.target_id);
    for (const pb::Replica& source : request.sources()) reconciler_.request_report(source.target_id());
    co_return std::unexpected(reply.error());
  }
  ZS_PROBE("repair.replica_copied");

  const std::array replaced{std::exchange(*segment.mutable_replicas(replacement.replica_index), request.destination())};
  if (is_deferred(replaced.front())) segment.clear_origins();
  segment.set_replica_version(segment.replica_version() + 1);
  ZS_CO_TRY(co_await context_.range.commit_segments(std::vector{segment}));
  ZS_PROBE("repair.committed");
  // The replica of a shared segment becomes an orphan once the other ranges have adopted its replacement.
  // An origin becomes one when no segment names it.
  if (!context_.is_shared(segment) && !context_.list_origin_replicas().contains(segment.segment_id()))
    releaser_.reset_replicas(replaced);
  co_return {};
}

}  // namespace zonestore
