#include "maintenance/segment_repairer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "maintenance/backing_compactor.h"
#include "policy/fill_ceiling.h"

namespace zonestore {
namespace {

// All ranges together run this many copies per target, which keeps every source busy at the pace that it allows.
constexpr double kCopiesPerTarget = 2;
constexpr double kMinUrgentCopyCount = 4;
constexpr double kMaxCopyCount = 16;
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 20s;
// GC may be about to free a zone for a member, which costs far less than a rewrite of its segment.
constexpr Duration kDestinationTimeout = 5s;

}  // namespace

Task<> SegmentRepairer::run() {
  TaskScope scope;
  scope.spawn(start_repairs());
  for (uint64_t topology_version = 0;; co_await monitor_.get_scan_condition().wait()) {
    const RedundancyScan& scan = monitor_.get_last_scan();
    // A change of the topology may have removed the cause of any failure.
    if (std::exchange(topology_version, scan.topology_version) != scan.topology_version) backoffs_.clear();
    std::erase_if(backoffs_, [&](const auto& entry) { return context_.find_segment(entry.first) == nullptr; });
    std::erase_if(blocked_times_, [&](const auto& entry) { return context_.find_segment(entry.first) == nullptr; });
    queue_.clear();
    for (const SegmentId segment_id : scan.repairable_ids) enqueue_segment(segment_id);
    if (!queue_.empty()) work_available_.notify_all();
  }
}

// A segment that is in use is closed instead, and a later scan lists it again.
void SegmentRepairer::enqueue_segment(SegmentId segment_id) {
  const pb::Segment* segment = context_.find_segment(segment_id);
  if (segment == nullptr || copier_.is_copying(segment_id)) return;
  const ReplacementPlan plan = monitor_.plan_segment(*segment);
  if (!context_.is_in_use(segment_id)) {
    const auto backoff = backoffs_.find(segment_id);
    if (backoff != backoffs_.end() && context_.runtime.get_time() < backoff->second.retry_time) return;
    if (!can_compact_backing_replicas(context_.view, *segment, plan)) queue_.emplace(plan.intact_count, segment_id);
    return;
  }
  // GC soon ends its use of a segment, and the log replaces its unused standbys.
  if (!plan.is_urgent() && (!segment->backing_extents().empty() || collector_.is_evacuating(segment_id))) return;
  if (segment->record_limit() == 0) return;
  ZS_PROBE("repair.segment_evicted");
  context_.range.evict_segment(segment_id);
}

// In a large cluster, few ranges have segments on any one target.
double SegmentRepairer::get_backlog_share() const {
  const pb::ClusterSpace& cluster = context_.space.get_cluster_space();
  const double equal_share = 1.0 / std::max(cluster.range_count(), 1U);
  if (cluster.is_provisional() || cluster.under_replicated_segments() == 0) return equal_share;
  const double own_count = monitor_.get_last_scan().report.under_replicated_segments();
  return std::clamp(own_count / static_cast<double>(cluster.under_replicated_segments()), equal_share, 1.0);
}

std::optional<TimePoint> SegmentRepairer::get_next_start_time() const {
  if (queue_.empty()) return std::nullopt;
  const bool is_urgent = ReplacementPlan{.intact_count = queue_.begin()->first}.is_urgent();
  const double count = kCopiesPerTarget * static_cast<double>(context_.view.get_targets().size()) * get_backlog_share();
  if (static_cast<double>(running_count_) >= std::clamp(count, is_urgent ? kMinUrgentCopyCount : 1, kMaxCopyCount))
    return std::nullopt;
  return is_urgent ? TimePoint() : next_start_time_;
}

Duration SegmentRepairer::compute_paced_duration(const pb::Segment& segment) const {
  if (context_.config.repair_bytes_per_second == 0) return {};
  const double bytes_per_second = static_cast<double>(context_.config.repair_bytes_per_second) * get_backlog_share() *
                                  std::max(context_.space.get_cluster_space().gateway_thread_count(), 1U);
  return std::chrono::ceil<Duration>(static_cast<double>(segment.capacity_bytes()) / bytes_per_second * 1s);
}

Task<> SegmentRepairer::start_repairs() {
  TaskScope repairs;
  while (true) {
    const std::optional<TimePoint> start_time = get_next_start_time();
    if (!start_time) {
      co_await work_available_.wait();
      continue;
    }
    if (context_.runtime.get_time() < *start_time) {
      co_await work_available_.wait_until(context_.runtime, *start_time);
      continue;
    }
    ++running_count_;
    repairs.spawn([this, entry = queue_.extract(queue_.begin()).value()]() -> Task<> {
      co_await repair_segment(entry);
      --running_count_;
      work_available_.notify_all();
    });
    co_await context_.runtime.yield();
  }
}

Task<> SegmentRepairer::repair_segment(QueueEntry entry) {
  Runtime& runtime = context_.runtime;
  const SegmentId segment_id = entry.second;
  const pb::Segment* segment = copier_.find_replaceable_segment(segment_id);
  if (segment == nullptr) co_return;
  const ReplacementPlan plan = monitor_.plan_segment(*segment);
  const std::optional<Replacement> replacement = choose_replacement(*segment, plan);
  if (!replacement) {
    if (needs_narrower_scheme(*segment, plan)) {
      ZS_PROBE("repair.no_free_domain");
      collector_.request_evacuation(segment_id);
    }
    co_return;
  }
  blocked_times_.erase(segment_id);

  const Duration admission_delay = ReplicaCopier::get_admission_delay(*segment);
  const TimePoint start_time = runtime.get_time();
  const Duration paced_duration = plan.is_urgent() ? Duration() : compute_paced_duration(*segment);
  next_start_time_ = std::max(next_start_time_, start_time) + paced_duration;
  const Result<void> outcome = co_await copier_.replace_replica(*segment, *replacement);
  if (!outcome) {
    next_start_time_ -= paced_duration;
    work_available_.notify_all();
  }
  if (has_error(outcome, ErrorCode::kOverloaded)) {
    ZS_PROBE("repair.refused");
    co_await runtime.sleep_for(admission_delay);
    queue_.insert(entry);
    co_return;
  }
  get_counter("zonestore_repairs_total", "Attempts to replace a replica.",
              {{"outcome", outcome ? "success" : "failure"}})
      .Increment();
  if (!outcome) {
    ZS_PROBE("repair.failed");
    log_debug("repair of segment_id={:016x} failed: {}", segment_id, outcome.error().message);
    // The sources lack a record, and a target cannot tell whether it is live. GC copies only those that the index
    // lists.
    if (outcome.error().detail == kRecordMissingDetail &&
        !context_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW))
      collector_.request_evacuation(segment_id);
    // The destination has smaller zones or larger blocks than the segment was written for.
    if (has_error(outcome, ErrorCode::kZoneFull)) co_await rewrite_segment(segment_id, *replacement);
    Backoff& backoff = backoffs_[segment_id];
    backoff.delay =
        std::clamp(2 * std::max(backoff.delay, runtime.get_time() - start_time), kMinRetryDelay, kMaxRetryDelay);
    backoff.retry_time = runtime.get_time() + backoff.delay;
    co_return;
  }
  backoffs_.erase(segment_id);
}

