#pragma once

#include <list>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "format/row_codec.h"
#include "target/peer_caller.h"

namespace zonestore {

// A list may have more replicas than members, because a reader adds those that repairs have written.
inline constexpr int kMaxListedMemberCount = 2 * kMaxMemberCount;

// A record of one member of a coded segment.
struct CodedRecord {
  const pb::Segment* segment = nullptr;
  uint32_t row_index = 0;
  uint32_t member_index = 0;
  MemberSet decoded_members;  // That member, and any others whose records in the row are needed too.
};

// Requires: check_members(segment). Errors: kInvalidArgument.
Result<CodedRecord> locate_coded_record(const pb::Segment& segment, uint32_t record_number);

struct RowRead {
  MemberSet get_present_members() const;
  bool is_complete() const { return (members & ~get_present_members()).none(); }
  // Requires: the row has it.
  const MemberRecord& get_record(uint32_t member_index) const { return row.at(member_index).value(); }

  uint32_t row_index = 0;
  MemberSet members;  // Whose records are needed.
  // The output: the intact records that were read, and the verified ones that were computed from them. It lacks some
  // of `members` if too few others could be read.
  Row row = {};
};

// Gets records of a coded segment's members from other members. It asks data_count of them, and another one for each
// that fails, lacks a row or is silent. So a damaged member still supplies its intact rows.
class RowDecoder {
 public:
  // `segment` lists the members that may be asked, and must outlive the decoder. Requires: check_members(segment).
  RowDecoder(Runtime& runtime, PeerCaller& peers, const pb::Segment& segment, bool is_background)
      : runtime_(runtime),
        peers_(peers),
        segment_(segment),
        is_background_(is_background),
        codec_(segment.segment_id(), segment.coding()) {}

  // Call it once.
  Task<> decode_rows(std::span<RowRead> reads);

  // The targets that have supplied records, and the size of those.
  const std::set<uint32_t>& get_source_target_ids() const { return source_target_ids_; }
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  // Each is a set of positions in the segment's list of replicas.
  struct RowState {
    std::bitset<kMaxListedMemberCount> asked;
    std::bitset<kMaxListedMemberCount> awaited;  // Those that are asked, and have neither answered nor become overdue.
  };
  struct Request {
    int position = 0;
    std::vector<size_t> read_indexes;
    TimePoint overdue_time;
    bool is_pending = true;
  };

  bool has_enough_records(const RowRead& read, size_t awaited_count = 0) const;
  std::optional<int> choose_member(const RowRead& read, const RowState& state) const;
  void start_requests(TaskScope& scope);
  // Returns the time at which the next request becomes overdue.
  TimePoint stop_awaiting_overdue_requests();
  void stop_awaiting(Request& request);
  Task<> fetch_rows(Request* request);

  Runtime& runtime_;
  PeerCaller& peers_;
  const pb::Segment& segment_;
  const bool is_background_;
  RowCodec codec_;
  std::span<RowRead> reads_;
  std::vector<RowState> states_;
  std::list<Request> requests_;
  Condition request_ended_;
  std::set<uint32_t> source_target_ids_;
  uint64_t read_bytes_ = 0;
};

// Checks a segment from a request: its coding, and that it lists at most kMaxListedMemberCount replicas, whose member
// indexes are within the coding. Errors: kInvalidArgument.
Result<void> check_members(const pb::Segment& segment);

}  // namespace zonestore
