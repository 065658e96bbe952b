#include "lifecycle/idle_trip_closer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "protocol/keys.h"
#include "protocol/object_attributes.h"
#include "range/object_queries.h"
#include "range/range_operation.h"
#include "range/writable_time.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr Duration kSampleInterval = 500ms;
// An idle range writes no checkpoint by itself, so a crash would forget all of its writable time.
constexpr Duration kMinCheckpointInterval = 30s;
constexpr int kCheckpointsPerTimeout = 10;
// About 25,000 objects per second.
constexpr size_t kObjectsPerStep = 256;
constexpr Duration kStepInterval = 10ms;

}  // namespace

Task<> IdleTripCloser::run() {
  TaskScope scope;
  while (true) {
    const int64_t close_after_ms = get_max_close_after_ms();
    if (close_after_ms > 0 && scope.empty()) scope.spawn(track_writable_time());
    co_await runtime_.sleep_for(config_.interval);
    if (close_after_ms == 0 || !range_.get_index().has_exact_usage()) continue;
    // No policy is ever removed, so the iterator stays valid.
    for (const auto& [bucket_id, policy] : range_.get_bucket_policies()) {
      if (const Result<void> result = co_await close_idle_trips(bucket_id); !result)
        log_debug("scan for idle trips of bucket={} failed: {}", policy.bucket_name(), result.error().message);
    }
  }
}

int64_t IdleTripCloser::get_min_close_after_ms() const {
  int64_t duration_ms = get_max_close_after_ms();
  for (const auto& [bucket_id, policy] : range_.get_bucket_policies()) {
    if (policy.events().close_after_ms() > 0) duration_ms = std::min(duration_ms, policy.events().close_after_ms());
  }
  return duration_ms;
}

int64_t IdleTripCloser::get_max_close_after_ms() const {
  int64_t duration_ms = 0;
  for (const auto& [bucket_id, policy] : range_.get_bucket_policies())
    duration_ms = std::max(duration_ms, policy.events().close_after_ms());
  return duration_ms;
}

Task<> IdleTripCloser::track_writable_time() {
  bool is_refusing = true;
  int64_t clock_offset_ms = INT64_MIN;
  Duration unsaved_time{};
  while (get_max_close_after_ms() > 0) {
    // Clients may retry rarely, so the absence of further refusals does not show that they have ended.
    if (is_refusing) is_refusing = !co_await probe_admission();
    const TimePoint start_time = runtime_.get_time();
    co_await runtime_.sleep_for(kSampleInterval);
    const Duration elapsed = runtime_.get_time() - start_time;
    is_refusing |= !range_.has_accepted_writes(start_time) || lacks_space_() || !config_.accepts_credentials();
    // A thread that was paused has accepted nothing.
    if (is_refusing || elapsed > 2 * kSampleInterval) continue;
    // The lower bound of the Unix time advances only with heartbeats, so the monotonic time extends the best one.
    const int64_t monotonic_ms = runtime_.get_time().time_since_epoch() / 1ms;
    clock_offset_ms = std::max(clock_offset_ms, runtime_.get_min_unix_time_ms() - monotonic_ms);
    const int64_t now_ms = monotonic_ms + clock_offset_ms;
    range_.get_writable_time().add_interval(now_ms - (elapsed / 1ms), now_ms, get_max_close_after_ms());
    unsaved_time += elapsed;
    if (unsaved_time <
        std::max<Duration>(kMinCheckpointInterval, get_min_close_after_ms() * 1ms / kCheckpointsPerTimeout))
      continue;
    unsaved_time = {};
    range_.request_checkpoint();
  }
}

Task<bool> IdleTripCloser::probe_admission() {
  pb::RangeRequest request;
  request.set_key(range_.get_root().interval().start());
  request.mutable_key()->resize(std::max(request.key().size(), kBucketIdSize));
  request.set_admit_metadata(kMaxRecordPayloadSize / 2);
  co_return (co_await range_.execute_request(request)).has_value();
}

Task<Result<void>> IdleTripCloser::close_idle_trips(uint64_t bucket_id) {
  const std::string start_key = make_index_key(bucket_id, "");
  pb::KeyInterval interval =
      intersect_intervals(make_interval(start_key, get_prefix_end(start_key)), range_.get_root().interval());
  // A write that the scan misses is dated after its start, or shortly before it.
  int64_t min_modified_ms = runtime_.get_min_unix_time_ms();
  while (true) {
    const int64_t close_after_ms = range_.get_bucket_policy(bucket_id).events().close_after_ms();
    const WritableTime& writable_time = range_.get_writable_time();
    // Clocks that were ahead leave writable time in the future.
    const std::optional<int64_t> cutoff_ms = std::min(writable_time.find_cutoff_ms(close_after_ms),
                                                      std::optional(runtime_.get_max_unix_time_ms() - close_after_ms));
    if (close_after_ms == 0 || !cutoff_ms || *cutoff_ms < min_modified_times_ms_[bucket_id]) co_return {};
    ZS_PROBE("lifecycle.trips_scanned");
    TaskScope scope;
    std::optional<std::string> next_key;
    size_t object_count = 0;
    size_t skipped_count = 0;
    const auto visit_object = [&](std::string_view key, const pb::ObjectInfo& object) {
      if (++object_count > kObjectsPerStep) {
        next_key = key;
      } else if (is_open_trip(object)) {
        scope.spawn([&, trip_key = std::string(key), object]() -> Task<> {
          const int64_t active_ms = std::max(object.modified_ms(), writable_time.get_refusal_time_ms(trip_key));
          if (active_ms > *cutoff_ms || !co_await close_trip(trip_key, object))
            min_modified_ms = std::min(min_modified_ms, active_ms);
        });
      }
      return !next_key;
    };
    ZS_CO_TRY(range_.get_index().scan_objects(interval, visit_object, [&](std::string_view key) {
      if (++skipped_count > kMaxSkippedKeyCount) next_key = key;
      return !next_key;
    }));
    co_await scope.join_tasks();
    if (!next_key) break;
    interval.set_start(*next_key);
    co_await runtime_.sleep_for(kStepInterval);
  }
  min_modified_times_ms_[bucket_id] = min_modified_ms;
  co_return {};
}

// It is the empty final append that the vehicle would have sent. Any change that commits first cancels it.
Task<bool> IdleTripCloser::close_trip(std::string key, pb::ObjectInfo object) {
  WriteRequest write;
  write.key = std::move(key);
  write.bucket_generation = UINT64_MAX;  // A bucket with an object cannot be deleted, even if it is closed.
  write.is_append = true;
  write.is_final = true;
  write.append_offset = object.size();
  pb::WriteConditions conditions;
  *conditions.mutable_if_unchanged() = std::move(object);
  write.conditions = conditions.SerializeAsString();
  WriteResponse response;
  RangeCall call(write, response);
  call.origin.write_source = WriteSource::kIdleTimeout;
  RangeOperation operation(call);
  range_.start_operation(operation);
  co_await operation;
  if (!operation.get_status() || response.is_possible_retry) co_return false;
  ZS_PROBE("lifecycle.idle_trip_closed");
  log_info("idle trip closed: size={} bucket={} key={}", write.append_offset,
           range_.get_bucket_policy(get_bucket_id(write.key)).bucket_name(), get_object_key(write.key));
  get_counter("zonestore_idle_trips_closed_total", "Trips that --close-after has closed.").Increment();
  co_return true;
}

}  // namespace zonestore
