#pragma once

#include "target/drive_store.h"

namespace zonestore {

// Verifies the header, footer and records of every replica on the drive, in endless paced passes, and marks damaged
// replicas. The first pass starts soon after start-up, because damage marks are kept only in memory. Damage that
// a read finds starts the next pass at once, because the drive probably has more.
Task<> scrub_drive(TargetContext& context, DriveStore& store);

}  // namespace zonestore
