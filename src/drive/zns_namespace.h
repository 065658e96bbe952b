#pragma once

#include <linux/nvme_ioctl.h>
#include <nvme/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "drive/nvme_retry.h"
#include "drive/zoned_drive.h"

namespace zonestore {

// An NVMe zoned namespace that this process has opened exclusively, and its description.
struct ZnsNamespace {
  // Returns a command that addresses the byte `offset` of a zone and transfers `data`. `Command` is nvme_uring_cmd or
  // nvme_passthru_cmd.
  template <typename Command>
  Command make_command(uint8_t opcode, ZoneId zone_id, uint64_t offset = 0, const Buffer& data = {}) const {
    const uint64_t lba = (zone_id * zone_stride_bytes + offset) / geometry.block_size;
    return {.opcode = opcode,
            .nsid = namespace_id,
            .addr = reinterpret_cast<uintptr_t>(data.data()),
            .data_len = static_cast<uint32_t>(data.size()),
            .cdw10 = static_cast<uint32_t>(lba),
            .cdw11 = static_cast<uint32_t>(lba >> 32)};
  }

  // Returns a command that fills `report` with an nvme_zone_report.
  template <typename Command>
  Command make_report_command(ZoneId first_zone_id, const Buffer& report) const {
    auto command = make_command<Command>(nvme_zns_cmd_mgmt_recv, first_zone_id, 0, report);
    command.cdw12 = report.size() / sizeof(uint32_t) - 1;
    // Otherwise the device counts all later zones too.
    command.cdw13 = 1U << 16;
    return command;
  }

  ZoneInfo decode_zone(const nvme_zns_desc& descriptor) const;

  FileDescriptor block_device;  // Only held: O_EXCL prevents a mount.
  FileDescriptor generic_device;
  uint32_t namespace_id = 0;
  DriveGeometry geometry;
  NvmeRetryDelays retry_delays{};
  uint64_t zone_stride_bytes = 0;  // NVMe's "zone size", which is at least the zone capacity.
  size_t max_transfer_bytes = 0;
  std::vector<ZoneInfo> initial_zones;
};

// `path` is a block device such as /dev/nvme0n1, or a link to one. Blocks. Errors: kNotFound if it does not exist.
Result<ZnsNamespace> open_zns_namespace(const std::filesystem::path& path);

}  // namespace zonestore
