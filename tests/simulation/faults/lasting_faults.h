#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "simulation/checks/durability_checker.h"
#include "simulation/cluster/simulated_cluster.h"

namespace zonestore::simulation {

enum class FaultKind : uint8_t {
  // Of a node.
  kCrash,
  kPowerLoss,
  kPause,
  kSlowProcessor,
  kDrain,
  // Of some links of a node.
  kLinkDown,
  kFirewall,
  kMtuBlackHole,
  kPacketLoss,
  kSlowLink,
  // Of a target's drive.
  kDriveHang,
  kSlowDrive,
  kDriveFailure,
  kDriveWipe,
  // Of no node: etcd loses its majority.
  kEtcdOutage,
};

std::string_view get_kind_name(FaultKind kind);
std::string_view get_role_name(Role role);
inline bool is_stop_fault(FaultKind kind) { return kind <= FaultKind::kPause; }
inline bool is_link_fault(FaultKind kind) { return kind >= FaultKind::kLinkDown && kind <= FaultKind::kSlowLink; }
inline bool is_drive_fault(FaultKind kind) { return kind >= FaultKind::kDriveHang && kind <= FaultKind::kDriveWipe; }

// Of the affected messages, as seen from the faulty node. For kFirewall, of the affected connections.
enum class Direction : uint8_t { kBoth, kInbound, kOutbound };

struct LastingFault {
  bool is_recurring() const { return active_duration > 0s; }

  FaultKind kind = FaultKind::kCrash;
  Node* node = nullptr;

  // For link faults.
  std::vector<Node*> peers{};
  bool affects_etcd_link = false;
  Direction direction = Direction::kBoth;
  LinkState link_state = LinkState::kDropping;  // Of kLinkDown.
  double loss_probability = 0;                  // Of kPacketLoss.

  Duration delay{};  // Of each event, message or command of a slow processor, link or drive.
  size_t drive_index = 0;
  // A recurring fault alternates between these. Any other is always active.
  Duration active_duration{};
  Duration inactive_duration{};
};

// Faults that last, or recur, until heal_faults(). The nodes without one, and the links between those, are the core.
class LastingFaults {
 public:
  LastingFaults(SimulatedCluster& cluster, DurabilityChecker& durability)
      : cluster_(cluster), simulator_(cluster.get_simulator()), durability_(durability) {}
  LastingFaults(const LastingFaults&) = delete;
  LastingFaults& operator=(const LastingFaults&) = delete;

  void start_fault(LastingFault fault);
  void heal_faults();
  // Call it after a FaultInjector has undone its faults, which may have been on the same nodes and links.
  void reapply_faults();

  std::vector<const LastingFault*> list_faults() const;
  bool has_fault(FaultKind kind) const;
  bool is_in_core(const Node& node) const;
  std::vector<Node*> list_core_nodes(Role role) const;
  // Whether `node` is at either end of a faulty link. The cluster cannot know which end is at fault.
  bool has_faulty_link(const Node& node) const;
  // Counts the failure domains with a target in the core, or with one that has only returned empty.
  size_t count_usable_domains() const;
  // Returns the drives of `target` that no gateway can read while the faults last.
  std::set<const SimulatedMedia*> list_unreadable_drives(const Node& target) const;
  // Counts the times that a recurring fault has become active again.
  uint64_t get_recurrence_count() const { return recurrence_count_; }
  std::string format_faults() const;

 private:
  struct Entry {
    LastingFault fault;
    Duration start_time{};
    bool is_active = true;
  };

  void schedule_toggle(Entry& entry);
  void apply_fault(const LastingFault& fault, bool is_active);
  void apply_link_fault(const LastingFault& fault, bool is_active);
  std::string format_peers(const LastingFault& fault) const;

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  DurabilityChecker& durability_;
  std::deque<Entry> entries_;
  uint64_t heal_count_ = 0;
  uint64_t recurrence_count_ = 0;
};

}  // namespace zonestore::simulation
