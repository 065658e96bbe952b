#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <shared_mutex>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "s3/auth/credentials.h"
#include "s3/auth/revocation_set.h"

namespace zonestore {

// The secrets of access keys, by id.
using KeySecrets = std::map<std::string, std::string, std::less<>>;

// A gateway's copy of the KeyRegistry. One KeyCacheWriter writes it, and every thread reads it. Thread-safe.
class KeyCache {
 public:
  // No request is authenticated unless etcd or the other nodes were asked for revocations this recently.
  static constexpr Duration kMaxCheckAge = 2s;

  // `read_clock` must not be cached, since a pause of the process may begin anywhere.
  explicit KeyCache(std::function<TimePoint()> read_clock) : read_clock_(std::move(read_clock)) {}

  // Changes with every modification. It takes no lock.
  uint64_t get_version() const { return version_; }
  // Until then revocations are unknown, so every request is refused.
  bool is_loaded() const { return is_loaded_; }
  // Whether it is loaded, and is not known to lack revocations.
  bool is_complete() const { return is_loaded_ && !lacks_revocations_; }
  bool has_recent_check() const { return read_clock_() <= check_time_.load() + kMaxCheckAge; }
  // In this order, because a check may reveal that revocations are missing.
  bool is_current() const { return has_recent_check() && is_complete(); }
  // Another thread may load the keys, so this polls. It gives up after some seconds.
  Task<> wait_until_current(Runtime& runtime) const;

  // Returns the secret of the access key `parent_key_id`, which is `access_key_id` or has issued it.
  // A secret authorizes nothing unless check_loaded() succeeds.
  // Errors: InvalidAccessKeyId if either id is revoked or the key is unknown, or kUnavailable if it may not be loaded
  // yet.
  Result<std::string> find_secret(std::string_view access_key_id, std::string_view parent_key_id) const;
  // Errors: kUnavailable, whose message names nodes, so it is only for a request with a valid signature.
  Result<void> check_loaded() const;
  // The same for is_current().
  Result<void> check_current() const;
  // Errors: InvalidAccessKeyId if a cutoff or a LostRevocations covers the credentials with `scope`.
  Result<void> check_cutoffs(const CredentialScope& scope) const;
  bool is_session_revoked(const CredentialScope& scope) const;
  // Sets the fields of `scope` that exempt new credentials from the revocations so far.
  void set_revocation_fields(CredentialScope& scope) const;
  // Returns the keys that a rebuild has disabled, and that have been neither enabled nor removed since.
  std::vector<std::string> list_disabled_ids() const;
  // Whether the credentials of every key that was not removed are accepted.
  bool accepts_all_keys() const;

  void add_revocations(std::vector<std::string> ids);
  // Requires: !is_loaded(), until all revocations have been added again.
  void clear_session_revocations();
  // is_loaded() becomes `is_confirmed`.
  void set_secrets(KeySecrets secrets, std::set<std::string> disabled_ids, bool is_confirmed);
  void set_load_error(std::string message);
  void set_pending_changes(bool lacks_revocations, bool lacks_keys);
  // The cache has the revocations of all nodes that answered a request made at `start_time`.
  void record_check(TimePoint start_time);

 private:
  const std::function<TimePoint()> read_clock_;
  mutable std::shared_mutex mutex_;
  KeySecrets secrets_;
  std::set<std::string> disabled_ids_;
  std::string load_error_;
  RevocationSet revocations_;
  std::atomic<uint64_t> version_ = 1;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<bool> lacks_revocations_ = false;
  std::atomic<bool> lacks_keys_ = false;
  std::atomic<TimePoint> check_time_ = TimePoint::min();
  std::atomic<int64_t> cutoff_unix_s_ = 0;
  // The maxima of all LostRevocations. Credentials beyond either need no lock.
  std::atomic<int64_t> lost_expiration_unix_s_ = 0;
  std::atomic<uint64_t> lost_generation_ = 0;
};

}  // namespace zonestore
