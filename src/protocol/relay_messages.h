#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <optional>

#include "protocol/controller.pb.h"
#include "protocol/target_messages.h"
#include "rpc/rpc.h"

// Relayed replication: a gateway sends an append to one target, the relay, which forwards it to the other two.
// All three methods need Feature::kRelayedAppends. See journal/relayed-replication.md.
namespace zonestore {

inline constexpr size_t kRelayedReplicaCount = 3;

// Returns a copy of an encoded AppendRecordsRequest that names `replica`.
Buffer address_append(const Buffer& encoded_append, const ReplicaName& replica);

// Has each replica's target execute kAppendRecords with the same records and payload. It replies when all three have
// ended. Errors: kOverloaded, if it has executed nothing.
struct RelayAppendRequest {
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  std::array<ReplicaName, kRelayedReplicaCount> replicas;  // The relay's own is the first.
  uint64_t append_id = 0;                                  // Unique among the appends to these replicas.
  Duration timeout{};                                      // For each replica.
  Buffer encoded_append;
};

struct RelayAppendResponse {
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  // In the order of the request: each target's encoded SpaceResponse, or the error of its call.
  // Only kGetRelayStatus has empty elements, for the calls that are pending.
  std::array<std::optional<Result<Buffer>>, kRelayedReplicaCount> replies;
};

// Errors: kNotFound, if the append has not arrived or has ended.
struct GetRelayStatusRequest {
  boost::endian::little_uint64_t replica_id;  // The relay's.
  boost::endian::little_uint64_t append_id;
  // The reply waits until the append has been at the relay for this long, so that a queue before the relay does not
  // make the replicas appear late.
  boost::endian::little_uint32_t min_age_us;
};

// Succeeds once a probe has crossed the connection on which the relay forwards to that target.
// The probe is this request with a payload.
struct TestRelayLinkRequest {
  boost::endian::little_uint32_t target_id;
};

inline constexpr RpcMethod<RelayAppendRequest, RelayAppendResponse> kRelayAppend{123, RpcLane::kAppend};
inline constexpr RpcMethod<GetRelayStatusRequest, RelayAppendResponse> kGetRelayStatus{124, RpcLane::kAppend};
inline constexpr RpcMethod<TestRelayLinkRequest, pb::ProbeNodeResponse> kTestRelayLink{125, RpcLane::kAppend};

}  // namespace zonestore
