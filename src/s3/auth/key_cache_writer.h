#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "s3/auth/key_cache.h"
#include "s3/auth/key_registry.h"

namespace zonestore {

// What the KeyLoaders of one process share: how far the KeyCache is loaded, and which of them has the turn to read
// etcd. Each change of the turn starts a new term. A thread that was stuck holds old data, so the steps of a load fail
// with kFenced once its term has ended. Thread-safe.
class KeyCacheWriter {
 public:
  // A thread that does not renew its turn for this long loses it to any other.
  static constexpr Duration kTurnTimeout = 1s;

  // The counts are those at the start of the step that they precede.
  struct Load {
    uint64_t term = 0;
    uint64_t key_change_count = 0;
    uint64_t gap_count = 0;
  };

  explicit KeyCacheWriter(KeyCache& cache) : cache_(cache) {}

  KeyCache& get_cache() { return cache_; }
  // `term` is the caller's last one, or 0. Returns whether the caller has the turn, and then updates `term`.
  bool renew_turn(uint64_t& term, TimePoint now);

  // Returns the last applied log, if any.
  std::optional<pb::KeyLog> get_log() const;
  // `log` is from a read of etcd that started when get_log() had `earlier_position`. It may be older than that one, if
  // etcd was restored.
  void apply_etcd_log(const pb::KeyLog& log, std::optional<uint64_t> earlier_position);
  // Ignores `log` unless it is newer than the applied ones.
  void apply_peer_log(const pb::KeyLog& log);
  // Returns whether a log with at least `version` has been applied.
  bool has_applied(KeyLogVersion version) const;
  // `start_time` is that of a poll of etcd.
  void record_poll(TimePoint start_time, const Result<void>& result);
  // Returns the start of the last successful poll.
  TimePoint get_poll_time() const;

  // Changes that need a load. The second count never exceeds the first.
  uint64_t get_key_change_count() const;
  uint64_t get_loaded_key_change_count() const;

  // The steps of a load, in order.
  Result<void> set_unconfirmed_keys(const Load& load, const KeySet& keys);
  // Returns whether all revocations must be read, and sets `load.gap_count`.
  bool has_gap(Load& load) const;
  // If the term has ended, close_gap() reports that.
  void add_revocations(const Load& load, std::vector<std::string> ids);
  Result<void> close_gap(const Load& load);
  Result<void> set_confirmed_keys(const Load& load, KeySet keys);
  void record_load(const Result<void>& result);

  // Returns why the cache is not loaded or etcd has not confirmed it since `min_time`, or an empty string.
  std::string get_stale_reason(TimePoint min_time) const;

 private:
  // These require `mutex_`.
  void apply_log(const pb::KeyLog& log);
  Result<void> check_term(const Load& load) const;
  void publish_pending_changes();

  KeyCache& cache_;
  mutable std::mutex mutex_;
  uint64_t term_ = 0;
  TimePoint turn_end_time_ = TimePoint::min();

  std::optional<pb::KeyLog> log_;
  KeyLogVersion max_version_;  // Of all applied logs.
  // How often a log has lacked the position of the previous one, and the count at the start of the last complete read
  // of all revocations.
  uint64_t gap_count_ = 0;
  uint64_t closed_gap_count_ = 0;
  // The count after the last gap that may hide revocations. One that an empty or restored etcd causes hides none.
  uint64_t required_gap_count_ = 0;
  uint64_t key_change_count_ = 0;
  uint64_t loaded_key_change_count_ = 0;
  int64_t rebuild_revision_ = 0;  // As of the secrets in the cache.

  TimePoint poll_time_ = TimePoint::min();
  TimePoint up_to_date_time_ = TimePoint::min();
  std::string poll_error_;
  std::string load_error_;
};

}  // namespace zonestore
