#include "s3/auth/key_recorder.h"

#include <algorithm>

#include "base/log.h"
#include "s3/auth/revocation_set.h"
#include "s3/auth/revocation_summary.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMaxReplyDelay = 5s;
constexpr Duration kPruningInterval = 6h;
constexpr size_t kMaxConcurrentWrites = 64;
// A cutoff stays this far behind the clocks, so that it invalidates no unexpired credentials if they are ahead.
constexpr int64_t kCutoffMarginSeconds = 86400;

using SortedIds = std::vector<std::string>;

int64_t find_cutoff(const SortedIds& ids) {
  int64_t cutoff_unix_s = 0;
  for (const std::string& id : ids) cutoff_unix_s = std::max(cutoff_unix_s, parse_cutoff_id(id));
  return cutoff_unix_s;
}

// Returns 0 if no revoked credentials expired before `unix_time_s`.
int64_t find_last_expiration(const SortedIds& ids, int64_t unix_time_s) {
  int64_t last_unix_s = 0;
  for (const std::string& id : ids) {
    const int64_t expiration_unix_s = parse_credential_expiration(id).value_or(0);
    if (expiration_unix_s < unix_time_s) last_unix_s = std::max(last_unix_s, expiration_unix_s);
  }
  return last_unix_s;
}

SortedIds extract_replaced_ids(SortedIds& ids, int64_t cutoff_unix_s) {
  SortedIds replaced_ids;
  std::erase_if(ids, [&](const std::string& id) {
    const bool is_replaced = is_replaced_by_cutoff(id, cutoff_unix_s);
    if (is_replaced) replaced_ids.push_back(id);
    return is_replaced;
  });
  return replaced_ids;
}

SortedIds subtract_ids(const SortedIds& ids, const SortedIds& excluded_ids) {
  SortedIds difference;
  std::ranges::set_difference(ids, excluded_ids, std::back_inserter(difference));
  return difference;
}

}  // namespace

KeyRecorder::KeyRecorder(Runtime& runtime, KeyRegistry registry, RecordStore& records,
                         std::function<int64_t()> get_client_time_s)
    : runtime_(runtime),
      registry_(std::move(registry)),
      records_(records),
      get_client_time_s_(std::move(get_client_time_s)) {
  tasks_.spawn(run_synchronizations());
}

Task<Result<pb::SynchronizeKeysResponse>> KeyRecorder::request_synchronization(pb::SynchronizeKeysRequest request) {
  const uint64_t request_number = ++request_count_;
  requested_.notify_all();
  const TimePoint deadline = runtime_.get_time() + kMaxReplyDelay;
  const uint64_t initial_round_count = round_count_;
  while (true) {
    if (request.needs_only_restore() && restored_request_count_ >= request_number) co_return {};
    if (answered_request_count_ >= request_number || runtime_.get_time() >= deadline) break;
    co_await answered_.wait_until(runtime_, deadline);
  }
  // The repeated request needs a new round. If it were also told to repeat after one has ended, slow rounds would never
  // answer it.
  pb::SynchronizeKeysResponse response;
  response.set_is_in_progress(round_count_ == initial_round_count);
  if (response.is_in_progress()) co_return response;
  ZS_CO_ASSIGN(const bool is_summarized, last_result_);
  response.set_is_summarized(is_summarized);
  if (answered_request_count_ >= request_number) co_return response;
  co_return make_error(ErrorCode::kUnavailable, "the request has timed out behind an earlier synchronization");
}

Task<> KeyRecorder::run_synchronizations() {
  int64_t synchronized_revision = 0;
  TimePoint pruning_time = runtime_.get_time() + kPruningInterval;
  while (true) {
    if (answered_request_count_ == request_count_) co_await requested_.wait_for(runtime_, kPollInterval);
    const uint64_t request_count = request_count_;
    const bool is_requested = request_count > answered_request_count_;
    if (!is_requested && !records_.is_owned_locally()) continue;
    const bool is_pruning_due = !is_requested && runtime_.get_time() >= pruning_time;
    const int64_t revision = (co_await registry_.poll_revision()).value_or(synchronized_revision);
    if (!is_requested && !is_pruning_due && revision == synchronized_revision) continue;

    Result<bool> result = co_await synchronize_records(is_pruning_due);
    // Another thread has recorded concurrently.
    while (has_error(result, ErrorCode::kConflict)) result = co_await synchronize_records(false);
    // A summary is replaced by the records as soon as there is space.
    if (result) synchronized_revision = *result ? 0 : revision;
    if (is_pruning_due) pruning_time = runtime_.get_time() + kPruningInterval;
    if (!result && last_result_) log_warning("cannot copy revocations to the drives: {}", result.error().message);
    last_result_ = std::move(result);
    answered_request_count_ = request_count;
    ++round_count_;
    answered_.notify_all();
  }
}

