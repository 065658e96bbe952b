#include "range/restore_check.h"

#include <algorithm>
#include <map>
#include <set>

namespace zonestore {
namespace {

constexpr Duration kRequestTimeout = 1s;
// With a large share of the targets silent the cluster is probably starting, as it is after a restore.
constexpr Duration kStartupTimeout = 5s;

}  // namespace

Task<uint64_t> find_highest_root_sequence(SegmentServices& services, pb::KeyInterval interval) {
  while (services.view.get_targets().empty()) co_await services.view.get_change_condition().wait();
  pb::GetRootSequenceRequest request;
  *request.mutable_interval() = std::move(interval);
  uint64_t highest_sequence = 0;
  std::map<std::string, std::set<uint32_t>> silent_targets;  // By failure domain.
  Condition domain_answered;

  const auto ask_target = [&](uint32_t target_id, std::string domain) -> Task<> {
    while (true) {
      if (const auto reply =
              co_await services.targets.call_target(target_id, kGetRootSequence, request, kRequestTimeout)) {
        highest_sequence = std::max(highest_sequence, reply->message.root_sequence());
        break;
      }
      co_await services.runtime.sleep_for(200ms);
    }
    silent_targets[domain].erase(target_id);
    if (!silent_targets[domain].empty()) co_return;
    silent_targets.erase(domain);
    domain_answered.notify_all();
  };
  TaskScope scope;
  const size_t target_count = services.view.get_targets().size();
  for (const auto& [target_id, target] : services.view.get_targets()) {
    silent_targets[target.failure_domain].insert(target_id);
    scope.spawn(ask_target(target_id, target.failure_domain));
  }

  const TimePoint start_time = services.runtime.get_time();
  while (silent_targets.size() >= kReplicaCount) {
    co_await domain_answered.wait_for(services.runtime, 50ms);
    const Duration elapsed = services.runtime.get_time() - start_time;
    size_t silent_count = 0;
    bool are_all_suspected = true;
    for (const auto& [domain, target_ids] : silent_targets) {
      silent_count += target_ids.size();
      are_all_suspected &=
          std::ranges::all_of(target_ids, [&](uint32_t id) { return services.targets.is_suspected(id); });
    }
    const bool are_few = silent_count * 4 <= target_count;
    if (elapsed >= kStartupTimeout || (are_few && (are_all_suspected || elapsed >= kRequestTimeout))) break;
  }
  co_return highest_sequence;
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
