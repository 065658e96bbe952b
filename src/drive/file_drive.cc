#include "drive/file_drive.h"

#include <boost/align/align_down.hpp>
#include <climits>
#include <cstring>
#include <deque>
#include <map>
#include <set>

#include "base/io_buffer_pool.h"
#include "base/log.h"
#include "drive/async_file.h"
#include "drive/drive_file.h"
#include "drive/emulated_drive.h"

namespace zonestore {
namespace {

using boost::alignment::align_down;

constexpr size_t kMaxBatchBytes = size_t{2} << 20;
static_assert(kMaxBatchBytes / kDriveFilePageSize < IOV_MAX - 4);
constexpr size_t kMinUncopiedAppendBytes = 4 * kDriveFilePageSize;
// A durable write to blocks that were never written also writes file system metadata. A short one is therefore extended
// with zeroes, which spares the next writes that cost. A busy disk has long writes, so it loses no bandwidth.
constexpr size_t kMaxExtendedWriteBytes = size_t{80} << 10;
constexpr size_t kExtensionFactor = 8;
static_assert(IoBufferPool::kPageSize == kDriveFilePageSize);

// Every command is durable when it completes. An append usually takes one write, because the end marker in that write
// stands for the write pointer.
class FileDrive final : public EmulatedDrive {
 public:
  FileDrive(std::string path, DriveFile opened, std::unique_ptr<AsyncFile> file, IoBufferPool buffer_pool)
      : EmulatedDrive(std::move(path)),
        table_(opened.table),
        stored_table_(opened.table),
        marker_key_(opened.marker_key),
        is_header_copy_allocated_(opened.is_header_copy_allocated),
        initialized_bytes_(std::move(opened.initialized_bytes)),
        file_(std::move(file)),
        buffer_pool_(std::move(buffer_pool)) {
    for (auto& [zone_id, partial_page] : opened.partial_pages) {
      writers_[zone_id] = {.partial_page = std::move(partial_page), .stored_state = ZoneState::kClosed};
      dirty_page_indexes_.insert(zone_id / kZonesPerTablePage);
    }
  }

  Buffer allocate_append_buffer(ZoneId /*zone_id*/, uint64_t expected_offset, size_t size) override {
    const size_t page_offset = expected_offset % kDriveFilePageSize;
    return buffer_pool_.allocate_pages(page_offset + size).slice(page_offset, size);
  }

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    ZS_CO_ASSIGN(const uint64_t offset, table_.reserve_append(zone_id, data.size()));
    std::shared_ptr<WriteBatch> batch = add_to_batch(zone_id, offset, std::exchange(data, {}).flatten());
    ZS_CO_TRY(co_await wait_for_batch(zone_id, std::move(batch)));
    co_return offset;
  }

  bool try_defer_first_append(ZoneId zone_id, const Buffer& data) override {
    if (table_.get_zone_info(zone_id).state != ZoneState::kEmpty || !table_.reserve_append(zone_id, data.size()))
      return false;
    writers_[zone_id].first_batch = add_to_batch(zone_id, 0, data);
    return true;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    ZS_CO_TRY(table_.check_read(zone_id, offset, length));
    const uint64_t start = align_down(offset, kDriveFilePageSize);
    if (start == 0) ZS_CO_TRY(co_await write_deferred_append(zone_id));
    const Buffer pages = buffer_pool_.allocate_pages(offset + length - start);
    ZS_CO_TRY(co_await file_->read_bytes(get_zone_file_offset(get_geometry(), zone_id) + start, pages));
    co_return pages.slice(offset - start, length);
  }

  bool has_volatile_write_cache() const override { return false; }
  Task<Result<void>> flush_writes() override { co_return write_status_; }

  Task<Result<void>> finish_zone(ZoneId zone_id) override {
    ZS_CO_TRY(co_await write_deferred_append(zone_id));
    ZS_CO_TRY(table_.finish_zone(zone_id));
    ZS_CO_TRY(release_writer(zone_id));
    co_return co_await store_zone_info(zone_id, table_.get_zone_info(zone_id));
  }

