#include "controller/node_registry.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/coordinator_keys.h"
#include "cluster/failure_domain.h"
#include "cluster/node_id.h"
#include "controller/cluster_summary.h"
#include "controller/declared_loss.h"
#include "controller/drive_replacement_tracker.h"
#include "controller/recovery_problems.h"
#include "controller/target_map.h"
#include "policy/fill_ceiling.h"
#include "policy/zone_floors.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr size_t kMaxNameLength = 255;
constexpr uint32_t kMaxThreadCount = 1024;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kRegistrationQueueTimeout = 1500ms;
constexpr Duration kWatermarkCheckInterval = 500ms;

Result<void> validate_registration(const pb::RegisterNodeRequest& request) {
  const auto is_valid_name = [](const std::string& name) { return !name.empty() && name.size() <= kMaxNameLength; };
  const bool is_target = request.role() == pb::NODE_ROLE_TARGET;
  if (!is_valid_name(request.name()) || (is_target && !is_valid_name(request.failure_domain()))) {
    return make_error(ErrorCode::kInvalidArgument, "a node's name and a target's failure_domain need 1 to {} bytes",
                      kMaxNameLength);
  }
  const uint32_t max_thread_count = is_target ? 1 : kMaxThreadCount;
  if (request.boot_id() == 0 || request.address().empty() || request.thread_index() >= max_thread_count ||
      std::cmp_greater(request.thread_addresses_size(), max_thread_count)) {
    return make_error(ErrorCode::kInvalidArgument, "node={} has an invalid boot_id={}, address={} or thread_index={}",
                      request.name(), request.boot_id(), request.address(), request.thread_index());
  }
  return {};
}

// Version 0.1.0 counted each spelling as a failure domain, so such a target may really be in another one.
bool has_ambiguous_domain(const ClusterState& state, const NodeEntry& node) {
  return std::ranges::any_of(state.nodes, [&](const auto& other) {
    const pb::NodeRecord& record = other.second.record;
    const auto is_other_spelling = [&](const std::string& spelling) {
      return spelling != node.record.failure_domain() && normalize_failure_domain(spelling) == node.failure_domain;
    };
    return other.second.is_target() &&
           (is_other_spelling(record.failure_domain()) || is_other_spelling(record.previous_failure_domain()));
  });
}

// No segment can be placed in fewer than three failure domains, and no removal leaves fewer.
bool may_have_segments(const ClusterState& state) {
  std::set<std::string_view> domains;
  for (const auto& [node_id, node] : state.nodes) {
    if (node.is_target()) domains.insert(node.failure_domain);
  }
  return domains.size() >= kRequiredFailureDomainCount || std::ranges::any_of(state.ranges, [](const auto& range) {
           // A rebuild may have done without a domain.
           return !range.second.root.manifests().empty() || !range.second.root.log_segments().empty();
         });
}

Result<void> check_same_node(const ClusterState& state, const NodeEntry& node, const pb::RegisterNodeRequest& request) {
  const pb::NodeRecord& record = node.record;
  if (record.name() != request.name() || record.role() != request.role()) {
    return make_error(ErrorCode::kInvalidArgument, "name={} has the id of node={} with role={}; choose another name",
                      request.name(), record.name(), pb::NodeRole_Name(record.role()));
  }
  // Existing segments were placed with the registered value.
  if (node.failure_domain != normalize_failure_domain(request.failure_domain()) && may_have_segments(state) &&
      !has_ambiguous_domain(state, node)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} is registered with failure_domain={}; drain and remove it before changing that to {}",
                      record.name(), record.failure_domain(), request.failure_domain());
  }
  return {};
}

void set_listed(google::protobuf::RepeatedField<uint64_t>& ids, uint64_t id, bool is_listed) {
  const auto found = std::find(ids.begin(), ids.end(), id);  // NOLINT(modernize-use-ranges): not a C++20 range.
  if (found != ids.end()) ids.erase(found);
  if (is_listed) ids.Add(id);
}

const pb::DriveReport* find_drive(const NodeEntry& node, uint64_t drive_id) {
  const auto drive = std::ranges::find(node.drives, drive_id, &pb::DriveReport::drive_id);
  return drive == node.drives.end() ? nullptr : &*drive;
}

