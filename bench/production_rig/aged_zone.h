#pragma once

#include "format/zone.pb.h"
#include "format/zone_footer.h"
#include "production_rig/aged_dataset.h"

namespace zonestore::bench {

// Generates any part of a finished log replica of an AgedDataset, in time proportional to the part's size.
class AgedZone {
 public:
  AgedZone(const AgedDataset& dataset, const ContentPool& pool, const pb::DriveIdentity& identity,
           uint64_t segment_index, uint32_t target_index);

  const FooterInfo& get_footer() const { return footer_; }
  // `offset` and `length` are multiples of the block size.
  Buffer generate_bytes(uint64_t offset, size_t length) const;

 private:
  // Returns the header, record, offset page or footer part that contains `offset`, and its own offset.
  std::pair<BufferChain, uint64_t> generate_unit(uint64_t offset) const;
  // The entry refers to `metadata`.
  std::pair<SummaryEntry, BufferChain> make_record(uint32_t record_number, std::string& metadata) const;
  uint32_t get_record_offset(uint32_t record_number) const {
    return format_.block_size + (record_number * record_stride_);
  }
  BufferChain encode_page(uint32_t page_index) const;
  BufferChain encode_part(uint32_t part_index) const;

  const AgedDataset& dataset_;
  const ContentPool& pool_;
  uint64_t segment_index_;
  pb::ZoneHeader header_;
  ZoneFormat format_;
  uint32_t record_size_;
  uint32_t record_stride_ = 0;
  uint64_t entry_size_;
  FooterInfo footer_;
};

}  // namespace zonestore::bench
