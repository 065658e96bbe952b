#include "rpc/in_process_endpoint.h"

#include <map>

namespace zonestore {
namespace {

std::unexpected<Error> make_closed_error() {
  return make_error(ErrorCode::kUnreachable, "the destination transport is closed");
}

}  // namespace

InProcessEndpoint::InProcessEndpoint(EventLoop& loop, size_t max_queued_bytes)
    : loop_(loop), mailbox_(std::make_shared<Mailbox<Message>>(loop)), max_queued_bytes_(max_queued_bytes) {}

Result<void> InProcessEndpoint::send_request(Frame request, std::shared_ptr<ReplySink> caller, bool is_urgent) {
  if (queued_request_bytes_ >= max_queued_bytes_) {
    return make_error(ErrorCode::kOverloaded, "calls to another thread exceed max_queued_bytes={}", max_queued_bytes_);
  }
  queued_request_bytes_ += request.get_size();
  if (!mailbox_->send_message({.frame = std::move(request), .caller = std::move(caller)})) return make_closed_error();
  if (is_urgent) mailbox_->expedite_messages();
  return {};
}

void InProcessEndpoint::send_reply(uint64_t call_id, Result<RpcMessage>&& reply) {
  mailbox_->send_message({.frame = make_reply_frame(call_id, std::move(reply))});
}

Task<> InProcessEndpoint::deliver_messages(CallTable& calls, RequestCallback on_request) {
  while (true) {
    for (Message& message : co_await mailbox_->receive_messages()) {
      if (message.caller) {
        queued_request_bytes_ -= message.frame.get_size();
        if (loop_.get_time() - message.frame.timing.send_time > message.frame.timing.timeout) continue;
        on_request(std::move(message.frame), std::move(message.caller));
      } else {
        const uint64_t call_id = message.frame.call_id;
        calls.send_reply(call_id, parse_reply_frame(std::move(message.frame)));
      }
    }
  }
}

void InProcessEndpoint::close() {
  for (const Message& message : mailbox_->close()) {
    if (message.caller) message.caller->send_reply(message.frame.call_id, make_closed_error());
  }
}

InProcessSlot& InProcessSlot::get_instance(const std::string& address, const std::string& cluster_secret) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::string>, InProcessSlot> slots;
  const std::scoped_lock lock(mutex);
  return slots[{address, cluster_secret}];
}

std::shared_ptr<InProcessEndpoint> InProcessSlot::get_endpoint() {
  if (!has_endpoint_) return nullptr;
  const std::scoped_lock lock(mutex_);
  return endpoint_;
}

void InProcessSlot::set_endpoint(std::shared_ptr<InProcessEndpoint> endpoint) {
  const std::scoped_lock lock(mutex_);
  has_endpoint_ = endpoint != nullptr;
  endpoint_ = std::move(endpoint);
}

}  // namespace zonestore
