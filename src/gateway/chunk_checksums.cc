#include "gateway/chunk_checksums.h"

#include <algorithm>

#include "base/crc.h"
#include "format/record_limits.h"

namespace zonestore {

void add_chunk_checksums(const BufferChain& payload, pb::BodyChunks& body) {
  size_t chunk_remaining = 0;
  for (const Buffer& buffer : payload) {
    for (std::string_view bytes = buffer.view(); !bytes.empty();) {
      if (chunk_remaining == 0) {
        body.add_crc32cs(0);
        chunk_remaining = kMaxRecordPayloadSize;
      }
      const std::string_view piece = bytes.substr(0, chunk_remaining);
      uint32_t& crc = *body.mutable_crc32cs()->rbegin();
      crc = compute_crc32c(piece, crc);
      bytes.remove_prefix(piece.size());
      chunk_remaining -= piece.size();
    }
  }
}

Result<void> verify_chunk_checksums(const pb::RangeRequest& request, const BufferChain& payload) {
  if (payload.empty()) return {};
  const pb::BodyChunks& expected = request.has_stage_body() ? request.stage_body() : request.write().body();
  pb::BodyChunks actual;
  add_chunk_checksums(payload, actual);
  if (std::ranges::equal(expected.crc32cs(), actual.crc32cs())) return {};
  return make_error(ErrorCode::kUnavailable, "a payload of size={} was damaged between gateways", payload.size());
}

}  // namespace zonestore
