#pragma once

#include <vector>

#include "maintenance/maintenance_context.h"

namespace zonestore {

struct Survivor {
  LiveChunk chunk;
  size_t metadata_size = 0;
  int64_t modified_ms = 0;    // Of its object.
  uint64_t content_hash = 0;  // See hash_record_content().

  // Objects that were last modified at about the same time tend to be deleted at about the same time.
  bool operator<(const Survivor& other) const {
    return std::tie(modified_ms, chunk) < std::tie(other.modified_ms, other.chunk);
  }

  uint64_t get_footprint(uint32_t block_size) const {
    return get_packed_footprint(metadata_size, chunk.location.length, block_size);
  }
};

struct SurvivorList {
  std::vector<Survivor> survivors;  // Sorted.
  bool lists_all_records = false;   // The summaries had every record number below the segment's limit.
};

// Reads summaries until they account for every chunk that the index locates in `segment`, or no replica is left.
// The arguments must outlive the task.
Task<Result<SurvivorList>> list_survivors(const MaintenanceContext& context, const pb::Segment& segment);

}  // namespace zonestore
