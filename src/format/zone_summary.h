#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <string>

#include "base/result.h"
#include "format/record_envelope.h"
#include "runtime/task.h"

namespace zonestore {

struct SummaryEntry {
  RecordFields fields;
  uint32_t offset = 0;  // Of the envelope, from the start of the zone.
  std::string metadata;

  bool operator==(const SummaryEntry&) const = default;
};

// The durable records of one zone.
struct ZoneSummary {
  absl::btree_map<uint32_t, SummaryEntry> records;  // By record number.
  bool is_damaged = false;                          // A record that was durable is missing.
  bool has_torn_tail = false;  // There may be unreadable records, and nothing proves that they were durable.
  // A scan after a restart found a gap in the record numbers, which a rollback of the drive may have caused.
  bool has_recovered_gap = false;

  bool has_gap() const { return records.size() < get_record_limit(); }
  // One more than the highest record number.
  uint32_t get_record_limit() const { return records.empty() ? 0 : records.rbegin()->first + 1; }
};

// Reads whole blocks of one zone.
using ZoneReadFunction = std::function<Task<Result<Buffer>>(uint64_t offset, size_t length)>;

}  // namespace zonestore
