#include "target/relay_service.h"

#include "base/probe.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

// TCP's shortest retransmission timeout. A slower reply makes LinkMonitor probe the link.
constexpr Duration kMaxExpectedLatency = 200ms;
constexpr Duration kLinkTestTimeout = 1s;
constexpr size_t kLinkTestBytes = 10'000;  // Exceeds a jumbo frame.
// What a small append counts as, for its calls and its coroutine.
constexpr uint64_t kMinAppendBytes = 4096;

}  // namespace

RelayService::RelayService(const TargetContext& context, RpcTransport& transport, ClusterView& view)
    : context_(context),
      transport_(transport),
      view_(view),
      relayed_bytes_(get_counter("zonestore_relayed_bytes_total", "Payload bytes relayed to two other targets.")),
      pending_bytes_(context.config.max_relayed_bytes),
      local_calls_(std::make_shared<CallTable>(context.runtime)) {}

void RelayService::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kRelayAppend, std::bind_front(&RelayService::relay_append, this, &dispatcher));
  dispatcher.register_handler(kGetRelayStatus, std::bind_front(&RelayService::get_status, this));
  dispatcher.register_handler(kTestRelayLink, std::bind_front(&RelayService::test_link, this));
}

RelayAppendResponse RelayService::PendingAppend::make_response() {
  RelayAppendResponse response;
  for (size_t index = 0; index < calls.size(); ++index) {
    if (calls[index].is_pending()) continue;
    const Result<RpcMessage>& reply = calls[index].get_reply();
    response.replies[index] = reply ? Result<Buffer>(reply->header) : std::unexpected(reply.error());
  }
  return response;
}

Task<Result<RelayAppendResponse>> RelayService::relay_append(RpcDispatcher* dispatcher, RelayAppendRequest request,
                                                             BufferChain payload) {
  const Semaphore::Permit permit =
      pending_bytes_.try_acquire(std::max(kMinAppendBytes, request.encoded_append.size() + payload.size()));
  if (!permit) {
    ZS_PROBE("relay.append_refused");
    co_return make_error(ErrorCode::kOverloaded, "the pending appends of target={} exceed max_relayed_bytes={}",
                         context_.config.name, context_.config.max_relayed_bytes);
  }
  relayed_bytes_.Increment(static_cast<double>(payload.size()));
  PendingAppend append{.replica_id = request.replicas[0].replica_id,
                       .append_id = request.append_id,
                       .start_time = context_.runtime.get_time()};
  appends_.push_back(append);
  const CallOptions options = kAppendRecords.get_options(request.timeout);
  for (size_t index = 1; index < kRelayedReplicaCount; ++index) {
    const ReplicaName& replica = request.replicas[index];
    if (const TargetInfo* peer = view_.find_target(replica.target_id)) {
      transport_.start_call(append.calls[index], peer->address, options,
                            {address_append(request.encoded_append, replica), payload});
    } else {
      append.calls[index].get_reply() =
          make_error(ErrorCode::kUnreachable, "target_id={} is not in the cluster map", replica.target_id);
    }
  }
  const uint64_t call_id = local_calls_->add_call(append.calls[0], transport_.get_address(), options);
  dispatcher->dispatch_request(kAppendRecords.id,
                               {address_append(request.encoded_append, request.replicas[0]), std::move(payload)},
                               RpcResponder(local_calls_, call_id));

  // Its own write is last, so that a slow drive here is no evidence against a link.
  for (const size_t index : {1, 2, 0}) {
    RpcCall& call = append.calls[index];
    const bool was_pending = call.is_pending();
    call.get_reply() = co_await call;
    const bool is_late = was_pending && context_.runtime.get_time() - append.start_time >= kMaxExpectedLatency;
    if (index > 0 && is_late) report_late_peer(request.replicas[index].target_id);
  }
  co_return append.make_response();
}

Task<Result<RelayAppendResponse>> RelayService::get_status(GetRelayStatusRequest request) {
  ZS_CO_ASSIGN(PendingAppend * append, find_append(request));
  co_await context_.runtime.sleep_until(append->start_time + (request.min_age_us.value() * 1us));
  ZS_CO_ASSIGN(append, find_append(request));
  co_return append->make_response();
}

Task<Result<pb::ProbeNodeResponse>> RelayService::test_link(TestRelayLinkRequest request, BufferChain probe) {
  if (!probe.empty()) co_return {};
  const TargetInfo* peer = view_.find_target(request.target_id);
  // A link that LinkMonitor has found lossy would pass the probe at times.
  if (peer == nullptr || !view_.find_relay(peer->address).empty()) {
    co_return make_error(ErrorCode::kUnavailable, "target={} has no working link to target_id={}", context_.config.name,
                         request.target_id.value());
  }
  const auto reply = co_await call_rpc(transport_, peer->address, kTestRelayLink, request, kLinkTestTimeout,
                                       Buffer::copy_from(std::string(kLinkTestBytes, '\0')));
  if (reply) co_return reply->message;
  report_late_peer(request.target_id);
  // A transport's error code would make the gateway suspect this target.
  co_return make_error(ErrorCode::kUnavailable, "target={} cannot relay: {}", context_.config.name,
                       reply.error().message);
}

Result<RelayService::PendingAppend*> RelayService::find_append(const GetRelayStatusRequest& request) {
  for (PendingAppend& append : appends_) {
    if (append.replica_id == request.replica_id && append.append_id == request.append_id) return &append;
  }
  return make_error(ErrorCode::kNotFound, "append_id={} is not pending", request.append_id.value());
}

void RelayService::report_late_peer(uint32_t target_id) {
  const TargetInfo* target = view_.find_target(target_id);
  if (target != nullptr && target->is_up) view_.report_unresponsive_peer(target->address);
}

}  // namespace zonestore