// The failure domains outside a coded segment may be absent or full, while its own have space for its live records.
bool SegmentRepairer::needs_narrower_scheme(const pb::Segment& segment, const ReplacementPlan& plan) {
  if (!RedundancyScheme(segment).is_coded() || plan.replaced_indexes.empty()) return false;
  const auto has_free_domain = [&](int index) {
    return copier_.choose_destination(segment, index, [](const TargetInfo&) { return 1; }).has_value();
  };
  if (std::ranges::none_of(plan.replaced_indexes, has_free_domain)) return true;
  // A narrower scheme takes more space, so it is no remedy if the whole cluster is full. It can also use the capacity
  // that is unplaceable at the present width.
  const pb::ClusterSpace& space = context_.space.get_cluster_space();
  const bool is_cluster_full = static_cast<double>(space.live_bytes() + space.missing_bytes()) >
                               kFillCeiling * static_cast<double>(space.capacity_bytes());
  if ((is_cluster_full && !plan.is_urgent()) ||
      !context_.targets.get_zones().has_data_zones(segment.coding().data_count())) {
    blocked_times_.erase(segment.segment_id());
    return false;
  }
  const TimePoint now = context_.runtime.get_time();
  return now - blocked_times_.try_emplace(segment.segment_id(), now).first->second >= kDestinationTimeout;
}

Task<> SegmentRepairer::rewrite_segment(SegmentId segment_id, Replacement replacement) {
  const pb::Segment* segment = copier_.find_replaceable_segment(segment_id);
  if (segment == nullptr) co_return;
  if (const auto key = make_rewrite_key(context_, *segment, replacement.replica_index, replacement.target_id))
    co_await collector_.rewrite_segment(*segment, *key);
}

std::optional<Replacement> SegmentRepairer::choose_replacement(const pb::Segment& segment,
                                                               const ReplacementPlan& plan) {
  const bool outranks_ingest = plan.is_urgent() || is_repair_small(context_.space.get_cluster_space());
  const pb::ZoneClass zone_class = outranks_ingest ? pb::ZONE_CLASS_OVERFLOW : pb::ZONE_CLASS_DATA;
  // An empty target gets most attempts. Those that it refuses spread over the others, as far as those have space.
  const auto get_weight = [&](const TargetInfo& target) {
    const double free_zone_count = context_.targets.get_zones().get_usable_zone_count(target);
    const bool has_space = context_.targets.get_zones().has_zone(target.target_id, zone_class);
    return has_space ? free_zone_count * free_zone_count / target.total_zone_count : 0;
  };
  for (const int index : plan.replaced_indexes) {
    // The replacement of a defective replica on a healthy drive frees a zone.
    const bool adds_zone = get_copy_state(context_.view, segment, segment.replicas(index)) != ReplicaState::kHealthy;
    const bool is_postponed = adds_zone && !plan.is_urgent() && context_.space.must_postpone_repair();
    // A copy to one of these domains takes no zone that writes could use.
    const auto& surplus_domains = context_.space.get_cluster_space().surplus_domains();
    if (is_postponed && surplus_domains.empty()) continue;
    const auto get_allowed_weight = [&](const TargetInfo& target) {
      return is_postponed && std::ranges::count(surplus_domains, target.failure_domain) == 0 ? 0 : get_weight(target);
    };
    if (const std::optional<uint32_t> target_id = copier_.choose_destination(segment, index, get_allowed_weight)) {
      return Replacement{index, *target_id, zone_class,
                         plan.is_urgent() ? pb::COPY_PRIORITY_LAST_COPY : pb::COPY_PRIORITY_REPAIR};
    }
  }
  return std::nullopt;
}

}  // namespace zonestore
