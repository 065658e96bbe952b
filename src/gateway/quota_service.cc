#include "gateway/quota_service.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "gateway/caller.h"
#include "protocol/quota_methods.h"
#include "protocol/state_token.h"
#include "quota/range_survey.h"
#include "quota/usage.h"

namespace zonestore {
namespace {

using Poll = pb::PollQuotaRangesRequest;

// A new owner gets all rules of its range in one message, and a small cluster has one range.
constexpr size_t kMaxQuotaCount = 20'000;
constexpr Duration kForwardTimeout = 14s;
constexpr Duration kMaintenanceInterval = 10s;

// A quota is stored as the name of a system record: kQuotaRecordPrefix, the index prefix, a slash, and two hexadecimal
// numbers, a sequence and max_bytes. A change adds the record with the next sequence, and then removes the others.
constexpr size_t kNumberLength = 16;
constexpr size_t kNumbersLength = 2 * kNumberLength;

std::string make_record_prefix(std::string_view index_prefix) {
  return fmt::format("{}{}/", kQuotaRecordPrefix, index_prefix);
}

uint64_t parse_number(std::string_view digits) {
  uint64_t number = 0;
  return absl::SimpleHexAtoi(std::string(digits.substr(0, kNumberLength)), &number) ? number : 0;
}

Poll make_poll(Poll::Action action, std::string index_prefix) {
  Poll poll;
  poll.set_action(action);
  poll.set_index_prefix(std::move(index_prefix));
  return poll;
}

Result<void> check_new_quota(const QuotaLedger& ledger, const std::string& index_prefix) {
  if (const std::optional<std::string> other = ledger.find_overlap(index_prefix)) {
    return make_error(ErrorCode::kAlreadyExists,
                      R"(prefix="{}" overlaps the quota of prefix="{}", and a key can have only one quota)",
                      get_object_key(index_prefix), get_object_key(*other));
  }
  if (ledger.get_quotas().size() < kMaxQuotaCount || ledger.get_quotas().contains(index_prefix)) return {};
  return make_error(ErrorCode::kInvalidArgument, "the cluster already has the maximum of {} quotas", kMaxQuotaCount);
}

std::unexpected<Error> make_moved_error() {
  return make_error(ErrorCode::kUnavailable, "the range that stores the quotas is moving to another owner");
}

Result<void> check_quota_token(const QuotaLedger& ledger, const std::string& index_prefix,
                               std::optional<uint64_t> token) {
  if (!token || !ledger.may_have_changed_since(index_prefix, *token)) return {};
  return make_state_token_error(ledger.get_rules_version());
}

Task<Result<void>> store_quota(SystemRecords records, std::string index_prefix, std::optional<uint64_t> max_bytes) {
  const std::string record_prefix = make_record_prefix(index_prefix);
  ZS_CO_ASSIGN(std::vector<std::string> suffixes, co_await records.list_records(record_prefix));
  std::erase_if(suffixes, [](const std::string& suffix) { return suffix.size() != kNumbersLength; });
  if (max_bytes) {
    const uint64_t sequence = suffixes.empty() ? 0 : parse_number(suffixes.back()) + 1;
    const std::string name = fmt::format("{}{:016x}{:016x}", record_prefix, sequence, *max_bytes);
    Result<void> added = co_await records.add_record(name);
    if (has_error(added, ErrorCode::kNoSpace)) added = co_await records.add_records_to_reserve({name});
    ZS_CO_TRY(added);
  }
  for (const std::string& suffix : suffixes) ZS_CO_TRY(co_await records.remove_record(record_prefix + suffix));
  co_return {};
}

}  // namespace

// Fences the writes of a change once another thread may have a ledger, and may have stored a later change.
struct QuotaService::LedgerCaller final : Caller {
  explicit LedgerCaller(const QuotaService& owner) : service(owner) {}
  TimePoint get_arrival_time() const override { return start_time; }
  bool is_abandoned() const override { return service.get_owned_epoch() != epoch; }
  uint64_t get_credential_hash() const override { return 0; }

