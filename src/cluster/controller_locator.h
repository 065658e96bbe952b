#pragma once

#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "protocol/controller_methods.h"
#include "rpc/rpc.h"

namespace zonestore {

class ThreadGroup;

// Finds the active controller by trying each registered controller in turn. It caches their addresses, so that the
// loss of a controller does not send every node to etcd.
class ControllerLocator {
 public:
  // The threads of the optional `group` share the addresses.
  explicit ControllerLocator(NodeEnvironment environment, ThreadGroup* group = nullptr)
      : environment_(environment), group_(group) {}

  // Sends `request` to one controller. After an error without kAwaitsReportsDetail, the next call tries another one.
  template <typename Request, typename Response>
  Task<Result<Response>> call_controller(RpcMethod<Request, Response> method, Request request, Duration timeout) {
    ZS_CO_ASSIGN(const std::string address, co_await find_controller());
    auto reply = co_await call_rpc(environment_.transport, address, method, request, timeout);
    if (!reply) {
      const bool awaits_reports =
          has_error(reply, ErrorCode::kInvalidArgument) && reply.error().detail == kAwaitsReportsDetail;
      if (!awaits_reports) record_failure(address);
      co_return std::unexpected(add_cause(address, std::move(reply).error()));
    }
    set_active_controller(address);
    co_return std::move(reply->message);
  }

  void set_active_controller(const std::string& address);
  const std::string& get_active_controller() const { return current_address_; }
  // Lengthens the delay that follows a failure of every controller by up to `extension`.
  void set_retry_delay_extension(Duration extension) { retry_delay_extension_ = extension; }

 private:
  // Returns the address to try next, after a short delay if every controller has just failed. Errors: kUnavailable.
  Task<Result<std::string>> find_controller();
  Duration draw_retry_delay();
  void record_failure(const std::string& address);
  // The refusal of a standby says nothing about the cause, so this adds the last other error to it.
  Error add_cause(const std::string& address, Error error);
  bool try_start_load();
  Task<> load_addresses();

  NodeEnvironment environment_;
  ThreadGroup* group_;
  std::vector<std::string> addresses_;
  std::string current_address_;
  std::string load_error_ = "etcd has not answered";
  std::string last_cause_;
  size_t next_index_ = 0;
  size_t failure_count_ = 0;
  int64_t failed_round_count_ = 0;
  Duration retry_delay_extension_{};
  TimePoint next_load_time_;
  Condition changed_;
  TaskScope scope_;
};

}  // namespace zonestore
