#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/catalog_revision.h"
#include "cluster/coordinator.h"
#include "gateway/catalog_guard.h"
#include "protocol/object.pb.h"
#include "range/key_locks.h"
#include "runtime/task_scope.h"

namespace zonestore {

class RangeClient;

// The bucket definitions in etcd, and one thread's cache of them. A stale entry is harmless: the ranges of a deleted
// bucket answer kBucketClosed.
class BucketCatalog {
 public:
  using BucketPointer = std::shared_ptr<const pb::Bucket>;
  using BucketList = std::vector<BucketPointer>;
  // Evaluated immediately before the compare-and-swap of a change. Its error cancels the change. Every change of the
  // bucket after the evaluation makes that compare-and-swap fail, however long it is delayed.
  using Precondition = std::function<Result<void>()>;

  BucketCatalog(Runtime& runtime, Coordinator& coordinator, RangeClient& ranges)
      : runtime_(runtime), coordinator_(coordinator), ranges_(ranges) {}

  int64_t get_min_unix_time_ms() const { return runtime_.get_min_unix_time_ms(); }
  // Returns null if the cache has no such bucket.
  BucketPointer find_cached_bucket(std::string_view name) const;
  std::vector<BucketPointer> list_cached_buckets() const;

  // Both read etcd, and update the cache. Errors: kNoSuchBucket, kUnavailable.
  // A hint is for a request to a range, which validates it.
  Task<Result<BucketPointer>> load_bucket(std::string name, bool is_hint = false);
  Task<Result<BucketList>> load_all_buckets();
  // Updates the cache if a bucket has changed since the last call.
  Task<Result<void>> refresh_cache();

  // Errors: kConflict if the bucket exists, or may have been removed during the call.
  Task<Result<BucketPointer>> create_bucket(std::string name, pb::BucketSettings settings, std::string mark,
                                            Precondition precondition);
  // Errors: kNoSpace if the settings of all buckets with lifecycle rules would exceed `max_lifecycle_bytes`;
  // kUnavailable if raise_webhook_fence() has been called since read_webhook_fence() returned `webhook_fence`.
  Task<Result<BucketPointer>> update_settings(std::string name, std::function<void(pb::Bucket&)> modify,
                                              Precondition precondition, std::optional<uint64_t> max_lifecycle_bytes,
                                              std::optional<int64_t> webhook_fence);
  // See WebhookRegistry::claim_webhooks().
  Task<Result<int64_t>> read_webhook_fence();
  Task<Result<void>> raise_webhook_fence();
  // `check_removal` is a Precondition that gets the stored definition.
  // Requires: every range has closed `closed`. Errors: kConflict if a request has reopened it.
  Task<Result<void>> remove_bucket(BucketPointer closed, std::function<Result<void>(const pb::Bucket&)> check_removal);
  // Called after kBucketClosed. Returns the current definition, first cancelling a deletion that has not finished.
  Task<Result<BucketPointer>> reopen_bucket(BucketPointer closed);

  // Logs the definition in the bucket's first range, from which etcd can be rebuilt. Unless `needs_settings`, an
  // earlier definition suffices.
  Task<Result<void>> record_bucket(BucketPointer bucket, bool needs_settings = true);
  // True if this thread knows that a definition of the bucket has been logged.
  bool is_recorded(const pb::Bucket& bucket) const;
  // The same for a definition with these or later settings.
  bool has_recorded_settings(const pb::Bucket& bucket) const;
  // Precedes every answer that shows the bucket to exist, because its creation may have been interrupted.
  // Concurrent calls share their requests. Errors: kUnavailable, kOverloaded.
  Task<Result<void>> ensure_recorded(BucketPointer bucket);

 private:
  struct Entry {
    BucketPointer bucket;
    size_t value_hash = 0;
    int64_t revision = 0;
    uint64_t read_number = 0;                         // Of the read that produced it.
    uint64_t recorded_bucket_id = 0;                  // Set by record_bucket().
    std::pair<uint64_t, uint64_t> recorded_settings;  // The bucket id and the settings_version.
  };

  // A call of record_bucket() that any number of requests await.
  struct SharedRecording {
    std::optional<Result<void>> result;
    Condition ended;
  };

  Task<> run_shared_recording(BucketPointer bucket);
  // Requires: the first comparison is that of the bucket's key.
  Task<Result<int64_t>> commit_change(CoordinatorTransaction transaction, Precondition precondition);
  Task<Result<BucketList>> read_all_entries();
  Task<Result<BucketList>> cache_all_entries(uint64_t read_number);
  Task<Result<Entry>> read_entry(std::string name);
  Task<Result<Entry>> read_entry_in_turn(std::string name);
  // Stores the result of `modify`, unless it returns false.
  Task<Result<BucketPointer>> modify_bucket(std::string name, std::function<bool(pb::Bucket&)> modify,
                                            Precondition precondition = {},
                                            std::optional<uint64_t> max_lifecycle_bytes = {},
                                            std::optional<int64_t> webhook_fence = {});
  // Returns the revision of kCatalogRevisionKey for which the result holds.
  Task<Result<int64_t>> check_lifecycle_bytes(const pb::Bucket& changed, uint64_t max_lifecycle_bytes);
  Task<Result<BucketPointer>> store_bucket(pb::Bucket bucket, int64_t revision, Precondition precondition,
                                           std::vector<CoordinatorTransaction::Comparison> comparisons = {});
  Result<Entry> cache_entry(const CoordinatorEntry& stored, uint64_t read_number);
  // A read that a later read_all_entries() has overtaken may undo its effect, so the next refresh repeats that.
  void note_finished_read(uint64_t read_number) {
    if (read_number < last_full_read_number_) refreshed_revision_.reset();
  }

  Runtime& runtime_;
  Coordinator& coordinator_;
  RangeClient& ranges_;
  std::optional<CatalogRevision> refreshed_revision_;
  uint64_t last_full_read_number_ = 0;
  std::map<std::string, Entry, std::less<>> entries_;
  uint64_t read_count_ = 0;
  KeyLocks read_locks_;
  Semaphore full_read_lock_{1};
  Result<BucketList> shared_read_;  // The result of the last cache_all_entries().
  uint64_t shared_read_number_ = 0;
  // By bucket id and generation.
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<SharedRecording>> recordings_;
  TaskScope scope_;
};

}  // namespace zonestore
