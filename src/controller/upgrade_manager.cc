#include "controller/upgrade_manager.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/cluster_summary.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr size_t kMaxNamedNodeCount = 10;

// Gives an absent message the values that it stands for.
pb::SoftwareVersion complete_software(pb::SoftwareVersion software) {
  if (software.max_cluster_version() != 0) return software;
  software.set_release("0.3.0");
  software.set_min_cluster_version(1);
  software.set_max_cluster_version(1);
  return software;
}

pb::SoftwareVersion get_node_software(const pb::NodeRecord& record) {
  if (record.boot_id() == 0) return {};  // A rebuild has registered a missing target.
  return complete_software(record.software_boot_id() == record.boot_id() ? record.software() : pb::SoftwareVersion());
}

}  // namespace

void UpgradeManager::record_versions(const pb::ClusterRecord& cluster) {
  state_.cluster_version = std::max(state_.cluster_version, decode_cluster_version(cluster.cluster_version()));
  announced_version_ = std::max(announced_version_, get_announced_version(cluster));
  required_number_ = std::max(required_number_, announced_version_.number);
  state_.environment.transport.require_peer_version(announced_version_.number);
}

Task<> UpgradeManager::continue_finalization() {
  while (true) {
    std::ignore = co_await load_controllers();
    const bool has_step = required_number_ > announced_version_.number ||
                          (announced_version_.number > state_.cluster_version.number && is_stored_in_enough_domains());
    if (has_step && state_.halt_reason.empty() && co_await commit_next_step()) continue;
    co_await progressed_.wait_for(state_.environment.runtime, kPollInterval);
  }
}

// A controller of 0.3.0 writes only its address, so a software key that is older than the address is outdated.
Task<Result<void>> UpgradeManager::load_controllers() {
  Coordinator& coordinator = state_.environment.coordinator;
  ZS_CO_ASSIGN(const auto addresses, co_await coordinator.read_prefix(kControllerKeyPrefix));
  ZS_CO_ASSIGN(const auto software_entries, co_await coordinator.read_prefix(kControllerSoftwareKeyPrefix));
  controllers_.clear();
  for (const CoordinatorEntry& address : addresses) {
    pb::ClusterStatus::Node& node = controllers_.emplace_back();
    node.set_name(address.key.substr(std::string_view(kControllerKeyPrefix).size()));
    node.set_role("controller");
    node.set_address(address.value);
    const auto entry =
        std::ranges::find(software_entries, kControllerSoftwareKeyPrefix + node.name(), &CoordinatorEntry::key);
    const bool is_current = entry != software_entries.end() && entry->revision >= address.revision;
    *node.mutable_software() = complete_software(
        is_current ? parse_entry<pb::SoftwareVersion>(*entry).value_or(pb::SoftwareVersion()) : pb::SoftwareVersion());
  }
  co_return {};
}

// The comparison of the term ensures that a controller that is elected meanwhile, and may be of 0.3.0, reads the
// result.
Task<Result<void>> UpgradeManager::commit_next_step() {
  Coordinator& coordinator = state_.environment.coordinator;
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kClusterKey));
  ZS_CO_ASSIGN(pb::ClusterRecord cluster, decode_cluster_record(entry.value));
  if (cluster.cluster_id() != state_.cluster_id)
    co_return make_error(ErrorCode::kConflict, "etcd no longer has cluster_id={:016x}", state_.cluster_id);
  record_versions(cluster);  // An earlier attempt may have been applied.
  int64_t time_ms = state_.cluster_version.finalization_time_ms;
  if (state_.cluster_version.number == kMinClusterVersion) {
    time_ms = summarize_cluster(state_).reference_time_ms;
    if (time_ms == 0) time_ms = state_.environment.runtime.get_unix_time_ms();
  }
  const pb::ClusterVersion version =
      encode_cluster_version({.number = required_number_, .finalization_time_ms = time_ms});
  if (required_number_ > announced_version_.number) {
    ZS_PROBE("upgrade.announced");
    *cluster.mutable_announced_version() = version;
  } else if (required_number_ > state_.cluster_version.number && is_stored_in_enough_domains()) {
    ZS_PROBE("upgrade.enabled");
    *cluster.mutable_cluster_version() = version;
    cluster.clear_announced_version();
  } else {
    co_return {};
  }
  ZS_CO_TRY(co_await coordinator.commit_transaction(
      {.comparisons = {{kClusterKey, entry.revision}, {kHaltKey, 0}, term_comparison_},
       .writes = {{kClusterKey, encode_cluster_record(cluster)}}}));
  record_versions(cluster);
  log_info("cluster_version={} is {}", version.number(), cluster.has_announced_version() ? "announced" : "enabled");
  co_return {};
}

Result<void> UpgradeManager::check_software(std::string_view node_name, const pb::SoftwareVersion& software) const {
  const pb::SoftwareVersion supported = complete_software(software);
  if (supported.min_cluster_version() <= required_number_ && required_number_ <= supported.max_cluster_version())
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "node={} runs release={}, which does not support cluster_version={}; install release {}", node_name,
                    supported.release(), required_number_, get_software_version().release());
}

