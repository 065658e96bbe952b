#include "quota/allowance.h"

#include <algorithm>
#include <utility>

namespace zonestore {
namespace {

// A range of production writes half of it in 12 s, so it outlasts a failover of the ledger or the loading of an index.
constexpr uint64_t kMaxAllowanceBytes = uint64_t{256} << 20;
// Without any total, the first allowance could go to a prefix that is full. A small range has counted its keys after
// the first time, and the other ranges have reported to a new ledger after the second.
constexpr Duration kMaxWaitForCount = 200ms;
constexpr Duration kMaxWaitForTotal = 1s;
// Far above the interval at which a gateway repeats a write that it holds.
constexpr Duration kReservationLifetime = 500ms;

}  // namespace

Allowance::Allowance(uint64_t max_bytes, uint64_t min_allowance_bytes, TimePoint now)
    : max_bytes_(max_bytes), min_allowance_bytes_(min_allowance_bytes), start_time_(now) {}

uint64_t Allowance::get_allowance_bytes() const {
  return std::clamp(max_bytes_ / 100, min_allowance_bytes_, kMaxAllowanceBytes);
}

void Allowance::update_rule(const pb::QuotaUpdate::Rule& rule) {
  max_bytes_ = rule.max_bytes();
  remaining_bytes_ = std::min(remaining_bytes_, get_allowance_bytes() + reported_reservation_bytes_);
  if (is_acknowledged_) return;
  ledger_bytes_ = rule.total().bytes();
  may_write_blind_ |= rule.total().is_complete();
}

Allowance::Decision Allowance::admit_growth(uint64_t growth_bytes, std::optional<uint64_t> used_bytes, TimePoint now) {
  if (used_bytes.value_or(0) + get_other_bytes() + growth_bytes > max_bytes_) return Decision::kRefuse;
  may_write_blind_ |= now - start_time_ >= (used_bytes ? kMaxWaitForTotal : kMaxWaitForCount);
  // The total may be too high, so it refuses nothing.
  if (!is_acknowledged_ && (!may_write_blind_ || ledger_bytes_ + blind_bytes_ + growth_bytes > max_bytes_))
    return Decision::kAwaitLedger;
  if (growth_bytes > remaining_bytes_) {
    if (used_bytes && growth_bytes > get_allowance_bytes() / 2) {
      reserved_level_bytes_ = std::max(reserved_level_bytes_, *used_bytes + growth_bytes);
      reservation_end_time_ = now + kReservationLifetime;
    }
    return Decision::kAwaitLedger;
  }
  if (used_bytes.value_or(0) + growth_bytes >= reserved_level_bytes_) reserved_level_bytes_ = 0;
  remaining_bytes_ -= growth_bytes;
  unreported_bytes_ += growth_bytes;
  blind_bytes_ += growth_bytes;
  return Decision::kAdmit;
}

bool Allowance::take_refill_request() {
  return remaining_bytes_ < get_allowance_bytes() / 2 && !std::exchange(is_refill_requested_, true);
}

uint64_t Allowance::start_report(uint64_t used_bytes, TimePoint now) {
  if (now >= reservation_end_time_) reserved_level_bytes_ = 0;
  reported_reservation_bytes_ = std::max(reserved_level_bytes_, used_bytes) - used_bytes;
  // The ledger may apply the report although its answer is lost.
  remaining_bytes_ = std::min(remaining_bytes_, get_allowance_bytes() + reported_reservation_bytes_);
  unreported_bytes_ = 0;
  return used_bytes + reported_reservation_bytes_;
}

void Allowance::acknowledge_report(uint64_t other_bytes) {
  const uint64_t granted_bytes = get_allowance_bytes() + reported_reservation_bytes_;
  remaining_bytes_ = granted_bytes - std::min(granted_bytes, unreported_bytes_);
  ledger_bytes_ = other_bytes;
  is_acknowledged_ = true;
  is_refill_requested_ = false;
}

}  // namespace zonestore
