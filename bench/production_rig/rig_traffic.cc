#include "production_rig/rig_traffic.h"

#include <algorithm>
#include <deque>
#include <random>

#include "bench/client/verifying_client.h"
#include "rebuild/zone_inventory.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kChunkBytes = AgedDataset::kChunkBytes;
// Paced readers fetch whole trips in ranges of this size.
constexpr uint64_t kReadRangeBytes = uint64_t{4} << 20;
constexpr int kReaderCount = 8;
constexpr size_t kMaxAppendsInFlight = 1024;  // The latency of a later append includes its wait for a slot.
constexpr size_t kAuditInterval = 10;

TrackedObject track_trip(const AgedTrip& trip) {
  const uint64_t size = trip.chunk_count * kChunkBytes;
  return {.key = trip.key, .content = trip.content, .is_trip = true, .acknowledged_size = size, .sent_size = size};
}

class RigTraffic {
 public:
  RigTraffic(EventLoop& loop, const ClientOptions& client, const AgedDataset& dataset, const TrafficOptions& options)
      : loop_(loop),
        options_(options),
        pool_(kChunkBytes, kChunkBytes, dataset.get_options().has_zero_content),
        s3_(loop, client, pool_, recorder_) {
    for (uint64_t vehicle = 0; vehicle < dataset.get_vehicle_count(); ++vehicle) {
      std::vector<AgedTrip> trips = dataset.list_trips(vehicle);
      if (options.append_rate > 0) open_trips_.push_back(track_trip(trips.back()));
      trips.pop_back();
      for (const AgedTrip& trip : trips) {
        if (!trip.is_deleted) (trip.first_round == 0 ? expiring_trips_ : readable_trips_).push_back(track_trip(trip));
      }
    }
    std::ranges::shuffle(open_trips_, random_);
  }

  Task<Result<nlohmann::ordered_json>> run_phases() {
    if (expiring_trips_.empty() || readable_trips_.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "no vehicle has three trips; lower --chunks-per-trip");
    recorder_.start_phase(loop_.get_time());
    ZS_CO_TRY(co_await run_concurrently(open_trips_.size(), std::bind_front(&RigTraffic::resume_trip, this)));
    ZS_CO_TRY(take_result());
    fmt::print("started\n");
    std::fflush(stdout);

    end_time_ = loop_.get_time() + from_seconds(options_.duration_s);
    if (options_.append_rate > 0) scope_.spawn(start_appends());
    for (int index = 0; index < kReaderCount && options_.read_bytes_per_second > 0; ++index)
      scope_.spawn(read_paced_trips());
    co_await scope_.join_tasks();
    for (uint64_t index = 0; index < options_.trip_read_count; ++index)
      co_await client_.read_object(draw_trip(readable_trips_));
    for (uint64_t index = 0; index < options_.chunk_read_count; ++index) {
      TrackedObject* trip = draw_trip(readable_trips_);
      co_await client_.read_object(
          trip, {.offset = random_() % (trip->sent_size / kChunkBytes) * kChunkBytes, .length = kChunkBytes});
    }
    ZS_CO_ASSIGN(nlohmann::ordered_json result, take_result());

    ZS_CO_TRY(
        co_await run_concurrently(open_trips_.size() / kAuditInterval, std::bind_front(&RigTraffic::audit_trip, this)));
    ZS_CO_TRY(take_result());
    co_return result;
  }

 private:
  TrackedObject* draw_trip(std::vector<TrackedObject>& trips) { return &trips[random_() % trips.size()]; }
  Duration draw_interval(double rate) { return from_seconds(std::exponential_distribution(rate)(random_)); }

  // Earlier runs have extended the trip.
  Task<Result<void>> resume_trip(size_t index) {
    TrackedObject& trip = open_trips_[index];
    const Response response =
        co_await s3_.execute_request({.operation = "head", .method = Method::kHead, .key = trip.key});
    if (response.object_size < trip.acknowledged_size)
      co_return make_error(ErrorCode::kCorruption, "an aged trip is missing or short: {}", format_event(response));
    trip.acknowledged_size = trip.sent_size = response.object_size;
    idle_trips_.push_back(&trip);
    co_return {};
  }

