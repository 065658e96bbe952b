#include "cluster/membership.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/call_relay.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr Duration kRegistrationTimeout = 2s;
constexpr Duration kMapFetchTimeout = 5s;  // Every gateway may request megabytes at once.
constexpr Duration kMaxBroadcastDuration = 1s;
constexpr Duration kTargetListTimeout = 1s;
constexpr Duration kGroupPollInterval = 5ms;
// Spreads the reports of a failure that every gateway observes. It adds to the failover time.
constexpr Duration kMaxUrgentHeartbeatDelay = 200ms;
constexpr Duration kMaxNewTermDelay = 2s;        // Spreads the first heartbeats, all of which a new controller needs.
constexpr Duration kMinLinkReportInterval = 1s;  // Between the early heartbeats that report failed links.
constexpr Duration kCoordinatorCheckInterval = 1s;
constexpr Duration kWarningInterval = 10s;
constexpr std::chrono::milliseconds kMaxClockSkew = 5min;
constexpr uint64_t kSkewWarningReadingCount = 10;  // The first readings after a pause of a process are old.

}  // namespace

Membership::Membership(NodeEnvironment environment, MembershipConfig config)
    : environment_(environment),
      config_(std::move(config)),
      locator_(environment, config_.group.get()),
      links_(environment,
             {.on_failure =
                  [this] { heartbeats_.schedule_early_heartbeat(kMaxUrgentHeartbeatDelay, kMinLinkReportInterval); },
              .on_reply = [this](const pb::ProbeNodeResponse& reply) { readiness_.record_probe_response(reply); }}),
      readiness_(environment, map_, links_, config_.role, compute_node_id(config_.name), config_.group.get(),
                 config_.thread_index),
      map_relay_(environment.transport),
      heartbeats_(
          environment, locator_, config_.group.get(), config_.thread_index,
          {std::bind_front(&Membership::make_heartbeat, this), std::bind_front(&Membership::apply_response, this)}) {
  environment_.runtime.reference_time.require_reading();
  if (config_.group) config_.group->add_thread(config_.thread_index, environment_.transport.get_address());
}

void Membership::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kProbeNode, [this](const pb::ProbeNodeRequest& request, BufferChain payload) {
    return Result<WithPayload<pb::ProbeNodeResponse>>({answer_probe(request), std::move(payload)});
  });
  dispatcher.register_handler(kTestLinks, [this](const pb::TestLinksRequest& request) {
    return Result<pb::TestLinksResponse>(links_.test_links(request));
  });
  dispatcher.register_handler(kRelayCall, [this](pb::RelayCallRequest request, BufferChain payload) {
    return relay_call(environment_.transport, *this, std::move(request), std::move(payload));
  });
  dispatcher.register_handler(kUpdateMap, [this](pb::UpdateMapRequest request) -> Task<Result<pb::UpdateMapResponse>> {
    if (request.cluster_id() == identity_.cluster_id) handle_map_update(request);
    map_relay_.forward_update(std::move(request));
    co_return {};
  });
  heartbeats_.register_handlers(dispatcher);
}

pb::ProbeNodeResponse Membership::answer_probe(const pb::ProbeNodeRequest& request) {
  if (!request.controller_address().empty() && request.term() >= controller_term_) {
    controller_term_ = request.term();
    locator_.set_active_controller(request.controller_address());
    request_report();
  }
  pb::ProbeNodeResponse response;
  response.set_boot_id(config_.boot_id);
  response.set_calls_controller(identity_.node_id == 0 || heartbeats_.is_running());
  response.set_unix_time_ms(environment_.runtime.get_unix_time_ms());
  readiness_.fill_probe_response(response);
  if (!request.return_address().empty()) {
    links_.test_link(request.return_address());
    const pb::LinkReport link = links_.get_report(request.return_address());
    response.set_misses_prober(link.probe_count() > 0 && !link.has_answered());
  }
  return response;
}

std::string Membership::find_relay(const std::string& address) {
  if (!links_.get_report(address).is_failed()) return "";
  links_.suspect_link(address);
  return relay_address_;
}

