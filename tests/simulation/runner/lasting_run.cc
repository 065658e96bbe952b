#include "simulation/runner/lasting_run.h"

#include <absl/algorithm/container.h>

#include "simulation/faults/fault_injector.h"
#include "simulation/faults/lasting_fault_generator.h"
#include "simulation/runner/lasting_harness.h"
#include "simulation/workload/quota_workload.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// From the start of the last fault.
constexpr Duration kObservationDuration = 120s;
// The lasting faults may take two targets, so the transient ones destroy no data and leave no node drained.
constexpr std::array kTransientFaults{"crash",         "pause",      "power_loss",         "graceful_restart",
                                      "slow_start",    "clock_jump", "clock_stop",         "partition",
                                      "lossy_network", "slow_drive", "coordinator_errors", "coordinator_outage"};

struct LastingConfig {
  ClusterConfig cluster;
  bool has_large_domain = false;      // It has all the targets beyond one per failure domain.
  Duration read_time_per_mebibyte{};  // Of every drive.
  bool is_nearly_full = false;        // Then no target has a lasting fault, because the data would not fit.
  bool has_quota = false;
  SteadyWorkloadConfig steady_workload;
  // Of the transient faults.
  FaultConfig faults;
  Duration fault_duration{};
  WorkloadConfig workload;
};

// The live data fits on any three targets, unless the cluster is nearly full.
void draw_cluster_shape(Random& random, RunFocus focus, LastingConfig& config) {
  ClusterConfig& cluster = config.cluster = draw_cluster_config(random, /*has_minimal_capacity=*/false);
  cluster.controller_count = random.draw_value<size_t>({2, 3, 3});
  cluster.gateway_count = random.draw_value<size_t>({2, 3, 3, 4});
  cluster.gateway_thread_count = cluster.gateway_count == 2 ? random.draw_integer(1, 2) : 1;
  cluster.target_count = random.draw_value<size_t>({3, 4, 5, 6, 6, 7});
  cluster.failure_domain_count =
      random.draw_boolean(0.6) ? cluster.target_count : random.draw_integer(kReplicaCount, cluster.target_count);
  cluster.geometry.zone_capacity_bytes = random.draw_value({256, 256, 512, 1024}) << 10;
  config.is_nearly_full = focus.fills_cluster || random.draw_boolean(0.05);
  if (config.is_nearly_full) {
    cluster.failure_domain_count = cluster.target_count = 6;
    cluster.geometry.zone_capacity_bytes = 256 << 10;
  }
  if (focus.codes_segments || random.draw_boolean(0.15)) {
    cluster.coding_policy = random.draw_value<CodingPolicy>({{2, 2}, {2, 2}, {4, 2}, {3, 3}});
    cluster.failure_domain_count = cluster.coding_policy.get_member_count() + random.draw_value({1, 2, 2});
    cluster.target_count = cluster.failure_domain_count + random.draw_value({0, 0, 1, 2});
    cluster.geometry.zone_capacity_bytes = 256 << 10;
    // A GC that is always on can rewrite a coded segment without end. See journal/lasting-faults.md.
    cluster.gateway.maintenance.gc_free_fraction = MaintenanceConfig().gc_free_fraction;
  } else if (!config.is_nearly_full && random.draw_boolean(0.08)) {
    // A zone takes 2 to 5 s to read, as one of 1 GiB does at 200 to 500 MB/s.
    cluster.geometry.zone_capacity_bytes = 8 << 20;
    config.read_time_per_mebibyte = random.draw_duration(250ms, 625ms);
    cluster.target.scrub_interval = 60s;
  }
  config.has_large_domain = !config.is_nearly_full && random.draw_boolean();
  cluster.geometry.zone_count = 2 + ((config.is_nearly_full ? 72 : random.draw_integer(96, 128)) / cluster.drive_count);
  cluster.geometry.max_active_zone_count = 14;
  // At most about one range per gateway thread.
  cluster.controller.balancer.min_segments_per_range =
      cluster.get_usable_bytes() / cluster.geometry.zone_capacity_bytes / random.draw_integer(2, 4);
}

