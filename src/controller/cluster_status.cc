#include "controller/cluster_status.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "cluster/placeable_space.h"
#include "controller/cluster_creation.h"
#include "controller/cluster_summary.h"
#include "controller/event_backlogs.h"
#include "controller/recovery_problems.h"
#include "controller/status_problem.h"
#include "controller/target_map.h"
#include "controller/unheard_targets.h"
#include "controller/zone_size_problems.h"
#include "protocol/coding_policy.h"

namespace zonestore {
namespace {

constexpr int kMaxProblemsPerCode = 20;
// Fill includes record headers and padding, so a cluster with 85% of user data stays below the warning level.
constexpr double kRecommendedFill = 0.85;
constexpr double kWarningFill = 0.9;
constexpr double kBytesPerMebibyte = 1 << 20;

enum class Health : uint8_t { kOk, kDegraded, kUnavailable };

std::string get_drive_remedy(const NodeEntry& node, pb::DriveState state) {
  switch (state) {
    case pb::DRIVE_STATE_STALE:
      return "Wait: it serves again after the repair, or once its zones are needed. It may hold the only intact copy.";
    case pb::DRIVE_STATE_FOREIGN:
      return "It may hold needed data, and the target's log names its owner. Give the target its previous name, or "
             "return the drive to its owner.";
    case pb::DRIVE_STATE_WAITING:
      return "It is left unchanged until `zonestore init` or `zonestore rebuild` has run. If it should hold data, "
             "check that its disk is mounted.";
    case pb::DRIVE_STATE_WITHHELD:
      return fmt::format(
          "Targets in three failure domains lack their previous drives. Mount their disks and restart "
          "them. If the drives were replaced on purpose, run `zonestore admit {}`.",
          node.record.name());
    default:
      return "Its records may be intact, and the target's log has the cause. Correct that and restart the target. "
             "Otherwise replace the drive, or remove it, also from `drives`; keep it until the health is ok.";
  }
}

class StatusBuilder {
 public:
  StatusBuilder(const ClusterState& state, bool was_recently_replicated)
      : state_(state), summary_(summarize_cluster(state)), was_recently_replicated_(was_recently_replicated) {
    mean_width_ = summary_.get_mean_width();
    summary_.live_bytes = estimate_live_bytes(state, summary_, usage_);
  }

