#include "gateway/clock_check.h"

#include <set>

#include "base/probe.h"
#include "protocol/controller_methods.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

// One of them may share the suspended host, or have a clock that is ahead.
constexpr size_t kAgreeingDomainCount = 2;
constexpr size_t kQueriedDomainCount = 3;
// The resolution of a signing time, and of the date that a mutation carries.
constexpr Duration kTimeResolution = 1s;
constexpr Duration kHedgeDelay = 50ms;
constexpr Duration kQueryTimeout = 2s;
// Gateway threads have connections to targets on the append lane anyway.
constexpr RpcMethod<pb::ProbeNodeRequest, pb::ProbeNodeResponse> kReadTime{kProbeNode.id, RpcLane::kAppend};

// Returns random targets in different failure domains outside `excluded_domains`.
std::vector<const TargetInfo*> select_targets(const ClusterView& view, std::set<std::string> excluded_domains,
                                              uint64_t random) {
  std::vector<const TargetInfo*> candidates;
  for (const auto& [target_id, target] : view.get_targets()) {
    if (target.is_up) candidates.push_back(&target);
  }
  std::vector<const TargetInfo*> selected;
  for (size_t index = 0; index < candidates.size() && selected.size() < kQueriedDomainCount; ++index) {
    const TargetInfo* target = candidates[(random + index) % candidates.size()];
    if (excluded_domains.insert(target->failure_domain).second) selected.push_back(target);
  }
  return selected;
}

}  // namespace

bool ClockCheck::is_confirmed_by(const Caller* caller) const {
  if (caller == nullptr) return true;
  const std::optional<int64_t> sent_s = caller->get_send_time_s();
  if (!sent_s) return false;
  const Runtime& runtime = environment_.runtime;
  const Duration apparent_age = (runtime.get_unix_time_ms() * 1ms) - (*sent_s * 1s);
  const Duration wait = runtime.get_time() - caller->get_arrival_time();
  return apparent_age >= 0s && apparent_age - wait < 2 * kTimeResolution;
}

Task<Result<uint32_t>> ClockCheck::read_target_time() {
  const Result<uint32_t> time_s = co_await run_with_timeout(environment_.runtime, kQueryTimeout, share_query());
  if (time_s) co_return time_s;
  co_return make_error(ErrorCode::kUnavailable, "targets in two failure domains have not confirmed the time");
}

Task<Result<uint32_t>> ClockCheck::share_query() {
  // The replies to a query in progress may precede a suspension.
  const uint64_t min_query_number = started_query_count_ + 1;
  const Semaphore::Permit lock = co_await query_lock_.acquire();
  if (answered_query_number_ < min_query_number) {
    ++started_query_count_;
    answer_s_ = co_await query_targets();
    answered_query_number_ = started_query_count_;
  }
  co_return answer_s_;
}

Task<uint32_t> ClockCheck::query_targets() {
  ZS_PROBE("clock.targets_queried");
  Runtime& runtime = environment_.runtime;
  std::set<std::string> answered_domains;
  std::vector<int64_t> later_times_ms;
  Condition answered;
  const auto query_target = [&](std::string address, std::string failure_domain) -> Task<> {
    const auto reply = co_await call_rpc(environment_.transport, std::move(address), kReadTime, {}, kQueryTimeout);
    if (!reply || !answered_domains.insert(std::move(failure_domain)).second) co_return;
    const int64_t time_ms = reply->message.unix_time_ms();
    if ((time_ms - runtime.get_unix_time_ms()) * 1ms >= kTimeResolution) later_times_ms.push_back(time_ms);
    answered.notify_all();
  };
  TaskScope scope;
  for (TimePoint send_time = runtime.get_time(); later_times_ms.size() < kAgreeingDomainCount;) {
    if (answered_domains.size() - later_times_ms.size() >= kAgreeingDomainCount) co_return 0;
    if (runtime.get_time() >= send_time) {
      for (const TargetInfo* target : select_targets(view_, answered_domains, runtime.generate_random()))
        scope.spawn(query_target(target->address, target->failure_domain));
      send_time = runtime.get_time() + kHedgeDelay;
    }
    co_await answered.wait_until(runtime, send_time);
  }
  co_return static_cast<uint32_t>(std::ranges::min(later_times_ms) / 1000);
}

}  // namespace zonestore
