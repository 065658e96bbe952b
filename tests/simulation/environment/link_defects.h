#pragma once

#include <optional>

#include "simulation/environment/random.h"

namespace zonestore::simulation {

// Partial failures of one direction of a link.
struct LinkDefects {
  // Returns the delay that the defects add to a message, or nothing if they drop it.
  std::optional<Duration> draw_delay(Random& random, size_t message_bytes) const {
    constexpr Duration kMinRetransmissionTimeout = 200ms;
    constexpr Duration kMaxRetransmissionDelay = 4s;  // The real transport then closes the connection.
    if (message_bytes > max_message_bytes) return std::nullopt;
    Duration delay{};
    while (delay < kMaxRetransmissionDelay && random.draw_boolean(packet_loss_probability))
      delay += delay + kMinRetransmissionTimeout;
    return delay < kMaxRetransmissionDelay ? std::optional(delay + added_latency) : std::nullopt;
  }

  size_t max_message_bytes = SIZE_MAX;  // Larger messages are lost, as in an MTU black hole.
  // Of each transmission. As in TCP, the message is sent again after 200 ms, and that delay doubles.
  double packet_loss_probability = 0;
  Duration added_latency{};
  // A firewall drops the connections that the source opens. Its replies to the destination's requests pass.
  bool blocks_requests = false;
};

}  // namespace zonestore::simulation
