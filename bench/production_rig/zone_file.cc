#include "production_rig/zone_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/log.h"

namespace zonestore::bench {

ZoneFile::ZoneFile(const std::filesystem::path& path, const ContentCompressor& compressor)
    : compressor_(compressor), file_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  ZS_CHECK(file_.is_open(), "path={}: {}", path.string(), describe_errno());
  const uint64_t size = std::filesystem::file_size(path);
  for (ExtentHeader header; pread(file_.get(), &header, sizeof(header), get_file_size()) == sizeof(header) &&
                            get_file_size() + sizeof(header) + header.compressed_length <= size;) {
    add_extent(header);
  }
  // A killed process may have left a partial extent.
  std::filesystem::resize_file(path, get_file_size());
}

void ZoneFile::add_extent(ExtentHeader header) {
  extents_.push_back({header, get_written_bytes() + header.length,
                      get_file_size() + static_cast<off_t>(sizeof(header)) + header.compressed_length});
  is_finished_ = header.length == 0;
}

void ZoneFile::append_bytes(std::string_view bytes) {
  std::string stored(sizeof(ExtentHeader), '\0');
  compressor_.compress_bytes(bytes, stored);
  const ExtentHeader header{static_cast<uint32_t>(bytes.size()),
                            static_cast<uint32_t>(stored.size() - sizeof(ExtentHeader))};
  std::memcpy(stored.data(), &header, sizeof(header));
  ZS_CHECK(pwrite(file_.get(), stored.data(), stored.size(), get_file_size()) == std::ssize(stored), "{}",
           describe_errno());
  add_extent(header);
}

Buffer ZoneFile::read_bytes(uint64_t offset, size_t length) const {
  Buffer bytes = Buffer::allocate(length);
  std::span output(bytes.mutable_data(), length);
  std::string compressed;
  for (auto extent = std::ranges::upper_bound(extents_, offset, {}, &Extent::zone_end);
       extent != extents_.end() && !output.empty(); offset = extent++->zone_end) {
    compressed.resize(extent->header.compressed_length);
    ZS_CHECK(pread(file_.get(), compressed.data(), compressed.size(), extent->file_end - std::ssize(compressed)) ==
                 std::ssize(compressed),
             "{}", describe_errno());
    output = output.subspan(
        compressor_.decompress_bytes(compressed, offset + extent->header.length - extent->zone_end, output));
  }
  std::ranges::fill(output, '\0');
  return bytes;
}

}  // namespace zonestore::bench
