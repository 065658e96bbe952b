#pragma once

#include <map>
#include <string>

#include "cluster/coordinator.h"
#include "protocol/target_list.pb.h"

namespace zonestore {

using TargetNames = std::map<uint32_t, std::string>;  // By target id.

// The version and the revision are 0 if etcd has no list.
struct StoredTargetList {
  pb::TargetListRecord record;
  int64_t revision = 0;
};

Task<Result<StoredTargetList>> read_target_list(Coordinator& coordinator);

bool has_target(const pb::TargetList& list, uint32_t target_id);

// A real name takes precedence over that of make_unknown_node_name().
void add_target_name(TargetNames& names, const std::string& name);
void add_listed_targets(TargetNames& names, const pb::TargetList& list);

// The result supersedes every list with a lower version.
pb::TargetList make_target_list(uint64_t version, const TargetNames& names);
// The result records the removal of each target of `previous` that `names` omits.
pb::TargetList make_next_target_list(const pb::TargetList& previous, const TargetNames& names);

// Returns the targets of `list` that `reference` neither has nor has removed since. There are none if `reference`
// descends from `list`. Versions do not show that, because a restored etcd assigns them again.
TargetNames find_omitted_targets(const pb::TargetList& list, const pb::TargetList& reference);

}  // namespace zonestore
