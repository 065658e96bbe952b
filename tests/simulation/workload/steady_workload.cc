#include "simulation/workload/steady_workload.h"

#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kPrefixCount = 10;  // As in Workload.
constexpr uint64_t kFillObjectSize = 48 << 10;
constexpr uint64_t kSmallObjectSize = 100;
constexpr uint64_t kMaxTripChunkCount = 8;
constexpr uint64_t kMaxTripSize = 2 << 20;
constexpr uint64_t kMaxReadSize = 128 << 10;

}  // namespace

SteadyWorkload::SteadyWorkload(SimulatedCluster& cluster, Client& client, RetryingClient& retrying_client,
                               const SteadyWorkloadConfig& config)
    : process_(cluster.get_client_process()),
      random_(cluster.get_simulator().get_random()),
      client_(client),
      retrying_client_(retrying_client),
      config_(config) {
  while (vehicles_.size() < config_.vehicle_count)
    vehicles_.push_back({fmt::format("v{}/vehicle{}/", random_.draw_integer(0, kPrefixCount - 1), vehicles_.size())});
}

Task<> SteadyWorkload::fill_cluster(uint64_t fill_bytes) {
  while (old_keys_.size() < kPrefixCount) {
    old_keys_.push_back(fmt::format("v{}/old", old_keys_.size()));
    co_await put_object(old_keys_.back(), random_.draw_log_uniform(kSmallObjectSize, kMaxReadSize));
  }
  while (fill_keys_.size() < fill_bytes / kFillObjectSize) {
    fill_keys_.push_back(fmt::format("v{}/fill{}", fill_keys_.size() % kPrefixCount, fill_keys_.size()));
    co_await put_object(fill_keys_.back(), kFillObjectSize);
  }
}

Task<> SteadyWorkload::fill_until_refusal() {
  std::vector<std::string> keys;
  for (bool is_accepted = true; is_accepted;) {
    const uint64_t id = client_.allocate_id();
    keys.push_back(fmt::format("v{}/filler{}", id % kPrefixCount, id));
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kFillObjectSize)};
    is_accepted = (co_await client_.execute_request({kMainBucket, keys.back()}, request)).is_definite();
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index % 4 == 0) {
      co_await write_object("DELETE", keys[index], {.kind = RequestKind::kDelete});
    } else {
      fill_keys_.push_back(keys[index]);
    }
  }
}

Task<> SteadyWorkload::run_clients() {
  TaskScope scope;
  const auto start_client = [&](Duration mean_interval, std::function<Task<>()> send) {
    if (mean_interval > 0s) scope.spawn(repeat_request(mean_interval, std::move(send)));
  };
  for (Vehicle& vehicle : vehicles_) {
    start_client(config_.append_interval, [&] { return append_chunk(vehicle); });
    start_client(config_.small_write_interval, [&] {
      return put_object(fmt::format("{}small{}", vehicle.prefix, client_.allocate_id()), kSmallObjectSize);
    });
    start_client(2 * config_.read_interval,
                 [&] { return read_key(vehicle.get_trip_key(), RequestClass::kRecentRead); });
  }
  start_client(config_.read_interval,
               [&] { return read_key(random_.draw_element(old_keys_), RequestClass::kOldRead); });
  start_client(config_.unchecked_read_interval, [&] { return read_at_any_gateway(); });
  if (!fill_keys_.empty())
    start_client(config_.overwrite_interval,
                 [&] { return put_object(random_.draw_element(fill_keys_), kFillObjectSize); });
  co_await scope.join_tasks();
  co_await retrying_client_.wait_for_attempts();
}

Task<> SteadyWorkload::repeat_request(Duration mean_interval, std::function<Task<>()> send) {
  while (!is_stopped_) {
    co_await send();
    co_await process_.sleep_for(Duration(random_.draw_integer(0, 2 * mean_interval.count())));
  }
}

Task<Outcome> SteadyWorkload::write_object(std::string_view operation, std::string key, Request request) {
  return retrying_client_.execute_request(
      {operation, key, RequestClass::kWrite}, [this, key, request = std::move(request)](CallOptions options) {
        Request attempt = request;
        if (attempt.kind != RequestKind::kDelete && attempt.append_offset == 0)
          attempt.writer_id = client_.allocate_id();
        return client_.execute_request({kMainBucket, key}, std::move(attempt), options);
      });
}

Task<> SteadyWorkload::put_object(std::string key, uint64_t size) {
  co_await write_object("PUT", std::move(key),
                        {.kind = RequestKind::kPut, .body = make_body(client_.allocate_id(), size)});
}

Task<> SteadyWorkload::append_chunk(Vehicle& vehicle) {
  const Outcome outcome = co_await write_object("APPEND", vehicle.get_trip_key(),
                                                {.kind = RequestKind::kAppend,
                                                 .body = make_body(client_.allocate_id(), config_.chunk_size),
                                                 .append_offset = vehicle.trip_size});
  vehicle.trip_size += config_.chunk_size;
  const uint64_t max_size = std::min(kMaxTripSize, kMaxTripChunkCount * config_.chunk_size);
  if (outcome == Outcome::kSucceeded && vehicle.trip_size < max_size) co_return;
  if (!is_stopped_) co_await write_object("DELETE", vehicle.get_trip_key(), {.kind = RequestKind::kDelete});
  ++vehicle.trip_index;
  vehicle.trip_size = 0;
}

// An owner that has lost its range must not answer with the old size of a trip.
Task<> SteadyWorkload::read_at_any_gateway() {
  std::string key =
      vehicles_.empty() ? random_.draw_element(old_keys_) : random_.draw_element(vehicles_).get_trip_key();
  co_await client_.execute_request({kMainBucket, std::move(key)}, {}, {.timeout = 2s});
}

// Sends a GET, a HEAD, or a LIST whose prefix is the key.
Task<> SteadyWorkload::read_key(std::string key, RequestClass request_class) {
  const std::string_view operation = random_.draw_value({"GET", "GET", "HEAD", "LIST"});
  const ObjectName name{kMainBucket, key};
  co_await retrying_client_.execute_request(
      {operation, key, request_class}, [this, operation, name](CallOptions options) -> Task<Response> {
        if (operation == "GET") co_return co_await client_.get_object(name, {.end_offset = kMaxReadSize}, options);
        if (operation == "HEAD") co_return co_await client_.execute_request(name, {}, options);
        const Result<ListPage> page =
            co_await client_.list_objects({.bucket = name.bucket, .prefix = name.key}, options);
        co_return page ? Response{.outcome = Outcome::kSucceeded} : Response{.error = page.error()};
      });
}

}  // namespace zonestore::simulation
