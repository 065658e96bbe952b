#include "gateway/system_records.h"

#include <absl/strings/escaping.h>

#include "gateway/range_client.h"
#include "protocol/keys.h"
#include "protocol/list_entries.h"
#include "segment/target_monitor.h"

namespace zonestore {
namespace {

constexpr uint32_t kPageEntryCount = 1000;
// add_records_to_reserve() keeps the records within a quarter of the margin that a checkpoint leaves in its segment.
// Lifecycle rules may take half of that margin.
constexpr uint64_t kZoneBytesPerRecordByte = 24;
constexpr uint64_t kIndexEntryOverheadBytes = 64;

pb::RangeRequest make_request(std::string_view name) {
  pb::RangeRequest request;
  request.set_key(make_index_key(kCatalogBucketId, name));
  return request;
}

}  // namespace

Task<Result<void>> visit_system_records(RangeClient& ranges, std::string prefix,
                                        std::function<void(const pb::ListEntry&)> visit) {
  pb::RangeRequest request = make_request(prefix);
  request.mutable_list()->set_prefix_length(kBucketIdSize + prefix.size());
  request.mutable_list()->set_max_count(kPageEntryCount);
  while (true) {
    ZS_CO_ASSIGN(pb::RangeResponse response, co_await ranges.send_request(request));
    ListEntries entries;
    entries.add_entries(std::move(*response.mutable_entries()));
    for (const pb::ListEntry& entry : entries) visit(entry);
    // After a full page, `next_key` is absent or lies beyond keys that were not returned.
    if (std::cmp_equal(entries.size(), kPageEntryCount)) {
      request.set_key(get_key_successor(make_index_key(kCatalogBucketId, entries.get_last_entry().key())));
    } else if (response.has_next_key()) {
      request.set_key(response.next_key());
    } else {
      co_return {};
    }
  }
}

Task<Result<std::vector<std::string>>> SystemRecords::list_records(std::string prefix) {
  std::vector<std::string> suffixes;
  const auto add_suffix = [&](const pb::ListEntry& entry) { suffixes.push_back(entry.key().substr(prefix.size())); };
  ZS_CO_TRY(co_await visit_system_records(ranges_, prefix, add_suffix));
  co_return suffixes;
}

Task<Result<void>> SystemRecords::send_mutation(pb::RangeRequest request) {
  pb::RangeResponse response;
  co_return co_await ranges_.send_call({request, response}, caller_);
}

Task<Result<void>> SystemRecords::add_record(std::string name) {
  const pb::RangeRequest request = make_request(name);
  WriteRequest write;
  write.key = request.key();
  write.bucket_generation = request.bucket_generation();
  WriteResponse response;
  co_return co_await ranges_.send_call({write, response}, caller_);
}

Task<Result<void>> SystemRecords::add_records_to_reserve(std::set<std::string> names) {
  uint64_t byte_count = 0;
  const auto count_record = [&](const pb::ListEntry& entry) {
    byte_count += entry.key().size() + kIndexEntryOverheadBytes;
    names.erase(entry.key());
  };
  ZS_CO_TRY(co_await visit_system_records(ranges_, "", count_record));
  for (const std::string& name : names) byte_count += name.size() + kIndexEntryOverheadBytes;
  const uint64_t max_byte_count = targets_.get_zones().get_zone_capacity_bytes() / kZoneBytesPerRecordByte;
  if (!names.empty() && byte_count > max_byte_count) {
    co_return make_error(ErrorCode::kNoSpace,
                         "the records of revocations, keys and deleted buckets would have {} bytes; a full cluster's "
                         "limit is {}: delete objects or add targets",
                         byte_count, max_byte_count);
  }
  for (const std::string& name : names) {
    pb::RangeRequest request = make_request(name);
    request.mutable_record_bucket();  // This needs no admission, and an empty definition is stored as an empty object.
    ZS_CO_TRY(co_await send_mutation(std::move(request)));
  }
  co_return {};
}

Task<Result<void>> SystemRecords::remove_record(std::string name) {
  pb::RangeRequest request = make_request(name);
  request.mutable_delete_object();
  ZS_CO_TRY(co_await send_mutation(std::move(request)));
  co_return {};
}

// A value is stored in base64 as the name of a bucket's definition, because the write of a definition needs no
// admission, and has no effect unless its settings_version is higher than the stored one.
Task<Result<RecordValue>> SystemRecords::read_value(std::string name) {
  pb::RangeRequest request = make_request(name);
  request.mutable_read();
  const Result<pb::RangeResponse> response = co_await ranges_.send_request(request);
  if (has_error(response, ErrorCode::kNoSuchKey)) co_return RecordValue();
  ZS_CO_TRY(response);
  pb::Bucket definition;
  std::string bytes;
  if (!definition.ParseFromString(response->object().attributes()) || !absl::Base64Unescape(definition.name(), &bytes))
    co_return make_error(ErrorCode::kCorruption, "record={} on the drives is malformed", name);
  co_return RecordValue{.version = definition.settings_version(), .bytes = std::move(bytes)};
}

Task<Result<void>> SystemRecords::replace_value(std::string name, uint64_t version, std::string bytes) {
  pb::RangeRequest request = make_request(name);
  request.mutable_record_bucket()->set_name(absl::Base64Escape(bytes));
  request.mutable_record_bucket()->set_settings_version(version + 1);
  ZS_CO_TRY(co_await send_mutation(std::move(request)));
  ZS_CO_ASSIGN(const RecordValue stored, co_await read_value(name));
  if (stored.bytes == bytes) co_return {};
  co_return make_error(ErrorCode::kConflict, "record={} has version={}, expected {}", name, stored.version, version);
}

Task<Result<void>> SystemRecords::confirm_coordinator(CatalogDependency dependency) {
  return confirm_catalog_version(environment_.coordinator, ranges_, dependency);
}

bool SystemRecords::is_owned_locally() const {
  const RangeRoute* route = view_.find_route(make_index_key(kCatalogBucketId, ""));
  return route != nullptr && route->owner_address == environment_.transport.get_address();
}

}  // namespace zonestore
