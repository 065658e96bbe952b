#pragma once

#include <string>

#include "cluster/node_environment.h"
#include "protocol/cluster_version.h"

namespace zonestore {

// A client chooses its keys, so they must not reach a terminal as control sequences or as further lines.
std::string quote_text(const std::string& text);

// For the --prefix of a new quota or credential, which nothing compares with existing keys. Warns if it looks like a
// path or a URL. Errors: kInvalidArgument for a character that its author cannot see, as from a file of Windows.
Result<void> check_new_prefix(const std::string& bucket, const std::string& prefix);

// Errors: kInvalidArgument if `bucket` is no valid name; those of check_feature_enabled().
Task<Result<void>> check_bucket_command(NodeEnvironment environment, const std::string& bucket, Feature feature);

}  // namespace zonestore
