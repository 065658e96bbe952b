#include "maintenance/kept_trip_evictor.h"

#include <algorithm>
#include <array>

#include "base/metrics.h"
#include "base/probe.h"
#include "range/keep_rules.h"
#include "runtime/steps.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr size_t kEntriesPerStep = 128;
constexpr Duration kIntervalPerStep = 20ms;  // So scans for new trips take a few percent of the thread.
// Other scans only notice purges and expirations, and trips that committed long after their admission.
constexpr Duration kIdleIntervalPerStep = 500ms;
// The index is in memory, and 1% of production's capacity could hold 10^11 tiny trips.
constexpr size_t kMaxTripCount = 250'000;
constexpr size_t kRetainedTripCount = kMaxTripCount - (kMaxTripCount / 16);

}  // namespace

Task<> KeptTripEvictor::run() {
  Runtime& runtime = context_.runtime;
  TimePoint scan_time = runtime.get_time();
  int64_t step_count = 0;
  std::array<uint64_t, 2> admitted_counts{};  // Before the last two scans, because a trip commits after its admission.
  while (true) {
    co_await runtime.sleep_for(kPollInterval);
    if (!context_.range.get_index().has_exact_usage()) continue;
    const bool has_new_trips = admitted_counts[0] != budget_.get_admitted_count();
    const Duration interval = step_count * (has_new_trips ? kIntervalPerStep : kIdleIntervalPerStep);
    const bool is_urgent =
        oldest_deleted_ms_ <= get_eviction_time_ms() || (has_new_trips && budget_.do_writes_need_space());
    if (runtime.get_time() < scan_time + interval && !is_urgent) continue;
    admitted_counts = {admitted_counts[1], budget_.get_admitted_count()};
    step_count = (co_await scan_trips()).value_or(1);
    scan_time = runtime.get_time();
  }
}

int64_t KeptTripEvictor::get_eviction_time_ms() const {
  if (budget_.do_writes_need_space()) return INT64_MAX - 1;
  return std::max(local_eviction_time_ms_, context_.space.get_cluster_space().eviction_time_ms());
}

Task<Result<int64_t>> KeptTripEvictor::scan_trips() {
  const pb::KeyInterval interval = context_.range.get_root().interval();
  std::vector<KeptCohort> trips;
  int64_t step_count = 0;
  for (std::optional<KeptPosition> position = KeptPosition{.key = interval.start()}; position; ++step_count) {
    if (step_count > 0) co_await context_.runtime.wait_for_step();
    const int64_t eviction_time_ms = get_eviction_time_ms();
    std::vector<pb::RangeRequest> requests;
    const auto visit_entry = [&](std::string_view key, const pb::UploadInfo& entry) {
      if (entry.keep_reason() != pb::KEEP_REASON_RECENT_TRIP) return;
      if (entry.created_ms() > eviction_time_ms) {
        trips.push_back(
            {entry.created_ms(), kReplicaCount * (entry.kept_object().size() + key.size() + entry.ByteSizeLong())});
        return;
      }
      pb::RangeRequest& request = requests.emplace_back();
      request.set_key(std::string(key));
      request.set_bucket_generation(UINT64_MAX);  // A closed bucket may lose entries.
      *request.mutable_abort_upload() = entry;
    };
    ZS_CO_ASSIGN(position, scan_kept_objects(context_.range.get_index(), *position, interval.end(), kEntriesPerStep,
                                             visit_entry));
    if (!requests.empty()) co_await evict_trips(std::move(requests));
  }
  co_await sort_in_steps(context_.runtime, std::span(trips));
  record_trips(trips);
  co_return step_count;
}

// The next scan repeats a request that has failed.
Task<> KeptTripEvictor::evict_trips(std::vector<pb::RangeRequest> requests) {
  TaskScope scope;
  for (const pb::RangeRequest& request : requests) {
    scope.spawn([this, &request]() -> Task<> {
      if (!co_await context_.range.execute_request(request)) co_return;
      ZS_PROBE("kept.trip_evicted");
      get_counter("zonestore_evicted_trips_total", "Deleted trips that were dropped within a day to free space.")
          .Increment();
    });
  }
  co_await scope.join_tasks();
}

void KeptTripEvictor::record_trips(const std::vector<KeptCohort>& trips) {
  cohorts_ = encode_kept_cohorts(trips);
  oldest_deleted_ms_ = trips.empty() ? INT64_MAX : trips.front().deleted_ms;
  // The controller's answer takes two heartbeats, in which a busy range may delete several times the budget.
  std::vector<KeptCohort> cohorts;
  append_kept_cohorts(cohorts_, cohorts);
  local_eviction_time_ms_ = compute_eviction_time_ms(std::move(cohorts), budget_.get_budget_bytes());
  if (trips.size() > kMaxTripCount)
    local_eviction_time_ms_ = std::max(local_eviction_time_ms_, trips[trips.size() - kRetainedTripCount].deleted_ms);
}

}  // namespace zonestore
