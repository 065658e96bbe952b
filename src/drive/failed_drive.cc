#include "drive/failed_drive.h"

#include "drive/emulated_drive.h"

namespace zonestore {
namespace {

class FailedDrive final : public EmulatedDrive {
 public:
  FailedDrive(std::string name, const DriveGeometry& geometry, Error cause)
      : EmulatedDrive(std::move(name)), table_(geometry), cause_(std::move(cause)) {
    // Its content is unknown, so it must not look empty.
    for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id)
      table_.set_zone(zone_id, {ZoneState::kOffline, geometry.zone_capacity_bytes});
  }

  Task<Result<uint64_t>> append_to_zone(ZoneId /*zone_id*/, BufferChain /*data*/) override {
    co_return std::unexpected(cause_);
  }
  Task<Result<Buffer>> read_from_zone(ZoneId /*zone_id*/, uint64_t /*offset*/, size_t /*length*/) override {
    co_return std::unexpected(cause_);
  }
  // The flush with which every mount begins then fails the drive.
  bool has_volatile_write_cache() const override { return true; }
  Task<Result<void>> flush_writes() override { co_return std::unexpected(cause_); }
  Task<Result<void>> finish_zone(ZoneId /*zone_id*/) override { return flush_writes(); }
  Task<Result<void>> reset_zone(ZoneId /*zone_id*/) override { return flush_writes(); }

 private:
  const ZoneTable& get_zone_table() const override { return table_; }

  ZoneTable table_;
  Error cause_;
};

}  // namespace

std::unique_ptr<ZonedDrive> create_failed_drive(std::string name, const DriveGeometry& geometry, Error cause) {
  cause.code = ErrorCode::kNotFound;
  return std::make_unique<FailedDrive>(std::move(name), geometry, std::move(cause));
}

}  // namespace zonestore