// Returns the size of three copies of the live data. Until each range has counted its own in this term, it includes
// garbage.
uint64_t estimate_required_bytes(const ClusterState& state, const ClusterSummary& summary) {
  uint64_t required_bytes = 0;
  for (const auto& [start_key, usage] : state.usage.estimate_usage(collect_usage(state))) {
    if (!usage.is_exact) return summary.capacity_bytes - summary.free_bytes + summary.missing_bytes;
    required_bytes += usage.live_bytes + usage.missing_bytes;
  }
  return required_bytes;
}

// Returns the used space that is neither live nor collectable: open segments, and the ends of zones.
uint64_t estimate_overhead_bytes(const ClusterState& state, const ClusterSummary& summary, uint64_t required_bytes) {
  const uint64_t occupied_bytes = summary.capacity_bytes - summary.free_bytes + summary.missing_bytes;
  return occupied_bytes -
         std::min(occupied_bytes, required_bytes + make_cluster_space(state, summary).gc().reclaimable_bytes());
}

// Returns the space that the targets of `summary` keep free for deletes, GC and failover.
uint64_t compute_floor_bytes(const ClusterState& state, const ClusterSummary& summary) {
  const double ranges_per_zone =
      static_cast<double>(kReplicaCount * state.ranges.size()) / std::max(1.0, static_cast<double>(summary.zone_count));
  uint64_t floor_zone_count = 0;
  for (const auto& [node_id, node] : state.nodes) {
    const auto zone_count = static_cast<uint32_t>(count_writable_zones(node).zone_count);
    if (zone_count == 0 || get_target_state(state, node_id) != pb::TARGET_STATE_UP) continue;
    floor_zone_count +=
        compute_zone_floor(pb::ZONE_CLASS_DATA, {.zone_count = zone_count,
                                                 .drive_count = static_cast<uint32_t>(node.drives.size()),
                                                 .range_count = ranges_per_zone * zone_count});
  }
  return floor_zone_count * summary.min_zone_capacity;
}

// Returns by how much the live bytes grow if the segments of `drained` are rewritten onto zones of the cluster's size.
uint64_t estimate_rewrite_growth(const ClusterState& state, const ClusterSummary& summary, const NodeEntry& drained) {
  const auto count_large_zones = [&](const NodeEntry& node) {
    const TargetZones zones = count_writable_zones(node);
    return zones.zone_capacity_bytes > summary.min_zone_capacity ? static_cast<double>(zones.zone_count) : 0;
  };
  double zone_count = 0;
  for (const auto& [node_id, node] : state.nodes) zone_count += count_large_zones(node);
  double uncounted_bytes = 0;
  for (const auto& [range_id, range] : state.ranges)
    uncounted_bytes += static_cast<double>(range.report.uncounted_bytes());
  const double segment_share = kReplicaCount * count_large_zones(drained) / std::max(zone_count, 1.0);
  return static_cast<uint64_t>(std::min(segment_share, 1.0) * uncounted_bytes);
}

// Of the coded segments that exist, and of those that GC will write. 0 if there are none.
size_t find_max_member_count(const ClusterState& state) {
  uint32_t member_count = decode_coding_policy(state.coding_policy).get_member_count();
  for (const auto& [range_id, range] : state.ranges) {
    if (range.report.max_replica_count() > kReplicaCount)
      member_count = std::max(member_count, range.report.max_replica_count());
  }
  return member_count;
}

