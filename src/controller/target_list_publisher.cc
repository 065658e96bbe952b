#include "controller/target_list_publisher.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "cluster/target_list.h"
#include "controller/target_map.h"
#include "format/record_limits.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kRetryInterval = 500ms;

// Only gateways create replicas. While all are stopped, etcd may be a restored snapshot that awaits its rebuild, and
// that rebuild would count each newly listed target as one that may have data.
bool are_all_gateways_stopped(const ClusterState& state) {
  bool has_gateway = false;
  for (const auto& [id, member] : state.members) {
    if (member.role != pb::NODE_ROLE_GATEWAY) continue;
    if (member.liveness == Liveness::kUp && member.report_count > 0) return false;
    has_gateway = true;
  }
  return has_gateway;
}

// A target must find itself unlisted when it mounts. See DriveMounter::confirm_new_target().
bool can_store_replicas(const ClusterState& state, uint32_t target_id) {
  return is_target_reporting(state, target_id) && !has_only_unusable_drives(state, target_id) &&
         std::ranges::count(state.nodes.at(target_id).drives, pb::DRIVE_STATE_WAITING, &pb::DriveReport::state) == 0;
}

}  // namespace

Task<Result<void>> TargetListPublisher::load_record() {
  ZS_CO_ASSIGN(StoredTargetList stored, co_await read_target_list(state_.environment.coordinator));
  if (stored.revision != 0) install_record(std::move(stored.record), stored.revision);
  co_return {};
}

Task<Result<void>> TargetListPublisher::load_or_create_record() {
  ZS_CO_TRY(co_await load_record());
  if (revision_ != 0 || !state_.halt_reason.empty()) co_return {};
  co_return co_await update_record();
}

void TargetListPublisher::install_record(pb::TargetListRecord record, int64_t revision) {
  record_ = std::move(record);
  revision_ = revision;
  std::set<uint32_t> joined_ids(record_.list().target_ids().begin(), record_.list().target_ids().end());
  for (const uint32_t target_id : record_.joining_target_ids()) joined_ids.erase(target_id);
  state_.joined_target_ids = std::move(joined_ids);
}

Task<> TargetListPublisher::publish_changes() {
  TaskScope scope;
  while (true) {
    co_await state_.environment.runtime.sleep_for(kTickInterval);
    if (!state_.halt_reason.empty()) continue;
    if (!co_await update_record()) std::ignore = co_await load_record();
    for (const uint32_t target_id : record_.list().target_ids()) {
      if (needs_delivery(target_id) && pending_target_ids_.insert(target_id).second)
        scope.spawn(deliver_list(target_id));
    }
  }
}

Task<Result<void>> TargetListPublisher::write_record(pb::TargetListRecord record) {
  ZS_CO_ASSIGN(const int64_t revision,
               co_await state_.environment.coordinator.commit_transaction(
                   {.comparisons = {{kTargetListKey, revision_}, {kHaltKey, 0}, election_.make_term_comparison()},
                    .writes = {{kTargetListKey, record.SerializeAsString()}}}));
  ZS_PROBE("controller.target_list_written");
  install_record(std::move(record), revision);
  co_return {};
}

Task<Result<void>> TargetListPublisher::update_record() {
  if (!record_.joining_target_ids().empty()) {
    if (!may_targets_join()) co_return {};
    pb::TargetListRecord record = record_;
    record.clear_joining_target_ids();
    co_return co_await write_record(std::move(record));
  }
  if (std::ranges::equal(list_registered_targets(), record_.list().target_ids())) co_return {};

  TargetNames names;
  add_listed_targets(names, record_.list());
  // A rebuild that this controller has not yet noticed may have registered them.
  for (const auto& [target_id, name] : names) {
    if (!state_.nodes.contains(target_id)) ZS_CO_TRY(co_await registry_.reload_node(target_id));
  }
  const std::set<uint32_t> target_ids = list_registered_targets();
  std::erase_if(names, [&](const auto& entry) { return !target_ids.contains(entry.first); });
  pb::TargetListRecord record;
  std::set<std::string> domains;
  for (const uint32_t target_id : target_ids) {
    // The targets of the first list may already have replicas.
    if (revision_ != 0 && !names.contains(target_id)) record.add_joining_target_ids(target_id);
    add_target_name(names, state_.nodes.at(target_id).record.name());
    domains.insert(state_.nodes.at(target_id).failure_domain);
  }
  // Such a cluster has not yet stored anything.
  if (revision_ == 0 && domains.size() < kReplicaCount) co_return {};
  *record.mutable_list() = make_next_target_list(record_.list(), names);
  co_return co_await write_record(std::move(record));
}

std::set<uint32_t> TargetListPublisher::list_registered_targets() const {
  // A restore of etcd begins a further term. The earlier targets then first confirm the current version, so that their
  // drives halt the cluster before the list changes.
  const bool is_first_term = election_.get_record().term() <= 1;
  const bool may_add_targets = is_first_term || (!are_all_gateways_stopped(state_) && may_targets_join());
  std::set<uint32_t> target_ids;
  for (const auto& [node_id, node] : state_.nodes) {
    if (!node.is_target()) continue;
    if (!is_target_joining(state_, node_id) || (may_add_targets && can_store_replicas(state_, node_id)))
      target_ids.insert(target_ids.end(), node_id);
  }
  return target_ids;
}

