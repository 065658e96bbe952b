#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "rpc/call.h"
#include "runtime/mailbox.h"
#include "runtime/task_scope.h"

// In a large cluster a thread calls most peers rarely. Each peer therefore has one keeper among the threads of the
// calling process, which sends those calls on its connection. A thread opens its own only to a peer that it calls
// often, because a hand-off costs CPU time. See journal/connection-sharing.md.
namespace zonestore {

// A call that one thread has handed to the keeper of `address`.
struct SharedCall {
  std::string address;
  CallOptions options;
  TimePoint start_time;
  RpcMessage request;
  RpcResponder responder;
};

// The transports of one process. Thread-safe.
class TransportGroup {
 public:
  explicit TransportGroup(size_t thread_count) : threads_(thread_count) {}

  size_t choose_keeper(const std::string& address) const { return std::hash<std::string>()(address) % threads_.size(); }

 private:
  friend class ConnectionSharing;

  struct Thread {
    std::shared_ptr<Mailbox<SharedCall>> mailbox;  // Written once, before is_running.
    std::atomic<bool> is_running = false;
    std::atomic<TimePoint> oldest_call_time = TimePoint::max();  // Of the calls in the mailbox.
  };

  std::deque<Thread> threads_;
};

// Tells whether one thread calls one lane of a peer often enough for a connection of its own.
class CallRateMeter {
 public:
  void record_call(TimePoint now);
  bool is_frequent(TimePoint now) const { return now < frequent_end_time_; }

 private:
  TimePoint window_end_time_;
  TimePoint frequent_end_time_;
  uint32_t call_count_ = 0;
};

// One thread's part in a TransportGroup.
class ConnectionSharing {
 public:
  // Starts a call on a connection of this thread.
  using StartFunction = std::function<void(RpcCall&, const std::string&, const CallOptions&, RpcMessage&&)>;

  ConnectionSharing(EventLoop& loop, std::shared_ptr<TransportGroup> group, size_t thread_index,
                    StartFunction start_call);
  ~ConnectionSharing();

  // False if the keeper has not started, has stopped, or is stuck. The caller then uses its own connection.
  bool accepts_calls(size_t keeper_index) const;
  // Requires: accepts_calls().
  void hand_off_call(size_t keeper_index, SharedCall call);

 private:
  Task<> receive_calls();
  Task<> send_call(SharedCall shared);

  EventLoop& loop_;
  const std::shared_ptr<TransportGroup> group_;
  TransportGroup::Thread& thread_;
  const StartFunction start_call_;
  TaskScope scope_;
};

}  // namespace zonestore
