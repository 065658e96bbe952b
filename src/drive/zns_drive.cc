#include "drive/zns_drive.h"

#include <liburing.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <string>
#include <vector>

#include "base/io_buffer_pool.h"
#include "drive/io_ring.h"
#include "drive/stall_timeout.h"
#include "drive/zns_namespace.h"
#include "drive/zone_table.h"

namespace zonestore {
namespace {

constexpr uint64_t kExclusiveUnitCount = UINT32_MAX;

ErrorCode get_error_code(int status_code) {
  switch (status_code - (NVME_SCT_CMD_SPECIFIC << NVME_SCT_SHIFT)) {
    case NVME_SC_ZNS_BOUNDARY_ERROR:
    case NVME_SC_ZNS_FULL:
      return ErrorCode::kZoneFull;
    case NVME_SC_ZNS_READ_ONLY:
      return ErrorCode::kZoneReadOnly;
    case NVME_SC_ZNS_OFFLINE:
      return ErrorCode::kZoneOffline;
    case NVME_SC_ZNS_TOO_MANY_ACTIVE:
    case NVME_SC_ZNS_TOO_MANY_OPENS:
      return ErrorCode::kTooManyActiveZones;
    default:
      return ErrorCode::kIoError;
  }
}

// Sends NVMe commands through io_uring. `table_` predicts the device's zone states, so that get_zone_info() needs no
// I/O. After a failed command the zone's state is read from the device.
class ZnsDrive final : public ZonedDrive {
 public:
  ZnsDrive(Runtime& runtime, std::string path, ZnsNamespace device, std::unique_ptr<IoRing> ring,
           IoBufferPool buffer_pool)
      : runtime_(runtime),
        path_(std::move(path)),
        device_(std::move(device)),
        table_(device_.geometry),
        buffer_pool_(std::move(buffer_pool)),
        ring_(std::move(ring)) {
    for (ZoneId zone_id = 0; zone_id < device_.geometry.zone_count; ++zone_id) {
      table_.set_zone(zone_id, device_.initial_zones[zone_id]);
      zone_locks_.emplace_back(kExclusiveUnitCount);
    }
  }

  const std::string& get_name() const override { return path_; }
  const DriveGeometry& get_geometry() const override { return device_.geometry; }
  ZoneInfo get_zone_info(ZoneId zone_id) const override { return table_.get_zone_info(zone_id); }

  Buffer allocate_append_buffer(ZoneId /*zone_id*/, uint64_t /*expected_offset*/, size_t size) override {
    return allocate_blocks(size);
  }

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    ZS_CO_TRY(table_.check_writable(zone_id));
    Semaphore::Permit shared_lock = co_await zone_locks_[zone_id].acquire();
    ZS_CO_TRY(table_.reserve_append(zone_id, data.size()));
    Buffer blocks = data.flatten();
    if (reinterpret_cast<uintptr_t>(blocks.data()) % IoBufferPool::kPageSize != 0) {
      blocks = allocate_blocks(data.size());
      std::exchange(data, {}).copy_to(blocks.mutable_data());
    }
    const Result<uint64_t> lba = co_await transfer_blocks(nvme_zns_cmd_append, zone_id, 0, std::move(blocks));
    if (lba) co_return *lba* device_.geometry.block_size - zone_id* device_.zone_stride_bytes;
    shared_lock.reset();
    co_await reload_zone(zone_id);
    co_return lba;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    ZS_CO_TRY(table_.check_read(zone_id, offset, length));
    Buffer blocks = allocate_blocks(length);
    std::vector<Task<Result<uint64_t>>> reads;
    for (size_t start = 0; start < length; start += device_.max_transfer_bytes) {
      reads.push_back(transfer_blocks(nvme_cmd_read, zone_id, offset + start,
                                      blocks.slice(start, std::min(device_.max_transfer_bytes, length - start))));
    }
    for (const Result<uint64_t>& result : co_await when_all(std::move(reads))) {
      if (has_error(result, ErrorCode::kZoneOffline)) co_await reload_zone(zone_id);
      ZS_CO_TRY(result);
    }
    co_return blocks;
  }

  // A device without such a cache completes Flush at once.
  bool has_volatile_write_cache() const override { return true; }

  Task<Result<void>> flush_writes() override {
    ZS_CO_TRY(co_await execute_command({.opcode = nvme_cmd_flush, .nsid = device_.namespace_id}));
    co_return {};
  }

  Task<Result<void>> finish_zone(ZoneId zone_id) override { return manage_zone(zone_id, NVME_ZNS_ZSA_FINISH); }
  Task<Result<void>> reset_zone(ZoneId zone_id) override { return manage_zone(zone_id, NVME_ZNS_ZSA_RESET); }

