#include "gateway/bucket_catalog.h"

#include "base/crc.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "gateway/bucket_predecessors.h"
#include "gateway/catalog_guard.h"
#include "gateway/range_client.h"
#include "protocol/keys.h"
#include "protocol/state_token.h"
#include "range/late_request_rule.h"

namespace zonestore {
namespace {

constexpr const char* kWebhookFenceKey = "/zonestore/webhook-fence";

constexpr Duration kDeletionGracePeriod = 100ms;
constexpr uint32_t kRemovalKeyCount = 256;  // They are never deleted, so names share them.
constexpr size_t kMaxConcurrentRecordings = 32;

std::string make_removal_key(std::string_view bucket_key) {
  return fmt::format("{}{}", kBucketRemovalKeyPrefix, compute_crc32c(bucket_key) % kRemovalKeyCount);
}

std::unexpected<Error> make_read_error(const Error& error) {
  return make_error(ErrorCode::kUnavailable, "cannot read buckets from etcd: {}", error.message);
}

std::unexpected<Error> make_write_error(const Error& error) {
  return make_error(ErrorCode::kUnknownOutcome, "etcd did not confirm the change of the bucket: {}", error.message);
}

// Returns a settings_version that has committed. Unless `needs_settings`, any earlier definition suffices.
Task<Result<uint64_t>> log_confirmed_definition(Coordinator& coordinator, RangeClient& ranges, const pb::Bucket& bucket,
                                                bool needs_settings) {
  ZS_CO_ASSIGN(const LoggedVersions logged, co_await read_logged_versions(ranges, bucket));
  if (logged.committed >= bucket.settings_version()) co_return bucket.settings_version();
  if (logged.committed && !needs_settings) co_return *logged.committed;
  // An interrupted change may not have logged the catalog's version. A snapshot without the change would then pass.
  ZS_CO_TRY(co_await confirm_catalog_version(coordinator, ranges));
  ZS_CO_TRY(co_await log_definition(ranges, bucket, logged));
  co_return bucket.settings_version();
}

}  // namespace

BucketCatalog::BucketPointer BucketCatalog::find_cached_bucket(std::string_view name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : entry->second.bucket;
}

std::vector<BucketCatalog::BucketPointer> BucketCatalog::list_cached_buckets() const {
  std::vector<BucketPointer> buckets;
  buckets.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) buckets.push_back(entry.bucket);
  return buckets;
}

Task<Result<BucketCatalog::BucketPointer>> BucketCatalog::load_bucket(std::string name, bool is_hint) {
  ZS_CO_ASSIGN(const Entry entry, co_await read_entry(std::move(name)));
  if (is_hint) co_return entry.bucket;
  ZS_CO_TRY(co_await confirm_catalog_version(coordinator_, ranges_, CatalogDependency::kNoChange));
  ZS_CO_TRY(co_await ensure_recorded(entry.bucket));
  co_return entry.bucket;
}

Task<Result<BucketCatalog::BucketList>> BucketCatalog::load_all_buckets() {
  ZS_CO_ASSIGN(BucketList buckets, co_await read_all_entries());
  // The check in cache_all_entries() logs nothing, so a rebuild could still restore a bucket that `buckets` omits.
  ZS_CO_TRY(co_await confirm_catalog_version(coordinator_, ranges_, CatalogDependency::kRemovals));
  for (auto bucket = buckets.begin(); bucket != buckets.end();) {
    std::vector<Task<Result<void>>> recordings;
    for (; bucket != buckets.end() && recordings.size() < kMaxConcurrentRecordings; ++bucket) {
      if (!is_recorded(**bucket)) recordings.push_back(ensure_recorded(*bucket));
    }
    const std::vector<Result<void>> results = co_await when_all(std::move(recordings));
    for (const Result<void>& result : results) ZS_CO_TRY(result);
  }
  co_return buckets;
}

Task<Result<void>> BucketCatalog::refresh_cache() {
  ZS_CO_ASSIGN(const CatalogRevision revision,
               co_await read_catalog_revision(coordinator_, &Coordinator::poll_shared_key));
  if (revision == refreshed_revision_) co_return {};
  // Preflights use only the cache, so it must not wait for a change that cannot be logged.
  ZS_CO_TRY(co_await read_all_entries());
  ZS_CO_TRY(co_await confirm_catalog_version(coordinator_, ranges_));
  refreshed_revision_ = revision;
  co_return {};
}

