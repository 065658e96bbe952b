#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <compare>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "controller/controller_config.h"
#include "controller/map_log.h"
#include "controller/usage_estimator.h"
#include "protocol/cluster_version.h"
#include "protocol/coding_policy.h"

namespace zonestore {

inline constexpr Duration kTickInterval = 100ms;
inline constexpr size_t kMaxOverdueNodeCount = 24;  // With more, the controller counts as congested.

struct MemberId {
  auto operator<=>(const MemberId&) const = default;

  uint32_t node_id = 0;
  uint32_t thread_index = 0;
};

enum class Liveness : uint8_t { kUnknown, kUp, kDown };  // kUnknown: neither heard nor timed out in this term.

// What a gateway thread has shown that it can serve. See estimate_capacities().
struct ThreadCapacity {
  double load = std::numeric_limits<double>::infinity();
  double load_share = 1;  // The load that it should get, relative to that of a thread without a limit.
  bool is_saturated = false;
  Duration delayed_duration{};  // The time for which its requests were delayed, less the other time.
  Duration limit_time{};        // The uptime at which load_share last fell from 1.
  Duration doubling_time{};     // Of `load`, while the thread is not saturated.
};

// A target, or one thread of a gateway, whose threads share their heartbeats. Its times are values of
// ClusterState::uptime.
struct Member {
  // Whether it is down, or is a target whose replicas do not count although it may be running.
  bool is_out_of_service() const {
    return liveness == Liveness::kDown || (role == pb::NODE_ROLE_TARGET && (is_excluded || is_unheard || is_departing));
  }

  MemberId id;
  pb::NodeRole role = pb::NODE_ROLE_GATEWAY;
  uint64_t boot_id = 0;
  std::string address;

  Liveness liveness = Liveness::kDown;
  std::optional<Duration> heartbeat_time;
  std::optional<TimePoint> heartbeat_due_time;  // The uptime is too coarse for lateness_us.
  Duration interval_extension{};                // From the last reply to its heartbeats.
  double round_trip_us = 0;                     // A moving geometric mean over its heartbeats. 0 if unknown.
  Duration last_lateness{};
  double lateness_us = 0;      // A moving mean of the time by which its heartbeats exceed their interval.
  Duration queue_delay{};      // See NodeReport.
  bool has_spare_cpu = false;  // The same.
  bool is_reported = false;    // A peer has reported it as unresponsive since its last heartbeat.
  size_t reporter_count = 0;   // The nodes that still do.
  // The time for which it was out of service, less its time in service since, up to the restart grace period. That of
  // a target includes its earlier boots, so that neither a crash loop nor a flapping link postpones its repair.
  Duration down_duration{};
  Duration next_probe_time{};
  std::optional<Duration> failed_probe_time;  // The start of the last probe, if it failed.
  bool is_probing = false;
  bool is_mounting = false;        // Its last probe found a target that mounts its drives, and so sends no heartbeat.
  bool is_excluded = false;        // It runs, but the links of its node fail. See select_exclusions().
  bool is_unheard = false;         // A target whose last report has expired. See unheard_target_timeout.
  bool has_failed_call = false;    // A call of this controller did not reach it. See LinkSampler.
  bool lacks_coordinator = false;  // Its gateway cannot reach etcd, although this controller can.

  ThreadCapacity capacity;
  // After it has lost a stalled range, other gateways are preferred as owners until this time.
  Duration avoidance_end_time{};
  Duration avoidance_duration{};

