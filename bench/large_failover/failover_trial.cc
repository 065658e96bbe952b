#include "failover_trial.h"

#include <algorithm>
#include <cstring>

#include "base/log.h"
#include "bench/client/verifying_client.h"
#include "cluster/admin_client.h"
#include "cluster/coordinator_keys.h"
#include "rebuild/zone_inventory.h"

namespace zonestore::bench {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kProbeInterval = 20ms;
constexpr Duration kLoadBeforeFault = 500ms;
constexpr Duration kMinLoadAfterFault = 4s;
constexpr size_t kFillBatchSize = 16;
constexpr size_t kWritersPerRange = 32;

// Returns the first status in which every range has loaded its index, on the victim if `is_on_victim` and otherwise
// elsewhere.
Task<Result<pb::ClusterStatus>> wait_for_indexes(NodeEnvironment environment, const Dataset& dataset,
                                                 const TrialOptions& options, bool is_on_victim) {
  AdminClient admin(environment);
  const TimePoint deadline = environment.runtime.get_time() + from_seconds(options.timeout_s);
  while (true) {
    ZS_CO_ASSIGN(pb::ClusterStatus status, co_await admin.get_status());
    int loaded_count = 0;
    uint64_t object_count = 0;
    for (const pb::ClusterStatus::Range& range : status.ranges()) {
      if (range.is_index_loaded() && (range.owner() == options.victim_name) == is_on_victim) ++loaded_count;
      object_count += range.object_count();
    }
    if (loaded_count == status.ranges_size() && object_count >= dataset.object_count) co_return status;
    if (environment.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "{} of {} ranges with object_count={} are loaded {} gateway={} after timeout={}s",
                           loaded_count, status.ranges_size(), object_count, is_on_victim ? "on" : "outside",
                           options.victim_name, options.timeout_s);
    }
    co_await environment.runtime.sleep_for(kPollInterval);
  }
}

class FailoverTrial {
 public:
  FailoverTrial(EventLoop& loop, NodeEnvironment environment, const ClientOptions& client,
                const ClientOptions& victim_client, const Dataset& dataset, const TrialOptions& options)
      : environment_(environment),
        dataset_(dataset),
        options_(options),
        s3_(loop, client, pool_, recorder_),
        victim_s3_(loop, victim_client, pool_, recorder_) {}

  Task<Result<nlohmann::ordered_json>> run_trial() {
    recorder_.start_phase(runtime_.get_time());
    ZS_CO_TRY(co_await read_trip_sizes());
    ZS_CO_ASSIGN(const pb::ClusterStatus status,
                 co_await wait_for_indexes(environment_, dataset_, options_, /*is_on_victim=*/true));
    assign_vehicles(status);
    if (options_.tail_record_count > 0) co_await fill_tails();
    ZS_CO_TRY(check_statistics(recorder_.take_statistics()));
    ZS_CO_TRY(co_await measure_failover());
    ZS_CO_TRY(co_await run_concurrently(trips_.size(), std::bind_front(&FailoverTrial::audit_trip, this)));
    ZS_CO_TRY(check_statistics(recorder_.take_statistics()));
    co_return result_;
  }

 private:
  // The vehicles whose trips are in one range.
  struct VehicleGroup {
    uint64_t range_id = 0;
    uint64_t first_vehicle = 0;
    uint64_t vehicle_count = 0;
  };

  static Result<void> check_statistics(const PhaseStatistics& statistics) {
    if (statistics.messages.empty()) return {};
    return make_error(ErrorCode::kCorruption, "violation_count={} error_count={}; the first: {}",
                      statistics.violation_count, statistics.get_totals().error_count, statistics.messages.front());
  }

  Task<Result<void>> read_trip_sizes() {
    trips_.resize(dataset_.trip_count);
    const auto read_size = [&](size_t vehicle) -> Task<Result<void>> {
      TrackedObject& trip = trips_[vehicle] = {.key = Dataset::make_trip_key(vehicle), .is_trip = true};
      trip.content = dataset_.get_content(trip.key);
      const Response response =
          co_await s3_.execute_request({.operation = "head", .method = Method::kHead, .key = trip.key});
      trip.acknowledged_size = trip.sent_size = response.object_size;
      if (response.object_size >= dataset_.chunks_per_trip * dataset_.chunk_bytes) co_return {};
      co_return make_error(ErrorCode::kCorruption, "a loaded trip is missing or short: {}", format_event(response));
    };
    co_return co_await run_concurrently(trips_.size(), read_size);
  }

