#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "production_rig/content_compressor.h"

namespace zonestore::bench {

// The compressed appends of one zone of a synthetic drive. They survive the process, but not the machine. Any I/O
// error aborts.
class ZoneFile {
 public:
  // Opens or creates the file.
  ZoneFile(const std::filesystem::path& path, const ContentCompressor& compressor);

  uint64_t get_written_bytes() const { return extents_.empty() ? 0 : extents_.back().zone_end; }
  bool is_finished() const { return is_finished_; }

  // Empty `bytes` mark the zone as finished.
  void append_bytes(std::string_view bytes);
  // Unwritten bytes are zero.
  Buffer read_bytes(uint64_t offset, size_t length) const;

 private:
  struct ExtentHeader {
    uint32_t length = 0;
    uint32_t compressed_length = 0;
  };
  struct Extent {
    ExtentHeader header;
    uint64_t zone_end = 0;
    off_t file_end = 0;
  };

  off_t get_file_size() const { return extents_.empty() ? 0 : extents_.back().file_end; }
  void add_extent(ExtentHeader header);

  const ContentCompressor& compressor_;
  FileDescriptor file_;
  std::vector<Extent> extents_;
  bool is_finished_ = false;
};

}  // namespace zonestore::bench
