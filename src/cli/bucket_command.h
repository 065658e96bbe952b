#pragma once

#include <string>

#include "cluster/node_environment.h"
#include "protocol/cluster_version.h"

namespace zonestore {

// A client chooses its keys, so they must not reach a terminal as control sequences or as further lines.
std::string quote_text(const std::string& text);

// Errors: kInvalidArgument if `bucket` is no valid name; those of check_feature_enabled().
Task<Result<void>> check_bucket_command(NodeEnvironment environment, const std::string& bucket, Feature feature);

}  // namespace zonestore
