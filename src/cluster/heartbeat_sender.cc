#include "cluster/heartbeat_sender.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "cluster/jitter.h"

namespace zonestore {
namespace {

constexpr Duration kHeartbeatTimeout = 1500ms;
constexpr Duration kMinHeartbeatInterval = 5ms;
// A thread that misses it sends its heartbeat by itself.
constexpr Duration kCollectionTimeout = 50ms;
// The thread that sent the last heartbeat is this much earlier than the others, and so remains the sender. After a slow
// round trip it is this much later, because its own delay would count as that of every thread.
constexpr Duration kSenderLead = 10ms;
constexpr Duration kMaxSenderRoundTrip = 5ms;
constexpr Duration kThreadStartDelay = 10ms;
constexpr Duration kMinReportInterval = 150ms;
static_assert(kMaxSenderRoundTrip < kSenderLead && kSenderLead < kCollectionTimeout);

}  // namespace

HeartbeatSender::HeartbeatSender(NodeEnvironment environment, ControllerLocator& locator, ThreadGroup* group,
                                 uint32_t thread_index, Callbacks callbacks)
    : environment_(environment),
      locator_(locator),
      group_(group),
      thread_index_(thread_index),
      callbacks_(std::move(callbacks)),
      interval_(kHeartbeatTimeout) {}

void HeartbeatSender::register_handlers(RpcDispatcher& dispatcher) {
  if (group_ == nullptr) return;
  dispatcher.register_handler(kCollectHeartbeat, std::bind_front(&HeartbeatSender::answer_collection, this));
  dispatcher.register_handler(kShareResponse, [this](const pb::ShareResponseRequest& request) {
    apply_shared_response(request);
    return Result<pb::ShareResponseResponse>();
  });
}

void HeartbeatSender::enable_rounds() { thread_addresses_ = group_->get_addresses(); }

template <typename Request, typename Response>
void HeartbeatSender::notify_thread(uint32_t thread_index, RpcMethod<Request, Response> method,
                                    const Request& request) {
  const auto discard_reply = [](Task<Result<WithPayload<Response>>> call) -> Task<> { co_await call; };
  notification_scope_.start_task(discard_reply(
      call_rpc(environment_.transport, thread_addresses_[thread_index], method, request, kHeartbeatTimeout)));
}

void HeartbeatSender::notify_threads(const pb::UpdateMapRequest& request) {
  for (uint32_t index = 0; index < thread_addresses_.size(); ++index) {
    if (index != thread_index_) notify_thread(index, kUpdateMap, request);
  }
}

void HeartbeatSender::request_report() {
  next_report_time_ = {};
  request_heartbeat();
}

void HeartbeatSender::request_heartbeat() {
  is_heartbeat_requested_ = true;
  heartbeat_requested_.notify_all();
}

void HeartbeatSender::schedule_early_heartbeat(Duration max_delay, Duration min_interval) {
  const Duration delay = draw_jitter(environment_.runtime, std::min(max_delay, interval_extension_));
  const TimePoint send_time = std::max(environment_.runtime.get_time() + delay,
                                       last_early_heartbeat_time_ + std::min(min_interval, interval_extension_));
  if (!early_heartbeat_scope_.empty() && early_heartbeat_time_ <= send_time + max_delay) return;
  early_heartbeat_time_ = send_time;
  early_heartbeat_scope_.cancel_tasks();
  early_heartbeat_scope_.spawn([this, send_time]() -> Task<> {
    co_await environment_.runtime.sleep_until(send_time);
    last_early_heartbeat_time_ = send_time;
    request_heartbeat();
  });
}

// An early heartbeat cancels the pending one, which may be lost or addressed to a replaced controller.
Task<> HeartbeatSender::supervise_heartbeats() {
  // The first heartbeat fetches the whole map, so it waits until every thread can take part.
  is_follower_ = has_rounds() && thread_index_ != 0;
  if (is_follower_) last_heartbeat_time_ = environment_.runtime.get_time();
  if (has_rounds() && !is_follower_) co_await environment_.runtime.sleep_for(kThreadStartDelay);
  for (bool is_due = !is_follower_;; is_due = true) {
    const uint64_t first_sequence = sequence_ + (is_due ? 1 : 0);
    TaskScope sender;
    sender.spawn(send_heartbeats(is_due));
    do {
      co_await heartbeat_requested_.wait();
      // Cancelling every heartbeat before its reply arrives would starve the map.
      const bool follows_cancellation = sequence_ <= first_sequence;
      co_await environment_.runtime.sleep_until(last_heartbeat_time_ +
                                                (follows_cancellation ? 10 : 1) * kMinHeartbeatInterval);
    } while (!is_heartbeat_requested_ || is_collecting_);
  }
}

Task<> HeartbeatSender::send_heartbeats(bool is_due) {
  const auto get_due_time = [this] {
    if (has_lost_heartbeat_ && !is_follower_) return last_heartbeat_time_ + kMinHeartbeatInterval;
    if (is_follower_ || !has_rounds()) return last_heartbeat_time_ + interval_;
    return last_heartbeat_time_ + interval_ + (round_trip_time_ > kMaxSenderRoundTrip ? kSenderLead : -kSenderLead);
  };
  for (;; is_due = environment_.runtime.get_time() >= get_due_time()) {
    if (is_due) co_await send_heartbeat();
    // A shared reply may shorten the interval.
    co_await response_received_.wait_until(environment_.runtime, get_due_time());
  }
}

Task<> HeartbeatSender::send_heartbeat() {
  const std::optional<pb::HeartbeatRequest> request = co_await collect_heartbeats();
  if (!request) co_return;
  const TimePoint send_time = environment_.runtime.get_time();
  awaits_response_ = true;
  const auto response = co_await locator_.call_controller(kHeartbeat, *request, kHeartbeatTimeout);
  has_lost_heartbeat_ = !response;
  if (response) {
    apply_response(*response, send_time);
  } else {
    next_report_time_ = {};
    callbacks_.apply_response(response);
    if (!has_error(response, ErrorCode::kNotFound)) co_return;
  }
  share_response(*request, response, send_time);
}

Task<std::optional<pb::HeartbeatRequest>> HeartbeatSender::collect_heartbeats() {
  if (!has_rounds()) co_return make_heartbeat();
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  is_collecting_ = true;
  const absl::Cleanup end_collection = [this] { is_collecting_ = false; };
  std::vector<Task<Result<WithPayload<pb::HeartbeatRequest>>>> calls;
  std::vector<uint32_t> thread_indexes;
  if (group_->try_start_round(known_round_, start_time)) {
    pb::CollectHeartbeatRequest collection;
    collection.set_needs_report(has_lost_heartbeat_);
    for (uint32_t index = 0; index < thread_addresses_.size(); ++index) {
      if (index == thread_index_ || group_->is_late(index)) continue;
      thread_indexes.push_back(index);
      calls.push_back(call_rpc(environment_.transport, thread_addresses_[index], kCollectHeartbeat, collection,
                               kCollectionTimeout));
    }
  } else if (!group_->is_late(thread_index_)) {
    const uint64_t sequence = sequence_;
    co_await collected_.wait_for(runtime, kCollectionTimeout);
    if (sequence_ != sequence) co_return std::nullopt;
  }
  auto replies = co_await when_all(std::move(calls));
  pb::HeartbeatRequest request = make_heartbeat();
  last_heartbeat_time_ = start_time;  // A slow thread must not make the others late.
  is_follower_ = false;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]) *request.add_other_threads() = std::move(replies[index]->message);
    if (!has_error(replies[index], ErrorCode::kTimeout)) continue;
    ZS_PROBE("membership.thread_late");
    group_->set_late(thread_indexes[index], true);
  }
  co_return request;
}

