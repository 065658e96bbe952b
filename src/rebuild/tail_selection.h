#pragma once

#include <optional>

#include "protocol/log.pb.h"
#include "rebuild/zone_inventory.h"

namespace zonestore {

// The key of the summary that holds the inline records of the epochs' roots.
inline constexpr uint64_t kInlineReplicaId = 0;

// The records in the log segments of one key interval, from any number of epochs.
class TailSelection {
 public:
  // Errors: kCorruption for malformed metadata.
  static Result<TailSelection> parse_summaries(SummaryMap summaries);

  // The first record of each epoch that has one here, with its LSN, by epoch.
  using EpochStartMap = std::map<uint64_t, std::pair<uint64_t, pb::EpochStart>>;
  const EpochStartMap& get_epoch_starts() const { return epoch_starts_; }
  // The lowest LSN in any segment, or UINT64_MAX.
  uint64_t get_first_lsn() const { return first_lsn_; }
  // The highest LSN that any record reports as committed.
  uint64_t get_committed_lsn() const { return committed_lsn_; }

  // Returns the summaries with only those records that belong to the range's history after a manifest of
  // `manifest_epoch`. An epoch's records belong to it from that epoch's start until a later epoch's start.
  SummaryMap select_records(uint64_t manifest_epoch) const;
  // Returns the segments that a selected record releases.
  std::set<SegmentId> list_released_segments(uint64_t manifest_epoch) const;

 private:
  Result<void> parse_summary(const pb::ReadSummaryResponse& summary);
  bool is_selected(const pb::LogRecord& record, uint64_t lsn, uint64_t manifest_epoch) const;

  SummaryMap summaries_;
  EpochStartMap epoch_starts_;
  uint64_t first_lsn_ = UINT64_MAX;
  uint64_t committed_lsn_ = 0;
};

}  // namespace zonestore
