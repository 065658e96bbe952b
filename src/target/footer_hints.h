#pragma once

#include <algorithm>
#include <vector>

#include "drive/zoned_drive.h"
#include "format/zone.pb.h"

namespace zonestore {

// Where the last footer part of each zone starts. A Full zone hides its write pointer, so without a hint a restart
// reads about 2 MiB to find the footer of a 1 GiB zone. Successive superblock versions store successive slices.
class FooterHints {
 public:
  // A superblock with one slice usually fits in a block of 4 KiB.
  static constexpr size_t kZonesPerSlice = 768;

  static size_t count_slices(size_t zone_count) { return (zone_count + kZonesPerSlice - 1) / kZonesPerSlice; }

  // Returns 0 if there is no hint.
  uint32_t get_offset(ZoneId zone_id) const { return zone_id < offsets_.size() ? offsets_[zone_id] : 0; }

  void set_offset(ZoneId zone_id, uint32_t offset) {
    if (get_offset(zone_id) == offset) return;
    if (zone_id >= offsets_.size()) offsets_.resize(zone_id + 1);
    offsets_[zone_id] = offset;
    mark_unstored();
  }

  bool has_unstored_slices() const { return unstored_slice_count_ > 0; }
  void mark_unstored() { unstored_slice_count_ = count_slices(offsets_.size()); }

  void load_slice(const pb::Superblock& superblock) {
    for (ZoneId zone_id = superblock.first_hinted_zone_id(); const uint32_t offset : superblock.footer_hints())
      set_offset(zone_id++, offset);
    unstored_slice_count_ = 0;
  }

  // The write count of `superblock` selects the slice.
  void store_slice(pb::Superblock& superblock) {
    if (offsets_.empty()) return;
    const size_t first = superblock.write_count() % count_slices(offsets_.size()) * kZonesPerSlice;
    const size_t end = std::min(first + kZonesPerSlice, offsets_.size());
    superblock.set_first_hinted_zone_id(first);
    superblock.mutable_footer_hints()->Assign(offsets_.data() + first, offsets_.data() + end);
    if (unstored_slice_count_ > 0) --unstored_slice_count_;
  }

 private:
  std::vector<uint32_t> offsets_;  // By zone id.
  size_t unstored_slice_count_ = 0;
};

}  // namespace zonestore