Result<pb::HeartbeatRequest> HeartbeatSender::answer_collection(const pb::CollectHeartbeatRequest& request) {
  if (!is_running()) return make_error(ErrorCode::kUnavailable, "the thread has not registered");
  if (request.needs_report()) next_report_time_ = {};
  is_follower_ = true;
  collected_.notify_all();
  pb::HeartbeatRequest heartbeat = make_heartbeat();
  last_heartbeat_time_ = group_->get_round_time();
  return heartbeat;
}

void HeartbeatSender::share_response(const pb::HeartbeatRequest& request, const Result<pb::HeartbeatResponse>& response,
                                     TimePoint send_time) {
  if (request.other_threads().empty()) return;
  pb::ShareResponseRequest shared;
  if (response) *shared.mutable_response() = *response;
  if (response) shared.mutable_response()->clear_map();
  shared.set_controller_address(locator_.get_active_controller());
  shared.set_send_time_ns(send_time.time_since_epoch() / 1ns);
  for (const pb::HeartbeatRequest& other : request.other_threads()) {
    if (response) shared.mutable_response()->set_may_exit(response->may_exit() && other.is_departing());
    notify_thread(other.thread_index(), kShareResponse, shared);
  }
}

void HeartbeatSender::apply_shared_response(const pb::ShareResponseRequest& request) {
  if (!request.has_response()) {
    callbacks_.apply_response(make_error(ErrorCode::kNotFound, "the gateway was removed or replaced"));
    return;
  }
  locator_.set_active_controller(request.controller_address());
  has_lost_heartbeat_ = false;
  apply_response(request.response(), TimePoint(request.send_time_ns() * 1ns));
}

pb::HeartbeatRequest HeartbeatSender::make_heartbeat() {
  last_heartbeat_time_ = environment_.runtime.get_time();
  is_heartbeat_requested_ = false;
  early_heartbeat_scope_.cancel_tasks();
  if (group_ != nullptr) {
    known_round_ = group_->get_round();
    group_->set_late(thread_index_, false);
  }
  const bool includes_report = last_heartbeat_time_ >= next_report_time_;
  if (includes_report) next_report_time_ = last_heartbeat_time_ + kMinReportInterval;
  pb::HeartbeatRequest request = callbacks_.make_heartbeat(includes_report);
  request.set_sequence(++sequence_);
  request.set_round_trip_us(std::min(std::exchange(round_trip_time_, {}), kHeartbeatTimeout) / 1us);
  return request;
}

void HeartbeatSender::apply_response(const pb::HeartbeatResponse& response, TimePoint send_time) {
  awaits_response_ = false;
  round_trip_time_ = environment_.runtime.get_time() - send_time;
  interval_ = std::max<Duration>(kMinHeartbeatInterval, response.interval_ms() * 1ms);
  interval_extension_ = response.interval_extension_ms() * 1ms;
  locator_.set_retry_delay_extension(2 * interval_extension_);
  callbacks_.apply_response(response);
  response_received_.notify_all();
}

}  // namespace zonestore
