#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "gateway/catalog_guard.h"
#include "protocol/cluster_version.h"
#include "protocol/range.pb.h"

namespace zonestore {

class Caller;
class RangeClient;
class TargetMonitor;

struct RecordValue {
  uint64_t version = 0;  // It grows with each replacement, and is 0 for an absent record.
  std::string bytes;
};

// A set of names, a few of which have a value, that survives the loss of etcd.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Returns the names that start with `prefix`, without it, in order.
  virtual Task<Result<std::vector<std::string>>> list_records(std::string prefix) = 0;
  virtual Task<Result<void>> add_record(std::string name) = 0;
  // Adds `names` although the cluster is full. It lists every record, so it is the fallback for add_record().
  // Errors: kNoSpace, without any effect, if all records together would exceed their share of the reserve of zones.
  virtual Task<Result<void>> add_records_to_reserve(std::set<std::string> names) = 0;
  virtual Task<Result<void>> remove_record(std::string name) = 0;
  virtual Task<Result<RecordValue>> read_value(std::string name) = 0;
  // It succeeds on a full cluster, so the number of such names and the size of `bytes` must be small constants.
  // Errors: kConflict if the record no longer has `version`, unless it now holds `bytes`.
  virtual Task<Result<void>> replace_value(std::string name, uint64_t version, std::string bytes) = 0;
  virtual ClusterVersion get_cluster_version() const = 0;
  // See confirm_catalog_version().
  virtual Task<Result<void>> confirm_coordinator(CatalogDependency dependency) = 0;
  // Whether this thread owns the first range. That selects one thread for periodic work, without mutual exclusion.
  virtual bool is_owned_locally() const = 0;
};

// Visits the objects under kCatalogBucketId whose names start with `prefix`, in order.
Task<Result<void>> visit_system_records(RangeClient& ranges, std::string prefix,
                                        std::function<void(const pb::ListEntry&)> visit);

// Each name is an object under kCatalogBucketId, which no S3 request can address.
class SystemRecords final : public RecordStore {
 public:
  SystemRecords(NodeEnvironment environment, ClusterView& view, RangeClient& ranges, const TargetMonitor& targets)
      : environment_(environment), view_(view), ranges_(ranges), targets_(targets) {}

  // Returns a copy whose mutations execute only while `caller` waits. See Incarnation.
  SystemRecords bind_caller(const Caller& caller) const {
    SystemRecords bound = *this;
    bound.caller_ = &caller;
    return bound;
  }

  Task<Result<std::vector<std::string>>> list_records(std::string prefix) override;
  Task<Result<void>> add_record(std::string name) override;
  Task<Result<void>> add_records_to_reserve(std::set<std::string> names) override;
  Task<Result<void>> remove_record(std::string name) override;
  Task<Result<RecordValue>> read_value(std::string name) override;
  Task<Result<void>> replace_value(std::string name, uint64_t version, std::string bytes) override;
  ClusterVersion get_cluster_version() const override { return view_.get_cluster_version(); }
  Task<Result<void>> confirm_coordinator(CatalogDependency dependency) override;
  bool is_owned_locally() const override;

 private:
  Task<Result<void>> send_mutation(pb::RangeRequest request);

  NodeEnvironment environment_;
  ClusterView& view_;
  RangeClient& ranges_;
  const TargetMonitor& targets_;
  const Caller* caller_ = nullptr;
};

}  // namespace zonestore
