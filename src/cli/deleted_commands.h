#pragma once

#include <string>

#include "cluster/node_environment.h"

namespace zonestore {

// The kept objects of one key, or of all keys with a prefix.
struct KeptSelection {
  std::string bucket;
  std::string prefix;
  bool is_single_key = false;
};

Task<Result<void>> print_kept_objects(NodeEnvironment environment, KeptSelection selection, bool as_json);
// Restores the version of the key that was deleted last, or the one with `id`.
Task<Result<void>> restore_kept_object(NodeEnvironment environment, std::string bucket, std::string key, std::string id,
                                       bool replaces_object);
Task<Result<void>> purge_kept_objects(NodeEnvironment environment, KeptSelection selection);

// An empty member leaves its setting unchanged. Durations are text such as 90s or 7d.
struct BucketOptions {
  std::string bucket;
  std::string keep_deleted;
  std::string close_after;
  std::string max_event_backlog;
};

Task<Result<void>> set_bucket_options(NodeEnvironment environment, BucketOptions options);

}  // namespace zonestore
