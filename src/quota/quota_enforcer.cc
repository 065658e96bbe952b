#include "quota/quota_enforcer.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "protocol/quota_methods.h"
#include "quota/ledger.h"
#include "quota/range_quotas.h"

namespace zonestore {
namespace {

using Poll = pb::PollQuotaRangesRequest;

// Reports also fill a new ledger, and fetch the changes of interrupted commands.
constexpr Duration kReportInterval = 500ms;
constexpr Duration kReportTimeout = 1s;

// Returns false if the range is still counting.
bool add_usages(RangeQuotas& quotas, const Poll& request, pb::PollQuotaRangesResponse::Range& answer) {
  const auto add_usage = [&](uint64_t bucket_id, const Usage& usage) {
    answer.add_bucket_ids(bucket_id);
    *answer.add_usages() = usage.encode_message();
  };
  if (request.action() == Poll::COUNT_PREFIX) {
    const Usage* usage = quotas.find_prefix_usage(request.index_prefix());
    if (usage != nullptr) add_usage(get_bucket_id(request.index_prefix()), *usage);
    return usage != nullptr;
  }
  const std::map<uint64_t, Usage>* usages = quotas.count_buckets();
  if (usages == nullptr) return false;
  for (const auto& [bucket_id, usage] : *usages) {
    if (request.index_prefix().empty() || bucket_id == get_bucket_id(request.index_prefix()))
      add_usage(bucket_id, usage);
  }
  return true;
}

// The read barrier keeps a replaced owner from answering.
Task<> finish_answer(std::shared_ptr<Range> range, const Poll& request, pb::PollQuotaRangesResponse::Range answer,
                     pb::PollQuotaRangesResponse& response) {
  if (request.action() == Poll::ENABLE_QUOTAS && !co_await range->enable_quotas(get_bucket_id(request.index_prefix())))
    co_return;
  if (co_await range->commit_release({})) *response.add_ranges() = std::move(answer);
}

}  // namespace

QuotaEnforcer::QuotaEnforcer(NodeEnvironment environment, const ClusterView& view)
    : environment_(environment), view_(view) {
  scope_.spawn(send_reports());
}

void QuotaEnforcer::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kPollQuotaRanges, [this](Poll request) { return answer_poll(std::move(request)); });
}

Task<> QuotaEnforcer::serve_range(Range& range) {
  RangeQuotas quotas(environment_.runtime, range, std::bind_front(&QuotaEnforcer::request_report, this));
  const auto entry = ranges_.emplace(++served_range_count_, ServedRange{quotas}).first;
  const absl::Cleanup remove_range = [&] { ranges_.erase(entry); };
  if (range.has_quotas()) request_report(0s);
  co_await quotas.count_usage();
}

void QuotaEnforcer::request_report(Duration interval) {
  if (round_start_time_ + interval >= next_round_time_) return;
  next_round_time_ = round_start_time_ + interval;
  report_requested_.notify_all();
}

Task<> QuotaEnforcer::send_reports() {
  Runtime& runtime = environment_.runtime;
  while (true) {
    while (next_round_time_ == TimePoint::max()) co_await report_requested_.wait();
    while (runtime.get_time() < next_round_time_) co_await report_requested_.wait_until(runtime, next_round_time_);
    round_start_time_ = runtime.get_time();
    next_round_time_ = TimePoint::max();
    ++started_round_count_;
    co_await send_round();
    ++ended_round_count_;
    round_ended_.notify_all();
  }
}

Task<> QuotaEnforcer::send_round() {
  pb::ReportQuotasRequest request;
  std::vector<uint64_t> range_numbers;
  for (auto& [number, range] : ranges_) {
    if (!range.quotas.get_range().has_quotas()) continue;
    range.quotas.start_report(*request.add_reports());
    range_numbers.push_back(number);
  }
  if (range_numbers.empty()) co_return;
  request_report(kReportInterval);
  thread_local auto& report_count = get_counter("zonestore_quota_reports_total", "Requests to the quotas' ledger.");
  report_count.Increment();
  Result<WithPayload<pb::ReportQuotasResponse>> reply = make_error(ErrorCode::kUnavailable, "the ledger has no owner");
  if (const RangeRoute* route = view_.find_route(get_ledger_key()); route != nullptr && !route->owner_address.empty())
    reply = co_await call_rpc(environment_.transport, route->owner_address, kReportQuotas, request, kReportTimeout);
  const bool is_answered = reply && reply->message.updates_size() == request.reports_size();
  for (int index = 0; index < request.reports_size(); ++index) {
    const auto range = ranges_.find(range_numbers[index]);
    if (range == ranges_.end()) continue;
    range->second.quotas.finish_report(is_answered ? &reply->message.updates(index) : nullptr);
    if (is_answered) range->second.answered_round = started_round_count_;
  }
}

Task<Result<pb::PollQuotaRangesResponse>> QuotaEnforcer::answer_poll(Poll request) {
  const bool is_for_all_buckets = request.action() == Poll::COUNT_BUCKETS && request.index_prefix().empty();
  if (request.index_prefix().size() < kBucketIdSize && !is_for_all_buckets)
    co_return make_error(ErrorCode::kInvalidArgument, "the index prefix has no bucket id");
  const uint64_t next_round = started_round_count_ + 1;
  if (request.action() == Poll::LOAD_RULES) {
    request_report(0s);
    while (ended_round_count_ < next_round) co_await round_ended_.wait();
  }
  const pb::KeyInterval keys = get_prefix_interval(request.index_prefix());
  pb::PollQuotaRangesResponse response;
  TaskScope scope;
  for (auto& [number, served] : ranges_) {
    Range& range = served.quotas.get_range();
    if (range.get_state() != pb::RANGE_STATE_SERVING || !has_overlap(range.get_root().interval(), keys)) continue;
    pb::PollQuotaRangesResponse::Range answer;
    *answer.mutable_interval() = range.get_root().interval();
    if (request.action() == Poll::LOAD_RULES) {
      if (range.has_quotas() && served.answered_round < next_round) continue;
    } else if (request.action() != Poll::ENABLE_QUOTAS && !add_usages(served.quotas, request, answer)) {
      if (range.get_index().has_exact_usage()) response.set_is_counting(true);
      continue;
    }
    scope.spawn(finish_answer(range.shared_from_this(), request, std::move(answer), response));
  }
  co_await scope.join_tasks();
  if (request.action() == Poll::ENABLE_QUOTAS) request_report(0s);
  co_return response;
}

}  // namespace zonestore
