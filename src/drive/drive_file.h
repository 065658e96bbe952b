#pragma once

#include <filesystem>
#include <map>

#include "base/file_descriptor.h"
#include "drive/zone_table.h"

// The file behind a file drive: a header page, the zone table, the zones, then a copy of the header page. See
// docs/on-disk-format.md.
namespace zonestore {

inline constexpr size_t kDriveFilePageSize = 4096;
inline constexpr size_t kZonesPerTablePage = 256;
// The stored write pointer of an Open zone is updated whenever the true one reaches a multiple of this. That bounds the
// search for the end marker.
inline constexpr uint64_t kWritePointerStepBytes = uint64_t{4} << 20;

// Follows the last append of an Open zone, in the same write, until the next append overwrites it.
struct EndMarker {
  uint64_t key = 0;  // Random and private to the file, so that a client cannot put a marker in a payload.
  uint64_t file_offset = 0;
};

inline uint64_t get_table_page_offset(size_t page_index) { return (1 + page_index) * kDriveFilePageSize; }

inline size_t get_table_page_count(const DriveGeometry& geometry) {
  return (geometry.zone_count + kZonesPerTablePage - 1) / kZonesPerTablePage;
}

inline uint64_t get_zone_file_offset(const DriveGeometry& geometry, ZoneId zone_id) {
  return get_table_page_offset(get_table_page_count(geometry)) + (zone_id * geometry.zone_capacity_bytes);
}

// Files of versions before 0.3.0 end here.
inline uint64_t get_header_copy_offset(const DriveGeometry& geometry) {
  return get_zone_file_offset(geometry, geometry.zone_count);
}

// These pages are aligned for direct I/O.
Buffer allocate_zeroed_page();
Buffer encode_header_page(const DriveGeometry& geometry, uint64_t marker_key, bool is_complete = true);
Buffer encode_table_page(const ZoneTable& table, size_t page_index);

struct DriveFile {
  FileDescriptor descriptor;  // Locked, and open for direct I/O.
  ZoneTable table;            // Every active zone is Closed, with an exact write pointer.
  uint64_t marker_key = 0;
  bool is_header_copy_allocated = false;
  std::vector<uint64_t> initialized_bytes;  // Per zone, the length of the prefix that has ever been written.
  std::map<ZoneId, Buffer> partial_pages;   // Per active zone, the bytes from the last page boundary to its pointer.
};

// See open_file_drive().
Result<DriveFile> open_drive_file(const std::filesystem::path& path, const DriveGeometry& geometry);

}  // namespace zonestore