Task<Result<NodeIdentity>> Membership::register_node() {
  ZS_CO_ASSIGN(const auto response, co_await (config_.group ? register_with_group() : send_registration()));
  identity_ = {.cluster_id = response.cluster_id(), .node_id = response.node_id(), .boot_id = config_.boot_id};
  for (const pb::DriveReport& drive : response.drives()) identity_.reported_drives[drive.drive_id()] = drive;
  record_versions(response.cluster_version(), response.announced_version());
  co_return identity_;
}

Task<Result<pb::RegisterNodeResponse>> Membership::register_with_group() {
  ThreadGroup& group = *config_.group;
  while (group.get_addresses().empty()) co_await environment_.runtime.sleep_for(kGroupPollInterval);
  if (config_.thread_index == 0) group.set_registration(co_await send_registration());
  std::optional<Result<pb::RegisterNodeResponse>> registration;
  while (!(registration = group.get_registration())) co_await environment_.runtime.sleep_for(kGroupPollInterval);
  ZS_CO_ASSIGN(pb::RegisterNodeResponse response, *std::move(registration));
  if (config_.thread_index == 0 ||
      is_feature_enabled(decode_cluster_version(response.cluster_version()), Feature::kProcessMembers))
    co_return response;
  co_return co_await send_registration();
}

Task<Result<pb::RegisterNodeResponse>> Membership::send_registration() {
  pb::RegisterNodeRequest request;
  if (config_.group) {
    for (std::string& address : config_.group->get_addresses()) request.add_thread_addresses(std::move(address));
  }
  request.set_name(config_.name);
  request.set_role(config_.role);
  request.set_boot_id(config_.boot_id);
  request.set_thread_index(config_.thread_index);
  request.set_address(environment_.transport.get_address());
  request.set_failure_domain(config_.failure_domain);
  request.set_endpoint(config_.endpoint);
  request.set_first_thread_port(config_.first_thread_port);
  request.set_host_id(config_.host_id);
  request.set_thread_memory_limit_bytes(config_.thread_memory_limit_bytes);
  *request.mutable_software() = get_software_version();
  next_warning_time_ = environment_.runtime.get_time() + kWarningInterval;
  while (true) {
    auto response = co_await locator_.call_controller(kRegisterNode, request, kRegistrationTimeout);
    if (response || has_error(response, ErrorCode::kInvalidArgument)) co_return response;
    log_failure(response.error());
  }
}

void Membership::start_heartbeats(ReportFunction make_report, DirectivesFunction apply_directives) {
  ZS_CHECK(identity_.node_id != 0 && !heartbeats_.is_running());
  make_report_ = std::move(make_report);
  apply_directives_ = std::move(apply_directives);
  heartbeats_.start_heartbeats();
  if (config_.role == pb::NODE_ROLE_GATEWAY && config_.thread_index == 0) scope_.spawn(monitor_coordinator());
}

Task<Result<void>> Membership::leave_cluster(Duration timeout) {
  const TimePoint deadline = environment_.runtime.get_time() + timeout;
  is_departing_ = true;
  request_report();
  while (!may_exit_ && heartbeats_.is_running()) {
    if (environment_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "the controller did not confirm the departure within timeout={}s",
                           to_seconds(timeout));
    }
    co_await heartbeats_.get_response_condition().wait_until(environment_.runtime, deadline);
  }
  co_return {};
}

