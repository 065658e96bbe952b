#pragma once

#include <string>

#include "cluster/node_environment.h"

namespace zonestore {

// `max_size` is text such as 500GB.
Task<Result<void>> set_quota(NodeEnvironment environment, std::string bucket, std::string prefix, std::string max_size);
Task<Result<void>> remove_quota(NodeEnvironment environment, std::string bucket, std::string prefix);
// An empty `bucket` stands for all buckets.
Task<Result<void>> print_quotas(NodeEnvironment environment, std::string bucket, bool as_json);
Task<Result<void>> print_usage(NodeEnvironment environment, std::string bucket, std::string prefix, bool as_json);
// Returns a JSON array with the usage of each bucket, for the status page.
Task<Result<std::string>> fetch_bucket_usages(NodeEnvironment environment);

}  // namespace zonestore
