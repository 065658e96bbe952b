#pragma once

#include <cstdint>
#include <map>
#include <unordered_map>

#include "cluster/cluster_view.h"
#include "protocol/target_methods.h"
#include "rpc/rpc.h"
#include "runtime/running_task.h"
#include "segment/append_latency_model.h"
#include "segment/relay_links.h"
#include "segment/target_load_model.h"
#include "segment/zone_forecast.h"

namespace zonestore {

// Sends one gateway thread's requests to targets, and keeps what the replies reveal sooner than the cluster map does:
// which targets respond, and how many zones they have free. It must outlive the tasks that it returns.
class TargetMonitor {
 public:
  TargetMonitor(Runtime& runtime, RpcTransport& transport, ClusterView& view)
      : runtime_(runtime), transport_(transport), view_(view) {}

  // An RpcCall to a target. The caller awaits it, or calls take_reply() in its callback.
  template <typename Response>
  class Call : public RpcCall {
   public:
    // A transport error calls suspect_target(), and a reply with a `space` field calls record_space().
    Result<WithPayload<Response>> take_reply() {
      // Resets are also sent to silent targets, which may have recovered by the time that those fail.
      if (get_reply() || !std::is_same_v<Response, pb::ResetZoneResponse>)
        monitor_->record_outcome(target_id_, get_reply());
      if (get_reply()) monitor_->answered_call_time_ = std::max(monitor_->answered_call_time_, start_time_);
      if (std::is_same_v<Response, pb::AllocateZoneResponse> && get_reply())
        monitor_->record_round_trip(monitor_->runtime_.get_time() - start_time_);
      Result<WithPayload<Response>> reply = parse_rpc_reply<Response>(std::move(get_reply()));
      if constexpr (std::is_same_v<Response, SpaceResponse>) {
        if (reply) monitor_->record_space(target_id_, reply->message.space);
      } else if constexpr (requires { reply->message.space(); }) {
        if (reply && reply->message.has_space()) monitor_->record_space(target_id_, reply->message.space());
      }
      return reply;
    }
    Result<WithPayload<Response>> await_resume() {
      set_callback({});
      return take_reply();
    }

   private:
    friend class TargetMonitor;

    TargetMonitor* monitor_ = nullptr;
    uint32_t target_id_ = 0;
    TimePoint start_time_;
  };

  // Like RpcTransport::start_call(). A target that is not in the view is kUnreachable.
  template <typename Request, typename Response>
  void start_call(Call<Response>& call, uint32_t target_id, RpcMethod<Request, Response> method, const Request& request,
                  Duration timeout, BufferChain payload = {}) {
    start_encoded_call(call, target_id, method.get_options(timeout), {encode_rpc_header(request), std::move(payload)});
  }

  template <typename Response>
  void start_encoded_call(Call<Response>& call, uint32_t target_id, const CallOptions& options, RpcMessage&& request) {
    call.monitor_ = this;
    call.target_id_ = target_id;
    call.start_time_ = runtime_.get_time();
    send_request(call, target_id, options, std::move(request));
  }

  // start_call() as a task. It encodes `request` before it returns.
  template <typename Request, typename Response>
  Task<Result<WithPayload<Response>>> call_target(uint32_t target_id, RpcMethod<Request, Response> method,
                                                  const Request& request, Duration timeout, BufferChain payload = {}) {
    return await_call<Response>(target_id, method.get_options(timeout),
                                {encode_rpc_header(request), std::move(payload)});
  }

  // Runs `call`, which may take long on a healthy target. Cancels it with kTimeout if the target stops answering
  // probes, or if it or the drive of `replica` is slow. While `*is_urgent` is true, a shorter silence suffices.
  template <typename T>
  Task<Result<T>> supervise_call(pb::Replica replica, Task<Result<T>> call, const bool* is_urgent = nullptr) {
    Condition ended;
    RunningTask running(std::move(call), ended);
    const TimePoint start_time = runtime_.get_time();
    while (running.get_result() == nullptr) {
      ZS_CO_TRY(check_responsiveness(replica, start_time));
      const bool is_urgent_now = is_urgent != nullptr && *is_urgent;
      if (is_urgent_now) ZS_CO_TRY(check_urgent_call(replica.target_id(), start_time));
      co_await ended.wait_for(runtime_, is_urgent_now ? kUrgentSupervisionInterval : kSupervisionInterval);
    }
    record_supervised_duration(runtime_.get_time() - start_time);
    co_return std::move(*running.get_result());
  }

  // call_target() within supervise_call().
  template <typename Request, typename Response>
  Task<Result<WithPayload<Response>>> call_responsive_target(const pb::Replica& replica,
                                                             RpcMethod<Request, Response> method,
                                                             const Request& request, Duration timeout,
                                                             BufferChain payload = {},
                                                             const bool* is_urgent = nullptr) {
    return supervise_call(replica, call_target(replica.target_id(), method, request, timeout, std::move(payload)),
                          is_urgent);
  }

  // Sends `request` once, in the background, and ignores the outcome.
  template <typename Request, typename Response>
  void notify_target(uint32_t target_id, RpcMethod<Request, Response> method, const Request& request) {
    const auto discard_reply = [](Task<Result<WithPayload<Response>>> call) -> Task<> { co_await call; };
    scope_.spawn(discard_reply(call_target(target_id, method, request, kNotificationTimeout)));
  }

