#include "bench/workloads/fleet.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <deque>
#include <map>

namespace zonestore::bench {
namespace {

// With lengths uniform between 1 and 2 base lengths, an open trip holds 7/9 of the base length on average.
constexpr double kMeanOpenLength = 7.0 / 9;
constexpr uint64_t kFullSizeBaseBytes = 1'000'000'000;
constexpr size_t kMaxDeletedObjectCount = 1000;

// Appends drive everything else: each acknowledged append starts its share of reads, small objects and deletes.
class FleetWorkload final : public Workload {
 public:
  FleetWorkload(WorkerContext& context, const FleetOptions& options)
      : context_(context),
        random_(context.random),
        options_(options),
        live_limit_bytes_(context.partition.get_share(options.live_bytes)),
        vehicles_(context.partition.get_share(options.open_trip_count)),
        fast_vehicle_count_(context.partition.get_share(scale_count(options.open_trip_count, options.fast_share))),
        idle_vehicles_(vehicles_.size()),
        retained_(options.deletion_pattern, static_cast<double>(live_limit_bytes_) * (1 - options.open_share),
                  random_) {}

  Task<> fill_store() override {
    is_filling_ = true;
    co_await write_until(live_limit_bytes_);
    is_filling_ = false;
  }

  Task<> warm_up() override {
    return write_until(written_bytes_ + scale_count(live_limit_bytes_, options_.warmup_multiple));
  }

  Task<> apply_load(Schedule schedule) override { return run_traffic(schedule, nullptr); }

  Task<> delete_burst(double share) override {
    const uint64_t limit_bytes = scale_count(live_bytes_, 1 - share);
    std::vector<ObjectPointer> objects;
    while (live_bytes_ > limit_bytes && !retained_.empty()) objects.push_back(take_expired_object());
    co_await context_.run_batch(objects.size(), [&](uint64_t index, auto) { return delete_object(objects[index]); });
  }

  Task<> audit_objects() override {
    std::vector<ObjectPointer> objects = get_live_objects();
    objects.insert(objects.end(), deleted_objects_.begin(), deleted_objects_.end());
    co_await context_.run_batch(objects.size(), [&](uint64_t index, auto) { return read_object(objects[index], {}); });

    std::map<std::string_view, std::vector<const TrackedObject*>> objects_by_prefix;
    for (const ObjectPointer& object : objects) objects_by_prefix[object->get_prefix()].push_back(object.get());
    auto next = objects_by_prefix.begin();
    co_await context_.run_batch(objects_by_prefix.size(),
                                [&](auto, auto) { return context_.client.list_objects((next++)->second); });
  }

  Task<> delete_objects() override {
    const std::vector<ObjectPointer> objects = get_live_objects();
    co_await context_.run_batch(objects.size(), [&](uint64_t index, auto) { return delete_object(objects[index]); });
  }

 private:
  struct Vehicle {
    ObjectPointer trip;  // Null between trips.
    uint64_t trip_end_bytes = 0;
    bool is_busy = false;
    Connection connection;
    std::unique_ptr<RequestSigner> signer;
  };

  static uint64_t scale_count(uint64_t count, double factor) {
    return static_cast<uint64_t>(std::llround(static_cast<double>(count) * factor));
  }

  Task<> write_until(uint64_t total_bytes) {
    return run_traffic({.concurrency = context_.closed_loop_concurrency},
                       [this, total_bytes](uint64_t) { return written_bytes_ >= total_bytes; });
  }

  Task<> run_traffic(Schedule schedule, WorkerContext::Predicate is_done) {
    secondary_slots_ = std::make_unique<Semaphore>(schedule.concurrency);
    schedule.concurrency = std::min(schedule.concurrency, vehicles_.size());
    co_await context_.run_operations(
        schedule, [this](uint64_t, TimePoint time) { return handle_arrival(time); }, std::move(is_done));
    co_await secondary_tasks_.join_tasks();
  }

  // Arrivals at disconnected vehicles accumulate, until a group reconnects and sends them back to back.
  Task<> handle_arrival(TimePoint scheduled_time) {
    if (!random_.draw_bernoulli(options_.backlog_share)) co_return co_await upload_chunks(1, scheduled_time);
    if (++backlog_count_ < options_.backlog_group_size * options_.backlog_chunk_count) co_return;
    backlog_count_ = 0;
    TaskScope group;
    for (uint64_t index = 0; index < options_.backlog_group_size; ++index) {
      group.spawn(upload_chunks(options_.backlog_chunk_count, scheduled_time, /*reconnects=*/true));
    }
    co_await group.join_tasks();
  }

