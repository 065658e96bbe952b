#include "simulation/checks/liveness_checker.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "cluster/coordinator_keys.h"
#include "protocol/keys.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// Promise P4. The status gets as long to notice a fault.
constexpr Duration kMaxPromisedWait = 10s;
// A request counts as failing after this wait, which is twice the longest timeout of a heartbeat.
constexpr Duration kFailingWait = 5s;
constexpr Duration kRequestPollInterval = 100ms;
constexpr Duration kStatusPollInterval = 1s;
// The model sets no bound after a power loss. This one is several times what scrubbing and repair take here.
constexpr Duration kRecoveryTimeout = 180s;

bool contains_name(std::string_view text, std::string_view name) {
  for (size_t offset = text.find(name); offset != std::string_view::npos; offset = text.find(name, offset + 1)) {
    if (offset + name.size() == text.size() || !absl::ascii_isdigit(text[offset + name.size()])) return true;
  }
  return false;
}

}  // namespace

LivenessChecker::LivenessChecker(SimulatedCluster& cluster, const ClusterConfig& config,
                                 const DurabilityChecker& durability, const LastingFaults& faults,
                                 const RetryingClient& client)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      durability_(durability),
      faults_(faults),
      client_(client),
      member_count_(std::max<size_t>(kReplicaCount, config.coding_policy.get_member_count())),
      scrub_interval_(config.target.scrub_interval) {
  cluster.get_client_process().deliver_input([this] {
    scope_.spawn(poll_requests());
    scope_.spawn(poll_status());
  });
}

void LivenessChecker::stop_polls() {
  cluster_.get_client_process().deliver_input([this] { scope_.cancel_tasks(); });
}

bool LivenessChecker::is_promised(RequestClass request_class) const {
  if (faults_.has_fault(FaultKind::kEtcdOutage)) return request_class != RequestClass::kWrite;
  if (faults_.count_usable_domains() >= kReplicaCount || request_class == RequestClass::kOldRead) return true;
  return request_class == RequestClass::kRecentRead && !has_restarted_gateway_ &&
         faults_.list_core_nodes(Role::kGateway).size() == cluster_.get_nodes(Role::kGateway).size();
}

Task<> LivenessChecker::poll_requests() {
  while (true) {
    co_await cluster_.get_client_process().sleep_for(kRequestPollInterval);
    for (const PendingRequest& request : client_.get_pending_requests()) {
      const Duration wait = client_.get_wait(request);
      if (wait <= std::max(longest_wait_, kMaxPromisedWait) || !is_promised(request.request_class)) continue;
      longest_wait_ = wait;
      record_violation("request_wait",
                       fmt::format("{} {} has waited {:.1f}s ({}); {}", request.operation, request.key,
                                   to_seconds(wait), request.last_error, format_range(request.key)),
                       /*replaces_earlier=*/true);
    }
  }
}

Task<> LivenessChecker::poll_status() {
  while (true) {
    co_await cluster_.get_client_process().sleep_for(kStatusPollInterval);
    const Duration request_time = simulator_.get_time();
    const bool was_core_complete = client_.is_core_complete();
    Result<pb::ClusterStatus> status = co_await cluster_.get_admin_client().get_status();
    const bool expects_status =
        was_core_complete && client_.is_core_complete() && !faults_.has_fault(FaultKind::kEtcdOutage);
    if (!status) {
      if (expects_status) record_violation("status_answer", status.error().message);
      continue;
    }
    const bool is_same_term = status->controller_term() == status_.controller_term();
    failover_count_ += status->failover_count() - (is_same_term ? status_.failover_count() : 0);
    status_ = *std::move(status);
    status_time_ = request_time;
    if (client_.is_core_complete()) {
      check_status();
    } else {
      problem_start_times_.clear();
    }
  }
}

