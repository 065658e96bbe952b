#pragma once

#include <vector>

#include "cli/local/cluster_directory.h"

namespace zonestore {

// Starts stopped etcd members without letting one vote from an empty or old disk.
//
// While the others have a quorum, a member rejoins as a new, empty learner and votes only once it has caught up.
// Otherwise its data is needed, and it starts only if that data carries the stamp of its latest start.
Result<void> start_etcd_members(ClusterDirectory& directory, const std::vector<LocalNode*>& members);

// Deletes the data of all members, which must be stopped. They next start as a new, empty etcd.
void erase_etcd_members(ClusterDirectory& directory);

}  // namespace zonestore