// Concurrent callers share any read that started after they arrived, so a thread holds one copy of etcd's values.
Task<Result<BucketCatalog::BucketList>> BucketCatalog::read_all_entries() {
  const uint64_t earlier_read_count = read_count_;
  const Semaphore::Permit lock = co_await full_read_lock_.acquire();
  if (shared_read_number_ <= earlier_read_count) {
    const uint64_t read_number = ++read_count_;
    shared_read_ = co_await cache_all_entries(read_number);
    shared_read_number_ = read_number;
  }
  co_return shared_read_;
}

Task<Result<BucketCatalog::BucketList>> BucketCatalog::cache_all_entries(uint64_t read_number) {
  // A creation with a lower read_number may commit after this read, so only these entries can be found deleted.
  const BucketList earlier_buckets = list_cached_buckets();
  const auto stored = co_await coordinator_.read_buckets();
  if (!stored) co_return make_read_error(stored.error());
  ZS_CO_TRY(co_await confirm_catalog_version(coordinator_, ranges_, CatalogDependency::kNoChange));
  last_full_read_number_ = read_number;
  BucketList buckets;
  for (const CoordinatorEntry& stored_entry : *stored) {
    ZS_CO_ASSIGN(const Entry entry, cache_entry(stored_entry, read_number));
    buckets.push_back(entry.bucket);
  }
  for (const BucketPointer& bucket : earlier_buckets) {
    const auto entry = entries_.find(bucket->name());
    if (entry != entries_.end() && entry->second.read_number < read_number) entries_.erase(entry);
  }
  co_return buckets;
}

Task<Result<BucketCatalog::BucketPointer>> BucketCatalog::create_bucket(std::string name, pb::BucketSettings settings,
                                                                        std::string mark, Precondition precondition) {
  pb::Bucket bucket;
  bucket.set_name(std::move(name));
  bucket.set_bucket_id(std::max(runtime_.generate_random(), kCatalogBucketId + 1));
  bucket.set_generation(1);
  if (settings.ByteSizeLong() > 0) *bucket.mutable_settings() = std::move(settings);
  // It stands in for the marks of the keys in a deleted bucket of this name, so a clock that is ahead must not set it.
  bucket.set_created_ms(get_start_time_ms(runtime_, kNewClusterVersion));
  bucket.set_mark(std::move(mark));
  return store_bucket(std::move(bucket), /*revision=*/0, std::move(precondition));
}

Task<Result<BucketCatalog::BucketPointer>> BucketCatalog::update_settings(std::string name,
                                                                          std::function<void(pb::Bucket&)> modify,
                                                                          Precondition precondition,
                                                                          std::optional<uint64_t> max_lifecycle_bytes,
                                                                          std::optional<int64_t> webhook_fence) {
  const auto modify_settings = [modify = std::move(modify)](pb::Bucket& bucket) {
    modify(bucket);
    bucket.set_settings_version(bucket.settings_version() + 1);
    return true;
  };
  return modify_bucket(std::move(name), modify_settings, std::move(precondition), max_lifecycle_bytes, webhook_fence);
}

Task<Result<int64_t>> BucketCatalog::read_webhook_fence() {
  const Result<CoordinatorEntry> fence = co_await coordinator_.read_key(kWebhookFenceKey);
  if (!fence) co_return make_read_error(fence.error());
  co_return fence->revision;
}

Task<Result<void>> BucketCatalog::raise_webhook_fence() {
  const Result<int64_t> revision = co_await coordinator_.commit_transaction({.writes = {{kWebhookFenceKey, "1"}}});
  if (revision) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "cannot write to etcd: {}", revision.error().message);
}

