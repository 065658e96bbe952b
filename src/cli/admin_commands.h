#pragma once

#include <string>

#include "cli/settings.h"
#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"

namespace zonestore {

// If no controller answers within `timeout`, the status is `unavailable` and says why.
Task<pb::ClusterStatus> fetch_status(NodeEnvironment environment, Duration timeout);

// Each prints its result to standard output.
Task<Result<void>> print_status(NodeEnvironment environment, bool as_json);
Task<Result<void>> print_placement(NodeEnvironment environment, std::string bucket, std::string key, bool as_json);
// `drive_id` is hexadecimal, or empty for the whole node.
Task<Result<void>> administer_node(NodeEnvironment environment, pb::AdminAction action, std::string node_name,
                                   std::string drive_id);
Task<Result<void>> finalize_upgrade(NodeEnvironment environment);
// `code` is "K+M" or "off".
Task<Result<void>> switch_coding(NodeEnvironment environment, std::string code);

}  // namespace zonestore
