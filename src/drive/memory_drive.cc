#include "drive/memory_drive.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "base/huge_pages.h"
#include "drive/emulated_drive.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace zonestore {
namespace {

// Like a device's DMA, it neither reads `destination` nor evicts other data from the caches for it.
void copy_non_temporally(const BufferChain& data, char* destination) {
#if defined(__x86_64__)
  constexpr size_t kCacheLineSize = 64;
  for (const Buffer& buffer : data) {
    const std::string_view source = buffer.view();
    size_t offset = source.copy(destination, -reinterpret_cast<uintptr_t>(destination) % kCacheLineSize);
    const size_t end_offset = source.size() - ((source.size() - offset) % kCacheLineSize);
#pragma unroll 4
    for (; offset < end_offset; offset += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                       _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(&source[offset])));
    }
    destination = std::ranges::copy(source.substr(offset), destination + offset).out;
  }
  _mm_sfence();
#else
  data.copy_to(destination);
#endif
}

class MemoryDrive final : public EmulatedDrive {
 public:
  MemoryDrive(std::string name, const DriveGeometry& geometry, Buffer mapping)
      : EmulatedDrive(std::move(name)), table_(geometry) {
    for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
      // Each zone has its own reference count, and its deleter keeps the mapping alive.
      char* start = mapping.mutable_data() + (zone_id * geometry.zone_capacity_bytes);
      zones_.emplace_back(std::shared_ptr<char[]>(start, [mapping](char*) {}), geometry.zone_capacity_bytes);
    }
  }

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    ZS_CO_ASSIGN(const uint64_t offset, table_.reserve_append(zone_id, data.size()));
    if (offset == 0) detach_from_readers(zones_[zone_id]);
    copy_non_temporally(data, zones_[zone_id].mutable_data() + offset);
    co_return offset;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    ZS_CO_TRY(table_.check_read(zone_id, offset, length));
    if (table_.get_written_bytes(zone_id) == 0) co_return Buffer::copy_from(std::string(length, '\0'));
    co_return zones_[zone_id].slice(offset, length);
  }

  bool has_volatile_write_cache() const override { return false; }
  Task<Result<void>> flush_writes() override { co_return {}; }
  Task<Result<void>> finish_zone(ZoneId zone_id) override { co_return table_.finish_zone(zone_id); }
  Task<Result<void>> reset_zone(ZoneId zone_id) override { co_return table_.reset_zone(zone_id); }

 private:
  const ZoneTable& get_zone_table() const override { return table_; }

  // Exchanges `zone` for unreferenced memory if the result of a read from before the reset still refers to it.
  void detach_from_readers(Buffer& zone) {
    if (!zone.is_shared()) return;
    auto spare = std::ranges::find(spare_zones_, false, &Buffer::is_shared);
    if (spare == spare_zones_.end()) spare = spare_zones_.insert(spare, Buffer::allocate(zone.size()));
    std::swap(zone, *spare);
  }

  ZoneTable table_;
  std::vector<Buffer> zones_;
  std::vector<Buffer> spare_zones_;
};

}  // namespace

Result<std::unique_ptr<ZonedDrive>> create_memory_drive(std::string name, const DriveGeometry& geometry) {
  ZS_TRY(validate_geometry(geometry));
  ZS_ASSIGN(Buffer mapping, map_huge_pages(geometry.get_capacity_bytes()));
  if (madvise(mapping.mutable_data(), mapping.size(), MADV_POPULATE_WRITE) != 0) {
    return make_error(ErrorCode::kNoSpace, "cannot allocate a memory drive of size={}: {}", mapping.size(),
                      describe_errno());
  }
  return std::make_unique<MemoryDrive>(std::move(name), geometry, std::move(mapping));
}

}  // namespace zonestore