Task<Result<void>> BucketCatalog::remove_bucket(BucketPointer closed,
                                                std::function<Result<void>(const pb::Bucket&)> check_removal) {
  ZS_CO_ASSIGN(const Entry entry, co_await read_entry(closed->name()));
  if (entry.bucket->bucket_id() != closed->bucket_id() || entry.bucket->generation() != closed->generation()) {
    co_return make_error(ErrorCode::kConflict, "bucket {} was used while it was being deleted", closed->name());
  }
  ZS_CO_TRY(co_await record_predecessor(ranges_, *closed));
  const std::string key = make_bucket_key(closed->name());
  const std::string tombstone_key = fmt::format("{}{:016x}", kBucketTombstoneKeyPrefix, closed->bucket_id());
  ZS_CO_TRY(co_await commit_change({.comparisons = {{key, entry.revision}},
                                    .writes = {{key, std::nullopt},
                                               {tombstone_key, make_index_key(closed->bucket_id(), "")},
                                               {make_removal_key(key), "1"}}},
                                   [&] { return check_removal(*entry.bucket); }));
  entries_.erase(closed->name());
  refreshed_revision_.reset();
  co_return {};
}

Task<Result<BucketCatalog::BucketPointer>> BucketCatalog::reopen_bucket(BucketPointer closed) {
  const auto is_closed = [&](const pb::Bucket& bucket) {
    return bucket.bucket_id() == closed->bucket_id() && bucket.generation() == closed->generation();
  };
  ZS_CO_ASSIGN(const BucketPointer current, co_await load_bucket(closed->name()));
  if (!is_closed(*current)) co_return current;
  co_await runtime_.sleep_for(kDeletionGracePeriod);
  Result<BucketPointer> reopened = co_await modify_bucket(closed->name(), [&](pb::Bucket& bucket) {
    if (!is_closed(bucket)) return false;
    ZS_PROBE("bucket.reopened");
    bucket.set_generation(bucket.generation() + 1);
    return true;
  });
  // Whether or not the generation changed, the caller's request has not executed.
  if (has_error(reopened, ErrorCode::kUnknownOutcome)) co_return make_read_error(reopened.error());
  co_return reopened;
}

bool BucketCatalog::is_recorded(const pb::Bucket& bucket) const {
  const auto entry = entries_.find(bucket.name());
  return entry != entries_.end() && entry->second.recorded_bucket_id == bucket.bucket_id();
}

bool BucketCatalog::has_recorded_settings(const pb::Bucket& bucket) const {
  const auto entry = entries_.find(bucket.name());
  if (entry == entries_.end()) return false;
  const auto [bucket_id, settings_version] = entry->second.recorded_settings;
  return bucket_id == bucket.bucket_id() && settings_version >= bucket.settings_version();
}

Task<Result<void>> BucketCatalog::record_bucket(BucketPointer bucket, bool needs_settings) {
  ZS_PROBE("bucket.recording_started");
  const Result<uint64_t> response = co_await log_confirmed_definition(coordinator_, ranges_, *bucket, needs_settings);
  // A deletion records the bucket before it closes any range.
  if (!has_error(response, ErrorCode::kBucketClosed)) ZS_CO_TRY(response);
  if (const auto entry = entries_.find(bucket->name()); entry != entries_.end()) {
    entry->second.recorded_bucket_id = bucket->bucket_id();
    if (response) entry->second.recorded_settings = {bucket->bucket_id(), *response};
  }
  ZS_CO_TRY(response);
  co_return {};
}

Task<Result<void>> BucketCatalog::ensure_recorded(BucketPointer bucket) {
  if (is_recorded(*bucket)) co_return {};
  const TimePoint deadline = runtime_.get_time() + kRequestHoldTimeout;
  Result<void> recorded;
  // A recording that preceded this call may fail long before the deadline.
  for (bool has_started_recording = false; !has_started_recording;) {
    std::shared_ptr<SharedRecording>& current = recordings_[{bucket->bucket_id(), bucket->generation()}];
    has_started_recording = current == nullptr;
    if (has_started_recording) {
      current = std::make_shared<SharedRecording>();
      scope_.spawn(run_shared_recording(bucket));
    }
    const std::shared_ptr<SharedRecording> recording = current;
    co_await recording->ended.wait_until(runtime_, deadline);
    recorded =
        recording->result.value_or(make_error(ErrorCode::kUnavailable, "its first range or etcd is unavailable"));
    if (recorded || recorded.error().code == ErrorCode::kBucketClosed) co_return {};
    if (runtime_.get_time() >= deadline) break;
  }
  if (has_error(recorded, ErrorCode::kOverloaded)) co_return recorded;
  co_return make_error(ErrorCode::kUnavailable, "cannot confirm that the drives record bucket {}: {}", bucket->name(),
                       recorded.error().message);
}

