#pragma once

#include <cstdint>
#include <optional>

#include "protocol/quota.pb.h"
#include "runtime/runtime.h"

namespace zonestore {

// Decides on the writes of one range to one prefix with a quota.
//
// A write must fit in the quota together with the other ranges' bytes, as the ledger last gave them. That figure may be
// arbitrarily old, so the write must also fit in the allowance, which only a new figure refills. Consider the last
// answer of the ledger after which its range admits a write: the reports then added up to at most the quota, and each
// range ends at most one allowance above its report. No clock is involved.
//
// A new owner starts with one allowance, so that its writes do not wait until it has loaded and counted its index.
class Allowance {
 public:
  enum class Decision : uint8_t { kAdmit, kAwaitLedger, kRefuse };

  Allowance(uint64_t max_bytes, uint64_t min_allowance_bytes, TimePoint now);

  uint64_t get_max_bytes() const { return max_bytes_; }
  // The bytes of the other ranges, or 0 while they are unknown.
  uint64_t get_other_bytes() const { return is_acknowledged_ ? ledger_bytes_ : 0; }
  void update_rule(const pb::QuotaUpdate::Rule& rule);

  // `used_bytes` is this range's charge, with its uncommitted writes. It is absent until the range has counted.
  Decision admit_growth(uint64_t growth_bytes, std::optional<uint64_t> used_bytes, TimePoint now);
  // Returns true once after half of the allowance is spent.
  bool take_refill_request();
  // Whether the ledger's figure exceeds the range's charge, and so must be corrected by a later report.
  bool has_reservation() const { return reported_reservation_bytes_ > 0; }

  // Returns the bytes to report. One report is in flight at a time.
  uint64_t start_report(uint64_t used_bytes, TimePoint now);
  // Requires: the ledger has a report of every range of the prefix.
  void acknowledge_report(uint64_t other_bytes);

 private:
  // The growth that the range may admit beyond a report which the ledger has answered.
  uint64_t get_allowance_bytes() const;

  uint64_t max_bytes_;
  uint64_t min_allowance_bytes_;
  uint64_t remaining_bytes_ = get_allowance_bytes();
  uint64_t unreported_bytes_ = 0;  // Admitted since start_report().
  bool is_acknowledged_ = false;
  bool is_refill_requested_ = false;
  // Until is_acknowledged_: the total of all ranges, including this one's previous owner, plus what was admitted since.
  uint64_t ledger_bytes_ = 0;
  uint64_t blind_bytes_ = 0;
  TimePoint start_time_;
  bool may_write_blind_ = false;
  // A write that exceeds the allowance is reported before it is admitted. This is the charge that includes it.
  uint64_t reserved_level_bytes_ = 0;
  TimePoint reservation_end_time_;
  uint64_t reported_reservation_bytes_ = 0;
};

}  // namespace zonestore