// `record` is the target's record after the drain. `state` is unchanged on return.
Result<void> check_drain(ClusterState& state, uint32_t target_id, pb::NodeRecord record) {
  // Only a drain clears the problem writes_discarded.
  for (const auto& [range_id, range] : state.ranges) {
    for (const pb::ExcusedReplica& excused : range.report.discarded_writes()) {
      if (excused.replica().target_id() == target_id) return {};
    }
  }
  const ClusterSummary summary = summarize_cluster(state);
  std::swap(state.nodes.at(target_id).record, record);
  const bool allows_writes = can_commit_records(state);
  const ClusterSummary drained_summary = summarize_cluster(state);
  const uint64_t usable_bytes = get_usable_bytes(make_cluster_space(state, drained_summary));
  const uint64_t floor_bytes = compute_floor_bytes(state, drained_summary);
  std::swap(state.nodes.at(target_id).record, record);
  const auto make_refusal = [&](std::string_view remainder) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this drain of target={} would leave {}; start or add a target, or add a drive, first",
                      record.name(), remainder);
  };
  if (!allows_writes)
    return make_refusal("fewer than three failure domains with a writable drive, which stops all writes");
  // Repair would move the live records to narrower segments, which take more space than the check below assumes.
  if (const size_t domain_count = drained_summary.domain_capacity_bytes.size(),
      member_count = find_max_member_count(state);
      domain_count < member_count && domain_count < summary.domain_capacity_bytes.size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "this drain of target={} would leave {} failure domains with a writable drive, and coded segments "
        "need {}; start or add a target, or choose a narrower code and wait for the rewrite, first",
        record.name(), domain_count, member_count);
  }
  const bool keeps_capacity = get_target_state(state, target_id) == pb::TARGET_STATE_UP &&
                              usable_bytes >= get_usable_bytes(make_cluster_space(state, summary));
  const uint64_t live_bytes = estimate_required_bytes(state, summary);
  const uint64_t required_bytes = live_bytes + estimate_rewrite_growth(state, summary, state.nodes.at(target_id));
  // Targets with few or small zones are full below kFillCeiling.
  const uint64_t reserved_bytes = floor_bytes + estimate_overhead_bytes(state, summary, live_bytes);
  if (keeps_capacity || (static_cast<double>(required_bytes) <= kFillCeiling * static_cast<double>(usable_bytes) &&
                         required_bytes + reserved_bytes <= usable_bytes)) {
    return {};
  }
  return make_refusal(
      fmt::format("usable_bytes={} for required_bytes={} and reserved_bytes={}, so writes would get 507", usable_bytes,
                  required_bytes, reserved_bytes));
}

}  // namespace

Task<Result<void>> NodeRegistry::load_nodes() {
  ZS_CO_ASSIGN(const auto entries, co_await state_.environment.coordinator.read_prefix(kNodeKeyPrefix));
  for (const CoordinatorEntry& entry : entries) {
    ZS_CO_ASSIGN(const pb::NodeRecord record, parse_entry<pb::NodeRecord>(entry));
    state_.install_node(compute_node_id(record.name()), record, entry.revision);
  }
  for (auto& [id, member] : state_.members) {
    member.liveness = Liveness::kUnknown;
    if (has_exceeded_grace_period(state_, member)) member.down_duration = get_restart_grace_period(state_, id.node_id);
    state_.member_ids[member.address] = id;
  }
  co_return {};
}

Task<Result<void>> NodeRegistry::reload_node(uint32_t node_id) {
  const auto get_known_revision = [&] { return state_.nodes.contains(node_id) ? state_.nodes[node_id].revision : 0; };
  const int64_t known_revision = get_known_revision();
  ZS_CO_ASSIGN(const auto entry, co_await state_.environment.coordinator.read_key(make_node_key(node_id)));
  if (entry.revision != 0) {
    ZS_CO_ASSIGN(pb::NodeRecord record, parse_entry<pb::NodeRecord>(entry));
    state_.install_node(node_id, std::move(record), entry.revision);
  } else if (known_revision != 0 && get_known_revision() == known_revision) {
    state_.remove_node(node_id);
  }
  co_return {};
}

Task<Result<pb::RegisterNodeResponse>> NodeRegistry::register_node(pb::RegisterNodeRequest request) {
  ZS_CO_TRY(validate_registration(request));
  const uint32_t node_id = compute_node_id(request.name());
  // When every node starts at once, unlimited registrations would delay each other's probes beyond their timeout.
  ZS_CO_ASSIGN(const RegistrationPermits permits,
               co_await run_with_timeout(state_.environment.runtime, kRegistrationQueueTimeout,
                                         acquire_registration_permits(node_id)));
  Result<void> stored;
  do {
    stored = co_await store_registration(node_id, request);
  } while (has_error(stored, ErrorCode::kConflict));
  ZS_CO_TRY(stored);

  pb::RegisterNodeResponse response;
  response.set_cluster_id(state_.cluster_id);
  response.set_node_id(node_id);
  for (const auto& [drive_id, drive] : state_.nodes.at(node_id).drive_watermarks) *response.add_drives() = drive;
  co_return response;
}

