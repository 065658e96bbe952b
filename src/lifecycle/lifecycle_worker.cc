#include "lifecycle/lifecycle_worker.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "policy/kept_objects.h"
#include "protocol/keys.h"
#include "range/object_queries.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

// About 12,000 entries per second, or ten million in a quarter of an hour.
constexpr size_t kEntriesPerStep = 128;
constexpr Duration kStepInterval = 10ms;
// A deletion visits each chunk of its object without yielding, so a step also ends after about 32,000 chunks.
constexpr uint64_t kMaxExpiredBytesPerStep = uint64_t{2} << 30;

// Follows a scan of the parts, in which those of one upload are adjacent.
class ReplacedPartFinder {
 public:
  // Returns `part` or an earlier one, if the other has replaced it.
  std::optional<pb::UploadInfo> add_part(std::string_view key, const pb::UploadInfo& part) {
    if (key != key_ || part.id().version() != multipart_id_) latest_parts_.clear();
    key_ = key;
    multipart_id_ = part.id().version();
    const auto [latest, is_new] = latest_parts_.try_emplace(part.part_number(), part);
    if (is_new) return std::nullopt;
    return part.commit_lsn() > latest->second.commit_lsn() ? std::exchange(latest->second, part) : part;
  }

 private:
  std::string key_;
  uint64_t multipart_id_ = 0;
  std::map<uint32_t, pb::UploadInfo> latest_parts_;  // By part number.
};

}  // namespace

Task<> LifecycleWorker::run() {
  TaskScope scope;
  scope.spawn(repeat_pass(&LifecycleWorker::expire_objects));
  co_await repeat_pass(&LifecycleWorker::abort_uploads);
}

Task<> LifecycleWorker::repeat_pass(Task<Result<void>> (LifecycleWorker::*run_pass)()) {
  while (true) {
    co_await runtime_.sleep_for(config_.interval);
    if (!range_.get_index().has_exact_usage()) continue;
    if (const Result<void> outcome = co_await (this->*run_pass)(); !outcome) {
      log_debug("lifecycle pass of range={:016x} failed: {}", range_.get_root().range_id(), outcome.error().message);
    }
  }
}

Task<Result<void>> LifecycleWorker::expire_objects() {
  ZS_CO_ASSIGN(const auto buckets, co_await rules_.get_buckets());
  const pb::KeyInterval range_interval = range_.get_root().interval();
  size_t prefix_count = 0;
  for (const auto& [bucket_id, bucket] : *buckets) {
    for (const std::string& prefix : list_expiration_prefixes(bucket.settings())) {
      if (++prefix_count % kEntriesPerStep == 0) co_await runtime_.sleep_for(kStepInterval);
      const std::string start_key = make_index_key(bucket_id, prefix);
      const pb::KeyInterval interval = make_interval(start_key, get_prefix_end(start_key));
      if (!has_overlap(interval, range_interval)) continue;
      ZS_CO_TRY(co_await expire_interval(bucket_id, intersect_intervals(interval, range_interval)));
    }
  }
  co_return {};
}

Task<Result<void>> LifecycleWorker::expire_interval(uint64_t bucket_id, pb::KeyInterval interval) {
  while (true) {
    ZS_CO_ASSIGN(const auto buckets, co_await rules_.get_buckets());
    const auto bucket = buckets->find(bucket_id);
    if (bucket == buckets->end()) co_return {};
    std::vector<pb::RangeRequest> requests;
    std::optional<std::string> next_key;
    size_t entry_count = 0;
    uint64_t expired_bytes = 0;
    const LifecycleTime time = get_time();
    const auto visit_object = [&](std::string_view key, const pb::ObjectInfo& object) {
      if (++entry_count > kEntriesPerStep || expired_bytes >= kMaxExpiredBytesPerStep) {
        next_key = key;
      } else if (is_object_expired(bucket->second.settings(), get_object_key(key), object, time)) {
        expired_bytes += object.size();
        pb::RangeRequest& request = requests.emplace_back();
        request.set_key(std::string(key));
        // An append, a tag or a legal hold that commits first cancels the deletion.
        *request.mutable_delete_object()->mutable_if_unchanged() = object;
      }
      return !next_key;
    };
    size_t skipped_count = 0;
    ZS_CO_TRY(range_.get_index().scan_objects(interval, visit_object, [&](std::string_view key) {
      if (++skipped_count > kMaxSkippedKeyCount) next_key = key;
      return !next_key;
    }));
    ZS_CO_TRY(co_await execute_expirations(bucket->second, std::move(requests)));
    if (!next_key) co_return {};
    interval.set_start(*next_key);
    co_await runtime_.sleep_for(kStepInterval);
  }
}

