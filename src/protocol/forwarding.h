// What a gateway thread and the owner of a key exchange beside a client's request and its response. The structs with
// only integers are sent as they are in memory.
#pragma once

#include "protocol/range.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

struct ClockReading {
  uint64_t boot_id = 0;  // Of the process whose monotonic clock it is. 0 if the time is unknown.
  TimePoint time;
};

// Identifies one attempt of a request. See MutationFence.
struct RequestStamp {
  uint64_t incarnation = 0;  // Of the sender.
  uint64_t sequence = 0;     // 0 unless it is a mutation that a client can observe.
  ClockReading owner_clock;  // The sender last checked the client no earlier than this.
};

struct ResponseStamp {
  ClockReading owner_clock;
  uint64_t credit_bytes = 0;  // See CreditIssuer.
};

struct ForwardedRequest {
  const pb::RangeRequest& get_request() const {
    return borrowed_request != nullptr ? *borrowed_request : parsed_request;
  }

  Buffer encode() const;
  Result<void> decode(const Buffer& header);

  RequestStamp stamp;
  std::string sender_address;                          // Empty if the sender is the owner, or the sequence is 0.
  const pb::RangeRequest* borrowed_request = nullptr;  // At the sender.
  pb::RangeRequest parsed_request;                     // At the receiver.
};

struct ForwardedResponse {
  Buffer encode() const;
  Result<void> decode(const Buffer& header);

  ResponseStamp stamp;
  pb::RangeResponse response;
};

// kNotOwner means that the request did not execute.
inline constexpr RpcMethod<ForwardedRequest, ForwardedResponse> kExecuteRequest{200, RpcLane::kAppend, false};
// From an owner to the sender of a mutation. It has only the stamp, with the owner's current time. Errors: kFenced.
inline constexpr RpcMethod<ForwardedRequest, ForwardedResponse> kConfirmMutation{220, RpcLane::kControl};

}  // namespace zonestore
