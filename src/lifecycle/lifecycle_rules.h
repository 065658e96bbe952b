#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "cluster/catalog_revision.h"
#include "cluster/coordinator.h"
#include "protocol/object.pb.h"
#include "runtime/sync.h"

namespace zonestore {

struct LifecycleTime {
  int64_t now_ms = 0;
  Duration day_length{};
};

// Compares one object with any number of rules, and parses its attributes at most once.
class LifecycleRuleMatcher {
 public:
  LifecycleRuleMatcher(std::string_view object_key, const pb::ObjectInfo& object)
      : object_key_(object_key), object_(object) {}

  // Whether the rule is enabled and its filter selects the object, which has no legal hold. Age is not considered.
  bool matches_rule(const pb::LifecycleRule& rule);

 private:
  std::string_view object_key_;
  const pb::ObjectInfo& object_;
  std::optional<pb::ObjectAttributes> attributes_;
  bool may_expire_ = false;  // Set with `attributes_`.
};

// Age counts from the last modification, and is not rounded to midnight.
bool is_object_expired(const pb::BucketSettings& settings, std::string_view object_key, const pb::ObjectInfo& object,
                       LifecycleTime time);
bool is_multipart_upload_expired(const pb::BucketSettings& settings, std::string_view object_key,
                                 const pb::UploadInfo& upload, LifecycleTime time);
// Returns the prefixes of the enabled expiration rules, without those that another one covers.
std::vector<std::string> list_expiration_prefixes(const pb::BucketSettings& settings);

// The buckets that have lifecycle rules, by bucket id.
using LifecycleBuckets = std::map<uint64_t, pb::Bucket>;

// Reads the lifecycle rules from the coordinator for all the ranges of one gateway thread.
class LifecycleRuleCache {
 public:
  LifecycleRuleCache(Runtime& runtime, Coordinator& coordinator, Duration max_age)
      : runtime_(runtime), coordinator_(coordinator), max_age_(max_age) {}

  // The rules may be `max_age` old, so they only select the candidates for expiration.
  Task<Result<std::shared_ptr<const LifecycleBuckets>>> get_buckets();
  // Returns the current definition of `cached`, from a read that starts after the call. A deleted bucket has no rules.
  Task<Result<pb::Bucket>> read_bucket(const pb::Bucket& cached);
  // Returns the ids of all buckets, from a read that starts after the call.
  Task<Result<std::set<uint64_t>>> read_bucket_ids();

  // Both reads wait for a call of `confirm_catalog` in this task, which fails if etcd was restored. Never ends.
  Task<> serve_confirmations(std::function<Task<Result<void>>()> confirm_catalog);

 private:
  Task<Result<void>> load_buckets();
  // Returns the result of a confirmation that starts after the call.
  Task<Result<void>> wait_for_confirmation();

  Runtime& runtime_;
  Coordinator& coordinator_;
  Duration max_age_;
  Semaphore refresh_lock_{1};
  std::shared_ptr<const LifecycleBuckets> buckets_;
  CatalogRevision revision_;  // No newer than `buckets_`.
  TimePoint expiry_time_;
  std::set<int64_t> confirmed_revisions_;  // Of the buckets' keys, since `buckets_` was loaded.
  uint64_t confirmation_request_count_ = 0;
  uint64_t answered_request_count_ = 0;
  Result<void> confirmation_result_;
  Condition confirmation_changed_;
};

}  // namespace zonestore