SteadyWorkloadConfig draw_steady_workload(Random& random, const LastingConfig& config) {
  SteadyWorkloadConfig workload{.vehicle_count = random.draw_integer(1, 2),
                                .chunk_size = random.draw_value<uint64_t>({4, 64, 64, 64, 256, 1024}) << 10,
                                .small_write_interval = random.draw_value<Duration>({0s, 0s, 200ms, 1s}),
                                .overwrite_interval = random.draw_value<Duration>({0s, 0s, 1s}),
                                .read_interval = random.draw_duration(250ms, 1s),
                                .unchecked_read_interval = random.draw_value<Duration>({0s, 250ms, 1s})};
  if (config.is_nearly_full) workload.chunk_size = std::min<uint64_t>(workload.chunk_size, 64 << 10);
  // At the high rate, the deleted trips exceed the capacity of a small cluster.
  const bool is_small = config.cluster.get_usable_bytes() < 48 << 20;
  const bool has_high_rate = config.read_time_per_mebibyte > 0s || random.draw_boolean(is_small ? 0.5 : 0.1);
  const uint64_t bytes_per_second = has_high_rate ? 512 << 10 : random.draw_log_uniform(32 << 10, 128 << 10);
  workload.append_interval = std::max<Duration>(
      100ms, 1000ms * static_cast<int64_t>(workload.chunk_size * workload.vehicle_count) / bytes_per_second);
  if (config.is_nearly_full) {
    workload.overwrite_interval = 250ms;
  } else if (random.draw_boolean(0.15)) {
    workload.vehicle_count = 0;
    workload.overwrite_interval = 0s;
  }
  return workload;
}

LastingConfig draw_lasting_config(uint64_t seed, RunFocus focus) {
  Random random(~seed);
  LastingConfig config;
  draw_cluster_shape(random, focus, config);
  config.has_quota = random.draw_boolean(0.25);
  config.steady_workload = draw_steady_workload(random, config);
  config.faults = draw_fault_config(random);
  std::erase_if(config.faults.types,
                [](const FaultType& type) { return !absl::c_linear_search(kTransientFaults, type.name); });
  config.fault_duration = random.draw_duration(3s, 16s);
  config.workload = draw_workload_config(random, config.fault_duration);
  config.workload.key_padding_size = 0;
  config.workload.max_body_size = std::min<uint64_t>(config.workload.max_body_size, 64 << 10);
  config.workload.write_budget_bytes = 1 << 20;
  config.workload.has_expiry = false;
  return config;
}

std::string format_config(const LastingConfig& config) {
  const ClusterConfig& cluster = config.cluster;
  const SteadyWorkloadConfig& workload = config.steady_workload;
  return fmt::format(
      "gateways={}x{} controllers={} targets={} domains={} has_large_domain={} code={} zone_size={}KiB "
      "read_time_per_mebibyte={}ms is_nearly_full={} has_quota={} vehicles={} chunk_size={}KiB append_interval={}ms "
      "small_write_interval={}ms",
      cluster.gateway_count, cluster.gateway_thread_count, cluster.controller_count, cluster.target_count,
      cluster.failure_domain_count, config.has_large_domain, format_coding_policy(cluster.coding_policy),
      cluster.geometry.zone_capacity_bytes >> 10, config.read_time_per_mebibyte / 1ms, config.is_nearly_full,
      config.has_quota, workload.vehicle_count, workload.chunk_size >> 10, workload.append_interval / 1ms,
      workload.small_write_interval / 1ms);
}

class LastingRun : private LastingHarness {
 public:
  LastingRun(uint64_t seed, TraceLevel trace_level, const LastingConfig& config, const LastingOptions& options)
      : LastingHarness(seed, config.cluster, config.steady_workload, trace_level), config_(config), options_(options) {}

  RunResult execute_phases() {
    prepare_cluster();
    start_clients(steady_workload.run_clients());
    simulator.run_for(random_.draw_duration(2s, 8s));
    if (inject_faults()) {
      simulator.write_trace(TraceLevel::kEvents, "phase: observe");
      liveness.observe_cluster(kObservationDuration);
    }
    heal_and_read();
    std::optional<std::string> violation = simulator.get_violation();
    if (const std::string text = liveness.format_violations();
        !violation && !text.empty() && !options_.checks_only_safety)
      violation = fmt::format("the checks of liveness:\n{}\n  run: {}", text, description_);
    return {violation, simulator.get_trace_hash(), simulator.get_event_count(), simulator.get_time()};
  }

 private:
  // The names of the phases are part of a failure's report.
  void begin_phase(std::string_view name) {
    simulator.write_trace(TraceLevel::kEvents, "phase: {}", name);
    description_ += fmt::format("; {:.1f}s: {}", to_seconds(simulator.get_time()), name);
  }

