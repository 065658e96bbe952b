#include "recovery/restore_check.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/probe.h"
#include "cluster/node_id.h"

namespace zonestore {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kManySilentTargetsTimeout = 5s;
// Most requests of a large cluster need a new connection. All at once, they would delay this gateway's heartbeats.
// Each failure domain has its own share, so that a silent one delays no other.
constexpr size_t kMaxConcurrentRequestCount = 64;
constexpr size_t kMinConcurrentRequestsPerDomain = 3;

using TargetsByDomain = std::map<std::string, std::set<uint32_t>>;

// Whether the target is down, and repair has replaced it, or an operator has declared it lost, drained it or left it
// out of a rebuild.
bool is_out_of_service(const TargetInfo& target) {
  return !target.is_up &&
         (target.is_evacuated || target.is_declared_lost || target.is_draining || is_unknown_node_name(target.name));
}

// Returns one target of each failure domain that is neither removed nor out of service.
std::vector<uint32_t> list_expected_targets(const ClusterView& view, const TargetsByDomain& targets) {
  std::vector<uint32_t> expected_ids;
  for (const auto& [domain, target_ids] : targets) {
    const auto expected = std::ranges::find_if(target_ids, [&](uint32_t target_id) {
      const TargetInfo* target = view.find_target(target_id);
      return target != nullptr && !is_out_of_service(*target);
    });
    if (expected != target_ids.end()) expected_ids.push_back(*expected);
  }
  return expected_ids;
}

bool has_timed_out(SegmentServices& services, const TargetsByDomain& silent_targets, Duration elapsed) {
  size_t silent_count = 0;
  bool are_all_suspected = true;
  for (const auto& [domain, target_ids] : silent_targets) {
    silent_count += target_ids.size();
    are_all_suspected &=
        std::ranges::all_of(target_ids, [&](uint32_t id) { return services.targets.is_suspected(id); });
  }
  const bool are_few = silent_count * 4 <= services.view.get_targets().size();
  return elapsed >= kManySilentTargetsTimeout || (are_few && (are_all_suspected || elapsed >= kRequestTimeout));
}

}  // namespace

Task<ZoneEvidence> collect_zone_evidence(SegmentServices& services, const pb::RangeRoot& root,
                                         std::vector<uint32_t>& awaited_target_ids) {
  while (services.view.get_targets().empty()) co_await services.view.get_change_condition().wait();
  if (root.verified_epoch() == root.epoch()) co_return {};
  ZS_PROBE("recovery.restore_check_started");
  pb::GetRootSequenceRequest request;
  *request.mutable_interval() = root.interval();
  request.set_min_manifest_epoch(std::max(root.recovered_epoch(), root.checked_epoch()));
  ZoneEvidence evidence;
  bool has_running_witness = false;
  TargetsByDomain silent_targets;
  Condition domain_answered;
  std::map<std::string, Semaphore> request_slots;  // By failure domain.
  std::set<std::string>
      failing_domains;  // Their remaining targets may each take kRequestTimeout, so all are asked at once.
  size_t queued_request_count = services.view.get_targets().size();
  TimePoint last_request_time;

  const auto ask_target = [&](uint32_t target_id, std::string domain) -> Task<> {
    Semaphore::Permit slot = co_await request_slots.at(domain).acquire();
    --queued_request_count;
    last_request_time = services.runtime.get_time();
    if (services.targets.is_suspected(target_id) || failing_domains.contains(domain)) slot.reset();
    while (true) {
      if (const auto reply =
              co_await services.targets.call_target(target_id, kGetRootSequence, request, kRequestTimeout)) {
        evidence.root_sequence = std::max(evidence.root_sequence, reply->message.root_sequence());
        evidence.checkpoint_lsn = std::max(evidence.checkpoint_lsn, reply->message.checkpoint_lsn());
        has_running_witness |= reply->message.has_replica_of_this_boot();
        break;
      }
      if (std::exchange(slot, {})) failing_domains.insert(domain);
      co_await services.runtime.sleep_for(200ms);
    }
    silent_targets[domain].erase(target_id);
    if (!silent_targets[domain].empty()) co_return;
    silent_targets.erase(domain);
    domain_answered.notify_all();
  };
  for (const auto& [target_id, target] : services.view.get_targets())
    silent_targets[target.failure_domain].insert(target_id);
  const size_t slot_count =
      std::max(kMinConcurrentRequestsPerDomain, kMaxConcurrentRequestCount / silent_targets.size());
  TaskScope scope;
  // Ranges that open together start at different targets.
  const auto& targets = services.view.get_targets();
  auto target = std::next(targets.begin(), static_cast<ptrdiff_t>(root.range_id() % targets.size()));
  for (size_t count = 0; count < targets.size(); ++count) {
    request_slots.try_emplace(target->second.failure_domain, slot_count);
    scope.spawn(ask_target(target->first, target->second.failure_domain));
    if (++target == targets.end()) target = targets.begin();
  }

  while (silent_targets.size() >= kReplicaCount) {
    co_await domain_answered.wait_for(services.runtime, 50ms);
    if (queued_request_count > 0 ||
        !has_timed_out(services, silent_targets, services.runtime.get_time() - last_request_time))
      continue;
    awaited_target_ids = list_expected_targets(services.view, silent_targets);
    if (has_running_witness || awaited_target_ids.size() < kReplicaCount) break;
    ZS_PROBE("recovery.restore_check_blocked");
  }
  awaited_target_ids.clear();
  co_return evidence;
}

Task<> wait_for_failure_domains(SegmentServices& services) {
  while (true) {
    std::set<std::string> domains;
    for (const auto& [target_id, target] : services.view.get_targets()) {
      if (target.is_up) domains.insert(target.failure_domain);
    }
    if (domains.size() >= kReplicaCount) co_return;
    co_await services.view.get_change_condition().wait();
  }
}

}  // namespace zonestore
