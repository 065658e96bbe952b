#include "drive/drive_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <boost/align/align_down.hpp>
#include <cstring>

#include "base/crc.h"
#include "drive/drive_lock.h"
#include "drive/stall_timeout.h"

namespace zonestore {
namespace {

using boost::alignment::align_down;

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 8> kFileMagic{'Z', 'S', 'D', 'R', 'I', 'V', 'E', '\n'};
constexpr uint32_t kFileVersion = 1;

struct FileHeader {
  std::array<char, 8> magic = kFileMagic;
  uint64_t zone_capacity_bytes = 0;
  uint32_t version = kFileVersion;
  uint32_t zone_count = 0;
  uint32_t block_size = 0;
  uint32_t max_active_zone_count = 0;
  uint64_t marker_key = 0;
  uint32_t is_complete = 0;  // 0 until the file is allocated and its zone table is durable.
  uint32_t crc32c = 0;
};

struct TableEntry {
  uint64_t write_pointer = 0;
  uint32_t state = 0;
  uint32_t crc32c = 0;
};
static_assert(sizeof(FileHeader) == 48 && sizeof(TableEntry) * kZonesPerTablePage == kDriveFilePageSize);

template <typename Stored>
uint32_t compute_checksum(const Stored& stored) {
  return compute_crc32c(std::string_view(reinterpret_cast<const char*>(&stored), offsetof(Stored, crc32c)));
}

std::string format_geometry(const DriveGeometry& geometry) {
  return fmt::format("zone_count={} zone_capacity_bytes={} block_size={} max_active_zone_count={}", geometry.zone_count,
                     geometry.zone_capacity_bytes, geometry.block_size, geometry.max_active_zone_count);
}

Result<void> check_system_call(bool succeeded, std::string_view operation) {
  if (succeeded) return {};
  return make_error(errno == ENOSPC ? ErrorCode::kNoSpace : ErrorCode::kIoError, "{} failed: {}", operation,
                    describe_errno());
}

// Bytes past the end of the file read as zeroes.
Result<Buffer> read_pages(int descriptor, uint64_t offset, size_t length = kDriveFilePageSize) {
  Buffer pages = Buffer::allocate_aligned(length, kDriveFilePageSize);
  const ssize_t read_length = pread(descriptor, pages.mutable_data(), length, static_cast<off_t>(offset));
  ZS_TRY(check_system_call(read_length >= 0, "read"));
  std::memset(pages.mutable_data() + read_length, 0, length - read_length);
  return pages;
}

Result<void> write_page(int descriptor, uint64_t offset, const Buffer& page) {
  const ssize_t written = pwrite(descriptor, page.data(), page.size(), static_cast<off_t>(offset));
  return check_system_call(std::cmp_equal(written, page.size()), "write");
}

Result<void> write_header(const DriveFile& file, bool is_complete) {
  const int descriptor = file.descriptor.get();
  ZS_TRY(write_page(descriptor, 0, encode_header_page(file.table.get_geometry(), file.marker_key, is_complete)));
  return check_system_call(fdatasync(descriptor) == 0, "fdatasync");
}

Result<FileHeader> read_header(int descriptor, uint64_t offset) {
  ZS_ASSIGN(const Buffer page, read_pages(descriptor, offset));
  FileHeader header;
  std::memcpy(&header, page.data(), sizeof(header));
  if (header.magic == kFileMagic && header.crc32c == compute_checksum(header)) return header;
  return make_error(ErrorCode::kCorruption,
                    "it is not a drive file, or its header is damaged and has no intact copy; its records may be "
                    "intact, so keep it until the health is ok without it");
}

// Returns the marker key, or nothing if the file is empty or its creation was interrupted.
Result<std::optional<uint64_t>> validate_header(int descriptor, const DriveGeometry& expected) {
  const off_t file_size = lseek(descriptor, 0, SEEK_END);
  if (file_size == 0) return std::nullopt;
  Result<FileHeader> intact_header = read_header(descriptor, 0);
  // In a file of any other size, that page may hold a client's data.
  if (const uint64_t copy_offset = get_header_copy_offset(expected);
      !intact_header && std::cmp_equal(file_size, copy_offset + kDriveFilePageSize)) {
    if (const auto copy = read_header(descriptor, copy_offset); copy && copy->is_complete != 0) intact_header = copy;
  }
  ZS_ASSIGN(const FileHeader header, intact_header);
  if (header.version != kFileVersion) {
    return make_error(ErrorCode::kNotImplemented, "it has version={}, expected {}; upgrade zonestore", header.version,
                      kFileVersion);
  }
  if (header.is_complete == 0) return std::nullopt;
  const DriveGeometry stored{header.zone_count, header.zone_capacity_bytes, header.block_size,
                             header.max_active_zone_count, expected.max_append_bytes};
  if (stored != expected) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has {}, but the configuration has {}; configure the stored values", format_geometry(stored),
                      format_geometry(expected));
  }
  return header.marker_key;
}

