#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/catalog_revision.h"
#include "runtime/sync.h"

namespace zonestore {

class EtcdCoordinator;
struct EtcdPage;

// Implements EtcdCoordinator::read_buckets(). Every gateway thread calls that after every change of a bucket, so it
// transfers only the buckets that have changed, and an interrupted call keeps its progress.
class EtcdBucketCache {
 public:
  explicit EtcdBucketCache(EtcdCoordinator& coordinator) : coordinator_(coordinator) {}

  Task<Result<std::vector<CoordinatorEntry>>> read_buckets();

 private:
  Task<Result<void>> update_entries();
  // Returns the first page without its entries. Only if `has_more` is false, `entries_` includes its snapshot.
  Task<Result<EtcdPage>> read_changed_entries(int64_t min_store_revision);
  // Requires: `entries_` includes the snapshot at `store_revision`.
  Task<Result<void>> erase_deleted_entries(int64_t store_revision);

  EtcdCoordinator& coordinator_;
  Semaphore lock_{1};
  std::map<std::string, CoordinatorEntry> entries_;
  int64_t complete_revision_ = 0;  // `entries_` includes each bucket whose last write has at most this revision.
  CatalogRevision catalog_revision_;
  bool is_current_ = false;  // `entries_` equals etcd's buckets for as long as etcd has `catalog_revision_`.
};

}  // namespace zonestore