void UpgradeManager::record_heartbeat(const Member& member, const pb::HeartbeatRequest& request) {
  if (!request.has_report()) return;
  // The node has registered with a controller of 0.3.0.
  if (NodeEntry& node = state_.nodes.at(member.id.node_id);
      request.has_software() && node.record.software_boot_id() != member.boot_id) {
    *node.record.mutable_software() = request.software();
    node.record.set_software_boot_id(member.boot_id);
    node.has_unsaved_watermarks = true;
  }
  const uint32_t number = request.report().stored_cluster_version();
  const bool has_changed = std::exchange(reported_versions_[member.id], number) != number;
  // etcd was restored from a snapshot that precedes a finalization, so the drives may already hold new formats.
  if (member.role == pb::NODE_ROLE_TARGET && number <= kMaxClusterVersion)
    required_number_ = std::max(required_number_, number);
  if (has_changed && required_number_ > state_.cluster_version.number) progressed_.notify_all();
}

uint32_t UpgradeManager::get_reported_version(MemberId id) const {
  const uint32_t* number = find_value(reported_versions_, id);
  return number == nullptr ? 0 : *number;
}

bool UpgradeManager::is_stored_in_enough_domains() const {
  std::set<std::string_view> domains;
  for (const auto& [node_id, node] : state_.nodes) {
    if (node.is_target() && get_reported_version({.node_id = node_id}) >= required_number_)
      domains.insert(node.failure_domain);
  }
  return domains.size() >= kRequiredFailureDomainCount;
}

// A node that registers during the read is in `state_` before it gets its reply, or else fails check_software().
Task<Result<pb::FinalizeUpgradeResponse>> UpgradeManager::finalize_upgrade() {
  if (!state_.halt_reason.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "the cluster is halted: {}", state_.halt_reason);
  if (required_number_ < kMaxClusterVersion) {
    ZS_CO_TRY(co_await load_controllers());
    if (const std::string outdated_nodes = describe_outdated_nodes(); !outdated_nodes.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "nothing was changed. {}", outdated_nodes);
    required_number_ = kMaxClusterVersion;
    progressed_.notify_all();
  }
  pb::FinalizeUpgradeResponse response;
  response.set_cluster_version(required_number_);
  response.set_pending_step(describe_pending_step());
  co_return response;
}

std::string UpgradeManager::describe_outdated_nodes() const {
  std::vector<std::string> names;
  for (const pb::ClusterStatus::Node& controller : controllers_) {
    if (controller.software().max_cluster_version() < kMaxClusterVersion) names.push_back(controller.name());
  }
  for (const auto& [node_id, node] : state_.nodes) {
    if (get_node_software(node.record).max_cluster_version() < kMaxClusterVersion) names.push_back(node.record.name());
  }
  if (names.empty()) return "";
  std::ranges::sort(names);
  if (names.size() > kMaxNamedNodeCount) {
    names[kMaxNamedNodeCount] = fmt::format("and {} more", names.size() - kMaxNamedNodeCount);
    names.resize(kMaxNamedNodeCount + 1);
  }
  return fmt::format("Start these nodes with release {}, or remove them: {}.", get_software_version().release(),
                     fmt::join(names, ", "));
}

std::string UpgradeManager::describe_pending_step() const {
  if (announced_version_.number < required_number_) return "etcd must store the new version";
  if (state_.cluster_version.number < required_number_)
    return "running targets in three failure domains must store the new version, which takes a free zone";
  for (const auto& [id, member] : state_.members) {
    if (member.role == pb::NODE_ROLE_GATEWAY && member.liveness != Liveness::kDown &&
        get_reported_version(id) < required_number_)
      return fmt::format("gateway {} must receive the new version", state_.nodes.at(id.node_id).record.name());
  }
  // The recovery of any other range raises its version.
  for (const auto& [range_id, range] : state_.ranges) {
    if (state_.is_serving(range) && range.report.cluster_version() < required_number_)
      return fmt::format("the owner of range_id={:016x} must store the new version in etcd", range_id);
  }
  return "";
}

void UpgradeManager::fill_status(pb::ClusterStatus& status) const {
  status.mutable_controllers()->Add(controllers_.begin(), controllers_.end());
  for (pb::ClusterStatus::Node& node : *status.mutable_nodes())
    *node.mutable_software() = get_node_software(state_.nodes.at(node.node_id()).record);
  if (state_.cluster_id == 0) return;
  status.set_cluster_version(state_.cluster_version.number);
  if (!state_.halt_reason.empty() || state_.cluster_version.number == kMaxClusterVersion) return;
  if (required_number_ > state_.cluster_version.number) {
    status.set_upgrade_advice(fmt::format("The finalization continues by itself: {}.", describe_pending_step()));
  } else if (const std::string outdated_nodes = describe_outdated_nodes(); !outdated_nodes.empty()) {
    status.set_upgrade_advice(outdated_nodes);
  } else {
    status.set_upgrade_advice(
        fmt::format("Every node has release {}. Run `zonestore upgrade finalize` to enable its features. A downgrade "
                    "is then no longer possible.",
                    get_software_version().release()));
  }
}

}  // namespace zonestore
