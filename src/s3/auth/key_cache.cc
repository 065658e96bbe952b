#include "s3/auth/key_cache.h"

#include <algorithm>
#include <mutex>

#include "s3/s3_error.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

constexpr std::string_view kNotLoadedMessage = "the gateway has not loaded the access keys from etcd yet";
constexpr Duration kLoadTimeout = 4s;
constexpr Duration kLoadCheckInterval = 20ms;

}  // namespace

Task<> KeyCache::wait_until_current(Runtime& runtime) const {
  const TimePoint deadline = read_clock_() + kLoadTimeout;
  while (!is_current() && runtime.get_time() < deadline) co_await runtime.sleep_for(kLoadCheckInterval);
}

Result<std::string> KeyCache::find_secret(std::string_view access_key_id, std::string_view parent_key_id) const {
  const std::shared_lock lock(mutex_);
  const auto key = secrets_.find(parent_key_id);
  const bool is_revoked = revocations_.contains_id(access_key_id) || revocations_.contains_id(parent_key_id);
  if (key == secrets_.end() || is_revoked) {
    if (!is_loaded_ || (lacks_keys_ && !is_revoked))
      return make_error(ErrorCode::kUnavailable, "{}", kNotLoadedMessage);
    return make_error(S3Error::kInvalidAccessKeyId, "access key id {} is unknown, revoked or lacks its session token",
                      access_key_id);
  }
  return key->second;
}

Result<void> KeyCache::check_loaded() const {
  if (is_complete()) return {};
  const std::shared_lock lock(mutex_);
  return make_error(ErrorCode::kUnavailable, "{}{}{}", kNotLoadedMessage, load_error_.empty() ? "" : ": ", load_error_);
}

Result<void> KeyCache::check_current() const {
  const bool is_recent = has_recent_check();
  ZS_TRY(check_loaded());
  if (is_recent) return {};
  return make_error(ErrorCode::kUnavailable, "the gateway has not checked for revocations within max_age={}s",
                    to_seconds(kMaxCheckAge));
}

Result<void> KeyCache::check_cutoffs(const CredentialScope& scope) const {
  if (scope.expiration_unix_s <= cutoff_unix_s_) {
    return make_error(S3Error::kInvalidAccessKeyId,
                      "the cluster has recorded that credentials valid until {} have expired",
                      format_amz_time(scope.expiration_unix_s));
  }
  if (scope.expiration_unix_s > lost_expiration_unix_s_ || scope.revocation_generation >= lost_generation_) return {};
  const std::shared_lock lock(mutex_);
  for (const LostRevocations& lost : revocations_.get_lost_revocations()) {
    if (scope.expiration_unix_s > lost.expiration_unix_s || scope.revocation_generation >= lost.generation) continue;
    return make_error(S3Error::kInvalidAccessKeyId,
                      "a rebuild has invalidated the earlier credentials that expire by {}; issue new ones",
                      format_amz_time(lost.expiration_unix_s));
  }
  return {};
}

bool KeyCache::is_session_revoked(const CredentialScope& scope) const {
  if (scope.session_name.empty()) return false;
  const std::shared_lock lock(mutex_);
  return scope.session_revision < revocations_.get_session_revision(scope.session_name);
}

void KeyCache::set_revocation_fields(CredentialScope& scope) const {
  const std::shared_lock lock(mutex_);
  scope.revocation_generation = lost_generation_;
  scope.session_revision = revocations_.get_session_revision(scope.session_name);
}

std::vector<std::string> KeyCache::list_disabled_ids() const {
  const std::shared_lock lock(mutex_);
  std::vector<std::string> ids;
  std::ranges::copy_if(disabled_ids_, std::back_inserter(ids),
                       [this](const std::string& id) { return !revocations_.contains_id(id); });
  return ids;
}

bool KeyCache::accepts_all_keys() const {
  if (!is_current() || !list_disabled_ids().empty()) return false;
  // After a rebuild, the added keys may be known only to the drives until the first one is enabled.
  const std::shared_lock lock(mutex_);
  return !secrets_.empty();
}

void KeyCache::add_revocations(std::vector<std::string> ids) {
  const std::scoped_lock lock(mutex_);
  for (std::string& id : ids) revocations_.add_revocation(std::move(id));
  cutoff_unix_s_ = revocations_.get_cutoff_unix_s();
  for (const LostRevocations& lost : revocations_.get_lost_revocations()) {
    lost_expiration_unix_s_ = std::max(lost_expiration_unix_s_.load(), lost.expiration_unix_s);
    lost_generation_ = std::max(lost_generation_.load(), lost.generation);
  }
  ++version_;
}

void KeyCache::clear_session_revocations() {
  const std::scoped_lock lock(mutex_);
  revocations_.clear_session_revocations();
  ++version_;
}

void KeyCache::set_secrets(KeySecrets secrets, std::set<std::string> disabled_ids, bool is_confirmed) {
  const std::scoped_lock lock(mutex_);
  is_loaded_ = is_confirmed;
  secrets_ = std::move(secrets);
  disabled_ids_ = std::move(disabled_ids);
  ++version_;
}

void KeyCache::set_load_error(std::string message) {
  const std::scoped_lock lock(mutex_);
  load_error_ = std::move(message);
}

void KeyCache::set_pending_changes(bool lacks_revocations, bool lacks_keys) {
  lacks_revocations_ = lacks_revocations;
  lacks_keys_ = lacks_keys;
}

void KeyCache::record_check(TimePoint start_time) {
  const std::scoped_lock lock(mutex_);
  check_time_ = std::max(check_time_.load(), start_time);
}

}  // namespace zonestore
