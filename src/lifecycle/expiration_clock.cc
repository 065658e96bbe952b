#include "lifecycle/expiration_clock.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace zonestore {
namespace {

// A suspension of this host looks like a jump of the same length. Signatures allow as much skew, so a larger error of
// the clocks is noticed: it makes the requests of clients fail.
constexpr Duration kMaxAcceptedJump = 15min;

}  // namespace

void ExpirationClock::compare_clocks() {
  if (runtime_.reference_time.lacks_reading()) return;
  const TimePoint now = runtime_.get_time();
  const Duration lower_offset = (runtime_.get_min_unix_time_ms() * 1ms) - now.time_since_epoch();
  const Duration upper_offset = (runtime_.get_max_unix_time_ms() * 1ms) - now.time_since_epoch();
  // It follows the upper bound back, because that dates the writes.
  offset_ = std::min(offset_.value_or(upper_offset), upper_offset);
  const Duration lag = lower_offset - *offset_;
  if (lag <= kMaxAcceptedJump) offset_ = std::max(*offset_, lower_offset);
  if (std::exchange(has_warned_, lag > kMaxAcceptedJump) || !has_warned_) return;
  log_warning(
      "the clocks have jumped ahead by {}s, which the expiration of objects ignores: correct them, or restart this "
      "gateway if they are right",
      lag / 1s);
}

int64_t ExpirationClock::get_time_ms() const {
  if (!offset_) return 0;
  return std::min<int64_t>(runtime_.get_min_unix_time_ms(), (runtime_.get_time().time_since_epoch() + *offset_) / 1ms);
}

}  // namespace zonestore