Task<Result<bool>> KeyRecorder::synchronize_records(bool compares_all_revocations) {
  const uint64_t request_count = request_count_;
  RevocationSummary summary(registry_, records_);
  ZS_CO_TRY(co_await summary.load_summary());
  ZS_CO_ASSIGN(const RecordedPosition recorded, co_await registry_.read_recorded_position());
  ZS_CO_ASSIGN(const KeyChangeLog log, co_await registry_.read_change_log());
  // Otherwise the write of the position could conceal that etcd was restored.
  ZS_CO_TRY(co_await records_.confirm_coordinator(CatalogDependency::kAllChanges));
  ZS_CO_ASSIGN(const std::vector<std::string> unrecorded_secrets, co_await restore_secrets());
  const KeyChanges changes = log.list_changes_since(recorded.position);
  PendingWork work{.unrecorded_ids = changes.revoked_ids};
  if (changes.has_gap || compares_all_revocations) {
    ZS_CO_ASSIGN(work, co_await restore_all_revocations());
  }
  restored_request_count_ = request_count;
  answered_.notify_all();

  ZS_CO_ASSIGN(const bool is_added, co_await add_records(work.unrecorded_ids, unrecorded_secrets));
  if (!is_added) {
    ZS_CO_TRY(co_await summary.store_summary(work.unrecorded_ids, log.position));
    co_return true;
  }
  // Both copies now have the cutoff.
  ZS_CO_TRY(co_await apply_to_records(&RecordStore::remove_record, std::move(work.replaced_drive_ids)));
  ZS_CO_TRY(co_await registry_.delete_replaced_revocations(std::move(work.replaced_stored_ids)));
  if (recorded.position != log.position) {
    ZS_CO_TRY(co_await registry_.store_recorded_position(recorded, log.position));
    ZS_CO_TRY(co_await records_.confirm_coordinator(CatalogDependency::kAllChanges));
  }
  ZS_CO_TRY(co_await summary.store_summary({}, log.position));
  co_return false;
}

Task<Result<std::vector<std::string>>> KeyRecorder::restore_secrets() {
  ZS_CO_ASSIGN(const std::vector<std::string> suffixes, co_await records_.list_records(kSecretPrefix));
  std::set<std::string> drive_records;
  for (const std::string& suffix : suffixes) drive_records.insert(kSecretPrefix + suffix);
  ZS_CO_ASSIGN(const std::set<std::string> merged_records, co_await registry_.merge_secret_records(drive_records));
  std::vector<std::string> unrecorded_records;
  std::ranges::set_difference(merged_records, drive_records, std::back_inserter(unrecorded_records));
  co_return unrecorded_records;
}

Task<Result<KeyRecorder::PendingWork>> KeyRecorder::restore_all_revocations() {
  ZS_CO_ASSIGN(SortedIds drive_ids, co_await records_.list_records(kRevokedPrefix));
  ZS_CO_ASSIGN(SortedIds stored_ids, co_await registry_.list_revocations());
  const int64_t max_cutoff_unix_s =
      std::min(runtime_.get_min_unix_time_ms() / 1000, get_client_time_s_()) - kCutoffMarginSeconds;
  const int64_t stored_cutoff_unix_s = find_cutoff(stored_ids);
  const int64_t cutoff_unix_s =
      std::max({stored_cutoff_unix_s, find_cutoff(drive_ids), find_last_expiration(stored_ids, max_cutoff_unix_s),
                find_last_expiration(drive_ids, max_cutoff_unix_s)});
  if (cutoff_unix_s > stored_cutoff_unix_s) {
    const std::string id = make_cutoff_id(cutoff_unix_s);
    ZS_CO_TRY(co_await registry_.store_revocation(id));
    stored_ids.insert(std::ranges::lower_bound(stored_ids, id), id);
  }
  co_await runtime_.yield();
  PendingWork work{.replaced_drive_ids = extract_replaced_ids(drive_ids, cutoff_unix_s),
                   .replaced_stored_ids = extract_replaced_ids(stored_ids, cutoff_unix_s)};
  co_await runtime_.yield();
  ZS_CO_TRY(co_await registry_.restore_revocations(subtract_ids(drive_ids, stored_ids)));
  work.unrecorded_ids = subtract_ids(stored_ids, drive_ids);
  co_return work;
}

Task<Result<bool>> KeyRecorder::add_records(std::vector<std::string> revoked_ids,
                                            std::vector<std::string> secret_records) {
  Result<void> result = co_await apply_to_records(&RecordStore::add_record, revoked_ids);
  for (const std::string& record : secret_records) {
    if (result) result = co_await records_.add_record(record);
  }
  if (result) co_return true;
  // A full cluster answers kOverloaded while a target is in its restart grace period.
  if (!has_error(result, ErrorCode::kNoSpace) && !has_error(result, ErrorCode::kOverloaded))
    co_return std::unexpected(result.error());
  std::set<std::string> names(secret_records.begin(), secret_records.end());
  for (const std::string& id : revoked_ids) names.insert(kRevokedPrefix + id);
  const Result<void> reserve_result = co_await records_.add_records_to_reserve(std::move(names));
  if (reserve_result) co_return true;
  if (has_error(reserve_result, ErrorCode::kNoSpace) &&
      is_feature_enabled(records_.get_cluster_version(), Feature::kUnrecordedRevocations))
    co_return false;
  // The reserve's error would call an overloaded cluster full.
  co_return std::unexpected(has_error(result, ErrorCode::kNoSpace) ? reserve_result.error() : result.error());
}

Task<Result<void>> KeyRecorder::apply_to_records(Task<Result<void>> (RecordStore::*operation)(std::string),
                                                 std::vector<std::string> revoked_ids) {
  while (!revoked_ids.empty()) {
    std::vector<Task<Result<void>>> writes;
    for (; !revoked_ids.empty() && writes.size() < kMaxConcurrentWrites; revoked_ids.pop_back()) {
      writes.push_back((records_.*operation)(kRevokedPrefix + revoked_ids.back()));
    }
    const std::vector<Result<void>> results = co_await when_all(std::move(writes));
    for (const Result<void>& result : results) ZS_CO_TRY(result);
  }
  co_return {};
}

}  // namespace zonestore
