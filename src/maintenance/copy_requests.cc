#include "maintenance/copy_requests.h"

#include <algorithm>

#include "format/redundancy_scheme.h"
#include "maintenance/output_key.h"
#include "protocol/backing_extents.h"

namespace zonestore {
namespace {

constexpr Duration kCopyTimeout = 5s;
constexpr double kMaxPacedPressure = 0.5;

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
