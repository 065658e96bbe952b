#include "segment/replicated_append.h"

#include "base/probe.h"

namespace zonestore {
namespace {

static_assert(kRelayedReplicaCount == kReplicaCount);

constexpr Duration kAppendTimeout = 3s;
// Shorter, so that a silent replica ends in a reply that names it.
constexpr Duration kForwardTimeout = 2500ms;

bool is_unsent(const Result<Buffer>& reply) {
  return has_error(reply, ErrorCode::kUnreachable) || has_error(reply, ErrorCode::kOverloaded);
}

}  // namespace

size_t get_default_relay_index(const pb::Segment& segment) {
  return std::ranges::min_element(segment.replicas(), {}, &pb::Replica::replica_id) - segment.replicas().begin();
}

void prepare_relay_links(TargetMonitor& targets, const pb::Segment& segment) {
  for (const pb::Replica& relay : segment.replicas()) {
    for (const pb::Replica& replica : segment.replicas()) {
      if (&relay != &replica) targets.get_relay_links().check_relay_link(relay.target_id(), replica.target_id());
    }
  }
}

void ReplicatedAppend::start(const AppendRecordsRequest& request, BufferChain payload,
                             std::optional<size_t> relay_index, uint64_t append_id) {
  encoded_append_ = request.encode();
  payload_ = std::move(payload);
  append_id_ = append_id;
  bool is_relayed = relay_index.has_value();
  if (relay_index) {
    relay_index_ = *relay_index;
    for (const size_t position : {1, 2})
      is_relayed &= targets_.get_relay_links().check_relay_link(get_target_id(0), get_target_id(position));
    if (!is_relayed) ZS_PROBE("relay.link_unconfirmed");
  }
  if (!is_relayed) {
    for (int index = 0; index < kReplicaCount; ++index) send_directly(index);
    return;
  }
  RelayAppendRequest relayed{.append_id = append_id, .timeout = kForwardTimeout, .encoded_append = encoded_append_};
  for (size_t position = 0; position < kReplicaCount; ++position)
    relayed.replicas[position] = segment_.replicas(get_replica_index(position));
  relay_call_.set_callback(Callback::bind_method<&ReplicatedAppend::receive_relayed_replies>(*this));
  targets_.start_call(relay_call_, get_target_id(0), kRelayAppend, relayed, kAppendTimeout, payload_);
}

void ReplicatedAppend::cancel() {
  for (RpcCall& call : direct_calls_) call.cancel();
  relay_call_.cancel();
  status_.reset();
}

void ReplicatedAppend::send_directly(int replica_index) {
  const std::array<Callback, kReplicaCount> callbacks = {
      Callback::bind_method<&ReplicatedAppend::receive_direct_reply<0>>(*this),
      Callback::bind_method<&ReplicatedAppend::receive_direct_reply<1>>(*this),
      Callback::bind_method<&ReplicatedAppend::receive_direct_reply<2>>(*this)};
  const pb::Replica& replica = segment_.replicas(replica_index);
  direct_calls_[replica_index].set_callback(callbacks[replica_index]);
  targets_.start_encoded_call(direct_calls_[replica_index], replica.target_id(),
                              kAppendRecords.get_options(kAppendTimeout),
                              {address_append(encoded_append_, replica), payload_});
}

template <int kReplicaIndex>
void ReplicatedAppend::receive_direct_reply() {
  record_reply(kReplicaIndex, direct_calls_[kReplicaIndex].take_reply());
  end_if_idle();
}

void ReplicatedAppend::receive_relayed_replies() {
  status_.reset();
  Result<WithPayload<RelayAppendResponse>> relayed = relay_call_.take_reply();
  if (has_error(relayed, ErrorCode::kOverloaded)) {
    for (int index = 0; index < kReplicaCount; ++index) send_directly(index);
  } else if (!relayed) {
    record_reply(get_replica_index(0), std::unexpected(relayed.error()));
  } else {
    for (size_t position = 0; auto& reply : relayed->message.replies) {
      accept_relayed_reply(
          position++, reply ? *std::move(reply) : make_error(ErrorCode::kCorruption, "the relay has omitted a reply"));
    }
  }
  end_if_idle();
}

// It says nothing about the link between this gateway and the target, unless that is the relay.
void ReplicatedAppend::accept_relayed_reply(size_t position, Result<Buffer> encoded) {
  const uint32_t target_id = get_target_id(position);
  if (position > 0) targets_.get_relay_links().record_relay_outcome(get_target_id(0), target_id, encoded.has_value());
  // The direct call shows whether the target or only the link has failed.
  if (position > 0 && is_unsent(encoded)) {
    ZS_PROBE("relay.replica_sent_directly");
    send_directly(get_replica_index(position));
    return;
  }
  const Reply reply =
      encoded ? parse_rpc_reply<SpaceResponse>(RpcMessage{*std::move(encoded), {}}) : std::unexpected(encoded.error());
  if (reply) targets_.record_space(target_id, reply->message.space);
  record_reply(get_replica_index(position), reply);
}

void ReplicatedAppend::record_reply(int replica_index, const Reply& reply) {
  states_[replica_index] = reply ? State::kSucceeded : State::kFailed;
  listener_.handle_reply(replica_index, reply);
}

void ReplicatedAppend::end_if_idle() {
  if (std::ranges::none_of(direct_calls_, &RpcCall::is_pending)) listener_.handle_end();
}

void ReplicatedAppend::request_status(Duration min_age) {
  ZS_PROBE("relay.status_requested");
  status_ = std::make_unique<Status>();
  status_->call.set_callback(Callback::bind_method<&ReplicatedAppend::receive_status>(*this));
  const GetRelayStatusRequest request{segment_.replicas(get_replica_index(0)).replica_id(), append_id_,
                                      static_cast<uint32_t>(min_age / 1us)};
  targets_.start_call(status_->call, get_target_id(0), kGetRelayStatus, request, kAppendTimeout);
}

void ReplicatedAppend::receive_status() {
  auto reply = status_->call.take_reply();
  if (!reply) return;
  status_->response = std::move(reply->message);
  if (status_->is_overdue) suspect_late_targets();
}

void ReplicatedAppend::suspect_late_targets() {
  if (!relay_call_.is_pending()) {
    for (int index = 0; index < kReplicaCount; ++index) {
      if (!has_reply(index)) targets_.suspect_target(segment_.replicas(index).target_id());
    }
    return;
  }
  if (status_ != nullptr) status_->is_overdue = true;
  if (status_ == nullptr || !status_->response) {
    ZS_PROBE("relay.relay_suspected");
    targets_.suspect_target(get_target_id(0));
    return;
  }
  for (size_t position = 0; position < kReplicaCount; ++position) {
    if (const auto& reply = status_->response->replies[position]; reply && *reply) continue;
    ZS_PROBE("relay.replica_suspected");
    targets_.suspect_target(get_target_id(position));
    if (position > 0)
      targets_.get_relay_links().record_relay_outcome(get_target_id(0), get_target_id(position),
                                                      /*has_succeeded=*/false);
  }
}

}  // namespace zonestore