bool NodeRegistry::is_registered(uint32_t node_id, const pb::RegisterNodeRequest& request) const {
  const Member* member = find_value(state_.members, {node_id, request.thread_index()});
  return member != nullptr && member->boot_id == request.boot_id() && member->address == request.address();
}

Task<Result<NodeRegistry::RegistrationPermits>> NodeRegistry::acquire_registration_permits(uint32_t node_id) {
  Semaphore::Permit node_permit = co_await registration_mutexes_.try_emplace(node_id, 1).first->second.acquire();
  co_return RegistrationPermits(std::move(node_permit), co_await registration_slots_.acquire());
}

Task<Result<void>> NodeRegistry::store_registration(uint32_t node_id, pb::RegisterNodeRequest request) {
  ZS_CO_TRY(co_await reload_node(node_id));
  if (is_registered(node_id, request)) co_return {};
  NodeEntry node = state_.nodes.contains(node_id) ? state_.nodes[node_id] : NodeEntry();
  pb::NodeRecord& record = node.record;
  if (node.revision != 0 && record.name() != make_unknown_node_name(node_id))
    ZS_CO_TRY(check_same_node(state_, node, request));

  // A delayed request of a process that has exited must not replace its successor.
  if (!co_await is_process_running(request.address(), request.boot_id())) {
    co_return make_error(ErrorCode::kUnavailable, "the controller cannot reach node={} at address={}", request.name(),
                         request.address());
  }
  if (record.boot_id() != request.boot_id()) {
    const std::string previous_address = record.addresses().empty() ? "" : *record.addresses().rbegin();
    if (!previous_address.empty() && co_await is_process_running(previous_address, record.boot_id())) {
      co_return make_error(ErrorCode::kAlreadyExists, "another process with name={} is running at address={}",
                           request.name(), previous_address);
    }
    record.clear_addresses();
    record.clear_has_exceeded_grace_period();
    // Every unidentifiable drive has the id 0, so it may now be another one.
    set_listed(*record.mutable_removed_drive_ids(), 0, /*is_listed=*/false);
  }
  record.set_name(request.name());
  record.set_role(request.role());
  record.set_boot_id(request.boot_id());
  // The targets with the other spellings may be renamed after this one.
  if (node.is_target() && node.failure_domain != normalize_failure_domain(request.failure_domain()))
    record.set_previous_failure_domain(record.failure_domain());
  record.set_failure_domain(request.failure_domain());
  record.set_endpoint(request.endpoint());
  record.set_first_thread_port(request.first_thread_port());
  record.set_host_id(request.host_id());
  *record.mutable_software() = request.software();
  record.set_software_boot_id(request.boot_id());
  record.set_thread_memory_limit_bytes(request.thread_memory_limit_bytes());
  if (!request.thread_addresses().empty()) *record.mutable_addresses() = request.thread_addresses();
  const int thread_index = static_cast<int>(request.thread_index());
  while (record.addresses_size() <= thread_index) record.add_addresses();
  record.set_addresses(thread_index, request.address());
  co_return co_await store_node(node_id, std::move(node));
}

Task<bool> NodeRegistry::is_process_running(std::string address, uint64_t boot_id) {
  const auto reply = co_await call_rpc(state_.environment.transport, std::move(address), kProbeNode, {}, kProbeTimeout);
  co_return reply.has_value() && reply->message.boot_id() == boot_id;
}