  // Erases only the first page. Deallocating the rest would make the next writes slower and let them run out of space.
  Task<Result<void>> reset_zone(ZoneId zone_id) override {
    ZS_CO_TRY(table_.check_writable(zone_id));
    ZS_CO_TRY(co_await write_deferred_append(zone_id));  // A read may have started it.
    ZS_CO_TRY(release_writer(zone_id));
    // The state is durable before the erasure, so that a crash cannot leave a written zone without its first page.
    ZS_CO_TRY(co_await store_zone_info(zone_id, {}));
    ZS_CO_TRY(co_await write_pages(get_zone_file_offset(get_geometry(), zone_id), allocate_zeroed_page()));
    co_return table_.reset_zone(zone_id);
  }

  Task<Result<void>> repair_metadata() override {
    ZS_CO_TRY(file_->verify_path());
    const Buffer header = encode_header_page(get_geometry(), marker_key_);
    ZS_CO_TRY(co_await repair_page(0, header));
    if (is_header_copy_allocated_) ZS_CO_TRY(co_await repair_page(get_header_copy_offset(get_geometry()), header));
    for (size_t page_index = 0; page_index < get_table_page_count(get_geometry()); ++page_index) {
      const Semaphore::Permit permit = co_await table_mutex_.acquire();
      // A dirty page differs from the file without being damaged.
      const bool is_dirty = dirty_page_indexes_.erase(page_index) > 0;
      const uint64_t file_offset = get_table_page_offset(page_index);
      const Buffer page = encode_table_page(stored_table_, page_index);
      ZS_CO_TRY(co_await (is_dirty ? write_pages(file_offset, page) : repair_page(file_offset, page)));
    }
    co_return {};
  }

 private:
  // Consecutive appends that share one write.
  struct WriteBatch {
    void mark_complete() {
      is_complete = true;
      completed.notify_all();
    }

    uint64_t start = 0;  // The zone offset of `pages`.
    uint64_t end = 0;    // Of the last append.
    BufferChain pages;
    bool is_complete = false;
    Condition completed;
  };

  // Writes cover whole pages, because file systems serialize direct writes that do not. Neighbouring batches share a
  // page, so a zone has one write in flight.
  struct ZoneWriter {
    std::deque<std::shared_ptr<WriteBatch>> batches;  // Not yet started.
    std::weak_ptr<WriteBatch> first_batch;            // If it has a deferred append.
    Buffer partial_page;                              // The bytes between the last page boundary and the next append.
    // A zone from before the restart stays Closed, so that its pointer never covers the remains of a torn write.
    ZoneState stored_state = ZoneState::kOpen;
    bool is_running = false;
    uint32_t uncommitted_batch_count = 0;  // Written, and waiting for the table.
  };

  const ZoneTable& get_zone_table() const override { return table_; }

  std::shared_ptr<WriteBatch> add_to_batch(ZoneId zone_id, uint64_t offset, Buffer data) {
    ZoneWriter& writer = writers_[zone_id];
    const uint64_t page_offset = align_down(offset, kDriveFilePageSize);
    if (writer.batches.empty() || writer.batches.back()->pages.size() >= kMaxBatchBytes) {
      writer.batches.push_back(std::make_shared<WriteBatch>(page_offset));
    }
    WriteBatch& batch = *writer.batches.back();
    batch.end = offset + data.size();
    // The new pages replace the one with the previous end marker.
    batch.pages = batch.pages.take_prefix(page_offset - batch.start);
    batch.pages.append(take_aligned_pages(writer.partial_page, data));
    batch.pages.append(copy_to_pages(writer.partial_page, data, zone_id, batch.end));
    return writer.batches.back();
  }