bool LivenessChecker::has_failing_request() const {
  return std::ranges::any_of(client_.get_pending_requests(),
                             [&](const PendingRequest& request) { return client_.get_wait(request) >= kFailingWait; });
}

bool LivenessChecker::is_named_by_status(const Node& node) const {
  return std::ranges::any_of(status_.problems(), [&](const pb::ClusterStatus::Problem& problem) {
    return contains_name(problem.description(), node.process.get_name());
  });
}

// Disregards the copies on the unreadable drives of `targets`.
std::optional<std::string> LivenessChecker::find_missing_copy(const std::vector<Node*>& targets) const {
  std::set<const SimulatedMedia*> drives;
  for (const Node* target : targets) drives.merge(faults_.list_unreadable_drives(*target));
  if (drives.empty() && !faults_.has_fault(FaultKind::kDriveWipe)) return std::nullopt;
  return durability_.find_chunk_with_unusable_copy(drives);
}

void LivenessChecker::check_status() {
  const auto describe_if = [](bool is_violated, std::string description) {
    return is_violated ? std::optional(std::move(description)) : std::nullopt;
  };
  const bool is_ok = status_.health() == "ok";
  const bool is_failing = has_failing_request();
  check_persistence("status_ok", "request", 2 * kStatusPollInterval,
                    describe_if(is_ok && is_failing, "a request fails"));
  // Only the next scrub may notice the fault of an idle drive.
  const bool has_drive_fault = faults_.has_fault(FaultKind::kDriveHang) || faults_.has_fault(FaultKind::kDriveFailure);
  const Duration detection_timeout = kMaxPromisedWait + (has_drive_fault ? scrub_interval_ : 0s);
  check_persistence("status_ok", "copy", detection_timeout,
                    is_ok ? find_missing_copy(cluster_.get_nodes(Role::kTarget)) : std::nullopt);

  bool has_faulty_node = false;
  bool names_faulty_node = false;
  std::map<std::string, bool> lacks_name;
  for (const LastingFault* fault : faults_.list_faults()) {
    if (fault->node == nullptr || fault->kind == FaultKind::kDrain) continue;
    Node& node = *fault->node;
    const bool is_named = is_named_by_status(node);
    has_faulty_node = true;
    names_faulty_node |= is_named;
    if (node.role == Role::kController) continue;
    const bool has_stopped = is_stop_fault(fault->kind) && !fault->is_recurring();
    const auto has_unreadable_copy = [&] {
      return !faults_.list_unreadable_drives(node).empty() && find_missing_copy({&node}) && !find_missing_copy({});
    };
    lacks_name[node.process.get_name()] |= !is_named && (has_stopped || has_unreadable_copy());
  }
  for (const auto& [name, is_missing] : lacks_name) {
    check_persistence("status_names", name, detection_timeout,
                      describe_if(is_missing, fmt::format("no problem names {}", name)));
  }
  check_persistence("status_names", "request", kMaxPromisedWait - kFailingWait,
                    describe_if(is_failing && has_faulty_node && !names_faulty_node,
                                "a request fails, and no problem names a faulty node"));
}

void LivenessChecker::check_persistence(const std::string& check, const std::string& subject, Duration tolerance,
                                        const std::optional<std::string>& problem) {
  if (!problem) {
    problem_start_times_.erase({check, subject});
    return;
  }
  const Duration start_time = problem_start_times_.try_emplace({check, subject}, simulator_.get_time()).first->second;
  if (simulator_.get_time() - start_time >= tolerance) record_violation(check, *problem);
}

