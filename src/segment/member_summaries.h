#pragma once

#include <vector>

#include "format/row_codec.h"
#include "segment/target_monitor.h"

namespace zonestore {

// Reads the summary of a coded segment in pages, as if one replica held all its records. The headers of a missing data
// member are decoded here from the other summaries, which the caller needs anyway. No payload is read.
class MemberSummaryReader {
 public:
  // `segment` must outlive the reader.
  MemberSummaryReader(TargetMonitor& targets, const pb::Segment& segment);

  bool has_next_page() const { return next_row_index_ < segment_.coding().row_count(); }
  // Returns the headers of the next rows, with the segment's record numbers. It omits those that cannot be decoded.
  // Errors: kCorruption, if a decoded header or, on the last page, a data member's digest is wrong. No page may then be
  // used: the segment's list takes a replica for another member than it is.
  Task<Result<pb::ReadSummaryResponse>> read_next_page(uint32_t max_record_count);

 private:
  Task<> read_member(const pb::Replica* member, uint32_t first_row_index, std::span<Row> rows);
  Result<void> check_digests() const;

  TargetMonitor& targets_;
  const pb::Segment& segment_;
  RowCodec codec_;
  uint32_t next_row_index_ = 0;
  MemberSet failed_members_;
  std::vector<MemberDigest> digests_;  // Of the data members.
};

// Succeeds if each member of a new segment is still on the boot that allocated it, is undamaged and has the last row,
// and each parity member decodes a header of that row. Errors: kUnavailable, kCorruption, and those of the calls.
// The arguments must outlive the task.
Task<Result<void>> check_new_members(TargetMonitor& targets, const pb::Segment& segment);

}  // namespace zonestore