  Task<Result<void>> wait_for_batch(ZoneId zone_id, std::shared_ptr<WriteBatch> batch) {
    ZoneWriter& writer = writers_[zone_id];
    if (!writer.batches.empty() && !std::exchange(writer.is_running, true))
      scope_.spawn(write_batches(zone_id, writer));
    while (!batch->is_complete) co_await batch->completed.wait();
    co_return write_status_;
  }

  Task<Result<void>> write_deferred_append(ZoneId zone_id) {
    const auto writer = writers_.find(zone_id);
    if (writer == writers_.end() || writer->second.first_batch.expired()) co_return {};
    co_return co_await wait_for_batch(zone_id, writer->second.first_batch.lock());
  }

  // If the address of `data` has the alignment of its file offset, removes and returns the whole pages of
  // `partial_page` and `data`. Only the page that they share is copied.
  BufferChain take_aligned_pages(Buffer& partial_page, Buffer& data) {
    BufferChain pages;
    if (reinterpret_cast<uintptr_t>(data.data()) % kDriveFilePageSize != partial_page.size() ||
        data.size() < kMinUncopiedAppendBytes) {
      return pages;
    }
    if (!partial_page.empty()) {
      Buffer page = buffer_pool_.allocate_pages(kDriveFilePageSize);
      const Buffer prefix = data.take_prefix(kDriveFilePageSize - partial_page.size());
      std::ranges::copy(prefix.view(), std::ranges::copy(partial_page.view(), page.mutable_data()).out);
      partial_page = {};
      pages.append(std::move(page));
    }
    pages.append(data.take_prefix(align_down(data.size(), kDriveFilePageSize)));
    return pages;
  }

  // Returns `partial_page`, `data` and an end marker at zone offset `end`, and updates `partial_page`.
  Buffer copy_to_pages(Buffer& partial_page, const Buffer& data, ZoneId zone_id, uint64_t end) {
    const EndMarker marker{marker_key_, get_zone_file_offset(get_geometry(), zone_id) + end};
    const size_t marker_size = end < get_geometry().zone_capacity_bytes ? sizeof(marker) : 0;
    const size_t size = partial_page.size() + data.size();
    if (size + marker_size == 0) return {};
    Buffer pages = buffer_pool_.allocate_pages(size + marker_size);
    std::ranges::copy(data.view(), std::ranges::copy(partial_page.view(), pages.mutable_data()).out);
    std::memset(pages.mutable_data() + size, 0, pages.size() - size);
    std::memcpy(pages.mutable_data() + size, &marker, marker_size);
    partial_page =
        Buffer::copy_from(pages.view().substr(align_down(size, kDriveFilePageSize), size % kDriveFilePageSize));
    return pages;
  }

  Task<> write_batches(ZoneId zone_id, ZoneWriter& writer) {
    // Opening a drive writes nothing, so the recovered pointer is stored here, before its marker is overwritten.
    if (writer.stored_state == ZoneState::kClosed)
      std::ignore = co_await store_table_page(zone_id / kZonesPerTablePage);
    while (!writer.batches.empty()) {
      const std::shared_ptr<WriteBatch> batch = std::move(writer.batches.front());
      writer.batches.pop_front();
      initialize_following_pages(zone_id, *batch);
      const uint64_t file_offset = get_zone_file_offset(get_geometry(), zone_id) + batch->start;
      const bool is_full = batch->end == get_geometry().zone_capacity_bytes;
      const ZoneInfo zone{is_full ? ZoneState::kFull : writer.stored_state, batch->end};
      const bool is_written = (co_await write_pages(file_offset, std::move(batch->pages))).has_value();
      if (!is_written || (writer.uncommitted_batch_count == 0 && is_marker_sufficient(zone_id, zone))) {
        batch->mark_complete();
        continue;
      }
      // The table follows the data, so a torn first write leaves the zone Empty. The next write need not wait for it.
      ++writer.uncommitted_batch_count;
      scope_.spawn([this, zone_id, zone, &writer, batch]() -> Task<> {
        std::ignore = co_await (is_marker_sufficient(zone_id, zone) ? store_table_page(zone_id / kZonesPerTablePage)
                                                                    : store_zone_info(zone_id, zone));
        --writer.uncommitted_batch_count;
        batch->mark_complete();
      });
    }
    writer.is_running = false;
  }

