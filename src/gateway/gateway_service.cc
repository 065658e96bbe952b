#include "gateway/gateway_service.h"

#include <set>

#include "format/redundancy_scheme.h"
#include "gateway/object_writer.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

// Returns the first object key that the listing may contain, or nothing if every key with the prefix precedes it.
std::optional<std::string> get_list_start(const ListQuery& query) {
  if (query.start_after.empty() || query.start_after < query.prefix) return query.prefix;
  if (!query.start_after.starts_with(query.prefix)) return std::nullopt;
  const size_t position =
      query.delimiter.empty() ? std::string::npos : query.start_after.find(query.delimiter, query.prefix.size());
  if (position == std::string::npos)
    return query.start_after_upload != 0 ? query.start_after : get_key_successor(query.start_after);
  // The common prefix of `start_after` does not sort after it.
  std::string start = get_prefix_end(query.start_after.substr(0, position + query.delimiter.size()));
  if (start.empty() || !start.starts_with(query.prefix)) return std::nullopt;
  return start;
}

pb::ObjectPlacement::Segment locate_record(const ClusterView& view, const pb::Segment& segment,
                                           uint32_t record_number) {
  pb::ObjectPlacement::Segment located;
  for (const RecordSource& source : RedundancyScheme(segment).list_sources(record_number)) {
    const pb::Replica& replica = *source.replica;
    const TargetInfo* target = view.find_target(replica.target_id());
    if (target == nullptr || view.get_replica_state(replica) == ReplicaState::kLost) continue;
    pb::ObjectPlacement::Replica& entry = *located.add_replicas();
    entry.set_target(target->name);
    entry.set_failure_domain(target->failure_domain);
    entry.set_is_parity(source.needs_decoding);
  }
  return located;
}

// The earlier of the local clock and the advancing reference time, so a clock that is ahead postdates no write of
// another owner. 0 without a reference time.
uint32_t get_confirmed_unix_time_s(const Runtime& runtime) {
  const int64_t reference_ms = runtime.reference_time.get_upper_bound_ms(0, runtime.get_time());
  return std::clamp<int64_t>(std::min(runtime.get_unix_time_ms(), reference_ms) / 1000, 0, UINT32_MAX);
}

}  // namespace

Task<Result<WriteResponse>> GatewayService::write_object(const ObjectName& name, WriteRequest& write,
                                                         BodySource& body) {
  write.received_s = get_confirmed_unix_time_s(reads_.runtime);
  return ObjectWriter(reads_, pieces_, bodies_, make_client(name.bucket, name.caller, name.generation), name.key, write,
                      body)
      .write_object();
}

Task<Result<pb::ObjectInfo>> GatewayService::head_object(ObjectName name) {
  pb::RangeRequest request;
  request.mutable_read();
  ZS_CO_ASSIGN(pb::RangeResponse response, co_await send_request(std::move(name), std::move(request)));
  co_return std::move(*response.mutable_object());
}

Task<Result<std::unique_ptr<ObjectReader>>> GatewayService::open_object(ObjectName name, ByteRange range) {
  pb::ReadOperation read;
  read.set_start_offset(range.start_offset);
  read.set_end_offset(range.end_offset);
  read.set_suffix_length(range.suffix_length);
  return ChunkReader::open_object(reads_, make_client(std::move(name.bucket), /*caller=*/nullptr, name.generation),
                                  std::move(name.key), std::move(read));
}

Task<Result<std::vector<uint64_t>>> GatewayService::list_object_parts(ObjectName name, uint64_t version) {
  pb::RangeRequest request;
  request.set_list_parts_of_version(version);
  ZS_CO_ASSIGN(const pb::RangeResponse response, co_await send_request(std::move(name), std::move(request)));
  co_return std::vector(response.part_sizes().begin(), response.part_sizes().end());
}

