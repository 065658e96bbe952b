#include "gateway/bucket_predecessors.h"

#include "gateway/system_records.h"
#include "policy/deleted_trips.h"
#include "protocol/keys.h"
#include "range/replay_guard.h"

namespace zonestore {
namespace {

// A record's name continues with the big-endian bucket id.
std::string make_record_prefix(std::string_view bucket_name) { return fmt::format("predecessors/{}/", bucket_name); }

Task<Result<std::vector<pb::ListEntry>>> list_predecessors(RangeClient& ranges, std::string_view bucket_name) {
  std::vector<pb::ListEntry> records;
  ZS_CO_TRY(co_await visit_system_records(ranges, make_record_prefix(bucket_name),
                                          [&](const pb::ListEntry& record) { records.push_back(record); }));
  co_return records;
}

}  // namespace

Task<Result<void>> record_predecessor(RangeClient& ranges, const pb::Bucket& closed) {
  pb::RangeRequest request;
  request.set_key(
      make_index_key(kCatalogBucketId, make_record_prefix(closed.name()) + make_index_key(closed.bucket_id(), "")));
  // A full cluster accepts this operation too. After a cancelled deletion, the higher version renews the record's time.
  request.mutable_record_bucket()->set_settings_version(closed.generation());
  const Result<pb::RangeResponse> response = co_await ranges.send_request(request);
  if (response) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "cannot record the deletion of bucket {}: {}", closed.name(),
                       response.error().message);
}

Task<Result<int64_t>> prune_predecessors(RangeClient& ranges, std::string_view bucket_name, int64_t now_ms) {
  ZS_CO_ASSIGN(const auto records, co_await list_predecessors(ranges, bucket_name));
  int64_t latest_ms = 0;
  for (const pb::ListEntry& record : records) latest_ms = std::max(latest_ms, record.object().modified_ms());
  for (const pb::ListEntry& record : records) {
    if ((now_ms - record.object().modified_ms()) * 1ms < kDeletedTripRetention) continue;
    pb::RangeRequest request;
    request.set_key(make_index_key(kCatalogBucketId, record.key()));
    request.mutable_delete_object()->set_if_version(record.object().version());
    if (!co_await ranges.send_request(request)) break;  // The next call prunes the rest.
  }
  co_return latest_ms;
}

Task<Result<DeletedTrip>> find_deleted_trip(RangeClient& ranges, const pb::Bucket& bucket, std::string_view object_key,
                                            int64_t now_ms) {
  ZS_CO_ASSIGN(const auto records, co_await list_predecessors(ranges, bucket.name()));
  DeletedTrip trip;
  for (const pb::ListEntry& record : records) {
    const uint64_t bucket_id = get_bucket_id(record.key().substr(record.key().size() - kBucketIdSize));
    if (bucket_id == bucket.bucket_id() || !prevents_recreation(record.object().modified_ms(), now_ms)) continue;
    pb::RangeRequest request;
    request.set_key(make_index_key(bucket_id, object_key));
    request.set_bucket_generation(UINT64_MAX);
    request.mutable_read()->set_reads_tombstone(true);
    ZS_CO_ASSIGN(const pb::RangeResponse response, co_await ranges.send_request(request));
    trip.may_be_forgotten |= !response.has_deleted_ms();
    trip.deleted_ms = std::max(trip.deleted_ms, response.deleted_ms());
    trip.append_stamp = std::max(
        trip.append_stamp, widen_append_stamp(response.deleted_append_stamp(), (now_ms - response.deleted_ms()) * 1ms));
  }
  co_return trip;
}

Result<void> check_recreation(const DeletedTrip& trip, int64_t now_ms) {
  if (prevents_recreation(trip.deleted_ms, now_ms)) return make_recreation_error();
  if (!trip.may_be_forgotten) return {};
  return make_error(ErrorCode::kNoSpace,
                    "DeleteBucket has freed the keys of this bucket's deleted trips, so append-only credentials "
                    "cannot create objects for a day after it");
}

}  // namespace zonestore
