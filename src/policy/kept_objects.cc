#include "policy/kept_objects.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "policy/fill_ceiling.h"

namespace zonestore {
namespace {

constexpr uint64_t kCapacityPerKeptByte = 100;
// An eviction exceeds the need by up to one cohort of each range. Each heartbeat carries all of them.
constexpr uint64_t kMaxCohortCount = 16;

uint64_t sum_bytes(const std::vector<KeptCohort>& cohorts) {
  uint64_t total_bytes = 0;
  for (const KeptCohort& cohort : cohorts) total_bytes += cohort.bytes;
  return total_bytes;
}

}  // namespace

uint64_t compute_kept_trip_budget(const pb::ClusterSpace& space) {
  return get_usable_bytes(space) / kCapacityPerKeptByte;
}

pb::KeptCohorts encode_kept_cohorts(const std::vector<KeptCohort>& trips) {
  const uint64_t min_cohort_bytes = sum_bytes(trips) / kMaxCohortCount + 1;
  pb::KeptCohorts message;
  uint64_t cohort_bytes = 0;
  for (const KeptCohort& trip : trips) {
    cohort_bytes += trip.bytes;
    if (cohort_bytes < min_cohort_bytes && trips.size() > kMaxCohortCount && &trip != &trips.back()) continue;
    message.add_deleted_ms(trip.deleted_ms);
    message.add_bytes(std::exchange(cohort_bytes, 0));
  }
  return message;
}

void append_kept_cohorts(const pb::KeptCohorts& message, std::vector<KeptCohort>& cohorts) {
  for (int index = 0; index < std::min(message.deleted_ms_size(), message.bytes_size()); ++index)
    cohorts.push_back({message.deleted_ms(index), message.bytes(index)});
}

int64_t compute_eviction_time_ms(std::vector<KeptCohort> cohorts, uint64_t budget_bytes) {
  uint64_t total_bytes = sum_bytes(cohorts);
  if (total_bytes <= budget_bytes) return 0;
  std::ranges::make_heap(cohorts, std::greater(), &KeptCohort::deleted_ms);
  for (; total_bytes - cohorts.front().bytes > budget_bytes; cohorts.pop_back()) {
    total_bytes -= cohorts.front().bytes;
    std::ranges::pop_heap(cohorts, std::greater(), &KeptCohort::deleted_ms);
  }
  return cohorts.front().deleted_ms;
}

}  // namespace zonestore