Task<Result<void>> LifecycleWorker::abort_uploads() {
  BodyProgressMap body_progress;
  pb::KeyInterval interval = range_.get_root().interval();
  ReplacedPartFinder parts;
  std::set<uint64_t> existing_ids;
  for (StreamId first_id;;) {
    UploadList uploads;
    std::optional<std::pair<std::string, StreamId>> next_entry;
    size_t entry_count = 0;
    const auto add_upload = [&](std::string_view key, const pb::UploadInfo& upload) {
      if (upload.kind() != pb::UPLOAD_KIND_PART) {
        uploads.emplace_back(key, upload);
      } else if (std::optional<pb::UploadInfo> replaced = parts.add_part(key, upload)) {
        uploads.emplace_back(key, *std::move(replaced));
      }
      return true;
    };
    const auto select_entry = [&](std::string_view key, StreamId id) {
      if (++entry_count > kEntriesPerStep) next_entry.emplace(key, id);
      return next_entry ? UploadStep::kStop : UploadStep::kVisit;
    };
    ZS_CO_TRY(range_.get_index().scan_uploads(interval, add_upload, select_entry, first_id));
    if (!uploads.empty()) ZS_CO_TRY(co_await abort_due_uploads(uploads, body_progress, existing_ids));
    if (!next_entry) break;
    interval.set_start(next_entry->first);
    first_id = next_entry->second;
    co_await runtime_.sleep_for(kStepInterval);
  }
  body_progress_ = std::move(body_progress);
  co_return {};
}

Task<Result<void>> LifecycleWorker::abort_due_uploads(const UploadList& uploads, BodyProgressMap& body_progress,
                                                      std::set<uint64_t>& existing_ids) {
  ZS_CO_ASSIGN(const auto buckets, co_await rules_.get_buckets());
  std::vector<pb::RangeRequest> requests;
  std::map<uint64_t, std::vector<pb::RangeRequest>> expirations;  // By bucket id.
  std::optional<std::set<uint64_t>> bucket_ids;
  for (const auto& [key, upload] : uploads) {
    // DeleteBucket leaves the bucket's uploads behind if it is interrupted after the removal from etcd.
    const bool was_closed = range_.was_bucket_closed(get_bucket_id(key)) && !existing_ids.contains(get_bucket_id(key));
    if (was_closed && !bucket_ids) {
      ZS_CO_ASSIGN(bucket_ids, co_await rules_.read_bucket_ids());
      existing_ids = *bucket_ids;
    }
    const bool is_orphan = was_closed && bucket_ids && !bucket_ids->contains(get_bucket_id(key));
    const auto bucket = buckets->find(get_bucket_id(key));
    pb::RangeRequest request;
    request.set_key(key);
    *request.mutable_abort_upload() = upload;
    const bool is_body = upload.kind() == pb::UPLOAD_KIND_BODY;
    if ((is_body && is_body_idle(key, upload, body_progress)) || is_orphan || upload.kind() == pb::UPLOAD_KIND_PART ||
        is_expired_kept_object(upload, get_time().now_ms)) {
      requests.push_back(std::move(request));
    } else if (upload.kind() == pb::UPLOAD_KIND_MULTIPART && bucket != buckets->end() &&
               is_due(bucket->second, request)) {
      expirations[bucket->first].push_back(std::move(request));
    }
  }
  co_await execute_requests(std::move(requests));
  for (auto& [bucket_id, candidates] : expirations)
    ZS_CO_TRY(co_await execute_expirations(buckets->at(bucket_id), std::move(candidates)));
  co_return {};
}

