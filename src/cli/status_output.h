#pragma once

#include <string>

#include "protocol/controller.pb.h"

namespace zonestore {

std::string format_status_json(const pb::ClusterStatus& status);
std::string format_status_text(const pb::ClusterStatus& status);
std::string format_placement_json(const pb::ObjectPlacement& placement);
std::string format_placement_text(const pb::ObjectPlacement& placement);

}  // namespace zonestore
