#pragma once

#include <cstdint>

namespace zonestore {

// How a payload reaches the three replicas of a log segment. See journal/relayed-replication.md.
enum class Replication : uint8_t {
  kDirect,  // The gateway sends it three times. That saves a hop, which pays where the gateway's link is no limit.
  kRelay,   // The gateway sends it to one of the targets, which forwards it to the other two.
};

}  // namespace zonestore
