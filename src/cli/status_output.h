#pragma once

#include <string>

#include "protocol/controller.pb.h"

namespace zonestore {

// The output of `zonestore status` and `zonestore locate`. Scripts depend on the JSON field names (docs/commands.md).
std::string format_status_json(const pb::ClusterStatus& status);
std::string format_status_text(const pb::ClusterStatus& status);
std::string format_placement_json(const pb::ObjectPlacement& placement);
std::string format_placement_text(const pb::ObjectPlacement& placement);

}  // namespace zonestore