Task<Result<void>> GatewayService::delete_object(ObjectName name, pb::WriteConditions conditions) {
  pb::RangeRequest request;
  *request.mutable_delete_object() = std::move(conditions);
  return send_mutation(std::move(name), std::move(request));
}

Task<Result<void>> GatewayService::set_tags(ObjectName name, pb::ObjectAttributes tags,
                                            pb::WriteConditions conditions) {
  pb::RangeRequest request;
  *request.mutable_set_tags() = std::move(tags);
  *request.mutable_attribute_conditions() = std::move(conditions);
  return send_mutation(std::move(name), std::move(request));
}

Task<Result<void>> GatewayService::set_legal_hold(ObjectName name, bool is_held, pb::WriteConditions conditions) {
  pb::RangeRequest request;
  request.set_set_legal_hold(is_held);
  *request.mutable_attribute_conditions() = std::move(conditions);
  return send_mutation(std::move(name), std::move(request));
}

Task<Result<void>> GatewayService::record_moved_size(ObjectName name, pb::CopiedExtent extent, bool may_use_reserve) {
  pb::RangeRequest request;
  request.set_record_moved_size(true);
  request.set_may_use_reserve(may_use_reserve);
  if (is_feature_enabled(get_cluster_version(), Feature::kCopyRecords)) {
    *request.mutable_copied_extent() = std::move(extent);
  } else {
    request.mutable_attribute_conditions()->set_if_version(extent.version());
    request.mutable_attribute_conditions()->set_if_size(extent.end_offset());
  }
  return send_mutation(std::move(name), std::move(request));
}

Task<Result<uint64_t>> GatewayService::create_multipart(ObjectName name, pb::UploadInfo upload) {
  pb::RangeRequest request;
  *request.mutable_create_multipart() = std::move(upload);
  ZS_CO_ASSIGN(const pb::RangeResponse response, co_await send_request(std::move(name), std::move(request)));
  co_return response.upload().id().version();
}

Task<Result<pb::UploadInfo>> GatewayService::get_multipart(ObjectName name, uint64_t multipart_id) {
  pb::RangeRequest request;
  request.set_list_parts_of_upload(multipart_id);
  request.set_omits_parts(true);
  ZS_CO_ASSIGN(const pb::RangeResponse response, co_await send_request(std::move(name), std::move(request)));
  co_return response.uploads(0);
}

Task<Result<std::vector<pb::UploadInfo>>> GatewayService::list_parts(ObjectName name, uint64_t multipart_id) {
  pb::RangeRequest request;
  request.set_list_parts_of_upload(multipart_id);
  ZS_CO_ASSIGN(pb::RangeResponse response, co_await send_request(std::move(name), std::move(request)));
  co_return std::vector(response.uploads().begin(), response.uploads().end());
}

Task<Result<pb::ObjectInfo>> GatewayService::complete_multipart(ObjectName name,
                                                                pb::CompleteMultipartOperation operation) {
  pb::RangeRequest request;
  *request.mutable_complete_multipart() = std::move(operation);
  ZS_CO_ASSIGN(const pb::RangeResponse response, co_await send_request(std::move(name), std::move(request)));
  co_return response.object();
}

Task<Result<void>> GatewayService::abort_multipart(ObjectName name, uint64_t multipart_id) {
  pb::RangeRequest request;
  request.mutable_abort_upload()->mutable_id()->set_version(multipart_id);
  request.mutable_abort_upload()->set_kind(pb::UPLOAD_KIND_MULTIPART);
  return send_mutation(std::move(name), std::move(request));
}

