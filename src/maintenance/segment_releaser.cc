#include "maintenance/segment_releaser.h"

#include "base/metrics.h"
#include "base/probe.h"

namespace zonestore {
namespace {

constexpr size_t kMaxReleaseCount = 256;

}  // namespace

Task<> SegmentReleaser::run() {
  while (true) {
    while (requested_ids_.empty() || is_blocked()) co_await release_requested_.wait();
    std::vector<SegmentId> segment_ids;
    std::vector<pb::Replica> replicas;
    while (!requested_ids_.empty() && segment_ids.size() < kMaxReleaseCount) {
      const pb::Segment* segment = context_.find_segment(requested_ids_.extract(requested_ids_.begin()).value());
      if (segment == nullptr || context_.range.is_referenced(segment->segment_id())) continue;
      segment_ids.push_back(segment->segment_id());
      replicas.insert(replicas.end(), segment->replicas().begin(), segment->replicas().end());
    }
    if (segment_ids.empty()) continue;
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
  for (const pb::Replica& replica : replicas) *requests[replica.target_id()].add_replicas() = replica;
  for (const auto& [target_id, request] : requests) context_.targets.notify_target(target_id, kResetZone, request);
  thread_local auto& reset_counter = get_counter("zonestore_gc_reset_replicas_total", "Replicas that GC has reset.");
  reset_counter.Increment(static_cast<double>(replicas.size()));
}

void SegmentReleaser::set_target_ahead(uint32_t target_id, bool is_ahead) {
  if (is_ahead) {
    ahead_target_ids_.insert(target_id);
  } else {
    ahead_target_ids_.erase(target_id);
  }
}

}  // namespace zonestore