  uint64_t incarnation = 0;  // From the last heartbeat of a gateway thread.
  int64_t unix_time_ms = 0;  // From the last heartbeat.
  uint64_t heartbeat_sequence = 0;
  uint64_t report_count = 0;
  bool is_departing = false;
  std::vector<std::string> unresponsive_addresses;
  pb::ThreadUtilization utilization = pb::THREAD_UTILIZATION_UNKNOWN;
  pb::GcSummary gc;
  pb::MapVersion reported_version;  // The map whose topology its last report reflects.
};

// ClusterState::uptime and written_bytes when a drive's fill began to deviate from that of the others.
struct DeviationStart {
  Duration uptime{};
  uint64_t written_bytes = 0;
};

struct NodeEntry {
  bool is_target() const { return record.role() == pb::NODE_ROLE_TARGET; }
  bool is_drive_draining(uint64_t drive_id) const;
  bool is_drive_removed(uint64_t drive_id) const;
  bool is_drive_writable(const pb::DriveReport& drive) const;
  void advance_watermark(const pb::DriveReport& drive);

  pb::NodeRecord record;
  std::string failure_domain;  // Normalized. The record has the configured spelling.
  int64_t revision = 0;
  std::vector<pb::DriveReport> drives;                   // From the last report.
  bool lacks_drives = false;                             // From the last report.
  std::map<uint64_t, pb::DriveReport> drive_watermarks;  // See NodeRecord.drives.
  bool has_unsaved_watermarks = false;
  Duration boot_time{};  // The uptime at which its current process first registered.
  uint32_t published_free_zone_count = 0;
  std::pair<int64_t, pb::TargetState> published_state;  // With the revision of that time.
  std::map<uint64_t, DeviationStart> deviation_starts;  // By drive id.
  // See TargetInfo.
  std::vector<uint64_t> donor_drive_ids;
  uint32_t missing_zone_count = 0;
};

// An exponentially weighted average of a range's load. See BalancerConfig for the unit.
class LoadMeter {
 public:
  explicit LoadMeter(double estimate = 0) : estimate_(estimate) {}

  void add_report(const pb::RangeReport& report, TimePoint now);
  // Returns the initial estimate until reports replace it.
  double get_load() const;
  Duration get_measured_time() const { return measured_time_; }
  // Returns whether much of the load is on keys above the earlier ones, so that it is likely to keep growing.
  bool has_ascending_keys() const { return has_ascending_keys_; }

 private:
  double estimate_;
  double weighted_work_ = 0;
  double weighted_seconds_ = 0;
  double total_work_ = 0;
  std::optional<TimePoint> report_time_;
  Duration measured_time_{};
  bool has_ascending_keys_ = false;
};

struct RangeEntry {
  MemberId get_owner_id() const { return {root.owner().node_id(), root.owner().thread_index()}; }
  bool has_report() const { return root.has_owner() && report.epoch() == root.epoch(); }

  pb::RangeRoot root;  // Its owner may have updated it since `revision`.
  int64_t revision = 0;
  pb::RangeReport report;      // Possibly of an earlier epoch.
  uint64_t continuity_id = 0;  // Election::get_continuity_id() at the last report of an owner that served.
  // The map of the last report with has_verified_copies. It outlasts the reassignment of a stalled recovery.
  pb::MapVersion verified_copies_version;
  // The uptime, and the owner's report_count, when the root last changed or the owner last listed the range.
  Duration confirmation_time{};
  uint64_t confirmation_report_count = 0;
  Duration excused_stall{};  // The part of report.stalled_ms that another owner would have waited too.
  LoadMeter meter;
  Duration last_warm_time{};
  uint32_t stall_count = 0;            // Consecutive epochs that ended in a stall.
  uint32_t abort_count = 0;            // Consecutive epochs that their owner ended.
  uint64_t failed_epoch = 0;           // The last one that was counted.
  uint64_t revoked_epoch = 0;          // Its owner was too slow to close a range, so this epoch fails over.
  std::optional<MemberId> next_owner;  // Set while a failover is in progress.
  bool is_changing = false;            // A move, split or merge is in progress.
};

// What the active controller knows. Each term builds it again from etcd and heartbeats. Entries may be erased at any
// suspension point, so tasks keep ids rather than references.
struct ClusterState {
  ClusterState(NodeEnvironment node_environment, const ControllerConfig& controller_config)
      : environment(node_environment), config(controller_config), map(environment.runtime.generate_random() | 1) {}

