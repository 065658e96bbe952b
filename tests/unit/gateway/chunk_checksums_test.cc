#include "gateway/chunk_checksums.h"

#include <gtest/gtest.h>

#include "format/record_limits.h"

namespace zonestore {
namespace {

TEST(ChunkChecksumsTest, RejectsAPayloadThatChangedInTransit) {
  std::string bytes(kMaxRecordPayloadSize + 10, 'a');
  pb::RangeRequest request;
  add_chunk_checksums(Buffer::copy_from(bytes), *request.mutable_write()->mutable_body());

  BufferChain received = Buffer::copy_from(bytes.substr(0, 7));
  received.append(Buffer::copy_from(bytes.substr(7)));
  EXPECT_TRUE(verify_chunk_checksums(request, received).has_value());

  bytes.back() = 'b';
  EXPECT_TRUE(has_error(verify_chunk_checksums(request, Buffer::copy_from(bytes)), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace zonestore
