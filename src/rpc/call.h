#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <string_view>

#include "rpc/message.h"
#include "runtime/sync.h"

namespace zonestore {

class CallTable;

// The state of one call, in memory of the caller: a coroutine frame or a pooled request. RpcTransport::start_call()
// starts it, any number of times. The caller awaits it or sets a callback. Destruction cancels it.
class RpcCall : public ListHook {
 public:
  RpcCall() { timer_.waiter.callback = Callback::bind_method<&RpcCall::end_call>(*this); }
  RpcCall(const RpcCall&) = delete;
  RpcCall& operator=(const RpcCall&) = delete;
  ~RpcCall() { cancel(); }

  // `callback` runs from the ready queue whenever the call has ended. It may restart or destroy the call.
  void set_callback(Callback callback) { on_end_ = callback; }
  bool is_pending() const { return table_ != nullptr; }
  // Requires: the call has ended.
  Result<RpcMessage>& get_reply() { return message_; }
  // Does not cancel the handler. A request that is still in a send queue is withdrawn.
  void cancel();

  bool await_ready() const { return !is_pending(); }
  void await_suspend(std::coroutine_handle<> handle) { on_end_ = Callback(handle); }
  Result<RpcMessage> await_resume() {
    on_end_ = {};
    return std::move(message_);
  }

 private:
  friend class CallTable;
  friend class ClientConnection;

  void set_reply(Result<RpcMessage>&& reply);
  void end_call();
  void leave_table();

  CallTable* table_ = nullptr;
  uint64_t id_ = 0;
  bool has_reply_ = false;
  Callback on_end_;
  Timer timer_;
  Result<RpcMessage> message_;     // The request while it is in a send queue, and then the reply.
  Semaphore::Permit queue_space_;  // Held while the request is in a send queue.
  Semaphore::Permit call_slot_;
  CallOptions options_;
  std::string_view address_;
};

// The pending calls of one transport. It must outlive them.
class CallTable final : public ReplySink {
 public:
  explicit CallTable(Runtime& runtime) : runtime_(runtime) {}

  // Starts the timeout and returns the call's id. Ids increase. `address` must outlive the call.
  uint64_t add_call(RpcCall& call, std::string_view address, const CallOptions& options);
  RpcCall* find_call(uint64_t call_id) const;
  // Ignores the reply to a call that has a reply, timed out or was cancelled.
  void send_reply(uint64_t call_id, Result<RpcMessage>&& reply) override;

 private:
  friend class RpcCall;

  Runtime& runtime_;
  uint64_t last_call_id_ = 0;
  boost::unordered_flat_map<uint64_t, RpcCall*> calls_;
};

}  // namespace zonestore
