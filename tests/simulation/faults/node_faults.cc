#include "simulation/faults/fault_injector.h"

namespace zonestore::simulation {

void FaultInjector::start_node(Node& node) {
  if (&node != lost_target_) node.process.start_process();
}

void FaultInjector::schedule_restart(Node& node) {
  schedule_undo([this, &node] { start_node(node); });
}

void FaultInjector::crash_node() {
  Node& node = draw_victim();
  node.process.crash_process();
  schedule_restart(node);
}

void FaultInjector::pause_node() { pause_temporarily(draw_victim()); }

void FaultInjector::pause_temporarily(Node& node) {
  node.process.pause_process();
  // A suspended virtual machine does not see that time has passed.
  if (random_.draw_boolean(0.3)) node.process.stop_clock();
  schedule_undo([&node] {
    node.process.restart_clock();
    node.process.resume_process();
  });
}

void FaultInjector::cut_power() {
  const Node& victim = draw_victim();
  const bool affects_all = random_.draw_boolean(0.15);
  const bool affects_domain = random_.draw_boolean(0.3);
  for (Node& node : cluster_.get_nodes()) {
    if (&node != &victim && !affects_all && !(affects_domain && node.failure_domain == victim.failure_domain)) continue;
    cluster_.cut_power(node);
    schedule_restart(node);
  }
}

void FaultInjector::schedule_two_domain_failovers(Duration delay) {
  schedule_step(delay, [this] { cluster_.get_client_process().deliver_input(start_burst_); });
  schedule_step(delay + random_.draw_duration(100us, 4ms), [this] {
    simulator_.write_trace(TraceLevel::kEvents, "fault two_domain_failovers");
    std::set<size_t> kept_domains;
    while (kept_domains.size() < 2) kept_domains.insert(cluster_.draw_node(Role::kTarget).failure_domain);
    for (Node* target : cluster_.get_nodes(Role::kTarget)) {
      if (kept_domains.contains(target->failure_domain)) continue;
      random_.draw_boolean() ? cluster_.cut_power(*target) : target->process.crash_process();
      pending_undos_.emplace(next_undo_id_++, [this, target] { start_node(*target); });
    }
    schedule_gateway_fault();
  });
}

void FaultInjector::schedule_gateway_fault() {
  schedule_step(random_.draw_duration(random_.draw_boolean(0.3) ? 100us : 1s, 6s), [this] {
    Node& gateway = cluster_.draw_node(Role::kGateway);
    if (random_.draw_boolean(0.3)) {
      pause_temporarily(gateway);
    } else {
      gateway.process.crash_process();
      gateway.process.start_process();
    }
    schedule_gateway_fault();
  });
}

void FaultInjector::restart_node_gracefully() {
  Node& node = cluster_.draw_node(random_.draw_value({Role::kGateway, Role::kGateway, Role::kTarget}));
  cluster_.shut_down_node(node);
  schedule_undo([this, &node, incarnation = node.process.get_incarnation()] {
    if (incarnation == node.process.get_incarnation()) node.process.crash_process();
    start_node(node);
  });
}

void FaultInjector::drain_node() {
  const Node& node = cluster_.draw_node(random_.draw_value({Role::kGateway, Role::kTarget}));
  cluster_.request_drain(node, true);
  schedule_undo([this, &node] {
    // A delayed or duplicated drain request may overtake any of these but the last.
    for (Duration delay{}; delay <= config_.max_duration + 12s; delay += 2s) {
      simulator_.schedule_event(delay, [this, &node] { cluster_.request_drain(node, false); });
    }
  });
}

void FaultInjector::jump_clock() {
  Process& process = draw_victim().process;
  const Duration jump = random_.draw_duration(10ms, 1h);
  simulator_.write_trace(TraceLevel::kEvents, "advance the clock of {} by {}s", process.get_name(), to_seconds(jump));
  process.advance_clock(jump);
}

void FaultInjector::jump_wall_clock() {
  Process& process = draw_victim().process;
  const Duration offset = random_.draw_duration(100ms, 1000h) * random_.draw_value({-1, 1});
  simulator_.write_trace(TraceLevel::kEvents, "offset the wall clock of {} by {}s", process.get_name(),
                         to_seconds(offset));
  process.set_wall_clock_offset(offset);
  schedule_undo([&process] { process.set_wall_clock_offset({}); });
}

void FaultInjector::stop_clock() {
  Process& process = draw_victim().process;
  process.stop_clock();
  schedule_undo([&process] { process.restart_clock(); });
}

}  // namespace zonestore::simulation