  void initialize_following_pages(ZoneId zone_id, WriteBatch& batch) {
    const uint64_t end = batch.start + batch.pages.size();
    if (end <= initialized_bytes_[zone_id]) return;
    const size_t length = std::min(kExtensionFactor * batch.pages.size(), get_geometry().zone_capacity_bytes - end);
    if (batch.pages.size() <= kMaxExtendedWriteBytes && length > 0) {
      Buffer zeroes = buffer_pool_.allocate_pages(length);
      std::memset(zeroes.mutable_data(), 0, length);
      batch.pages.append(std::move(zeroes));
    }
    initialized_bytes_[zone_id] = batch.start + batch.pages.size();
  }

  // Whether a restart would derive `zone` from the stored table and the end marker.
  bool is_marker_sufficient(ZoneId zone_id, ZoneInfo zone) const {
    const ZoneInfo stored = stored_table_.get_zone_info(zone_id);
    return stored.state == ZoneState::kOpen && zone.state == ZoneState::kOpen &&
           stored.write_pointer / kWritePointerStepBytes == zone.write_pointer / kWritePointerStepBytes;
  }

  Task<Result<void>> store_zone_info(ZoneId zone_id, ZoneInfo zone) {
    stored_table_.set_zone(zone_id, zone);
    dirty_page_indexes_.insert(zone_id / kZonesPerTablePage);
    return store_table_page(zone_id / kZonesPerTablePage);
  }

  Task<Result<void>> store_table_page(size_t page_index) {
    // Concurrent writes of one page could complete out of order.
    const Semaphore::Permit permit = co_await table_mutex_.acquire();
    if (dirty_page_indexes_.erase(page_index) == 0) co_return write_status_;
    co_return co_await write_pages(get_table_page_offset(page_index), encode_table_page(stored_table_, page_index));
  }

  // A read error is not logged, because the copy of the header is beyond the end of the file until it is written.
  Task<Result<void>> repair_page(uint64_t file_offset, Buffer expected) {
    const Buffer stored = allocate_zeroed_page();
    if (co_await file_->read_bytes(file_offset, stored)) {
      if (stored.view() == expected.view()) co_return {};
      log_warning("rewriting the damaged header or zone table page at offset={} of drive={}", file_offset, get_name());
    }
    co_return co_await write_pages(file_offset, std::move(expected));
  }

  Task<Result<void>> write_pages(uint64_t file_offset, BufferChain pages) {
    ZS_CO_TRY(write_status_);
    if (Result<void> written = co_await file_->write_durably(file_offset, std::move(pages)); !written) {
      write_status_ = std::move(written);
    }
    co_return write_status_;
  }

  Result<void> release_writer(ZoneId zone_id) {
    if (writers_[zone_id].is_running || writers_[zone_id].uncommitted_batch_count > 0) {
      return make_error(ErrorCode::kIoError, "zone_id={} has an append in flight", zone_id);
    }
    writers_.erase(zone_id);
    return {};
  }

  ZoneTable table_;
  ZoneTable stored_table_;  // As in the file, apart from the dirty pages.
  std::set<size_t> dirty_page_indexes_;
  Semaphore table_mutex_{1};
  uint64_t marker_key_;
  bool is_header_copy_allocated_;
  std::vector<uint64_t> initialized_bytes_;
  // A failure is permanent, because it may be that of a cache flush, which the kernel reports only once.
  Result<void> write_status_;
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
  ZS_ASSIGN(IoBufferPool buffer_pool, IoBufferPool::create(kDriveBufferPoolBytes));
  return std::make_unique<FileDrive>(path.string(), std::move(opened), std::move(file), std::move(buffer_pool));
}

}  // namespace zonestore