// Reserves every block, also of a sparse copy, so that a full host file system cannot fail a write.
Result<void> allocate_file(int descriptor, const DriveGeometry& geometry) {
  const auto size = static_cast<off_t>(get_zone_file_offset(geometry, geometry.zone_count));
  const std::string operation = fmt::format("fallocate of size={}", size);
  return check_system_call(fallocate(descriptor, 0, 0, size) == 0, operation);
}

Result<void> store_table(const DriveFile& file) {
  for (size_t index = 0; index < get_table_page_count(file.table.get_geometry()); ++index) {
    ZS_TRY(write_page(file.descriptor.get(), get_table_page_offset(index), encode_table_page(file.table, index)));
  }
  return check_system_call(fdatasync(file.descriptor.get()) == 0, "fdatasync");
}

Result<void> initialize_file(DriveFile& file, const std::filesystem::path& path) {
  const int descriptor = file.descriptor.get();
  const DriveGeometry& geometry = file.table.get_geometry();
  ZS_TRY(check_system_call(getentropy(&file.marker_key, sizeof(file.marker_key)) == 0, "getentropy"));
  ZS_TRY(write_header(file, /*is_complete=*/false));
  if (const Result<void> allocated = allocate_file(descriptor, geometry); !allocated) {
    ZS_TRY(check_system_call(ftruncate(descriptor, 0) == 0, "ftruncate"));  // Releases a partial allocation.
    return allocated;
  }
  ZS_TRY(store_table(file));
  const FileDescriptor directory(open((path.parent_path() / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  ZS_TRY(check_system_call(fsync(directory.get()) == 0, "fsync of the directory"));
  return write_header(file, /*is_complete=*/true);
}

// Returns no value if the entry is damaged.
std::optional<ZoneInfo> decode_table_entry(const char* bytes, const DriveGeometry& geometry) {
  TableEntry entry;
  std::memcpy(&entry, bytes, sizeof(entry));
  if (entry.crc32c != compute_checksum(entry) || entry.state > std::to_underlying(ZoneState::kOffline) ||
      entry.write_pointer > geometry.zone_capacity_bytes) {
    return std::nullopt;
  }
  return ZoneInfo{static_cast<ZoneState>(entry.state), entry.write_pointer};
}

// For a zone whose entry is damaged. A reset zeroes the first page. Any other zone is Full, which hides its write
// pointer and keeps its content readable. So is zone 0, because the damage may extend from the table into it.
ZoneInfo infer_zone_info(int descriptor, const DriveGeometry& geometry, ZoneId zone_id) {
  const Result<Buffer> page = read_pages(descriptor, get_zone_file_offset(geometry, zone_id));
  if (zone_id > 0 && page && page->view().find_first_not_of('\0') == std::string_view::npos) return {};
  return {ZoneState::kFull, geometry.zone_capacity_bytes};
}

void load_table(int descriptor, ZoneTable& table) {
  const DriveGeometry& geometry = table.get_geometry();
  Buffer page;
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
    const size_t entry_index = zone_id % kZonesPerTablePage;
    if (entry_index == 0) {
      page =
          read_pages(descriptor, get_table_page_offset(zone_id / kZonesPerTablePage)).value_or(allocate_zeroed_page());
    }
    const std::optional<ZoneInfo> zone = decode_table_entry(page.data() + (entry_index * sizeof(TableEntry)), geometry);
    table.set_zone(zone_id, zone ? *zone : infer_zone_info(descriptor, geometry, zone_id));
  }
}

// Any marker lies at or above the end of the completed appends, because they overwrote every earlier one. If a torn
// write has left none, the result is an upper bound.
Result<uint64_t> find_write_pointer(const DriveFile& file, ZoneId zone_id) {
  const DriveGeometry& geometry = file.table.get_geometry();
  const uint64_t zone_offset = get_zone_file_offset(geometry, zone_id);
  const uint64_t stored_pointer = file.table.get_written_bytes(zone_id);
  const uint64_t start = align_down(stored_pointer, kDriveFilePageSize);
  const uint64_t end =
      std::min(align_down(start, kWritePointerStepBytes) + kWritePointerStepBytes, geometry.zone_capacity_bytes);
  ZS_ASSIGN(const Buffer pages, read_pages(file.descriptor.get(), zone_offset + start, end - start));
  for (uint64_t pointer = stored_pointer; pointer + sizeof(EndMarker) <= end; pointer += geometry.block_size) {
    const EndMarker marker{file.marker_key, zone_offset + pointer};
    if (std::memcmp(pages.data() + (pointer - start), &marker, sizeof(marker)) == 0) return pointer;
  }
  return end;
}

Result<void> close_zone(DriveFile& file, ZoneId zone_id) {
  const DriveGeometry& geometry = file.table.get_geometry();
  uint64_t pointer = file.table.get_written_bytes(zone_id);
  if (file.table.get_zone_info(zone_id).state == ZoneState::kOpen) {
    ZS_ASSIGN(pointer, find_write_pointer(file, zone_id));
  }
  const bool is_full = pointer == geometry.zone_capacity_bytes;
  file.table.set_zone(zone_id, {is_full ? ZoneState::kFull : ZoneState::kClosed, pointer});
  if (is_full) return {};
  const uint64_t start = align_down(pointer, kDriveFilePageSize);
  ZS_ASSIGN(const Buffer page, read_pages(file.descriptor.get(), get_zone_file_offset(geometry, zone_id) + start));
  file.partial_pages[zone_id] = page.slice(0, pointer - start);
  return {};
}

Result<void> close_active_zones(DriveFile& file) {
  const DriveGeometry& geometry = file.table.get_geometry();
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
    // One unreadable block must not make the whole drive unusable.
    if (file.table.get_zone_info(zone_id).is_active() && !close_zone(file, zone_id)) {
      file.table.set_zone(zone_id, {ZoneState::kFull, geometry.zone_capacity_bytes});
    }
  }
  // The last writes of a killed process must be durable before a stored write pointer covers them.
  return check_system_call(fdatasync(file.descriptor.get()) == 0, "fdatasync");
}

// File systems report preallocated blocks as holes until they are written.
std::vector<uint64_t> find_initialized_bytes(int descriptor, const DriveGeometry& geometry) {
  std::vector<uint64_t> lengths;
  uint64_t hole_offset = 0;
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
    const uint64_t zone_offset = get_zone_file_offset(geometry, zone_id);
    if (hole_offset < zone_offset) hole_offset = lseek(descriptor, static_cast<off_t>(zone_offset), SEEK_HOLE);
    lengths.push_back(std::min(hole_offset - zone_offset, geometry.zone_capacity_bytes));
  }
  return lengths;
}

