#include "gateway/clock_check.h"

#include <set>

#include "protocol/controller_methods.h"
#include "protocol/range_call.h"

namespace zonestore {
namespace {

// One of them may share the suspended host, or have a clock that is ahead.
constexpr size_t kAgreeingDomainCount = 2;
constexpr size_t kQueriedDomainCount = 3;
constexpr Duration kHedgeDelay = 50ms;
constexpr Duration kQueryTimeout = 2s;
// Gateway threads have connections to targets on the append lane anyway.
constexpr RpcMethod<pb::ProbeNodeRequest, pb::ProbeNodeResponse> kReadTime{kProbeNode.id, RpcLane::kAppend};

// Returns up to `max_count` random targets in different failure domains outside `excluded_domains` and `pending_ids`.
std::vector<const TargetInfo*> select_targets(const ClusterView& view, std::set<std::string> excluded_domains,
                                              const std::set<uint32_t>& pending_ids, size_t max_count,
                                              uint64_t random) {
  std::vector<const TargetInfo*> candidates;
  for (const auto& [target_id, target] : view.get_targets()) {
    if (target.is_up && !pending_ids.contains(target_id)) candidates.push_back(&target);
  }
  std::vector<const TargetInfo*> selected;
  for (size_t index = 0; index < candidates.size() && selected.size() < max_count; ++index) {
    const TargetInfo* target = candidates[(random + index) % candidates.size()];
    if (excluded_domains.insert(target->failure_domain).second) selected.push_back(target);
  }
  return selected;
}

size_t count_up_domains(const ClusterView& view) {
  std::set<std::string_view> domains;
  for (const auto& [target_id, target] : view.get_targets()) {
    if (target.is_up) domains.insert(target.failure_domain);
  }
  return domains.size();
}

}  // namespace

uint64_t ClockCheck::request_query() {
  const bool is_idle = is_answered(requested_query_number_);
  // The replies to a query in progress may precede a suspension.
  requested_query_number_ = started_query_number_ + 1;
  if (is_idle) scope_.spawn(run_queries());
  return requested_query_number_;
}

Task<Result<void>> ClockCheck::wait_for_answer(uint64_t query_number, TimePoint deadline) {
  while (!is_answered(query_number)) {
    if (environment_.runtime.get_time() >= deadline)
      co_return make_error(ErrorCode::kUnavailable,
                           "writes need three failure domains, and the gateway reaches targets in fewer than two");
    co_await query_answered_.wait_for(environment_.runtime, kHedgeDelay);
    if (!is_answered(query_number)) incarnation_.record_missing_reply();
  }
  co_return {};
}

Task<> ClockCheck::run_queries() {
  while (!is_answered(requested_query_number_)) {
    ++started_query_number_;
    answer_s_ = co_await query_targets();
    answered_query_number_ = started_query_number_;
    query_answered_.notify_all();
  }
}

Task<uint32_t> ClockCheck::query_targets() {
  Runtime& runtime = environment_.runtime;
  std::set<std::string> answered_domains;
  std::vector<int64_t> later_times_ms;
  std::set<uint32_t> pending_ids;
  Condition answered;
  const auto query_target = [&](uint32_t target_id, std::string address, std::string failure_domain) -> Task<> {
    pending_ids.insert(target_id);
    const auto reply = co_await call_rpc(environment_.transport, std::move(address), kReadTime, {}, kQueryTimeout);
    pending_ids.erase(target_id);
    if (!reply || !answered_domains.insert(std::move(failure_domain)).second) co_return;
    const int64_t time_ms = reply->message.unix_time_ms();
    if ((time_ms - runtime.get_unix_time_ms()) * 1ms >= kDateResolution) later_times_ms.push_back(time_ms);
    answered.notify_all();
  };
  TaskScope scope;
  for (TimePoint send_time = runtime.get_time();;) {
    size_t queried_count = kQueriedDomainCount;
    if (later_times_ms.size() >= kAgreeingDomainCount) {
      // A time that the reference time does not confirm must be shown not to exceed the median.
      if ((std::ranges::min(later_times_ms) - runtime.get_max_unix_time_ms()) * 1ms < kDateResolution) break;
      queried_count = count_up_domains(view_);
      if (2 * later_times_ms.size() >= queried_count) break;
    }
    if (answered_domains.size() - later_times_ms.size() >= kAgreeingDomainCount) co_return 0;
    if (runtime.get_time() >= send_time) {
      // A gateway that only forwards writes has no other request that would reveal its partition from the targets.
      for (const uint32_t target_id : pending_ids) {
        if (const TargetInfo* target = view_.find_target(target_id)) view_.report_unresponsive_peer(target->address);
      }
      for (const TargetInfo* target :
           select_targets(view_, answered_domains, pending_ids, queried_count, runtime.generate_random()))
        scope.spawn(query_target(target->target_id, target->address, target->failure_domain));
      send_time = runtime.get_time() + kHedgeDelay;
    }
    co_await answered.wait_until(runtime, send_time);
  }
  co_return static_cast<uint32_t>(std::ranges::min(later_times_ms) / 1000);
}

}  // namespace zonestore
