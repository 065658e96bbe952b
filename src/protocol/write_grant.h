// How a write waits for its turn at the owner of its key without its payload. See maintenance/write_queue.h.
#pragma once

#include <xxhash.h>

#include <algorithm>

#include "protocol/range_call.h"
#include "protocol/write_grant.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// The payload bytes that an owner thread has admitted and not yet committed. The minimum is enough for full rounds, and
// for some throughput after the drives have suddenly become slow.
inline constexpr uint64_t kMaxWindowBytes = uint64_t{24} << 20;
inline constexpr uint64_t kInitialWindowBytes = kMaxWindowBytes / 4;
inline constexpr uint64_t kMinWindowBytes = kMaxWindowBytes / 8;

// Returns what each of `thread_count` gateway threads may have in flight to one owner without a grant.
constexpr uint64_t get_unsolicited_bytes(uint32_t thread_count) {
  return std::min(kMaxWindowBytes / thread_count, kMinWindowBytes);
}

// Returns the part of a window that a request occupies.
constexpr uint64_t get_request_cost(uint64_t payload_bytes) { return std::max(payload_bytes, uint64_t{16} << 10); }

// No payload waits longer at its owner before it is executed.
inline constexpr Duration kMaxQueueDelay = 1s;

// Returns the longest wait behind others that an attempt accepts, given the time since the request's first attempt.
// A retry transfers its body again, which costs nearly as much as serving a small write, so a shorter limit makes a
// backlog last. With a longer one, the waiting bodies would reach their gateway's AdmissionLimits, which know no order.
constexpr Duration get_queue_delay_limit(Duration age) { return kMaxQueueDelay + (age / 4); }

// A larger body is refused for overload only before it is read. See RangeClient::request_grant().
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

inline pb::WriteTicket make_write_ticket(uint64_t write_id, uint64_t credential_hash, uint64_t payload_size,
                                         bool may_be_shed) {
  pb::WriteTicket ticket;
  ticket.set_write_id(write_id);
  ticket.set_credential_hash(credential_hash);
  ticket.set_payload_size(payload_size);
  ticket.set_may_be_shed(may_be_shed);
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
