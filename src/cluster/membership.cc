#include "cluster/membership.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/call_relay.h"
#include "cluster/coordinator_keys.h"
#include "cluster/jitter.h"
#include "cluster/node_id.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr Duration kRegistrationTimeout = 2s;
constexpr Duration kHeartbeatTimeout = 1500ms;
constexpr Duration kTargetListTimeout = 1s;
constexpr Duration kMinHeartbeatInterval = 5ms;
// A thread that misses it sends its heartbeat by itself.
constexpr Duration kCollectionTimeout = 50ms;
// The thread that sent the last heartbeat is this much earlier than the others, and so remains the sender. After a slow
// round trip it is this much later, because its own delay would count as that of every thread.
constexpr Duration kSenderLead = 10ms;
constexpr Duration kMaxSenderRoundTrip = 5ms;
constexpr Duration kGroupPollInterval = 5ms;
constexpr Duration kMinReportInterval = 150ms;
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
      interval_(kHeartbeatTimeout),
      locator_(environment, config_.group.get()),
      links_(environment,
             {.on_failure = [this] { schedule_early_heartbeat(kMaxUrgentHeartbeatDelay, kMinLinkReportInterval); },
              .on_reply = [this](const pb::ProbeNodeResponse& reply) { readiness_.record_probe_response(reply); }}),
      readiness_(environment, map_, links_, config_.role, compute_node_id(config_.name), config_.group.get(),
                 config_.thread_index),
      map_relay_(environment.transport) {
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
  if (!config_.group) return;
  dispatcher.register_handler(kCollectHeartbeat, std::bind_front(&Membership::answer_collection, this));
  dispatcher.register_handler(kShareResponse, [this](const pb::ShareResponseRequest& request) {
    apply_shared_response(request);
    return Result<pb::ShareResponseResponse>();
  });
}

template <typename Request, typename Response>
void Membership::notify_thread(uint32_t thread_index, RpcMethod<Request, Response> method, const Request& request) {
  const auto discard_reply = [](Task<Result<WithPayload<Response>>> call) -> Task<> { co_await call; };
  notification_scope_.start_task(discard_reply(
      call_rpc(environment_.transport, thread_addresses_[thread_index], method, request, kHeartbeatTimeout)));
}

bool Membership::is_process_member() const {
  return thread_addresses_.size() > 1 && is_feature_enabled(cluster_version_, Feature::kProcessMembers);
}

pb::ProbeNodeResponse Membership::answer_probe(const pb::ProbeNodeRequest& request) {
  if (!request.controller_address().empty() && request.term() >= controller_term_) {
    controller_term_ = request.term();
    locator_.set_active_controller(request.controller_address());
    request_report();
  }
  pb::ProbeNodeResponse response;
  response.set_boot_id(config_.boot_id);
  response.set_calls_controller(identity_.node_id == 0 || !scope_.empty());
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
  thread_addresses_ = group.get_addresses();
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
  request.mutable_thread_addresses()->Add(thread_addresses_.begin(), thread_addresses_.end());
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
  ZS_CHECK(identity_.node_id != 0 && scope_.empty());
  make_report_ = std::move(make_report);
  apply_directives_ = std::move(apply_directives);
  scope_.spawn(supervise_heartbeats());
  if (config_.role == pb::NODE_ROLE_GATEWAY && config_.thread_index == 0) scope_.spawn(monitor_coordinator());
}

void Membership::request_report() {
  next_report_time_ = {};
  request_heartbeat();
}

Task<Result<void>> Membership::leave_cluster(Duration timeout) {
  const TimePoint deadline = environment_.runtime.get_time() + timeout;
  is_departing_ = true;
  request_report();
  while (!may_exit_ && !scope_.empty()) {
    if (environment_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "the controller did not confirm the departure within timeout={}s",
                           to_seconds(timeout));
    }
    co_await response_received_.wait_until(environment_.runtime, deadline);
  }
  co_return {};
}