  pb::ClusterStatus build_status(std::string_view coordinator_error) {
    add_totals();
    if (state_.halt_reason == kNoClusterReason) {
      add_problem(Health::kUnavailable, "no_cluster", state_.halt_reason,
                  "For a new cluster, run `zonestore init`. If etcd was lost, start the targets with their drives, "
                  "and run `zonestore rebuild`.");
    } else if (!state_.halt_reason.empty()) {
      add_problem(Health::kUnavailable, "halted", "the cluster is halted: " + state_.halt_reason,
                  "Stop all controllers, gateways and targets, start them again with an empty etcd, and run "
                  "`zonestore rebuild`.");
    }
    if (!coordinator_error.empty()) {
      add_problem(Health::kDegraded, "etcd_unavailable", std::string(coordinator_error),
                  "Restore a majority of the etcd members. Failover needs it, and writes stop soon without it.");
    }
    add_problems(Health::kUnavailable, describe_awaited_targets(state_));
    add_problems(Health::kDegraded, describe_discarded_writes(state_));
    add_problems(Health::kDegraded, describe_index_memory(state_));
    check_capacity();
    add_problems(Health::kOk, describe_zone_sizes(state_, summary_));
    check_redundancy();
    status_.mutable_event_backlogs()->Add(summary_.event_backlogs.begin(), summary_.event_backlogs.end());
    // A receiver is no part of the cluster, and must not stop an operator who waits for `ok`.
    add_problems(Health::kOk, describe_event_backlogs(summary_.event_backlogs));
    for (const auto& [start_key, range_id] : state_.range_ids) add_range(state_.ranges.at(range_id));
    std::map<std::string, uint32_t> node_ids;
    for (const auto& [node_id, node] : state_.nodes) node_ids[node.record.name()] = node_id;
    for (const auto& [name, node_id] : node_ids) add_node(node_id, state_.nodes.at(node_id));
    check_starvation();
    const auto overdue_count = state_.count_overdue_nodes();
    if (state_.is_congested && overdue_count > 0) {
      add_problem(
          Health::kDegraded, "heartbeats_overdue",
          fmt::format("the heartbeats of {} nodes are late, and no peer confirms that they are down", overdue_count),
          "If this persists, check the processor and the network of the active controller.");
    }
    if (health_ == Health::kOk && !summary_.is_complete && !was_recently_replicated_) {
      add_problem(Health::kDegraded, "reports_pending", "some ranges have not reported since the last topology change",
                  "Wait a few seconds.");
    }
    // An operator who waits for `ok` between replacements must never have to admit a drive.
    if (health_ == Health::kOk && state_.settled_target_start_count != state_.target_start_count) {
      add_problem(Health::kDegraded, "reports_pending", "etcd has not yet recorded that a target has rejoined",
                  "Wait a few seconds.");
    }
    const auto lacks_drives = [](const auto& node) { return node.second.lacks_drives; };
    if (health_ == Health::kOk && std::ranges::any_of(state_.nodes, lacks_drives)) {
      add_problem(Health::kDegraded, "reports_pending", "a target has not yet recorded that it needs no absent drive",
                  "Wait a few seconds.");
    }
    status_.set_health(std::array{"ok", "degraded", "unavailable"}.at(static_cast<size_t>(health_)));
    return std::move(status_);
  }

 private:
  void add_problem(Health health, const std::string& code, std::string description, std::string remedy) {
    health_ = std::max(health_, health);
    if (++problem_counts_[code] <= kMaxProblemsPerCode)
      *status_.add_problems() = make_problem(code, std::move(description), std::move(remedy));
  }

  void add_problems(Health health, const std::vector<pb::ClusterStatus::Problem>& problems) {
    for (const auto& problem : problems) add_problem(health, problem.code(), problem.description(), problem.remedy());
  }

  void add_totals() {
    status_.set_cluster_id(state_.cluster_id);
    status_.set_controller_name(state_.config.name);
    status_.set_controller_term(state_.term);
    status_.set_failover_count(state_.failover_count);
    status_.set_planned_change_count(state_.planned_change_count);
    status_.set_capacity_bytes(summary_.capacity_bytes);
    status_.set_free_bytes(summary_.free_bytes);
    add_data_totals();
    if (summary_.capacity_bytes > 0) {
      status_.set_fill(static_cast<double>(status_.live_bytes()) / static_cast<double>(summary_.capacity_bytes));
    }
    status_.set_under_replicated_segments(summary_.under_replicated_segments);
    status_.set_unverified_segments(summary_.unverified_segments);
    // Reads still reach unheard targets, which return to service until no segment is unreadable without them.
    if (std::ranges::none_of(state_.members, [](const auto& entry) { return can_return_to_service(entry.second); }))
      status_.set_unreadable_segments(summary_.unreadable_segments);
    status_.set_draining_segments(summary_.draining_segments);
  }

  // The figures omit the kept trips, which are assumed to be coded like the other data.
  void add_data_totals() {
    uint64_t user_bytes = 0;
    uint64_t coded_bytes = 0;
    for (const auto& [start_key, usage] : usage_) {
      user_bytes += usage.user_bytes;
      coded_bytes += usage.coded_user_bytes;
    }
    const uint64_t kept_user_bytes = std::min(user_bytes, summary_.kept_trip_bytes / kReplicaCount);
    const double kept_share = static_cast<double>(kept_user_bytes) / std::max(1.0, static_cast<double>(user_bytes));
    const auto get_kept_part = [&](uint64_t bytes) {
      return static_cast<uint64_t>(kept_share * static_cast<double>(bytes));
    };
    status_.set_user_bytes(user_bytes - kept_user_bytes);
    status_.set_coded_user_bytes(std::min(status_.user_bytes(), coded_bytes - get_kept_part(coded_bytes)));
    status_.set_kept_trip_bytes(coded_bytes > 0 ? get_kept_part(summary_.live_bytes) : summary_.kept_trip_bytes);
    status_.set_live_bytes(summary_.live_bytes - std::min(summary_.live_bytes, status_.kept_trip_bytes()));
    if (const CodingPolicy policy = decode_coding_policy(state_.coding_policy); !policy.is_off())
      status_.set_coding(format_coding_policy(policy));
  }

