#include "gateway/owner_window.h"

#include <algorithm>

namespace zonestore {
namespace {

constexpr uint64_t kMinShareBytes = uint64_t{64} << 10;
constexpr uint64_t kMinRequestBytes = uint64_t{16} << 10;  // A smaller request counts as this size.
// Far above the latency of a commit, so only queueing at the owner shrinks the window.
constexpr Duration kTargetLatency = 100ms;
constexpr double kShrinkStep = 1.02;
constexpr double kMaxShrinkFactor = 8;

}  // namespace

uint64_t OwnerWindow::get_request_units(uint64_t payload_bytes, uint32_t sender_count) const {
  const double share_count = std::min(sender_count * shrink_factor_, double{kMaxWindowBytes} / kMinShareBytes);
  const double units = static_cast<double>(std::max(payload_bytes, kMinRequestBytes)) * share_count;
  return std::min(static_cast<uint64_t>(units), kMaxWindowBytes);
}

void OwnerWindow::record_served_response(Duration latency) {
  ++response_counts_.served;
  const double step = latency > kTargetLatency ? kShrinkStep : 1 / kShrinkStep;
  shrink_factor_ = std::clamp(shrink_factor_ * step, 1.0, kMaxShrinkFactor);
}

}  // namespace zonestore
