#include "controller/declared_loss.h"

#include <absl/algorithm/container.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/node_id.h"
#include "controller/target_map.h"

namespace zonestore {

Result<void> declare_loss(const ClusterState& state, const pb::AdministerNodeRequest& request, pb::NodeRecord& record) {
  const uint32_t node_id = compute_node_id(record.name());
  if (record.role() != pb::NODE_ROLE_TARGET) {
    return make_error(ErrorCode::kInvalidArgument, "node={} is a gateway, which stores no data; remove it instead",
                      record.name());
  }
  if (!request.has_drive_id()) {
    if (is_target_reporting(state, node_id)) {
      return make_error(ErrorCode::kInvalidArgument, "target={} is up; name a lost drive with --drive, or drain it",
                        record.name());
    }
    record.set_is_declared_lost(true);
  } else if (is_drive_serving(state, node_id, request.drive_id())) {
    return make_error(ErrorCode::kInvalidArgument, "drive_id={:016x} of target={} is healthy; drain it instead",
                      request.drive_id(), record.name());
  } else if (!absl::c_linear_search(record.declared_lost_drive_ids(), request.drive_id())) {
    // The id is not validated: a drive that failed soon after it was formatted may be in no stored report.
    record.add_declared_lost_drive_ids(request.drive_id());
  }
  ZS_PROBE("controller.loss_declared");
  log_warning("an operator has declared {}target={} lost",
              request.has_drive_id() ? fmt::format("drive_id={:016x} of ", request.drive_id()) : "", record.name());
  return {};
}

std::optional<pb::NodeRecord> revoke_declared_loss(const ClusterState& state, uint32_t node_id) {
  const pb::NodeRecord& stored = state.nodes.at(node_id).record;
  const auto has_returned = [&](uint64_t drive_id) { return is_drive_serving(state, node_id, drive_id); };
  const bool has_target_returned = stored.is_declared_lost() && is_target_reporting(state, node_id);
  if (!has_target_returned && absl::c_none_of(stored.declared_lost_drive_ids(), has_returned)) return std::nullopt;
  ZS_PROBE("controller.declared_loss_revoked");
  pb::NodeRecord record = stored;
  record.clear_is_declared_lost();
  record.clear_declared_lost_drive_ids();
  for (const uint64_t drive_id : stored.declared_lost_drive_ids()) {
    if (!has_returned(drive_id)) record.add_declared_lost_drive_ids(drive_id);
  }
  return record;
}

}  // namespace zonestore