  void check_capacity() {
    if (summary_.has_unknown_target || state_.cluster_id == 0) return;
    if (summary_.domain_capacity_bytes.size() < kRequiredFailureDomainCount) {
      add_problem(Health::kUnavailable, "too_few_failure_domains",
                  fmt::format("writes need {} failure domains with a writable drive, and {} are up",
                              kRequiredFailureDomainCount, summary_.domain_capacity_bytes.size()),
                  "Start, undrain or add targets in other failure domains.");
      return;
    }
    const double width = std::min(mean_width_, static_cast<double>(summary_.domain_capacity_bytes.size()));
    const double usable_bytes = width * compute_placeable_space(summary_.domain_capacity_bytes, width);
    // The copies on a target within its grace period are likely to return.
    const auto required_bytes =
        static_cast<double>(summary_.live_bytes + (summary_.has_down_target ? 0 : summary_.missing_bytes));
    const double fill = required_bytes / usable_bytes;
    const pb::GcSummary gc = make_cluster_space(state_, summary_).gc();
    const bool refuses_writes = gc.is_out_of_space();
    if (gc.has_stalled_writes() && !refuses_writes) {
      add_problem(Health::kDegraded, "writes_stalled",
                  "writes get 503, because garbage collection frees no zone for them",
                  "If this persists, check for slow targets, and delete objects or add drives.");
    }
    if (fill <= kWarningFill && !refuses_writes) return;
    // A small cluster is full below kWarningFill.
    const double growth_factor = std::max(fill, kWarningFill) / kRecommendedFill;
    add_problem(
        Health::kDegraded, "capacity_missing",
        fmt::format("{} need {:.1f}% of the usable capacity{}",
                    summary_.has_coded_data ? "the live data and its redundancy" : "three copies of the live data",
                    100 * fill, refuses_writes ? ", and writes get 507" : ""),
        fmt::format("Delete objects, or add {:.0f} MiB of drives to the smallest failure domains to return "
                    "to {:.0f}%. The key of a deleted object that had appends keeps its space for 193 hours, "
                    "or until its bucket is deleted.",
                    (growth_factor - 1) * usable_bytes / kBytesPerMebibyte, 100 * fill / growth_factor));
  }

  void check_redundancy() {
    if (status_.unreadable_segments() > 0) {
      add_problem(Health::kUnavailable, "segments_unreadable",
                  fmt::format("{} segments have no readable replica", summary_.unreadable_segments),
                  "Start the targets that are down, with their original drives.");
    }
    if (summary_.under_replicated_segments > 0) {
      add_problem(
          Health::kDegraded, "segments_under_replicated",
          fmt::format(
              fmt::runtime(
                  summary_.has_coded_data
                      ? "{} segments lack a healthy replica or member, and {} could not lose another verified one"
                      : "{} segments have fewer than three healthy replicas, and {} have fewer than two verified ones"),
              summary_.under_replicated_segments, summary_.single_copy_segments),
          "Repair is automatic. If the count does not fall, add capacity.");
    }
    // After a planned change, the previous owner's verification still holds.
    if (summary_.unverified_segments > 0 && !was_recently_replicated_) {
      add_problem(
          Health::kDegraded, "segments_unverified",
          fmt::format("{} segments have a replica that its target has not yet confirmed", summary_.unverified_segments),
          "Wait until the restarted targets have inspected their zones. Stop no other target before that.");
    }
  }

