#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "rpc/frame.h"

namespace zonestore {

// The route of replies back to a caller: a socket, another thread's mailbox, or this thread's CallTable.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  virtual void send_reply(uint64_t call_id, Result<RpcMessage> reply) = 0;
};

// Starts the handler of a request. The sink receives exactly one reply.
using RequestCallback = std::function<void(Frame, std::shared_ptr<ReplySink>)>;

// The calls of one transport that await a reply.
class CallTable final : public ReplySink {
 public:
  // It lives in the caller's coroutine frame, so cancellation removes it from the table and its connection's lists.
  struct Call : ListHook {
    Call(CallTable& owner, uint16_t method_id, RpcMessage message)
        : table(owner),
          id(++owner.last_call_id_),
          request{.type = FrameType::kRequest, .method_id = method_id, .call_id = id, .message = std::move(message)} {
      table.calls_.emplace(id, this);
    }
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() { table.calls_.erase(id); }

    void set_reply(Result<RpcMessage> result) {
      unlink();
      reply = std::move(result);
      replied.notify_all();
    }

    CallTable& table;
    const uint64_t id;
    Frame request;
    TimePoint deadline;
    Semaphore::Permit queue_space;  // Held while the request is in a send queue.
    Semaphore::Permit call_slot;
    std::optional<Result<RpcMessage>> reply;
    Condition replied;
  };

  Call* find_call(uint64_t call_id) const {
    const auto call = calls_.find(call_id);
    return call == calls_.end() ? nullptr : call->second;
  }

  // Ignores the reply to a call that timed out or was cancelled.
  void send_reply(uint64_t call_id, Result<RpcMessage> reply) override {
    if (Call* call = find_call(call_id)) call->set_reply(std::move(reply));
  }

 private:
  uint64_t last_call_id_ = 0;
  boost::unordered_flat_map<uint64_t, Call*> calls_;
};

}  // namespace zonestore
