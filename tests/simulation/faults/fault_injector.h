#pragma once

#include <map>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "simulation/checks/durability_checker.h"
#include "simulation/cluster/simulated_cluster.h"

namespace zonestore::simulation {

class FaultInjector;

struct FaultType {
  std::string_view name;
  void (FaultInjector::*inject)();
};

struct FaultConfig {
  std::vector<FaultType> types;  // Drawn uniformly; repetitions are weights.
  std::vector<Role> victim_roles = {Role::kGateway, Role::kGateway, Role::kTarget, Role::kTarget, Role::kController};
  Duration mean_interval = 1s;
  Duration max_duration = 8s;
  // The n-th execution of a probe crashes or pauses its process with this probability divided by n.
  double probe_fault_probability = 0;
  // Two targets may lose records without noticing. A target that never returns would then be a third failure.
  bool has_two_silent_losses = false;

  bool has_type(std::string_view name) const;
};

// Enables a random subset of the faults (swarm testing).
FaultConfig draw_fault_config(Random& random);

// Injects random faults within the failure model: any number of transient faults, and lost or damaged data on at most
// two targets.
class FaultInjector {
 public:
  static constexpr Duration kMaxBootDelay = 4min;

  static std::span<const FaultType> get_fault_types();

  // `start_burst` makes the clients send requests. It is called in the client process.
  FaultInjector(SimulatedCluster& cluster, DurabilityChecker& durability, FaultConfig config,
                std::function<void()> start_burst);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  ~FaultInjector() { simulator_.on_probe = nullptr; }

  // Requires: the damage of earlier faults is repaired.
  void start_faults();
  // Ends every transient fault. Lost data stays lost.
  void stop_faults();
  // Call it after stop_faults(). Cuts the power of every node, and may roll drives back to a time since start_faults().
  // The nodes boot in any order, up to kMaxBootDelay apart. Returns the time until all of that has ended.
  Duration inject_outage();
  // Call it after start_faults(). After `delay`, all but two failure domains are down until the faults stop,
  // and gateways fail repeatedly.
  void schedule_two_domain_failovers(Duration delay);
  // A target must refuse a drive whose zone headers are all destroyed. The operator replaces it like a failed one.
  void replace_unidentifiable_drives();

  // Node faults.
  void crash_node();
  void pause_node();
  void cut_power();
  void restart_node_gracefully();
  void drain_node();
  void restart_target_slowly();
  void jump_clock();
  void jump_wall_clock();
  void stop_clock();

  // Network and coordinator faults.
  void partition_network();
  void degrade_network();
  void degrade_coordinator();
  void interrupt_coordinator();

  // Drive faults that destroy nothing.
  void slow_drive();
  void fail_drive_commands();
  void finish_active_zone();

  // Drive faults that destroy replicas.
  void fail_drive();
  void wipe_drives();
  void lose_target();
  void declare_loss_by_mistake();
  void roll_back_drive();
  void roll_back_drive_undetectably();
  void insert_foreign_drive();
  void corrupt_zones();
  // Only for runs with a code. It strikes the next data members between their write and the computation of the parity.
  void corrupt_next_members() { corrupts_next_members_ = true; }
  void disable_zone();
  // Whether the operator has replaced a target of an earlier round while two others were damaged. One of the three may
  // then be withheld.
  bool has_replaced_third_target() const { return has_replaced_third_target_; }

 private:
  static constexpr size_t kMaxDamagedTargetCount = 2;

  void schedule_next_fault();
  void schedule_gateway_fault();
  void inject_at_probe(Process& process, std::string_view probe_name);
  // Runs `action` after `delay`, unless the faults stop first.
  void schedule_step(Duration delay, Simulator::Action action);
  // Runs `undo` after a random time, or when the faults stop.
  void schedule_undo(Simulator::Action undo);
  void run_undo(uint64_t undo_id);
  void schedule_restart(Node& node);
  void start_node(Node& node);
  void pause_temporarily(Node& node);
  Node& draw_victim() { return cluster_.draw_node(random_.draw_element(config_.victim_roles)); }

  SimulatedMedia& draw_drive(Node& target);
  std::optional<ZoneId> draw_written_zone(const SimulatedMedia& drive);
  // Returns a target whose data may be destroyed.
  Node& draw_damaged_target();
  // The same for a loss that the target may not notice.
  Node& draw_silently_damaged_target();
  void corrupt_open_members();
  void schedule_outage_snapshot();
  Task<> run_operator();
  bool may_await_replaced_drive() const;
  void start_drive_polls();
  Task<> poll_awaited_drives();
  void replace_content(Node& target, SimulatedMedia& drive, std::optional<SimulatedMedia::Snapshot> image);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  DurabilityChecker& durability_;
  FaultConfig config_;
  std::function<void()> start_burst_;
  uint64_t round_ = 0;  // Incremented when the faults stop.
  uint64_t next_undo_id_ = 0;
  std::map<uint64_t, Simulator::Action> pending_undos_;
  std::map<std::string_view, uint64_t> probe_counts_;
  std::vector<Node*> damaged_targets_;
  std::map<const Node*, uint64_t> initial_incarnations_;  // Of the targets, at start_faults().
  std::map<const Process*, uint64_t> clean_stop_counts_;  // Since start_faults().
  Node* silently_damaged_target_ = nullptr;
  std::map<SimulatedMedia*, SimulatedMedia::Snapshot> outage_images_;
  std::set<const SimulatedMedia*> foreign_drives_;
  bool has_replaced_third_target_ = false;
  Node* lost_target_ = nullptr;
  Node* initially_lost_target_ = nullptr;  // At start_faults().
  int disabled_zone_count_ = 0;
  bool polls_drives_ = false;
  bool corrupts_next_members_ = false;
  TaskScope operator_scope_;
};

// Runs each `declare-lost --drive` that the status shows, unless the drive may still be attached to its target.
Task<> declare_replaced_drives_lost(AdminClient& admin);

}  // namespace zonestore::simulation
