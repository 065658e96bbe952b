#pragma once

#include <string>
#include <vector>

#include "simulation/workload/retrying_client.h"

namespace zonestore::simulation {

// An interval of 0 disables its clients.
struct SteadyWorkloadConfig {
  // Each vehicle appends to a trip, deletes it after a few chunks, and starts the next.
  size_t vehicle_count = 1;
  uint64_t chunk_size = 64 << 10;
  Duration append_interval = 500ms;
  Duration small_write_interval{};  // PUTs of 100 bytes to new keys next to the trips.
  Duration overwrite_interval{};    // Of the objects of fill_cluster(), which makes GC copy.
  Duration read_interval = 500ms;
  // Of single reads at any gateway, which need not succeed. They use the links of the faulty gateways too.
  Duration unchecked_read_interval = 250ms;
};

// Clients that keep sending the same kinds of request through a RetryingClient, so that a request which cannot be
// served is noticed. Except for fill_cluster(), the live data stays below 2 MiB per vehicle. Its tasks run in the
// client process.
class SteadyWorkload {
 public:
  SteadyWorkload(SimulatedCluster& cluster, Client& client, RetryingClient& retrying_client,
                 const SteadyWorkloadConfig& config);

  // Writes objects all over the key space that are then only read, and `fill_bytes` of objects to overwrite.
  Task<> fill_cluster(uint64_t fill_bytes);
  // Adds objects to overwrite until the cluster refuses one, and then deletes a quarter of those.
  Task<> fill_until_refusal();
  // Ends after stop_clients(), once every attempt has ended.
  Task<> run_clients();
  void stop_clients() { is_stopped_ = true; }

 private:
  struct Vehicle {
    std::string prefix;
    uint64_t trip_index = 0;
    uint64_t trip_size = 0;

    std::string get_trip_key() const { return fmt::format("{}trip{}", prefix, trip_index); }
  };

  Task<> repeat_request(Duration mean_interval, std::function<Task<>()> send);
  Task<Outcome> write_object(std::string_view operation, std::string key, Request request);
  Task<> put_object(std::string key, uint64_t size);
  Task<> append_chunk(Vehicle& vehicle);
  Task<> read_at_any_gateway();
  Task<> read_key(std::string key, RequestClass request_class);

  Process& process_;
  Random& random_;
  Client& client_;
  RetryingClient& retrying_client_;
  SteadyWorkloadConfig config_;
  std::vector<Vehicle> vehicles_;
  std::vector<std::string> old_keys_;
  std::vector<std::string> fill_keys_;
  bool is_stopped_ = false;
};

}  // namespace zonestore::simulation
