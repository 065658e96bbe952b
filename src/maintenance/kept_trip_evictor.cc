#include "maintenance/kept_trip_evictor.h"

#include <functional>

#include "base/metrics.h"
#include "base/probe.h"
#include "range/keep_rules.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr size_t kEntriesPerStep = 128;
// The index is in memory, and 1% of production's capacity could hold 10^11 tiny trips.
constexpr size_t kMaxTripCount = 250'000;

}  // namespace

Task<> KeptTripEvictor::run() {
  for (bool is_loaded = false; !is_loaded;) {
    co_await context_.runtime.sleep_for(kPollInterval);
    if (context_.range.get_index().has_exact_usage()) is_loaded = (co_await load_trips()).has_value();
  }
  while (true) {
    std::vector<pb::RangeRequest> requests = plan_evictions();
    if (!requests.empty() && co_await evict_trips(std::move(requests))) continue;
    co_await context_.runtime.sleep_for(kPollInterval);
  }
}

Task<Result<void>> KeptTripEvictor::load_trips() {
  const pb::KeyInterval interval = context_.range.get_root().interval();
  const auto add_entry = std::bind_front(&KeptTripTable::add_entry, &context_.range.get_kept_trips());
  for (std::optional<KeptPosition> position = KeptPosition{.key = interval.start()}; position;) {
    ZS_CO_ASSIGN(position,
                 scan_kept_objects(context_.range.get_index(), *position, interval.end(), kEntriesPerStep, add_entry));
    if (position) co_await context_.runtime.wait_for_step();
  }
  co_return {};
}

std::vector<pb::RangeRequest> KeptTripEvictor::plan_evictions() const {
  const KeptTripTable& table = context_.range.get_kept_trips();
  std::vector<pb::RangeRequest> requests;
  if (table.get_trip_count() == 0) return requests;
  const int64_t eviction_time_ms =
      budget_.do_writes_need_space() ? INT64_MAX : context_.space.get_cluster_space().eviction_time_ms();
  // The controller's answer takes two heartbeats, in which a busy range may delete several times the budget.
  const uint64_t budget_bytes = budget_.get_budget_bytes();
  uint64_t remaining_bytes = table.get_byte_count();
  table.visit_trips([&](const KeptTripTable::Trip& trip) {
    if (trip.cohort.deleted_ms > eviction_time_ms && remaining_bytes <= budget_bytes &&
        table.get_trip_count() - requests.size() <= kMaxTripCount)
      return false;
    remaining_bytes -= trip.cohort.bytes;
    pb::RangeRequest& request = requests.emplace_back();
    request.set_key(std::string(trip.key));
    request.set_bucket_generation(UINT64_MAX);  // A closed bucket may lose entries.
    pb::UploadInfo& entry = *request.mutable_abort_upload();
    *entry.mutable_id() = make_stream_id(trip.version, kKeptStream);
    entry.set_kind(pb::UPLOAD_KIND_KEPT);
    entry.set_commit_lsn(trip.commit_lsn);
    return requests.size() < kEntriesPerStep;
  });
  return requests;
}

Task<bool> KeptTripEvictor::evict_trips(std::vector<pb::RangeRequest> requests) {
  size_t evicted_count = 0;
  TaskScope scope;
  for (const pb::RangeRequest& request : requests) {
    scope.spawn([this, &request, &evicted_count]() -> Task<> {
      if (!co_await context_.range.execute_request(request)) co_return;
      ZS_PROBE("kept.trip_evicted");
      ++evicted_count;
      get_counter("zonestore_evicted_trips_total", "Deleted trips that were dropped within a day to free space.")
          .Increment();
    });
  }
  co_await scope.join_tasks();
  co_return evicted_count == requests.size();
}

}  // namespace zonestore
