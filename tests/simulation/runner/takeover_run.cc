#include "simulation/runner/takeover_run.h"

#include <array>

#include "protocol/target_methods.h"
#include "simulation/runner/test_harness.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kChunkSize = 2000;  // Large enough to be relayed.
constexpr Duration kStepTimeout = 10s;

constexpr size_t kScheduleCount = 8;

// Each schedule runs with both kinds of replication.
ClusterConfig make_config(uint64_t seed) {
  ClusterConfig config{.gateway_count = 3};
  config.gateway.range.replication = seed / kScheduleCount % 2 == 0 ? Replication::kDirect : Replication::kRelay;
  return config;
}

class TakeoverRun : TestHarness {
 public:
  TakeoverRun(uint64_t seed, TraceLevel trace_level) : TestHarness(seed, make_config(seed), trace_level), seed_(seed) {}

  RunResult execute_schedule() {
    static constexpr std::array kSchedules{
        &TakeoverRun::resume_owner_after_takeover, &TakeoverRun::resume_owner_during_takeover,
        &TakeoverRun::restart_witness_after_seal,  &TakeoverRun::duplicate_allocations_after_restart,
        &TakeoverRun::recover_partial_write,       &TakeoverRun::expose_discarded_records,
        &TakeoverRun::recover_hedged_write,        &TakeoverRun::roll_back_only_witness};
    static_assert(kSchedules.size() == kScheduleCount);
    cluster.get_network().on_idempotent_request = [this](uint16_t method_id, Simulator::Action deliver_duplicate) {
      if (method_id == kAllocateZone.id) duplicate_allocations_.push_back(std::move(deliver_duplicate));
    };
    run_task(create_bucket(kMainBucket));
    run_task(retry_until_definite("create the trip", kStepTimeout, [&] { return send_append(nullptr, 0); }));
    // A gateway needs the bucket in its cache to serve without etcd.
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) read_trip(*gateway);
    simulator.run_for(1s);
    if (!simulator.get_violation()) {
      log_targets_ = locate_first_segment(trip_);
      std::swap(log_targets_[0], random_.draw_element(log_targets_));
      (this->*kSchedules[seed_ % kSchedules.size()])(get_gateway(/*is_owner=*/true));
      end_faults();
      run_task(read_all_objects(kStepTimeout));
      check_history();
    }
    return {simulator.get_violation(), simulator.get_trace_hash(), simulator.get_event_count(), simulator.get_time()};
  }

 private:
  // The next owner seals one replica. The other two still accept the previous owner's barriers and records.
  void resume_owner_after_takeover(Node& owner) {
    suspend_gateway(owner);
    Node& next_owner = wait_for_next_owner(owner, {log_targets_[1], log_targets_[2]});
    append_chunk(next_owner, 1);
    send_stale_requests(owner);
  }

  // The previous owner appends continuously while the next one seals and reads the log.
  void resume_owner_during_takeover(Node& owner) {
    suspend_gateway(owner);
    Node& next_owner = wait_for_next_owner(owner, {});
    next_owner.process.pause_process();
    simulator.schedule_event(random_.draw_duration(1ms, 8ms), [&next_owner] { next_owner.process.resume_process(); });
    owner.process.resume_process();
    for (uint64_t chunk_index = 1; chunk_index < 100; ++chunk_index) {
      if (run_task(send_append(&owner, chunk_index, 1s)).outcome != Outcome::kSucceeded) break;
    }
  }

  // The only sealed replica restarts without its footer.
  void restart_witness_after_seal(Node& owner) {
    random_.draw_boolean() ? cut_power_of_witness(owner) : roll_back_sealed_witness(owner);
  }

  // The next owner has finished its recovery, so nothing seals that replica again.
  void roll_back_sealed_witness(Node& owner) {
    Node& witness = *log_targets_[0];
    SimulatedMedia& drive = witness.drives.front();
    suspend_gateway(owner);
    Node& next_owner = wait_for_next_owner(owner, {log_targets_[1], log_targets_[2]});
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    append_chunk(next_owner, 1);
    next_owner.process.pause_process();
    witness.process.crash_process();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });
    witness.process.start_process();
    simulator.run_for(100ms);
    send_stale_requests(owner);
  }

  // The recovery's rewrite loses its source, so it seals the replicas again.
  void cut_power_of_witness(Node& owner) {
    suspend_gateway(owner);
    Node& next_owner = wait_for_next_owner(owner, {log_targets_[1], log_targets_[2]});
    DriveFaults& witness_faults = log_targets_[0]->drives.front().get_faults();
    witness_faults.is_paused = true;
    wait_for_probe("recovery.sealed");
    cluster.cut_power(*log_targets_[0]);
    witness_faults.is_paused = false;
    log_targets_[0]->process.start_process();
    append_chunk(next_owner, 1);
    send_stale_requests(owner);
  }

  // A restart erases the seals of unwritten standbys. Then each target receives a duplicate of their AllocateZone.
  void duplicate_allocations_after_restart(Node& owner) {
    suspend_gateway(owner);
    std::vector<Simulator::Action> duplicates = std::exchange(duplicate_allocations_, {});
    append_chunk(wait_for_next_owner(owner, {}), 1);
    for (Node* target : cluster.get_nodes(Role::kTarget)) cluster.cut_power(*target);
    for (Node* target : cluster.get_nodes(Role::kTarget)) target->process.start_process();
    simulator.run_for(100ms);
    for (Simulator::Action& deliver_duplicate : duplicates) deliver_duplicate();
    send_stale_requests(owner);
  }

  // An append or a delete reaches one replica. The second owner reaches only that replica, the third only the others.
  void recover_partial_write(Node& owner) {
    restrict_log_to_first_target(owner);
    run_task(random_.draw_boolean()
                 ? send_append(&owner, 1, 10ms)
                 : client.execute_request(trip_, {.kind = RequestKind::kDelete}, {.gateway = &owner, .timeout = 10ms}));
    owner.process.crash_process();
    Node& second_owner = wait_for_next_owner(owner, {log_targets_[1], log_targets_[2]});
    prevent_checkpoint(second_owner);
    read_trip(second_owner);
    second_owner.process.crash_process();
    wait_for_next_owner(second_owner, {log_targets_[0]});
    simulator.run_for(2s);
  }

  // Records reach one replica. The second owner misses it and reuses their LSNs. The third owner reaches all replicas.
  void expose_discarded_records(Node& owner) {
    // This reports the first chunk as committed, which keeps its segment in the root.
    append_chunk(owner, 1);
    restrict_log_to_first_target(owner);
    for (const char* key : {"first", "second", "third"}) {
      const uint64_t id = client.allocate_id();
      run_task(client.execute_request({kMainBucket, key},
                                      {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kChunkSize)},
                                      {.gateway = &owner, .timeout = 10ms}));
    }
    owner.process.crash_process();
    Node& second_owner = wait_for_next_owner(owner, {log_targets_[0]});
    prevent_checkpoint(second_owner);
    append_chunk(second_owner, 2);
    second_owner.process.crash_process();
  }

  // A record has two copies in the first segment and three in a standby, of which the next owner may reach only two.
  void recover_hedged_write(Node& owner) {
    for (const Node* sender : {&owner, log_targets_[1], log_targets_[2]})
      set_link_state(*sender, *log_targets_[0], LinkState::kDropping);
    append_chunk(owner, 1);
    for (const Node* target : log_targets_) set_link_state(*target, *log_targets_[0], LinkState::kConnected);
    owner.process.crash_process();
    Node& other_target = cluster.draw_node(Role::kTarget);
    Node& next_owner = wait_for_next_owner(owner, {log_targets_[0], &other_target});
    read_trip(next_owner);
    set_link_state(next_owner, other_target, LinkState::kConnected);
    simulator.run_for(10s);
  }

  // One replica loses an acknowledged record undetectably. The others answer up to minutes later.
  void roll_back_only_witness(Node& owner) {
    Node& witness = *log_targets_[0];
    SimulatedMedia& drive = witness.drives.front();
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    append_chunk(owner, 1);
    suspend_gateway(owner);
    witness.process.crash_process();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });
    witness.process.start_process();
    wait_for_next_owner(owner, {log_targets_[1], log_targets_[2]});
    if (random_.draw_boolean()) {
      for (Node* target : {log_targets_[1], log_targets_[2]}) target->process.pause_process();
    }
    simulator.run_for(random_.draw_duration(2500ms, 2min));
  }

  Task<Response> send_append(Node* gateway, uint64_t chunk_index, Duration timeout = kStepTimeout) {
    const Request request{.kind = RequestKind::kAppend,
                          .body = make_body(client.allocate_id(), kChunkSize),
                          .append_offset = chunk_index * kChunkSize};
    return client.execute_request(trip_, request, {.gateway = gateway, .timeout = timeout});
  }

  void append_chunk(Node& gateway, uint64_t chunk_index) {
    run_task(retry_until_definite("append", kStepTimeout, [&] { return send_append(&gateway, chunk_index); }));
  }

  void read_trip(Node& gateway) {
    run_task(retry_until_definite("read the trip", kStepTimeout,
                                  [&] { return client.get_object(trip_, {}, {.gateway = &gateway}); }));
  }

  // Requires: a later owner has appended the second chunk. Any definite answer then violates linearizability.
  void send_stale_requests(Node& owner) {
    owner.process.resume_process();
    // Whichever request is first meets the seals of the open segment.
    if (random_.draw_boolean()) run_task(send_append(&owner, 1, 1s));
    run_task(client.get_object(trip_, {}, {.gateway = &owner, .timeout = 1s}));
    run_task(send_append(&owner, 1, 1s));
  }

  void set_link_state(const Node& source, const Node& destination, LinkState state) {
    cluster.get_network().set_link_state(source.process, destination.process, state);
  }

  // After it resumes, the gateway's clock is stopped and only targets reach it, so they alone can fence it.
  void suspend_gateway(Node& gateway) {
    gateway.process.stop_clock();
    gateway.process.pause_process();
    cluster.get_coordinator_store().disconnected_processes.insert(gateway.process.get_name());
    for (const Node& node : cluster.get_nodes()) {
      if (node.role != Role::kTarget && &node != &gateway) set_link_state(node, gateway, LinkState::kDropping);
    }
  }

  // With its clock stopped, the owner does not hedge.
  void restrict_log_to_first_target(Node& owner) {
    owner.process.stop_clock();
    for (const Node* target : {log_targets_[1], log_targets_[2]}) {
      set_link_state(owner, *target, LinkState::kDropping);
      set_link_state(*log_targets_[0], *target, LinkState::kDropping);  // It may be the relay.
    }
  }

  // Returns before the next owner starts its recovery, in which its requests to `silent_targets` are lost.
  Node& wait_for_next_owner(const Node& owner, std::initializer_list<const Node*> silent_targets) {
    wait_until("reassign the range", [&] { return &get_gateway(/*is_owner=*/true) != &owner; });
    Node& next_owner = get_gateway(/*is_owner=*/true);
    for (const Node* target : silent_targets) set_link_state(next_owner, *target, LinkState::kDropping);
    return next_owner;
  }

  // Leaves the recovered log segments in the root, for the next takeover.
  void prevent_checkpoint(const Node& owner) {
    wait_for_probe("recovery.root_installed");
    cluster.get_coordinator_store().disconnected_processes.insert(owner.process.get_name());
  }

  void wait_for_probe(std::string_view probe_name) {
    bool has_run = false;
    simulator.on_probe = [&](Process&, std::string_view name) { has_run |= name == probe_name; };
    wait_until(fmt::format("reach probe={}", probe_name), [&] { return has_run; });
    simulator.on_probe = nullptr;
  }

  void wait_until(std::string_view goal, const std::function<bool()>& is_done) {
    if (simulator.run_until(is_done, kStepTimeout)) return;
    simulator.report_violation(fmt::format("failed to {} within {}s", goal, to_seconds(kStepTimeout)));
  }

  void end_faults() {
    cluster.get_coordinator_store().disconnected_processes.clear();
    for (Node& node : cluster.get_nodes()) {
      for (const Node& other : cluster.get_nodes()) set_link_state(node, other, LinkState::kConnected);
      node.process.restart_clock();
      node.process.resume_process();
      node.process.start_process();
    }
  }

  uint64_t seed_;
  Random& random_ = simulator.get_random();
  const ObjectName trip_{kMainBucket, "trip"};
  std::vector<Node*> log_targets_;  // Of the first owner's open log segment.
  std::vector<Simulator::Action> duplicate_allocations_;
};

}  // namespace

RunResult run_takeover_seed(uint64_t seed, TraceLevel trace_level) {
  return TakeoverRun(seed, trace_level).execute_schedule();
}

}  // namespace zonestore::simulation
