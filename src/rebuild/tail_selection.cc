#include "rebuild/tail_selection.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {

Result<TailSelection> TailSelection::parse_summaries(SummaryMap summaries) {
  TailSelection selection;
  for (const auto& [replica_id, summary] : summaries) {
    ZS_TRY(selection.parse_summary(summary));
    for (const pb::RecordHeader& header : summary.records())
      selection.first_lsn_ = std::min(selection.first_lsn_, header.lsn());
  }
  pb::ReadSummaryResponse& inline_summary = summaries[kInlineReplicaId];
  for (const auto& [epoch, start] : selection.epoch_starts_) {
    for (const pb::InlineRecord& record : start.second.inline_records()) {
      pb::RecordHeader& header = *inline_summary.add_records();
      header.set_lsn(record.lsn());
      header.set_metadata(record.metadata());
    }
  }
  ZS_TRY(selection.parse_summary(inline_summary));
  selection.summaries_ = std::move(summaries);
  return selection;
}

Result<void> TailSelection::parse_summary(const pb::ReadSummaryResponse& summary) {
  pb::LogRecord record;
  for (const pb::RecordHeader& header : summary.records()) {
    if (!record.ParseFromString(header.metadata())) {
      return make_error(ErrorCode::kCorruption, "a log record with lsn={} is malformed", header.lsn());
    }
    committed_lsn_ = std::max(committed_lsn_, record.committed_lsn());
    if (record.has_epoch_start()) epoch_starts_[record.epoch()] = {header.lsn(), record.epoch_start()};
  }
  return {};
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
