#pragma once

#include "target/drive_store.h"

namespace zonestore {

// In bytes per second.
double compute_scrub_rate(const TargetConfig& config, const DriveGeometry& geometry);

// Verifies the header, footer and records of every replica on the drive, in endless paced passes, and marks damaged
// replicas. The superblock stores the position, from which a pass resumes soon after start-up. Damage that a read finds
// starts the next pass at once, because the drive probably has more.
Task<> scrub_drive(TargetContext& context, DriveStore& store);

// Executes one pb::ScrubReplicaRequest, without pacing. Requires: the replica has a zone.
Task<Result<pb::ScrubReplicaResponse>> continue_scrub(std::shared_ptr<StoredReplica> replica, uint64_t scrub_id);

}  // namespace zonestore