Task<Result<pb::AdministerNodeResponse>> NodeRegistry::administer_node(pb::AdministerNodeRequest request) {
  const Semaphore::Permit permit = co_await administration_lock_.acquire();
  // The previous command's write may have had an unknown outcome.
  if (last_administered_id_ != 0) ZS_CO_TRY(co_await reload_node(last_administered_id_));
  const uint32_t node_id = last_administered_id_ = compute_node_id(request.node_name());
  ZS_CO_TRY(co_await reload_node(node_id));
  // A rebuild registers a missing target under its id alone.
  const NodeEntry* entry = find_value(state_.nodes, node_id);
  if (entry == nullptr ||
      (entry->record.name() != request.node_name() && !is_unknown_node_name(entry->record.name()))) {
    co_return make_error(ErrorCode::kNotFound, "no node has name={}", request.node_name());
  }
  NodeEntry node = state_.nodes[node_id];
  if (request.action() == pb::ADMIN_ACTION_ADMIT) {
    log_info("an operator admits the withheld drives of target={}", request.node_name());
    ZS_CO_TRY(co_await admit_withheld_drives(state_.environment.coordinator, request.node_name()));
    co_return pb::AdministerNodeResponse();
  }
  if (request.action() == pb::ADMIN_ACTION_DECLARE_LOST) {
    ZS_CO_TRY(declare_loss(state_, request, node.record));
    ZS_CO_TRY(co_await store_node(node_id, std::move(node)));
    co_return pb::AdministerNodeResponse();
  }
  if (request.has_drive_id() && find_drive(node, request.drive_id()) == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "node={} reports no drive_id={:016x}", request.node_name(),
                         request.drive_id());
  }
  const bool is_drain = request.action() == pb::ADMIN_ACTION_DRAIN;
  const bool is_removal = request.action() == pb::ADMIN_ACTION_REMOVE;
  if (is_removal) ZS_CO_TRY(check_removal(node_id, request));
  if (request.has_drive_id()) {
    set_listed(*node.record.mutable_draining_drive_ids(), request.drive_id(), is_drain);
    set_listed(*node.record.mutable_removed_drive_ids(), request.drive_id(), is_removal);
  } else {
    node.record.set_is_draining(is_drain);
  }
  if (is_drain && node.is_target()) ZS_CO_TRY(check_drain(state_, node_id, node.record));
  log_info("action={} node={} drive_id={:016x}", pb::AdminAction_Name(request.action()), request.node_name(),
           request.drive_id());

  if (is_removal && !request.has_drive_id()) {
    ZS_CO_TRY(co_await commit_record(node_id, node.revision, {}));
    state_.remove_node(node_id);
  } else {
    ZS_CO_TRY(co_await store_node(node_id, std::move(node)));
  }
  co_return pb::AdministerNodeResponse();
}

Result<void> NodeRegistry::check_removal(uint32_t node_id, const pb::AdministerNodeRequest& request) const {
  const NodeEntry& node = state_.nodes.at(node_id);
  const bool is_running = std::ranges::any_of(state_.members, [&](const auto& member) {
    return member.first.node_id == node_id && member.second.liveness != Liveness::kDown;
  });
  bool is_out_of_service = node.record.is_draining();
  if (request.has_drive_id()) {
    is_out_of_service = !node.is_drive_writable(*find_drive(node, request.drive_id()));
  } else {
    is_out_of_service |= node.is_target() ? get_target_state(state_, node_id) == pb::TARGET_STATE_LOST : !is_running;
  }
  if (!is_out_of_service) {
    return make_error(ErrorCode::kInvalidArgument, "{}node={} is in service; drain it first",
                      request.has_drive_id() ? "the drive of " : "", request.node_name());
  }
  const bool owns_range = std::ranges::any_of(
      state_.ranges, [&](const auto& range) { return range.second.get_owner_id().node_id == node_id; });
  const ClusterSummary summary = summarize_cluster(state_);
  if (node.is_target() ? summary.is_evacuated() : !owns_range || !is_running) return {};
  auto refusal =
      make_error(ErrorCode::kInvalidArgument,
                 "node={} may still be needed; wait until the status shows that draining and repair have finished",
                 request.node_name());
  if (node.is_target() && !summary.has_down_target &&
      summary.under_replicated_segments + summary.draining_segments == 0)
    refusal.error().detail = kAwaitsReportsDetail;
  return refusal;
}

