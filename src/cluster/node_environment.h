#pragma once

#include "cluster/coordinator.h"
#include "rpc/transport.h"
#include "runtime/runtime.h"

namespace zonestore {

// Everything outside one thread of a node, apart from drives. It outlives the node. The simulator replaces all of it.
struct NodeEnvironment {
  Runtime& runtime;
  RpcTransport& transport;
  Coordinator& coordinator;
};

}  // namespace zonestore
