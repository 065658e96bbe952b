#include "controller/active_controller.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/capacity_estimator.h"
#include "controller/cluster_creation.h"
#include "controller/cluster_status.h"
#include "controller/coding_switch.h"
#include "controller/drive_replacement_tracker.h"
#include "controller/event_backlogs.h"
#include "controller/fill_balance.h"
#include "controller/target_map.h"

namespace zonestore {
namespace {

constexpr Duration kMaxPlannedChangeDuration = 3s;  // A longer one degrades the health.
constexpr Duration kPollInterval = 500ms;
constexpr Duration kSummaryIntervalPerRange = 40us;  // Exceeds a tick from 2,500 ranges on.
// A heartbeat is cancelled by the next one and has a short timeout, so a large delta in its reply would be sent again
// and again. See journal/control-plane-recovery.md.
constexpr size_t kMaxHeartbeatDeltaBytes = 32 << 10;
// After an outage of etcd itself, the gateways need this long to notice that it has ended.
constexpr Duration kCoordinatorRecoveryTime = 4s;
// The watermarks of drives that a target no longer reports are kept up to this count, in case the drives return.
constexpr size_t kMaxAbsentWatermarkCount = 32;

}  // namespace

ActiveController::ActiveController(NodeEnvironment environment, const ControllerConfig& config, Election& election)
    : election_(election), state_(environment, config) {
  state_.term = election.get_record().term();
}

Task<Result<void>> ActiveController::load_cluster() {
  ZS_CO_ASSIGN(state_.halt_reason, co_await read_halt_reason());
  ZS_CO_TRY(co_await registry_.load_nodes());
  ZS_CO_TRY(co_await state_.load_roots());  // Each route names its owner's node.
  ZS_CO_TRY(co_await target_list_publisher_.load_or_create_record());
  publish_targets(state_);
  update_summary();
  co_return {};
}

Task<Result<std::string>> ActiveController::read_halt_reason() {
  Coordinator& coordinator = state_.environment.coordinator;
  // A rebuild writes the cluster id during its halt, so that key is read first.
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kClusterKey));
  ZS_CO_ASSIGN(const auto cluster, decode_cluster_record(entry.value));
  if (state_.cluster_id == 0) state_.cluster_id = cluster.cluster_id();
  upgrade_.record_versions(cluster);
  keep_newer_policy(state_.coding_policy, cluster.coding_policy());
  ZS_CO_ASSIGN(const CoordinatorEntry halt, co_await coordinator.read_key(kHaltKey));
  co_return halt.value.empty() && state_.cluster_id == 0 ? std::string(kNoClusterReason) : halt.value;
}

Task<> ActiveController::manage_cluster() {
  scope_.spawn(poll_coordinator());
  scope_.spawn(record_usage());
  scope_.spawn(registry_.persist_watermarks());
  scope_.spawn(registry_.persist_loss_states());
  scope_.spawn(upgrade_.continue_finalization());
  scope_.spawn(target_list_publisher_.publish_changes());
  scope_.spawn(settle_drive_replacements(state_, summary_));
  scope_.spawn(balancer_.balance_ranges());
  Runtime& runtime = state_.environment.runtime;
  TimePoint tick_time = runtime.get_time();
  Duration summary_time{};
  detector_.check_members({});
  for (const pb::NodeRole role : {pb::NODE_ROLE_GATEWAY, pb::NODE_ROLE_TARGET}) {
    scope_.spawn(broadcaster_.broadcast_changes(role));
  }
  while (!was_halt_cleared_) {
    assigner_.assign_ranges();
    co_await state_.assignment_needed.wait_until(runtime, tick_time + kTickInterval);
    if (runtime.get_time() < tick_time + kTickInterval) continue;
    const Duration elapsed = std::min(runtime.get_time() - tick_time, 2 * kTickInterval);
    tick_time = runtime.get_time();
    state_.uptime += elapsed;
    if (election_.get_continuity_id() == 0) coordinator_outage_time_ = state_.uptime;
    detector_.check_members(elapsed);
    if (has_standby_) election_.set_sampled_addresses(link_sampler_.sample_addresses(state_, election_.get_links()));
    publish_targets(state_);
    assigner_.assign_ranges();
    if (state_.uptime < summary_time + kSummaryIntervalPerRange * std::ssize(state_.ranges)) continue;
    summary_time = state_.uptime;
    co_await runtime.wait_for_step();  // Each of these steps visits every member or range.
    update_summary();
  }
}