  Task<> upload_chunks(uint64_t chunk_count, TimePoint scheduled_time, bool reconnects = false) {
    Semaphore::Permit permit = co_await idle_vehicles_.acquire();
    const size_t vehicle_index = draw_idle_vehicle();
    Vehicle& vehicle = vehicles_[vehicle_index];
    vehicle.is_busy = true;
    if (reconnects || (options_.has_vehicle_connections && !vehicle.connection.http))
      vehicle.connection =
          context_.s3.get_balancer().create_connection(vehicle.trip ? vehicle.trip->owner_index : std::nullopt);
    for (uint64_t index = 0; index < chunk_count; ++index) {
      if (!vehicle.trip) start_trip(vehicle_index);
      if (options_.has_vehicle_credentials && !vehicle.signer) {
        vehicle.signer = context_.s3.get_builder().create_append_signer(
            options_.key_pattern == KeyPattern::kVehicle ? std::string(vehicle.trip->get_prefix()) : "");
      }
      co_await append_chunk(&vehicle, {.scheduled_time = scheduled_time,
                                       .connection = vehicle.connection.http ? &vehicle.connection : nullptr,
                                       .signer = vehicle.signer.get()});
      scheduled_time = context_.runtime.get_time();
      // Deletes keep pace with a backlog. If they waited for its end, or for a slot behind the reads of other backlogs,
      // 1,000 vehicles with 100 chunks each would exceed the live bytes by 6.5 GB.
      while (chunk_count > 1 && has_excess_bytes()) secondary_tasks_.spawn(expire_next_object());
    }
    if (!options_.has_vehicle_connections) vehicle.connection = {};
    vehicle.is_busy = false;
    permit.reset();
    co_await start_secondary_requests(vehicle_index, chunk_count);
  }

  // The fast vehicles come first. An arrival at a busy vehicle goes to another one, because real vehicles append too
  // rarely to wait for their own previous append.
  size_t draw_idle_vehicle() {
    const double fast_weight = static_cast<double>(fast_vehicle_count_) * (options_.fast_factor - 1);
    const bool is_fast = random_.draw_bernoulli(fast_weight / (fast_weight + static_cast<double>(vehicles_.size())));
    size_t index = random_.draw_index(is_fast ? fast_vehicle_count_ : vehicles_.size());
    if (vehicles_[index].is_busy) index = random_.draw_index(vehicles_.size());
    while (vehicles_[index].is_busy) index = (index + 1) % vehicles_.size();
    return index;
  }

  void start_trip(size_t vehicle_index) {
    Vehicle& vehicle = vehicles_[vehicle_index];
    const bool is_first_trip = vehicle.trip_end_bytes == 0;
    vehicle.trip = create_object(vehicle_index, true);
    const bool is_full_size =
        (vehicle_index * context_.partition.count) + context_.partition.index < options_.full_size_trip_count &&
        2 * kFullSizeBaseBytes <= scale_count(live_limit_bytes_, options_.open_share);
    const uint64_t base_bytes =
        is_full_size ? kFullSizeBaseBytes
                     : scale_count(live_limit_bytes_ / vehicles_.size(), options_.open_share / kMeanOpenLength);
    // First trips start partly driven, so that they do not all close at the same time.
    const double draw = random_.draw_uniform();
    vehicle.trip_end_bytes = 1 + scale_count(base_bytes, is_first_trip && !is_full_size ? 2 * draw : 1 + draw);
  }

  Task<> append_chunk(Vehicle* vehicle, Request request) {
    request.is_final = vehicle->trip->acknowledged_size + options_.chunk_bytes >= vehicle->trip_end_bytes;
    count_written_bytes(options_.chunk_bytes);
    const bool is_acknowledged = co_await context_.client.append_chunk(
        vehicle->trip.get(), request, random_.draw_bernoulli(options_.duplicate_share));
    if (request.is_final || !is_acknowledged) retained_.add_object(std::move(vehicle->trip), written_bytes_);
  }

