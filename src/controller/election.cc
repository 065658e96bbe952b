#include "controller/election.h"

#include <absl/strings/str_join.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "protocol/cluster_version.h"
#include "protocol/controller_methods.h"

namespace zonestore {

Task<> Election::win_election() {
  const std::string address = environment_.transport.get_address();
  const CoordinatorTransaction registration{
      .writes = {{kControllerKeyPrefix + config_.name, address},
                 {kControllerSoftwareKeyPrefix + config_.name, get_software_version().SerializeAsString()}}};
  co_await commit_with_retries(registration);
  // Counts polls rather than elapsed time, so that neither a pause nor an etcd outage expires the term.
  Duration unchanged_time{};
  for (;; co_await environment_.runtime.sleep_for(config_.renewal_interval)) {
    const auto entry = co_await environment_.coordinator.read_key(kLeaderKey);
    if (!entry) continue;
    if (entry->revision < record_revision_) {
      const auto revision = co_await environment_.coordinator.commit_transaction(registration);
      if (!revision) continue;
      co_await halt_if_regressed(highest_revision_, *revision);
      // The lost etcd's revision would halt the rebuilt cluster at this controller's next term.
      highest_revision_ = *revision;
    }
    observe_revision(entry->revision);
    const bool is_unchanged = std::exchange(record_revision_, entry->revision) == entry->revision;
    if (!record_.ParseFromString(entry->value)) record_.Clear();
    if (is_unchanged) {
      unchanged_time += config_.renewal_interval;
    } else {
      // A controller that stalls repeatedly renews its term between the stalls, but it misses probes too.
      const bool is_stalling = links_.get_report(record_.address()).is_failed();
      unchanged_time = is_stalling ? std::max(unchanged_time - config_.renewal_interval, Duration()) : Duration();
      if (record_.seeks_standby()) std::ignore = co_await environment_.coordinator.commit_transaction(registration);
    }
    const bool is_better_connected = !is_unchanged && takeover_.is_better_connected(record_);
    if (!is_better_connected && !co_await has_term_ended(record_, unchanged_time)) continue;
    if (is_better_connected) {
      ZS_PROBE("controller.takeover");
      log_warning("taking over from the controller at address={}, whose links fail to: {}", record_.address(),
                  absl::StrJoin(record_.links().failed_addresses(), ", "));
    }
    record_.clear_links();
    record_.clear_seeks_standby();
    record_.set_address(address);
    record_.set_term(record_.term() + 1);
    if (co_await write_record(/*starts_term=*/true)) break;
  }
  load_deadline_ = environment_.runtime.get_time() + config_.election_timeout;
  sampled_addresses_.clear();
  renewal_error_.clear();
  ZS_PROBE("controller.elected");
}

Task<bool> Election::has_term_ended(pb::LeaderRecord leader, Duration unchanged_time) {
  if (unchanged_time >= config_.election_timeout || leader.address().empty() ||
      leader.address() == environment_.transport.get_address())
    co_return true;
  if (unchanged_time < 2 * config_.renewal_interval) co_return false;
  links_.test_link(leader.address());
  co_return has_error(
      co_await call_rpc(environment_.transport, leader.address(), kProbeNode, {}, config_.renewal_interval / 4),
      ErrorCode::kUnreachable);
}

Task<> Election::renew_term() {
  while (true) {
    co_await environment_.runtime.sleep_for(config_.renewal_interval);
    const bool is_load_overdue = load_deadline_ && environment_.runtime.get_time() >= *load_deadline_;
    takeover_.store_links(record_, sampled_addresses_, is_load_overdue);
    const Result<void> renewal = co_await write_record();
    if (!has_error(renewal, ErrorCode::kConflict)) {
      renewal_error_ = renewal ? "" : renewal.error().message;
      continue;
    }
    // The conflicting write may be an earlier renewal whose outcome was unknown.
    const auto entry = co_await environment_.coordinator.read_key(kLeaderKey);
    if (!entry) continue;
    // If the leader key has not changed, kTermKey has.
    if (!is_own_term(*entry) || entry->revision == record_revision_) co_return;
    record_revision_ = entry->revision;
  }
}

CoordinatorTransaction::Comparison Election::make_term_comparison() const { return {kTermKey, term_revision_}; }

uint64_t Election::get_continuity_id() const {
  return environment_.runtime.get_time() < continuity_deadline_ ? continuity_id_ : 0;
}

Task<Result<CoordinatorEntry>> Election::verify_continuity() {
  const int64_t renewal_revision = record_revision_;
  Result<CoordinatorEntry> entry = co_await environment_.coordinator.read_key(kLeaderKey);
  if (!entry || entry->revision < renewal_revision || !is_own_term(*entry)) continuity_deadline_ = TimePoint::min();
  co_return entry;
}

bool Election::is_own_term(const CoordinatorEntry& entry) const {
  pb::LeaderRecord leader;
  return leader.ParseFromString(entry.value) && leader.term() == record_.term() &&
         leader.address() == record_.address();
}

Task<Result<void>> Election::write_record(bool starts_term) {
  const int64_t earlier_revision = highest_revision_;
  const TimePoint start_time = environment_.runtime.get_time();
  CoordinatorTransaction transaction{.comparisons = {{kLeaderKey, record_revision_}},
                                     .writes = {{kLeaderKey, record_.SerializeAsString()}}};
  if (starts_term) {
    transaction.writes.push_back({kTermKey, std::to_string(record_.term())});
  } else {
    transaction.comparisons.push_back(make_term_comparison());
  }
  const Result<int64_t> revision = co_await environment_.coordinator.commit_transaction(std::move(transaction));
  if (get_continuity_id() == 0) ++continuity_id_;
  continuity_deadline_ =
      revision.value_or(0) > earlier_revision ? start_time + config_.election_timeout : TimePoint::min();
  ZS_CO_ASSIGN(record_revision_, revision);
  if (starts_term) term_revision_ = record_revision_;
  observe_revision(record_revision_);
  co_await halt_if_regressed(earlier_revision, record_revision_);
  co_return {};
}

Task<> Election::halt_if_regressed(int64_t earlier_revision, int64_t written_revision) {
  if (written_revision > earlier_revision) co_return;
  ZS_PROBE("controller.revision_regressed");
  std::string reason = fmt::format("etcd went back from revision={} to revision={}: it was restored or replaced",
                                   earlier_revision, written_revision);
  log_error("halting the cluster: {}", reason);
  co_await commit_with_retries({.writes = {{kHaltKey, std::move(reason)}}});
}

Task<> Election::commit_with_retries(CoordinatorTransaction transaction) {
  while (true) {
    const auto revision = co_await environment_.coordinator.commit_transaction(transaction);
    if (revision) co_return;
    log_warning("cannot write key={}: {}", transaction.writes.front().key, revision.error().message);
    co_await environment_.runtime.sleep_for(config_.renewal_interval);
  }
}

}  // namespace zonestore
