#include "s3/auth/key_cache_writer.h"

#include "base/log.h"

namespace zonestore {
namespace {

void record_result(const Result<void>& result, std::string& last_error) {
  if (!result && last_error.empty()) {
    log_warning("cannot refresh access keys and revocations: {}", result.error().message);
  }
  last_error = result ? "" : result.error().message;
}

}  // namespace

bool KeyCacheWriter::renew_turn(uint64_t& term, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (term == 0 || term != term_) {
    if (now < turn_end_time_) return false;
    term = ++term_;
  }
  turn_end_time_ = now + kTurnTimeout;
  return true;
}

std::optional<pb::KeyLog> KeyCacheWriter::get_log() const {
  const std::scoped_lock lock(mutex_);
  return log_;
}

void KeyCacheWriter::apply_etcd_log(const pb::KeyLog& log, std::optional<uint64_t> earlier_position) {
  const std::scoped_lock lock(mutex_);
  // Another log has arrived during the read. If this one is not merely late, the next poll reads it again.
  if (log_ && get_log_position(log_) != earlier_position && get_log_version(log) <= get_log_version(*log_)) return;
  apply_log(log);
}

void KeyCacheWriter::apply_peer_log(const pb::KeyLog& log) {
  const std::scoped_lock lock(mutex_);
  if (!log_) return;
  if (get_log_version(log) > max_version_ || !KeyChangeLog(log).list_changes_since(get_log_position(log_)).has_gap)
    apply_log(log);
}

bool KeyCacheWriter::has_applied(KeyLogVersion version) const {
  const std::scoped_lock lock(mutex_);
  return version <= max_version_;
}

void KeyCacheWriter::apply_log(const pb::KeyLog& log) {
  if (get_log_position(log) == get_log_position(log_)) return;
  const KeyChanges changes = KeyChangeLog(log).list_changes_since(get_log_position(log_));
  cache_.add_revocations(changes.revoked_ids);
  if (changes.has_gap) ++gap_count_;
  if (changes.has_gap && get_log_version(log) > max_version_) required_gap_count_ = gap_count_;
  if (changes.has_gap || changes.has_key_change) ++key_change_count_;
  max_version_ = std::max(max_version_, get_log_version(log));
  log_ = log;
  publish_pending_changes();
}

void KeyCacheWriter::publish_pending_changes() {
  cache_.set_pending_changes(/*lacks_revocations=*/closed_gap_count_ < required_gap_count_,
                             /*lacks_keys=*/loaded_key_change_count_ < key_change_count_);
}

void KeyCacheWriter::record_poll(TimePoint start_time, const Result<void>& result) {
  const std::scoped_lock lock(mutex_);
  record_result(result, poll_error_);
  if (!result) return;
  poll_time_ = std::max(poll_time_, start_time);
  if (loaded_key_change_count_ == key_change_count_) up_to_date_time_ = poll_time_;
  cache_.record_check(start_time);
}

TimePoint KeyCacheWriter::get_poll_time() const {
  const std::scoped_lock lock(mutex_);
  return poll_time_;
}

uint64_t KeyCacheWriter::get_key_change_count() const {
  const std::scoped_lock lock(mutex_);
  return key_change_count_;
}

uint64_t KeyCacheWriter::get_loaded_key_change_count() const {
  const std::scoped_lock lock(mutex_);
  return loaded_key_change_count_;
}

Result<void> KeyCacheWriter::check_term(const Load& load) const {
  if (load.term == term_) return {};
  return make_error(ErrorCode::kFenced, "another thread has taken over from term={}", load.term);
}

Result<void> KeyCacheWriter::set_unconfirmed_keys(const Load& load, const KeySet& keys) {
  const std::scoped_lock lock(mutex_);
  ZS_TRY(check_term(load));
  // A rebuild disables every key, which needs no confirmation.
  const bool is_rebuilt = keys.rebuild_revision != 0 && keys.rebuild_revision != rebuild_revision_;
  if (is_rebuilt || !cache_.is_loaded()) cache_.set_secrets(keys.secrets, keys.disabled_ids, /*is_confirmed=*/false);
  if (is_rebuilt) {
    // If etcd has lost a session's revision, credentials that were issued with it would escape the next revocation.
    cache_.clear_session_revocations();
    ++gap_count_;
  }
  return {};
}

bool KeyCacheWriter::has_gap(Load& load) const {
  const std::scoped_lock lock(mutex_);
  load.gap_count = gap_count_;
  return closed_gap_count_ != gap_count_;
}

void KeyCacheWriter::add_revocations(const Load& load, std::vector<std::string> ids) {
  const std::scoped_lock lock(mutex_);
  if (check_term(load)) cache_.add_revocations(std::move(ids));
}

Result<void> KeyCacheWriter::close_gap(const Load& load) {
  const std::scoped_lock lock(mutex_);
  ZS_TRY(check_term(load));
  closed_gap_count_ = load.gap_count;
  publish_pending_changes();
  return {};
}

Result<void> KeyCacheWriter::set_confirmed_keys(const Load& load, KeySet keys) {
  const std::scoped_lock lock(mutex_);
  ZS_TRY(check_term(load));
  rebuild_revision_ = keys.rebuild_revision;
  cache_.set_secrets(std::move(keys.secrets), std::move(keys.disabled_ids), /*is_confirmed=*/true);
  loaded_key_change_count_ = load.key_change_count;
  if (loaded_key_change_count_ == key_change_count_) up_to_date_time_ = poll_time_;
  publish_pending_changes();
  return {};
}

void KeyCacheWriter::record_load(const Result<void>& result) {
  const std::scoped_lock lock(mutex_);
  record_result(result, load_error_);
  cache_.set_load_error(load_error_);
}

std::string KeyCacheWriter::get_stale_reason(TimePoint min_time) const {
  const std::scoped_lock lock(mutex_);
  if (cache_.is_loaded() && up_to_date_time_ >= min_time) return "";
  if (!poll_error_.empty()) return poll_error_;
  return load_error_.empty() ? "it is still reading them from etcd" : load_error_;
}

}  // namespace zonestore
