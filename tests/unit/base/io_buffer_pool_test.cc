#include "base/io_buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace zonestore {
namespace {

constexpr size_t kPageSize = IoBufferPool::kPageSize;
constexpr size_t kCapacityBytes = 64 * kPageSize;

TEST(IoBufferPoolTest, LiveBuffersAreAlignedAndDisjointAlsoBeyondTheCapacity) {
  IoBufferPool pool = IoBufferPool::create(kCapacityBytes).value();
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  std::vector<Buffer> buffers(20);
  for (int step = 0; step < 2000; ++step) {
    const size_t index = random() % buffers.size();
    Buffer& buffer = buffers[index];
    ASSERT_EQ(std::ranges::count(buffer.view(), static_cast<char>(index)), buffer.size());
    const size_t page_count = 1 + (random() % 8);
    buffer = pool.allocate_pages((page_count * kPageSize) - 512);
    ASSERT_EQ(buffer.size(), page_count * kPageSize);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kPageSize, 0);
    std::fill_n(buffer.mutable_data(), buffer.size(), static_cast<char>(index));
  }
}

TEST(IoBufferPoolTest, MergesReleasedExtents) {
  IoBufferPool pool = IoBufferPool::create(kCapacityBytes).value();
  std::vector<Buffer> buffers(5);
  for (Buffer& buffer : buffers) buffer = pool.allocate_pages(kPageSize);
  const void* const start = buffers.front().data();
  for (const size_t index : {1, 0, 2, 4, 3}) buffers[index] = {};
  EXPECT_EQ(pool.allocate_pages(kCapacityBytes).data(), start);
}

TEST(IoBufferPoolTest, BufferOutlivesThePool) {
  Buffer buffer = IoBufferPool::create(kCapacityBytes).value().allocate_pages(kPageSize);
  std::fill_n(buffer.mutable_data(), buffer.size(), 'x');
  EXPECT_EQ(buffer.view(), std::string(kPageSize, 'x'));
}

}  // namespace
}  // namespace zonestore