  // Waiting for a slot holds back further appends, so the ratios hold at saturation too.
  Task<> start_secondary_requests(size_t vehicle_index, uint64_t append_count) {
    std::vector<Task<>> requests;
    for (uint64_t index = 0; index < append_count; ++index) {
      for (uint64_t count = random_.draw_count(options_.put_ratio); count > 0; --count) {
        requests.push_back(put_object(create_object(vehicle_index, false)));
      }
      if (is_filling_) continue;
      add_trip_reads(vehicles_[vehicle_index].trip, requests);
      add_small_reads(vehicles_[vehicle_index].trip, requests);
    }
    while (has_excess_bytes()) requests.push_back(expire_next_object());
    for (Task<>& request : requests) {
      secondary_tasks_.spawn(run_with_permit(std::move(request), co_await secondary_slots_->acquire()));
    }
  }

  static Task<> run_with_permit(Task<> task, Semaphore::Permit permit) {
    co_await task;
    permit.reset();
  }

  void add_trip_reads(const ObjectPointer& open_trip, std::vector<Task<>>& requests) {
    read_credit_bytes_ += options_.read_ratio * static_cast<double>(options_.chunk_bytes);
    while (read_credit_bytes_ > 0) {
      const double draw = random_.draw_uniform();
      const bool is_tail = open_trip && (draw < options_.tail_read_share || retained_.get_trips().empty());
      const ObjectPointer trip = is_tail ? open_trip : draw_popular_object(retained_.get_trips());
      if (!trip || trip->acknowledged_size == 0) return;
      const uint64_t size = trip->acknowledged_size;
      uint64_t length = 1 + random_.draw_index(std::min(size, options_.partial_read_bytes));
      Request request;
      if (is_tail) {
        request = {.operation = "tail_read", .offset = size - length};
      } else if (draw >= 1 - options_.range_read_share) {
        request = {.operation = "range_read", .offset = random_.draw_index(size - length + 1), .length = length};
      } else {
        length = size;
      }
      read_credit_bytes_ -= static_cast<double>(length);
      add_read(trip, request, requests);
    }
  }

  void add_small_reads(const ObjectPointer& open_trip, std::vector<Task<>>& requests) {
    for (uint64_t count = random_.draw_count(options_.get_ratio); count > 0; --count) {
      add_read(draw_small_or_deleted_object(), {}, requests);
    }
    for (uint64_t count = random_.draw_count(options_.head_ratio); count > 0; --count) {
      add_read(open_trip && random_.draw_bernoulli(0.5) ? open_trip : draw_small_or_deleted_object(),
               {.method = Method::kHead}, requests);
    }
    for (uint64_t count = random_.draw_count(options_.list_ratio); count > 0 && open_trip; --count) {
      requests.push_back(list_vehicle(open_trip));
    }
  }

  void add_read(const ObjectPointer& object, Request request, std::vector<Task<>>& requests) {
    request.scheduled_time = context_.runtime.get_time();
    if (object) requests.push_back(read_object(object, request));
  }

  ObjectPointer draw_popular_object(const std::vector<ObjectPointer>& objects) {
    return objects.empty() ? nullptr : objects[random_.draw_zipf_index(objects.size(), options_.zipf_exponent)];
  }

  ObjectPointer draw_small_or_deleted_object() {
    constexpr double kDeletedShare = 0.25;
    if (deleted_objects_.empty() || !random_.draw_bernoulli(kDeletedShare)) {
      return draw_popular_object(retained_.get_small_objects());
    }
    return deleted_objects_[random_.draw_zipf_index(deleted_objects_.size(), options_.zipf_exponent)];
  }

  ObjectPointer create_object(size_t vehicle_index, bool is_trip) {
    const uint64_t size_spread = options_.max_object_bytes - options_.min_object_bytes + 1;
    auto object = std::make_shared<RetainedObject>();
    object->is_trip = is_trip;
    object->content = {
        .id = derive_id(context_.seed, ++object_count_),
        .block_bytes = is_trip ? options_.chunk_bytes : options_.min_object_bytes + random_.draw_index(size_spread)};
    object->key = fmt::format("{}vehicle-{:016x}/{}-{:010}", format_time_prefix(),
                              derive_id(~context_.seed, vehicle_index), is_trip ? "trip" : "event", object_count_);
    return object;
  }

  std::string format_time_prefix() const {
    if (options_.key_pattern == KeyPattern::kVehicle) return "";
    if (options_.key_pattern == KeyPattern::kAscending) return fmt::format("{}/", context_.runtime.get_unix_time_ms());
    // As in production, ingest replaces the live bytes in four days.
    const auto day = static_cast<int64_t>(4 * written_bytes_ / live_limit_bytes_);
    return absl::FormatCivilTime(absl::CivilDay(2030) + day) + "/";
  }

