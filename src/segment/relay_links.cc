#include "segment/relay_links.h"

#include "base/probe.h"
#include "protocol/relay_messages.h"
#include "segment/target_monitor.h"

namespace zonestore {
namespace {

// With 10 s, 4% of a slow gateway's bytes went directly. See journal/relayed-replication.md.
constexpr Duration kRelayLinkLifetime = 60s;
constexpr Duration kRelayLinkTestTimeout = 2s;
constexpr Duration kRelayLinkRetestDelay = 500ms;

}  // namespace

bool RelayLinks::check_relay_link(uint32_t relay_id, uint32_t target_id) {
  const TimePoint now = runtime_.get_time();
  if (now >= next_link_cleanup_time_) {
    next_link_cleanup_time_ = now + kRelayLinkLifetime;
    erase_if(relay_links_,
             [&](const auto& entry) { return std::max(entry.second.expiry_time, entry.second.next_test_time) <= now; });
  }
  RelayLink& link = relay_links_[{relay_id, target_id}];
  if (now < link.expiry_time) return true;
  if (now >= link.next_test_time) {
    link.next_test_time = TimePoint::max();
    scope_.spawn(test_relay_link(relay_id, target_id));
  }
  return false;
}

Task<> RelayLinks::test_relay_link(uint32_t relay_id, uint32_t target_id) {
  const auto reply = co_await targets_.call_target(relay_id, kTestRelayLink, {target_id}, kRelayLinkTestTimeout);
  if (!reply) ZS_PROBE("target_monitor.relay_link_failed");
  const TimePoint now = runtime_.get_time();
  relay_links_[{relay_id, target_id}] = {.expiry_time = reply ? now + kRelayLinkLifetime : TimePoint::min(),
                                         .next_test_time = now + kRelayLinkRetestDelay};
}

void RelayLinks::record_relay_outcome(uint32_t relay_id, uint32_t target_id, bool has_succeeded) {
  RelayLink& link = relay_links_[{relay_id, target_id}];
  const TimePoint now = runtime_.get_time();
  link.expiry_time = has_succeeded && now < link.expiry_time ? now + kRelayLinkLifetime : TimePoint::min();
}

}  // namespace zonestore
