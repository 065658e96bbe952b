#include "lifecycle/lifecycle_rules.h"

#include <algorithm>
#include <set>

#include "cluster/coordinator_keys.h"
#include "protocol/object_attributes.h"

namespace zonestore {
namespace {

bool is_older_than(int64_t time_ms, uint32_t day_count, LifecycleTime time) {
  return time.now_ms - time_ms >= int64_t{day_count} * (time.day_length / 1ms);
}

bool matches_key(const pb::LifecycleRule& rule, std::string_view object_key) {
  return rule.is_enabled() && object_key.starts_with(rule.prefix());
}

bool matches_size(const pb::LifecycleRule& rule, uint64_t size) {
  return (!rule.has_size_greater_than() || size > rule.size_greater_than()) &&
         (!rule.has_size_less_than() || size < rule.size_less_than());
}

bool matches_tags(const pb::LifecycleRule& rule, const pb::ObjectAttributes& attributes) {
  return std::ranges::all_of(rule.tags(), [&](const pb::NameValue& required) {
    return std::ranges::any_of(attributes.tags(), [&](const pb::NameValue& tag) {
      return tag.name() == required.name() && tag.value() == required.value();
    });
  });
}

}  // namespace

bool LifecycleRuleMatcher::matches_rule(const pb::LifecycleRule& rule) {
  if (!matches_key(rule, object_key_) || !matches_size(rule, object_.size())) return false;
  if (!attributes_) {
    may_expire_ = attributes_.emplace().ParseFromString(object_.attributes()) && !has_legal_hold(*attributes_);
  }
  return may_expire_ && matches_tags(rule, *attributes_);
}

bool is_object_expired(const pb::BucketSettings& settings, std::string_view object_key, const pb::ObjectInfo& object,
                       LifecycleTime time) {
  // The entry with an empty key is the copy of the bucket's definition.
  if (object_key.empty()) return false;
  LifecycleRuleMatcher matcher(object_key, object);
  return std::ranges::any_of(settings.lifecycle_rules(), [&](const pb::LifecycleRule& rule) {
    const bool is_due =
        (rule.has_expiration_days() && is_older_than(object.modified_ms(), rule.expiration_days(), time)) ||
        (rule.has_expiration_date_ms() && time.now_ms >= rule.expiration_date_ms());
    return is_due && matcher.matches_rule(rule);
  });
}

bool is_multipart_upload_expired(const pb::BucketSettings& settings, std::string_view object_key,
                                 const pb::UploadInfo& upload, LifecycleTime time) {
  return std::ranges::any_of(settings.lifecycle_rules(), [&](const pb::LifecycleRule& rule) {
    return matches_key(rule, object_key) && rule.has_abort_upload_days() &&
           is_older_than(upload.created_ms(), rule.abort_upload_days(), time);
  });
}

std::vector<std::string> list_expiration_prefixes(const pb::BucketSettings& settings) {
  std::set<std::string> sorted_prefixes;
  for (const pb::LifecycleRule& rule : settings.lifecycle_rules()) {
    if (rule.is_enabled() && (rule.has_expiration_days() || rule.has_expiration_date_ms())) {
      sorted_prefixes.insert(rule.prefix());
    }
  }
  std::vector<std::string> prefixes;
  for (const std::string& prefix : sorted_prefixes) {
    if (prefixes.empty() || !prefix.starts_with(prefixes.back())) prefixes.push_back(prefix);
  }
  return prefixes;
}

Task<Result<std::shared_ptr<const LifecycleBuckets>>> LifecycleRuleCache::get_buckets() {
  const Semaphore::Permit lock = co_await refresh_lock_.acquire();
  const TimePoint start_time = runtime_.get_time();
  if (buckets_ != nullptr && start_time < expiry_time_) co_return buckets_;
  // A stale answer may delay a bucket's first rule. Otherwise it would also cause scans for a removed one.
  const auto read = buckets_ != nullptr && buckets_->empty() ? &Coordinator::poll_shared_key : &Coordinator::read_key;
  ZS_CO_ASSIGN(const CatalogRevision revision, co_await read_catalog_revision(coordinator_, read));
  if (buckets_ == nullptr || revision != revision_) ZS_CO_TRY(co_await load_buckets());
  revision_ = revision;
  expiry_time_ = start_time + max_age_;
  co_return buckets_;
}

Task<Result<void>> LifecycleRuleCache::load_buckets() {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_buckets());
  LifecycleBuckets buckets;
  for (const CoordinatorEntry& entry : entries) {
    pb::Bucket bucket;
    if (bucket.ParseFromString(entry.value) && !bucket.settings().lifecycle_rules().empty()) {
      buckets.emplace(bucket.bucket_id(), bucket);
    }
  }
  confirmed_revisions_.clear();
  buckets_ = std::make_shared<const LifecycleBuckets>(std::move(buckets));
  co_return {};
}

Task<Result<pb::Bucket>> LifecycleRuleCache::read_bucket(const pb::Bucket& cached) {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(make_bucket_key(cached.name())));
  pb::Bucket bucket;
  if (!bucket.ParseFromString(entry.value)) co_return make_error(ErrorCode::kCorruption, "malformed key={}", entry.key);
  if (bucket.bucket_id() != cached.bucket_id()) bucket.Clear();
  if (!confirmed_revisions_.contains(entry.revision)) ZS_CO_TRY(co_await wait_for_confirmation());
  confirmed_revisions_.insert(entry.revision);
  co_return bucket;
}

Task<Result<std::set<uint64_t>>> LifecycleRuleCache::read_bucket_ids() {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_buckets());
  std::set<uint64_t> bucket_ids;
  for (const CoordinatorEntry& entry : entries) {
    pb::Bucket bucket;
    if (!bucket.ParseFromString(entry.value))
      co_return make_error(ErrorCode::kCorruption, "malformed key={}", entry.key);
    bucket_ids.insert(bucket.bucket_id());
  }
  ZS_CO_TRY(co_await wait_for_confirmation());
  co_return bucket_ids;
}

Task<> LifecycleRuleCache::serve_confirmations(std::function<Task<Result<void>>()> confirm_catalog) {
  while (true) {
    while (answered_request_count_ == confirmation_request_count_) co_await confirmation_changed_.wait();
    const uint64_t request_count = confirmation_request_count_;
    confirmation_result_ = co_await confirm_catalog();
    answered_request_count_ = request_count;
    confirmation_changed_.notify_all();
  }
}

Task<Result<void>> LifecycleRuleCache::wait_for_confirmation() {
  const uint64_t request_count = ++confirmation_request_count_;
  confirmation_changed_.notify_all();
  while (answered_request_count_ < request_count) co_await confirmation_changed_.wait();
  co_return confirmation_result_;
}

}  // namespace zonestore
