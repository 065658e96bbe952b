#pragma once

#include <map>
#include <string>

#include "protocol/target_list.pb.h"

namespace zonestore {

using TargetNames = std::map<uint32_t, std::string>;  // By target id.

// A real name takes precedence over that of make_unknown_node_name().
void add_target_name(TargetNames& names, const std::string& name);
void add_listed_targets(TargetNames& names, const pb::TargetList& list);

pb::TargetList make_target_list(uint64_t version, const TargetNames& names);

}  // namespace zonestore