void ActiveController::end_term() {
  has_ended_ = true;
  scope_.cancel_tasks();
}

Task<> ActiveController::poll_coordinator() {
  Coordinator& coordinator = state_.environment.coordinator;
  while (true) {
    if (const auto halt_reason = co_await read_halt_reason()) {
      // The keys may have been rewritten during the halt, so only a new term lifts it.
      was_halt_cleared_ = halt_reason->empty() && !state_.halt_reason.empty();
      if (!was_halt_cleared_) state_.halt_reason = *halt_reason;
    }
    if (const auto controllers = co_await coordinator.read_prefix(kControllerKeyPrefix)) {
      has_standby_ = controllers->size() > 1;
    }
    co_await state_.environment.runtime.sleep_for(kPollInterval);
  }
}

Task<> ActiveController::record_usage() {
  constexpr Duration kIntervalPerRange = 500us;
  Runtime& runtime = state_.environment.runtime;
  while (true) {
    co_await runtime.sleep_for(std::max(kTickInterval, kIntervalPerRange * std::ssize(state_.ranges)));
    co_await runtime.wait_for_step();
    state_.usage.record_usage(collect_usage(state_));
  }
}

void ActiveController::update_summary() {
  summary_ = summarize_cluster(state_);
  if (summary_.is_fully_replicated()) last_replicated_ = {state_.uptime, summary_.map_version, state_.failover_count};
  if (summary_.under_replicated_segments > 0) last_replicated_.reset();
  space_ = make_cluster_space(state_, summary_);
  plan_fill_balance(state_, summary_, space_);
  stale_drive_policy_.record_summary(summary_);
}

Task<Result<pb::RegisterNodeResponse>> ActiveController::register_node(pb::RegisterNodeRequest request) {
  link_sampler_.record_registration();
  ZS_CO_TRY(upgrade_.check_software(request.name(), request.software()));
  ZS_CO_ASSIGN(pb::RegisterNodeResponse response, co_await registry_.register_node(request));
  // A finalization may have started before the registration was stored.
  ZS_CO_TRY(upgrade_.check_software(request.name(), request.software()));
  upgrade_.fill_response(response);
  co_return response;
}

Task<Result<pb::FinalizeUpgradeResponse>> ActiveController::finalize_upgrade(pb::FinalizeUpgradeRequest /*request*/) {
  return upgrade_.finalize_upgrade();
}

Task<Result<pb::SetCodingPolicyResponse>> ActiveController::switch_coding(pb::SetCodingPolicyRequest request) {
  return set_coding_policy(state_, election_.make_term_comparison(), {request.data_count(), request.parity_count()});
}

Task<Result<pb::AdministerNodeResponse>> ActiveController::administer_node(pb::AdministerNodeRequest request) {
  return registry_.administer_node(std::move(request));
}

Task<Result<pb::ClusterStatus>> ActiveController::get_status(pb::GetClusterStatusRequest /*request*/) {
  co_await state_.environment.runtime.wait_for_step();
  publish_targets(state_);  // Otherwise reports that predate a failure would count as current until the next tick.
  const bool was_recently_replicated = last_replicated_ &&
                                       state_.uptime - last_replicated_->uptime < kMaxPlannedChangeDuration &&
                                       last_replicated_->failover_count == state_.failover_count &&
                                       state_.map.has_current_topology(last_replicated_->map_version);
  pb::ClusterStatus status = make_cluster_status(state_, election_.get_renewal_error(), was_recently_replicated);
  detector_.add_problems(status);
  upgrade_.fill_status(status);
  co_return status;
}

