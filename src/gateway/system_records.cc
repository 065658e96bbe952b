#include "gateway/system_records.h"

#include "gateway/range_client.h"
#include "protocol/keys.h"
#include "protocol/list_entries.h"

namespace zonestore {
namespace {

constexpr uint32_t kPageEntryCount = 1000;

pb::RangeRequest make_request(std::string_view name) {
  pb::RangeRequest request;
  request.set_key(make_index_key(kCatalogBucketId, name));
  return request;
}

}  // namespace

Task<Result<std::set<std::string>>> SystemRecords::list_records() {
  pb::RangeRequest request = make_request("");
  request.mutable_list()->set_prefix_length(kBucketIdSize);
  request.mutable_list()->set_max_count(kPageEntryCount);
  std::set<std::string> names;
  while (true) {
    ZS_CO_ASSIGN(pb::RangeResponse response, co_await ranges_.send_request(request));
    ListEntries entries;
    entries.add_entries(std::move(*response.mutable_entries()));
    for (const pb::ListEntry& entry : entries) names.insert(entry.key());
    if (!response.has_next_key()) co_return names;
    request.set_key(response.next_key());
  }
}

Task<Result<void>> SystemRecords::add_record(std::string name) {
  const pb::RangeRequest request = make_request(name);
  WriteRequest write;
  write.key = request.key();
  write.bucket_generation = request.bucket_generation();
  WriteResponse response;
  co_return co_await ranges_.send_call({write, response}, /*caller=*/nullptr);
}

Task<Result<void>> SystemRecords::remove_record(std::string name) {
  pb::RangeRequest request = make_request(name);
  request.mutable_delete_object();
  ZS_CO_TRY(co_await ranges_.send_request(request));
  co_return {};
}

bool SystemRecords::is_owned_locally() const {
  const RangeRoute* route = view_.find_route(make_index_key(kCatalogBucketId, ""));
  return route != nullptr && route->owner_address == environment_.transport.get_address();
}

}  // namespace zonestore