void Membership::request_heartbeat() {
  is_heartbeat_requested_ = true;
  heartbeat_requested_.notify_all();
}

void Membership::schedule_early_heartbeat(Duration max_delay, Duration min_interval) {
  const Duration delay = draw_jitter(environment_.runtime, std::min(max_delay, interval_extension_));
  const TimePoint send_time = std::max(environment_.runtime.get_time() + delay,
                                       last_early_heartbeat_time_ + std::min(min_interval, interval_extension_));
  if (!early_heartbeat_scope_.empty() && early_heartbeat_time_ <= send_time + max_delay) return;
  early_heartbeat_time_ = send_time;
  early_heartbeat_scope_.cancel_tasks();
  early_heartbeat_scope_.spawn([this, send_time]() -> Task<> {
    co_await environment_.runtime.sleep_until(send_time);
    last_early_heartbeat_time_ = send_time;
    request_heartbeat();
  });
}

void Membership::handle_map_update(const pb::UpdateMapRequest& request) {
  contact_time_ = environment_.runtime.get_time();
  if (request.term() < controller_term_) return;
  const bool is_new_term = std::exchange(controller_term_, request.term()) < request.term();
  if (is_new_term) locator_.set_active_controller(request.controller_address());
  // A target's directives change with its own entry.
  pb::MapEntries list;
  const bool has_own_entry = config_.role == pb::NODE_ROLE_TARGET && list.ParseFromString(request.map().entries()) &&
                             std::ranges::any_of(list.entries(), [&](const pb::MapEntry& entry) {
                               return entry.target().target_id() == identity_.node_id;
                             });
  const Duration max_delay = is_new_term ? std::min(kMaxNewTermDelay, interval_extension_) : interval_extension_;
  if (is_new_term || has_own_entry || is_departing_) schedule_early_heartbeat(max_delay, max_delay);
  update_map();
  if (request.is_applied()) return;
  if (map_.has_gap_before(request.map())) {
    ZS_PROBE("membership.map_update_missed");
    schedule_early_heartbeat(kMaxUrgentHeartbeatDelay, interval_extension_);
  }
  update_map(request.map());
  if (!is_process_member()) return;
  pb::UpdateMapRequest applied;
  applied.set_cluster_id(request.cluster_id());
  applied.set_term(request.term());
  applied.set_controller_address(request.controller_address());
  applied.set_is_applied(true);
  for (uint32_t index = 0; index < thread_addresses_.size(); ++index) {
    if (index != config_.thread_index) notify_thread(index, kUpdateMap, applied);
  }
}

void Membership::update_map(const pb::MapDelta& delta) {
  const uint64_t change_count = map_.get_urgent_change_count();
  if (thread_addresses_.size() > 1) {
    if (delta.has_version()) config_.group->apply_delta(delta);
    map_ = config_.group->get_map();
  } else if (delta.has_version()) {
    map_.apply_delta(delta);
  }
  if (map_.get_urgent_change_count() != change_count) changed_.notify_all();
}

// An early heartbeat cancels the pending one, which may be lost or addressed to a replaced controller.
Task<> Membership::supervise_heartbeats() {
  // The first heartbeat fetches the whole map, so it waits until every thread can take part.
  is_follower_ = is_process_member() && config_.thread_index != 0;
  if (is_follower_) last_heartbeat_time_ = environment_.runtime.get_time();
  if (is_process_member() && !is_follower_) co_await environment_.runtime.sleep_for(2 * kGroupPollInterval);
  for (bool is_due = !is_follower_;; is_due = true) {
    const uint64_t first_sequence = heartbeat_sequence_ + (is_due ? 1 : 0);
    TaskScope sender;
    sender.spawn(send_heartbeats(is_due));
    do {
      co_await heartbeat_requested_.wait();
      // Cancelling every heartbeat before its reply arrives would starve the map.
      const bool follows_cancellation = heartbeat_sequence_ <= first_sequence;
      co_await environment_.runtime.sleep_until(last_heartbeat_time_ +
                                                (follows_cancellation ? 10 : 1) * kMinHeartbeatInterval);
    } while (!is_heartbeat_requested_ || is_collecting_);
  }
}