void LivenessChecker::observe_cluster(Duration duration) {
  const auto has_given_up = [&] { return longest_wait_ + (2 * kRequestPollInterval) >= RetryingClient::kMaxWait; };
  if (simulator_.run_until(has_given_up, duration / 2)) return;
  const uint64_t earlier_failover_count = failover_count_;
  const uint64_t earlier_term = status_.controller_term();
  const uint64_t earlier_recurrence_count = faults_.get_recurrence_count();
  if (simulator_.run_until(has_given_up, duration / 2) || simulator_.get_violation()) return;

  // A faulty node may be tried once more, and again each time that its fault has ended for a while.
  const uint64_t attempt_count = 1 + faults_.get_recurrence_count() - earlier_recurrence_count;
  const uint64_t failover_count = failover_count_ - earlier_failover_count;
  const uint64_t term_count = status_.controller_term() - earlier_term;
  if (failover_count > attempt_count * status_.ranges_size() || term_count > 2 * attempt_count) {
    record_violation("ownership",
                     fmt::format("in the last {}s, range_count={} had failover_count={}, and term_count={} began",
                                 to_seconds(duration / 2), status_.ranges_size(), failover_count, term_count));
  }
  if (faults_.count_usable_domains() < member_count_ || faults_.has_fault(FaultKind::kEtcdOutage)) return;
  if (const auto problem = find_missing_copy(cluster_.get_nodes(Role::kTarget))) record_violation("repair", *problem);
}

bool LivenessChecker::wait_until_healthy() {
  const Duration start_time = simulator_.get_time();
  std::optional<std::string> problem;
  while (!simulator_.get_violation() && simulator_.get_time() < start_time + kRecoveryTimeout) {
    simulator_.run_for(kStatusPollInterval);
    // The status cannot show a fault before the heartbeats have reported it.
    const bool is_ok = status_.health() == "ok" && status_time_ > start_time + 3s;
    problem = is_ok ? durability_.find_under_replicated_chunk() : "the health is not ok";
    if (!problem) return true;
  }
  record_violation("recovery", fmt::format("{}s after every fault has ended, {}", to_seconds(kRecoveryTimeout),
                                           problem.value_or("")));
  return false;
}

void LivenessChecker::record_violation(const std::string& check, const std::string& description,
                                       bool replaces_earlier) {
  const auto [violation, is_first] = violations_.try_emplace(check);
  if (!is_first && !replaces_earlier) return;
  violation->second =
      fmt::format("time={:.1f}s: {}; {}", to_seconds(simulator_.get_time()), description, format_status());
  violation_faults_ = faults_.format_faults();
  if (is_first) simulator_.write_trace(TraceLevel::kEvents, "violation of {} at {}", check, violation->second);
}

std::string LivenessChecker::format_range(const std::string& key) const {
  pb::Bucket bucket;
  std::ignore = bucket.ParseFromString(cluster_.get_coordinator_store().read_key(make_bucket_key(kMainBucket)).value);
  for (const pb::ClusterStatus::Range& range : status_.ranges()) {
    if (!contains_key(range.interval(), make_index_key(bucket.bucket_id(), key))) continue;
    const bool is_in_core = std::ranges::any_of(faults_.list_core_nodes(Role::kGateway), [&](const Node* gateway) {
      return gateway->process.get_name() == range.owner();
    });
    return fmt::format("range_id={:016x} state={} epoch={} owner={} ({})", range.range_id(), range.state(),
                       range.epoch(), range.owner(), is_in_core ? "core" : "faulty");
  }
  return "the status lists no range";
}

// The description of a range's problem says what it waits for.
std::string LivenessChecker::format_status() const {
  std::vector<std::string> problems;
  for (const pb::ClusterStatus::Problem& problem : status_.problems())
    problems.push_back(fmt::format("{}: {}", problem.code(), problem.description()));
  return fmt::format("health={} controller={} term={} failover_count={} problems=[{}]", status_.health(),
                     status_.controller_name(), status_.controller_term(), failover_count_, fmt::join(problems, " | "));
}

std::string LivenessChecker::format_violations() const {
  std::string text;
  for (const auto& [check, description] : violations_) text += fmt::format("  {}: {}\n", check, description);
  return text.empty() ? text : fmt::format("{}  faults: {}", text, violation_faults_);
}

}  // namespace zonestore::simulation
