#include "simulation/runner/test_harness.h"

#include "cluster/coordinator_keys.h"
#include "gateway/mutation_fence.h"
#include "simulation/checks/linearizability.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kTaskTimeout = 30min;

TestHarness::Problem find_status_problem(const Result<pb::ClusterStatus>& status) {
  if (!status) return status.error().message;
  const bool is_redundant = status->under_replicated_segments() + status->unreadable_segments() == 0;
  const bool has_stale_drive = std::ranges::any_of(status->nodes(), [](const auto& node) {
    return node.state() == "up" &&
           std::ranges::any_of(node.drives(), [](const auto& drive) { return drive.state() == "stale"; });
  });
  const bool has_discarded_writes =
      std::ranges::any_of(status->problems(), [](const auto& problem) { return problem.code() == "writes_discarded"; });
  if (is_redundant && !has_stale_drive && !has_discarded_writes && status->health() != "unavailable")
    return std::nullopt;
  std::string text = fmt::format("health={}", status->health());
  for (const auto& problem : status->problems()) text += "; " + problem.description();
  return text;
}

}  // namespace

TestHarness::TestHarness(uint64_t seed, const ClusterConfig& config, TraceLevel trace_level)
    : simulator(seed, trace_level),
      cluster(simulator, config),
      history(simulator),
      durability(cluster, history),
      client(cluster, history) {}

void TestHarness::run_task(Task<> task) {
  if (simulator.get_violation()) return;
  TaskScope scope;
  Process& process = cluster.get_client_process();
  process.deliver_input([&] { scope.spawn(std::move(task)); });
  if (!simulator.run_until([&] { return scope.empty(); }, kTaskTimeout)) {
    simulator.report_violation("a client task did not end");
    process.deliver_input([&] { scope.cancel_tasks(); });
  }
}

Task<> TestHarness::retry_until_success(std::string goal, Duration timeout, std::function<Task<Problem>()> attempt) {
  Process& process = cluster.get_client_process();
  const TimePoint deadline = process.get_time() + timeout;
  for (Duration delay = 50ms;; delay = std::min<Duration>(2 * delay, 1s)) {
    const bool is_last_attempt = process.get_time() >= deadline;
    const Problem problem = co_await attempt();
    if (!problem) co_return;
    if (is_last_attempt) {
      // Only the first violation is kept, and a lack of progress must not hide an earlier wrong answer.
      check_history(/*min_expiry_age=*/0s);
      simulator.report_violation(fmt::format("failed to {} within {}s: {}", goal, to_seconds(timeout), *problem));
      co_return;
    }
    co_await process.sleep_until(std::min(deadline, process.get_time() + delay));
  }
}

Task<Response> TestHarness::retry_until_definite(std::string goal, Duration timeout,
                                                 std::function<Task<Response>()> send) {
  Response response;
  co_await retry_until_success(std::move(goal), timeout, [&]() -> Task<Problem> {
    response = co_await send();
    const bool is_truncated = response.outcome == Outcome::kSucceeded && response.error;
    co_return response.is_definite() && !is_truncated ? Problem() : response.error.value_or(Error()).message;
  });
  co_return response;
}

Task<> TestHarness::create_bucket(std::string bucket) {
  co_await retry_until_definite("create a bucket", 10s,
                                [&] { return client.execute_bucket_request(bucket, RequestKind::kPut); });
}

Task<> TestHarness::wait_for_redundancy(Duration timeout) {
  // The status shows damage only after a scrub, for which half of the timeout suffices.
  const Duration scrub_deadline = simulator.get_time() + timeout / 2;
  return retry_until_success("restore three copies", timeout, [this, scrub_deadline]() -> Task<Problem> {
    const Problem problem = find_status_problem(co_await cluster.get_admin_client().get_status());
    co_return problem ? problem : durability.find_under_replicated_chunk(simulator.get_time() < scrub_deadline);
  });
}

Task<> TestHarness::wait_for_settled_replacements(Duration timeout) {
  return retry_until_success("settle the drive replacements", timeout, [this]() -> Task<Problem> {
    const auto entries = cluster.get_coordinator_store().read_prefix(kDriveReplacementsKey);
    co_return entries.empty() || entries.front().value.empty() ? Problem() : Problem("etcd still lists targets");
  });
}

Task<std::vector<std::pair<ObjectName, uint64_t>>> TestHarness::read_all_objects(Duration timeout) {
  std::vector<std::pair<ObjectName, uint64_t>> sizes;
  Semaphore concurrency(16);
  TaskScope scope;
  for (const auto& [key, operations] : history.get_keys()) {
    const size_t separator = key.find('/');
    ObjectName name{key.substr(0, separator), key.substr(separator + 1)};
    if (name.key.empty()) continue;
    scope.spawn([&, name = std::move(name)]() -> Task<> {
      const Semaphore::Permit permit = co_await concurrency.acquire();
      const Response response = co_await retry_until_definite(fmt::format("read {:.40}", name.key), timeout,
                                                              [&] { return client.get_object(name); });
      if (response.observation.size) sizes.emplace_back(name, *response.observation.size);
    });
  }
  co_await scope.join_tasks();
  co_return sizes;
}

void TestHarness::check_history(std::optional<Duration> min_expiry_age) {
  // An owner needs its clock to distinguish a delayed mutation from a recent one.
  const bool has_stopped_clock = std::ranges::any_of(
      cluster.get_nodes(Role::kGateway), [](const Node* node) { return node->process.was_clock_ever_stopped(); });
  for (const auto& [key, operations] : history.get_keys()) {
    if (simulator.get_violation()) return;
    const bool is_bucket = key.find('/') + 1 == key.size();  // etcd may apply a transaction at any time.
    const auto max_late_effect = has_stopped_clock || is_bucket ? std::nullopt : std::optional(kMaxMutationDelay);
    if (auto violation = find_linearizability_violation(operations, min_expiry_age, max_late_effect)) {
      simulator.report_violation(*std::move(violation));
    }
  }
}

Node& TestHarness::get_gateway(bool is_owner) {
  const std::string address = cluster.read_roots().at(0).owner().address();
  return **std::ranges::find_if(cluster.get_nodes(Role::kGateway), [&](const Node* node) {
    return address.starts_with(node->process.get_name() + ':') == is_owner;
  });
}

std::vector<Node*> TestHarness::locate_first_segment(const ObjectName& name) {
  const Result<pb::ObjectPlacement> placement = run_task(cluster.call_gateway<pb::ObjectPlacement>(
      [name](GatewayThread thread) { return thread.service.locate_object(name); }));
  std::vector<Node*> targets;
  for (const pb::ObjectPlacement::Replica& replica : placement.value().segments(0).replicas()) {
    targets.push_back(*std::ranges::find(cluster.get_nodes(Role::kTarget), replica.target(),
                                         [](const Node* node) { return node->process.get_name(); }));
  }
  return targets;
}

void disable_empty_zones(Node& target, size_t kept_count, size_t max_count) {
  SimulatedMedia& drive = target.drives.front();
  size_t empty_count = 0;
  for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
    if (drive.get_zone_table().get_zone_info(zone_id).state != ZoneState::kEmpty) continue;
    ++empty_count;
    if (empty_count > kept_count && empty_count - kept_count <= max_count)
      drive.force_zone_state(zone_id, ZoneState::kOffline);
  }
}

}  // namespace zonestore::simulation
