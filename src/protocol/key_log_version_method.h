#pragma once

#include "protocol/key_check_methods.h"

namespace zonestore {

// kReadKeyLog without the log's `value`. It needs Feature::kPeerRevocations.
inline constexpr RpcMethod<pb::ReadKeyLogRequest, pb::KeyLog> kReadKeyLogVersion{404};
// On a link that drops large packets, a log blocks its connection. So it avoids the lane of kReadKeyLogVersion.
inline constexpr RpcMethod<pb::ReadKeyLogRequest, pb::KeyLog> kReadKeyLogInBulkLane{kReadKeyLog.id, RpcLane::kBulk};

// Turns a reply to kReadKeyLog into one to kReadKeyLogVersion.
inline pb::KeyLog strip_log_value(pb::KeyLog log) {
  log.clear_value();
  return log;
}

}  // namespace zonestore