Task<Result<pb::HeartbeatResponse>> ActiveController::handle_heartbeat(pb::HeartbeatRequest request) {
  Runtime& runtime = state_.environment.runtime;
  if (request.cluster_id() == state_.cluster_id) election_.observe_revision(request.coordinator_revision());
  if (Member* member = find_sender(request)) {
    if (request.sequence() > member->heartbeat_sequence) link_sampler_.record_heartbeat(request);
    record_heartbeats(*member, request);
  } else {
    ZS_CO_TRY(co_await registry_.reload_node(request.node_id()));
    if (find_sender(request) == nullptr) co_await runtime.sleep_for(kPollInterval);  // Limits the reads of etcd.
  }

  // Before the finalization, the reply may have the whole map.
  if (!is_feature_enabled(state_.cluster_version, Feature::kProcessMembers) &&
      request.map_version().map_id() != state_.map.get_version().map_id())
    co_await runtime.wait_for_step();
  if (has_ended_) co_return make_error(ErrorCode::kNotOwner, "controller term={} has ended", state_.term);
  if (const Member* member = find_sender(request)) co_return make_response(*member, request);
  if (state_.halt_reason.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         "node_id={} with boot_id={:016x} was removed or replaced, or is not in cluster_id={:016x}",
                         request.node_id(), request.boot_id(), state_.cluster_id);
  }
  pb::HeartbeatResponse response;
  response.set_halt_reason(state_.halt_reason);
  co_return response;
}

Task<Result<pb::UpdateMapRequest>> ActiveController::fetch_map(pb::FetchMapRequest request) {
  co_await state_.environment.runtime.wait_for_step();
  co_return make_map_update(state_, request.version(), request.role());
}

void ActiveController::record_heartbeats(Member& sender, const pb::HeartbeatRequest& request) {
  std::vector<std::pair<Member*, const pb::HeartbeatRequest*>> threads;
  if (request.sequence() > sender.heartbeat_sequence) threads.emplace_back(&sender, &request);
  for (const pb::HeartbeatRequest& other : request.other_threads()) {
    Member* member = find_sender(other);
    if (member != nullptr && other.sequence() > member->heartbeat_sequence) threads.emplace_back(member, &other);
  }
  for (const auto& [member, heartbeat] : threads) {
    record_heartbeat(*member, *heartbeat);
    sender.interval_extension = std::min(sender.interval_extension, member->interval_extension);
  }
  for (const auto& [member, heartbeat] : threads) {
    member->interval_extension = sender.interval_extension;
    record_thread_delay(state_, *member, *heartbeat);
  }
}

void ActiveController::record_heartbeat(Member& member, const pb::HeartbeatRequest& request) {
  member.heartbeat_sequence = request.sequence();
  member.unix_time_ms = request.unix_time_ms();
  detector_.record_heartbeat(member, request);
  target_list_publisher_.record_heartbeat(member, request);
  upgrade_.record_heartbeat(member, request);
  if (request.thread_index() == 0) {
    const bool is_coordinator_up = state_.uptime - coordinator_outage_time_ >= kCoordinatorRecoveryTime;
    for (Member* thread : state_.list_members(request.node_id()))
      thread->lacks_coordinator = request.lacks_coordinator() && is_coordinator_up;
  }
  if (request.has_report()) record_report(member, request);
}

Member* ActiveController::find_sender(const pb::HeartbeatRequest& request) {
  Member* member = find_value(state_.members, {request.node_id(), request.thread_index()});
  return member != nullptr && member->boot_id == request.boot_id() ? member : nullptr;
}

void ActiveController::record_report(Member& member, const pb::HeartbeatRequest& request) {
  const bool is_first_report = ++member.report_count == 1;
  member.reported_version = request.is_report_current() ? request.map_version() : pb::MapVersion();
  for (const pb::RangeReport& range : request.report().ranges()) assigner_.record_report(member, range);
  if (member.role != pb::NODE_ROLE_TARGET) {
    member.gc = request.report().gc();
    if (is_first_report) state_.assignment_needed.notify_all();
    return;
  }
  NodeEntry& node = state_.nodes.at(member.id.node_id);
  // A waiting drive may replace another when it is mounted.
  if (is_first_report || std::ranges::count(node.drives, pb::DRIVE_STATE_WAITING, &pb::DriveReport::state) > 0)
    ++state_.target_start_count;
  node.lacks_drives = request.report().lacks_drives();
  node.drives.assign(request.report().drives().begin(), request.report().drives().end());
  for (const pb::DriveReport& drive : node.drives) node.advance_watermark(drive);
  if (node.drive_watermarks.size() > node.drives.size() + kMaxAbsentWatermarkCount) {
    std::erase_if(node.drive_watermarks, [&](const auto& watermark) {
      return std::ranges::count(node.drives, watermark.first, &pb::DriveReport::drive_id) == 0;
    });
  }
  publish_target(state_, member.id.node_id);
}

