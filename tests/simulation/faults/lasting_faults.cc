#include "simulation/faults/lasting_faults.h"

#include <absl/algorithm/container.h>

#include <fmt/ranges.h>

#include <array>

namespace zonestore::simulation {
namespace {

constexpr size_t kMaxBlackHoleMessageBytes = 1400;

LinkDefects make_link_defects(const LastingFault& fault) {
  return {.max_message_bytes = fault.kind == FaultKind::kMtuBlackHole ? kMaxBlackHoleMessageBytes : SIZE_MAX,
          .packet_loss_probability = fault.loss_probability,
          .added_latency = fault.delay,
          .blocks_requests = fault.kind == FaultKind::kFirewall};
}

// Whether the faulty node cannot return a chunk to `peer`.
bool blocks_reads(const LastingFault& fault, const Node& peer) {
  if (!absl::c_linear_search(fault.peers, &peer)) return false;
  return fault.kind == FaultKind::kLinkDown ||
         (fault.kind == FaultKind::kFirewall && fault.direction != Direction::kOutbound) ||
         (fault.kind == FaultKind::kMtuBlackHole && fault.direction != Direction::kInbound);
}

}  // namespace

std::string_view get_kind_name(FaultKind kind) {
  constexpr std::array kNames{"crash",      "power_loss", "pause",          "slow_processor", "drain",
                              "link_down",  "firewall",   "mtu_black_hole", "packet_loss",    "slow_link",
                              "drive_hang", "slow_drive", "drive_failure",  "drive_wipe",     "etcd_outage"};
  static_assert(kNames.size() == std::to_underlying(FaultKind::kEtcdOutage) + 1);
  return kNames.at(std::to_underlying(kind));
}

std::string_view get_role_name(Role role) {
  return std::array{"gateway", "target", "controller"}.at(std::to_underlying(role));
}

void LastingFaults::start_fault(LastingFault fault) {
  Entry& entry = entries_.emplace_back(std::move(fault), simulator_.get_time());
  simulator_.write_trace(TraceLevel::kEvents, "lasting faults: {}", format_faults());
  Node* node = entry.fault.node;
  if (entry.fault.kind == FaultKind::kDrain) cluster_.request_drain(*node, /*is_draining=*/true);
  if (entry.fault.kind == FaultKind::kDriveWipe) {
    SimulatedMedia& drive = node->drives.at(entry.fault.drive_index);
    node->process.crash_process();
    durability_.replace_drive(drive, [&] { drive.wipe_content(); });
    node->process.start_process();
    reapply_faults();
  }
  apply_fault(entry.fault, /*is_active=*/true);
  if (entry.fault.is_recurring()) schedule_toggle(entry);
}

void LastingFaults::schedule_toggle(Entry& entry) {
  const Duration delay = entry.is_active ? entry.fault.active_duration : entry.fault.inactive_duration;
  simulator_.schedule_event(delay, [this, &entry, heal_count = heal_count_] {
    if (heal_count != heal_count_) return;
    entry.is_active = !entry.is_active;
    simulator_.write_trace(TraceLevel::kEvents, "{} of {} {}", get_kind_name(entry.fault.kind),
                           entry.fault.node->process.get_name(), entry.is_active ? "recurs" : "ends");
    if (entry.is_active) {
      ++recurrence_count_;
    } else {
      apply_fault(entry.fault, /*is_active=*/false);
    }
    reapply_faults();
    schedule_toggle(entry);
  });
}

void LastingFaults::heal_faults() {
  ++heal_count_;
  if (!entries_.empty()) simulator_.write_trace(TraceLevel::kEvents, "heal the lasting faults");
  for (const Entry& entry : std::exchange(entries_, {})) {
    if (entry.fault.kind == FaultKind::kDrain) cluster_.request_drain(*entry.fault.node, /*is_draining=*/false);
    apply_fault(entry.fault, /*is_active=*/false);
  }
}

void LastingFaults::reapply_faults() {
  for (const Entry& entry : entries_) {
    if (entry.is_active) apply_fault(entry.fault, /*is_active=*/true);
  }
}

void LastingFaults::apply_fault(const LastingFault& fault, bool is_active) {
  Node* node = fault.node;
  const auto get_drive_faults = [&]() -> DriveFaults& { return node->drives.at(fault.drive_index).get_faults(); };
  switch (fault.kind) {
    case FaultKind::kCrash:
      return is_active ? node->process.crash_process() : node->process.start_process();
    case FaultKind::kPowerLoss:
      if (!is_active) return node->process.start_process();
      if (node->process.is_running()) cluster_.cut_power(*node);
      return;
    case FaultKind::kPause:
      return is_active ? node->process.pause_process() : node->process.resume_process();
    case FaultKind::kSlowProcessor:
      return node->process.set_cpu_model(is_active ? std::optional(CpuModel{.event_cost = fault.delay}) : std::nullopt);
    case FaultKind::kLinkDown:
    case FaultKind::kFirewall:
    case FaultKind::kMtuBlackHole:
    case FaultKind::kPacketLoss:
    case FaultKind::kSlowLink:
      return apply_link_fault(fault, is_active);
    case FaultKind::kDriveHang:
      get_drive_faults().is_paused = is_active;
      return;
    case FaultKind::kSlowDrive:
      get_drive_faults().max_latency = is_active ? fault.delay : DriveFaults().max_latency;
      return;
    case FaultKind::kDriveFailure:
      get_drive_faults().is_failed = is_active;
      if (is_active) return;
      // The operator reseats the drive.
      cluster_.cut_power(*node);
      return node->process.start_process();
    case FaultKind::kEtcdOutage:
      cluster_.get_coordinator_store().has_quorum = !is_active;
      return;
    case FaultKind::kDrain:
    case FaultKind::kDriveWipe:
      return;
  }
}

void LastingFaults::apply_link_fault(const LastingFault& fault, bool is_active) {
  const bool is_down = fault.kind == FaultKind::kLinkDown;
  const bool affects_inbound = fault.direction != Direction::kOutbound;
  const bool affects_outbound = fault.direction != Direction::kInbound;
  LinkDefects defects = is_active ? make_link_defects(fault) : LinkDefects();
  const auto set_link = [&](const Process& source, const Process& destination) {
    if (!is_down) return cluster_.get_network().set_link_defects(source, destination, defects);
    cluster_.get_network().set_link_state(source, destination, is_active ? fault.link_state : LinkState::kConnected);
  };
  const Process& process = fault.node->process;
  for (const Node* peer : fault.peers) {
    if (affects_inbound) set_link(peer->process, process);
    if (affects_outbound) set_link(process, peer->process);
  }
  if (!fault.affects_etcd_link) return;
  CoordinatorStore& store = cluster_.get_coordinator_store();
  if (is_active && (is_down || defects.blocks_requests)) defects.max_message_bytes = 0;
  if (affects_outbound) store.request_defects[process.get_name()] = defects;
  // etcd opens no connection.
  if (affects_inbound && fault.kind != FaultKind::kFirewall) store.reply_defects[process.get_name()] = defects;
}

std::vector<const LastingFault*> LastingFaults::list_faults() const {
  std::vector<const LastingFault*> faults;
  for (const Entry& entry : entries_) faults.push_back(&entry.fault);
  return faults;
}

bool LastingFaults::has_fault(FaultKind kind) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return entry.fault.kind == kind; });
}

