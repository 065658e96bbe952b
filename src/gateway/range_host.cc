#include "gateway/range_host.h"

#include "base/log.h"
#include "gateway/chunk_checksums.h"
#include "maintenance/maintenance_services.h"
#include "maintenance/range_maintenance.h"
#include "protocol/keys.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

constexpr Duration kRecoveryWaitTimeout = 80ms;

Task<Result<void>> wait_until_recovered(std::shared_ptr<Range> range) {
  co_await range->wait_for_state(pb::RANGE_STATE_SERVING);
  co_return {};
}

Result<RangeCall> decode_verified_call(RpcMessage message, bool has_origin, ReceivedRequest& received) {
  ZS_ASSIGN(const RangeCall call, received.decode_call(std::move(message), has_origin));
  if (call.write != nullptr) ZS_TRY(verify_chunk_checksums(*call.write));
  return call;
}

}  // namespace

RangeHost::RangeHost(SegmentServices& segments, Coordinator& coordinator, Membership& membership,
                     MaintenanceServices& maintenance, MutationFence& fence, const RangeConfig& config)
    : segments_(segments),
      coordinator_(coordinator),
      membership_(membership),
      maintenance_(maintenance),
      fence_(fence),
      config_(config),
      write_queue_(maintenance.get_write_queue()) {
  scope_.spawn(stop_superseded_ranges());
}

void RangeHost::register_handlers(RpcDispatcher& dispatcher) {
  for (const bool has_origin : {false, true}) {
    dispatcher.register_handler(has_origin ? kExecuteRequestWithOrigin : kExecuteRequest,
                                [this, has_origin](EncodedHeader header, BufferChain payload, RpcResponder responder) {
                                  receive_request({std::move(header.bytes), std::move(payload)}, has_origin,
                                                  std::move(responder));
                                });
  }
  dispatcher.register_handler(
      kPollGrants, [this](pb::PollGrantsRequest request) { return grants_.poll_grants(std::move(request)); });
  dispatcher.register_handler(kOpenRange, [this](pb::OpenRangeRequest request) -> Task<Result<pb::OpenRangeResponse>> {
    ZS_CO_TRY(open_range(request));
    co_return {};
  });
  dispatcher.register_handler(
      kCloseRange, [this](pb::CloseRangeRequest request) -> Task<Result<pb::CloseRangeResponse>> {
        ZS_CO_ASSIGN(const std::shared_ptr<Range> range, find_range(request.range_id()));
        if (range->get_root().epoch() != request.epoch() || range->get_state() == pb::RANGE_STATE_RECOVERING) {
          co_return make_error(ErrorCode::kNotOwner, "epoch={} of range={:016x} is not serving here", request.epoch(),
                               request.range_id());
        }
        ZS_CO_TRY(maintenance_.admit_ranges(request.added_range_count()));
        co_return co_await range->close();
      });
  dispatcher.register_handler(kSampleKeys,
                              [this](pb::SampleKeysRequest request) -> Task<Result<pb::SampleKeysResponse>> {
                                ZS_CO_ASSIGN(const std::shared_ptr<Range> range, find_range(request.range_id()));
                                pb::SampleKeysResponse response;
                                for (std::string& key : range->get_sampled_keys()) response.add_keys(std::move(key));
                                co_return response;
                              });
}

void RangeHost::receive_request(RpcMessage message, bool has_origin, RpcResponder responder) {
  auto request = std::make_unique<ForwardedRequest>(*this, std::move(responder));
  request->has_origin = has_origin;
  ReceivedRequest& received = request->received;
  Result<RangeCall> call = decode_verified_call(std::move(message), has_origin, received);
  if (!call) {
    request->responder.send_reply(std::unexpected(std::move(call).error()));
    return;
  }
  HostedRequest& hosted = request->hosted.emplace(fence_, received.stamp, received.sender_address, *call);
  hosted.operation.set_callback(Callback::bind_method<&ForwardedRequest::send_reply>(*request));
  forwarded_requests_.push_back(*request.release());
  start_request(hosted);
}

void RangeHost::ForwardedRequest::send_reply() {
  const std::unique_ptr<ForwardedRequest> owned(this);
  ZS_CHECK(hosted.has_value());
  const RangeCall& call = hosted->operation.get_call();
  if (Result<void>& status = hosted->operation.get_status();
      !has_origin && has_error(status, ErrorCode::kPossiblyLate)) {
    status = {};  // Without an origin, only an append is refused.
    *call.write_response = {.is_possible_replay = true};
  }
  responder.send_reply(encode_forwarded_response(host.finish_request(*hosted), call, has_origin));
}

void RangeHost::start_request(HostedRequest& request) {
  request.send_time =
      segments_.runtime.get_time() - std::max(fence_.compute_age(request.guard.get_stamp()).value_or(0s), Duration());
  request.range = find_range_of_key(request.operation.get_call().get_key());
  if (!request.range) {
    request.operation.finish(make_error(ErrorCode::kNotOwner, "it is being assigned to a gateway"));
  } else if (request.range->get_state() == pb::RANGE_STATE_RECOVERING &&
             !(request.range->is_read_only() && request.operation.get_call().is_query())) {
    request.operation.start_task(start_after_recovery(request));
  } else {
    request.range->start_operation(request.operation);
  }
}