Result<DriveFile> open_and_load(const std::filesystem::path& path, const DriveGeometry& geometry) {
  ZS_TRY(validate_geometry(geometry));
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, 0600);
  if (descriptor < 0) {
    const int open_errno = errno;
    // The directory may be a mount point without its disk.
    const bool is_missing = access(path.c_str(), F_OK) != 0 && errno == ENOENT;
    return make_error(is_missing ? ErrorCode::kNotFound : ErrorCode::kIoError, "open with O_DIRECT failed: {}",
                      describe_errno(open_errno));
  }
  DriveFile file{.descriptor = FileDescriptor(descriptor), .table = ZoneTable(geometry)};
  // A read would dirty the inode, which a durable write may then have to store. Only the file's owner may set this.
  fcntl(descriptor, F_SETFL, O_DIRECT | O_NOATIME);
  ZS_TRY(lock_drive(descriptor));
  ZS_ASSIGN(const std::optional<uint64_t> marker_key, validate_header(descriptor, geometry));
  if (marker_key) {
    file.marker_key = *marker_key;
    ZS_TRY(allocate_file(descriptor, geometry));
    load_table(descriptor, file.table);
    ZS_TRY(close_active_zones(file));
  } else {
    ZS_TRY(initialize_file(file, path));
  }
  // ZonedDrive::repair_metadata() writes the copy, once the drive is known to belong to this target.
  file.is_header_copy_allocated =
      fallocate(descriptor, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(get_header_copy_offset(geometry)),
                kDriveFilePageSize) == 0;
  file.initialized_bytes = find_initialized_bytes(descriptor, geometry);
  return file;
}

}  // namespace

Buffer allocate_zeroed_page() {
  Buffer page = Buffer::allocate_aligned(kDriveFilePageSize, kDriveFilePageSize);
  std::memset(page.mutable_data(), 0, page.size());
  return page;
}

Buffer encode_header_page(const DriveGeometry& geometry, uint64_t marker_key, bool is_complete) {
  FileHeader header{.zone_capacity_bytes = geometry.zone_capacity_bytes,
                    .zone_count = geometry.zone_count,
                    .block_size = geometry.block_size,
                    .max_active_zone_count = geometry.max_active_zone_count,
                    .marker_key = marker_key,
                    .is_complete = is_complete ? 1U : 0U};
  header.crc32c = compute_checksum(header);
  Buffer page = allocate_zeroed_page();
  std::memcpy(page.mutable_data(), &header, sizeof(header));
  return page;
}

Buffer encode_table_page(const ZoneTable& table, size_t page_index) {
  Buffer page = allocate_zeroed_page();
  for (size_t index = 0; index < kZonesPerTablePage; ++index) {
    const auto zone_id = static_cast<ZoneId>((page_index * kZonesPerTablePage) + index);
    if (zone_id >= table.get_geometry().zone_count) break;
    TableEntry entry{.write_pointer = table.get_written_bytes(zone_id),
                     .state = std::to_underlying(table.get_zone_info(zone_id).state)};
    entry.crc32c = compute_checksum(entry);
    std::memcpy(page.mutable_data() + (index * sizeof(entry)), &entry, sizeof(entry));
  }
  return page;
}

Result<DriveFile> open_drive_file(const std::filesystem::path& path, const DriveGeometry& geometry) {
  Result<DriveFile> file = open_with_stall_timeout(std::bind_front(open_and_load, path, geometry));
  if (file) return file;
  return make_error(file.error().code, "cannot open drive path={}: {}", path.string(), file.error().message);
}

}  // namespace zonestore
