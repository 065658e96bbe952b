#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/flat_map.hpp>
#include <functional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/record_envelope.h"
#include "runtime/task.h"

namespace zonestore {

struct SummaryEntry {
  RecordFields fields;
  uint32_t offset = 0;  // Of the envelope, from the start of the zone.
  std::string_view metadata;

  bool operator==(const SummaryEntry&) const = default;
};

// The durable records of one zone.
struct ZoneSummary {
  // Records arrive nearly in order, so an insertion moves few entries. A deque grows without moving any.
  using Entries =
      boost::container::deque<std::pair<uint32_t, SummaryEntry>, std::allocator<std::pair<uint32_t, SummaryEntry>>,
                              boost::container::deque_options_t<boost::container::block_size<64>>>;

  boost::container::flat_map<uint32_t, SummaryEntry, std::less<>, Entries> records;  // By record number.
  bool is_damaged = false;     // A record that was durable is missing.
  bool has_torn_tail = false;  // There may be unreadable records, and nothing proves that they were durable.
  // A scan after a restart found a gap in the record numbers, which a rollback of the drive may have caused.
  bool has_recovered_gap = false;
  // The entries' metadata. Copies of the summary share the blocks.
  std::vector<Buffer> metadata_blocks;
  size_t free_metadata_bytes = 0;  // At the end of the last block.

  // Copies the metadata. Returns false, and changes nothing, if the summary already has the record number.
  bool add_record(SummaryEntry entry);
  bool has_gap() const { return records.size() < get_record_limit(); }
  // One more than the highest record number.
  uint32_t get_record_limit() const { return records.empty() ? 0 : records.rbegin()->first + 1; }
};

// Reads whole blocks of one zone.
using ZoneReadFunction = std::function<Task<Result<Buffer>>(uint64_t offset, size_t length)>;

}  // namespace zonestore
