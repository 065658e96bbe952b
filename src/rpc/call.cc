#include "rpc/call.h"

namespace zonestore {

void RpcCall::cancel() {
  if (!is_pending()) return;
  leave_table();
  timer_.waiter.unlink();
  message_.emplace();
}

void RpcCall::set_reply(Result<RpcMessage>&& reply) {
  if (std::exchange(has_reply_, true)) return;
  unlink();
  message_ = std::move(reply);
  timer_.cancel();
  schedule_waiter(timer_.waiter);
}

void RpcCall::end_call() {
  leave_table();
  if (!has_reply_) {
    message_ = make_error(ErrorCode::kTimeout, "no reply to RPC method_id={} from address={} within timeout={}s",
                          options_.method_id, address_, to_seconds(options_.timeout));
  }
  if (on_end_) on_end_();
}

void RpcCall::leave_table() {
  std::exchange(table_, nullptr)->calls_.erase(id_);
  unlink();
  timer_.cancel();
  queue_space_.reset();
  call_slot_.reset();
}

uint64_t CallTable::add_call(RpcCall& call, std::string_view address, const CallOptions& options) {
  call.cancel();
  call.table_ = this;
  call.id_ = ++last_call_id_;
  call.has_reply_ = false;
  call.options_ = options;
  call.address_ = address;
  call.timer_.deadline = runtime_.get_time() + options.timeout;
  runtime_.add_timer(call.timer_);
  calls_.emplace(call.id_, &call);
  return call.id_;
}

RpcCall* CallTable::find_call(uint64_t call_id) const {
  const auto call = calls_.find(call_id);
  return call == calls_.end() ? nullptr : call->second;
}

void CallTable::send_reply(uint64_t call_id, Result<RpcMessage>&& reply) {
  if (RpcCall* call = find_call(call_id)) call->set_reply(std::move(reply));
}

}  // namespace zonestore