Task<> NodeRegistry::persist_watermarks() {
  Duration next_round_time{};
  while (true) {
    co_await state_.environment.runtime.sleep_for(kWatermarkCheckInterval);
    const bool is_round_due = state_.uptime >= next_round_time;
    if (is_round_due) next_round_time = state_.uptime + state_.config.drive_persist_interval;
    // Node ids are not 0. The lookup is repeated because nodes may be removed during a write.
    uint32_t node_id = 0;
    for (auto node = state_.nodes.begin(); node != state_.nodes.end(); node = state_.nodes.upper_bound(node_id)) {
      node_id = node->first;
      if (!node->second.has_unsaved_watermarks) continue;
      if (!is_round_due && node->second.is_target() && get_target_state(state_, node_id) == pb::TARGET_STATE_UP)
        continue;
      node->second.has_unsaved_watermarks = false;
      if (co_await store_node(node_id, node->second)) continue;
      std::ignore = co_await reload_node(node_id);
      if (NodeEntry* unsaved = find_value(state_.nodes, node_id)) unsaved->has_unsaved_watermarks = true;
    }
  }
}

Task<> NodeRegistry::persist_loss_states() {
  while (true) {
    co_await state_.environment.runtime.sleep_for(kWatermarkCheckInterval);
    std::optional<bool> is_cluster_evacuated;
    std::vector<std::pair<uint32_t, NodeEntry>> changed_nodes;
    for (const auto& [node_id, node] : state_.nodes) {
      if (std::optional<pb::NodeRecord> record = revoke_declared_loss(state_, node_id)) {
        changed_nodes.emplace_back(node_id, node).second.record = *std::move(record);
        continue;
      }
      if (!node.is_target()) continue;
      if (const bool has_exceeded = has_exceeded_grace_period(state_, state_.members.at({.node_id = node_id}));
          has_exceeded != node.record.has_exceeded_grace_period()) {
        changed_nodes.emplace_back(node_id, node).second.record.set_has_exceeded_grace_period(has_exceeded);
        // A boot that ended before its first report may have listed replaced drives.
        if (has_exceeded && state_.members.at({.node_id = node_id}).report_count == 0) ++state_.target_start_count;
        continue;
      }
      const bool was_evacuated = node.record.is_evacuated();
      const pb::TargetState next_state = was_evacuated ? pb::TARGET_STATE_UP : pb::TARGET_STATE_LOST;
      if (get_target_state(state_, node_id) != next_state) continue;
      if (!is_cluster_evacuated) is_cluster_evacuated = summarize_cluster(state_).is_evacuated();
      if (was_evacuated || *is_cluster_evacuated)
        changed_nodes.emplace_back(node_id, node).second.record.set_is_evacuated(!was_evacuated);
    }
    for (auto& [node_id, node] : changed_nodes) {
      if (!co_await store_node(node_id, std::move(node))) std::ignore = co_await reload_node(node_id);
    }
  }
}

Task<Result<void>> NodeRegistry::store_node(uint32_t node_id, NodeEntry node) {
  node.record.clear_drives();
  for (const auto& [drive_id, drive] : node.drive_watermarks) *node.record.add_drives() = drive;
  ZS_CO_ASSIGN(const int64_t revision, co_await commit_record(node_id, node.revision, node.record.SerializeAsString()));
  state_.install_node(node_id, std::move(node.record), revision);
  publish_target(state_, node_id);
  co_return {};
}

// The next controller reads the records once, and would decide without a later change by this one.
Task<Result<int64_t>> NodeRegistry::commit_record(uint32_t node_id, int64_t revision,
                                                  std::optional<std::string> value) {
  Coordinator& coordinator = state_.environment.coordinator;
  const std::string key = make_node_key(node_id);
  const Result<int64_t> result = co_await coordinator.commit_transaction(
      {.comparisons = {{key, revision}, term_comparison_}, .writes = {{key, std::move(value)}}});
  if (has_error(result, ErrorCode::kConflict)) {
    ZS_CO_ASSIGN(const CoordinatorEntry term, co_await coordinator.read_key(term_comparison_.key));
    if (term.revision != term_comparison_.revision)
      co_return make_error(ErrorCode::kNotOwner, "term={} of controller={} has ended", state_.term, state_.config.name);
  }
  co_return result;
}

}  // namespace zonestore