  // How long a request without drive I/O waits before its caller suspects the target and tries others.
  // It grows while suspicions prove false, because the round trips to saturated targets are many times the mean.
  Duration get_hedge_delay() const;
  // The target stays suspected until it answers a probe, and while it is slow.
  void suspect_target(uint32_t target_id);
  // Also true if the target is down in the view, or is not in it.
  bool is_suspected(uint32_t target_id) const;
  // True if the target's drives write much more slowly than those of most targets, and writes can avoid it.
  bool is_slow(uint32_t target_id) const;
  // Also true if only the replica's drive is slow.
  bool is_slow(const pb::Replica& replica) const;
  bool is_suspected(const pb::Replica& replica) const { return is_suspected(replica.target_id()) || is_slow(replica); }
  TimePoint get_last_reply_time(uint32_t target_id) const;
  // Returns true if no target has answered a call that started at `time` or later, and `time` is recent. A call of that
  // time may then be in the queue of this gateway's own link, which a hedge would only lengthen.
  bool may_be_queued_locally(TimePoint time) const {
    return answered_call_time_ < time && runtime_.get_time() - time < kMaxLocalQueueDelay;
  }
  AppendLatencyModel& get_append_latency_model() { return append_latency_model_; }
  TargetLoadModel& get_load_model() { return load_model_; }
  // Sends a probe in the background, unless the target is suspected, or has replied or been probed since `time`.
  void request_reply_since(uint32_t target_id, TimePoint time);
  // Weaker evidence of a failure than a suspicion: placement and the log ignore it.
  bool has_unanswered_probe(uint32_t target_id) const;
  // Probes all targets of a small cluster in the background, and suspects the silent ones. A sequence of calls would
  // otherwise spend one hedge delay on each. In a large cluster it rarely meets more than one.
  void detect_silent_targets();

  RelayLinks& get_relay_links() { return relay_links_; }
  ZoneForecast& get_zones() { return zones_; }
  const ZoneForecast& get_zones() const { return zones_; }

  void record_space(uint32_t target_id, const pb::TargetSpace& space);
  // Returns null without a recent reply.
  const pb::TargetSpace* find_recent_space(uint32_t target_id) const;
  // That of the target's fastest drive in a recent reply, or else 0.
  Duration get_write_latency(uint32_t target_id) const;
  // Returns the count in a recent reply, or else the count in the view.
  uint32_t get_free_zone_count(const TargetInfo& target) const;
  // Requests, in the background, the space of a few of the targets whose last report is older than `max_age`.
  void refresh_space(Duration max_age);

 private:
  static constexpr Duration kNotificationTimeout = 2s;
  static constexpr Duration kMaxLocalQueueDelay = 500ms;
  static constexpr Duration kSupervisionInterval = 50ms;
  static constexpr Duration kUrgentSupervisionInterval = 10ms;

  struct TargetState {
    bool is_suspected = false;
    bool is_slow = false;
    TimePoint next_comparison_time;
    TimePoint reply_time;
    TimePoint space_request_time;
    std::optional<TimePoint> space_time;
    pb::TargetSpace space;
  };

  template <typename Response>
  Task<Result<WithPayload<Response>>> await_call(uint32_t target_id, CallOptions options, RpcMessage request) {
    Call<Response> call;
    start_encoded_call(call, target_id, options, std::move(request));
    co_return co_await call;
  }

  void record_supervised_duration(Duration duration) {
    mean_supervised_duration_ += (duration - mean_supervised_duration_) / 32;
  }
  void record_round_trip(Duration duration) {
    // One long pause must not raise the hedge delay for the next one.
    mean_round_trip_ += (std::min(duration, get_hedge_delay()) - mean_round_trip_) / 16;
  }
  double get_false_suspicion_count() const;
  bool has_faster_alternatives(uint32_t target_id, uint32_t latency_ms) const;
  Result<void> check_responsiveness(const pb::Replica& replica, TimePoint start_time);
  Result<void> check_urgent_call(uint32_t target_id, TimePoint start_time);
  void send_request(RpcCall& call, uint32_t target_id, const CallOptions& options, RpcMessage&& request);
  void record_outcome(uint32_t target_id, const Result<RpcMessage>& reply);
  Task<> probe_target(uint32_t target_id);

  Runtime& runtime_;
  RpcTransport& transport_;
  ClusterView& view_;
  CallTable unsent_calls_{runtime_};  // Ends the calls to unknown targets.
  std::unordered_map<uint32_t, TargetState> states_;
  TimePoint answered_call_time_;  // The latest start of a call that has been answered.
  AppendLatencyModel append_latency_model_;
  TargetLoadModel load_model_{runtime_};
  Duration mean_supervised_duration_{};
  Duration mean_round_trip_{};  // Of allocations and probes.
  size_t suspected_count_ = 0;
  double false_suspicion_count_ = 0;  // At false_suspicion_time_. It decays.
  TimePoint false_suspicion_time_;
  ZoneForecast zones_{view_, *this};
  RelayLinks relay_links_{runtime_, *this};
  TaskScope scope_;
};

}  // namespace zonestore
