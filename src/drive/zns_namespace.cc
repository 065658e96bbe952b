#include "drive/zns_namespace.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/io_buffer_pool.h"
#include "drive/drive_lock.h"

namespace zonestore {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageSize = IoBufferPool::kPageSize;
constexpr uint64_t kSysfsSectorSize = 512;
// For a device with a higher limit, or none. A restart scans every active zone.
constexpr uint64_t kMaxActiveZoneCount = 32;

// Returns a default value if the attribute does not exist.
template <typename Value = uint64_t>
Value read_attribute(const fs::path& path) {
  Value value{};
  std::ifstream(path) >> value;
  return value;
}

Result<fs::path> find_sysfs_directory(const fs::path& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0)
    return make_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError, "{}", describe_errno());
  const fs::path directory = fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev));
  if (!S_ISBLK(status.st_mode) || read_attribute<std::string>(directory / "queue/zoned") != "host-managed")
    return make_error(ErrorCode::kInvalidArgument, "expected a zoned block device, such as /dev/nvme0n1");
  return fs::canonical(directory);
}

// The generic device of nvmeXnY is its sibling ngZnY, where Z may differ from X.
Result<fs::path> find_generic_device(const fs::path& sysfs_directory) {
  const std::string block_name = sysfs_directory.filename();
  const std::string suffix = block_name.substr(block_name.find_last_not_of("0123456789"));
  for (const fs::directory_entry& entry : fs::directory_iterator(sysfs_directory.parent_path())) {
    const std::string name = entry.path().filename();
    if (name.starts_with("ng") && name.ends_with(suffix)) return fs::path("/dev") / name;
  }
  return make_error(ErrorCode::kInvalidArgument, "it is zoned, but not an NVMe namespace");
}

Result<FileDescriptor> open_device(const fs::path& path, int flags) {
  FileDescriptor device(open(path.c_str(), flags | O_CLOEXEC));
  if (device.is_open()) return device;
  return make_error(ErrorCode::kIoError, "{}: {}", path.string(),
                    errno == EBUSY ? "it is mounted, or another program holds it" : describe_errno());
}

Result<void> execute_command(const ZnsNamespace& device, unsigned long request, nvme_passthru_cmd command) {
  const int status = ioctl(device.generic_device.get(), request, &command);
  if (status == 0) return {};
  if (status < 0 && errno == EACCES)
    return make_error(ErrorCode::kPermissionDenied, "NVMe passthrough requires CAP_SYS_ADMIN on this kernel");
  return make_error(ErrorCode::kIoError, "NVMe opcode={:#x} failed: {}", command.opcode,
                    status < 0 ? describe_errno() : fmt::format("status={:#x}", status));
}

template <typename Identity>
Result<Identity> read_identity(const ZnsNamespace& device, nvme_identify_cns type, uint32_t namespace_id) {
  Identity identity{};
  ZS_TRY(execute_command(device, NVME_IOCTL_ADMIN_CMD,
                         {.opcode = nvme_admin_identify,
                          .nsid = namespace_id,
                          .addr = reinterpret_cast<uintptr_t>(&identity),
                          .data_len = sizeof(identity),
                          .cdw10 = type}));
  return identity;
}

Result<void> check_block_format(const ZnsNamespace& device) {
  ZS_ASSIGN(const auto identity, read_identity<nvme_id_ns>(device, NVME_IDENTIFY_CNS_NS, device.namespace_id));
  const int index = (identity.flbas & NVME_NS_FLBAS_LOWER_MASK) | (identity.flbas & NVME_NS_FLBAS_HIGHER_MASK) >> 1;
  if (identity.lbaf[index].ms == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "its blocks have metadata_size={}; use `nvme format` to select 0",
                    identity.lbaf[index].ms);
}

