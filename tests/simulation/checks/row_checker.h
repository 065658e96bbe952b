#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "format/record_envelope.h"
#include "format/record_limits.h"
#include "protocol/target.pb.h"

namespace zonestore::simulation {

using ChunkDigest = std::pair<uint32_t, uint32_t>;  // The CRC32C and the length of a payload.

// Follows the rows of coded segments as their records are flushed. It decodes every parity record with the scalar
// reference code, so a defect in RowCodec or ISA-L cannot hide itself.
class RowChecker {
 public:
  struct RowId {
    SegmentId segment_id = 0;
    uint32_t row_index = 0;

    auto operator<=>(const RowId&) const = default;
  };

  // Describes the violation if an earlier replica of the member has another record in that row, or if the row's parity
  // does not decode to its data. Requires: `header` has a coding, and the payload is intact.
  std::optional<std::string> add_record(const pb::ReplicaHeader& header, const RecordView& record);

  // Returns the rows in which a data member has the chunk.
  std::span<const RowId> list_rows(const ChunkDigest& chunk) const;
  // False for a parity record until all data records of its row are known.
  bool is_verified(RowId row_id, uint32_t member_index) const;

 private:
  struct Cells {
    std::string header;
    std::string payload;

    bool operator==(const Cells&) const = default;
  };
  struct Row {
    std::map<uint32_t, Cells> members;
    std::set<uint32_t> verified_members;
  };

  static bool decodes_to_data(const Row& row, uint32_t data_count, uint32_t parity_index);

  std::map<RowId, Row> rows_;
  std::map<ChunkDigest, std::vector<RowId>> rows_by_chunk_;
};

// The members that hold one row.
struct RowHolders {
  uint32_t data_count = 0;
  std::set<std::pair<uint32_t, size_t>> members_and_domains;
};

// Returns the smallest number of failure domains whose loss destroys a chunk that is stored whole in `domains`, and is
// in `rows`.
size_t count_fatal_domains(std::set<size_t> domains, std::span<const RowHolders> rows);

}  // namespace zonestore::simulation
