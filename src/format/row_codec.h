#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "format/record_run.h"
#include "format/redundancy_scheme.h"

// The parity records of a coded segment. A data record's header cell is its checksum, its RecordFields and its
// metadata. A parity record has LSN 0, and its member index as content tag. Its metadata is the parity of the row's
// header cells, and its payload that of the row's payloads, each padded with zeros to the longest. So the summaries of
// data_count members yield the summary of any other.
//
// The code is Reed-Solomon over GF(256) with the polynomial 0x11D. The coefficient of data member j in parity member i
// is 1 / (i XOR j). Every square part of this Cauchy matrix is invertible, unlike ISA-L's Vandermonde matrix.
namespace zonestore {

// A header cell without its metadata.
inline constexpr size_t kHeaderCellOverhead = sizeof(uint64_t) + sizeof(RecordFields);
// With more, a row's parity record could exceed kMaxRecordContentSize.
inline constexpr size_t kMaxCodedMetadataSize = size_t{31} << 10;
static_assert(kHeaderCellOverhead + kMaxCodedMetadataSize + kMaxRecordPayloadSize <= kMaxRecordContentSize);

using MemberSet = std::bitset<kMaxMemberCount>;  // By member index.

// A record of one member. Its record number is its row.
struct MemberRecord {
  // The result refers to this record's buffers.
  ZoneRecord get_zone_record() const { return {fields, metadata.view(), {payload.view()}}; }

  RecordFields fields;
  Buffer metadata;
  Buffer payload;
};

using Row = std::vector<std::optional<MemberRecord>>;  // By member index.

// Covers everything but the record number, which a copy changes. The payload is covered by its CRC.
uint64_t hash_record_content(RecordFields fields, std::string_view metadata);

// Binds a record's content to its position. Without it, a cell of zeros would be a valid empty record, and a row that
// was decoded from the wrong members could go unnoticed.
uint64_t compute_record_checksum(SegmentId segment_id, uint32_t member_index, uint32_t row_index,
                                 uint64_t content_hash);

// The sum of the checksums of a member's records. They may be added in any order, as concurrent batches finish.
struct MemberDigest {
  void add_record(uint64_t record_checksum) {
    value += record_checksum;
    ++record_count;
  }

  uint64_t value = 0;
  uint32_t record_count = 0;
};

// Computes the records of one coded segment from other records of their row. It returns no unverified byte.
class RowCodec {
 public:
  enum class Scope : uint8_t { kWholeRecords, kHeadersOnly };

  // Requires: check_coding(coding) succeeds.
  RowCodec(SegmentId segment_id, const pb::Coding& coding);

  // Adds those of the `members` that `row` lacks, and may add other data records. A data record must match its checksum
  // and CRC. From new parity records, as many data records are decoded again and compared.
  // kHeadersOnly ignores the payloads, and yields data records without them.
  // Errors: kInvalidArgument (fewer than data_count records, or a parity record with kHeadersOnly), kCorruption.
  Result<void> complete_row(uint32_t row_index, Row& row, MemberSet members, Scope scope = Scope::kWholeRecords);

 private:
  using Cells = std::vector<std::string_view>;  // By member index.

  Result<void> check_record(uint32_t row_index, int member_index, const MemberRecord& record) const;
  Result<void> decode_data(uint32_t row_index, Row& row, MemberSet inputs, MemberSet outputs, Scope scope);
  Result<void> encode_parity(uint32_t row_index, Row& row, MemberSet outputs);
  Result<std::vector<Buffer>> compute_verified_parity(Cells cells, MemberSet outputs);
  // Returns the first `length` bytes of the cells of `outputs`, by member index.
  std::vector<Buffer> compute_cells(const Cells& cells, MemberSet inputs, MemberSet outputs, size_t length);
  std::vector<uint8_t>& get_tables(MemberSet inputs, MemberSet outputs);
  Buffer make_header_cell(uint32_t row_index, int member_index, const MemberRecord& record) const;

  SegmentId segment_id_;
  int data_count_;
  int member_count_;
  MemberSet data_members_;
  std::vector<uint8_t> matrix_;  // A row of data_count_ coefficients for each member.
  // ISA-L's multiplication tables by inputs and outputs. Most rows of a request lack the same members.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<uint8_t>> tables_;
};

}  // namespace zonestore