  // Both ignore a value that is older than what they have.
  void install_node(uint32_t node_id, pb::NodeRecord record, int64_t revision);
  void install_root(pb::RangeRoot root, int64_t revision);
  void remove_node(uint32_t node_id);
  Task<Result<void>> load_roots();

  // Returns null if the range has no owner, or if its owner's process has been replaced or removed.
  const Member* find_owner(const RangeEntry& range) const;
  const Member* find_member(const std::string& address) const;
  std::vector<Member*> list_members(uint32_t node_id);
  bool is_serving(const RangeEntry& range) const;
  Duration get_base_interval(pb::NodeRole role) const;
  double get_interval_factor(pb::NodeRole role) const {
    return role == pb::NODE_ROLE_TARGET ? target_interval_factor : gateway_interval_factor;
  }
  // Returns what a member adds to the base interval between heartbeats.
  Duration get_interval_extension(pb::NodeRole role) const;
  // Returns whether the last heartbeat is clearly older than its interval plus `tolerance`.
  bool is_overdue(const Member& member, Duration tolerance = {}) const;
  // Returns whether `member` is up, and no later than one or two retransmissions would explain.
  bool is_responsive(const Member& member) const;
  // Counts the nodes with a member that `matches`.
  size_t count_nodes(const auto& matches) const {
    size_t node_count = 0;
    for (uint32_t counted_id = 0; const auto& [id, member] : members) {
      if (id.node_id == counted_id || !matches(member)) continue;
      counted_id = id.node_id;
      ++node_count;
    }
    return node_count;
  }
  // Counts the nodes with a member that is overdue and not down.
  size_t count_overdue_nodes() const;
  // Counts the targets that `member` cannot reach, although they send heartbeats and are not excluded.
  size_t count_unreachable_targets(const Member& member) const;
  bool has_unreachable_target(const Member& member) const { return count_unreachable_targets(member) > 0; }

  NodeEnvironment environment;
  const ControllerConfig& config;
  // The age of the term, without the time for which this process did not run. All timeouts use it, so a pause or a
  // clock jump expires none.
  Duration uptime{};
  uint64_t written_bytes = 0;  // By clients, during this term.

  double gateway_interval_factor = 1;
  double target_interval_factor = 1;
  // So many members are overdue, or recently were, that the controller's own processor or link may be the cause.
  bool is_congested = false;
  Duration congestion_end_time{};

  uint64_t term = 0;
  uint64_t cluster_id = 0;
  ClusterVersion cluster_version;
  pb::CodingPolicy coding_policy;
  std::string halt_reason;
  UsageEstimator usage;
  std::map<uint32_t, NodeEntry> nodes;
  std::optional<std::set<uint32_t>> joined_target_ids;  // Absent until etcd has a pb::TargetListRecord.
  std::map<MemberId, Member> members;
  // The same members by node id and thread index, for the loops that look up the owner of every range.
  boost::unordered_flat_map<std::pair<uint32_t, uint32_t>, const Member*> member_index;
  std::map<std::string, MemberId> member_ids;  // By address. The last member heard from it wins.
  std::map<uint64_t, RangeEntry> ranges;
  std::map<std::string, uint64_t> range_ids;  // By start key.
  MapLog map;
  Condition assignment_needed;
  // The first reports of target processes in this term, and those after which every segment had three replicas.
  uint64_t target_start_count = 0;
  uint64_t settled_target_start_count = 0;
  uint64_t failover_count = 0;
  uint64_t planned_change_count = 0;
};

template <typename Map>
auto* find_value(Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

template <typename Message>
Result<Message> parse_entry(const CoordinatorEntry& entry) {
  Message message;
  if (message.ParseFromString(entry.value)) return message;
  return make_error(ErrorCode::kCorruption, "etcd key={} is not a valid {}", entry.key, message.GetTypeName());
}

}  // namespace zonestore