  const QuotaService& service;
  const uint64_t epoch = service.ledger_epoch_;
  const TimePoint start_time = service.environment_.runtime.get_time();
};

void QuotaService::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kSetQuota, [this](pb::SetQuotaRequest request) { return set_quota(std::move(request)); });
  dispatcher.register_handler(kListQuotas,
                              [this](pb::ListQuotasRequest request) { return list_quotas(std::move(request)); });
  dispatcher.register_handler(kGetUsage, [this](pb::GetUsageRequest request) { return get_usage(std::move(request)); });
  dispatcher.register_handler(kReportQuotas,
                              [this](pb::ReportQuotasRequest request) { return answer_reports(std::move(request)); });
}

uint64_t QuotaService::get_owned_epoch() const {
  const RangeRoute* route = view_.find_route(get_ledger_key());
  return route != nullptr && route->owner_address == environment_.transport.get_address() ? route->epoch : 0;
}

template <typename Request, typename Response>
Task<Result<Response>> QuotaService::forward_request(RpcMethod<Request, Response> method, Request request) {
  const RangeRoute* route = view_.find_route(get_ledger_key());
  if (request.is_forwarded() || route == nullptr || route->owner_address.empty()) co_return make_moved_error();
  request.set_is_forwarded(true);
  ZS_CO_ASSIGN(auto reply,
               co_await call_rpc(environment_.transport, route->owner_address, method, request, kForwardTimeout));
  co_return std::move(reply.message);
}

Task<Result<QuotaService::LedgerPointer>> QuotaService::load_ledger() {
  const Semaphore::Permit lock = co_await load_lock_.acquire();
  const uint64_t epoch = get_owned_epoch();
  if (epoch == 0) co_return make_moved_error();
  if (ledger_ && ledger_epoch_ == epoch) co_return ledger_;
  ZS_CO_ASSIGN(const std::vector<std::string> names, co_await records_.list_records(std::string(kQuotaRecordPrefix)));
  const auto ledger = std::make_shared<QuotaLedger>(environment_.runtime);
  for (const std::string_view name : names) {
    if (name.size() <= kBucketIdSize + kNumbersLength) continue;
    const std::string index_prefix(name.substr(0, name.size() - kNumbersLength - 1));
    if (const Result<void> checked = check_new_quota(*ledger, index_prefix); !checked) {
      log_warning("a stored quota is ignored: {}", checked.error().message);
    } else {
      ledger->set_quota(index_prefix, parse_number(name.substr(name.size() - kNumberLength)));
    }
  }
  ZS_PROBE("quota.ledger_loaded");
  ledger_ = ledger;
  ledger_epoch_ = epoch;
  if (scope_.empty()) scope_.spawn(maintain_ledger());
  co_return ledger;
}

Task<Result<pb::ReportQuotasResponse>> QuotaService::answer_reports(pb::ReportQuotasRequest request) {
  ZS_CO_ASSIGN(const LedgerPointer ledger, co_await load_ledger());
  pb::ReportQuotasResponse response;
  for (const pb::QuotaReport& report : request.reports()) *response.add_updates() = ledger->answer_report(report);
  co_return response;
}

