#include "gateway/kept_object_service.h"

#include "policy/kept_objects.h"
#include "protocol/cluster_version.h"
#include "protocol/kept_object_methods.h"
#include "protocol/keys.h"
#include "protocol/list_entries.h"
#include "protocol/state_token.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr uint32_t kEntriesPerRangeRequest = 500;
constexpr int kMinPageObjectCount = 1000;
constexpr Duration kMaxPageDuration = 2s;  // A bucket may have thousands of ranges without a kept object.
constexpr uint64_t kMaxConcurrentPurges = 128;

pb::KeptObjectSummary summarize_entry(const pb::ListEntry& entry) {
  const pb::UploadInfo& upload = entry.upload();
  pb::KeptObjectSummary summary;
  summary.set_key(entry.key());
  summary.set_version(upload.id().version());
  summary.set_commit_lsn(upload.commit_lsn());
  summary.set_size(upload.kept_object().size());
  summary.set_deleted_ms(upload.created_ms());
  summary.set_expires_ms(upload.expires_ms());
  return summary;
}

}  // namespace

void KeptObjectService::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kListKeptObjects,
                              [this](pb::ListKeptObjectsRequest request) { return list_objects(std::move(request)); });
  dispatcher.register_handler(kRestoreObject, [this](pb::RestoreObjectRequest request) {
    return restore_object(std::move(request), /*caller=*/nullptr);
  });
  dispatcher.register_handler(kPurgeObjects,
                              [this](pb::PurgeObjectsRequest request) { return purge_objects(std::move(request)); });
  dispatcher.register_handler(kSetBucket,
                              [this](pb::SetBucketRequest request) { return set_bucket(std::move(request)); });
}

Result<void> KeptObjectService::check_version() const {
  return check_feature_enabled(view_.get_cluster_version(), Feature::kKeptObjects);
}

Task<Result<pb::ListKeptObjectsResponse>> KeptObjectService::list_objects(pb::ListKeptObjectsRequest request) {
  ZS_CO_TRY(check_version());
  BucketClient client(catalog_, ranges_, request.bucket(), /*caller=*/nullptr);
  pb::RangeRequest query;
  pb::ListOperation& list = *query.mutable_list();
  list.set_lists_kept_objects(true);
  list.set_is_single_key(request.is_single_key());
  list.set_prefix_length(kBucketIdSize + request.prefix().size());
  list.set_max_count(kEntriesPerRangeRequest);
  pb::ListKeptObjectsResponse page;
  *page.mutable_next() = request.start();
  if (!request.has_start()) page.mutable_next()->set_key(request.prefix());
  const TimePoint deadline = runtime_.get_time() + kMaxPageDuration;
  while (page.has_next() && page.objects_size() < kMinPageObjectCount && runtime_.get_time() < deadline) {
    list.set_first_upload_id(page.next().version());
    ZS_CO_ASSIGN(pb::RangeResponse response, co_await client.send_request(page.next().key(), query));
    ListEntries entries;
    entries.add_entries(std::move(*response.mutable_entries()));
    for (const pb::ListEntry& entry : entries) {
      if (!is_expired_kept_object(entry.upload(), runtime_.get_min_unix_time_ms()))
        *page.add_objects() = summarize_entry(entry);
    }
    page.clear_next();
    if (!response.has_next_key()) break;
    page.mutable_next()->set_key(std::string(get_object_key(response.next_key())));
    page.mutable_next()->set_version(response.next_upload_id());
  }
  co_return page;
}

Task<Result<pb::RestoreObjectResponse>> KeptObjectService::restore_object(pb::RestoreObjectRequest request,
                                                                          const Caller* caller) {
  ZS_CO_TRY(check_version());
  pb::RangeRequest mutation;
  pb::RestoreOperation& restore = *mutation.mutable_restore_kept();
  restore.set_version(request.object().version());
  restore.set_commit_lsn(request.object().commit_lsn());
  restore.set_replaces_object(request.replaces_object());
  if (request.has_state_token()) restore.set_state_token(request.state_token());
  BucketClient client(catalog_, ranges_, request.bucket(), caller);
  ZS_CO_TRY(co_await client.send_request(request.object().key(), mutation));
  co_return {};
}

Task<Result<pb::PurgeObjectsResponse>> KeptObjectService::purge_objects(pb::PurgeObjectsRequest request) {
  ZS_CO_TRY(check_version());
  Semaphore slots(kMaxConcurrentPurges);
  std::vector<Task<Result<void>>> purges;
  purges.reserve(request.objects_size());
  for (const pb::KeptObjectSummary& object : request.objects())
    purges.push_back(purge_object(request.bucket(), object, slots));
  const std::vector<Result<void>> results = co_await when_all(std::move(purges));
  for (const Result<void>& result : results) ZS_CO_TRY(result);
  co_return {};
}

Task<Result<void>> KeptObjectService::purge_object(std::string bucket, const pb::KeptObjectSummary& object,
                                                   Semaphore& slots) {
  const Semaphore::Permit slot = co_await slots.acquire();
  pb::RangeRequest mutation;
  pb::UploadInfo& entry = *mutation.mutable_abort_upload();
  *entry.mutable_id() = make_stream_id(object.version(), kKeptStream);
  entry.set_kind(pb::UPLOAD_KIND_KEPT);
  entry.set_commit_lsn(object.commit_lsn());
  BucketClient client(catalog_, ranges_, std::move(bucket), /*caller=*/nullptr);
  const Result<pb::RangeResponse> response = co_await client.send_request(object.key(), mutation);
  if (response || has_error(response, ErrorCode::kNoSuchUpload)) co_return {};
  co_return std::unexpected(response.error());
}

Task<Result<pb::SetBucketResponse>> KeptObjectService::set_bucket(pb::SetBucketRequest request) {
  ZS_CO_TRY(check_version());
  const auto modify = [&request](pb::BucketSettings& settings) {
    // An absent setting is already off, and a full cluster would refuse to add it.
    if (request.keep_deleted_ms() > 0 || (request.has_keep_deleted_ms() && settings.has_keep_deleted_ms()))
      settings.set_keep_deleted_ms(request.keep_deleted_ms());
    if (request.close_after_ms() > 0 || (request.has_close_after_ms() && settings.has_events()))
      settings.mutable_events()->set_close_after_ms(request.close_after_ms());
    if (request.has_max_event_backlog_count())
      settings.mutable_events()->set_max_backlog_count(request.max_event_backlog_count());
  };
  ZS_CO_TRY(co_await buckets_.update_bucket(request.bucket(), modify, /*caller=*/nullptr, find_state_token(request)));
  co_return {};
}

}  // namespace zonestore
