#include "cluster/map_relay.h"

#include "base/probe.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr int kFanOut = 8;
constexpr Duration kUpdateTimeout = 250ms;
// A complete map has megabytes, and its kFanOut copies share the sender's link.
constexpr Duration kTimeoutPerByte = 200ns;
// If the sender's own link is the cause of the failures, more attempts would add to its load.
constexpr int kMaxAttemptCount = 3;
constexpr size_t kMaxPendingCount = 256;
constexpr size_t kWindowSize = 24;

}  // namespace

void MapRelay::forward_update(pb::UpdateMapRequest update) {
  const auto addresses = std::exchange(*update.mutable_addresses(), {});
  for (int first = 0; first < std::min(kFanOut, addresses.size()) && pending_count_ < kMaxPendingCount; ++first) {
    update.clear_addresses();
    for (int index = first; index < addresses.size(); index += kFanOut) update.add_addresses(addresses[index]);
    ++pending_count_;
    scope_.spawn(send_to_subtree(update));
  }
}

Task<> MapRelay::wait_for_capacity() {
  while (pending_count_ >= kWindowSize) co_await update_ended_.wait();
}

Task<> MapRelay::send_to_subtree(pb::UpdateMapRequest update) {
  const Duration timeout = kUpdateTimeout + kTimeoutPerByte * std::ssize(update.map().entries());
  for (int attempt = 0; attempt < kMaxAttemptCount && !update.addresses().empty(); ++attempt) {
    const std::string address = update.addresses(0);
    update.mutable_addresses()->DeleteSubrange(0, 1);
    if (co_await call_rpc(transport_, address, kUpdateMap, update, timeout)) break;
    ZS_PROBE("map_relay.recipient_failed");
  }
  --pending_count_;
  update_ended_.notify_all();
}

}  // namespace zonestore