Task<Result<pb::ObjectPlacement>> GatewayService::locate_object(ObjectName name) {
  BucketClient client = make_client(std::move(name.bucket));
  pb::RangeRequest request;
  pb::ReadOperation& read = *request.mutable_read();
  read.set_end_offset(ByteRange().end_offset);
  pb::ObjectPlacement placement;
  // Of a segment and of its sources' drives, which differ between its records if it is coded or has backing replicas.
  std::set<std::vector<uint64_t>> located_ids;
  while (read.start_offset() < read.end_offset()) {
    ZS_CO_ASSIGN(const pb::RangeResponse response, co_await client.send_request(name.key, request));
    read.set_version(response.object().version());
    read.set_end_offset(std::min(read.end_offset(), response.object().size()));
    const pb::ChunkPage& page = response.chunks();
    for (int index = 0; index < page.lengths_size(); ++index) {
      read.set_start_offset(read.start_offset() + page.lengths(index));
      const pb::Segment& segment = page.segments(static_cast<int>(page.segment_indexes(index)));
      std::vector<uint64_t> ids{segment.segment_id()};
      for (const RecordSource& source : RedundancyScheme(segment).list_sources(page.record_numbers(index)))
        ids.push_back(source.replica->drive_id());
      if (located_ids.insert(std::move(ids)).second)
        *placement.add_segments() = locate_record(view_, segment, page.record_numbers(index));
    }
  }
  if (const RangeRoute* route = view_.find_route(request.key())) placement.set_owner(route->owner_name);
  co_return placement;
}

std::string_view GatewayService::find_owner_endpoint(const ObjectName& name) const {
  const auto bucket = catalog_.find_cached_bucket(name.bucket);
  const RangeRoute* route = bucket ? view_.find_route(make_index_key(bucket->bucket_id(), name.key)) : nullptr;
  return route == nullptr ? std::string_view() : route->owner_endpoint;
}

std::optional<std::string> GatewayService::get_unready_reason() const {
  if (is_departing_) return "the gateway is shutting down";
  if (view_.is_removed()) return kRemovedNodeReason;
  if (!view_.get_halt_reason().empty()) return view_.get_halt_reason();
  if (view_.find_route("") == nullptr) return "the gateway has not received the cluster map";
  if (view_.is_isolated()) return kIsolatedGatewayReason;
  return std::nullopt;
}

Task<Result<pb::RangeResponse>> GatewayService::send_request(ObjectName name, pb::RangeRequest request) {
  if (!request.has_read()) request.set_received_s(get_confirmed_unix_time_s(reads_.runtime));
  BucketClient client = make_client(std::move(name.bucket), name.caller, name.generation);
  co_return co_await client.send_request(name.key, request);
}

Task<Result<void>> GatewayService::send_mutation(ObjectName name, pb::RangeRequest request) {
  ZS_CO_TRY(co_await send_request(std::move(name), std::move(request)));
  co_return {};
}

Task<Result<ListPage>> GatewayService::list_entries(ListQuery query, bool lists_uploads) {
  ListPage page;
  std::optional<std::string> start = get_list_start(query);
  if (!start || query.max_count == 0) {
    ZS_CO_TRY(co_await catalog_.load_bucket(query.bucket));
    co_return page;
  }
  BucketClient client = make_client(query.bucket);
  pb::RangeRequest request;
  pb::ListOperation& list = *request.mutable_list();
  list.set_prefix_length(kBucketIdSize + query.prefix.size());
  list.set_delimiter(query.delimiter);
  list.set_lists_uploads(lists_uploads);
  if (*start == query.start_after) list.set_first_upload_id(query.start_after_upload + 1);
  while (true) {
    // One more entry than the page holds tells whether it is truncated.
    list.set_max_count(query.max_count + 1 - page.entries.size());
    ZS_CO_ASSIGN(pb::RangeResponse response, co_await client.send_request(*start, request));
    page.entries.add_entries(std::move(*response.mutable_entries()));
    page.is_truncated = static_cast<uint32_t>(page.entries.size()) > query.max_count;
    if (page.is_truncated) page.entries.remove_last_entry();
    if (page.is_truncated || !response.has_next_key()) co_return page;
    start = get_object_key(response.next_key());
    list.set_first_upload_id(response.next_upload_id());
    if (query.report_progress) ZS_CO_TRY(co_await query.report_progress());
  }
}

}  // namespace zonestore