  void prepare_cluster() {
    simulator.write_trace(TraceLevel::kEvents, "{}", description_);
    if (config_.has_large_domain) {
      for (Node* target : std::span(cluster.get_nodes(Role::kTarget)).subspan(config_.cluster.failure_domain_count))
        target->failure_domain = 0;
    }
    set_read_time(config_.read_time_per_mebibyte);
    fill_cluster(config_.cluster.coding_policy.is_off() ? 1 << 20 : 4 << 20);
    if (config_.is_nearly_full) run_task(steady_workload.fill_until_refusal());
    if (!config_.has_quota) return;
    run_task(retry_until_success("set a quota", 60s, [&]() -> Task<Problem> {
      constexpr uint64_t kQuotaBytes = 256 << 20;  // More than a run writes.
      const auto result = co_await set_quota(cluster, "v", kQuotaBytes);
      co_return result ? Problem() : result.error().message;
    }));
  }

  // Returns false if the cluster has not recovered from the transient faults.
  bool inject_faults() {
    if (generator_.permits_etcd_outage() && random_.draw_boolean(options_.fault_kinds.size() == 1 ? 1 : 0.01)) {
      if (!liveness.wait_until_healthy()) return false;
      faults.start_fault({.kind = FaultKind::kEtcdOutage});
      return true;
    }
    std::vector<Role> roles = draw_faulty_roles();
    const bool has_slow_drives = config_.read_time_per_mebibyte > 0s;
    // The model permits two faulty targets, including those from whose transient faults the cluster has not recovered.
    // It sets no bound for the scans that follow a power loss.
    const bool needs_recovery = absl::c_linear_search(roles, Role::kTarget) || has_slow_drives;
    const double variant = random_.draw_fraction();
    if (has_slow_drives && variant < 0.4) {
      simulator.run_for(random_.draw_duration(4s, 16s));
      begin_phase("damage the open zones of a target, and cut all power");
      damage_logs_and_cut_power(cluster.draw_node(Role::kTarget));
    } else if (variant < 0.5) {
      run_transient_faults(needs_recovery ? nullptr : &roles);
    } else if (variant < 0.75) {
      repeat_failovers(!roles.empty() && roles.front() == Role::kController ? Role::kController : Role::kGateway);
    }
    if (needs_recovery && !liveness.wait_until_healthy()) return false;
    if (!retrying_client.is_core_complete()) retrying_client.set_core_complete(true);
    for (const Role role : roles) {
      start_lasting_faults(role);
      simulator.run_for(random_.draw_duration(random_.draw_boolean(0.3) ? 1ms : 1s, 16s));
    }
    const bool has_link_fault = std::ranges::any_of(faults.list_faults(), is_link_fault, &LastingFault::kind);
    if (random_.draw_boolean(has_link_fault ? 0.5 : 0.15)) restart_core_nodes();
    return true;
  }

  std::vector<Role> draw_faulty_roles() {
    std::vector<Role> choices{Role::kGateway, Role::kGateway,    Role::kGateway,   Role::kTarget,
                              Role::kTarget,  Role::kController, Role::kController};
    std::erase_if(choices, [&](Role role) {
      return !generator_.permits_role(role) || (role == Role::kTarget && config_.is_nearly_full);
    });
    std::vector<Role> roles;
    for (int count = random_.draw_value({1, 1, 1, 2, 2, 3}); count > 0 && !choices.empty(); --count)
      roles.push_back(random_.draw_element(choices));
    // A controller's fault shows only when a range needs a new owner.
    if (!roles.empty() && roles.back() == Role::kController) roles.push_back(Role::kGateway);
    return roles;
  }

  // With `roles`, the lasting faults of some of them start among the transient ones, and are removed from it.
  void run_transient_faults(std::vector<Role>* roles) {
    begin_phase("transient faults");
    retrying_client.set_core_complete(false);
    start_clients(workload_.run_clients(config_.fault_duration));
    injector_.start_faults();
    Duration remaining_time = config_.fault_duration;
    while (roles != nullptr && !roles->empty() && random_.draw_boolean(0.7)) {
      const Duration delay(random_.draw_integer(0, remaining_time.count()));
      simulator.run_for(delay);
      remaining_time -= delay;
      if (const auto fault = generator_.draw_fault(roles->front())) faults.start_fault(*fault);
      roles->erase(roles->begin());
    }
    simulator.run_for(remaining_time);
    begin_phase("heal the core");
    injector_.stop_faults();
    faults.reapply_faults();
  }