void Membership::handle_map_update(const pb::UpdateMapRequest& request) {
  contact_time_ = environment_.runtime.get_time();
  if (request.term() < controller_term_) return;
  const bool is_new_term = std::exchange(controller_term_, request.term()) < request.term();
  if (is_new_term) locator_.set_active_controller(request.controller_address());
  const Duration extension = heartbeats_.get_interval_extension();
  const Duration max_delay = is_new_term ? std::min(kMaxNewTermDelay, extension) : extension;
  if (is_new_term || is_departing_) heartbeats_.schedule_early_heartbeat(max_delay, max_delay);
  update_map();
  if (request.is_applied()) return;
  if (map_.has_gap_before(request.map())) {
    ZS_PROBE("membership.map_update_missed");
    // An overloaded controller causes gaps at every node, and further heartbeats would add to its load.
    if (!heartbeats_.awaits_response()) heartbeats_.schedule_early_heartbeat(kMaxUrgentHeartbeatDelay, extension);
  }
  const auto own_entry = map_.find_target_entry(identity_.node_id);
  update_map(request.map());
  // A target's directives change with its own entry.
  if (map_.find_target_entry(identity_.node_id) != own_entry)
    heartbeats_.schedule_early_heartbeat(max_delay, max_delay);
  pb::UpdateMapRequest applied;
  applied.set_cluster_id(request.cluster_id());
  applied.set_term(request.term());
  applied.set_controller_address(request.controller_address());
  applied.set_is_applied(true);
  heartbeats_.notify_threads(applied);
}

void Membership::update_map(const pb::MapDelta& delta) {
  const uint64_t change_count = map_.get_urgent_change_count();
  if (config_.group) {
    if (delta.has_version()) config_.group->apply_delta(delta);
    map_ = config_.group->get_map();
  } else if (delta.has_version()) {
    map_.apply_delta(delta);
  }
  if (map_.get_urgent_change_count() != change_count) changed_.notify_all();
}

Task<> Membership::fetch_map(pb::MapDelta delta) {
  Runtime& runtime = environment_.runtime;
  if (map_.get_change_count() > 0)
    co_await runtime.sleep_for(std::min(kMaxBroadcastDuration, heartbeats_.get_interval_extension()));
  update_map();
  ThreadGroup* group = config_.group.get();
  if (!map_.has_gap_before(delta) ||
      (group != nullptr &&
       !group->try_start_turn(ThreadGroup::Turn::kMapFetch, runtime.get_time(), runtime.get_time() + kMapFetchTimeout)))
    co_return;
  const absl::Cleanup end_turn = [group] {
    if (group != nullptr) group->end_turn(ThreadGroup::Turn::kMapFetch);
  };
  ZS_PROBE("membership.map_fetched");
  pb::FetchMapRequest request;
  *request.mutable_version() = map_.get_version();
  request.set_role(config_.role);
  const auto update = co_await locator_.call_controller(kFetchMap, request, kMapFetchTimeout);
  if (update && update->cluster_id() == identity_.cluster_id) handle_map_update(*update);
}

// A gateway that cannot write a root cannot take over a range.
Task<> Membership::monitor_coordinator() {
  while (true) {
    links_.test_link(kCoordinatorAddress);
    co_await environment_.runtime.sleep_for(kCoordinatorCheckInterval + 2 * heartbeats_.get_interval_extension());
  }
}

pb::HeartbeatRequest Membership::make_heartbeat(bool includes_report) {
  update_map();
  pb::HeartbeatRequest request;
  request.set_cluster_id(identity_.cluster_id);
  request.set_node_id(identity_.node_id);
  request.set_boot_id(identity_.boot_id);
  request.set_thread_index(config_.thread_index);
  request.set_incarnation(incarnation_);
  request.set_unix_time_ms(environment_.runtime.get_unix_time_ms());
  request.set_is_departing(is_departing_);
  request.set_lacks_coordinator(is_failing(links_.get_report(kCoordinatorAddress)));
  request.set_coordinator_revision(coordinator_revision_);
  *request.mutable_map_version() = map_.get_version();
  if (target_list_result_.version() != 0)
    *request.mutable_target_list_result() = std::exchange(target_list_result_, {});
  for (std::string& address : links_.list_failing_addresses()) request.add_unresponsive_addresses(std::move(address));
  if (includes_report) {
    *request.mutable_report() = make_report_();
    *request.mutable_software() = get_software_version();
    if (config_.role == pb::NODE_ROLE_GATEWAY)
      request.mutable_report()->set_stored_cluster_version(cluster_version_.number);
    for (const auto& address : request.report().late_owner_addresses()) links_.suspect_link(address);
    request.set_is_report_current(!request.report().has_topology_version() ||
                                  request.report().topology_version() == map_.get_topology_version());
  }
  return request;
}

