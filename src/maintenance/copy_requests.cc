#include "maintenance/copy_requests.h"

#include <algorithm>

#include "format/redundancy_scheme.h"
#include "maintenance/output_key.h"
#include "protocol/backing_extents.h"
#include "protocol/cluster_version.h"
#include "protocol/relayed_copy_methods.h"

namespace zonestore {
namespace {

constexpr Duration kCopyTimeout = 5s;
constexpr double kMaxPacedPressure = 0.5;
// Writes to an SSD take this long only if they queue.
constexpr Duration kMinRelayedWriteLatency = 2ms;
// Only separate copies can show that one target is late.
constexpr Duration kMaxRelayedLatencySpread = 25ms;

}  // namespace

CopyRecordsRequest::Source add_copy_source(CopyRecordsRequest& request, const TargetMonitor& targets,
                                           const pb::Segment& victim) {
  // A target waits for seconds for a silent source, and prefers its own replica even on a slow drive.
  const auto is_preferred = [&](const pb::Replica& replica) {
    return !is_deferred(replica) && !targets.is_suspected(replica);
  };
  const bool needs_all_replicas = RedundancyScheme(victim).count_copies(is_preferred) == 0;
  pb::Segment source;
  copy_read_fields(victim, source);
  for (pb::Replica& replica : std::exchange(*source.mutable_replicas(), {})) {
    if (needs_all_replicas || is_preferred(replica)) *source.add_replicas() = std::move(replica);
  }
  return request.add_segment(std::move(source));
}

Task<Result<WithPayload<SpaceResponse>>> send_copy_request(TargetMonitor& targets, const pb::Replica& destination,
                                                           const CopyRecordsRequest& request) {
  const auto method = request.coded_segments.empty() ? kCopyRecords : kCopyCodedRecords;
  return targets.call_responsive_target(destination, method, request, kCopyTimeout);
}

bool should_relay_copy(const SegmentServices& services, const pb::Segment& output, const pb::Replica& relay) {
  if (!is_feature_enabled(services.view.get_cluster_version(), Feature::kRelayedAppends)) return false;
  TargetMonitor& targets = services.targets;
  Duration min_latency = Duration::max();
  Duration max_latency{};
  for (const pb::Replica& replica : output.replicas()) {
    if (is_deferred(replica)) return false;
    min_latency = std::min(min_latency, targets.get_write_latency(replica.target_id()));
    max_latency = std::max(max_latency, targets.get_write_latency(replica.target_id()));
  }
  return min_latency >= kMinRelayedWriteLatency &&
         max_latency <= kMaxRelayedLatencySpread + (kSlowLatencyRatio * min_latency) &&
         std::ranges::all_of(output.replicas(), [&](const pb::Replica& replica) {
           return replica.target_id() == relay.target_id() ||
                  targets.get_relay_links().check_relay_link(relay.target_id(), replica.target_id());
         });
}

Task<Result<void>> send_relayed_copy(TargetMonitor& targets, const pb::Segment* output, CopyRecordsRequest request) {
  const uint32_t relay_id = request.destination.target_id;
  pb::RelayCopyRequest relayed;
  relayed.set_copy_records(std::string(request.encode().view()));
  for (const pb::Replica& replica : output->replicas()) {
    if (replica.target_id() != relay_id) *relayed.add_additional_destinations() = replica;
  }
  auto call = targets.call_target(relay_id, kRelayCopy, relayed, kCopyTimeout);
  // A silent target behind the relay ends the copy as soon as it would end a direct one.
  for (const pb::Replica& replica : output->replicas()) call = targets.supervise_call(replica, std::move(call));
  const auto reply = co_await call;
  for (const pb::Replica& replica : relayed.additional_destinations())
    targets.get_relay_links().record_relay_outcome(relay_id, replica.target_id(), reply.has_value());
  if (!reply) co_return std::unexpected(reply.error());
  co_return {};
}

uint32_t compute_freed_percent(SpaceMonitor& space, std::span<const uint32_t> target_ids, const pb::Segment& output,
                               uint64_t victim_size, uint64_t output_size) {
  if (output.capacity_bytes() <= kMaxCopyBatchBytes ||
      sum_pressures(space, target_ids) > kMaxPacedPressure * static_cast<double>(target_ids.size())) {
    return 0;
  }
  // A rewrite after a change of the code frees nothing. At 1%, it could run at 125 times the rate of the log.
  if (victim_size <= output_size) return 100;
  return std::max<uint64_t>(100 * victim_size / std::max<uint64_t>(output_size, 1), 101) - 100;
}

prometheus::Counter& get_copy_counter(bool is_local) {
  const auto find_counter = [](const char* source) -> prometheus::Counter& {
    return get_counter("zonestore_gc_copied_bytes_total", "Bytes that GC has asked targets to write.",
                       {{"source", source}});
  };
  thread_local auto& local_counter = find_counter("local");
  thread_local auto& remote_counter = find_counter("remote");
  return is_local ? local_counter : remote_counter;
}

}  // namespace zonestore