  void assign_vehicles(const pb::ClusterStatus& status) {
    uint64_t vehicle = 0;
    uint64_t object_count = 0;
    uint64_t index_bytes = 0;
    for (const pb::ClusterStatus::Range& range : status.ranges()) {
      object_count += range.object_count();
      index_bytes += range.index_bytes();
      const uint64_t first_vehicle = vehicle;
      while (vehicle < trips_.size() &&
             contains_key(range.interval(), make_index_key(dataset_.get_bucket_id(), trips_[vehicle].key)))
        ++vehicle;
      if (vehicle > first_vehicle) groups_.push_back({range.range_id(), first_vehicle, vehicle - first_vehicle});
    }
    result_ = {{"object_count", object_count}, {"index_bytes", index_bytes}, {"range_count", status.ranges_size()}};
  }

  Task<> append_batch(VehicleGroup group) {
    const uint64_t first_index = runtime_.generate_random() % group.vehicle_count;
    TaskScope scope;
    for (uint64_t index = 0; index < std::min(kFillBatchSize, group.vehicle_count); ++index) {
      TrackedObject* trip = &trips_[group.first_vehicle + ((first_index + index) % group.vehicle_count)];
      scope.spawn([this, trip]() -> Task<> { co_await victim_client_.append_chunk(trip); });
    }
    co_await scope.join_tasks();
  }

  // Also ends if the balancer has replaced the range.
  Task<> append_until_checkpoint(VehicleGroup group) {
    std::optional<uint64_t> first_lsn;
    while (!recorder_.has_failure()) {
      if (const auto entry = co_await environment_.coordinator.read_key(make_root_key(group.range_id))) {
        pb::RangeRoot root;
        if (entry->revision == 0 || !root.ParseFromString(entry->value)) co_return;
        if (first_lsn && root.checkpoint_lsn() != *first_lsn) co_return;
        first_lsn = root.checkpoint_lsn();
      }
      const TimePoint poll_time = runtime_.get_time() + kPollInterval;
      while (runtime_.get_time() < poll_time) co_await append_batch(group);
    }
  }

  Task<> fill_tails() {
    TaskScope scope;
    for (const VehicleGroup& group : groups_) scope.spawn(append_until_checkpoint(group));
    co_await scope.join_tasks();
    const TimePoint start_time = runtime_.get_time();
    for (const VehicleGroup& group : groups_) {
      scope.spawn([this, group]() -> Task<> {
        const uint64_t batch_count = options_.tail_record_count / std::min(kFillBatchSize, group.vehicle_count);
        for (uint64_t index = 0; index < batch_count && !recorder_.has_failure(); ++index) co_await append_batch(group);
      });
    }
    co_await scope.join_tasks();
    result_["tail_fill_s"] = to_seconds(runtime_.get_time() - start_time);
  }

  // Appends at a fixed rate, and catches up after a stall. Writers have disjoint trips.
  Task<> append_to_trips(VehicleGroup group, uint64_t writer_index, uint64_t writer_count) {
    const Duration period = from_seconds(static_cast<double>(groups_.size() * writer_count) / options_.append_rate);
    TimePoint send_time = runtime_.get_time() + Duration(runtime_.generate_random() % period.count());
    for (uint64_t index = writer_index; !is_stopping_; index += writer_count, send_time += period) {
      if (index >= group.vehicle_count) index = writer_index;
      co_await runtime_.sleep_until(send_time);
      const TimePoint start_time = runtime_.get_time();
      co_await client_.append_chunk(&trips_[group.first_vehicle + index]);
      longest_append_wait_ = std::max(longest_append_wait_, runtime_.get_time() - start_time);
      ++append_count_;
    }
  }

  // Reads random sampled objects, so that after the failover most requests need an index block that is not loaded.
  Task<> probe_range(VehicleGroup group) {
    bool has_recovered = false;
    while (!is_stopping_) {
      const uint64_t vehicle = group.first_vehicle + (runtime_.generate_random() % group.vehicle_count);
      const uint64_t sample_index = runtime_.generate_random() % dataset_.get_sample_count_per_vehicle();
      TrackedObject object{.key = Dataset::make_object_key(vehicle, sample_index * dataset_.sample_interval),
                           .acknowledged_size = dataset_.chunk_bytes,
                           .sent_size = dataset_.chunk_bytes};
      object.content = dataset_.get_content(object.key);
      const TimePoint start_time = runtime_.get_time();
      const std::optional<TimePoint> earlier_fault_time = fault_time_;
      co_await client_.read_object(&object);
      longest_read_wait_ = std::max(longest_read_wait_, runtime_.get_time() - start_time);
      if (earlier_fault_time && !std::exchange(has_recovered, true)) {
        recovery_duration_ = std::max(recovery_duration_, runtime_.get_time() - *earlier_fault_time);
      }
      co_await runtime_.sleep_until(start_time + kProbeInterval);
    }
  }

