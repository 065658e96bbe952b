#include "simulation/runner/random_run.h"

#include "format/zone_header.h"
#include "simulation/checks/health_checker.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/runner/coordinator_loss.h"
#include "simulation/runner/test_harness.h"
#include "simulation/workload/event_workload.h"
#include "simulation/workload/kept_workload.h"
#include "simulation/workload/quota_workload.h"
#include "simulation/workload/workload.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

// Promise P4.
constexpr Duration kFailoverTimeout = 10s;
// For repair, scrubbing and GC, whose intervals are a few seconds here.
constexpr Duration kMaintenanceTimeout = 180s;
constexpr double kMaxFillBytes = 24 << 20;  // A code raises it along with the capacity.
// That a round of faults ends with a power loss on every node.
constexpr double kOutageProbability = 0.2;
constexpr std::array kDestructiveFaults{"drive_failure",       "wipe",          "target_loss", "rollback",
                                        "undetected_rollback", "foreign_drive", "bit_rot",     "offline_zone",
                                        "member_bit_rot"};

using Problem = TestHarness::Problem;
using TargetDrive = std::pair<Node*, SimulatedMedia*>;

struct RunConfig {
  ClusterConfig cluster;
  WorkloadConfig workload;
  FaultConfig faults;
  Duration fault_duration{};
  int round_count = 1;
  double fill_fraction = 0;  // Of the capacity for three replicas. The fill ends early if writes are refused.
  bool restores_coordinator = false;
  int rebuild_count = 0;
  bool has_two_domain_round = false;
  bool switches_coding = false;
  bool has_quotas = false;
  Duration keep_duration{};                   // Of the main bucket.
  std::optional<pb::EventSettings> events{};  // Likewise.
  double receiver_failure_probability = 0;
};

// The cluster has up to two more failure domains than the code has members, and enough data for several conversions.
void enable_coding(Random& random, RunConfig& config, bool fills_cluster) {
  ClusterConfig& cluster = config.cluster;
  const CodingPolicy policy = random.draw_value<CodingPolicy>({{2, 2}, {4, 2}, {3, 3}});
  cluster.coding_policy = policy;
  if (random.draw_boolean(0.5)) {
    std::vector<FaultType>& types = config.faults.types;
    types.insert(types.end(), 1 + (types.size() / 8), {"member_bit_rot", &FaultInjector::corrupt_next_members});
  }
  config.switches_coding = random.draw_boolean(0.5);
  cluster.failure_domain_count =
      std::max<size_t>(5, policy.data_count + policy.parity_count + random.draw_integer(0, 2));
  cluster.target_count = cluster.failure_domain_count + random.draw_value({0, 0, 2});
  cluster.geometry.zone_capacity_bytes = 256 << 10;
  const uint64_t target_zone_count = fills_cluster ? random.draw_integer(28, 40) : random.draw_integer(48, 96);
  cluster.geometry.zone_count = 2 + (target_zone_count / cluster.drive_count);
  const double capacity_ratio = static_cast<double>(kReplicaCount * policy.data_count) / policy.get_member_count();
  config.fill_fraction = fills_cluster ? capacity_ratio * config.fill_fraction : random.draw_value({0.05, 0.1, 0.2});
}