Task<> Membership::send_heartbeats(bool is_due) {
  const auto get_due_time = [this] {
    if (has_lost_heartbeat_ && !is_follower_) return last_heartbeat_time_ + kMinHeartbeatInterval;
    if (is_follower_ || !is_process_member()) return last_heartbeat_time_ + interval_;
    return last_heartbeat_time_ + interval_ + (round_trip_time_ > kMaxSenderRoundTrip ? kSenderLead : -kSenderLead);
  };
  for (;; is_due = environment_.runtime.get_time() >= get_due_time()) {
    if (is_due) co_await send_heartbeat();
    // A shared reply may shorten the interval.
    co_await response_received_.wait_until(environment_.runtime, get_due_time());
  }
}

Task<> Membership::send_heartbeat() {
  const std::optional<pb::HeartbeatRequest> request = co_await collect_heartbeats();
  if (!request) co_return;
  const TimePoint send_time = environment_.runtime.get_time();
  const auto response = co_await locator_.call_controller(kHeartbeat, *request, kHeartbeatTimeout);
  has_lost_heartbeat_ = !response;
  if (response) {
    apply_response(*response, send_time);
  } else {
    next_report_time_ = {};
    log_failure(response.error());
    if (!has_error(response, ErrorCode::kNotFound)) co_return;
    is_removed_ = true;
  }
  share_response(*request, response, send_time);
}

Task<std::optional<pb::HeartbeatRequest>> Membership::collect_heartbeats() {
  if (!is_process_member()) co_return make_heartbeat();
  Runtime& runtime = environment_.runtime;
  ThreadGroup& group = *config_.group;
  const TimePoint start_time = runtime.get_time();
  is_collecting_ = true;
  const absl::Cleanup end_collection = [this] { is_collecting_ = false; };
  std::vector<Task<Result<WithPayload<pb::HeartbeatRequest>>>> calls;
  std::vector<uint32_t> thread_indexes;
  if (group.try_start_round(known_round_, start_time)) {
    pb::CollectHeartbeatRequest collection;
    collection.set_needs_report(has_lost_heartbeat_);
    for (uint32_t index = 0; index < thread_addresses_.size(); ++index) {
      if (index == config_.thread_index || group.is_late(index)) continue;
      thread_indexes.push_back(index);
      calls.push_back(call_rpc(environment_.transport, thread_addresses_[index], kCollectHeartbeat, collection,
                               kCollectionTimeout));
    }
  } else if (!group.is_late(config_.thread_index)) {
    const uint64_t sequence = heartbeat_sequence_;
    co_await collected_.wait_for(runtime, kCollectionTimeout);
    if (heartbeat_sequence_ != sequence) co_return std::nullopt;
  }
  auto replies = co_await when_all(std::move(calls));
  pb::HeartbeatRequest request = make_heartbeat();
  last_heartbeat_time_ = start_time;  // A slow thread must not make the others late.
  is_follower_ = false;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]) *request.add_other_threads() = std::move(replies[index]->message);
    if (!has_error(replies[index], ErrorCode::kTimeout)) continue;
    ZS_PROBE("membership.thread_late");
    group.set_late(thread_indexes[index], true);
  }
  co_return request;
}

Result<pb::HeartbeatRequest> Membership::answer_collection(const pb::CollectHeartbeatRequest& request) {
  if (scope_.empty()) return make_error(ErrorCode::kUnavailable, "the thread has not registered");
  if (request.needs_report()) next_report_time_ = {};
  is_follower_ = true;
  collected_.notify_all();
  pb::HeartbeatRequest heartbeat = make_heartbeat();
  last_heartbeat_time_ = config_.group->get_round_time();
  return heartbeat;
}

