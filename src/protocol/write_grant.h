// How a write waits for its turn at the owner of its key without its payload. See gateway/write_queue.h.
#pragma once

#include <xxhash.h>

#include "protocol/range_call.h"
#include "protocol/write_grant.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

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

// Counts the requests that have ended at an owner.
struct OwnerProgress {
  // If not, the owner is failing or recovering, not overloaded.
  bool is_serving_since(const OwnerProgress& earlier) const {
    return served_count != earlier.served_count && unavailable_count == earlier.unavailable_count;
  }

  uint64_t served_count = 0;
  uint64_t unavailable_count = 0;
};

// The Error::detail with which a payload leaves the owner's queue without its turn. The write keeps its
// position, and its next attempt should request a grant. kOverloaded means that the owner was serving other writes.
inline constexpr uint64_t kNoTurnDetail = UINT64_MAX;

inline constexpr const char* kOverloadedOwnerReason = "the owner of the key's range is overloaded";

inline bool has_missed_turn(const Error& error) {
  return error.detail == kNoTurnDetail &&
         (error.code == ErrorCode::kOverloaded || error.code == ErrorCode::kUnavailable);
}

inline constexpr Duration kMaxGrantPollWait = 100ms;
// The owner replies as soon as it has a decision, or after kMaxGrantPollWait.
// It needs the cluster version of kExecuteRequestWithOrigin.
inline constexpr RpcMethod<pb::PollGrantsRequest, pb::PollGrantsResponse> kPollGrants{222, RpcLane::kAppend, false};

}  // namespace zonestore