Task<> RangeHost::start_after_recovery(HostedRequest& request) {
  if (co_await run_with_timeout(segments_.runtime, kRecoveryWaitTimeout, wait_until_recovered(request.range))) {
    request.range->start_operation(request.operation);
  } else {
    request.operation.finish(
        make_error(ErrorCode::kNotOwner, "it is failing over: {}", request.range->make_report().stall_reason()));
  }
}

Result<ResponseStamp> RangeHost::finish_request(HostedRequest& request) {
  Result<void>& status = request.operation.get_status();
  const RangeCall& call = request.operation.get_call();
  const size_t payload_size = call.get_payload_size();
  // A write that no range has accepted must not keep a part of the window.
  if (has_error(status, ErrorCode::kNotOwner) && payload_size > 0) write_queue_.remove_grant(get_write_id(call));
  ZS_TRY(std::move(status));
  const ClockReading now = fence_.read_clock();
  if (payload_size > 0) {
    window_.record_response(now.time, get_request_cost(payload_size),
                            now.time - request.send_time - request.operation.get_admission_wait());
    write_queue_.set_window_bytes(window_.get_window_bytes());
  }
  return ResponseStamp{now, get_unsolicited_bytes(gateway_thread_count_)};
}

void RangeHost::fill_report(pb::NodeReport& report) const {
  for (const HostedRange& hosted : ranges_) {
    pb::RangeReport& range_report = *report.add_ranges() = hosted.range->make_report();
    range_report.set_root_sequence(hosted.range->get_root().sequence());
    if (hosted.maintenance != nullptr) hosted.maintenance->fill_report(range_report);
  }
}

Result<void> RangeHost::open_range(const pb::OpenRangeRequest& request) {
  const pb::RangeRoot& root = request.root();
  const NodeIdentity& identity = membership_.get_identity();
  if (root.owner().node_id() != identity.node_id || root.owner().boot_id() != identity.boot_id) {
    return make_error(ErrorCode::kNotOwner, "range={:016x} is assigned to another gateway process", root.range_id());
  }
  if (!membership_.get_halt_reason().empty()) return make_error(ErrorCode::kUnavailable, "the cluster is halted");
  const auto [opened, is_first] = highest_opened_epochs_.try_emplace(root.range_id());
  if (!is_first && root.epoch() <= opened->second) return {};
  opened->second = root.epoch();

  for (const HostedRange& hosted : ranges_) {
    if (!has_overlap(hosted.range->get_root().interval(), root.interval())) continue;
    if (hosted.range->get_root().epoch() > root.epoch()) return {};
    hosted.range->stop("a later epoch was opened");
  }
  auto range = std::make_shared<Range>(segments_, coordinator_, maintenance_, config_, root, request.revision());
  scope_.spawn(run_range(ranges_.insert(ranges_.begin(), {.range = std::move(range)})));
  return {};
}

Task<> RangeHost::run_range(std::list<HostedRange>::iterator hosted) {
  std::shared_ptr<Range> range = hosted->range;
  TaskScope scope;
  scope.spawn(range->run());
  co_await range->wait_for_state(pb::RANGE_STATE_SERVING);
  if (range->get_state() == pb::RANGE_STATE_SERVING) {
    RangeMaintenance maintenance(*range, maintenance_);
    hosted->maintenance = &maintenance;
    membership_.request_report();
    co_await range->wait_for_state(pb::RANGE_STATE_CLOSING);
    hosted->maintenance = nullptr;
  }
  co_await scope.join_tasks();
  ranges_.erase(hosted);
  membership_.request_report();
  co_await Range::release_in_steps(std::move(range));
}

// Safety does not depend on this: it only frees a replaced owner's requests sooner.
Task<> RangeHost::stop_superseded_ranges() {
  while (true) {
    co_await membership_.get_change_condition().wait();
    for (const HostedRange& hosted : ranges_) {
      const pb::RangeRoot& root = hosted.range->get_root();
      const RangeRoute* route = membership_.find_route(root.interval().start());
      if (route != nullptr && route->epoch > root.epoch()) hosted.range->stop("the cluster map shows a later epoch");
      if (!membership_.get_halt_reason().empty()) hosted.range->stop("the cluster is halted");
    }
  }
}

// The list has the latest epochs first.
std::shared_ptr<Range> RangeHost::find_range_of_key(std::string_view key) const {
  for (const HostedRange& hosted : ranges_) {
    if (contains_key(hosted.range->get_root().interval(), key)) return hosted.range;
  }
  return nullptr;
}

Result<std::shared_ptr<Range>> RangeHost::find_range(uint64_t range_id) const {
  for (const HostedRange& hosted : ranges_) {
    if (hosted.range->get_root().range_id() == range_id) return hosted.range;
  }
  return make_error(ErrorCode::kNotOwner, "range={:016x} is not on this gateway thread", range_id);
}

}  // namespace zonestore
