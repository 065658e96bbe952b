#pragma once

#include <memory>
#include <string>
#include <vector>

#include "http/client.h"
#include "runtime/task_scope.h"

namespace zonestore {

// A healthy etcd answers within a few milliseconds. At this latency, the calls of one failover take about 2 s.
inline constexpr Duration kMaxPromptEtcdLatency = 250ms;

struct EtcdClientOptions {
  std::vector<std::string> endpoints;  // http://HOST:PORT or https://HOST:PORT, one per member.
  std::shared_ptr<TlsContext> tls;     // Required for https endpoints.
  Duration attempt_timeout = 1s;       // After it, a call also tries the next member.
  Duration call_timeout = 5s;
};

struct EtcdCall {
  std::string path;
  std::string body;
  bool is_repeatable = true;  // It may be sent again after an attempt with an unknown outcome.
  bool is_expensive = false;  // It may occupy a healthy member for seconds, so only an error starts another attempt.
};

struct EtcdReply {
  std::string body;
  bool follows_unknown_outcome = false;  // Another attempt of the same call may have been applied.
};

// Sends requests to the JSON gateway of etcd. It uses one member until that member fails or another one is faster.
// Before it uses one, it asks all for their cluster id: a member that was reinstalled may form a cluster of its own.
class EtcdClient {
 public:
  // Does not connect. Errors: kInvalidArgument.
  static Result<std::unique_ptr<EtcdClient>> create(EventLoop& loop, EtcdClientOptions options);

  // Errors: kUnavailable if no member has applied the call, and otherwise kUnknownOutcome.
  Task<Result<EtcdReply>> call_any_member(EtcdCall call);
  // One attempt, which does not verify the member. An empty `body` makes it a GET.
  Task<Result<std::string>> call_member(size_t member_index, std::string path, std::string body, Duration timeout);
  // A linearizable read. It adds nothing to the Raft log, but waits for the member, the leader and a majority, each of
  // which handles it only between two syncs of its log.
  Task<Result<std::string>> probe_member(size_t member_index, Duration timeout);

  const std::vector<std::string>& get_endpoints() const { return options_.endpoints; }
  size_t get_current_member_index() const { return current_member_index_; }

 private:
  struct Member {
    HttpClientOptions client_options;
    std::vector<std::unique_ptr<HttpClient>> idle_clients;
    bool is_verified = false;  // By verify_member(), since its last failure.
  };
  struct CallState;

  static constexpr uint64_t kMaxConcurrentCalls = 64;

  EtcdClient(EventLoop& loop, EtcdClientOptions options) : loop_(loop), options_(std::move(options)) {}

  Duration get_attempt_timeout(const EtcdCall& call) const;
  Task<> run_attempt(CallState& state, size_t member_index, size_t attempt_number);
  Task<> wait_for_attempt(CallState& state, size_t attempt_number, TimePoint deadline);
  void record_failure(size_t member_index);
  Task<> select_fastest_member();
  Task<Result<void>> verify_member(size_t member_index, Duration timeout);
  Task<Result<std::string>> send_request(size_t member_index, std::string path, std::string body);

  EventLoop& loop_;
  EtcdClientOptions options_;
  std::vector<Member> members_;
  size_t current_member_index_ = 0;
  Duration last_latency_{};  // Of the last successful attempt.
  Semaphore call_slots_{kMaxConcurrentCalls};
  TaskScope selection_scope_;
};

}  // namespace zonestore
