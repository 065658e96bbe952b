#pragma once

#include "protocol/controller.pb.h"
#include "rpc/transport.h"
#include "runtime/task_scope.h"

namespace zonestore {

// One vertex of the tree that broadcasts map updates. Delivery is best effort: heartbeat replies repair any loss.
class MapRelay {
 public:
  explicit MapRelay(RpcTransport& transport) : transport_(transport) {}

  // Sends `update` to the first few of its addresses, each with a share of the others. The last ones become leaves.
  void forward_update(pb::UpdateMapRequest update);
  // Resumes when few updates await their replies. Otherwise this node's own link may be overloaded.
  Task<> wait_for_capacity();

 private:
  // Tries the addresses of `update` in order, until one accepts it together with the remaining ones.
  Task<> send_to_subtree(pb::UpdateMapRequest update);

  RpcTransport& transport_;
  size_t pending_count_ = 0;
  Condition update_ended_;
  TaskScope scope_;
};

}  // namespace zonestore
