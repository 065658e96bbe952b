#include "s3/auth/key_loader.h"

#include "base/log.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRetryInterval = 200ms;
// An election in etcd, or a failover of the first range, is not a problem.
constexpr Duration kMaxUnreportedAge = 10s;

}  // namespace

KeyLoader::KeyLoader(Runtime& runtime, KeyRegistry registry, RecordStore& records, KeyCache& cache)
    : runtime_(runtime),
      registry_(std::move(registry)),
      records_(records),
      cache_(cache),
      up_to_date_time_(runtime.get_time()) {
  tasks_.spawn(poll_changes());
  tasks_.spawn(reload_changed_keys());
}

std::string KeyLoader::get_stale_reason() const {
  if (cache_.is_loaded() && runtime_.get_time() - up_to_date_time_ <= kMaxUnreportedAge) return "";
  if (!poll_error_.empty()) return poll_error_;
  return load_error_.empty() ? "it is still reading them from etcd" : load_error_;
}

void KeyLoader::record_result(const Result<void>& result, std::string& last_error) {
  if (!result && last_error.empty()) {
    log_warning("cannot refresh access keys and revocations: {}", result.error().message);
  }
  last_error = result ? "" : result.error().message;
}

Task<> KeyLoader::poll_changes() {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    const Result<int64_t> revision = co_await registry_.poll_revision();
    Result<void> result = revision ? Result<void>() : std::unexpected(revision.error());
    if (revision && (!log_position_ || *revision != log_revision_)) result = co_await apply_change_log();
    record_result(result, poll_error_);
    if (result && loaded_key_change_count_ == key_change_count_) up_to_date_time_ = start_time;
    co_await runtime_.sleep_for(log_position_ ? kPollInterval : kRetryInterval);
  }
}

Task<Result<void>> KeyLoader::apply_change_log() {
  const Semaphore::Permit permit = co_await log_mutex_.acquire();
  ZS_CO_ASSIGN(const KeyChangeLog log, co_await registry_.read_change_log());
  if (log.position == log_position_) co_return {};
  const KeyChanges changes = log.list_changes_since(log_position_);
  cache_.add_revocations(changes.revoked_ids);
  if (changes.has_gap) ++gap_count_;
  if (changes.has_gap || changes.has_key_change) {
    ++key_change_count_;
    keys_changed_.notify_all();
  }
  log_position_ = log.position;
  log_revision_ = log.revision;
  co_return {};
}

Task<Result<void>> KeyLoader::apply_key_changes() {
  const TimePoint deadline = runtime_.get_time() + kKeyCheckTimeout;
  ZS_CO_TRY(co_await apply_change_log());
  for (const uint64_t change_count = key_change_count_; loaded_key_change_count_ < change_count;) {
    if (runtime_.get_time() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "the keys are not loaded: {}", load_error_);
    co_await keys_loaded_.wait_until(runtime_, deadline);
  }
  co_return {};
}

Task<> KeyLoader::reload_changed_keys() {
  while (true) {
    while (loaded_key_change_count_ == key_change_count_) co_await keys_changed_.wait();
    const uint64_t change_count = key_change_count_;
    const Result<void> result = co_await load_keys();
    record_result(result, load_error_);
    cache_.set_load_error(load_error_);
    if (result) {
      loaded_key_change_count_ = change_count;
      keys_loaded_.notify_all();
    } else {
      co_await runtime_.sleep_for(kRetryInterval);
    }
  }
}

Task<Result<void>> KeyLoader::load_keys() {
  ZS_CO_ASSIGN(KeySet keys, co_await registry_.read_enabled_keys());
  // A rebuild disables every key, which needs no confirmation.
  const bool is_rebuilt = keys.rebuild_revision != 0 && keys.rebuild_revision != rebuild_revision_;
  if (is_rebuilt || !cache_.is_loaded()) cache_.set_secrets(keys.secrets, /*is_confirmed=*/false);
  if (is_rebuilt) {
    // If etcd has lost a session's revision, credentials that were issued with it would escape the next revocation.
    cache_.clear_session_revocations();
    ++gap_count_;
  }
  ZS_CO_TRY(co_await apply_change_log());
  if (closed_gap_count_ != gap_count_) ZS_CO_TRY(co_await load_all_revocations());
  ZS_CO_TRY(co_await records_.confirm_coordinator(CatalogDependency::kNoChange));
  ZS_CO_ASSIGN(const int64_t rebuild_revision, co_await registry_.read_rebuild_revision());
  if (rebuild_revision != keys.rebuild_revision) {
    co_return make_error(ErrorCode::kUnavailable, "etcd was rebuilt while the keys were read");
  }
  for (const std::string& id : keys.undecryptable_ids) log_error("{}", describe_undecryptable_key(id));
  rebuild_revision_ = rebuild_revision;
  cache_.set_secrets(std::move(keys.secrets), /*is_confirmed=*/true);
  co_return {};
}

// The pages are no snapshot. What they miss is in the change log, which poll_changes() follows meanwhile.
Task<Result<void>> KeyLoader::load_all_revocations() {
  const uint64_t gap_count = gap_count_;
  ZS_CO_TRY(co_await registry_.visit_revocations(
      [this](std::vector<std::string> ids) { cache_.add_revocations(std::move(ids)); }));
  closed_gap_count_ = gap_count;
  co_return {};
}

}  // namespace zonestore
