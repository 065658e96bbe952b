#pragma once

#include "rebuild/rebuild.h"

namespace zonestore {

// Rebuilds etcd, and prints what was found and what the operator must do next.
Task<Result<void>> run_rebuild(NodeEnvironment environment, RebuildOptions options);

}  // namespace zonestore