  Task<Result<void>> audit_trip(size_t index) {
    TrackedObject& trip = open_trips_[index * kAuditInterval];
    co_await client_.read_object(&trip, {.offset = trip.acknowledged_size - kChunkBytes, .length = kChunkBytes});
    co_return {};
  }

  Task<> start_appends() {
    for (TimePoint time = loop_.get_time(); std::max(time, loop_.get_time()) < end_time_;
         time += draw_interval(options_.append_rate)) {
      if (time > loop_.get_time()) co_await loop_.sleep_until(time);
      while (idle_trips_.empty() || open_trips_.size() - idle_trips_.size() >= kMaxAppendsInFlight)
        co_await append_ended_.wait();
      scope_.spawn(append_chunk(idle_trips_.front(), time));
      idle_trips_.pop_front();
      if (random_() % kProductionChunksPerTrip == 0) scope_.spawn(client_.delete_object(draw_trip(expiring_trips_)));
    }
  }

  Task<> append_chunk(TrackedObject* trip, TimePoint scheduled_time) {
    co_await client_.append_chunk(trip, {.scheduled_time = scheduled_time});
    idle_trips_.push_back(trip);
    append_ended_.notify_all();
  }

  Task<> read_paced_trips() {
    const double range_rate = options_.read_bytes_per_second / kReaderCount / kReadRangeBytes;
    TrackedObject* trip = draw_trip(readable_trips_);
    uint64_t offset = 0;
    for (TimePoint time = loop_.get_time();
         (time += draw_interval(range_rate)) < end_time_ && loop_.get_time() < end_time_;) {
      co_await loop_.sleep_until(time);
      const uint64_t length = std::min(kReadRangeBytes, trip->sent_size - offset);
      co_await client_.read_object(trip, {.offset = offset, .length = length});
      offset = (offset + length) % trip->sent_size;
      if (offset == 0) trip = draw_trip(readable_trips_);
    }
  }

  Result<nlohmann::ordered_json> take_result() {
    const PhaseStatistics statistics = recorder_.take_statistics();
    if (!statistics.messages.empty()) return make_error(ErrorCode::kCorruption, "{}", statistics.messages.front());
    const TimelineInterval totals = statistics.get_totals();
    nlohmann::ordered_json result{{"longest_wait_ms", totals.longest_wait_us * 1us / 1.0ms},
                                  {"served_bytes", totals.read_bytes}};
    if (const auto appends = statistics.operations.find("append"); appends != statistics.operations.end()) {
      const LatencyHistogram& histogram = appends->second.latency_histogram;
      for (const TimelineInterval& interval : statistics.timeline)
        result["longest_wait_by_second_ms"].push_back(interval.longest_wait_us * 1us / 1ms);
      result["append_count"] = histogram.get_count();
      for (const auto& [name, quantile] : {std::pair("p50_ms", 0.5), {"p99_ms", 0.99}, {"p999_ms", 0.999}})
        result[name] = histogram.get_quantile_us(quantile) * 1us / 1.0ms;
    }
    return result;
  }

  static constexpr uint64_t kProductionChunksPerTrip = AgedDatasetOptions().chunks_per_trip;

  EventLoop& loop_;
  const TrafficOptions options_;
  std::mt19937_64 random_{loop_.generate_random()};
  const ContentPool pool_;
  Recorder recorder_{"append", 1s, nullptr};
  S3Client s3_;
  VerifyingClient client_{s3_, recorder_};
  std::vector<TrackedObject> open_trips_;
  std::vector<TrackedObject> expiring_trips_;
  std::vector<TrackedObject> readable_trips_;
  std::deque<TrackedObject*> idle_trips_;  // The open trips without an append in flight.
  Condition append_ended_;
  TimePoint end_time_;
  TaskScope scope_;
};

}  // namespace

Task<Result<nlohmann::ordered_json>> run_traffic(EventLoop& loop, ClientOptions client, AgedDataset dataset,
                                                 TrafficOptions options) {
  RigTraffic traffic(loop, client, dataset, options);
  co_return co_await traffic.run_phases();
}

}  // namespace zonestore::bench