Task<> BucketCatalog::run_shared_recording(BucketPointer bucket) {
  const auto recording = recordings_.find({bucket->bucket_id(), bucket->generation()});
  recording->second->result = co_await record_bucket(bucket, /*needs_settings=*/false);
  recording->second->ended.notify_all();
  recordings_.erase(recording);
}

Task<Result<int64_t>> BucketCatalog::commit_change(CoordinatorTransaction transaction, Precondition precondition) {
  transaction.comparisons.push_back({kHaltKey, 0});
  transaction.writes.push_back({kCatalogRevisionKey, "1"});
  ZS_CO_TRY(co_await confirm_catalog_version(coordinator_, ranges_));
  if (precondition) ZS_CO_TRY(precondition());
  ZS_PROBE("bucket.change_checked");
  const Result<int64_t> new_revision = co_await coordinator_.commit_transaction(std::move(transaction));
  if (!new_revision && new_revision.error().code != ErrorCode::kConflict)
    co_return make_write_error(new_revision.error());
  const Result<void> confirmed = co_await confirm_catalog_version(coordinator_, ranges_);
  if (!confirmed && new_revision) co_return make_write_error(confirmed.error());
  ZS_CO_TRY(confirmed);
  co_return new_revision;
}

Task<Result<BucketCatalog::Entry>> BucketCatalog::read_entry(std::string name) {
  Result<Entry> entry = co_await run_with_timeout(runtime_, kRequestHoldTimeout, read_entry_in_turn(std::move(name)));
  if (!entry && entry.error().code != ErrorCode::kNoSuchBucket) co_return make_read_error(entry.error());
  if (!entry) ZS_CO_TRY(co_await confirm_catalog_version(coordinator_, ranges_, CatalogDependency::kRemovals));
  co_return entry;
}

// Concurrent callers share any read that started after they arrived.
Task<Result<BucketCatalog::Entry>> BucketCatalog::read_entry_in_turn(std::string name) {
  const uint64_t earlier_read_count = read_count_;
  const KeyLocks::Lock lock = co_await read_locks_.lock_key(name);
  if (const auto entry = entries_.find(name);
      entry != entries_.end() && entry->second.read_number > earlier_read_count) {
    co_return entry->second;
  }
  const uint64_t read_number = ++read_count_;
  ZS_CO_ASSIGN(const CoordinatorEntry stored, co_await coordinator_.read_key(make_bucket_key(name)));
  if (stored.revision != 0) co_return cache_entry(stored, read_number);
  note_finished_read(read_number);
  entries_.erase(name);
  co_return make_error(ErrorCode::kNoSuchBucket, "bucket {} does not exist", name);
}

Task<Result<BucketCatalog::BucketPointer>> BucketCatalog::modify_bucket(std::string name,
                                                                        std::function<bool(pb::Bucket&)> modify,
                                                                        Precondition precondition,
                                                                        std::optional<uint64_t> max_lifecycle_bytes,
                                                                        std::optional<int64_t> webhook_fence) {
  while (true) {
    ZS_CO_ASSIGN(const Entry entry, co_await read_entry(name));
    pb::Bucket bucket = *entry.bucket;
    if (!modify(bucket)) co_return entry.bucket;
    std::vector<CoordinatorTransaction::Comparison> comparisons;
    if (max_lifecycle_bytes) {
      ZS_CO_ASSIGN(const int64_t catalog_revision, co_await check_lifecycle_bytes(bucket, *max_lifecycle_bytes));
      comparisons.push_back({kCatalogRevisionKey, catalog_revision});
    }
    if (webhook_fence) {
      ZS_CO_ASSIGN(const int64_t current_fence, co_await read_webhook_fence());
      if (current_fence != *webhook_fence)
        co_return make_error(ErrorCode::kUnavailable, "a webhook is being removed; repeat the request");
      comparisons.push_back({kWebhookFenceKey, current_fence});
    }
    Result<BucketPointer> stored =
        co_await store_bucket(std::move(bucket), entry.revision, precondition, std::move(comparisons));
    if (!has_error(stored, ErrorCode::kConflict) || has_state_token(stored.error())) co_return stored;
  }
}