  void check_starvation() {
    for (const auto& [id, member] : state_.members) {
      constexpr double kMaxStarvedLoadShare = 0.5;
      if (member.capacity.load_share >= kMaxStarvedLoadShare || member.liveness != Liveness::kUp) continue;
      add_problem(
          member.capacity.is_saturated ? Health::kDegraded : Health::kOk, "gateway_starved",
          fmt::format("thread {} of gateway {} was far slower than the others, and gets {:.0f}% of their load",
                      id.thread_index, state_.nodes.at(id.node_id).record.name(), 100 * member.capacity.load_share),
          "Check its processor, memory and network. Its share grows again while it keeps up.");
    }
  }

  std::string get_range_state(const RangeEntry& range) const {
    if (range.is_changing) return "moving";
    if (state_.is_serving(range)) {
      return range.report.stalled_ms() * 1ms < state_.config.partitioned_stall_timeout ? "serving" : "stalled";
    }
    const Member* owner = state_.find_owner(range);
    return owner == nullptr || owner->liveness == Liveness::kDown ? "unassigned" : "recovering";
  }

  void add_range(const RangeEntry& range) {
    pb::ClusterStatus::Range& status = *status_.add_ranges();
    status.set_range_id(range.root.range_id());
    *status.mutable_interval() = range.root.interval();
    const MemberId owner = range.get_owner_id();
    if (const NodeEntry* node = find_value(state_.nodes, owner.node_id)) status.set_owner(node->record.name());
    ++range_counts_[owner.node_id];
    status.set_thread_index(owner.thread_index);
    status.set_owner_address(range.root.owner().address());
    status.set_epoch(range.root.epoch());
    status.set_state(get_range_state(range));
    const RangeUsage& usage = usage_.at(range.root.interval().start());
    status.set_object_count(usage.object_count);
    status.set_index_bytes(range.report.index_bytes());
    status.set_live_bytes(usage.live_bytes);
    status.set_load(range.meter.get_load());
    status.set_is_index_loaded(state_.is_serving(range) && range.report.is_index_loaded());
    if (status.state() != "serving") add_range_problem(range, status.state());
  }

  std::string get_stall_remedy() const {
    const bool lacks_zones = summary_.domain_capacity_bytes.size() >= kRequiredFailureDomainCount &&
                             compute_placeable_space(summary_.domain_free_zone_counts) < 1;
    return fmt::format(
        "{}Start the targets that are down, and read the log of the range's owner.",
        lacks_zones ? "Add drives until three failure domains have free zones, which deletes need too. " : "");
  }

  void add_range_problem(const RangeEntry& range, const std::string& range_state) {
    std::string description = fmt::format("range_id={:016x} is {}", range.root.range_id(), range_state);
    if (!range.report.stall_reason().empty()) description += ": " + range.report.stall_reason();
    if (range_state == "unassigned") {
      add_problem(Health::kUnavailable, "range_unassigned", std::move(description),
                  "Check that a gateway and a majority of the etcd members are running.");
    } else if (range.report.stalled_ms() * 1ms >= state_.config.partitioned_stall_timeout || range.abort_count > 1) {
      add_problem(Health::kUnavailable, "range_stalled", std::move(description), get_stall_remedy());
    } else if (!was_recently_replicated_) {
      add_problem(Health::kDegraded, "range_in_transition", std::move(description), "Wait a few seconds.");
    }
  }

