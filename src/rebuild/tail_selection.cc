#include "rebuild/tail_selection.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {

Result<TailSelection> TailSelection::parse_summaries(SummaryMap summaries) {
  TailSelection selection;
  pb::LogRecord record;
  for (const auto& [replica_id, summary] : summaries) {
    for (const pb::RecordHeader& header : summary.records()) {
      if (!record.ParseFromString(header.metadata())) {
        return make_error(ErrorCode::kCorruption, "the metadata of lsn={} in replica_id={:016x} is malformed",
                          header.lsn(), replica_id);
      }
      selection.committed_lsn_ = std::max(selection.committed_lsn_, record.committed_lsn());
      if (record.has_epoch_start()) selection.epoch_starts_[record.epoch()] = {header.lsn(), record.epoch_start()};
    }
  }
  selection.summaries_ = std::move(summaries);
  return selection;
}

bool TailSelection::is_selected(const pb::LogRecord& record, uint64_t lsn, uint64_t manifest_epoch) const {
  if (record.epoch() < manifest_epoch) return false;
  if (record.epoch() > manifest_epoch && !epoch_starts_.contains(record.epoch())) return false;
  return std::all_of(epoch_starts_.upper_bound(record.epoch()), epoch_starts_.end(),
                     [&](const auto& later) { return lsn < later.second.first; });
}

SummaryMap TailSelection::select_records(uint64_t manifest_epoch) const {
  SummaryMap selected = summaries_;
  pb::LogRecord record;
  for (auto& [replica_id, summary] : selected) {
    for (pb::RecordHeader& header : std::exchange(*summary.mutable_records(), {})) {
      if (record.ParseFromString(header.metadata()) && is_selected(record, header.lsn(), manifest_epoch)) {
        *summary.add_records() = std::move(header);
      } else {
        ZS_PROBE("rebuild.superseded_record");
      }
    }
  }
  return selected;
}

std::set<SegmentId> TailSelection::list_released_segments(uint64_t manifest_epoch) const {
  std::set<SegmentId> segment_ids;
  pb::LogRecord record;
  for (const auto& [replica_id, summary] : summaries_) {
    for (const pb::RecordHeader& header : summary.records()) {
      if (record.ParseFromString(header.metadata()) && is_selected(record, header.lsn(), manifest_epoch)) {
        segment_ids.insert(record.released_segments().begin(), record.released_segments().end());
      }
    }
  }
  return segment_ids;
}

}  // namespace zonestore
