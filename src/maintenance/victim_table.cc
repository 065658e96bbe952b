#include "maintenance/victim_table.h"

#include <algorithm>

#include "maintenance/output_key.h"
#include "maintenance/row_plan.h"
#include "protocol/cluster_version.h"

namespace zonestore {
namespace {

// A coded output depends on more targets and links than a local copy, which must still be able to free zones.
constexpr Duration kMinCodingDelay = 50ms;
constexpr Duration kMaxCodingDelay = 5s;
// Running evacuations take the last free zones for a moment. A narrower code would have to be rewritten later.
constexpr Duration kNarrowingDelay = 1s;
constexpr Duration kLoanDelay = 5s;  // Longer than a cluster takes to report that it is full.
// Above this, a victim must free more bytes than the keys of its moves add to the index.
constexpr double kMaxUnconditionalUtilization = 0.85;

std::optional<CodingPolicy> limit_member_count(CodingPolicy policy, size_t member_count) {
  if (policy.is_off() || member_count < size_t{2} * policy.parity_count) return std::nullopt;
  policy.data_count = std::min<uint32_t>(policy.data_count, member_count - policy.parity_count);
  return policy;
}

}  // namespace

void VictimTable::start_scan() {
  const TimePoint now = context_.runtime.get_time();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(layouts_, [&](const auto& entry) {
    return context_.find_segment(entry.first) == nullptr && !context_.is_in_use(entry.first);
  });
  const auto is_released = [&](SegmentId segment_id) { return context_.find_segment(segment_id) == nullptr; };
  std::erase_if(isolated_ids_, is_released);
  std::erase_if(oversized_ids_, is_released);
  refresh_policy();
}

double VictimTable::get_live_fraction(const pb::Segment& segment, const PeerUsage& peers) const {
  SegmentUsage usage = context_.range.get_segment_usage(segment.segment_id());
  usage.record_count += peers.usage.record_count;
  usage.payload_bytes += peers.usage.payload_bytes;
  const auto layout = layouts_.find(segment.segment_id());
  return estimate_utilization(segment, usage, layout == layouts_.end() ? std::nullopt : std::optional(layout->second),
                              estimate_output_zone_capacity(context_, segment));
}

double VictimTable::get_utilization(const pb::Segment& segment, const PeerUsage& peers) const {
  const RedundancyScheme scheme(segment);
  double utilization = get_live_fraction(segment, peers);
  // A wider code gains zones even without garbage.
  if (scheme.is_coded()) {
    const CodingPolicy policy = get_output_policy(segment).value_or(CodingPolicy());
    utilization *= get_zones_per_data_zone(policy) / get_zones_per_data_zone(scheme.get_code());
  }
  if (utilization == 0 || utilization > kMaxUtilization) return utilization;
  const auto layout = layouts_.find(segment.segment_id());
  const double key_fraction = layout == layouts_.end() ? 0 : layout->second.key_fraction;
  if (utilization > kMaxUnconditionalUtilization && utilization * (1 + key_fraction) > 1) return 1;
  // The survivors need a zone per copy, however many the victim has on targets that writes can use.
  const auto zone_count =
      std::ranges::count_if(segment.replicas(), std::bind_front(is_collectable, std::cref(context_)));
  const int replica_count = scheme.get_replica_count();
  if (zone_count == replica_count) return utilization;
  const int copy_count =
      replica_count - (!scheme.is_coded() && make_output_key(context_, segment).deferred_target_id ? 1 : 0);
  return zone_count == 0 ? 1 : utilization * copy_count / static_cast<double>(zone_count);
}

void VictimTable::measure_layout(const pb::Segment& victim, std::span<const Survivor> survivors) {
  uint64_t footprint_bytes = 0;
  uint64_t payload_bytes = 0;
  uint64_t key_bytes = 0;
  std::string_view previous_key;
  for (const Survivor& survivor : survivors) {
    footprint_bytes += survivor.get_footprint(victim.block_size());
    payload_bytes += survivor.chunk.location.length;
    if (std::exchange(previous_key, survivor.chunk.key) != survivor.chunk.key) key_bytes += survivor.chunk.key.size();
  }
  SegmentLayout& layout = layouts_[victim.segment_id()];
  layout.record_overhead_bytes =
      static_cast<double>(footprint_bytes - payload_bytes) / static_cast<double>(survivors.size());
  layout.key_fraction = static_cast<double>(key_bytes) / static_cast<double>(footprint_bytes);
}

bool VictimTable::is_groupable(const pb::Segment& segment) const {
  return segment.kind() != pb::SEGMENT_KIND_CHECKPOINT && !isolated_ids_.contains(segment.segment_id());
}

bool VictimTable::is_available(SegmentId segment_id) const {
  return !active_ids_.contains(segment_id) && !retry_times_.contains(segment_id) &&
         context_.find_segment(segment_id) != nullptr;
}

void VictimTable::delay_victim(SegmentId segment_id, Duration delay) {
  retry_times_[segment_id] = context_.runtime.get_time() + delay;
}

void VictimTable::delay_relocation() { next_relocation_time_ = context_.runtime.get_time() + kRetryDelay; }

void VictimTable::refresh_policy() {
  const bool may_code = is_feature_enabled(context_.range.get_cluster_version(), Feature::kCodedSegments) &&
                        context_.runtime.get_time() >= next_coding_time_ &&
                        context_.targets.get_zones().get_min_zone_capacity() > 0;
  const CodingPolicy previous_policy = std::exchange(policy_, may_code ? context_.get_coding_policy() : CodingPolicy());
  const size_t domain_count = policy_.is_off() ? 0 : context_.placement.count_member_domains(pb::ZONE_CLASS_OVERFLOW);
  const TimePoint now = context_.runtime.get_time();
  const bool awaits_zones = policy_ == previous_policy && free_policy_ &&
                            domain_count < free_policy_->get_member_count() && now < placeable_time_ + kNarrowingDelay;
  if (!awaits_zones) {
    free_policy_ = limit_member_count(policy_, domain_count);
    placeable_time_ = now;
  }
  has_free_zones_ = free_policy_ && !awaits_zones;
  const bool may_borrow = !free_policy_ && !policy_.is_off() && now >= next_loan_time_;
  loan_policy_ =
      limit_member_count(policy_, may_borrow ? context_.placement.count_member_domains(pb::ZONE_CLASS_RECLAIM) : 0);
}

void VictimTable::delay_loans() {
  next_loan_time_ = context_.runtime.get_time() + kLoanDelay;
  loan_policy_.reset();
}

std::optional<CodingPolicy> VictimTable::get_output_policy(const pb::Segment& victim) const {
  std::optional<CodingPolicy> policy = free_policy_;
  if (!victim.has_coding()) return has_free_zones_ ? policy : std::nullopt;
  const double zone_count = get_live_zone_count(victim);
  if (policy != policy_) {
    const size_t lender_count = std::ranges::count_if(victim.replicas(), [&](const pb::Replica& member) {
      return is_collectable(context_, member) &&
             context_.targets.get_zones().has_zone(member.target_id(), pb::ZONE_CLASS_RECLAIM);
    });
    const std::optional<CodingPolicy> borrowed = limit_member_count(policy_, lender_count);
    if (borrowed && zone_count <= borrowed->data_count && (!policy || policy->data_count < borrowed->data_count))
      policy = borrowed;
  }
  // Small records get a narrow code however often they are rewritten.
  const uint64_t record_count = context_.range.get_segment_usage(victim.segment_id()).record_count;
  if (policy && record_count > 0) {
    policy->data_count =
        static_cast<uint32_t>(std::clamp<double>(zone_count / static_cast<double>(record_count) * kMaxCodedRecordCount,
                                                 policy->parity_count, policy->data_count));
  }
  return policy;
}

void VictimTable::record_coded_output(bool is_written) {
  const TimePoint now = context_.runtime.get_time();
  coding_delay_ = is_written ? 0s : std::clamp(2 * coding_delay_, kMinCodingDelay, kMaxCodingDelay);
  next_coding_time_ = now + coding_delay_;
  refresh_policy();
}

}  // namespace zonestore
