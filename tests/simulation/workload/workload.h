#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "simulation/workload/client.h"

namespace zonestore::simulation {

inline constexpr const char* kMainBucket = "fleet";
// Created and deleted while clients write to it.
inline constexpr const char* kTemporaryBucket = "temporary";

enum class Action : uint8_t { kAppend, kPut, kGet, kHead, kDelete, kList, kSetTags, kMultipart, kBucket };
inline constexpr size_t kActionCount = 9;

struct WorkloadConfig {
  size_t client_count = 4;
  size_t key_count = 8;
  size_t key_padding_size = 0;
  uint64_t max_body_size = 65536;
  // Bodies are tiny once this many bytes were written, which bounds the CPU time.
  uint64_t write_budget_bytes = uint64_t{8} << 20;
  Duration mean_think_time = 200ms;
  std::vector<Action> actions = {Action::kAppend, Action::kGet};  // Drawn uniformly; repetitions are weights.
  bool has_expiry = false;
  double misbehavior_probability = 0;  // Of a disconnect, a slow transfer or a bad digest.
};

WorkloadConfig draw_workload_config(Random& random, Duration duration);
// Returns bytes that differ from those of every other `id`.
Buffer make_body(uint64_t id, size_t size);

// Concurrent clients that send random requests for a few keys, some of them much more often than others.
class Workload {
 public:
  Workload(SimulatedCluster& cluster, Client& client, WorkloadConfig config);

  // Ends once `duration` has passed and every request has ended.
  Task<> run_clients(Duration duration);
  // Wakes the idle clients, so that a fault finds requests in flight. Call it in the client process.
  void start_burst() { burst_started_.notify_all(); }
  const std::vector<ObjectName>& get_names() const { return names_; }
  ObjectName add_key();

 private:
  Task<> run_client(TimePoint deadline);
  Task<> run_action(Action action, ObjectName name);
  Task<> send_request(ObjectName name, Request request);
  Task<> put_or_copy(ObjectName name, Request request);
  Task<> append_with_retries(ObjectName name);
  Task<> read_object(ObjectName name);
  Task<> list_pages(ObjectName name);
  Task<> upload_multipart(ObjectName name);
  Task<> use_temporary_bucket();

  Request draw_request(RequestKind kind, const ObjectName& name);
  Buffer draw_body();
  Tags draw_tags();
  CallOptions draw_call_options();
  // The latest response of any client, from which offsets and ETags are taken.
  Observation& get_last_observation(const ObjectName& name) { return last_observations_[make_history_key(name)]; }
  void store_observation(const ObjectName& name, const Response& response);

  Process& process_;
  Random& random_;
  Client& client_;
  WorkloadConfig config_;
  std::vector<ObjectName> names_;
  std::map<std::string, Observation> last_observations_;
  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  Semaphore read_slots_{12};
  Semaphore write_slots_{12};
  std::deque<Semaphore> key_slots_;
  Condition burst_started_;
};

}  // namespace zonestore::simulation