Task<Result<pb::SetQuotaResponse>> QuotaService::set_quota(pb::SetQuotaRequest request) {
  ZS_CO_TRY(check_feature_enabled(view_.get_cluster_version(), Feature::kQuotas));
  if (request.has_max_bytes() && request.max_bytes() == 0)
    co_return make_error(ErrorCode::kInvalidArgument, "max_bytes=0, expected at least 1");
  if (get_owned_epoch() == 0) co_return co_await forward_request(kSetQuota, std::move(request));
  ZS_CO_ASSIGN(const auto bucket, co_await catalog_.load_bucket(request.bucket()));
  const std::string index_prefix = make_index_key(bucket->bucket_id(), request.prefix());
  std::optional<uint64_t> max_bytes;
  if (request.has_max_bytes()) {
    max_bytes = request.max_bytes();
    ZS_CO_ASSIGN(const LedgerPointer ledger, co_await load_ledger());
    ZS_CO_TRY(check_quota_token(*ledger, index_prefix, find_state_token(request)));
    ZS_CO_TRY(check_new_quota(*ledger, index_prefix));
    // This precedes the record, so every later owner of a stored quota's keys asks for it.
    ZS_CO_TRY(co_await survey_ranges(environment_, view_, make_poll(Poll::ENABLE_QUOTAS, index_prefix)));
  }
  ZS_CO_ASSIGN(const std::optional<uint64_t> previous_max_bytes,
               co_await change_quota(index_prefix, max_bytes, find_state_token(request)));
  if (const auto loaded = co_await survey_ranges(environment_, view_, make_poll(Poll::LOAD_RULES, index_prefix));
      !loaded) {
    co_return make_error(ErrorCode::kUnknownOutcome, "the change is stored, but not yet applied everywhere: {}",
                         loaded.error().message);
  }
  pb::SetQuotaResponse response;
  if (previous_max_bytes) response.set_previous_max_bytes(*previous_max_bytes);
  co_return response;
}

Task<Result<std::optional<uint64_t>>> QuotaService::change_quota(std::string index_prefix,
                                                                 std::optional<uint64_t> max_bytes,
                                                                 std::optional<uint64_t> state_token) {
  const Semaphore::Permit lock = co_await change_lock_.acquire();
  ZS_CO_ASSIGN(const LedgerPointer ledger, co_await load_ledger());
  const LedgerCaller caller(*this);
  ZS_CO_TRY(check_quota_token(*ledger, index_prefix, state_token));
  if (max_bytes) ZS_CO_TRY(check_new_quota(*ledger, index_prefix));
  const Result<void> stored = co_await store_quota(records_.bind_caller(caller), index_prefix, max_bytes);
  // The records may have changed nevertheless.
  if (!stored && !has_error(stored, ErrorCode::kNoSpace)) ledger_ = nullptr;
  ZS_CO_TRY(stored);
  // Another ledger may have loaded the records before this change. The repeated request tells that one.
  if (caller.is_abandoned()) co_return make_moved_error();
  const auto previous = ledger->get_quotas().find(index_prefix);
  const auto previous_max_bytes =
      previous == ledger->get_quotas().end() ? std::nullopt : std::optional(previous->second.max_bytes);
  if (max_bytes) {
    ledger->set_quota(index_prefix, *max_bytes);
  } else {
    ledger->remove_quota(index_prefix);
  }
  co_return previous_max_bytes;
}

Task<Result<BucketCatalog::BucketList>> QuotaService::load_buckets(std::string name) {
  if (name.empty()) co_return co_await catalog_.load_all_buckets();
  ZS_CO_ASSIGN(auto bucket, co_await catalog_.load_bucket(std::move(name)));
  co_return BucketCatalog::BucketList{std::move(bucket)};
}

Task<Result<pb::ListQuotasResponse>> QuotaService::list_quotas(pb::ListQuotasRequest request) {
  ZS_CO_TRY(check_feature_enabled(view_.get_cluster_version(), Feature::kQuotas));
  if (get_owned_epoch() == 0) co_return co_await forward_request(kListQuotas, std::move(request));
  ZS_CO_ASSIGN(const BucketCatalog::BucketList buckets, co_await load_buckets(request.bucket()));
  ZS_CO_ASSIGN(const LedgerPointer ledger, co_await load_ledger());
  pb::ListQuotasResponse response;
  for (const BucketCatalog::BucketPointer& bucket : buckets) {
    const std::string start = make_index_key(bucket->bucket_id(), request.prefix());
    for (auto entry = ledger->get_quotas().lower_bound(start);
         entry != ledger->get_quotas().end() && entry->first.starts_with(start); ++entry) {
      if (request.has_prefix() && entry->first != start) break;
      pb::ListQuotasResponse::Quota& quota = *response.add_quotas();
      quota.set_bucket(bucket->name());
      quota.set_prefix(std::string(get_object_key(entry->first)));
      quota.set_max_bytes(entry->second.max_bytes);
      if (const auto total = entry->second.charges.get_total(); total.is_complete())
        quota.set_charged_bytes(total.bytes());
    }
  }
  co_return response;
}

