#include "controller/control_plane/control_plane_monitor.h"

#include <algorithm>

#include "cluster/coordinator_keys.h"
#include "controller/status_problem.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

using Problem = pb::ClusterStatus::Problem;

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckTimeout = 2s;
// A restart or an election is not a problem.
constexpr Duration kMinProblemDuration = 4s;
constexpr std::string_view kQuotaError = "database space exceeded";

}  // namespace

ControlPlaneMonitor::ControlPlaneMonitor(EventLoop& loop, NodeEnvironment environment,
                                         std::unique_ptr<EtcdClient> etcd_client)
    : environment_(environment),
      etcd_supervisor_(loop, std::move(etcd_client), [this](std::span<const EtcdMember> members, size_t index) {
        record_check(members[index].url, diagnose_etcd_member(members, index));
      }) {
  scope_.spawn(watch_controllers());
}

void ControlPlaneMonitor::add_problems(pb::ClusterStatus& status) const {
  for (const auto& [subject, finding] : findings_) {
    if (finding.last_check_time < finding.first_check_time + kMinProblemDuration) continue;
    if (finding.problem.code() == kEtcdOutdatedCode) {
      *status.add_problems() = finding.problem;
    } else {
      add_degrading_problem(status, finding.problem);
    }
  }
  for (Problem& problem : *status.mutable_problems()) {
    if (problem.code() == "etcd_unavailable" && problem.description().contains(kQuotaError)) {
      problem = make_etcd_full_problem(problem.description());
    }
  }
}

void ControlPlaneMonitor::record_check(const std::string& subject, std::optional<Problem> problem) {
  if (problem) {
    const TimePoint now = environment_.runtime.get_time();
    Finding& finding = findings_.try_emplace(subject, Finding{.first_check_time = now}).first->second;
    // A problem that follows a lasting etcd_outdated must last too.
    if (finding.problem.code() == kEtcdOutdatedCode && problem->code() != kEtcdOutdatedCode)
      finding.first_check_time = now;
    finding.problem = *std::move(problem);
    finding.last_check_time = now;
  } else {
    findings_.erase(subject);
  }
}

Task<> ControlPlaneMonitor::watch_controllers() {
  std::vector<CoordinatorEntry> entries;
  while (true) {
    entries = (co_await environment_.coordinator.read_prefix(kControllerKeyPrefix)).value_or(entries);
    std::erase_if(findings_, [&](const auto& finding) {
      return finding.first.starts_with(kControllerKeyPrefix) &&
             std::ranges::count(entries, finding.first, &CoordinatorEntry::key) == 0;
    });
    TaskScope checks;
    for (const CoordinatorEntry& entry : entries) checks.spawn(check_controller(entry));
    co_await checks.join_tasks();
    co_await environment_.runtime.sleep_for(kCheckInterval);
  }
}

Task<> ControlPlaneMonitor::check_controller(CoordinatorEntry entry) {
  const auto reply = co_await call_rpc(environment_.transport, entry.value, kProbeNode, {}, kCheckTimeout);
  std::optional<Problem> problem;
  if (!reply) {
    const std::string name = entry.key.substr(std::string_view(kControllerKeyPrefix).size());
    problem = make_problem("controller_down",
                           fmt::format("controller {} at {} is down: {}", name, entry.value, reply.error().message),
                           "Start it, or repair its network. If it will not return, remove it.");
  }
  record_check(entry.key, std::move(problem));
}

Task<std::optional<Problem>> detect_full_etcd(NodeEnvironment environment) {
  // etcd checks the quota before it evaluates the comparison, which cannot hold.
  CoordinatorTransaction probe{.comparisons = {{kClusterKey, INT64_MAX}}, .writes = {{kLeaderKey, ""}}};
  const Result<int64_t> result = co_await run_with_timeout(
      environment.runtime, kCheckInterval, environment.coordinator.commit_transaction(std::move(probe)));
  if (result || !result.error().message.contains(kQuotaError)) co_return std::nullopt;
  co_return make_etcd_full_problem("etcd is full and refuses writes, so no controller can be elected");
}

}  // namespace zonestore