RunConfig draw_run_config(uint64_t seed, RunFocus focus) {
  Random random(~seed);
  RunConfig config{.faults = draw_fault_config(random),
                   .fault_duration = random.draw_duration(3s, 24s),
                   .round_count = random.draw_value({1, 1, 1, 2}),
                   .fill_fraction = random.draw_boolean(0.3) ? random.draw_value({0.4, 0.6, 0.85, 1.0}) : 0,
                   .restores_coordinator = random.draw_boolean(0.04)};
  if (focus.fills_cluster) config.fill_fraction = random.draw_value({0.85, 1.0});
  config.cluster = draw_cluster_config(random, /*has_minimal_capacity=*/config.fill_fraction > 0);
  if (focus.upgrades_cluster)
    config.cluster.cluster_version = kMaxClusterVersion - 1 - (seed / 8 % (kMaxClusterVersion - kMinClusterVersion));
  if (focus.codes_segments) enable_coding(random, config, focus.fills_cluster);
  config.workload = draw_workload_config(random, config.fault_duration);
  // With about one key per block, the directories would be larger than the index.
  IndexOptions& index = config.cluster.gateway.range.index;
  index.block_bytes = std::max(index.block_bytes, 8 * config.workload.key_padding_size);
  index.table_bytes = std::max(index.table_bytes, 64 * config.workload.key_padding_size);
  config.rebuild_count = random.draw_boolean(0.15) || focus.loses_coordinator ? random.draw_value({1, 1, 2}) : 0;
  // With more failure domains, that round would take all replicas of some segments.
  config.has_two_domain_round = config.cluster.failure_domain_count <= kReplicaCount + 1 && random.draw_boolean(0.4);
  if (config.cluster.cluster_version > kMinClusterVersion)
    config.keep_duration = random.draw_value<Duration>({0s, 0s, 0s, 5s, kPermanentKeepDuration});
  config.has_quotas = seed % 3 == 0;
  config.cluster.gateway.range.min_allowance_bytes = QuotaWorkload::kAllowanceBytes;
  if (config.cluster.cluster_version > kMinClusterVersion && random.draw_boolean(0.4)) {
    config.events.emplace().set_max_backlog_count(random.draw_value<uint64_t>({0, 0, 0, 20}));
    config.receiver_failure_probability = random.draw_value({0.0, 0.05, 0.5});
  }
  return config;
}

// Returns whether the drive has superblock zones, and all of them are read-only.
bool has_only_read_only_superblocks(const SimulatedMedia& drive) {
  std::set<ZoneState> states;
  for (ZoneId zone_id = 0; zone_id < drive.get_state().zones.size(); ++zone_id) {
    const ZoneState state = drive.get_zone_table().get_zone_info(zone_id).state;
    const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
    if (state != ZoneState::kOffline && header && !header->has_replica()) states.insert(state);
  }
  return states == std::set{ZoneState::kReadOnly};
}

class RandomRun {
 public:
  RandomRun(uint64_t seed, TraceLevel trace_level, RunFocus focus)
      : config_(draw_run_config(seed, focus)),
        harness_(seed, config_.cluster, trace_level),
        workload_(cluster_, client_, config_.workload),
        injector_(cluster_, harness_.durability, config_.faults, [this] { workload_.start_burst(); }) {}

  RunResult execute_phases() {
    trace_config();
    harness_.run_task(prepare_bucket());
    for (int round = 0; round < config_.round_count; ++round) run_fault_round(/*keeps_two_domains=*/false);
    if (config_.has_two_domain_round) run_fault_round(/*keeps_two_domains=*/true);
    for (int round = 0; round < config_.rebuild_count; ++round) run_rebuild_round();
    if (config_.restores_coordinator && config_.rebuild_count == 0) {
      restore_coordinator();
    } else if (!simulator_.get_violation()) {
      restart_and_read();
      begin_phase("delete everything");
      harness_.run_task(delete_everything());
    }
    if (config_.events) harness_.run_task(event_workload_.wait_for_all_events());
    if (simulator_.is_tracing(TraceLevel::kEvents)) harness_.durability.trace_segments();
    // A wall clock that jumps makes any age possible. Ages are stored in milliseconds.
    harness_.check_history(config_.faults.has_type("wall_clock_jump") ? 0s : config_.cluster.get_lifecycle_day() - 1ms);
    return {simulator_.get_violation(), simulator_.get_trace_hash(), simulator_.get_event_count(),
            simulator_.get_time()};
  }

 private:
  void begin_phase(std::string_view name) const {
    if (!simulator_.get_violation()) simulator_.write_trace(TraceLevel::kEvents, "phase: {}", name);
  }

