#pragma once

#include <optional>

#include "controller/cluster_state.h"

// An operator's declaration that a target or drive will not return. Recovery treats its replicas as gone, so the
// declaration must never apply to one that takes writes.
namespace zonestore {

// Applies a pb::ADMIN_ACTION_DECLARE_LOST `request` to its node's `record`.
// Errors: kInvalidArgument if the node is a gateway, or if the target or drive is serving.
Result<void> declare_loss(const ClusterState& state, const pb::AdministerNodeRequest& request, pb::NodeRecord& record);

// If a target or drive that was declared lost serves again, returns the node's record without that declaration.
std::optional<pb::NodeRecord> revoke_declared_loss(const ClusterState& state, uint32_t node_id);

}  // namespace zonestore
