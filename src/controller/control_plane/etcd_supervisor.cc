#include "controller/control_plane/etcd_supervisor.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cluster/etcd_member_identity.h"

namespace zonestore {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kCallTimeout = 2s;
// etcd drops the proposals during a transfer, and the next leader may be no faster, for example in an overload. The
// interval between transfers therefore doubles until none has been needed for kStableLeaderDuration.
constexpr Duration kMinTransferInterval = 2s;
constexpr Duration kMaxTransferInterval = 10min;
constexpr Duration kStableLeaderDuration = 1min;
// It is also the least history that remains. A controller that loads the roots reads all pages at one revision.
constexpr Duration kCompactionInterval = 10s;

// Returns 0 if `metrics`, in the Prometheus text format, lack the series.
double find_metric(std::string_view metrics, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  if (!metrics.contains(prefix)) return 0;
  metrics.remove_prefix(metrics.find(prefix) + prefix.size());
  double value = 0;
  return absl::SimpleAtod(std::string(metrics.substr(0, metrics.find('\n'))), &value) ? value : 0;
}

double parse_quota_share(std::string_view metrics) {
  const double quota_bytes = find_metric(metrics, "etcd_server_quota_backend_bytes");
  return quota_bytes > 0 ? find_metric(metrics, "etcd_mvcc_db_total_size_in_bytes") / quota_bytes : 0;
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(EventLoop& loop, std::unique_ptr<EtcdClient> client, CheckCallback on_check)
    : loop_(loop), client_(std::move(client)), on_check_(std::move(on_check)) {
  for (const std::string& url : client_->get_endpoints()) {
    scope_.spawn(watch_member(members_.size()));
    scope_.spawn(compact_history(members_.size()));
    members_.push_back({.url = url});
  }
  scope_.spawn(replace_slow_leaders());
}

Task<> EtcdSupervisor::watch_member(size_t member_index) {
  while (true) {
    const TimePoint start_time = loop_.get_time();
    co_await check_member(member_index);
    on_check_(members_, member_index);
    checked_.notify_all();
    co_await loop_.sleep_for(std::max(start_time + kCheckInterval - loop_.get_time(), Duration()));
  }
}

Task<> EtcdSupervisor::check_member(size_t member_index) {
  EtcdMember& member = members_[member_index];
  const Result<std::string> body = co_await client_->call_member(member_index, kEtcdStatusPath, "{}", kCallTimeout);
  const std::string earlier_term = member.status.raft_term;
  member.error = body ? std::nullopt : std::optional(body.error().message);
  if (body) member.status = parse_etcd_status(*body);
  if (members_.size() == 1) co_return;
  // Unlike the status, which waits for the member's disk, /version measures only the link and this controller.
  if (!body || member.status.raft_term != earlier_term ||
      !co_await client_->call_member(member_index, "/version", "", kMaxPromptEtcdLatency)) {
    member.late_probes.reset();
    co_return;
  }
  const Result<std::string> reply = co_await client_->probe_member(member_index, kMaxPromptEtcdLatency);
  member.late_probes <<= 1;
  member.late_probes[0] = has_error(reply, ErrorCode::kTimeout);
}

Task<> EtcdSupervisor::replace_slow_leaders() {
  Duration interval{};
  TimePoint transfer_time;
  TimePoint slow_time;
  while (true) {
    co_await checked_.wait();
    const std::optional<EtcdLeaderTransfer> transfer = plan_etcd_leader_transfer(members_);
    if (!transfer) continue;
    if (std::exchange(slow_time, loop_.get_time()) + kStableLeaderDuration < loop_.get_time()) interval = {};
    if (loop_.get_time() < transfer_time + interval) continue;

    const EtcdMember& successor = members_[transfer->successor_index];
    const nlohmann::json request = {{"targetID", successor.status.member_id}};
    // It fails if another controller was earlier: only the leader accepts it.
    const Result<std::string> reply = co_await client_->call_member(
        transfer->leader_index, "/v3/maintenance/transfer-leadership", request.dump(), kCallTimeout);
    log_warning("etcd is slow, so its leader={} was asked to transfer the leadership to member={}: {}",
                members_[transfer->leader_index].url, successor.url, reply ? "done" : reply.error().message);
    transfer_time = loop_.get_time();
    interval = std::clamp(2 * interval, kMinTransferInterval, kMaxTransferInterval);
  }
}

Task<> EtcdSupervisor::compact_history(size_t member_index) {
  EtcdMember& member = members_[member_index];
  while (true) {
    while (member.error || member.status.revision.empty()) co_await checked_.wait();
    const nlohmann::json request = {{"revision", member.status.revision}};
    member.quota_share =
        parse_quota_share((co_await client_->call_member(member_index, "/metrics", "", kCallTimeout)).value_or(""));
    co_await loop_.sleep_for(kCompactionInterval);
    // It fails if another controller has compacted further.
    std::ignore = co_await client_->call_member(member_index, "/v3/kv/compaction", request.dump(), kCallTimeout);
  }
}

}  // namespace zonestore
