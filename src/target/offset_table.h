#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "format/zone_summary.h"

namespace zonestore {

// The bytes of a zone that one record occupies, envelope included.
struct RecordSpan {
  uint32_t record_number = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
};

inline RecordSpan make_record_span(const SummaryEntry& entry) {
  return {entry.fields.record_number, entry.offset, static_cast<uint32_t>(entry.fields.get_record_size())};
}

// The part of a summary that reads need.
class OffsetTable {
 public:
  explicit OffsetTable(const ZoneSummary& summary) {
    spans_.reserve(summary.records.size());
    for (const auto& [record_number, entry] : summary.records) spans_.push_back(make_record_span(entry));
  }

  std::optional<RecordSpan> find_record(uint32_t record_number) const {
    if (record_number < spans_.size() && spans_[record_number].record_number == record_number) {
      return spans_[record_number];
    }
    const auto span = std::ranges::lower_bound(spans_, record_number, {}, &RecordSpan::record_number);
    if (span == spans_.end() || span->record_number != record_number) return std::nullopt;
    return *span;
  }

  size_t get_size_bytes() const { return sizeof(*this) + (spans_.size() * sizeof(RecordSpan)); }

 private:
  std::vector<RecordSpan> spans_;
};

}  // namespace zonestore
