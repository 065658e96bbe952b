#include "simulation/faults/fault_injector.h"

namespace zonestore::simulation {

// The target returns with its data, but counts as one of the two failures.
void FaultInjector::declare_loss_by_mistake() {
  Node& target = draw_damaged_target();
  if (random_.draw_boolean()) {
    pause_temporarily(target);
  } else {
    target.process.crash_process();
    schedule_restart(target);
  }
  schedule_step(random_.draw_duration(500ms, 4s), [this, name = target.process.get_name()] {
    cluster_.get_client_process().deliver_input([&] {
      operator_scope_.spawn(
          [this, name]() -> Task<> { std::ignore = co_await cluster_.get_admin_client().declare_lost(name); });
    });
  });
}

// Acts only on what the status says: once it has named the lost target in several consecutive polls, the operator runs
// its command or replaces the target, within the 10 s that the run allows.
Task<> FaultInjector::run_operator() {
  constexpr int kRequiredPollCount = 4;
  const std::string name = lost_target_->process.get_name();
  const auto names_target = [&](const pb::ClusterStatus::Problem& problem) {
    return problem.remedy().contains(fmt::format("`zonestore declare-lost {}`", name));
  };
  const auto has_other_fault = [&](const Node* target) {
    return target != lost_target_ && (std::ranges::count(damaged_targets_, target) > 0 ||
                                      target->process.get_incarnation() != initial_incarnations_.at(target));
  };
  for (int poll_count = 0; lost_target_ != nullptr;) {
    co_await cluster_.get_client_process().sleep_for(500ms);
    const Result<pb::ClusterStatus> status = co_await cluster_.get_admin_client().get_status();
    poll_count = status && std::ranges::any_of(status->problems(), names_target) ? poll_count + 1 : 0;
    if (poll_count < kRequiredPollCount) continue;
    poll_count = 0;
    if (std::ranges::none_of(cluster_.get_nodes(Role::kTarget), has_other_fault))
      simulator_.report_violation(fmt::format("recovery waits for {}, although no other target has failed", name));
    simulator_.write_trace(TraceLevel::kEvents, "the operator gives up {}", name);
    if (random_.draw_boolean(0.7)) {
      std::ignore = co_await cluster_.get_admin_client().declare_lost(name);
    } else {
      std::set<Node*> emptied_targets(damaged_targets_.begin(), damaged_targets_.end());
      emptied_targets.insert(lost_target_);
      has_replaced_third_target_ = emptied_targets.size() >= kReplicaCount;
      simulator_.schedule_event(0s, [this, target = std::exchange(lost_target_, nullptr)] { start_node(*target); });
    }
  }
}

// docs/promises.md: a replaced drive is awaited only if two other targets were damaged or stopped uncleanly.
bool FaultInjector::may_await_replaced_drive() const {
  int damaged_count = 0;
  int faulty_count = 0;
  for (const auto& [target, initial_incarnation] : initial_incarnations_) {
    const bool is_damaged = target == initially_lost_target_ || std::ranges::count(damaged_targets_, target) > 0;
    if (is_damaged) ++damaged_count;
    // The stop and the next start each increment the incarnation.
    const auto clean_stops = clean_stop_counts_.find(&target->process);
    const uint64_t clean_increment = clean_stops == clean_stop_counts_.end() ? 0 : 2 * clean_stops->second;
    if (is_damaged || target->process.get_incarnation() > initial_incarnation + clean_increment) ++faulty_count;
  }
  return damaged_count > 0 && faulty_count >= kReplicaCount;
}

void FaultInjector::start_drive_polls() {
  if (!std::exchange(polls_drives_, true))
    cluster_.get_client_process().deliver_input([this] { operator_scope_.spawn(poll_awaited_drives()); });
}

// Any other wait for a replaced drive continues, and so fails the run's progress check.
Task<> FaultInjector::poll_awaited_drives() {
  while (true) {
    co_await cluster_.get_client_process().sleep_for(500ms);
    if (may_await_replaced_drive()) co_await declare_replaced_drives_lost(cluster_.get_admin_client());
  }
}

Task<> declare_replaced_drives_lost(AdminClient& admin) {
  const pb::ClusterStatus status = (co_await admin.get_status()).value_or(pb::ClusterStatus());
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    const std::string command = fmt::format("`zonestore declare-lost {} --drive ", node.name());
    for (const pb::ClusterStatus::Problem& problem : status.problems()) {
      const size_t offset = problem.remedy().find(command);
      if (offset == std::string::npos) continue;
      const uint64_t drive_id = std::stoull(problem.remedy().substr(offset + command.size()), nullptr, 16);
      const auto may_be_attached = [&](const pb::ClusterStatus::Drive& drive) {
        return drive.drive_id() == drive_id || (drive.drive_id() == 0 && drive.state() == "failed");
      };
      if (std::ranges::none_of(node.drives(), may_be_attached))
        std::ignore = co_await admin.declare_lost(node.name(), drive_id);
    }
  }
}

}  // namespace zonestore::simulation
