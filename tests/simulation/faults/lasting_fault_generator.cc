#include "simulation/faults/lasting_fault_generator.h"

#include <absl/algorithm/container.h>

#include <array>

#include "cluster/coordinator_keys.h"
#include "protocol/controller.pb.h"

namespace zonestore::simulation {
namespace {

constexpr size_t kMaxFaultyTargetCount = 2;
constexpr std::array kRoles{Role::kGateway, Role::kTarget, Role::kController};
// Repetitions are weights.
constexpr std::array kNodeFaultKinds{
    FaultKind::kCrash,        FaultKind::kPowerLoss,    FaultKind::kPause,    FaultKind::kSlowProcessor,
    FaultKind::kDrain,        FaultKind::kLinkDown,     FaultKind::kLinkDown, FaultKind::kLinkDown,
    FaultKind::kLinkDown,     FaultKind::kFirewall,     FaultKind::kFirewall, FaultKind::kMtuBlackHole,
    FaultKind::kMtuBlackHole, FaultKind::kPacketLoss,   FaultKind::kSlowLink, FaultKind::kDriveHang,
    FaultKind::kSlowDrive,    FaultKind::kDriveFailure, FaultKind::kDriveWipe};

bool can_have_fault(Role role, FaultKind kind) {
  return is_drive_fault(kind) ? role == Role::kTarget : kind != FaultKind::kDrain || role != Role::kController;
}

bool matches_filter(std::string_view filter, Role role, FaultKind kind) {
  const std::string_view role_name = get_role_name(role);
  const std::string_view kind_name = get_kind_name(kind);
  return filter == role_name || filter == kind_name || filter == fmt::format("{}.{}", role_name, kind_name);
}

Node* find_node(SimulatedCluster& cluster, std::string_view address) {
  for (Node& node : cluster.get_nodes()) {
    if (address.starts_with(node.process.get_name() + ':')) return &node;
  }
  return nullptr;
}

}  // namespace

bool is_valid_fault_filter(std::string_view filter) {
  for (const Role role : kRoles) {
    for (const FaultKind kind : kNodeFaultKinds) {
      if (can_have_fault(role, kind) && matches_filter(filter, role, kind)) return true;
    }
  }
  return filter == "none" || filter == get_kind_name(FaultKind::kEtcdOutage);
}

Node* find_active_controller(SimulatedCluster& cluster) {
  pb::LeaderRecord leader;
  if (!leader.ParseFromString(cluster.get_coordinator_store().read_key(kLeaderKey).value)) return nullptr;
  return find_node(cluster, leader.address());
}

bool LastingFaultGenerator::permits_etcd_outage() const {
  return filters_.empty() || absl::c_linear_search(filters_, get_kind_name(FaultKind::kEtcdOutage));
}

std::vector<FaultKind> LastingFaultGenerator::list_kinds(Role role) const {
  std::vector<FaultKind> kinds;
  for (const FaultKind kind : kNodeFaultKinds) {
    const auto matches_kind = [&](const std::string& filter) { return matches_filter(filter, role, kind); };
    if (can_have_fault(role, kind) && (filters_.empty() || std::ranges::any_of(filters_, matches_kind)))
      kinds.push_back(kind);
  }
  return kinds;
}

bool LastingFaultGenerator::may_leave_core(const Node& node) const {
  if (!faults_.is_in_core(node)) return true;
  const size_t core_count = faults_.list_core_nodes(node.role).size();
  if (node.role != Role::kTarget) return core_count > 1;
  // The model promises nothing for a single failure domain.
  std::set<size_t> remaining_domains;
  for (const Node* target : faults_.list_core_nodes(Role::kTarget)) {
    if (target != &node) remaining_domains.insert(target->failure_domain);
  }
  return cluster_.get_nodes(Role::kTarget).size() - core_count < kMaxFaultyTargetCount && remaining_domains.size() >= 2;
}

Node* LastingFaultGenerator::draw_victim(Role role) {
  std::vector<Node*> nodes;
  if (role == Role::kController && random_.draw_boolean(0.8)) nodes.push_back(find_active_controller(cluster_));
  if (role == Role::kGateway && random_.draw_boolean(0.6)) {
    for (const pb::RangeRoot& root : cluster_.read_roots())
      nodes.push_back(find_node(cluster_, root.owner().address()));
  }
  const auto is_ineligible = [&](const Node* node) { return node == nullptr || !may_leave_core(*node); };
  std::erase_if(nodes, is_ineligible);
  if (nodes.empty()) nodes = cluster_.get_nodes(role);
  std::erase_if(nodes, is_ineligible);
  return nodes.empty() ? nullptr : random_.draw_element(nodes);
}

std::optional<LastingFault> LastingFaultGenerator::draw_fault(Role role) {
  Node* node = draw_victim(role);
  return node == nullptr ? std::nullopt : draw_fault(*node);
}

std::optional<LastingFault> LastingFaultGenerator::draw_fault(Node& node) {
  std::vector<FaultKind> kinds = list_kinds(node.role);
  if (kinds.empty() || !may_leave_core(node)) return std::nullopt;
  LastingFault fault{.kind = random_.draw_element(kinds), .node = &node};
  if (is_link_fault(fault.kind)) draw_links(fault);
  if (is_drive_fault(fault.kind)) fault.drive_index = random_.draw_integer(0, node.drives.size() - 1);
  if (fault.kind == FaultKind::kPacketLoss) fault.loss_probability = random_.draw_value({0.05, 0.2, 0.4, 0.7});
  if (fault.kind == FaultKind::kSlowProcessor) fault.delay = random_.draw_duration(1ms, 64ms);
  if (fault.kind == FaultKind::kSlowLink || fault.kind == FaultKind::kSlowDrive)
    fault.delay = random_.draw_duration(20ms, 2s);
  draw_recurrence(fault);
  return fault;
}

std::optional<LastingFault> LastingFaultGenerator::draw_similar_fault(LastingFault fault) {
  std::vector<Node*> nodes = faults_.list_core_nodes(fault.node->role);
  Node* node = random_.draw_element(nodes);
  if (!may_leave_core(*node)) return std::nullopt;
  std::ranges::replace(fault.peers, node, fault.node);
  fault.node = node;
  return fault;
}

// The peers are all nodes of some roles, or a random subset of those.
void LastingFaultGenerator::draw_links(LastingFault& fault) {
  fault.direction = random_.draw_value({Direction::kBoth, Direction::kInbound, Direction::kOutbound});
  fault.link_state = random_.draw_value({LinkState::kDropping, LinkState::kBuffering, LinkState::kRefusing});
  // The bits of a mask are the roles, and etcd.
  constexpr uint64_t kGateways = 1 << std::to_underlying(Role::kGateway);
  constexpr uint64_t kTargets = 1 << std::to_underlying(Role::kTarget);
  constexpr uint64_t kControllers = 1 << std::to_underlying(Role::kController);
  constexpr uint64_t kEtcd = 1 << kRoles.size();
  // By role: the links on which it depends most.
  const std::array<std::vector<uint64_t>, kRoles.size()> frequent_masks{{
      {kEtcd, kEtcd, kEtcd, kControllers, kControllers, kGateways, kTargets, kEtcd | kControllers | kGateways},
      {kGateways, kGateways, kControllers, kControllers, kTargets},
      {kEtcd, kEtcd, kGateways, kGateways | kTargets, kGateways | kTargets},
  }};
  while (fault.peers.empty() && !fault.affects_etcd_link) {
    const uint64_t role_mask = random_.draw_boolean(0.7)
                                   ? random_.draw_element(frequent_masks.at(std::to_underlying(fault.node->role)))
                                   : random_.draw_integer(1, (2 * kEtcd) - 1);
    const double peer_probability = random_.draw_value({1.0, 1.0, 1.0, 0.5});
    fault.affects_etcd_link = (role_mask & kEtcd) != 0;
    for (Node& peer : cluster_.get_nodes()) {
      const bool has_role = ((role_mask >> std::to_underlying(peer.role)) & 1) != 0;
      if (has_role && &peer != fault.node && random_.draw_boolean(peer_probability)) fault.peers.push_back(&peer);
    }
  }
  // etcd opens no connection.
  if (fault.kind == FaultKind::kFirewall && fault.peers.empty()) fault.direction = Direction::kOutbound;
}

void LastingFaultGenerator::draw_recurrence(LastingFault& fault) {
  const bool can_recur =
      fault.kind != FaultKind::kDrain && fault.kind != FaultKind::kDriveFailure && fault.kind != FaultKind::kDriveWipe;
  if (!can_recur || !random_.draw_boolean(is_stop_fault(fault.kind) ? 0.5 : 0.2)) return;
  // A machine does not boot that fast.
  const bool is_crash_loop =
      is_stop_fault(fault.kind) && fault.kind != FaultKind::kPowerLoss && random_.draw_boolean(0.7);
  const Duration min_duration = fault.kind == FaultKind::kPowerLoss ? 5s : 500ms;
  fault.active_duration = is_crash_loop ? random_.draw_duration(50ms, 1s) : random_.draw_duration(min_duration, 16s);
  fault.inactive_duration = is_crash_loop ? random_.draw_duration(250ms, 2s) : random_.draw_duration(500ms, 16s);
}

}  // namespace zonestore::simulation
