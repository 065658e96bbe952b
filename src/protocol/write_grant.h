// How a write waits for its turn at the owner of its key without its payload. See maintenance/write_queue.h.
#pragma once

#include <xxhash.h>

#include <algorithm>

#include "protocol/range_call.h"
#include "protocol/write_grant.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// Of an owner thread. Its credits add up to less than twice its window.
inline constexpr uint64_t kMaxWindowBytes = uint64_t{24} << 20;
inline constexpr uint64_t kInitialWindowBytes = kMaxWindowBytes / 4;

// Returns the credit that a request occupies.
constexpr uint64_t get_request_cost(uint64_t payload_bytes) { return std::max(payload_bytes, uint64_t{16} << 10); }

// No payload waits longer at its owner before it is executed.
inline constexpr Duration kMaxQueueDelay = 1s;

// Returns how long a request waits behind others before it may be shed, given the time since its first attempt.
// Refusing at once would let clients that retry without a delay use up the CPU. Each retry transfers its body again,
// and younger writes overtake it meanwhile, so the limit grows with `age`.
constexpr Duration get_queue_delay_limit(Duration age) { return 200ms + (age / 4); }

// A larger body is refused for overload only before it is read. See RangeClient::admit_body().
inline constexpr uint64_t kMaxUnadmittedBodySize = uint64_t{256} << 10;

// The id of a large body, whose bytes are unknown when it first waits, and of a request that has no body.
inline uint64_t get_write_id(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// Is equal for all attempts of a write, through any gateway. It depends on the bytes, because otherwise a write's
// success would end the seniority of another write to its key. A collision changes only the order of admission.
inline uint64_t get_write_id(const RangeCall& call) {
  const WriteRequest* write = call.write;
  if (write == nullptr || write->step != WriteStep::kCommit || write->continues_body() ||
      write->payload.size() > kMaxUnadmittedBodySize) {
    return get_write_id(call.get_key());
  }
  return XXH3_64bits_withSeed(write->key.data(), write->key.size(), write->append_offset ^ write->chunk_crc32cs[0]);
}

inline pb::WriteTicket make_write_ticket(uint64_t write_id, uint64_t credential_hash, uint64_t payload_size) {
  pb::WriteTicket ticket;
  ticket.set_write_id(write_id);
  ticket.set_credential_hash(credential_hash);
  ticket.set_payload_size(payload_size);
  return ticket;
}

// The Error::detail of kUnavailable for a payload that has left the owner's queue without its turn, and is not shed.
// It keeps its position, and its next attempt should request a grant.
inline constexpr uint64_t kNoTurnDetail = UINT64_MAX;

inline constexpr const char* kBacklogReason = "its owner has a backlog of requests";
inline constexpr const char* kOverloadedOwnerReason = "the owner of the key's range is overloaded";

inline bool has_missed_turn(const Error& error) {
  return error.code == ErrorCode::kUnavailable && error.detail == kNoTurnDetail;
}

inline constexpr Duration kMaxGrantPollWait = 100ms;
// The owner replies as soon as it has a decision, or after kMaxGrantPollWait.
// It needs the cluster version of kExecuteRequestWithOrigin.
inline constexpr RpcMethod<pb::PollGrantsRequest, pb::PollGrantsResponse> kPollGrants{222, RpcLane::kAppend, false};

}  // namespace zonestore
