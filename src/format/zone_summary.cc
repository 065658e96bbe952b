#include "format/zone_summary.h"

#include <algorithm>

namespace zonestore {

bool ZoneSummary::add_record(SummaryEntry entry) {
  constexpr size_t kMetadataBlockSize = 8000;
  const size_t previous_count = records.size();
  std::string_view& metadata = records.try_emplace(records.end(), entry.fields.record_number, entry)->second.metadata;
  if (records.size() == previous_count) return false;
  if (metadata.empty()) return true;
  if (free_metadata_bytes < metadata.size() || metadata_blocks.back().is_shared()) {
    free_metadata_bytes = std::max(kMetadataBlockSize, metadata.size());
    metadata_blocks.push_back(Buffer::allocate(free_metadata_bytes));
  }
  Buffer& block = metadata_blocks.back();
  char* const start = block.mutable_data() + block.size() - free_metadata_bytes;
  metadata = {start, metadata.copy(start, metadata.size())};
  free_metadata_bytes -= metadata.size();
  return true;
}

}  // namespace zonestore