Task<Result<pb::GetUsageResponse>> QuotaService::get_usage(pb::GetUsageRequest request) {
  ZS_CO_TRY(check_feature_enabled(view_.get_cluster_version(), Feature::kQuotas));
  ZS_CO_ASSIGN(const BucketCatalog::BucketList buckets, co_await load_buckets(request.bucket()));
  if (buckets.empty()) co_return {};
  pb::GetUsageResponse response;
  Poll poll = make_poll(Poll::COUNT_BUCKETS, "");
  if (!request.bucket().empty()) poll.set_index_prefix(make_index_key(buckets.front()->bucket_id(), request.prefix()));
  if (request.has_prefix()) {
    pb::ListQuotasRequest selection;
    selection.set_bucket(request.bucket());
    selection.set_prefix(request.prefix());
    ZS_CO_ASSIGN(const pb::ListQuotasResponse listed, co_await list_quotas(selection));
    if (!listed.quotas().empty()) {
      response.set_max_bytes(listed.quotas(0).max_bytes());
      poll.set_action(Poll::COUNT_PREFIX);
    } else if (!request.prefix().empty()) {
      co_return make_error(ErrorCode::kNoSuchKey,
                           R"(prefix="{}" has no quota, so its usage is not counted; see `zonestore quota list`)",
                           request.prefix());
    }
  }
  const auto answers = co_await survey_ranges(environment_, view_, poll);
  if (!answers && answers.error().detail != kCountingDetail) co_return std::unexpected(answers.error());
  response.set_is_in_progress(!answers);
  if (!answers) co_return response;
  std::map<uint64_t, Usage> usages;
  for (const pb::PollQuotaRangesResponse::Range& answer : *answers) {
    for (int index = 0; index < std::min(answer.bucket_ids_size(), answer.usages_size()); ++index)
      usages[answer.bucket_ids(index)].add_usage(Usage::decode_message(answer.usages(index)));
  }
  for (const BucketCatalog::BucketPointer& bucket : buckets) {
    pb::GetUsageResponse::Bucket& entry = *response.add_buckets();
    entry.set_name(bucket->name());
    *entry.mutable_usage() = usages[bucket->bucket_id()].encode_message();
  }
  co_return response;
}

Task<> QuotaService::maintain_ledger() {
  while (ledger_) {
    co_await environment_.runtime.sleep_for(kMaintenanceInterval);
    if (get_owned_epoch() != ledger_epoch_) ledger_ = nullptr;
    if (ledger_) co_await remove_quotas_of_deleted_buckets();
  }
}

Task<Result<void>> QuotaService::remove_quotas_of_deleted_buckets() {
  std::vector<std::string> index_prefixes;
  const auto collect_ids = [](const BucketCatalog::BucketList& buckets) {
    std::set<uint64_t> bucket_ids;
    for (const BucketCatalog::BucketPointer& bucket : buckets) bucket_ids.insert(bucket->bucket_id());
    return bucket_ids;
  };
  std::set<uint64_t> bucket_ids = collect_ids(catalog_.list_cached_buckets());
  for (const auto& [index_prefix, quota] : ledger_->get_quotas()) {
    if (!bucket_ids.contains(get_bucket_id(index_prefix))) index_prefixes.push_back(index_prefix);
  }
  if (index_prefixes.empty()) co_return {};
  // Their buckets existed before this read, and an id is never reused.
  ZS_CO_ASSIGN(const BucketCatalog::BucketList buckets, co_await catalog_.load_all_buckets());
  bucket_ids = collect_ids(buckets);
  for (const std::string& index_prefix : index_prefixes) {
    if (!bucket_ids.contains(get_bucket_id(index_prefix))) ZS_CO_TRY(co_await change_quota(index_prefix, std::nullopt));
  }
  co_return {};
}

}  // namespace zonestore
