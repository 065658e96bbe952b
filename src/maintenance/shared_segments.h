#pragma once

#include <map>
#include <optional>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "protocol/maintenance.pb.h"

namespace zonestore {

// An answer needs no I/O. While a poll waits for a silent owner, it holds an evacuation slot or delays all other polls.
inline constexpr Duration kPollTimeout = 400ms;

inline constexpr RpcMethod<pb::PollSegmentsRequest, pb::PollSegmentsResponse> kPollSegments{250, RpcLane::kBulk};

// What the other ranges in a shared segment's key interval have answered.
struct PeerUsage {
  SegmentUsage usage;
  uint32_t range_count = 0;  // Those that have answered.
  bool is_referenced = false;
  bool has_read_lease = false;
  // Set if no range that refers to the segment lists replicas of a lower version.
  std::optional<uint32_t> adopted_version;
  std::vector<uint64_t> backing_replica_ids;  // See MaintenanceContext::list_backing_replicas().
};

// Both sides of the protocol between a segment's primary range and the other ranges in its key interval. A range of a
// later epoch never adds a reference to the segment, so "no key in my interval refers to it" stays true through any
// failover, split or merge, and neither side logs it.
class SharedSegments {
 public:
  SharedSegments(const MaintenanceContext& context, RpcTransport& transport)
      : context_(context), transport_(transport) {}

  // Polls periodically for every shared segment whose primary this range is. Never ends.
  Task<> run();
  // Has all other ranges move their records out of `segments` concurrently, and then records what remains.
  Task<> evacuate_at_peers(std::vector<pb::Segment> segments);
  // For a segment whose primary this range is. Returns nothing until answers have covered its interval.
  std::optional<PeerUsage> get_peer_usage(const pb::Segment& segment) const;

  // Also commits, in the background, the replicas that are newer than those in the table.
  pb::PollSegmentsResponse answer_poll(const pb::PollSegmentsRequest& request);

 private:
  struct Poll {
    pb::Segment segment;
    PeerUsage total;
  };

  Task<> poll_peers(std::vector<pb::Segment> segments);
  Task<Result<std::string>> poll_range(std::string key, std::vector<Poll>* polls, bool evacuate);
  Task<> adopt_replicas(std::vector<pb::Segment> segments);

  const MaintenanceContext& context_;
  RpcTransport& transport_;
  std::map<SegmentId, PeerUsage> peer_usages_;
  TaskScope adoption_scope_;
};

}  // namespace zonestore
