#include "simulation/faults/fault_injector.h"

namespace zonestore::simulation {

// Separates one node or a random group from all others, from one role, or from a random subset. The links
// fail completely, drop large messages, or lose packets.
void FaultInjector::partition_network() {
  const Node& victim = draw_victim();
  const double near_probability = random_.draw_value({0.0, 0.0, 0.3});
  const double far_probability = random_.draw_value({1.0, 1.0, 0.4});
  const bool cuts_one_role = random_.draw_boolean(0.4);
  const Role cut_role = random_.draw_value({Role::kGateway, Role::kTarget, Role::kController});
  std::vector<const Process*> near_side;
  std::vector<const Process*> far_side;
  for (const Node& node : cluster_.get_nodes()) {
    if (&node == &victim || random_.draw_boolean(near_probability)) {
      near_side.push_back(&node.process);
    } else if ((!cuts_one_role || node.role == cut_role) && random_.draw_boolean(far_probability)) {
      far_side.push_back(&node.process);
    }
  }
  if (random_.draw_boolean()) std::swap(near_side, far_side);
  const bool is_symmetric = random_.draw_boolean(0.6);
  const auto set_links = [=, &network = cluster_.get_network()](LinkState state, LinkDefects defects) {
    const auto set_link = [&](const Process& source, const Process& destination) {
      network.set_link_state(source, destination, state);
      network.set_link_defects(source, destination, defects);
    };
    for (const Process* near : near_side) {
      for (const Process* far : far_side) {
        set_link(*near, *far);
        if (is_symmetric) set_link(*far, *near);
      }
    }
  };
  if (random_.draw_boolean(0.75)) {
    set_links(random_.draw_value({LinkState::kDropping, LinkState::kBuffering, LinkState::kRefusing}), {});
  } else if (random_.draw_boolean()) {
    set_links(LinkState::kConnected, {.max_message_bytes = 1400});
  } else {
    set_links(LinkState::kConnected, {.packet_loss_probability = random_.draw_value({0.05, 0.2, 0.4})});
  }
  schedule_undo([set_links] { set_links(LinkState::kConnected, {}); });
}

void FaultInjector::degrade_network() {
  const auto draw_probability = [&] { return random_.draw_value({0.0, 0.002, 0.02, 0.1}); };
  cluster_.get_network().set_faults({.loss_probability = draw_probability(),
                                     .reset_probability = draw_probability(),
                                     .duplicate_probability = 3 * draw_probability(),
                                     .long_delay_probability = draw_probability(),
                                     .max_long_delay = config_.max_duration});
  schedule_undo([this] { cluster_.get_network().set_faults({}); });
}

void FaultInjector::degrade_coordinator() {
  CoordinatorStore& store = cluster_.get_coordinator_store();
  store.faults = {.failure_probability = random_.draw_value({0.05, 0.2, 0.6}),
                  .max_apply_delay = config_.max_duration,
                  .slow_probability = random_.draw_value({0.0, 0.2}),
                  .stale_probability = 0.5};
  schedule_undo([&store] { store.faults = {}; });
}

void FaultInjector::interrupt_coordinator() {
  CoordinatorStore& store = cluster_.get_coordinator_store();
  if (random_.draw_boolean()) {
    store.has_quorum = false;
    schedule_undo([&store] { store.has_quorum = true; });
    return;
  }
  const std::string& name = draw_victim().process.get_name();
  simulator_.write_trace(TraceLevel::kEvents, "disconnect {} from the coordinator", name);
  store.disconnected_processes.insert(name);
  schedule_undo([&store, &name] { store.disconnected_processes.erase(name); });
}

}  // namespace zonestore::simulation