  // One gateway is cut off several times, or each active controller is paused. That raises the backoffs which the
  // lasting faults then meet.
  void repeat_failovers(Role role) {
    LastingFault fault{.kind = FaultKind::kPause};
    if (role == Role::kGateway) {
      fault = {.kind = FaultKind::kLinkDown, .node = &cluster.draw_node(Role::kGateway)};
      for (Node& peer : cluster.get_nodes()) {
        if (&peer != fault.node && peer.role != Role::kController) fault.peers.push_back(&peer);
      }
    }
    for (uint64_t count = random_.draw_integer(3, 6); count > 0; --count) {
      if (role == Role::kController) fault.node = find_active_controller(cluster);
      if (fault.node == nullptr) return;
      faults.start_fault(fault);
      if (count == 1) begin_phase("the last of repeated faults, " + faults.format_faults());
      simulator.run_for(random_.draw_duration(3s, 6s));
      faults.heal_faults();
      simulator.run_for(count == 1 ? random_.draw_duration(500ms, 4s) : random_.draw_duration(3s, 12s));
    }
  }

  // Starts one fault, and perhaps the same on another node or another on the same node.
  void start_lasting_faults(Role role) {
    const std::optional<LastingFault> fault = generator_.draw_fault(role);
    if (!fault) return;
    if (role == Role::kGateway && random_.draw_boolean(0.25)) wait_for_protocol_step(*fault->node);
    faults.start_fault(*fault);
    if (random_.draw_boolean(0.6)) return;
    simulator.run_for(random_.draw_duration(1ms, 8s));
    const auto next_fault =
        random_.draw_boolean(0.6) ? generator_.draw_similar_fault(*fault) : generator_.draw_fault(*fault->node);
    if (next_fault) faults.start_fault(*next_fault);
  }

  // Runs until `gateway` is in the middle of a drain, a split, a move or a recovery, or for 10 s.
  void wait_for_protocol_step(Node& gateway) {
    const std::string_view step =
        random_.draw_value({"close.log_drained", "checkpoint.manifest_written", "checkpoint.installed",
                            "close.root_written", "recovery.sealed", "recovery.root_installed"});
    begin_phase(fmt::format("wait for {}", step));
    if (step.starts_with("recovery")) {
      std::vector<Node*> other_gateways = faults.list_core_nodes(Role::kGateway);
      std::erase(other_gateways, &gateway);
      restart_nodes(other_gateways, /*downtime=*/0s);
    } else if (random_.draw_boolean(0.7)) {
      faults.start_fault({.kind = FaultKind::kDrain, .node = &gateway});
    }
    bool is_reached = false;
    simulator.on_probe = [&](Process& process, std::string_view name) {
      is_reached |= &process == &gateway.process && name == step;
    };
    simulator.run_until([&] { return is_reached; }, 10s);
    simulator.on_probe = nullptr;
    simulator.run_for(random_.draw_duration(10us, 8ms));
  }

  // One at a time, as after a change of their configuration.
  void restart_core_nodes() {
    // With a faulty target, the model needs an operator if two others restart.
    const bool may_restart_targets = faults.list_core_nodes(Role::kTarget).size() == config_.cluster.target_count &&
                                     config_.read_time_per_mebibyte == 0s;
    for (const Role role : {Role::kController, Role::kGateway, Role::kTarget}) {
      if (role == Role::kTarget ? !may_restart_targets : random_.draw_boolean(0.3)) continue;
      begin_phase(fmt::format("restart the {}s of the core", get_role_name(role)));
      for (Node* node : faults.list_core_nodes(role)) {
        restart_nodes({node}, random_.draw_duration(100ms, 2s));
        simulator.run_for(random_.draw_duration(3s, 6s));
      }
    }
  }

  LastingConfig config_;
  const LastingOptions& options_;
  std::string description_ = format_config(config_);
  Random& random_ = simulator.get_random();
  LastingFaultGenerator generator_{cluster, faults, options_.fault_kinds};
  Workload workload_{cluster, client, config_.workload};
  FaultInjector injector_{cluster, durability, config_.faults, [this] { workload_.start_burst(); }};
};

}  // namespace

RunResult run_lasting_seed(uint64_t seed, TraceLevel trace_level, RunFocus focus, const LastingOptions& options) {
  return LastingRun(seed, trace_level, draw_lasting_config(seed, focus), options).execute_phases();
}

}  // namespace zonestore::simulation
