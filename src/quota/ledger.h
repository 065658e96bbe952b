#pragma once

#include <deque>
#include <optional>

#include "protocol/quota.pb.h"
#include "quota/prefix_map.h"
#include "runtime/runtime.h"

namespace zonestore {

// The thread that owns this index key has the ledger. The names of the quotas' system records start with it.
inline constexpr std::string_view kQuotaRecordPrefix = "quota/";
inline std::string get_ledger_key() { return make_index_key(kCatalogBucketId, kQuotaRecordPrefix); }

// The latest report for each part of one prefix. It holds no more entries than the prefix has ranges.
class PrefixCharges {
 public:
  explicit PrefixCharges(std::string_view index_prefix);

  // Returns false, and changes nothing, if a later report covers a part of the interval.
  bool put_charge(const pb::QuotaReport& report, uint64_t bytes, uint64_t reserved_bytes = 0);
  pb::QuotaUpdate::Total get_total() const;

 private:
  struct Part {
    std::pair<uint64_t, uint64_t> version;  // The epoch and the sequence of the report, or zeros without one.
    uint64_t bytes = 0;
    uint64_t reserved_bytes = 0;
  };
  using Parts = std::map<std::string, Part, std::less<>>;

  // Returns the part that starts at `key`. If that divides a part, the lower half keeps its bytes.
  Parts::iterator split_part(const std::string& key);

  pb::KeyInterval interval_;
  Parts parts_;  // By first key. They cover `interval_`.
  uint64_t total_bytes_ = 0;
  uint64_t total_reserved_bytes_ = 0;
  size_t unreported_part_count_ = 1;
};

// The quotas of the cluster, and what the ranges have reported of them. It is only in memory: a new one starts with the
// stored rules, and the ranges then repeat their reports.
class QuotaLedger {
 public:
  struct Quota {
    uint64_t max_bytes = 0;
    PrefixCharges charges;
  };

  explicit QuotaLedger(Runtime& runtime) : rules_version_((runtime.generate_random() >> 2) + (uint64_t{1} << 62)) {}

  const PrefixMap<Quota>& get_quotas() const { return quotas_; }
  // Returns another prefix with a quota that starts with `index_prefix`, or that `index_prefix` starts with.
  std::optional<std::string> find_overlap(std::string_view index_prefix) const;
  // Requires: find_overlap() finds none.
  void set_quota(const std::string& index_prefix, uint64_t max_bytes);
  void remove_quota(const std::string& index_prefix);

  // It is never 0, and another ledger has other versions.
  uint64_t get_rules_version() const { return rules_version_; }
  bool may_have_changed_since(std::string_view index_prefix, uint64_t rules_version) const;

  pb::QuotaUpdate answer_report(const pb::QuotaReport& report);

 private:
  void record_change(const std::string& index_prefix);

  PrefixMap<Quota> quotas_;
  uint64_t rules_version_;
  std::deque<std::string> changed_prefixes_;  // Of the latest versions, oldest first.
};

}  // namespace zonestore
