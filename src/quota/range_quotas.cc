#include "quota/range_quotas.h"

#include <utility>

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "range/range_log.h"

namespace zonestore {
namespace {

constexpr size_t kEntriesPerSeek = 16;  // They take about the same time.
constexpr Duration kIndexCheckInterval = 10ms;
// Since the last query. Current counts cost about 1% of a thread, and a new scan of 19 million objects 6 s of it.
constexpr Duration kBucketCountLifetime = 10min;
// A client can repeat a write without end, so one that is not admitted causes reports only at these intervals.
constexpr Duration kDeferralReportInterval = 20ms;
constexpr Duration kRefusalReportInterval = 100ms;
constexpr Duration kMinReportInterval = 1ms;
constexpr Duration kRefusalTimeout = 300ms;
// With more room than the largest write needs, the other ranges need not learn of a deletion at once.
constexpr uint64_t kMaxWriteBytes = uint64_t{5} << 30;

Task<Error> defer_write(std::string_view reason) {
  ZS_PROBE("quota.write_awaits_ledger");
  co_return make_error(ErrorCode::kUnavailable, "the write cannot be checked against the quotas until {}", reason)
      .error();
}

struct WriteEstimate {
  Usage growth;                     // It has all data in object_bytes, and no negative field.
  uint64_t own_reserved_bytes = 0;  // Of the body that the write continues.
};

WriteEstimate estimate_write(ObjectIndex& index, std::span<const LogWrite> writes) {
  Usage total;
  WriteEstimate estimate;
  bool is_append = false;
  for (const LogWrite& write : writes) {
    is_append |= write.record.updated_object.has_value();
    visit_usage_changes(index, write.record, [&](UploadId, const Usage& change) {
      total.add_usage(change);
      if (change.reserved_bytes < 0) estimate.own_reserved_bytes -= change.reserved_bytes;
    });
  }
  estimate.growth.object_bytes = std::max<int64_t>(total.get_data_bytes(), 0);
  // The few bytes of a hold must not keep an empty append from closing its trip.
  if (!is_append || estimate.growth.object_bytes > 0)
    estimate.growth.metadata_bytes = std::max<int64_t>(total.metadata_bytes, 0);
  return estimate;
}

}  // namespace

RangeQuotas::RangeQuotas(Runtime& runtime, Range& range, ReportCallback request_report)
    : runtime_(runtime),
      range_(range),
      interval_(range.get_root().interval()),
      request_report_(std::move(request_report)) {
  range_.set_quota_guard(this);
}

Task<> RangeQuotas::count_usage() {
  while (true) {
    if (uncounted_prefixes_.empty() && (!bucket_scan_ || bucket_scan_->is_complete())) {
      co_await wait_for_scan();
    } else if (!range_.get_index().has_exact_usage()) {
      co_await runtime_.sleep_for(kIndexCheckInterval);
    } else if (const Result<void> advanced = advance_scans(); advanced) {
      co_await runtime_.wait_for_step();
    } else {
      log_warning("range={:016x} cannot count its usage: {}", range_.get_root().range_id(), advanced.error().message);
      co_await Condition().wait();
    }
  }
}

// Requires: every scan is complete.
Task<> RangeQuotas::wait_for_scan() {
  if (!bucket_scan_) {
    co_await scan_added_.wait();
  } else if (runtime_.get_time() < bucket_expiration_time_) {
    co_await scan_added_.wait_until(runtime_, bucket_expiration_time_);
  } else {
    ZS_PROBE("quota.bucket_counts_expired");
    bucket_scan_.reset();
    bucket_usages_.clear();
  }
}

Result<void> RangeQuotas::advance_scans() {
  ObjectIndex& index = range_.get_index();
  const size_t max_entry_count = range_.get_config().index.entries_per_step;
  if (uncounted_prefixes_.empty() && bucket_scan_) {
    ZS_TRY(bucket_scan_->advance_scan(index, max_entry_count, [&](std::string_view key, const Usage& usage) {
      bucket_usages_[get_bucket_id(key)].add_usage(usage);
    }));
  }
  for (size_t entry_count = 0; entry_count < max_entry_count && !uncounted_prefixes_.empty();) {
    const PrefixPointer prefix = uncounted_prefixes_.front();
    const auto add_usage = [&](std::string_view, const Usage& usage) { prefix->usage.add_usage(usage); };
    ZS_ASSIGN(const size_t passed_count, prefix->scan.advance_scan(index, max_entry_count - entry_count, add_usage));
    entry_count += passed_count + kEntriesPerSeek;
    if (!prefix->scan.is_complete() && !prefix->is_removed) continue;
    uncounted_prefixes_.pop_front();
    mark_changed(prefix);
    request_report_(kMinReportInterval);
  }
  return {};
}

void RangeQuotas::count_record(const LogRecord& record) {
  if (!bucket_scan_ && prefixes_.empty()) return;
  const auto entry = find_prefix(prefixes_, record.key);
  if (!bucket_scan_ && entry == prefixes_.end()) return;
  const int64_t earlier_bytes = entry == prefixes_.end() ? 0 : entry->second->usage.get_charged_bytes();
  visit_usage_changes(range_.get_index(), record, [&](UploadId upload_id, const Usage& change) {
    if (bucket_scan_ && bucket_scan_->is_counted(record.key, upload_id))
      bucket_usages_[get_bucket_id(record.key)].add_usage(change);
    if (entry != prefixes_.end() && entry->second->scan.is_counted(record.key, upload_id))
      entry->second->usage.add_usage(change);
  });
  if (entry == prefixes_.end() || entry->second->usage.get_charged_bytes() == earlier_bytes) return;
  const Prefix& prefix = *entry->second;
  mark_changed(entry->second);
  if (prefix.usage.get_charged_bytes() < earlier_bytes && prefix.is_shared &&
      prefix.allowance.get_other_bytes() + earlier_bytes + kMaxWriteBytes > prefix.allowance.get_max_bytes())
    request_report_(kMinReportInterval);
}

std::optional<Task<Error>> RangeQuotas::charge_write(std::string_view key, std::span<const LogWrite> writes,
                                                     uint64_t first_lsn) {
  const auto entry = find_prefix(prefixes_, key);
  if (entry == prefixes_.end() && rules_version_ != 0) return std::nullopt;
  const auto [growth, own_reserved_bytes] = estimate_write(range_.get_index(), writes);
  if (growth == Usage()) return std::nullopt;
  if (rules_version_ == 0) {
    request_report_(kDeferralReportInterval);
    return defer_write("the range has loaded them");
  }

  release_committed_writes();
  Prefix& prefix = *entry->second;
  const std::optional<uint64_t> used_bytes = get_used_bytes(prefix);
  const uint64_t growth_bytes = used_bytes ? get_used_bytes(prefix, growth).value_or(0) - *used_bytes
                                           : std::max(growth.object_bytes, growth.metadata_bytes);
  const Allowance::Decision decision =
      growth_bytes == 0 ? Allowance::Decision::kAdmit
                        : prefix.allowance.admit_growth(growth_bytes, used_bytes, runtime_.get_time());
  RefusedWrite refused{growth_bytes, own_reserved_bytes, std::cmp_not_equal(growth_bytes, growth.object_bytes)};
  if (decision == Allowance::Decision::kRefuse && own_reserved_bytes > 0)
    refused.yielding_body = select_yielding_body(prefix, writes);
  if (decision == Allowance::Decision::kRefuse &&
      used_bytes.value_or(0) + growth_bytes > prefix.allowance.get_max_bytes())
    return refuse_write(runtime_, entry->second, refused, /*awaited_sequence=*/0);
  mark_changed(entry->second);
  if (decision != Allowance::Decision::kAdmit) {
    request_report_(decision == Allowance::Decision::kRefuse ? kRefusalReportInterval : kDeferralReportInterval);
    return decision == Allowance::Decision::kRefuse ? refuse_write(runtime_, entry->second, refused, report_count_ + 1)
                                                    : defer_write("all ranges of its prefix have reported their usage");
  }
  if (prefix.allowance.take_refill_request()) request_report_(kMinReportInterval);
  if (!used_bytes) ZS_PROBE("quota.write_admitted_before_count");
  prefix.uncommitted.add_usage(growth);
  uncommitted_writes_.push_back({first_lsn, growth, entry->second});
  return std::nullopt;
}

// Bodies of undeclared size that wait for each other's reservations would all time out. So one fails at once, and the
// others wait until it is aborted.
std::optional<RangeQuotas::Body> RangeQuotas::select_yielding_body(const Prefix& prefix,
                                                                   std::span<const LogWrite> writes) {
  const LogRecord& record = writes.front().record;
  if (!record.chunk) return std::nullopt;
  Body body{record.key, record.chunk->id};
  const std::optional<Body>& earlier = prefix.yielding_body;
  if (earlier && *earlier != body &&
      range_.get_index().find_upload(earlier->first, earlier->second).value_or(std::nullopt))
    return std::nullopt;
  return body;
}

// SDKs do not retry a 403, so a refusal that depends on other ranges waits for their current bytes. The client may have
// just deleted an object there. Likewise, a reservation may be that of the client's earlier attempt.
Task<Error> RangeQuotas::refuse_write(Runtime& runtime, PrefixPointer prefix, RefusedWrite write,
                                      uint64_t awaited_sequence) {
  const TimePoint deadline = runtime.get_time() + kRefusalTimeout;
  while (prefix->ended_report_sequence < awaited_sequence && runtime.get_time() < deadline)
    co_await prefix->report_ended.wait_until(runtime, deadline);
  const auto fits_after = [&](const Usage& change, uint64_t other_freed_bytes) {
    return get_used_bytes(*prefix, change).value_or(0) + prefix->allowance.get_other_bytes() + write.growth_bytes <=
           prefix->allowance.get_max_bytes() + other_freed_bytes;
  };
  if (fits_after({}, 0)) co_return co_await defer_write("it is repeated, because other ranges have freed bytes");
  if (fits_after({.reserved_bytes = static_cast<int64_t>(write.own_reserved_bytes) - prefix->usage.reserved_bytes},
                 prefix->other_reserved_bytes)) {
    Error error =
        co_await defer_write("the large uploads in progress have ended, which have reserved the remaining bytes");
    if (write.yielding_body) {
      prefix->yielding_body = std::move(write.yielding_body);
      error.code = ErrorCode::kObjectChanged;  // Its sender aborts the body, and answers 503.
    }
    co_return error;
  }
  ZS_PROBE("quota.write_refused");
  thread_local auto& refusals = get_counter("zonestore_quota_refusals_total", "Writes that a quota has refused.");
  refusals.Increment();
  // The writer may not be allowed to list the prefix, so the message omits its usage.
  co_return make_error(ErrorCode::kQuotaExceeded,
                       R"({} more bytes{} would exceed max_bytes={} of the quota of prefix="{}")", write.growth_bytes,
                       write.is_for_metadata ? " of keys and metadata" : "", prefix->allowance.get_max_bytes(),
                       get_object_key(prefix->index_prefix))
      .error();
}

const std::map<uint64_t, Usage>* RangeQuotas::count_buckets() {
  bucket_expiration_time_ = runtime_.get_time() + kBucketCountLifetime;
  if (!bucket_scan_) {
    bucket_scan_.emplace(interval_);
    scan_added_.notify_all();
  }
  if (!bucket_scan_->is_complete()) return nullptr;
  std::erase_if(bucket_usages_, [](const auto& bucket) { return bucket.second == Usage(); });
  return &bucket_usages_;
}

const Usage* RangeQuotas::find_prefix_usage(std::string_view index_prefix) const {
  const auto entry = prefixes_.find(index_prefix);
  return entry != prefixes_.end() && entry->second->scan.is_complete() ? &entry->second->usage : nullptr;
}

void RangeQuotas::start_report(pb::QuotaReport& report) {
  *report.mutable_interval() = interval_;
  report.set_epoch(range_.get_root().epoch());
  report.set_sequence(++report_count_);
  report.set_rules_version(rules_version_);
  release_committed_writes();
  if (!prefixes_.empty()) {
    for (const PrefixPointer& prefix : {prefixes_.begin()->second, prefixes_.rbegin()->second}) {
      if (prefix->is_shared) mark_changed(prefix);
    }
  }
  for (PrefixPointer& prefix : std::exchange(changed_prefixes_, {})) {
    prefix->is_changed = false;
    const std::optional<uint64_t> used_bytes = get_used_bytes(*prefix);
    if (!used_bytes || prefix->is_removed) continue;
    pb::QuotaReport::Charge& charge = *report.add_charges();
    charge.set_index_prefix(prefix->index_prefix);
    charge.set_bytes(prefix->allowance.start_report(*used_bytes, runtime_.get_time()));
    charge.set_reserved_bytes(charge.bytes() -
                              get_used_bytes(*prefix, {.reserved_bytes = -prefix->usage.reserved_bytes}).value_or(0));
    reported_prefixes_.push_back(std::move(prefix));
  }
}

void RangeQuotas::finish_report(const pb::QuotaUpdate* update) {
  int index = 0;
  for (const PrefixPointer& prefix : std::exchange(reported_prefixes_, {})) {
    const bool is_acknowledged =
        update != nullptr && index < update->other_totals_size() && update->other_totals(index).is_complete();
    if (is_acknowledged) {
      prefix->allowance.acknowledge_report(update->other_totals(index).bytes());
      prefix->other_reserved_bytes = update->other_totals(index).reserved_bytes();
    }
    if (!is_acknowledged || prefix->allowance.has_reservation()) mark_changed(prefix);
    prefix->ended_report_sequence = report_count_;
    prefix->report_ended.notify_all();
    ++index;
  }
  if (update != nullptr) apply_rules(*update);
}

void RangeQuotas::apply_rules(const pb::QuotaUpdate& update) {
  rules_version_ = update.rules_version();
  if (update.has_all_rules()) {
    std::erase_if(prefixes_, [&](const auto& entry) {
      entry.second->is_removed =
          !std::ranges::binary_search(update.rules(), entry.first, {}, &pb::QuotaUpdate::Rule::index_prefix);
      return entry.second->is_removed;
    });
  }
  for (const pb::QuotaUpdate::Rule& rule : update.rules()) {
    if (rule.max_bytes() > 0) {
      put_rule(rule);
    } else if (const auto removed = prefixes_.extract(rule.index_prefix())) {
      removed.mapped()->is_removed = true;
    }
  }
}

void RangeQuotas::put_rule(const pb::QuotaUpdate::Rule& rule) {
  PrefixPointer& prefix = prefixes_[rule.index_prefix()];
  if (!prefix) {
    const pb::KeyInterval keys = get_prefix_interval(rule.index_prefix());
    prefix = std::make_shared<Prefix>(
        Prefix{.index_prefix = rule.index_prefix(),
               .is_shared = !contains_interval(interval_, keys),
               .allowance = {rule.max_bytes(), range_.get_config().min_allowance_bytes, runtime_.get_time()},
               .scan = UsageScan(intersect_intervals(interval_, keys))});
    uncounted_prefixes_.push_back(prefix);
    scan_added_.notify_all();
  } else if (!rule.total().is_complete()) {
    mark_changed(prefix);  // The ledger may be a new one.
    request_report_(kMinReportInterval);
  }
  prefix->allowance.update_rule(rule);
}

void RangeQuotas::mark_changed(const PrefixPointer& prefix) {
  if (!std::exchange(prefix->is_changed, true)) changed_prefixes_.push_back(prefix);
}

// The records of one write are applied together.
void RangeQuotas::release_committed_writes() {
  const uint64_t committed_lsn = range_.get_committed_lsn();
  for (; !uncommitted_writes_.empty() && uncommitted_writes_.front().first_lsn <= committed_lsn;
       uncommitted_writes_.pop_front()) {
    uncommitted_writes_.front().prefix->uncommitted.add_usage(uncommitted_writes_.front().growth, -1);
  }
}

std::optional<uint64_t> RangeQuotas::get_used_bytes(const Prefix& prefix, Usage change) {
  if (!prefix.scan.is_complete()) return std::nullopt;
  change.add_usage(prefix.usage);
  change.add_usage(prefix.uncommitted);
  return change.get_charged_bytes();
}

}  // namespace zonestore
