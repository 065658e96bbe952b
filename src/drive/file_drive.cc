#include "drive/file_drive.h"

#include <set>

#include "drive/async_file.h"
#include "drive/drive_file.h"
#include "drive/emulated_drive.h"

namespace zonestore {
namespace {

class FileDrive final : public EmulatedDrive {
 public:
  FileDrive(std::string path, const ZoneTable& table, std::unique_ptr<AsyncFile> file)
      : EmulatedDrive(std::move(path)), table_(table), completed_table_(table), file_(std::move(file)) {}

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    ZS_CO_ASSIGN(const uint64_t offset, table_.reserve_append(zone_id, data.size()));
    const uint64_t end = offset + data.size();
    Buffer aligned = Buffer::allocate_aligned(data.size(), kDriveFilePageSize);
    std::exchange(data, {}).copy_to(aligned.mutable_data());
    ZS_CO_TRY(co_await file_->write_bytes(get_zone_file_offset(get_geometry(), zone_id) + offset, std::move(aligned)));
    if (end > completed_table_.get_zone_info(zone_id).write_pointer) {
      record_completion(zone_id,
                        {end == get_geometry().zone_capacity_bytes ? ZoneState::kFull : ZoneState::kClosed, end});
    }
    co_return offset;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    ZS_CO_TRY(table_.check_read(zone_id, offset, length));
    Buffer buffer = Buffer::allocate_aligned(length, kDriveFilePageSize);
    ZS_CO_TRY(co_await file_->read_bytes(get_zone_file_offset(get_geometry(), zone_id) + offset, buffer));
    co_return buffer;
  }

  Task<Result<void>> flush_writes() override {
    // Concurrent writes of one table page could complete out of order.
    const Semaphore::Permit permit = co_await flush_mutex_.acquire();
    std::vector<Task<Result<void>>> writes;
    for (const size_t index : std::exchange(dirty_page_indexes_, {})) {
      writes.push_back(file_->write_bytes(get_table_page_offset(index), encode_table_page(completed_table_, index)));
    }
    for (const Result<void>& written : co_await when_all(std::move(writes))) {
      if (!written) flush_status_ = written;
    }
    if (flush_status_) flush_status_ = co_await file_->sync_data();
    co_return flush_status_;
  }

  Task<Result<void>> finish_zone(ZoneId zone_id) override {
    ZS_CO_TRY(table_.finish_zone(zone_id));
    record_completion(zone_id, table_.get_zone_info(zone_id));
    co_return {};
  }

  // Erases only the first page. Deallocating the rest would make the next writes slower and let them run out of space.
  Task<Result<void>> reset_zone(ZoneId zone_id) override {
    ZS_CO_TRY(table_.check_writable(zone_id));
    // The state is durable before the erasure, so that a crash cannot leave a written zone without its first page.
    record_completion(zone_id, {});
    ZS_CO_TRY(co_await flush_writes());
    ZS_CO_TRY(co_await file_->write_bytes(get_zone_file_offset(get_geometry(), zone_id), allocate_zeroed_page()));
    co_return table_.reset_zone(zone_id);
  }

 private:
  const ZoneTable& get_zone_table() const override { return table_; }

  void record_completion(ZoneId zone_id, ZoneInfo zone) {
    completed_table_.set_zone(zone_id, zone);
    dirty_page_indexes_.insert(zone_id / kZonesPerTablePage);
  }

  ZoneTable table_;
  ZoneTable completed_table_;  // What the next flush stores: it excludes the appends in flight at the end of a zone.
  std::set<size_t> dirty_page_indexes_;
  Result<void> flush_status_;  // A failure is permanent, because the kernel reports a lost write only once.
  Semaphore flush_mutex_{1};
  std::unique_ptr<AsyncFile> file_;
};

}  // namespace

Result<std::unique_ptr<ZonedDrive>> open_file_drive(EventLoop& event_loop, const std::filesystem::path& path,
                                                    const DriveGeometry& geometry) {
  ZS_ASSIGN(DriveFile opened, open_drive_file(path, geometry));
  ZS_ASSIGN(auto file, AsyncFile::create(event_loop, std::move(opened.descriptor), path.string()));
  return std::make_unique<FileDrive>(path.string(), opened.table, std::move(file));
}

}  // namespace zonestore