pb::HeartbeatResponse ActiveController::make_response(const Member& member, const pb::HeartbeatRequest& request) const {
  pb::HeartbeatResponse response;
  response.set_term(state_.term);
  response.set_cluster_id(state_.cluster_id);
  upgrade_.fill_response(response);
  const bool may_fetch_map = is_feature_enabled(state_.cluster_version, Feature::kProcessMembers);
  *response.mutable_map() =
      state_.map.make_delta(request.map_version(), member.role, may_fetch_map ? kMaxHeartbeatDeltaBytes : SIZE_MAX);
  *response.mutable_directives() = make_directives(member);
  if (member.role == pb::NODE_ROLE_GATEWAY && (request.has_report() || request.other_threads_size() > 0)) {
    pb::ClusterSpace& space = *response.mutable_directives()->mutable_space();
    if (!summary_.has_unknown_target) space = space_;
    space.set_range_count(state_.ranges.size());
    space.set_gateway_thread_count(space_.gateway_thread_count());
  }
  response.set_halt_reason(state_.halt_reason);
  response.set_may_exit(may_exit(request));
  response.set_coordinator_revision(election_.get_highest_revision());
  response.set_interval_ms((state_.get_base_interval(member.role) + member.interval_extension) / 1ms);
  response.set_interval_extension_ms(member.interval_extension / 1ms);
  detector_.fill_response(member, response);
  target_list_publisher_.fill_response(member, response);
  return response;
}

pb::Directives ActiveController::make_directives(const Member& member) const {
  pb::Directives directives;
  directives.set_unix_time_ms(summary_.reference_time_ms);
  stale_drive_policy_.request_scrub(directives);
  if (member.role == pb::NODE_ROLE_GATEWAY) add_full_backlog_ids(summary_.event_backlogs, directives);
  if (state_.coding_policy.version() > 0) *directives.mutable_coding_policy() = state_.coding_policy;
  const NodeEntry& node = state_.nodes.at(member.id.node_id);
  directives.set_are_absent_drives_repaired(node.is_target() && member.report_count > 0 &&
                                            state_.settled_target_start_count == state_.target_start_count);
  for (const pb::DriveReport& drive : node.drives) {
    if (node.is_drive_draining(drive.drive_id())) directives.add_draining_drive_ids(drive.drive_id());
    if (drive.drive_id() != 0 && node.is_drive_removed(drive.drive_id()) && summary_.is_evacuated())
      directives.add_removed_drive_ids(drive.drive_id());
    if (stale_drive_policy_.may_end_retention(drive.drive_id())) directives.add_resettable_drive_ids(drive.drive_id());
    if (drive.state() != pb::DRIVE_STATE_STALE || get_target_state(state_, member.id.node_id) != pb::TARGET_STATE_UP)
      continue;
    const StaleDrivePolicy::Action action = stale_drive_policy_.get_action(node.record.boot_id());
    if (action == StaleDrivePolicy::Action::kErase) directives.add_released_drive_ids(drive.drive_id());
    if (action == StaleDrivePolicy::Action::kReadmit) directives.add_readmitted_drive_ids(drive.drive_id());
  }
  return directives;
}

// The answer is for the departing threads of `request`.
bool ActiveController::may_exit(const pb::HeartbeatRequest& request) const {
  std::set<uint32_t> thread_indexes;
  if (request.is_departing()) thread_indexes.insert(request.thread_index());
  for (const pb::HeartbeatRequest& other : request.other_threads()) {
    if (other.is_departing()) thread_indexes.insert(other.thread_index());
  }
  if (thread_indexes.empty()) return false;
  const bool owns_range = std::ranges::any_of(state_.ranges, [&](const auto& range) {
    const MemberId owner = range.second.get_owner_id();
    return owner.node_id == request.node_id() && thread_indexes.contains(owner.thread_index) &&
           state_.find_owner(range.second) != nullptr;
  });
  return !owns_range ||
         std::ranges::none_of(state_.members, [&](const auto& other) { return can_own_ranges(state_, other.second); });
}

}  // namespace zonestore
