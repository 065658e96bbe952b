#include "rpc/frame.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

BufferChain encode_request(const Buffer& payload) {
  FrameBatch batch;
  batch.add_frame({.type = FrameType::kRequest,
                   .method_id = 7,
                   .call_id = 9,
                   .message = {.header = Buffer::copy_from("header"), .payload = payload}});
  return batch.take_bytes();
}

TEST(FrameTest, DecodesOnlyAfterLastByte) {
  const std::string bytes = encode_request(Buffer::copy_from("payload")).to_string();
  FrameDecoder decoder;
  for (const char byte : bytes) {
    ASSERT_FALSE(decoder.take_frame(100).value());
    ASSERT_TRUE(decoder.add_input(Buffer::copy_from({&byte, 1})));
  }
  const Frame frame = decoder.take_frame(100).value().value_or(Frame());
  EXPECT_EQ(frame.type, FrameType::kRequest);
  EXPECT_EQ(frame.method_id, 7);
  EXPECT_EQ(frame.call_id, 9);
  EXPECT_EQ(frame.message.header.view(), "header");
  EXPECT_EQ(frame.message.payload.to_string(), "payload");
  EXPECT_FALSE(decoder.has_input());
}

TEST(FrameTest, DoesNotCopyPayload) {
  const Buffer payload = Buffer::copy_from("payload");
  FrameDecoder decoder;
  for (const Buffer& buffer : encode_request(payload)) ASSERT_TRUE(decoder.add_input(buffer));
  const Frame frame = decoder.take_frame(100).value().value_or(Frame());
  ASSERT_EQ(frame.message.payload.size(), payload.size());
  EXPECT_EQ(frame.message.payload.begin()->data(), payload.data());
}

TEST(FrameTest, DetectsEveryBitFlipInPrefixAndHeader) {
  const std::string original = encode_request({}).to_string();
  for (size_t bit_index = 0; bit_index < original.size() * 8; ++bit_index) {
    std::string bytes = original;
    bytes[bit_index / 8] = static_cast<char>(bytes[bit_index / 8] ^ (1 << (bit_index % 8)));
    FrameDecoder decoder;
    ASSERT_TRUE(decoder.add_input(Buffer::copy_from(bytes)));
    EXPECT_TRUE(has_error(decoder.take_frame(100), ErrorCode::kCorruption)) << "bit_index=" << bit_index;
  }
}

TEST(FrameTest, RejectsOversizedFrameFromItsPrefix) {
  FrameDecoder decoder;
  ASSERT_TRUE(decoder.add_input(encode_request({}).take_prefix(kFramePrefixBytes).flatten()));
  EXPECT_TRUE(has_error(decoder.take_frame(5), ErrorCode::kTooLarge));
}

}  // namespace
}  // namespace zonestore
