#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "quota/allowance.h"
#include "quota/prefix_map.h"
#include "quota/usage.h"
#include "range/quota_guard.h"
#include "range/range.h"
#include "runtime/sync.h"

namespace zonestore {

// The usage and the quotas of one serving range. It counts only what a quota or a recent query needs.
class RangeQuotas final : public QuotaGuard {
 public:
  // Asks for a report once this long has passed since the start of the previous one.
  using ReportCallback = std::function<void(Duration)>;

  RangeQuotas(Runtime& runtime, Range& range, ReportCallback request_report);
  RangeQuotas(const RangeQuotas&) = delete;
  RangeQuotas& operator=(const RangeQuotas&) = delete;
  ~RangeQuotas() override { range_.set_quota_guard(nullptr); }

  Range& get_range() const { return range_; }
  // Performs the scans, in steps. Never ends.
  Task<> count_usage();

  void count_record(const LogRecord& record) override;
  std::optional<Task<Error>> charge_write(std::string_view key, std::span<const LogWrite> writes,
                                          uint64_t first_lsn) override;

  // Returns the usage by bucket id, or null until the scan that the first call starts has ended.
  const std::map<uint64_t, Usage>* count_buckets();
  // Returns null unless the range has the quota, and has counted it.
  const Usage* find_prefix_usage(std::string_view index_prefix) const;

  // The report has the prefixes that have changed, and those that other ranges share.
  void start_report(pb::QuotaReport& report);
  // `update` is null if the ledger has not answered.
  void finish_report(const pb::QuotaUpdate* update);

 private:
  using Body = std::pair<std::string, StreamId>;  // With its key.

  struct Prefix {
    std::string index_prefix;
    bool is_shared = false;
    Allowance allowance;
    UsageScan scan;
    Usage usage{};
    Usage uncommitted{};
    bool is_changed = false;  // It is in `changed_prefixes_`.
    bool is_removed = false;
    uint64_t ended_report_sequence = 0;
    Condition report_ended{};
    uint64_t other_reserved_bytes = 0;    // A part of the allowance's other bytes.
    std::optional<Body> yielding_body{};  // It was refused for the sake of the others, and may not be aborted yet.
  };
  using PrefixPointer = std::shared_ptr<Prefix>;

  struct UncommittedWrite {
    uint64_t first_lsn = 0;
    Usage growth;
    PrefixPointer prefix;
  };

  struct RefusedWrite {
    uint64_t growth_bytes = 0;
    uint64_t own_reserved_bytes = 0;
    bool is_for_metadata = false;
    std::optional<Body> yielding_body{};  // Its own, if it is to fail instead of waiting for other reservations.
  };

  Task<> wait_for_scan();
  Result<void> advance_scans();
  static Task<Error> refuse_write(Runtime& runtime, PrefixPointer prefix, RefusedWrite write,
                                  uint64_t awaited_sequence);
  std::optional<Body> select_yielding_body(const Prefix& prefix, std::span<const LogWrite> writes);
  void apply_rules(const pb::QuotaUpdate& update);
  void put_rule(const pb::QuotaUpdate::Rule& rule);
  void mark_changed(const PrefixPointer& prefix);
  void release_committed_writes();
  // Returns the charge once the uncommitted writes and `change` are applied, or nothing until the prefix is counted.
  static std::optional<uint64_t> get_used_bytes(const Prefix& prefix, Usage change = {});

  Runtime& runtime_;
  Range& range_;
  const pb::KeyInterval interval_;
  const ReportCallback request_report_;

  std::optional<UsageScan> bucket_scan_;
  std::map<uint64_t, Usage> bucket_usages_;
  TimePoint bucket_expiration_time_;  // Of those two.
  std::deque<PrefixPointer> uncounted_prefixes_;
  Condition scan_added_;

  uint64_t rules_version_ = 0;
  PrefixMap<PrefixPointer> prefixes_;
  std::deque<UncommittedWrite> uncommitted_writes_;
  std::vector<PrefixPointer> changed_prefixes_;
  std::vector<PrefixPointer> reported_prefixes_;  // Those of the report in flight.
  uint64_t report_count_ = 0;
};

}  // namespace zonestore
