#include "gateway/chunk_checksums.h"

#include <algorithm>

#include "base/crc.h"
#include "base/log.h"
#include "format/record_limits.h"
#include "protocol/checksum.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

static_assert(kMaxRequestPayloadSize == kMaxChunksPerRequest * kMaxRecordPayloadSize);

// Requires: the payload has at most kMaxRequestPayloadSize bytes.
std::array<uint32_t, kMaxChunksPerRequest> compute_chunk_checksums(const BufferChain& payload) {
  std::array<uint32_t, kMaxChunksPerRequest> crcs{};
  size_t offset = 0;
  for (const Buffer& buffer : payload) {
    for (std::string_view bytes = buffer.view(); !bytes.empty();) {
      const std::string_view piece = bytes.substr(0, kMaxRecordPayloadSize - (offset % kMaxRecordPayloadSize));
      uint32_t& crc = crcs[offset / kMaxRecordPayloadSize];
      crc = compute_crc32c(piece, crc);
      bytes.remove_prefix(piece.size());
      offset += piece.size();
    }
  }
  return crcs;
}

}  // namespace

void add_chunk_checksums(WriteRequest& write) {
  ZS_CHECK(write.payload.size() <= kMaxRequestPayloadSize, "payload size={}", write.payload.size());
  write.chunk_count = (write.payload.size() + kMaxRecordPayloadSize - 1) / kMaxRecordPayloadSize;
  const Checksum& verified = write.digests.checksum;
  if (write.chunk_count == 1 && !write.continues_body() && verified.get_algorithm() == pb::CHECKSUM_CRC32C) {
    write.chunk_crc32cs[0] = static_cast<uint32_t>(get_crc_value(verified));
  } else {
    write.chunk_crc32cs = compute_chunk_checksums(write.payload);
  }
}

Result<void> verify_chunk_checksums(const WriteRequest& write) {
  if (write.payload.size() <= kMaxRequestPayloadSize && compute_chunk_checksums(write.payload) == write.chunk_crc32cs)
    return {};
  return make_error(ErrorCode::kUnavailable, "a payload of size={} was damaged between gateways", write.payload.size());
}

}  // namespace zonestore
