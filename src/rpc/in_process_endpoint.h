#pragma once

#include <atomic>
#include <string>

#include "rpc/call.h"
#include "rpc/frame.h"
#include "runtime/mailbox.h"

namespace zonestore {

// Receives the requests and replies that other threads of this process send to one transport.
class InProcessEndpoint final : public ReplySink {
 public:
  InProcessEndpoint(EventLoop& loop, size_t max_queued_bytes);

  // These two are thread-safe. Errors: kUnreachable after close(), kOverloaded.
  Result<void> send_request(Frame request, std::shared_ptr<ReplySink> caller, bool is_urgent = false);
  void send_reply(uint64_t call_id, Result<RpcMessage>&& reply) override;

  Task<> deliver_messages(CallTable& calls, RequestCallback on_request);
  // Answers the undelivered requests with kUnreachable.
  void close();

 private:
  struct Message {
    Frame frame;
    std::shared_ptr<ReplySink> caller;  // Null for a reply.
  };

  EventLoop& loop_;  // Only its own thread uses it.
  const std::shared_ptr<Mailbox<Message>> mailbox_;
  const size_t max_queued_bytes_;
  std::atomic<size_t> queued_request_bytes_ = 0;
};

// The endpoint that this process has at one address, if any. Thread-safe.
class InProcessSlot {
 public:
  // The reference is valid until the process exits. Transports with different secrets get different slots.
  static InProcessSlot& get_instance(const std::string& address, const std::string& cluster_secret);

  std::shared_ptr<InProcessEndpoint> get_endpoint();
  void set_endpoint(std::shared_ptr<InProcessEndpoint> endpoint);

 private:
  std::atomic<bool> has_endpoint_ = false;  // Spares calls to remote addresses the lock.
  std::mutex mutex_;
  std::shared_ptr<InProcessEndpoint> endpoint_;
};

}  // namespace zonestore
