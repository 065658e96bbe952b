#include "gateway/range_client.h"

#include "base/probe.h"
#include "gateway/range_host.h"
#include "protocol/range_methods.h"
#include "range/object_queries.h"

namespace zonestore {
namespace {

constexpr Duration kForwardTimeout = 5s;
constexpr Duration kOwnerCheckInterval = 100ms;
constexpr Duration kMaxRetryDelay = 100ms;
// The payload bytes that all threads together may have in flight to one owner. Each gets an equal share, and at least
// kMinWindowBytes. Otherwise a hot range saturates its owner's link, and then can neither commit nor split.
constexpr uint64_t kOwnerWindowBytes = uint64_t{24} << 20;
constexpr uint64_t kMinWindowBytes = uint64_t{64} << 10;
constexpr uint64_t kMinRequestBytes = uint64_t{16} << 10;  // A smaller request counts as this size.

}  // namespace

Task<Result<pb::RangeResponse>> RangeClient::send_request(const pb::RangeRequest& request, const BufferChain& payload) {
  Runtime& runtime = environment_.runtime;
  const TimePoint deadline = runtime.get_time() + kRequestHoldTimeout;
  for (Duration delay = 2ms;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (!view_.get_halt_reason().empty())
      co_return make_error(ErrorCode::kUnavailable, "the cluster is halted: {}", view_.get_halt_reason());
    Result<pb::RangeResponse> response = co_await send_to_owner(request, payload);
    if (response) co_return response;
    const Error& error = response.error();
    const bool did_not_execute = error.code == ErrorCode::kNotOwner || error.code == ErrorCode::kUnreachable ||
                                 error.code == ErrorCode::kUnavailable;
    if (!did_not_execute && !(error.is_outcome_unknown() && is_query(request))) co_return response;
    if (runtime.get_time() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "the key's range is unavailable: {}", error.message);
    ZS_PROBE("gateway.request_held");
    view_.request_refresh();
    co_await view_.get_change_condition().wait_for(runtime, delay);
  }
}

Task<Result<pb::RangeResponse>> RangeClient::send_to_owner(const pb::RangeRequest& request,
                                                           const BufferChain& payload) {
  const RangeRoute* route = view_.find_route(request.key());
  // The host answers kNotOwner for a key that it does not own.
  if (route == nullptr || route->owner_address.empty() ||
      route->owner_address == environment_.transport.get_address()) {
    return host_.execute_request(request, payload);
  }
  return forward_request(request, payload, route->owner_address);
}

Task<Result<pb::RangeResponse>> RangeClient::forward_request(const pb::RangeRequest& request,
                                                             const BufferChain& payload, std::string address) {
  std::optional<Result<WithPayload<pb::RangeResponse>>> reply;
  Condition replied;
  auto& windows = payload.empty() ? metadata_windows_ : payload_windows_;
  Semaphore& window = windows.try_emplace(address, kOwnerWindowBytes).first->second;
  const uint64_t share_count = std::min<uint64_t>(gateway_thread_count_, kOwnerWindowBytes / kMinWindowBytes);
  const uint64_t window_bytes = std::min(std::max(payload.size(), kMinRequestBytes) * share_count, kOwnerWindowBytes);
  bool is_sent = false;
  const auto call_owner = [&]() -> Task<> {
    Semaphore::Permit permit = window.try_acquire(window_bytes);
    if (!permit) permit = co_await window.acquire(window_bytes);
    is_sent = true;
    reply.emplace(
        co_await call_rpc(environment_.transport, address, kExecuteRequest, request, kForwardTimeout, payload));
    replied.notify_all();
  };
  TaskScope scope;
  scope.spawn(call_owner());

  // An owner that hands its range over has replied by then, so its reply gets one more interval to arrive.
  bool has_moved = false;
  while (true) {
    co_await replied.wait_for(environment_.runtime, kOwnerCheckInterval);
    if (reply) break;
    if (!is_sent) co_return make_error(ErrorCode::kUnavailable, "its owner has a backlog of forwarded requests");
    if (has_moved) {
      ZS_PROBE("gateway.forward_abandoned");
      co_return make_error(ErrorCode::kUnknownOutcome, "the key's range failed over while its owner had the request");
    }
    view_.report_unresponsive_peer(address);
    const RangeRoute* route = view_.find_route(request.key());
    has_moved = route != nullptr && !route->owner_address.empty() && route->owner_address != address;
  }
  if (*reply) co_return std::move((*reply)->message);
  if (has_error(*reply, ErrorCode::kUnreachable) || has_error(*reply, ErrorCode::kConnectionLost))
    view_.report_unresponsive_peer(address);
  co_return std::unexpected(std::move(*reply).error());
}

}  // namespace zonestore