// Also adds the body's progress to `current`.
bool LifecycleWorker::is_body_idle(const std::string& key, const pb::UploadInfo& upload,
                                   BodyProgressMap& current) const {
  const TimePoint now = runtime_.get_time();
  const std::pair body{key, StreamId{upload.id().version(), upload.id().stream()}};
  const auto previous = body_progress_.find(body);
  BodyProgress progress = previous == body_progress_.end() ? BodyProgress{.change_time = now} : previous->second;
  // The upload entry has no size, so this follows the chunks from the last known end.
  for (size_t count = 0; count < kEntriesPerStep; ++count) {
    const auto chunk = range_.get_index().find_chunk(key, body.second, progress.staged_bytes).value_or(std::nullopt);
    if (!chunk) break;
    progress.staged_bytes += chunk->length;
    progress.change_time = now;
  }
  if (std::exchange(progress.refreshed_ms, upload.created_ms()) != upload.created_ms()) progress.change_time = now;
  current[body] = progress;
  return now - progress.change_time >= config_.staged_body_timeout;
}

bool LifecycleWorker::is_due(const pb::Bucket& bucket, const pb::RangeRequest& request) const {
  const std::string_view key = get_object_key(request.key());
  return request.has_delete_object()
             ? is_object_expired(bucket.settings(), key, request.delete_object().if_unchanged(), get_time())
             : is_multipart_upload_expired(bucket.settings(), key, request.abort_upload(), get_time());
}

// The rules are read after the scan, so they were in force while the candidates existed. The range refuses the requests
// once it has learned of a later version.
Task<Result<void>> LifecycleWorker::execute_expirations(const pb::Bucket& cached,
                                                        std::vector<pb::RangeRequest> candidates) {
  if (candidates.empty()) co_return {};
  ZS_CO_ASSIGN(const pb::Bucket bucket, co_await rules_.read_bucket(cached));
  ZS_PROBE("lifecycle.rules_confirmed");
  std::erase_if(candidates, [&](const pb::RangeRequest& request) { return !is_due(bucket, request); });
  for (pb::RangeRequest& request : candidates) request.set_expiration_settings_version(bucket.settings_version());
  co_await execute_requests(std::move(candidates), bucket.name());
  co_return {};
}

Task<> LifecycleWorker::execute_requests(std::vector<pb::RangeRequest> requests, std::string bucket_name) {
  TaskScope scope;
  for (pb::RangeRequest& request : requests) {
    // A bucket is closed to keep it empty, which a removal does too. Nothing else may ever reopen it.
    request.set_bucket_generation(UINT64_MAX);
    scope.spawn([this, &request, &bucket_name]() -> Task<> {
      if (!co_await range_.execute_request(request)) co_return;
      if (request.has_delete_object()) {
        ZS_PROBE("lifecycle.object_expired");
        const pb::ObjectInfo& object = request.delete_object().if_unchanged();
        log_info("object expired: size={} modified_ms={} bucket={} key={}", object.size(), object.modified_ms(),
                 bucket_name, get_object_key(request.key()));
        get_counter("zonestore_expired_objects_total", "Objects deleted by lifecycle rules.").Increment();
      } else if (request.abort_upload().kind() == pb::UPLOAD_KIND_KEPT) {
        ZS_PROBE("kept.object_expired");
      } else {
        ZS_PROBE("lifecycle.upload_aborted");
        get_counter("zonestore_expired_uploads_total",
                    "Multipart uploads, replaced parts and request bodies that expired.")
            .Increment();
      }
    });
  }
  co_await scope.join_tasks();
}

}  // namespace zonestore