  void trace_config() const {
    const ClusterConfig& cluster = config_.cluster;
    simulator_.write_trace(TraceLevel::kEvents,
                           "gateways={}x{} targets={} domains={} drives={} zones={}x{} block_size={} controllers={} "
                           "fill={} keys={} max_body_size={}",
                           cluster.gateway_count, cluster.gateway_thread_count, cluster.target_count,
                           cluster.failure_domain_count, cluster.drive_count, cluster.geometry.zone_count,
                           cluster.geometry.zone_capacity_bytes, cluster.geometry.block_size, cluster.controller_count,
                           config_.fill_fraction, config_.workload.key_count, config_.workload.max_body_size);
  }

  Task<Response> put_object(std::string key, uint64_t size) {
    const uint64_t id = client_.allocate_id();
    return client_.execute_request({kMainBucket, std::move(key)},
                                   {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)});
  }

  Task<> delete_object(ObjectName name) {
    co_await harness_.retry_until_definite("delete an object", kFailoverTimeout, [&]() -> Task<Response> {
      const Response response = co_await client_.execute_request(name, {.kind = RequestKind::kDelete});
      // Only a bucket that keeps every object may refuse a deletion for space. This is the manual's remedy.
      const bool lacks_space = response.has_error(ErrorCode::kNoSpace) || response.has_error(ErrorCode::kOverloaded);
      if (lacks_space && kept_workload_.get_keep_duration() > 0s) co_await kept_workload_.set_keep_duration(0s);
      co_return response;
    });
  }

  Task<> prepare_bucket() {
    co_await harness_.create_bucket(kMainBucket);
    if (config_.workload.has_expiry) {
      co_await harness_.retry_until_success("set a lifecycle rule", kFailoverTimeout, [&]() -> Task<Problem> {
        const Result<void> result = co_await client_.enable_expiry(kMainBucket);
        co_return result ? Problem() : result.error().message;
      });
    }
    if (config_.keep_duration > 0s) co_await kept_workload_.set_keep_duration(config_.keep_duration);
    if (config_.events) co_await event_workload_.subscribe(*config_.events);
    event_workload_.set_failure_probability(config_.receiver_failure_probability);
    begin_phase("fill");
    const double capacity_bytes = static_cast<double>(config_.cluster.get_usable_bytes());
    const uint64_t fill_bytes = static_cast<uint64_t>(
        std::min(kMaxFillBytes * std::max(1.0, config_.fill_fraction), capacity_bytes * config_.fill_fraction));
    for (uint64_t written_bytes = 0; written_bytes < fill_bytes;) {
      const uint64_t size = random_.draw_integer(16 << 10, 128 << 10);
      const ObjectName name = workload_.add_key();
      if ((co_await put_object(name.key, size)).outcome != Outcome::kSucceeded) break;
      written_bytes += size;
    }
  }

  void start_faults(bool keeps_two_domains) {
    injector_.start_faults();
    if (keeps_two_domains)
      injector_.schedule_two_domain_failovers(Duration(random_.draw_integer(0, config_.fault_duration.count() / 2)));
  }

  void run_fault_round(bool keeps_two_domains) {
    begin_phase("faults");
    simulator_.schedule_event(Duration(random_.draw_integer(0, config_.fault_duration.count())),
                              [this] { coordinator_snapshot_ = cluster_.get_coordinator_store().get_snapshot(); });
    start_faults(keeps_two_domains);
    Condition faults_stopped;
    simulator_.schedule_event(config_.fault_duration, [&] {
      injector_.stop_faults();
      const bool has_outage = random_.draw_boolean(kOutageProbability);
      may_have_old_drives_ |= has_outage;
      simulator_.schedule_event(has_outage ? injector_.inject_outage() : 0s, [&] {
        begin_phase("recovery");
        cluster_.get_client_process().deliver_input([&] { faults_stopped.notify_all(); });
      });
    });
    harness_.run_task(run_clients_and_recover(faults_stopped));
  }

  // Runs clients and faults until a random time, or until shortly after a protocol step.
  void run_until_coordinator_loss(TaskScope& clients) {
    const std::string_view step = random_.draw_value(
        {"", "controller.roots_committed", "controller.range_split", "controller.ranges_merged",
         "recovery.root_installed", "recovery.records_rewritten", "checkpoint.manifest_written", "close.root_written",
         "gc.release_committed", "orphans.reset", "gc.survivors_copied", "repair.replica_copied", "log.hedged"});
    bool is_step_reached = false;
    start_faults(config_.has_two_domain_round && random_.draw_boolean());
    simulator_.on_probe = [&, inject_fault = simulator_.on_probe](Process& process, std::string_view name) {
      is_step_reached |= name == step && random_.draw_boolean();
      inject_fault(process, name);
    };
    cluster_.get_client_process().deliver_input([&] { start_clients(clients); });
    simulator_.run_until([&] { return is_step_reached; }, config_.fault_duration);
    const bool blocks_writes = random_.draw_boolean(0.3);
    if (blocks_writes) {
      std::vector<Node*> targets = cluster_.get_nodes(Role::kTarget);
      for (uint64_t count = random_.draw_integer(1, 2); count > 0; --count)
        std::erase(targets, &cluster_.draw_node(Role::kTarget));
      fail_appends(targets);
    }
    simulator_.run_for(random_.draw_duration(100us, 50ms));
    injector_.stop_faults();
    if (blocks_writes) fail_over_without_writes();
  }

  // The new owners serve and reset zones, but the zones record their epochs partly or not at all.
  void fail_over_without_writes() {
    begin_phase("fail over without writes");
    if (random_.draw_boolean()) fail_appends(cluster_.get_nodes(Role::kTarget));
    for (int count = random_.draw_value({1, 1, 2}); count > 0; --count) {
      for (Node* gateway : cluster_.get_nodes(Role::kGateway)) {
        gateway->process.crash_process();
        gateway->process.start_process();
      }
      simulator_.run_for(random_.draw_duration(500ms, 4s));
    }
  }

  void run_rebuild_round() {
    if (simulator_.get_violation()) return;
    begin_phase("lose the coordinator");
    TaskScope clients;
    run_until_coordinator_loss(clients);
    const std::vector<TargetDrive> serving_drives = list_serving_drives();
    const bool restores_snapshot = random_.draw_boolean(0.3);
    replace_coordinator(cluster_, restores_snapshot ? coordinator_snapshot_ : CoordinatorStore::Snapshot());
    // After a restore, the gateways start only once the rebuild has ended.
    for (Node* gateway : cluster_.get_nodes(Role::kGateway)) {
      if (restores_snapshot) gateway->process.crash_process();
    }
    simulator_.run_for(5s);

    if (!restores_snapshot && random_.draw_boolean(0.4)) rebuild_without_disks(serving_drives);
    const bool repeats_rebuild = !restores_snapshot && random_.draw_boolean(0.3);
    if (repeats_rebuild) rebuild_and_lose_coordinator();

    begin_phase("rebuild");
    rebuild_with_required_options(restores_snapshot, repeats_rebuild, serving_drives.size());
    // A snapshot from before a rebuild does not list the drives that were formatted during it.
    coordinator_snapshot_ = cluster_.get_coordinator_store().get_snapshot();
    for (Node* gateway : cluster_.get_nodes(Role::kGateway)) gateway->process.start_process();
    // The snapshot may be from the time of a drain.
    for (const Node& node : cluster_.get_nodes()) {
      if (restores_snapshot && config_.faults.has_type("drain")) cluster_.request_drain(node, false);
    }
    if (restores_snapshot) cluster_.get_client_process().deliver_input([&] { clients.spawn(admit_withheld_drives()); });
    harness_.run_task(recover_cluster(clients));
    cluster_.get_client_process().deliver_input([&] { clients.cancel_tasks(); });
    // A rebuild may change the cluster id, so an earlier snapshot is that of another cluster.
    coordinator_snapshot_ = cluster_.get_coordinator_store().get_snapshot();
  }

  // The operator adds an option only when a refusal names it.
  void rebuild_with_required_options(bool restores_snapshot, bool repeats_rebuild, size_t serving_drive_count) {
    RebuildOptions options{
        .target_count = draw_target_count(), .target_timeout = 5s, .halts_cluster = restores_snapshot};
    const uint64_t crash_probe_count = random_.draw_integer(1, 30);
    // Failed drives and targets of earlier rounds count as missing, although their replicas were repaired.
    const bool may_lack_data =
        may_have_old_drives_ || serving_drive_count < config_.cluster.target_count * config_.cluster.drive_count ||
        std::ranges::any_of(kDestructiveFaults, std::bind_front(&FaultConfig::has_type, &config_.faults));
    while (true) {
      Result<RebuildReport> report = rebuild_.run_command(options, crash_probe_count);
      if (has_error(report, ErrorCode::kConnectionLost)) report = rebuild_.run_command(options);
      if (report) return;
      const auto add_option = [&](bool& option, std::string_view name) {
        return report.error().message.contains(name) && !std::exchange(option, true);
      };
      if (may_lack_data && (add_option(options.declares_loss, "--declare-lost") ||
                            add_option(options.ignores_missing_targets, "--ignore-missing-targets")))
        continue;
      // etcd may have been lost before every target had seen the end of the previous rebuild.
      if ((repeats_rebuild || names_drive_without_superblock(report.error().message)) &&
          add_option(options.accepts_old_drives, "--accept-old-drives"))
        continue;
      simulator_.report_violation("the rebuild failed: " + report.error().message);
      return;
    }
  }

  // Such a drive cannot show which rebuilds it has had. Nor can one that has only an old superblock in a read-only
  // zone.
  bool names_drive_without_superblock(std::string_view refusal) const {
    return std::ranges::any_of(list_serving_drives(), [&](const TargetDrive& entry) {
      return std::ranges::any_of(entry.first->target->make_report().drives(), [&](const pb::DriveReport& drive) {
        return drive.state() == pb::DRIVE_STATE_HEALTHY &&
               (drive.generation() == 0 || has_only_read_only_superblocks(*entry.second)) &&
               refusal.contains(" of " + entry.first->process.get_name());
      });
    });
  }

  // The drives must correct a count that is too low.
  size_t draw_target_count() { return random_.draw_boolean() ? config_.cluster.target_count : kReplicaCount; }

  std::vector<TargetDrive> list_serving_drives() const {
    std::vector<TargetDrive> drives;
    for (Node* target : cluster_.get_nodes(Role::kTarget)) {
      if (!target->process.is_running() || !target->target->is_ready()) continue;
      for (SimulatedMedia& drive : target->drives) {
        if (target->get_reported_state(drive) == pb::DRIVE_STATE_HEALTHY) drives.emplace_back(target, &drive);
      }
    }
    return drives;
  }

  // Some of `drives` are not mounted. The rebuild must refuse, and leave nothing that harms the next.
  void rebuild_without_disks(std::vector<TargetDrive> drives) {
    begin_phase("rebuild without disks");
    const size_t domain_count = random_.draw_value({1, 2, 3, 3});
    std::vector<std::tuple<Node*, SimulatedMedia*, SimulatedMedia::Snapshot>> disks;
    std::set<size_t> domains;
    while (domains.size() < domain_count && !drives.empty()) {
      const auto [target, drive] = random_.draw_element(drives);
      std::erase_if(drives, [&](const TargetDrive& other) { return other.first == target; });
      domains.insert(target->failure_domain);
      target->process.crash_process();
      disks.emplace_back(target, drive, drive->take_snapshot());
      drive->wipe_content();
      if (random_.draw_boolean(0.8)) target->process.start_process();
    }
    simulator_.run_for(5s);
    const RebuildOptions options{
        .target_count = draw_target_count(), .target_timeout = 5s, .declares_loss = domains.size() == kReplicaCount};
    if (!domains.empty() && !has_error(rebuild_.run_command(options), ErrorCode::kInvalidArgument))
      simulator_.report_violation("the rebuild did not refuse, although disks are missing");
    for (auto& [target, drive, image] : disks) {
      target->process.crash_process();
      drive->restore_snapshot(std::move(image));
      target->process.start_process();
    }
    simulator_.run_for(5s);
  }

  // The operator starts again with an empty etcd, during a rebuild or just after it.
  void rebuild_and_lose_coordinator() {
    begin_phase("rebuild, and lose the coordinator again");
    std::ignore = rebuild_.run_command(
        {.target_count = config_.cluster.target_count, .target_timeout = 5s, .ignores_missing_targets = true},
        random_.draw_integer(1, 30));
    simulator_.run_for(random_.draw_duration(1ms, 6s));
    replace_coordinator(cluster_);
    simulator_.run_for(5s);
  }

  // A snapshot may list drive replacements that were repaired since. With later ones they can span three failure
  // domains.
  Task<> admit_withheld_drives() {
    for (const Node* target : cluster_.get_nodes(Role::kTarget)) {
      const auto has_drive = [&](pb::DriveState state) {
        return std::ranges::any_of(target->drives,
                                   [&](const auto& drive) { return target->get_reported_state(drive) == state; });
      };
      // A target classifies an empty drive only once it has seen the end of the halt.
      while (has_drive(pb::DRIVE_STATE_WAITING)) co_await cluster_.get_client_process().sleep_for(100ms);
      if (has_drive(pb::DRIVE_STATE_WITHHELD))
        std::ignore = co_await cluster_.get_admin_client().admit_drives(target->process.get_name());
    }
  }

  void start_clients(TaskScope& scope) {
    scope.spawn(workload_.run_clients(config_.fault_duration));
    if (config_.cluster.cluster_version < kMaxClusterVersion && !is_finalized_) scope.spawn(finalize_upgrade());
    if (config_.switches_coding) scope.spawn(switch_coding());
    scope.spawn(kept_workload_.run_administrator(config_.fault_duration));
    if (config_.has_quotas) scope.spawn(quota_workload_.run_clients(config_.fault_duration));
  }

  // The controller refuses a code for which the cluster lacks failure domains or space at that moment.
  Task<> switch_coding() {
    Process& process = cluster_.get_client_process();
    const TimePoint end_time = process.get_time() + config_.fault_duration;
    while (process.get_time() < end_time) {
      std::ignore = co_await cluster_.get_admin_client().set_coding_policy(
          random_.draw_value<CodingPolicy>({{}, {2, 2}, {3, 2}, {4, 2}, {3, 3}}));
      co_await process.sleep_until(std::min(end_time, process.get_time() + random_.draw_duration(500ms, 8s)));
    }
  }

  // A command that fails may still have started the finalization. Otherwise the next round repeats it.
  Task<> finalize_upgrade() {
    co_await cluster_.get_client_process().sleep_for(Duration(random_.draw_integer(0, config_.fault_duration.count())));
    is_finalized_ = (co_await cluster_.get_admin_client().finalize_upgrade()).has_value();
  }

  void check_cluster_version() {
    for (const pb::RangeRoot& root : cluster_.read_roots()) {
      if (is_finalized_ && root.cluster_version().number() != kMaxClusterVersion)
        simulator_.report_violation(fmt::format("range={:016x} lacks the finalized cluster version", root.range_id()));
    }
  }

  Task<> run_clients_and_recover(Condition& faults_stopped) {
    TaskScope scope;
    start_clients(scope);
    co_await faults_stopped.wait();
    co_await recover_cluster(scope);
  }

  // An owner whose clock is ahead dates a deletion in the future, which postpones the expiration by as much.
  bool do_kept_objects_expire() const {
    return config_.keep_duration != kPermanentKeepDuration && !config_.faults.has_type("wall_clock_jump") &&
           !config_.faults.has_type("clock_jump");
  }

  // `scope` holds the clients that are still running.
  Task<> recover_cluster(TaskScope& scope) {
    scope.spawn(delete_object(random_.draw_element(workload_.get_names())));
    // The status cannot show a fault before the heartbeats have reported it.
    scope.spawn([this]() -> Task<> {
      co_await cluster_.get_client_process().sleep_for(3s);
      injector_.replace_unidentifiable_drives();
    });
    auto objects = co_await harness_.read_all_objects(kFailoverTimeout);
    co_await scope.join_tasks();

    co_await kept_workload_.check_kept_objects();
    co_await quota_workload_.check_quotas();

    // Repair stops at a fill ceiling, so it needs free space.
    begin_phase("repair");
    if (injector_.has_replaced_third_target()) co_await admit_withheld_drives();
    // A body that completed after its key was read may occupy a quarter of the cluster.
    if (config_.workload.max_body_size > kMaxRecordPayloadSize)
      objects = co_await harness_.read_all_objects(kFailoverTimeout);
    uint64_t kept_bytes = 0;
    for (auto& [name, size] : objects) {
      kept_bytes += size;
      if (kept_bytes > config_.cluster.get_usable_bytes() / 5) scope.spawn(delete_object(std::move(name)));
    }
    co_await scope.join_tasks();
    if (!do_kept_objects_expire()) co_await kept_workload_.purge_all_objects();
    if (config_.workload.max_body_size > kMaxRecordPayloadSize || config_.fill_fraction > 0) {
      for (const char* bucket : {kMainBucket, kTemporaryBucket}) co_await abort_uploads(bucket);
    }
    co_await harness_.retry_until_definite("write after deletes", kMaintenanceTimeout, [&] {
      return put_object(random_.draw_element(workload_.get_names()).key, 4096);
    });
    co_await harness_.wait_for_redundancy(kMaintenanceTimeout);
    co_await harness_.wait_for_settled_replacements(kMaintenanceTimeout);
    check_cluster_version();
  }

  // Shows that the checkpoints, and not only the gateways' memory, are complete and have three copies.
  void restart_and_read() {
    begin_phase("restart");
    std::set<size_t> healthy_domains;
    for (const Node* node : cluster_.get_nodes(Role::kTarget)) {
      const auto is_healthy = [&](const auto& drive) {
        return node->get_reported_state(drive) == pb::DRIVE_STATE_HEALTHY;
      };
      if (node->process.is_running() && std::ranges::all_of(node->drives, is_healthy))
        healthy_domains.insert(node->failure_domain);
    }
    const bool stops_two_targets = healthy_domains.size() >= kReplicaCount + 2 && random_.draw_boolean(0.7);
    const bool restarts_all = !stops_two_targets && random_.draw_boolean(0.3);
    std::vector<Node*> stopped_nodes;
    const auto stop_node = [&](Node& node) {
      if (node.process.is_running()) stopped_nodes.push_back(&node);
      cluster_.cut_power(node);
    };
    const auto start_stopped_nodes = [&] {
      for (Node* node : std::exchange(stopped_nodes, {})) node->process.start_process();
    };
    for (Node& node : cluster_.get_nodes()) {
      if (restarts_all || node.role == Role::kGateway) stop_node(node);
    }
    start_stopped_nodes();
    for (int count = stops_two_targets ? 2 : 0; count > 0; --count) stop_node(cluster_.draw_node(Role::kTarget));
    harness_.run_task(harness_.read_all_objects(kFailoverTimeout));
    start_stopped_nodes();
  }

  // Lists the bucket and removes each entry, until the listing is empty.
  Task<> remove_entries(std::function<Task<Result<ListPage>>()> list, std::function<Task<>(pb::ListEntry)> remove) {
    co_await harness_.retry_until_success("empty a bucket", kFailoverTimeout, [&]() -> Task<Problem> {
      const Result<ListPage> page = co_await list();
      if (!page) co_return has_error(page, ErrorCode::kNoSuchBucket) ? Problem() : page.error().message;
      TaskScope scope;
      for (const pb::ListEntry& entry : page->entries) scope.spawn(remove(entry));
      co_await scope.join_tasks();
      co_return page->entries.empty() ? Problem() : "the bucket is not empty";
    });
  }

  Task<> abort_uploads(std::string bucket) {
    co_await remove_entries([&] { return client_.list_multipart_uploads(bucket); },
                            [&](pb::ListEntry entry) -> Task<> {
                              std::ignore = co_await client_.abort_multipart({bucket, entry.key()},
                                                                             entry.upload().id().version());
                            });
  }

  Task<> delete_everything() {
    for (const char* bucket : {kMainBucket, kTemporaryBucket}) {
      co_await abort_uploads(bucket);
      co_await remove_entries([&] { return client_.list_objects({.bucket = bucket}); },
                              [&](const pb::ListEntry& entry) { return delete_object({bucket, entry.key()}); });
    }
    if (config_.events) co_await event_workload_.wait_for_all_events();
    co_await harness_.retry_until_success("free every zone", kMaintenanceTimeout, [&]() -> Task<Problem> {
      if (!do_kept_objects_expire()) {
        for (KeptWorkload* kept : {&kept_workload_, &temporary_kept_workload_}) co_await kept->purge_all_objects();
      }
      co_return harness_.durability.find_leaked_zone();
    });
  }

  // The cluster may refuse every request from here on, but it must neither answer wrongly nor reset live data.
  void restore_coordinator() {
    begin_phase("restore the coordinator from a snapshot");
    harness_.durability.ignore_roots();
    cluster_.get_coordinator_store().restore_snapshot(coordinator_snapshot_);
    const double restart_probability = random_.draw_value({0.0, 0.5, 1.0});
    for (Node& node : cluster_.get_nodes()) {
      if (!node.process.is_running() || !random_.draw_boolean(restart_probability)) continue;
      node.process.crash_process();
      node.process.start_process();
    }
    harness_.run_task(workload_.run_clients(15s));
    if (!simulator_.get_violation()) rebuild_after_restore();
  }

  // Whatever the nodes have done with the restored coordinator, the runbook's rebuild must bring every write back.
  void rebuild_after_restore() {
    begin_phase("rebuild after the restore");
    const size_t serving_drive_count = list_serving_drives().size();
    replace_coordinator(cluster_, CoordinatorStore::Snapshot());
    for (Node* gateway : cluster_.get_nodes(Role::kGateway)) gateway->process.crash_process();
    simulator_.run_for(5s);
    rebuild_with_required_options(/*restores_snapshot=*/false, /*repeats_rebuild=*/false, serving_drive_count);
    for (Node* gateway : cluster_.get_nodes(Role::kGateway)) gateway->process.start_process();
    TaskScope clients;
    harness_.run_task(recover_cluster(clients));
    cluster_.get_client_process().deliver_input([&] { clients.cancel_tasks(); });
  }

  RunConfig config_;
  TestHarness harness_;
  Simulator& simulator_ = harness_.simulator;
  Random& random_ = simulator_.get_random();
  SimulatedCluster& cluster_ = harness_.cluster;
  Client& client_ = harness_.client;
  Workload workload_;
  KeptWorkload kept_workload_{harness_, kMainBucket};
  KeptWorkload temporary_kept_workload_{harness_, kTemporaryBucket};
  QuotaWorkload quota_workload_{harness_, kept_workload_};
  EventWorkload event_workload_{harness_, kMainBucket};
  FaultInjector injector_;
  HealthChecker health_checker_{cluster_, harness_.durability};
  RebuildCommand rebuild_{cluster_};
  CoordinatorStore::Snapshot coordinator_snapshot_;
  bool may_have_old_drives_ = false;
  bool is_finalized_ = false;
};

}  // namespace

RunResult run_seed(uint64_t seed, TraceLevel trace_level, RunFocus focus) {
  return RandomRun(seed, trace_level, focus).execute_phases();
}

}  // namespace zonestore::simulation
