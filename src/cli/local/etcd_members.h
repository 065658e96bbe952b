#pragma once

#include <vector>

#include "cli/local/cluster_directory.h"

namespace zonestore {

// Starts stopped etcd members without letting one vote from an empty or old disk.
//
// While the others have a quorum, a member rejoins as a new, empty learner and votes only once it has caught up.
// Otherwise its data is needed, and it starts only if that data has the generation of its latest start or stop.
Result<void> start_etcd_members(ClusterDirectory& directory, const std::vector<LocalNode*>& members);

// Makes every existing copy of the member's data directory recognizable as old.
Result<void> advance_etcd_generation(const LocalNode& member);

// Deletes the data of all members, which must be stopped. They next start as a new, empty etcd.
void erase_etcd_members(ClusterDirectory& directory);

}  // namespace zonestore