  // Returns an empty string if every thread of the node is up.
  std::string get_failure_state(uint32_t node_id, const NodeEntry& node) const {
    // A joining target without a usable drive is lost only for repair. It runs, so the remedy for a lost one is wrong.
    if (node.is_target() && get_target_state(state_, node_id) == pb::TARGET_STATE_LOST &&
        !(is_target_joining(state_, node_id) && has_only_unusable_drives(state_, node_id)))
      return "lost";
    for (MemberId id{.node_id = node_id}; std::cmp_less(id.thread_index, node.record.addresses_size());
         ++id.thread_index) {
      const Member* member = find_value(state_.members, id);
      if (member != nullptr && member->is_unheard) return "unreachable";
      if (member == nullptr || member->liveness != Liveness::kUp || member->is_departing) return "down";
      if (member->is_excluded) return "unreachable";
    }
    return "";
  }

  void add_node(uint32_t node_id, const NodeEntry& node) {
    pb::ClusterStatus::Node& status = *status_.add_nodes();
    status.set_name(node.record.name());
    status.set_role(node.is_target() ? "target" : "gateway");
    status.set_address(node.record.addresses(0));
    status.set_failure_domain(node.failure_domain);
    status.set_endpoint(node.record.endpoint());
    status.set_node_id(node_id);
    status.set_boot_id(node.record.boot_id());
    status.set_range_count(range_counts_[node_id]);
    for (const pb::DriveReport& drive : node.drives) add_drive(node, drive, *status.add_drives());

    status.set_state(get_failure_state(node_id, node));
    if (!status.state().empty()) {
      add_problem(Health::kDegraded, status.role() + "_" + status.state(),
                  fmt::format("{} {} at {} is {}", status.role(), status.name(), status.address(), status.state()),
                  "Start it, or repair its network. If it will not return, remove it.");
    } else if (node.is_target() && is_target_joining(state_, node_id)) {
      status.set_state("joining");
      add_problem(
          Health::kDegraded, "target_joining",
          fmt::format("target {} gets no replica until the drives of the earlier targets list it", status.name()),
          "Wait a few seconds. It needs a usable drive and a running gateway. "
          "If no earlier target can write, start one, or declare them all lost.");
    } else if (node.record.is_draining()) {
      const bool is_drained = node.is_target() ? summary_.is_evacuated() : status.range_count() == 0;
      status.set_state(is_drained ? "drained" : "draining");
    } else {
      status.set_state("up");
    }
  }

  void add_drive(const NodeEntry& node, const pb::DriveReport& drive, pb::ClusterStatus::Drive& status) {
    status.set_drive_id(drive.drive_id());
    status.set_capacity_bytes(drive.total_zone_count() * drive.zone_capacity_bytes());
    status.set_zone_capacity_bytes(drive.zone_capacity_bytes());
    status.set_free_bytes(drive.free_zone_count() * drive.zone_capacity_bytes());
    const std::string& state_name = pb::DriveState_Name(drive.state());
    status.set_state(absl::AsciiStrToLower(state_name.substr(state_name.rfind('_') + 1)));
    if (node.is_drive_removed(drive.drive_id())) {
      status.set_state("removed");
    } else if (drive.state() != pb::DRIVE_STATE_HEALTHY) {
      add_problem(
          Health::kDegraded, "drive_" + status.state(),
          fmt::format("drive_id={:016x} of target {} is {}", drive.drive_id(), node.record.name(), status.state()),
          get_drive_remedy(node, drive.state()));
    } else if (node.is_drive_draining(drive.drive_id())) {
      status.set_state(summary_.is_evacuated() ? "drained" : "draining");
    }
  }

  const ClusterState& state_;
  ClusterSummary summary_;
  const UsageMap usage_ = state_.usage.estimate_usage(collect_usage(state_));
  bool was_recently_replicated_;
  double mean_width_ = 0;
  pb::ClusterStatus status_;
  Health health_ = Health::kOk;
  std::map<std::string, int> problem_counts_;
  std::map<uint32_t, uint32_t> range_counts_;  // By node id.
};

}  // namespace

pb::ClusterStatus make_cluster_status(const ClusterState& state, std::string_view coordinator_error,
                                      bool was_recently_replicated) {
  return StatusBuilder(state, was_recently_replicated).build_status(coordinator_error);
}

}  // namespace zonestore