void Membership::apply_response(const Result<pb::HeartbeatResponse>& result) {
  if (!result) {
    log_failure(result.error());
    is_removed_ |= has_error(result, ErrorCode::kNotFound);
    return;
  }
  const pb::HeartbeatResponse& response = *result;
  is_removed_ = false;
  next_warning_time_ = environment_.runtime.get_time() + kWarningInterval;
  contact_time_ = environment_.runtime.get_time();
  controller_term_ = response.term();
  if (identity_.cluster_id == 0) identity_.cluster_id = response.cluster_id();
  coordinator_revision_ = std::max(coordinator_revision_, response.coordinator_revision());
  may_exit_ = response.may_exit();
  record_versions(response.cluster_version(), response.announced_version());
  update_map(response.map());
  if (response.has_map() && map_.has_gap_before(response.map()) && fetch_scope_.empty())
    fetch_scope_.spawn(fetch_map(response.map()));
  if (halt_reason_ != response.halt_reason()) changed_.notify_all();
  halt_reason_ = response.halt_reason();
  for (const std::string& address : response.suspect_addresses()) links_.suspect_link(address);
  relay_address_ = response.relay_address();
  readiness_.record_response(response);
  if (response.has_target_list() && target_list_scope_.empty())
    target_list_scope_.spawn(store_target_list(response.target_list(), response.map().version().map_id()));

  pb::Directives directives = response.directives();
  if (!directives.has_space() && directives_.has_space()) *directives.mutable_space() = directives_.space();
  directives_ = std::move(directives);
  if (directives_.unix_time_ms() != 0) record_reference_time(directives_.unix_time_ms());
  if (apply_directives_) apply_directives_(directives_);
}

// Makes the call that did not arrive from the controller. If the result is lost, the controller sends the list again.
Task<> Membership::store_target_list(pb::TargetList list, uint64_t map_id) {
  pb::StoreTargetListRequest request;
  request.set_boot_id(config_.boot_id);
  *request.mutable_list() = std::move(list);
  RpcTransport& transport = environment_.transport;
  const auto reply =
      co_await call_rpc(transport, transport.get_address(), kStoreTargetList, request, kTargetListTimeout);
  target_list_result_.set_map_id(map_id);
  target_list_result_.set_version(request.list().version());
  target_list_result_.set_error_code(reply ? 0 : std::to_underlying(reply.error().code));
}

void Membership::record_versions(const pb::ClusterVersion& enabled, const pb::ClusterVersion& announced) {
  const ClusterVersion version = decode_cluster_version(enabled);
  announced_version_ = std::max({announced_version_, decode_cluster_version(announced), version});
  environment_.transport.require_peer_version(announced_version_.number);
  if (version.number <= cluster_version_.number) return;
  cluster_version_ = version;
  if (config_.group && is_feature_enabled(version, Feature::kProcessMembers)) heartbeats_.enable_rounds();
  changed_.notify_all();
}

void Membership::record_reference_time(int64_t unix_time_ms) {
  Runtime& runtime = environment_.runtime;
  runtime.reference_time.record_reading(unix_time_ms, runtime.get_time());
  const auto skew = (runtime.get_unix_time_ms() - unix_time_ms) * 1ms;
  skewed_reading_count_ = std::chrono::abs(skew) > kMaxClockSkew ? skewed_reading_count_ + 1 : 0;
  if (skewed_reading_count_ != kSkewWarningReadingCount) return;
  ZS_PROBE("host.clock_skewed");
  log_warning("the clock differs from the median of the targets' clocks by skew={}s", skew / 1s);
}

void Membership::log_failure(const Error& error) {
  if (environment_.runtime.get_time() < next_warning_time_) return;
  next_warning_time_ = environment_.runtime.get_time() + kWarningInterval;
  log_warning("no controller accepts node={} thread_index={}: {}", config_.name, config_.thread_index, error.message);
}

}  // namespace zonestore
