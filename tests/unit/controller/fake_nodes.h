#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/membership.h"
#include "protocol/range_methods.h"

namespace zonestore {

// The traffic and data that fake gateways report for their ranges.
struct FakeWorkload {
  struct Key {
    double request_rate = 0;
    uint64_t index_bytes = 0;
  };

  std::map<std::string, Key> keys;
  bool is_ascending = false;  // Requests arrive in key order.
  uint64_t missing_bytes = 0;
  uint32_t under_replicated_segments = 0;
  uint32_t single_copy_segments = 0;
  uint32_t no_intact_copy_segments = 0;
  bool lacks_repair_zones = false;
  uint32_t draining_segments = 0;
  std::optional<uint64_t> topology_version;
  pb::GcSummary gc;
  std::map<std::string, Duration> queue_delays;  // By address.
  std::map<std::string, Duration> close_delays;  // The same.
  pb::ThreadUtilization utilization = pb::THREAD_UTILIZATION_UNKNOWN;
  bool has_spare_cpu = false;
  bool has_space_backlog = false;
  bool has_zones_for_more_ranges = true;
  Duration root_update_interval = 1h;
};

class FakeNode {
 public:
  FakeNode(NodeEnvironment environment, MembershipConfig config);
  virtual ~FakeNode() = default;

  Membership& get_membership() { return membership_; }
  RpcDispatcher& get_dispatcher() { return dispatcher_; }

  std::optional<Error> registration_error;

 protected:
  virtual pb::NodeReport make_report() = 0;

  NodeEnvironment environment_;
  Membership membership_;
  RpcDispatcher dispatcher_;
  TaskScope scope_;
};

class FakeTarget : public FakeNode {
 public:
  FakeTarget(NodeEnvironment environment, MembershipConfig config);

  pb::NodeReport report;

 private:
  pb::NodeReport make_report() override { return report; }
};

// One gateway thread. It follows the root protocol, and stores no data.
class FakeGateway : public FakeNode {
 public:
  struct Range {
    pb::RangeRoot root;
    int64_t revision = 0;
    TimePoint open_time;
    TimePoint report_time;
    pb::RangeState state = pb::RANGE_STATE_SERVING;
    double request_count = 0;
    std::string highest_initial_key;
  };

  FakeGateway(NodeEnvironment environment, MembershipConfig config, const FakeWorkload& workload);

  std::map<uint64_t, Range> ranges;
  std::optional<TimePoint> stall_start_time;
  bool awaits_zones = false;  // The cause of that stall.

 private:
  pb::NodeReport make_report() override;
  Duration get_delay(const std::map<std::string, Duration>& delays) const;
  pb::RangeReport make_range_report(Range& range);
  Task<Result<pb::OpenRangeResponse>> open_range(pb::OpenRangeRequest request);
  Task<Result<pb::CloseRangeResponse>> close_range(pb::CloseRangeRequest request);
  Task<Result<pb::SampleKeysResponse>> sample_keys(pb::SampleKeysRequest request);
  Task<> update_root(pb::OpenRangeRequest request);

  const FakeWorkload& workload_;
};

}  // namespace zonestore