Result<void> read_zones(ZnsNamespace& device) {
  const Buffer buffer = Buffer::allocate_aligned(kGuaranteedAppendSize, kPageSize);
  const auto& report = *reinterpret_cast<const nvme_zone_report*>(buffer.data());
  constexpr size_t kZonesPerReport = (kGuaranteedAppendSize - sizeof(nvme_zone_report)) / sizeof(nvme_zns_desc);
  DriveGeometry& geometry = device.geometry;
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
    if (zone_id % kZonesPerReport == 0)
      ZS_TRY(
          execute_command(device, NVME_IOCTL_IO_CMD, device.make_report_command<nvme_passthru_cmd>(zone_id, buffer)));
    const nvme_zns_desc& descriptor = report.entries[zone_id % kZonesPerReport];
    if (device.initial_zones.emplace_back(device.decode_zone(descriptor)).is_defective()) continue;
    const uint64_t capacity_bytes = descriptor.zcap * geometry.block_size;
    if (geometry.zone_capacity_bytes != 0 && capacity_bytes != geometry.zone_capacity_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "zone_id={} has capacity_bytes={}, but earlier zones have {}",
                        zone_id, capacity_bytes, geometry.zone_capacity_bytes);
    }
    geometry.zone_capacity_bytes = capacity_bytes;
  }
  return {};
}

Result<void> read_limits(ZnsNamespace& device, const fs::path& queue) {
  device.zone_stride_bytes = read_attribute(queue / "chunk_sectors") * kSysfsSectorSize;
  // The kernel does not split a passthrough command, and each page of a buffer may be a separate segment.
  device.max_transfer_bytes = std::min({read_attribute(queue / "max_hw_sectors_kb") * 1024 / kPageSize,
                                        read_attribute(queue / "max_segments"), kLargeAppendSize / kPageSize}) *
                              kPageSize;
  uint64_t active_zone_count = kMaxActiveZoneCount;
  for (const char* name : {"max_active_zones", "max_open_zones"}) {
    if (const uint64_t limit = read_attribute(queue / name); limit != 0)
      active_zone_count = std::min(active_zone_count, limit);
  }
  device.geometry = {
      .zone_count = read_attribute<uint32_t>(queue / "nr_zones"),
      .zone_capacity_bytes = 0,
      .block_size = read_attribute<uint32_t>(queue / "logical_block_size"),
      .max_active_zone_count = static_cast<uint32_t>(active_zone_count),
      .max_append_bytes = std::min(read_attribute(queue / "zone_append_max_bytes"), device.max_transfer_bytes)};
  if (device.geometry.max_append_bytes >= kGuaranteedAppendSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "max_append_bytes={} must be at least {}",
                    device.geometry.max_append_bytes, kGuaranteedAppendSize);
}

}  // namespace

ZoneInfo ZnsNamespace::decode_zone(const nvme_zns_desc& descriptor) const {
  // Only an active zone has a valid write pointer.
  const uint64_t write_pointer = (descriptor.wp - descriptor.zslba) * geometry.block_size;
  switch (descriptor.zs >> 4) {
    case NVME_ZNS_ZS_EMPTY:
      return {ZoneState::kEmpty};
    case NVME_ZNS_ZS_IMPL_OPEN:
    case NVME_ZNS_ZS_EXPL_OPEN:
      return {ZoneState::kOpen, write_pointer};
    case NVME_ZNS_ZS_CLOSED:
      return {ZoneState::kClosed, write_pointer};
    case NVME_ZNS_ZS_FULL:
      return {ZoneState::kFull};
    case NVME_ZNS_ZS_READ_ONLY:
      return {ZoneState::kReadOnly};
    default:
      return {ZoneState::kOffline};
  }
}

Result<ZnsNamespace> open_zns_namespace(const fs::path& path) {
  ZS_ASSIGN(const fs::path sysfs_directory, find_sysfs_directory(path));
  ZS_ASSIGN(const fs::path generic_path, find_generic_device(sysfs_directory));
  ZnsNamespace device;
  ZS_ASSIGN(device.generic_device, open_device(generic_path, O_RDWR));
  ZS_TRY(lock_drive(device.generic_device.get()));
  ZS_ASSIGN(device.block_device, open_device(path, O_RDONLY | O_EXCL));
  device.namespace_id = read_attribute<uint32_t>(sysfs_directory / "nsid");
  ZS_TRY(check_block_format(device));
  ZS_ASSIGN(const auto controller, read_identity<nvme_id_ctrl>(device, NVME_IDENTIFY_CNS_CTRL, NVME_NSID_NONE));
  device.retry_delays = {controller.crdt1, controller.crdt2, controller.crdt3};
  ZS_TRY(read_limits(device, sysfs_directory / "queue"));
  ZS_TRY(read_zones(device));
  ZS_TRY(validate_geometry(device.geometry));
  return device;
}

}  // namespace zonestore