 private:
  Buffer allocate_blocks(size_t length) { return buffer_pool_.allocate_pages(length).slice(0, length); }

  Task<Result<uint64_t>> transfer_blocks(uint8_t opcode, ZoneId zone_id, uint64_t offset, Buffer blocks) {
    auto command = device_.make_command<nvme_uring_cmd>(opcode, zone_id, offset, blocks);
    command.cdw12 = blocks.size() / device_.geometry.block_size - 1;
    return execute_command(command, std::move(blocks));
  }

  Task<Result<void>> manage_zone(ZoneId zone_id, nvme_zns_send_action action) {
    ZS_CO_TRY(table_.check_writable(zone_id));
    auto command = device_.make_command<nvme_uring_cmd>(nvme_zns_cmd_mgmt_send, zone_id);
    command.cdw13 = action;
    Semaphore::Permit exclusive_lock = co_await zone_locks_[zone_id].acquire(kExclusiveUnitCount);
    const Result<uint64_t> result = co_await execute_command(command);
    if (result) co_return action == NVME_ZNS_ZSA_RESET ? table_.reset_zone(zone_id) : table_.finish_zone(zone_id);
    exclusive_lock.reset();
    co_await reload_zone(zone_id);
    // The device reports a Read Only or Offline zone as an invalid state transition.
    ZS_CO_TRY(table_.check_writable(zone_id));
    co_return std::unexpected(result.error());
  }

  // If the report fails too, the table keeps a write pointer that is at least the device's.
  Task<> reload_zone(ZoneId zone_id) {
    const Semaphore::Permit exclusive_lock = co_await zone_locks_[zone_id].acquire(kExclusiveUnitCount);
    const Buffer report = allocate_blocks(sizeof(nvme_zone_report) + sizeof(nvme_zns_desc));
    if (!co_await execute_command(device_.make_report_command<nvme_uring_cmd>(zone_id, report), report)) co_return;
    table_.set_zone(zone_id, device_.decode_zone(reinterpret_cast<const nvme_zone_report*>(report.data())->entries[0]));
  }

  // `data` is the buffer that `command` addresses. Returns the command-specific result: for Zone Append, the LBA.
  Task<Result<uint64_t>> execute_command(nvme_uring_cmd command, Buffer data = {}) {
    const auto build_entry = [&](io_uring_sqe& entry, std::span<const iovec> /*vectors*/) {
      entry.opcode = IORING_OP_URING_CMD;
      entry.fd = device_.generic_device.get();
      entry.cmd_op = NVME_URING_CMD_IO;
      std::memcpy(reinterpret_cast<char*>(&entry) + offsetof(io_uring_sqe, cmd), &command, sizeof(command));
    };
    IoRing::Completion completion;
    for (int attempt_count = 1;; ++attempt_count) {
      completion = co_await ring_->execute_request(data, build_entry);
      const auto delay = get_nvme_retry_delay(command.opcode, completion.result, attempt_count, device_.retry_delays);
      if (!delay) break;
      co_await runtime_.sleep_for(*delay);
    }
    const auto [status, result] = completion;
    if (status == 0) co_return result;
    co_return make_error(status < 0 ? ErrorCode::kIoError : get_error_code(status & kNvmeStatusCodeMask),
                         "NVMe opcode={:#x} on path={} lba={} length={} failed: {}", command.opcode, path_,
                         uint64_t{command.cdw11} << 32 | command.cdw10, command.data_len,
                         status < 0 ? describe_errno(-status) : fmt::format("status={:#x}", status));
  }

  Runtime& runtime_;
  std::string path_;
  ZnsNamespace device_;
  ZoneTable table_;
  // An append holds one unit. A command that sets the zone's state holds all, so that no append is in flight.
  std::deque<Semaphore> zone_locks_;
  IoBufferPool buffer_pool_;
  std::unique_ptr<IoRing> ring_;
};

}  // namespace

Result<std::unique_ptr<ZonedDrive>> open_zns_drive(EventLoop& event_loop, const std::filesystem::path& path) {
  Result<ZnsNamespace> device = open_with_stall_timeout(std::bind_front(open_zns_namespace, path));
  if (!device)
    return make_error(device.error().code, "cannot open ZNS drive path={}: {}", path.string(), device.error().message);
  ZS_ASSIGN(auto ring, IoRing::create(event_loop, IORING_SETUP_SQE128 | IORING_SETUP_CQE32, path.string()));
  ZS_ASSIGN(IoBufferPool buffer_pool, IoBufferPool::create(kDriveBufferPoolBytes));
  return std::make_unique<ZnsDrive>(event_loop, path.string(), *std::move(device), std::move(ring),
                                    std::move(buffer_pool));
}

}  // namespace zonestore
