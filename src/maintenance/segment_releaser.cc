#include "maintenance/segment_releaser.h"

#include "base/metrics.h"
#include "base/probe.h"
#include "recovery/excused_replicas.h"

namespace zonestore {
namespace {

constexpr size_t kMaxReleaseCount = 256;
// Orphan collection skips listed replicas, so their resets are repeated in case one was lost.
constexpr Duration kPartialResetInterval = 10s;

}  // namespace

Task<> SegmentReleaser::run() {
  while (true) {
    while (requested_ids_.empty() || is_blocked()) co_await release_requested_.wait();
    std::vector<SegmentId> segment_ids;
    std::vector<pb::Replica> replicas;
    auto backing_ids = context_.list_backing_replicas();
    const TimePoint now = context_.runtime.get_time();
    std::erase_if(partial_reset_times_, [&](const auto& entry) { return now - entry.second >= kPartialResetInterval; });
    while (!requested_ids_.empty() && replicas.size() < kMaxReleaseCount * kReplicaCount) {
      const pb::Segment* segment = context_.find_segment(requested_ids_.extract(requested_ids_.begin()).value());
      if (segment == nullptr || context_.range.is_referenced(segment->segment_id())) continue;
      const SegmentId segment_id = segment->segment_id();
      const std::optional<PeerUsage> peers = shared_.get_peer_usage(*segment);
      if (!peers) continue;
      std::set<uint64_t>& kept_ids = backing_ids[segment_id];
      kept_ids.insert(peers->backing_replica_ids.begin(), peers->backing_replica_ids.end());
      if (kept_ids.empty()) {
        segment_ids.push_back(segment_id);
      } else if (!partial_reset_times_.emplace(segment_id, now).second) {
        continue;
      }
      std::ranges::copy_if(segment->replicas(), std::back_inserter(replicas),
                           [&](const pb::Replica& replica) { return !kept_ids.contains(replica.replica_id()); });
    }
    if (replicas.empty()) continue;
    if (!co_await context_.range.commit_release(std::move(segment_ids))) continue;
    ZS_PROBE("gc.release_committed");
    reset_replicas(replicas);
  }
}

void SegmentReleaser::request_release(SegmentId segment_id) {
  requested_ids_.insert(segment_id);
  release_requested_.notify_all();
}

void SegmentReleaser::reset_replicas(std::span<const pb::Replica> replicas) const {
  if (is_blocked()) return;
  std::map<uint32_t, pb::ResetZoneRequest> requests;
  for (const pb::Replica& replica : replicas) {
    // Orphan collection finds it again once it has been read.
    if (is_excused_replica(context_.range.get_root(), replica.replica_id())) continue;
    const TargetInfo* target = context_.view.find_target(replica.target_id());
    if (kept_target_ids_.contains(replica.target_id()) && target != nullptr && replica.boot_id() != target->boot_id)
      continue;
    *requests[replica.target_id()].add_replicas() = replica;
  }
  for (const auto& [target_id, request] : requests) context_.targets.notify_target(target_id, kResetZone, request);
  thread_local auto& reset_counter = get_counter("zonestore_gc_reset_replicas_total", "Replicas that GC has reset.");
  reset_counter.Increment(static_cast<double>(replicas.size()));
}

void SegmentReleaser::set_earlier_boots_kept(uint32_t target_id, bool are_kept) {
  if (are_kept) {
    kept_target_ids_.insert(target_id);
  } else {
    kept_target_ids_.erase(target_id);
  }
}

void SegmentReleaser::set_target_ahead(uint32_t target_id, bool is_ahead) {
  if (is_ahead) {
    ahead_target_ids_.insert(target_id);
  } else {
    ahead_target_ids_.erase(target_id);
  }
}

}  // namespace zonestore
