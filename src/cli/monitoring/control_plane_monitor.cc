#include "cli/monitoring/control_plane_monitor.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "cluster/coordinator_keys.h"
#include "cluster/etcd_member_identity.h"
#include "http/client.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

using Problem = pb::ClusterStatus::Problem;

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckTimeout = 2s;
// A restart or an election is not a problem.
constexpr int kMinFailedCheckCount = 5;
constexpr Duration kCompactionInterval = 10s;
constexpr double kMaxQuotaShare = 0.8;
constexpr std::string_view kQuotaError = "database space exceeded";

Problem make_problem(std::string code, std::string description, std::string remedy) {
  Problem problem;
  problem.set_code(std::move(code));
  problem.set_description(std::move(description));
  problem.set_remedy(std::move(remedy));
  return problem;
}

Problem make_etcd_full_problem(std::string description) {
  return make_problem(
      "etcd_full", std::move(description),
      "Run `etcdctl defrag --cluster`, then `etcdctl alarm disarm`. If it recurs, remove other programs' "
      "keys, or raise --quota-backend-bytes.");
}

// POSTs `body`, or sends a GET if it is empty.
Task<Result<std::string>> call_member(EventLoop& loop, HttpClient& client, std::string path, std::string body) {
  HttpClientRequest request{.method = body.empty() ? "GET" : "POST", .target = path, .body = Buffer::copy_from(body)};
  ZS_CO_ASSIGN(const auto response,
               co_await run_with_timeout(loop, kCheckTimeout, client.send_request(std::move(request))));
  if (response.head.status == 200) co_return response.body.to_string();
  co_return make_error(ErrorCode::kUnavailable, "path={} has status={}", path, response.head.status);
}

// Returns 0 if `metrics`, in the Prometheus text format, lack the series.
double find_metric(std::string_view metrics, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  if (!metrics.contains(prefix)) return 0;
  metrics.remove_prefix(metrics.find(prefix) + prefix.size());
  double value = 0;
  return absl::SimpleAtod(std::string(metrics.substr(0, metrics.find('\n'))), &value) ? value : 0;
}

std::optional<Problem> diagnose_member(const std::string& url, const Result<std::string>& status, double quota_share,
                                       bool is_separate) {
  if (!status || status->contains("no leader")) {
    return make_problem(
        "etcd_member_down",
        fmt::format("etcd member {} is down: {}", url, status ? "it has no leader" : status.error().message),
        "Start it or repair its network. If it was replaced, update etcd_endpoints.");
  }
  if (is_separate) {
    return make_problem(
        "etcd_member_down", fmt::format("etcd member {} is not in the same etcd cluster as most of the others", url),
        "If it was reinstalled, stop it, erase its data directory, and start it with the "
        "ETCD_INITIAL_CLUSTER lines that `etcdctl member add` prints. Otherwise correct etcd_endpoints.");
  }
  if (const auto fields = nlohmann::json::parse(*status, nullptr, /*allow_exceptions=*/false);
      fields.contains("isLearner") && fields["isLearner"] == true) {
    return make_problem("etcd_member_down", fmt::format("etcd member {} is a learner, which does not vote", url),
                        "Run `etcdctl member promote` with its id.");
  }
  if (status->contains("NOSPACE"))
    return make_etcd_full_problem(fmt::format("etcd member {} is full and refuses writes", url));
  if (quota_share <= kMaxQuotaShare) return std::nullopt;
  return make_etcd_full_problem(fmt::format("etcd member {} uses {:.0f}% of its quota", url, 100 * quota_share));
}

}  // namespace

ControlPlaneMonitor::ControlPlaneMonitor(EventLoop& loop, const ClusterConnection& connection, const Settings& settings)
    : loop_(loop), environment_(connection.get_environment()), etcd_cluster_ids_(settings.etcd_endpoints.size()) {
  scope_.spawn(watch_controllers());
  for (size_t index = 0; const std::string& url : settings.etcd_endpoints)
    scope_.spawn(watch_etcd_member(index++, url, connection.get_tls()));
}

void ControlPlaneMonitor::add_problems(pb::ClusterStatus& status) const {
  for (const auto& [subject, finding] : findings_) {
    if (finding.check_count < kMinFailedCheckCount) continue;
    *status.add_problems() = finding.problem;
    if (status.health() == "ok") status.set_health("degraded");
  }
  for (Problem& problem : *status.mutable_problems()) {
    if (problem.code() == "etcd_unavailable" && problem.description().contains(kQuotaError)) {
      problem = make_etcd_full_problem(problem.description());
    }
  }
}

void ControlPlaneMonitor::record_check(const std::string& subject, std::optional<Problem> problem) {
  if (problem) {
    Finding& finding = findings_[subject];
    finding = {*std::move(problem), finding.check_count + 1};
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
    co_await loop_.sleep_for(kCheckInterval);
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

Task<> ControlPlaneMonitor::watch_etcd_member(size_t member_index, std::string url, std::shared_ptr<TlsContext> tls) {
  const HttpEndpoint endpoint = parse_http_endpoint(url).value();
  const auto client =
      HttpClient::create(loop_, {.address = endpoint.address, .tls = endpoint.is_https ? tls : nullptr});
  TimePoint compaction_time;
  nlohmann::json earlier_revision;
  double quota_share = 0;
  while (true) {
    const Result<std::string> status = co_await call_member(loop_, *client, kEtcdStatusPath, "{}");
    etcd_cluster_ids_[member_index] = parse_etcd_cluster_id(status.value_or(""));
    if (status && (loop_.get_time() >= compaction_time || quota_share > kMaxQuotaShare)) {
      compaction_time = loop_.get_time() + kCompactionInterval;
      // It fails if another controller has compacted further.
      const nlohmann::json request = {{"revision", earlier_revision}};
      if (!earlier_revision.is_null())
        std::ignore = co_await call_member(loop_, *client, "/v3/kv/compaction", request.dump());
      const auto fields = nlohmann::json::parse(*status, nullptr, /*allow_exceptions=*/false);
      const nlohmann::json::json_pointer revision_path("/header/revision");
      earlier_revision = fields.contains(revision_path) ? fields[revision_path] : nlohmann::json();
      const std::string metrics = (co_await call_member(loop_, *client, "/metrics", "")).value_or("");
      const double quota_bytes = find_metric(metrics, "etcd_server_quota_backend_bytes");
      quota_share = quota_bytes > 0 ? find_metric(metrics, "etcd_mvcc_db_total_size_in_bytes") / quota_bytes : 0;
    }
    record_check(url,
                 diagnose_member(url, status, quota_share, is_separate_etcd_member(etcd_cluster_ids_, member_index)));
    co_await loop_.sleep_for(kCheckInterval);
  }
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
