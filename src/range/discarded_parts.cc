#include "range/discarded_parts.h"

#include <algorithm>

#include "protocol/keys.h"

namespace zonestore {
namespace {

// Returns 0 unless changes_multipart_upload(call).
uint64_t get_multipart_id(const RangeCall& call) {
  if (call.write != nullptr) return call.write->step == WriteStep::kCommit ? call.write->multipart_id : 0;
  if (call.request->has_complete_multipart()) return call.request->complete_multipart().multipart_id();
  const pb::UploadInfo& aborted = call.request->abort_upload();
  return call.request->has_abort_upload() && aborted.kind() == pb::UPLOAD_KIND_MULTIPART ? aborted.id().version() : 0;
}

}  // namespace

bool changes_multipart_upload(const RangeCall& call) { return get_multipart_id(call) != 0; }

Result<int64_t> find_discarded_part_time_ms(ObjectIndex& index, const RangeCall& call) {
  std::vector<uint32_t> listed_numbers;
  if (call.write == nullptr) {
    for (const auto& part : call.request->complete_multipart().parts()) listed_numbers.push_back(part.part_number());
    std::ranges::sort(listed_numbers);
  }
  uint64_t latest_lsn = 0;
  int64_t created_ms = 0;
  const auto visit_upload = [&](std::string_view, const pb::UploadInfo& part) {
    const bool is_discarded = call.write != nullptr ? part.part_number() == call.write->part_number
                                                    : !std::ranges::binary_search(listed_numbers, part.part_number());
    if (part.kind() == pb::UPLOAD_KIND_PART && is_discarded && part.commit_lsn() > latest_lsn) {
      latest_lsn = part.commit_lsn();
      created_ms = call.write != nullptr && part.md5() == call.write->digests.md5.view() ? 0 : part.created_ms();
    }
    return true;
  };
  const uint64_t multipart_id = get_multipart_id(call);
  const auto select_upload = [&](std::string_view, StreamId id) {
    return id.version == multipart_id ? UploadStep::kVisit : UploadStep::kStop;
  };
  const std::string& key = call.get_key();
  ZS_TRY(index.scan_uploads(make_interval(key, get_key_successor(key)), visit_upload, select_upload,
                            {.version = multipart_id}));
  return created_ms;
}

}  // namespace zonestore