bool TargetListPublisher::has_serving_drive(uint32_t target_id) const {
  const NodeEntry* node = find_value(state_.nodes, target_id);
  return node != nullptr && node->is_target() && is_target_reporting(state_, target_id) &&
         std::ranges::any_of(node->drives, [](const pb::DriveReport& drive) {
           return drive.state() == pb::DRIVE_STATE_HEALTHY && !drive.is_stalled();
         });
}

const TargetListPublisher::Delivery* TargetListPublisher::find_delivery(uint32_t target_id) const {
  const Delivery* delivery = find_value(deliveries_, target_id);
  const bool is_current = delivery != nullptr && delivery->version == record_.list().version() &&
                          delivery->boot_id == state_.nodes.at(target_id).record.boot_id();
  return is_current ? delivery : nullptr;
}

bool TargetListPublisher::needs_delivery(uint32_t target_id) const {
  if (!has_serving_drive(target_id)) return false;
  // A drive repeats a failed write by itself, so only joining targets need the result.
  const Delivery* delivery = find_delivery(target_id);
  return delivery == nullptr || (delivery->outcome == Outcome::kFailed && has_joining_target());
}

Task<> TargetListPublisher::deliver_list(uint32_t target_id) {
  Semaphore::Permit slot = co_await request_slots_.acquire();
  if (has_serving_drive(target_id)) {
    const pb::NodeRecord node = state_.nodes.at(target_id).record;
    pb::StoreTargetListRequest request;
    request.set_boot_id(node.boot_id());
    *request.mutable_list() = record_.list();
    const auto reply =
        co_await call_rpc(state_.environment.transport, node.addresses(0), kStoreTargetList, request, kRequestTimeout);
    slot.reset();
    record_reply(target_id, node.boot_id(), request.list().version(),
                 reply ? std::nullopt : std::optional(reply.error().code));
    silent_target_ids_.erase(target_id);
    Member* member = find_value(state_.members, {.node_id = target_id});
    if (member != nullptr && !reply && find_delivery(target_id) == nullptr && has_joining_target()) {
      silent_target_ids_.insert(target_id);
      member->has_failed_call = true;  // If a standby reaches the target, this controller resigns.
    }
    if (!reply) co_await state_.environment.runtime.sleep_for(kRetryInterval);
  }
  pending_target_ids_.erase(target_id);
}

void TargetListPublisher::record_reply(uint32_t target_id, uint64_t boot_id, uint64_t version,
                                       std::optional<ErrorCode> error_code) {
  const auto record_outcome = [&](Outcome outcome) { deliveries_[target_id] = {boot_id, version, outcome}; };
  if (!error_code) record_outcome(Outcome::kStored);
  if (error_code == ErrorCode::kNoSpace) record_outcome(Outcome::kUnable);
  if (error_code == ErrorCode::kIoError) record_outcome(Outcome::kFailed);
}

void TargetListPublisher::fill_response(const Member& member, pb::HeartbeatResponse& response) const {
  if (state_.halt_reason.empty() && silent_target_ids_.contains(member.id.node_id) && needs_delivery(member.id.node_id))
    *response.mutable_target_list() = record_.list();
}

void TargetListPublisher::record_heartbeat(const Member& member, const pb::HeartbeatRequest& request) {
  const pb::TargetListResult& result = request.target_list_result();
  if (!request.has_target_list_result() || result.map_id() != state_.map.get_version().map_id() ||
      result.version() != record_.list().version())
    return;
  record_reply(member.id.node_id, member.boot_id, result.version(),
               result.error_code() == 0 ? std::nullopt : std::optional(static_cast<ErrorCode>(result.error_code())));
}

bool TargetListPublisher::has_joining_target() const {
  return std::ranges::any_of(state_.nodes,
                             [&](const auto& node) {
                               return node.second.is_target() && is_target_joining(state_, node.first) &&
                                      can_store_replicas(state_, node.first);
                             }) ||
         !record_.joining_target_ids().empty();
}

// A rebuild may lack two failure domains, so three must have the list. If fewer can store it, the new targets may be
// their replacements, and every target that can store it suffices.
bool TargetListPublisher::may_targets_join() const {
  std::set<std::string_view> storing_domains;
  bool has_answer = false;
  bool awaits_answer = false;
  bool are_all_lost = true;
  for (const auto& [target_id, node] : state_.nodes) {
    if (!node.is_target() || is_target_joining(state_, target_id)) continue;
    are_all_lost &= node.record.is_declared_lost();
    if (const Delivery* delivery = find_delivery(target_id)) {
      has_answer |= delivery->outcome != Outcome::kFailed;
      if (delivery->outcome == Outcome::kStored) storing_domains.insert(node.failure_domain);
    } else {
      awaits_answer |= has_serving_drive(target_id) || get_target_state(state_, target_id) == pb::TARGET_STATE_UNKNOWN;
    }
  }
  return storing_domains.size() >= kReplicaCount || (!awaits_answer && (has_answer || are_all_lost));
}

}  // namespace zonestore