Task<Result<int64_t>> BucketCatalog::check_lifecycle_bytes(const pb::Bucket& changed, uint64_t max_lifecycle_bytes) {
  const Result<CoordinatorEntry> catalog = co_await coordinator_.read_key(kCatalogRevisionKey);
  if (!catalog) co_return make_read_error(catalog.error());
  ZS_CO_ASSIGN(const BucketList buckets, co_await read_all_entries());
  uint64_t byte_count = changed.settings().ByteSizeLong();
  for (const BucketPointer& bucket : buckets) {
    if (bucket->name() != changed.name() && !bucket->settings().lifecycle_rules().empty())
      byte_count += bucket->settings().ByteSizeLong();
  }
  if (byte_count <= max_lifecycle_bytes) co_return catalog->revision;
  co_return make_error(
      ErrorCode::kNoSpace,
      "the settings of the buckets with lifecycle rules would have {} bytes; a full cluster's limit is {}", byte_count,
      max_lifecycle_bytes);
}

Task<Result<BucketCatalog::BucketPointer>> BucketCatalog::store_bucket(
    pb::Bucket bucket, int64_t revision, Precondition precondition,
    std::vector<CoordinatorTransaction::Comparison> comparisons) {
  const uint64_t read_number = ++read_count_;
  CoordinatorEntry stored{.key = make_bucket_key(bucket.name())};
  CoordinatorTransaction transaction{.comparisons = {{stored.key, revision}}};
  // The bucket's key has revision 0 again after a later creation and deletion.
  if (revision == 0) {
    const std::string removal_key = make_removal_key(stored.key);
    const Result<CoordinatorEntry> removal = co_await coordinator_.read_key(removal_key);
    if (!removal) co_return make_read_error(removal.error());
    transaction.comparisons.push_back({removal_key, removal->revision});
    ZS_CO_ASSIGN(const int64_t removed_ms,
                 co_await prune_predecessors(ranges_, bucket.name(), runtime_.get_min_unix_time_ms()));
    bucket.set_predecessor_removed_ms(removed_ms);
    // It stands in for the marks of the predecessor's keys.
    bucket.set_created_ms(std::max(bucket.created_ms(), removed_ms));
    // An HTTP date has whole seconds, and must not identify objects of both the removed bucket and its successor.
    if (removed_ms != 0) {
      const auto delay = ((removed_ms / 1000 + 1) * 1s) - (runtime_.get_min_unix_time_ms() * 1ms);
      if (delay > 0s) co_await runtime_.sleep_for(std::min<Duration>(delay, 1s));
    }
  }
  stored.value = bucket.SerializeAsString();
  transaction.writes.push_back({stored.key, stored.value});
  transaction.comparisons.insert(transaction.comparisons.end(), comparisons.begin(), comparisons.end());
  ZS_CO_ASSIGN(stored.revision, co_await commit_change(std::move(transaction), std::move(precondition)));
  ZS_CO_ASSIGN(const Entry entry, cache_entry(stored, read_number));
  co_return entry.bucket;
}

Result<BucketCatalog::Entry> BucketCatalog::cache_entry(const CoordinatorEntry& stored, uint64_t read_number) {
  // A restored etcd may reuse a revision for another value.
  Entry entry{.value_hash = KeyHash()(stored.value), .revision = stored.revision, .read_number = read_number};
  const auto previous = entries_.find(std::string_view(stored.key).substr(std::string_view(kBucketKeyPrefix).size()));
  if (previous != entries_.end() && previous->second.revision == entry.revision &&
      previous->second.value_hash == entry.value_hash) {
    entry.bucket = previous->second.bucket;
  } else {
    auto bucket = std::make_shared<pb::Bucket>();
    if (!bucket->ParseFromString(stored.value))
      return make_error(ErrorCode::kCorruption, "the value of etcd key {} is malformed", stored.key);
    entry.bucket = std::move(bucket);
  }
  note_finished_read(read_number);
  if (Entry& cached = entries_[entry.bucket->name()]; cached.read_number < read_number) {
    entry.recorded_bucket_id = cached.recorded_bucket_id;
    entry.recorded_settings = cached.recorded_settings;
    cached = entry;
  }
  return entry;
}

}  // namespace zonestore