  void count_written_bytes(uint64_t bytes) {
    written_bytes_ += bytes;
    live_bytes_ += bytes;
  }

  bool has_excess_bytes() const { return live_bytes_ > live_limit_bytes_ && !retained_.empty(); }

  ObjectPointer take_expired_object() {
    ObjectPointer object = retained_.take_next_object();
    live_bytes_ -= object->sent_size;
    return object;
  }

  Task<> expire_next_object() {
    const ObjectPointer object = take_expired_object();
    if (object->is_trip || !random_.draw_bernoulli(options_.overwrite_share)) return delete_object(object);
    return overwrite_object(object);
  }

  Task<> overwrite_object(ObjectPointer object) {
    const ObjectPointer replacement = create_object(0, false);
    replacement->key = object->key;
    replacement->is_indeterminate = std::exchange(object->is_indeterminate, true) || object->has_abandoned_attempt;
    co_await put_object(replacement);
    replacement->is_indeterminate |= replacement->acknowledged_size == 0;
  }

  Task<> put_object(ObjectPointer object) {
    count_written_bytes(object->content.block_bytes);
    co_await context_.client.put_object(object.get());
    retained_.add_object(std::move(object), written_bytes_);
  }

  Task<> delete_object(ObjectPointer object) {
    co_await context_.client.delete_object(object.get());
    deleted_objects_.push_front(std::move(object));
    if (deleted_objects_.size() > kMaxDeletedObjectCount) deleted_objects_.pop_back();
  }

  Task<> read_object(ObjectPointer object, Request request) {
    co_await context_.client.read_object(object.get(), request);
  }

  Task<> list_vehicle(ObjectPointer open_trip) {
    const TrackedObject* const trip = open_trip.get();
    co_await context_.client.list_objects({&trip, 1});
  }

  std::vector<ObjectPointer> get_live_objects() const {
    std::vector<ObjectPointer> objects = retained_.get_trips();
    objects.insert(objects.end(), retained_.get_small_objects().begin(), retained_.get_small_objects().end());
    for (const Vehicle& vehicle : vehicles_) {
      if (vehicle.trip) objects.push_back(vehicle.trip);
    }
    return objects;
  }

  WorkerContext& context_;
  Random& random_;
  const FleetOptions options_;
  const uint64_t live_limit_bytes_;
  std::vector<Vehicle> vehicles_;
  const uint64_t fast_vehicle_count_;
  Semaphore idle_vehicles_;
  RetentionQueue retained_;
  std::deque<ObjectPointer> deleted_objects_;  // Newest first.
  uint64_t written_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t object_count_ = 0;
  uint64_t backlog_count_ = 0;
  double read_credit_bytes_ = 0;
  bool is_filling_ = false;
  std::unique_ptr<Semaphore> secondary_slots_;
  TaskScope secondary_tasks_;
};

// Small clusters get fewer open trips, so that a trip still has about 16 chunks or more.
uint64_t derive_open_trip_count(const FleetOptions& options) {
  return std::clamp<uint64_t>(options.live_bytes / options.chunk_bytes / 48, 16, 1024);
}

}  // namespace

Result<WorkloadDefinition> define_fleet_workload(FleetOptions options) {
  if (options.is_appends_only) {
    options.read_ratio = options.put_ratio = options.get_ratio = options.head_ratio = options.list_ratio = 0;
    options.duplicate_share = options.backlog_share = 0;
  }
  if (options.open_trip_count == 0) options.open_trip_count = derive_open_trip_count(options);
  if (options.live_bytes / options.chunk_bytes < 2 * options.open_trip_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "live_bytes={} is less than two chunks of chunk_bytes={} for each of open_trip_count={}",
                      options.live_bytes, options.chunk_bytes, options.open_trip_count);
  }
  if (options.min_object_bytes > options.max_object_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "min_object_bytes={} exceeds max_object_bytes={}",
                      options.min_object_bytes, options.max_object_bytes);
  }
  return WorkloadDefinition{
      .name = "fleet",
      .primary_operation = "append",
      .common_block_bytes = options.chunk_bytes,
      .max_block_bytes = options.max_object_bytes,
      .max_partition_count = options.open_trip_count,
      .has_warmup = options.warmup_multiple > 0,
      .derived_options = {{"live-bytes", options.live_bytes}, {"open-trips", options.open_trip_count}},
      .create_workload = [options](auto& context) { return std::make_unique<FleetWorkload>(context, options); }};
}

}  // namespace zonestore::bench
