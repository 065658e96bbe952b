#pragma once

#include <functional>

#include "cluster/controller_locator.h"
#include "cluster/node_environment.h"
#include "cluster/thread_group.h"
#include "protocol/controller_methods.h"

namespace zonestore {

// Decides when a target or gateway thread sends its heartbeat. Membership supplies the contents.
//
// The threads of a gateway send theirs together, in rounds. The first thread whose heartbeat is due collects those of
// the others, and passes the reply on. A stuck thread is thus missing from the heartbeat and loses its ranges,
// whichever it is.
class HeartbeatSender {
 public:
  struct Callbacks {
    std::function<pb::HeartbeatRequest(bool includes_report)> make_heartbeat;
    std::function<void(const Result<pb::HeartbeatResponse>&)> apply_response;
  };

  // `group` is optional.
  HeartbeatSender(NodeEnvironment environment, ControllerLocator& locator, ThreadGroup* group, uint32_t thread_index,
                  Callbacks callbacks);

  void register_handlers(RpcDispatcher& dispatcher);
  // Until this call, each thread sends by itself. Requires: every thread has joined the group.
  void enable_rounds();
  void start_heartbeats() { scope_.spawn(supervise_heartbeats()); }
  bool is_running() const { return !scope_.empty(); }

  // Sends a heartbeat with a report within milliseconds.
  void request_report();
  // For events that many nodes observe at once. In a large cluster it delays the heartbeat and limits its rate.
  void schedule_early_heartbeat(Duration max_delay, Duration min_interval);
  // Returns whether the last heartbeat that this thread has sent is still unanswered.
  bool awaits_response() const { return awaits_response_; }
  // The part of the interval that is due to the cluster's size.
  Duration get_interval_extension() const { return interval_extension_; }
  // Notified after each successful response.
  Condition& get_response_condition() { return response_received_; }
  // Calls kUpdateMap on the other threads of the rounds.
  void notify_threads(const pb::UpdateMapRequest& request);

 private:
  bool has_rounds() const { return thread_addresses_.size() > 1; }
  Task<> supervise_heartbeats();
  Task<> send_heartbeats(bool is_due);
  Task<> send_heartbeat();
  // Returns nothing if another thread has collected this one's heartbeat meanwhile.
  Task<std::optional<pb::HeartbeatRequest>> collect_heartbeats();
  Result<pb::HeartbeatRequest> answer_collection(const pb::CollectHeartbeatRequest& request);
  void share_response(const pb::HeartbeatRequest& request, const Result<pb::HeartbeatResponse>& response,
                      TimePoint send_time);
  void apply_shared_response(const pb::ShareResponseRequest& request);
  template <typename Request, typename Response>
  void notify_thread(uint32_t thread_index, RpcMethod<Request, Response> method, const Request& request);
  void request_heartbeat();
  pb::HeartbeatRequest make_heartbeat();
  void apply_response(const pb::HeartbeatResponse& response, TimePoint send_time);

  NodeEnvironment environment_;
  ControllerLocator& locator_;
  ThreadGroup* const group_;
  const uint32_t thread_index_;
  const Callbacks callbacks_;

  std::vector<std::string> thread_addresses_;  // Empty without rounds.
  uint64_t sequence_ = 0;
  uint64_t known_round_ = 0;
  bool is_follower_ = false;  // Another thread has sent this one's last heartbeat.
  bool is_collecting_ = false;
  bool awaits_response_ = false;
  bool has_lost_heartbeat_ = false;
  bool is_heartbeat_requested_ = false;
  Duration interval_;
  Duration interval_extension_{};
  Duration round_trip_time_{};
  TimePoint last_heartbeat_time_;
  TimePoint last_early_heartbeat_time_;
  TimePoint early_heartbeat_time_;  // Of the scheduled one.
  TimePoint next_report_time_;

  Condition heartbeat_requested_;
  Condition collected_;
  Condition response_received_;
  TaskScope notification_scope_;
  TaskScope early_heartbeat_scope_;
  TaskScope scope_;
};

}  // namespace zonestore
