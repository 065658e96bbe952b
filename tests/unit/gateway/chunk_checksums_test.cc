#include "gateway/chunk_checksums.h"

#include <gtest/gtest.h>

#include "format/record_limits.h"

namespace zonestore {
namespace {

TEST(ChunkChecksumsTest, RejectsAPayloadThatChangedInTransit) {
  std::string bytes(kMaxRecordPayloadSize + 10, 'a');
  WriteRequest write;
  write.payload = Buffer::copy_from(bytes);
  add_chunk_checksums(write);

  write.payload = Buffer::copy_from(bytes.substr(0, 7));
  write.payload.append(Buffer::copy_from(bytes.substr(7)));
  EXPECT_TRUE(verify_chunk_checksums(write).has_value());

  bytes.back() = 'b';
  write.payload = Buffer::copy_from(bytes);
  EXPECT_TRUE(has_error(verify_chunk_checksums(write), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace zonestore
