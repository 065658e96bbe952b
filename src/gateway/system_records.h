#pragma once

#include <set>
#include <string>

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"

namespace zonestore {

class RangeClient;

// A set of names that survives the loss of etcd. Each is an empty object under kCatalogBucketId, which no S3 request
// can address.
class SystemRecords {
 public:
  SystemRecords(NodeEnvironment environment, ClusterView& view, RangeClient& ranges)
      : environment_(environment), view_(view), ranges_(ranges) {}

  Task<Result<std::set<std::string>>> list_records();
  Task<Result<void>> add_record(std::string name);
  Task<Result<void>> remove_record(std::string name);

  // Whether this thread owns the first range. That selects one thread for periodic work, without mutual exclusion.
  bool is_owned_locally() const;

 private:
  NodeEnvironment environment_;
  ClusterView& view_;
  RangeClient& ranges_;
};

}  // namespace zonestore
