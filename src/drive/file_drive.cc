#include "drive/file_drive.h"

#include <boost/align/align_down.hpp>
#include <deque>
#include <map>
#include <set>

#include "drive/async_file.h"
#include "drive/drive_file.h"
#include "drive/emulated_drive.h"
#include "base/io_buffer_pool.h"

namespace zonestore {
namespace {

using boost::alignment::align_down;

constexpr size_t kMaxBatchBytes = size_t{2} << 20;
// Covers the commands in flight and the read results that wait to be sent or copied.
constexpr size_t kBufferPoolBytes = size_t{32} << 20;
static_assert(IoBufferPool::kPageSize == kDriveFilePageSize);

class FileDrive final : public EmulatedDrive {
 public:
  FileDrive(std::string path, const ZoneTable& table, std::unique_ptr<AsyncFile> file, IoBufferPool buffer_pool)
      : EmulatedDrive(std::move(path)),
        table_(table),
        completed_table_(table),
        file_(std::move(file)),
        buffer_pool_(std::move(buffer_pool)) {}

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    ZS_CO_ASSIGN(const uint64_t offset, table_.reserve_append(zone_id, data.size()));
    ZoneWriter& writer = writers_[zone_id];
    if (writer.batches.empty() || writer.batches.back()->data.size() >= kMaxBatchBytes) {
      writer.batches.push_back(std::make_shared<WriteBatch>(offset));
    }
    const std::shared_ptr<WriteBatch> batch = writer.batches.back();
    batch->data.append(std::move(data));
    if (!std::exchange(writer.is_running, true)) scope_.spawn(write_batches(zone_id, writer));
    co_await batch->completed.wait();
    ZS_CO_TRY(batch->result);
    co_return offset;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    ZS_CO_TRY(table_.check_read(zone_id, offset, length));
    const uint64_t start = align_down(offset, kDriveFilePageSize);
    const Buffer pages = buffer_pool_.allocate_pages(offset + length - start);
    ZS_CO_TRY(co_await file_->read_bytes(get_zone_file_offset(get_geometry(), zone_id) + start, pages));
    co_return pages.slice(offset - start, length);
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
    ZS_CO_TRY(release_writer(zone_id));
    record_completion(zone_id, table_.get_zone_info(zone_id));
    co_return {};
  }

  // Erases only the first page. Deallocating the rest would make the next writes slower and let them run out of space.
  Task<Result<void>> reset_zone(ZoneId zone_id) override {
    ZS_CO_TRY(table_.check_writable(zone_id));
    ZS_CO_TRY(release_writer(zone_id));
    // The state is durable before the erasure, so that a crash cannot leave a written zone without its first page.
    record_completion(zone_id, {});
    ZS_CO_TRY(co_await flush_writes());
    ZS_CO_TRY(co_await file_->write_bytes(get_zone_file_offset(get_geometry(), zone_id), allocate_zeroed_page()));
    co_return table_.reset_zone(zone_id);
  }

 private:
  // Consecutive appends that share one write.
  struct WriteBatch {
    uint64_t offset = 0;
    BufferChain data;
    Result<void> result;
    Condition completed;
  };

  // Writes cover whole pages, because file systems serialize direct writes that do not. Neighbouring batches may
  // therefore share a page, so a zone has one write in flight.
  struct ZoneWriter {
    std::deque<std::shared_ptr<WriteBatch>> batches;  // Not yet started.
    Buffer partial_page;                              // The bytes between the last page boundary and the next batch.
    bool is_running = false;
  };

  const ZoneTable& get_zone_table() const override { return table_; }

  Task<> write_batches(ZoneId zone_id, ZoneWriter& writer) {
    while (!writer.batches.empty()) {
      const std::shared_ptr<WriteBatch> batch = std::move(writer.batches.front());
      writer.batches.pop_front();
      batch->result = co_await write_batch(zone_id, *batch, writer.partial_page);
      batch->completed.notify_all();
    }
    writer.is_running = false;
  }

  Task<Result<void>> write_batch(ZoneId zone_id, WriteBatch& batch, Buffer& partial_page) {
    const uint64_t start = align_down(batch.offset, kDriveFilePageSize);
    const uint64_t end = batch.offset + batch.data.size();
    BufferChain content = std::exchange(partial_page, {});
    if (content.empty() && start < batch.offset) {
      ZS_CO_ASSIGN(content, co_await read_from_zone(zone_id, start, batch.offset - start));
    }
    content.append(std::move(batch.data));
    Buffer pages = buffer_pool_.allocate_pages(content.size());
    content.copy_to(pages.mutable_data());
    std::fill(pages.mutable_data() + content.size(), pages.mutable_data() + pages.size(), '\0');
    partial_page = Buffer::copy_from(
        pages.view().substr(align_down(content.size(), kDriveFilePageSize), end % kDriveFilePageSize));
    ZS_CO_TRY(co_await file_->write_bytes(get_zone_file_offset(get_geometry(), zone_id) + start, std::move(pages)));
    record_completion(zone_id,
                      {end == get_geometry().zone_capacity_bytes ? ZoneState::kFull : ZoneState::kClosed, end});
    co_return {};
  }

  Result<void> release_writer(ZoneId zone_id) {
    if (writers_[zone_id].is_running) {
      return make_error(ErrorCode::kIoError, "zone_id={} has an append in flight", zone_id);
    }
    writers_.erase(zone_id);
    return {};
  }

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
  IoBufferPool buffer_pool_;
  std::map<ZoneId, ZoneWriter> writers_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<ZonedDrive>> open_file_drive(EventLoop& event_loop, const std::filesystem::path& path,
                                                    const DriveGeometry& geometry) {
  ZS_ASSIGN(DriveFile opened, open_drive_file(path, geometry));
  ZS_ASSIGN(auto file, AsyncFile::create(event_loop, std::move(opened.descriptor), path.string()));
  ZS_ASSIGN(IoBufferPool buffer_pool, IoBufferPool::create(kBufferPoolBytes));
  return std::make_unique<FileDrive>(path.string(), opened.table, std::move(file), std::move(buffer_pool));
}

}  // namespace zonestore