bool LastingFaults::is_in_core(const Node& node) const {
  return std::ranges::none_of(entries_, [&](const Entry& entry) { return entry.fault.node == &node; });
}

std::vector<Node*> LastingFaults::list_core_nodes(Role role) const {
  std::vector<Node*> nodes = cluster_.get_nodes(role);
  std::erase_if(nodes, [&](const Node* node) { return !is_in_core(*node); });
  return nodes;
}

bool LastingFaults::has_faulty_link(const Node& node) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    const LastingFault& fault = entry.fault;
    return is_link_fault(fault.kind) && (fault.node == &node || absl::c_linear_search(fault.peers, &node));
  });
}

size_t LastingFaults::count_usable_domains() const {
  std::set<size_t> domains;
  for (const Node* target : cluster_.get_nodes(Role::kTarget)) {
    const auto disables_target = [&](const Entry& entry) {
      return entry.fault.node == target && entry.fault.kind != FaultKind::kDriveWipe;
    };
    if (std::ranges::none_of(entries_, disables_target)) domains.insert(target->failure_domain);
  }
  return domains.size();
}

std::set<const SimulatedMedia*> LastingFaults::list_unreadable_drives(const Node& target) const {
  std::set<const SimulatedMedia*> drives;
  std::vector<Node*> readers = cluster_.get_nodes(Role::kGateway);
  for (const Entry& entry : entries_) {
    const LastingFault& fault = entry.fault;
    if (fault.node != &target || fault.is_recurring()) continue;
    if (fault.kind == FaultKind::kDriveHang || fault.kind == FaultKind::kDriveFailure)
      drives.insert(&target.drives.at(fault.drive_index));
    std::erase_if(readers,
                  [&](const Node* reader) { return is_stop_fault(fault.kind) || blocks_reads(fault, *reader); });
  }
  if (readers.empty()) {
    for (const SimulatedMedia& drive : target.drives) drives.insert(&drive);
  }
  return drives;
}

std::string LastingFaults::format_peers(const LastingFault& fault) const {
  std::vector<std::string> names;
  for (const Role role : {Role::kGateway, Role::kTarget, Role::kController}) {
    std::vector<std::string> role_names;
    for (const Node* peer : fault.peers) {
      if (peer->role == role) role_names.push_back(peer->process.get_name());
    }
    const size_t possible_count = cluster_.get_nodes(role).size() - (fault.node->role == role ? 1 : 0);
    if (!role_names.empty() && role_names.size() == possible_count)
      role_names = {fmt::format("{}s", get_role_name(role))};
    names.insert(names.end(), role_names.begin(), role_names.end());
  }
  if (fault.affects_etcd_link) names.emplace_back("etcd");
  return fmt::format("{}", fmt::join(names, "+"));
}

std::string LastingFaults::format_faults() const {
  std::vector<std::string> texts;
  for (const auto& [fault, start_time, is_active] : entries_) {
    std::string& text = texts.emplace_back(get_kind_name(fault.kind));
    if (fault.node != nullptr) text += " of " + fault.node->process.get_name();
    if (is_link_fault(fault.kind)) {
      text += fmt::format(" {} {}", std::array{"with", "from", "to"}.at(std::to_underlying(fault.direction)),
                          format_peers(fault));
    }
    if (is_drive_fault(fault.kind)) text += fmt::format(" drive={}", fault.drive_index);
    if (fault.loss_probability > 0) text += fmt::format(" loss={}", fault.loss_probability);
    if (fault.delay > 0s) text += fmt::format(" delay={}ms", fault.delay / 1ms);
    if (fault.is_recurring()) {
      text += fmt::format(" for {:.1f}s every {:.1f}s", to_seconds(fault.active_duration),
                          to_seconds(fault.active_duration + fault.inactive_duration));
    }
    text += fmt::format(" since {:.1f}s", to_seconds(start_time));
  }
  return texts.empty() ? "none" : fmt::format("{}", fmt::join(texts, ", "));
}

}  // namespace zonestore::simulation
