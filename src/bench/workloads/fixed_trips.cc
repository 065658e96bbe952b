#include "bench/workloads/fixed_trips.h"

#include <algorithm>
#include <deque>

namespace zonestore::bench {
namespace {

class FixedTripWorkload : public Workload {
 public:
  Task<> audit_objects() override {
    return context_.run_batch(trips_.size(),
                              [this](uint64_t index, auto) { return context_.client.read_object(&trips_[index]); });
  }

  Task<> delete_objects() override {
    return context_.run_batch(trips_.size(),
                              [this](uint64_t index, auto) { return context_.client.delete_object(&trips_[index]); });
  }

 protected:
  FixedTripWorkload(WorkerContext& context, uint64_t trip_count, uint64_t chunk_bytes) : context_(context) {
    for (uint64_t index = 0; index < trip_count; ++index) {
      const uint64_t id = derive_id(context.seed, index);
      trips_.push_back({.key = fmt::format("vehicle-{:016x}/trip", id),
                        .content = {.id = id, .block_bytes = chunk_bytes},
                        .is_trip = true});
    }
  }

  // Writes whole chunks, at least `min_bytes` of them, with one PUT.
  Task<> put_trip(TrackedObject& trip, uint64_t min_bytes) {
    const uint64_t chunk_bytes = trip.content.block_bytes;
    return context_.client.put_object(&trip, {.length = (min_bytes + chunk_bytes - 1) / chunk_bytes * chunk_bytes});
  }

  WorkerContext& context_;
  std::vector<TrackedObject> trips_;
};

class TripReadWorkload final : public FixedTripWorkload {
 public:
  TripReadWorkload(WorkerContext& context, const TripReadOptions& options)
      : FixedTripWorkload(context, context.partition.get_share(options.trip_count), options.chunk_bytes),
        options_(options) {}

  Task<> fill_store() override {
    TaskScope uploads;
    for (TrackedObject& trip : trips_) {
      uploads.spawn(options_.upload_with_put ? put_trip(trip, options_.trip_bytes) : append_trip(&trip));
    }
    co_await uploads.join_tasks();
  }

  Task<> apply_load(Schedule schedule) override {
    return context_.run_operations(schedule, [this](uint64_t index, TimePoint time) {
      return context_.client.read_object(&trips_[index % trips_.size()], {.scheduled_time = time});
    });
  }

 private:
  Task<> append_trip(TrackedObject* trip) {
    while (trip->acknowledged_size < options_.trip_bytes && !context_.is_interrupted) {
      if (!co_await context_.client.append_chunk(trip)) break;
    }
  }

  const TripReadOptions options_;
};

// After the vehicles' trips come two more: one that stalled readers request, and one that slow senders overwrite.
class VehicleWorkload final : public FixedTripWorkload {
 public:
  VehicleWorkload(WorkerContext& context, const VehicleOptions& options)
      : FixedTripWorkload(context, context.partition.get_share(options.vehicle_count) + 2, options.chunk_bytes),
        options_(options) {
    for (size_t index = 0; index < trips_.size() - 2; ++index) {
      idle_vehicles_.emplace_back(&trips_[index], context.s3.get_balancer().create_connection(
                                                      index % context_.s3.get_balancer().get_configured_count()));
    }
  }

  Task<> fill_store() override {
    co_await put_trip(get_stalled_trip(), options_.stalled_read_bytes);
    co_await put_trip(trips_.back(), options_.chunk_bytes);
    context_.closed_loop_concurrency = std::min(context_.closed_loop_concurrency, idle_vehicles_.size());
    co_await context_.run_batch(idle_vehicles_.size(), [this](auto, TimePoint time) { return append_chunk(time); });
  }

  Task<> apply_load(Schedule schedule) override {
    TaskScope slow_clients;
    for (uint64_t count = context_.partition.get_share(options_.stalled_reader_count); count > 0; --count) {
      slow_clients.spawn(repeat_request(&VehicleWorkload::stall_read));
    }
    for (uint64_t count = context_.partition.get_share(options_.slow_sender_count); count > 0; --count) {
      slow_clients.spawn(repeat_request(&VehicleWorkload::send_slowly));
    }
    schedule.concurrency = std::min(schedule.concurrency, idle_vehicles_.size());
    co_await context_.run_operations(schedule, [this](auto, TimePoint time) { return append_chunk(time); });
  }

 private:
  struct Vehicle {
    TrackedObject* trip = nullptr;
    Connection connection;
  };

  TrackedObject& get_stalled_trip() { return trips_[trips_.size() - 2]; }

  Task<> append_chunk(TimePoint scheduled_time) {
    Vehicle vehicle = std::move(idle_vehicles_.front());
    idle_vehicles_.pop_front();
    co_await context_.client.append_chunk(vehicle.trip,
                                          {.scheduled_time = scheduled_time, .connection = &vehicle.connection});
    idle_vehicles_.push_back(std::move(vehicle));
  }

  // The store may disconnect a slow client, so errors are expected.
  Task<> repeat_request(Task<Result<void>> (VehicleWorkload::*send_request)(Connection)) {
    while (true) {
      co_await context_.runtime.sleep_for(from_seconds(context_.random.draw_uniform()));
      std::ignore = co_await (this->*send_request)(context_.s3.get_balancer().create_connection());
    }
  }

  Task<Result<void>> stall_read(Connection connection) {
    constexpr Duration kStallDuration = 60s;
    ZS_CO_TRY(co_await connection.http->start_request(
        context_.s3.get_builder().build_request({.key = get_stalled_trip().key}, connection.address), 0));
    ZS_CO_TRY(co_await connection.http->read_response_head());
    co_await context_.runtime.sleep_for(kStallDuration);
    co_return {};
  }

  // Overwrites an object with the bytes that it has, so the outcome changes no expectation.
  Task<Result<void>> send_slowly(Connection connection) {
    const TrackedObject& object = trips_.back();
    HttpClientRequest request = context_.s3.get_builder().build_request(
        {.method = Method::kPut, .key = object.key, .content = object.content, .length = options_.chunk_bytes},
        connection.address);
    BufferChain body = std::exchange(request.body, {});
    ZS_CO_TRY(co_await connection.http->start_request(std::move(request), body.size()));
    while (!body.empty()) {
      co_await context_.runtime.sleep_for(1s);
      const size_t length = std::min(body.size(), options_.slow_bytes_per_second);
      ZS_CO_TRY(co_await connection.http->write_body(body.take_prefix(length)));
    }
    ZS_CO_TRY(co_await connection.http->read_response_head());
    co_return {};
  }

  const VehicleOptions options_;
  std::deque<Vehicle> idle_vehicles_;
};

}  // namespace

WorkloadDefinition define_trip_read_workload(const TripReadOptions& options) {
  return {.name = "trip-read",
          .primary_operation = "trip_read",
          .common_block_bytes = options.chunk_bytes,
          .max_partition_count = options.trip_count,
          .create_workload = [options](auto& context) { return std::make_unique<TripReadWorkload>(context, options); }};
}

WorkloadDefinition define_vehicle_workload(const VehicleOptions& options) {
  return {.name = "vehicles",
          .primary_operation = "append",
          .common_block_bytes = options.chunk_bytes,
          .max_partition_count = options.vehicle_count,
          .create_workload = [options](auto& context) { return std::make_unique<VehicleWorkload>(context, options); }};
}

}  // namespace zonestore::bench