  Task<Result<void>> measure_failover() {
    const TimePoint start_time = runtime_.get_time();
    TaskScope scope;
    for (const VehicleGroup& group : groups_) {
      const uint64_t writer_count = std::min(kWritersPerRange, group.vehicle_count);
      for (uint64_t index = 0; index < writer_count; ++index) scope.spawn(append_to_trips(group, index, writer_count));
      scope.spawn(probe_range(group));
    }
    co_await runtime_.sleep_for(kLoadBeforeFault);
    const TimePoint fault_time = fault_time_.emplace(runtime_.get_time());
    result_["fault_unix_ms"] = runtime_.get_unix_time_ms();
    if (kill(options_.victim_pid, options_.signal_number) != 0) {
      co_return make_error(ErrorCode::kInvalidArgument, "cannot signal pid={}: {}", options_.victim_pid,
                           std::generic_category().message(errno));
    }
    ZS_CO_TRY(co_await wait_for_indexes(environment_, dataset_, options_, /*is_on_victim=*/false));
    result_["indexes_loaded_s"] = to_seconds(runtime_.get_time() - fault_time);
    co_await runtime_.sleep_until(fault_time + kMinLoadAfterFault);
    is_stopping_ = true;
    result_["appends_per_s"] = static_cast<double>(append_count_) / to_seconds(runtime_.get_time() - start_time);
    co_await scope.join_tasks();
    result_["all_ranges_served_s"] = to_seconds(recovery_duration_);
    result_["longest_read_wait_s"] = to_seconds(longest_read_wait_);
    result_["longest_append_wait_s"] = to_seconds(longest_append_wait_);
    co_return check_statistics(recorder_.take_statistics());
  }

  // Reads every chunk that has a record: all of a sampled trip, and the appended part of any other.
  Task<Result<void>> audit_trip(size_t vehicle) {
    const uint64_t range_index = ((vehicle * dataset_.range_count) + dataset_.trip_count - 1) / dataset_.trip_count;
    const bool is_sample = dataset_.get_first_vehicle(range_index) == vehicle;
    const uint64_t offset = is_sample ? 0 : dataset_.chunks_per_trip * dataset_.chunk_bytes;
    if (offset < trips_[vehicle].acknowledged_size) co_await client_.read_object(&trips_[vehicle], {.offset = offset});
    co_return {};
  }

  NodeEnvironment environment_;
  Runtime& runtime_ = environment_.runtime;
  const Dataset& dataset_;
  const TrialOptions& options_;
  const ContentPool pool_{dataset_.chunk_bytes, dataset_.chunk_bytes};
  Recorder recorder_{"append", 1s, nullptr};
  S3Client s3_;
  VerifyingClient client_{s3_, recorder_};
  // Fills the tails without forwarding, to finish before their age starts a checkpoint.
  S3Client victim_s3_;
  VerifyingClient victim_client_{victim_s3_, recorder_};
  std::vector<TrackedObject> trips_;  // By vehicle.
  std::vector<VehicleGroup> groups_;

  bool is_stopping_ = false;
  std::optional<TimePoint> fault_time_;
  uint64_t append_count_ = 0;
  Duration recovery_duration_{};
  Duration longest_read_wait_{};
  Duration longest_append_wait_{};
  nlohmann::ordered_json result_;
};

}  // namespace

Task<Result<nlohmann::ordered_json>> run_failover_trial(EventLoop& loop, NodeEnvironment environment,
                                                        Credentials credentials, Dataset dataset,
                                                        TrialOptions options) {
  ZS_CO_ASSIGN(const pb::ClusterStatus status,
               co_await wait_for_indexes(environment, dataset, options, /*is_on_victim=*/true));
  log_info("gateway={} has loaded range_count={}", options.victim_name, status.ranges_size());
  // Gateways hold a request during a failover, so a shorter timeout would only add retries.
  ClientOptions client{.credentials = std::move(credentials), .bucket = dataset.bucket, .attempt_timeout_s = 10};
  ClientOptions victim_client = client;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.role() != "gateway" || node.state() == "down") continue;
    auto& endpoints = (node.name() == options.victim_name ? victim_client : client).endpoints;
    ZS_CO_ASSIGN(endpoints.emplace_back(), parse_http_endpoint("http://" + node.endpoint()));
  }
  if (client.endpoints.empty()) co_return make_error(ErrorCode::kUnavailable, "no other gateway is running");
  FailoverTrial trial(loop, environment, client, victim_client, dataset, options);
  co_return co_await trial.run_trial();
}

}  // namespace zonestore::bench
