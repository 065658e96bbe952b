// What a gateway thread and the owner of a key exchange beside a client's request and its response. The structs with
// only integers are sent as they are in memory.
#pragma once

#include "protocol/range_call.h"
#include "rpc/rpc.h"

namespace zonestore {

struct ClockReading {
  uint64_t boot_id = 0;  // Of the process whose monotonic clock it is. 0 if the time is unknown.
  TimePoint time;
};

// Identifies one attempt of a request. See MutationFence.
struct RequestStamp {
  Buffer encode() const;
  Result<void> decode(const Buffer& header);

  uint64_t incarnation = 0;            // Of the sender.
  uint32_t sequence = 0;               // 0 unless it is a mutation that a client can observe.
  uint32_t extrapolation_us : 31 = 0;  // Of such a mutation: `owner_clock` exceeds the owner's latest reading by less.
  uint32_t may_be_abandoned : 1 = 0;   // See MutationGuard.
  ClockReading owner_clock;            // The sender last checked the client no earlier than this.
};

struct ResponseStamp {
  ClockReading owner_clock;
  uint64_t credit_bytes = 0;  // What a sender of 0.3.0 may have in flight. Later versions ignore it.
};

// An RPC header that the functions below encode and decode.
struct EncodedHeader {
  Buffer encode() const { return bytes; }
  Result<void> decode(Buffer header) {
    bytes = std::move(header);
    return {};
  }

  Buffer bytes;
};

// In all of these, `has_origin` selects the layouts of kExecuteRequestWithOrigin instead of those of kExecuteRequest.

// `sender_address` is needed only if the stamp has a sequence.
Buffer encode_forwarded_request(const RequestStamp& stamp, std::string_view sender_address, const RangeCall& call,
                                bool has_origin);
// `outcome` is that of `call`.
Result<RpcMessage> encode_forwarded_response(Result<ResponseStamp> outcome, const RangeCall& call, bool has_origin);
// Fills in the response and the generation of `call`.
Result<ResponseStamp> decode_forwarded_response(const Buffer& header, const RangeCall& call, bool has_origin);

// Holds a forwarded request and its response at the owner.
class ReceivedRequest {
 public:
  // The result refers to this object. Call it once.
  Result<RangeCall> decode_call(RpcMessage message, bool has_origin);

  RequestStamp stamp;
  std::string sender_address;

 private:
  struct Messages {
    pb::RangeRequest request;
    pb::RangeResponse response;
  };

  WriteRequest write_;
  WriteResponse write_response_;
  uint64_t generation_ = 0;
  std::unique_ptr<Messages> messages_;  // Null for a write.
};

// kNotOwner means that the request did not execute.
inline constexpr RpcMethod<EncodedHeader, EncodedHeader> kExecuteRequest{200, RpcLane::kAppend, false};
// Replaces it with Feature::kKeyMarks. The request adds a RequestOrigin, and the reply the key's generation.
inline constexpr RpcMethod<EncodedHeader, EncodedHeader> kExecuteRequestWithOrigin{221, RpcLane::kAppend, false};
// From an owner to the sender of a mutation. The stamp has the owner's current time. Errors: kFenced.
inline constexpr RpcMethod<RequestStamp, EncodedHeader> kConfirmMutation{220, RpcLane::kControl};

}  // namespace zonestore
