#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/task.h"

namespace zonestore {

using ZoneId = uint32_t;

// Every drive accepts an append of this size.
inline constexpr size_t kGuaranteedAppendSize = size_t{128} * 1024;
// The limit with which a target configures file and memory drives.
inline constexpr size_t kLargeAppendSize = size_t{2} << 20;

struct DriveGeometry {
  uint32_t zone_count = 256;                         // At least 8.
  uint64_t zone_capacity_bytes = uint64_t{4} << 20;  // A multiple of 4 KiB, from 256 KiB to 2 GiB.
  uint32_t block_size = 512;                         // 512 or 4096.
  uint32_t max_active_zone_count = 14;               // At least 4.
  size_t max_append_bytes = kGuaranteedAppendSize;   // At least that. File drives do not store it.

  uint64_t get_capacity_bytes() const { return zone_count * zone_capacity_bytes; }
  bool operator==(const DriveGeometry&) const = default;
};

// Returns kInvalidArgument, naming the field, if a field is outside its range.
Result<void> validate_geometry(const DriveGeometry& geometry);

// kOpen and kClosed zones are active. The numeric values are stored by file drives.
enum class ZoneState : uint8_t { kEmpty, kOpen, kClosed, kFull, kReadOnly, kOffline };

struct ZoneInfo {
  ZoneState state = ZoneState::kEmpty;
  // The zone capacity for a Full, Read Only or Offline zone, however much was written.
  uint64_t write_pointer = 0;

  bool is_active() const { return state == ZoneState::kOpen || state == ZoneState::kClosed; }
  bool is_defective() const { return state == ZoneState::kReadOnly || state == ZoneState::kOffline; }
};

// A drive with the semantics of an NVMe zoned namespace. Not thread-safe. It must outlive the tasks that it returns.
// A cancelled command may still execute. Any command may fail with kIoError, kZoneReadOnly or kZoneOffline.
class ZonedDrive {
 public:
  virtual ~ZonedDrive() = default;

  // A path or label, for messages.
  virtual const std::string& get_name() const = 0;
  virtual const DriveGeometry& get_geometry() const = 0;
  // Blocks below the write pointer may still be in flight, and after a crash they may be unwritten.
  virtual ZoneInfo get_zone_info(ZoneId zone_id) const = 0;

  // Returns uninitialized memory for consecutive appends, which the drive need not copy if it places them at
  // `expected_offset`. Fill it and start those appends, or drop it, before starting any other append to the zone.
  virtual Buffer allocate_append_buffer(ZoneId /*zone_id*/, uint64_t /*expected_offset*/, size_t size) {
    return Buffer::allocate(size);
  }
  // Returns the byte offset that the drive assigned. Concurrent appends receive offsets, and complete, in any order.
  // Nothing is written on kInvalidArgument (the size is not a multiple of the block size in (0, max_append_bytes]),
  // kZoneFull or kTooManyActiveZones. An append that fails with kIoError may consume space.
  virtual Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) = 0;
  // Completes append_to_zone() durably inside this call, or returns no value and does nothing.
  virtual std::optional<uint64_t> try_append_inline(ZoneId /*zone_id*/, const Buffer& /*data*/) { return std::nullopt; }
  // Appends at most 4 KiB to an Empty zone without I/O, or returns false and does nothing. No flush covers the data:
  // it becomes durable with the zone's next append, and until then a crash leaves it complete or the zone Empty.
  virtual bool try_defer_first_append(ZoneId /*zone_id*/, const Buffer& /*data*/) { return false; }

  // `offset` and `length` are multiples of the block size, within the zone capacity. Unwritten blocks have arbitrary
  // content: any but the first may hold data from before a reset. The written part of the result never changes, even
  // after a reset.
  virtual Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) = 0;
  // Completes a read of any written bytes inside this call, or returns an empty buffer.
  virtual Buffer try_read_inline(ZoneId /*zone_id*/, uint64_t /*offset*/, size_t /*length*/) { return {}; }

  // If false, a command is durable when it completes, and flush_writes() only reports whether the drive has failed.
  virtual bool has_volatile_write_cache() const = 0;
  // Makes every append, finish and reset that completed before this call durable across power loss.
  virtual Task<Result<void>> flush_writes() = 0;

  // Makes the zone Full, which frees its active slot. Requires: no append to it is in flight.
  virtual Task<Result<void>> finish_zone(ZoneId zone_id) = 0;
  // Makes the zone Empty. Requires: no append to it is in flight.
  virtual Task<Result<void>> reset_zone(ZoneId zone_id) = 0;

  // Verifies what the drive stores outside its zones, and rewrites the parts that are damaged or missing.
  virtual Task<Result<void>> repair_metadata() { co_return {}; }
};

}  // namespace zonestore
