#include "base/buffer.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

TEST(BufferChainTest, SplitsAcrossBufferBoundaries) {
  BufferChain chain = Buffer::copy_from("abc");
  chain.append(Buffer::copy_from("defg"));
  chain.append(Buffer::copy_from("h"));
  EXPECT_EQ(chain.slice(2, 3).to_string(), "cde");
  EXPECT_EQ(chain.take_prefix(4).to_string(), "abcd");
  EXPECT_EQ(chain.flatten().view(), "efgh");
}

}  // namespace
}  // namespace zonestore
