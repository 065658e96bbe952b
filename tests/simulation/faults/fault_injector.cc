#include "simulation/faults/fault_injector.h"

#include <array>

namespace zonestore::simulation {

std::span<const FaultType> FaultInjector::get_fault_types() {
  static constexpr auto kTypes = std::to_array<FaultType>({
      {"crash", &FaultInjector::crash_node},
      {"pause", &FaultInjector::pause_node},
      {"power_loss", &FaultInjector::cut_power},
      {"graceful_restart", &FaultInjector::restart_node_gracefully},
      {"drain", &FaultInjector::drain_node},
      {"slow_start", &FaultInjector::restart_target_slowly},
      {"clock_jump", &FaultInjector::jump_clock},
      {"wall_clock_jump", &FaultInjector::jump_wall_clock},
      {"clock_stop", &FaultInjector::stop_clock},
      {"partition", &FaultInjector::partition_network},
      {"lossy_network", &FaultInjector::degrade_network},
      {"coordinator_errors", &FaultInjector::degrade_coordinator},
      {"coordinator_outage", &FaultInjector::interrupt_coordinator},
      {"slow_drive", &FaultInjector::slow_drive},
      {"drive_errors", &FaultInjector::fail_drive_commands},
      {"zone_finished_by_drive", &FaultInjector::finish_active_zone},
      {"drive_failure", &FaultInjector::fail_drive},
      {"wipe", &FaultInjector::wipe_drives},
      {"target_loss", &FaultInjector::lose_target},
      {"rollback", &FaultInjector::roll_back_drive},
      {"undetected_rollback", &FaultInjector::roll_back_drive_undetectably},
      {"mistaken_declaration", &FaultInjector::declare_loss_by_mistake},
      {"foreign_drive", &FaultInjector::insert_foreign_drive},
      {"bit_rot", &FaultInjector::corrupt_zones},
      {"offline_zone", &FaultInjector::disable_zone},
  });
  return kTypes;
}

bool FaultConfig::has_type(std::string_view name) const {
  return std::ranges::find(types, name, &FaultType::name) != types.end();
}

FaultConfig draw_fault_config(Random& random) {
  FaultConfig config{.mean_interval = random.draw_duration(300ms, 3s), .max_duration = random.draw_duration(2s, 16s)};
  const std::span<const FaultType> all_types = FaultInjector::get_fault_types();
  const double enabled_fraction = random.draw_value({0.15, 0.3, 0.6, 1.0});
  for (const FaultType& type : all_types) {
    if (random.draw_boolean(enabled_fraction)) config.types.insert(config.types.end(), random.draw_integer(1, 3), type);
  }
  // Most faults matter only together with a failover.
  for (size_t count = 1 + (config.types.size() / 4); count > 0; --count) {
    config.types.push_back(all_types[random.draw_integer(0, 1)]);
  }
  config.probe_fault_probability = random.draw_value({0.0, 0.01, 0.03, 0.1});
  config.has_two_silent_losses = !config.has_type("target_loss") && random.draw_boolean(0.3);
  return config;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, DurabilityChecker& durability, FaultConfig config,
                             std::function<void()> start_burst)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      random_(simulator_.get_random()),
      durability_(durability),
      config_(std::move(config)),
      start_burst_(std::move(start_burst)) {}

void FaultInjector::start_faults() {
  damaged_targets_.clear();
  has_replaced_third_target_ = false;
  initially_lost_target_ = lost_target_;
  for (const Node* target : cluster_.get_nodes(Role::kTarget))
    initial_incarnations_[target] = target->process.get_incarnation();
  clean_stop_counts_.clear();
  silently_damaged_target_ = nullptr;
  outage_images_.clear();
  schedule_outage_snapshot();
  probe_counts_.clear();
  simulator_.on_probe = std::bind_front(&FaultInjector::inject_at_probe, this);
  if (!config_.types.empty()) schedule_next_fault();
}

void FaultInjector::stop_faults() {
  ++round_;
  simulator_.on_probe = nullptr;
  while (!pending_undos_.empty()) run_undo(pending_undos_.begin()->first);
  // A drive whose only written zone is offline looks replaced too. The third fault may be the outage that follows.
  if (config_.has_type("offline_zone")) start_drive_polls();
}

void FaultInjector::schedule_next_fault() {
  // Faults come in clusters, so that some hit the recovery from the previous one.
  const Duration interval = random_.draw_boolean(0.3)
                                ? random_.draw_duration(100us, 100ms)
                                : Duration(random_.draw_integer(0, 3 * config_.mean_interval.count()));
  schedule_step(interval, [this] {
    cluster_.get_client_process().deliver_input(start_burst_);
    schedule_step(random_.draw_duration(100us, 4ms), [this] {
      const FaultType& type = random_.draw_element(config_.types);
      simulator_.write_trace(TraceLevel::kEvents, "fault {}", type.name);
      (this->*type.inject)();
      schedule_next_fault();
    });
  });
}

void FaultInjector::inject_at_probe(Process& process, std::string_view probe_name) {
  if (probe_name == "target.clean_stop_stored") {
    ++clean_stop_counts_[&process];
    return;
  }
  if (probe_name == "coding.data_written" && std::exchange(corrupts_next_members_, false)) corrupt_open_members();
  if (!random_.draw_boolean(config_.probe_fault_probability / static_cast<double>(++probe_counts_[probe_name]))) return;
  for (Node& node : cluster_.get_nodes()) {
    if (&node.process != &process || !process.is_running()) continue;
    simulator_.write_trace(TraceLevel::kEvents, "fault at probe {}", probe_name);
    if (random_.draw_boolean(0.4)) {
      pause_temporarily(node);
      return;
    }
    random_.draw_boolean() ? cluster_.cut_power(node) : process.crash_process();
    schedule_restart(node);
  }
}

void FaultInjector::schedule_step(Duration delay, Simulator::Action action) {
  simulator_.schedule_event(delay, [this, round = round_, action = std::move(action)]() mutable {
    if (round == round_) action();
  });
}

void FaultInjector::schedule_undo(Simulator::Action undo) {
  const uint64_t undo_id = next_undo_id_++;
  pending_undos_.emplace(undo_id, std::move(undo));
  const Duration delay = random_.draw_duration(random_.draw_boolean(0.4) ? 1ms : 500ms, config_.max_duration);
  simulator_.schedule_event(delay, [this, undo_id] {
    if (pending_undos_.contains(undo_id)) cluster_.get_client_process().deliver_input(start_burst_);
  });
  simulator_.schedule_event(delay + random_.draw_duration(10us, 4ms), [this, undo_id] { run_undo(undo_id); });
}

void FaultInjector::run_undo(uint64_t undo_id) {
  if (auto undo = pending_undos_.extract(undo_id)) undo.mapped()();
}

}  // namespace zonestore::simulation
