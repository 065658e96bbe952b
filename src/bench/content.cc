#include "bench/content.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <span>

#include "base/crc.h"
#include "base/log.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kSliceCount = 4096;
constexpr uint64_t kSliceStrideBytes = 64;  // Slices overlap, so that the pool stays in the CPU cache.

struct Stamp {
  std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this), sizeof(Stamp)}; }
  uint64_t get_slice_index() const { return XXH3_64bits(this, sizeof(Stamp)) % kSliceCount; }

  uint64_t content_id;
  uint64_t block_index;
};
static_assert(sizeof(Stamp) == ContentPool::kMinBlockBytes);

Buffer generate_pool(uint64_t min_bytes, bool is_zero) {
  const uint64_t word_count = (min_bytes / sizeof(uint64_t)) + 1;
  Buffer pool = Buffer::allocate_aligned(word_count * sizeof(uint64_t), kSliceStrideBytes);
  std::ranges::generate(std::span(reinterpret_cast<uint64_t*>(pool.mutable_data()), word_count), std::mt19937_64());
  if (is_zero) std::fill_n(pool.mutable_data(), pool.size(), 0);
  return pool;
}

}  // namespace

ContentPool::ContentPool(uint64_t common_block_bytes, uint64_t max_block_bytes, bool is_zero)
    : common_block_bytes_(common_block_bytes),
      max_block_bytes_(std::max(common_block_bytes, max_block_bytes)),
      pool_(generate_pool((kSliceCount * kSliceStrideBytes) + max_block_bytes_, is_zero)) {
  ZS_CHECK(common_block_bytes >= kMinBlockBytes && max_block_bytes_ <= kMaxBlockBytes);
  for (uint64_t index = 0; index < kSliceCount; ++index) {
    slice_crcs_.push_back(
        compute_crc32c(pool_.view().substr(index * kSliceStrideBytes, common_block_bytes - sizeof(Stamp))));
  }
}

Payload ContentPool::make_payload(const Content& content, uint64_t first_block_index, uint64_t block_count) const {
  Payload payload;
  for (uint64_t index = 0; index < block_count; ++index) {
    const Stamp stamp{.content_id = content.id, .block_index = first_block_index + index};
    const uint64_t slice_index = stamp.get_slice_index();
    Buffer slice = pool_.slice(slice_index * kSliceStrideBytes, content.block_bytes - sizeof(Stamp));
    const bool is_crc_known = index == 0 && content.block_bytes == common_block_bytes_;
    const uint32_t crc = is_crc_known ? slice_crcs_[slice_index] : compute_crc32c(slice.view(), payload.crc32c);
    payload.crc32c = compute_crc32c(stamp.get_bytes(), crc);
    payload.bytes.append(std::move(slice));
    payload.bytes.append(Buffer::copy_from(stamp.get_bytes()));
  }
  return payload;
}

bool ContentPool::verify_bytes(const Content& content, uint64_t offset, std::string_view bytes) const {
  const uint64_t slice_bytes = content.block_bytes - sizeof(Stamp);
  while (!bytes.empty()) {
    const Stamp stamp{.content_id = content.id, .block_index = offset / content.block_bytes};
    const uint64_t block_offset = offset % content.block_bytes;
    const std::string_view slice = pool_.view().substr(stamp.get_slice_index() * kSliceStrideBytes, slice_bytes);
    const std::string_view expected = block_offset < slice_bytes
                                          ? slice.substr(block_offset, bytes.size())
                                          : stamp.get_bytes().substr(block_offset - slice_bytes, bytes.size());
    if (!bytes.starts_with(expected)) return false;
    bytes.remove_prefix(expected.size());
    offset += expected.size();
  }
  return true;
}

std::optional<uint64_t> ContentPool::identify_content(std::string_view object) const {
  if (object.size() < kMinBlockBytes || object.size() > max_block_bytes_) return std::nullopt;
  Stamp stamp{};
  std::memcpy(&stamp, object.data() + object.size() - sizeof(Stamp), sizeof(Stamp));
  if (!verify_bytes({.id = stamp.content_id, .block_bytes = object.size()}, 0, object)) return std::nullopt;
  return stamp.content_id;
}

}  // namespace zonestore::bench
