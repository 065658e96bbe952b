#include "drive/memory_drive.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/file_descriptor.h"
#include "base/huge_pages.h"
#include "drive/emulated_drive.h"

namespace zonestore {
namespace {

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

  Buffer allocate_append_buffer(ZoneId zone_id, uint64_t expected_offset, size_t size) override {
    // The memory of an Empty zone may still belong to a read from before its reset.
    const bool is_in_place = table_.get_zone_info(zone_id).is_active() &&
                             expected_offset == table_.get_written_bytes(zone_id) &&
                             expected_offset + size <= zones_[zone_id].size();
    return is_in_place ? zones_[zone_id].slice(expected_offset, size) : Buffer::allocate(size);
  }

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    co_return store_append(zone_id, data.flatten());
  }

  std::optional<uint64_t> try_append_inline(ZoneId zone_id, const Buffer& data) override {
    const Result<uint64_t> offset = store_append(zone_id, data);
    return offset ? std::optional(*offset) : std::nullopt;
  }

  Buffer try_read_inline(ZoneId zone_id, uint64_t offset, size_t length) override {
    return offset + length <= table_.get_written_bytes(zone_id) ? zones_[zone_id].slice(offset, length) : Buffer();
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

  Result<uint64_t> store_append(ZoneId zone_id, const Buffer& data) {
    ZS_ASSIGN(const uint64_t offset, table_.reserve_append(zone_id, data.size()));
    if (offset == 0) detach_from_readers(zones_[zone_id]);
    char* const destination = zones_[zone_id].mutable_data() + offset;
    if (data.data() != destination) std::memmove(destination, data.data(), data.size());
    return offset;
  }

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