void Membership::share_response(const pb::HeartbeatRequest& request, const Result<pb::HeartbeatResponse>& response,
                                TimePoint send_time) {
  if (request.other_threads().empty()) return;
  pb::ShareResponseRequest shared;
  if (response) *shared.mutable_response() = *response;
  if (response) shared.mutable_response()->clear_map();
  shared.set_controller_address(locator_.get_active_controller());
  shared.set_send_time_ns(send_time.time_since_epoch() / 1ns);
  for (const pb::HeartbeatRequest& other : request.other_threads()) {
    if (response) shared.mutable_response()->set_may_exit(response->may_exit() && other.is_departing());
    notify_thread(other.thread_index(), kShareResponse, shared);
  }
}

void Membership::apply_shared_response(const pb::ShareResponseRequest& request) {
  if (!request.has_response()) {
    is_removed_ = true;
    return;
  }
  locator_.set_active_controller(request.controller_address());
  has_lost_heartbeat_ = false;
  apply_response(request.response(), TimePoint(request.send_time_ns() * 1ns));
}

// A gateway that cannot write a root cannot take over a range.
Task<> Membership::monitor_coordinator() {
  while (true) {
    links_.test_link(kCoordinatorAddress);
    co_await environment_.runtime.sleep_for(kCoordinatorCheckInterval + 2 * interval_extension_);
  }
}

pb::HeartbeatRequest Membership::make_heartbeat() {
  last_heartbeat_time_ = environment_.runtime.get_time();
  is_heartbeat_requested_ = false;
  early_heartbeat_scope_.cancel_tasks();
  update_map();
  if (config_.group) {
    known_round_ = config_.group->get_round();
    config_.group->set_late(config_.thread_index, false);
  }
  pb::HeartbeatRequest request;
  request.set_cluster_id(identity_.cluster_id);
  request.set_node_id(identity_.node_id);
  request.set_boot_id(identity_.boot_id);
  request.set_thread_index(config_.thread_index);
  request.set_sequence(++heartbeat_sequence_);
  request.set_incarnation(incarnation_);
  request.set_unix_time_ms(environment_.runtime.get_unix_time_ms());
  request.set_is_departing(is_departing_);
  request.set_lacks_coordinator(is_failing(links_.get_report(kCoordinatorAddress)));
  request.set_coordinator_revision(coordinator_revision_);
  request.set_round_trip_us(std::min(std::exchange(round_trip_time_, {}), kHeartbeatTimeout) / 1us);
  *request.mutable_map_version() = map_.get_version();
  if (target_list_result_.version() != 0)
    *request.mutable_target_list_result() = std::exchange(target_list_result_, {});
  for (std::string& address : links_.list_failing_addresses()) request.add_unresponsive_addresses(std::move(address));
  if (last_heartbeat_time_ >= next_report_time_) {
    next_report_time_ = last_heartbeat_time_ + kMinReportInterval;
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

void Membership::apply_response(const pb::HeartbeatResponse& response, TimePoint send_time) {
  round_trip_time_ = environment_.runtime.get_time() - send_time;
  interval_ = std::max<Duration>(kMinHeartbeatInterval, response.interval_ms() * 1ms);
  is_removed_ = false;
  next_warning_time_ = environment_.runtime.get_time() + kWarningInterval;
  contact_time_ = environment_.runtime.get_time();
  controller_term_ = response.term();
  if (identity_.cluster_id == 0) identity_.cluster_id = response.cluster_id();
  coordinator_revision_ = std::max(coordinator_revision_, response.coordinator_revision());
  may_exit_ = response.may_exit();
  interval_extension_ = response.interval_extension_ms() * 1ms;
  locator_.set_retry_delay_extension(2 * interval_extension_);
  record_versions(response.cluster_version(), response.announced_version());
  update_map(response.map());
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
  response_received_.notify_all();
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
