#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "protocol/controller.pb.h"
#include "protocol/object_fields.h"

// A deleted or replaced version can be kept for a restore. It is then an entry of the index's upload section, so its
// chunks stay live, and nothing that reads objects sees it. See journal/recoverable-deletes.md.
namespace zonestore {

// It follows the version's other streams, and lets a scan recognize a kept version without decoding its entry.
inline constexpr uint64_t kKeptStream = UINT64_MAX;

inline StreamId make_kept_id(uint64_t version) { return {.version = version, .stream = kKeptStream}; }

inline bool is_expired_kept_object(const pb::UploadInfo& upload, int64_t min_now_ms) {
  return upload.kind() == pb::UPLOAD_KIND_KEPT && upload.expires_ms() <= min_now_ms;
}

// The drive space that the trips with KEEP_REASON_RECENT_TRIP may take in the whole cluster, replicas included.
uint64_t compute_kept_trip_budget(const pb::ClusterSpace& space);

// Kept trips that were deleted at or before `deleted_ms`.
struct KeptCohort {
  int64_t deleted_ms = 0;
  uint64_t bytes = 0;

  auto operator<=>(const KeptCohort&) const = default;
};

// Merges `trips`, which are sorted by time, into a few cohorts of similar size.
pb::KeptCohorts encode_kept_cohorts(const std::vector<KeptCohort>& trips);
void append_kept_cohorts(const pb::KeptCohorts& message, std::vector<KeptCohort>& cohorts);

// Returns the earliest time such that the cohorts after it fit in `budget_bytes`, or 0 if all do. It is a time and not
// an amount, so a range that applies an outdated result again evicts nothing more.
int64_t compute_eviction_time_ms(std::vector<KeptCohort> cohorts, uint64_t budget_bytes);

}  // namespace zonestore
