#pragma once

#include <optional>

#include "base/result.h"
#include "protocol/request_origin.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

// The close of a client that has timed out follows its delayed request by up to one round trip, or a retransmission.
inline constexpr Duration kDefaultCloseWait = 300ms;

// When and how one mutation reached the gateway, and the waits that follow from that. See range/late_request_rule.h.
class RequestTiming {
 public:
  struct Arrival {
    int64_t signed_s = 0;  // By the client's clock.
    bool is_presigned = false;
    TimePoint head_time;
    TimePoint end_time;         // Of the last byte.
    Duration buffering_time{};  // For which a proxy had the head before `head_time`.
    // On the client's own connection, if the request arrived after it.
    std::optional<TimePoint> previous_response_time;
    Duration clock_lead{};  // Of the client's clock, as the requests of that connection have shown.
    uint64_t connection_id = 0;
    uint32_t request_number = 0;
    Duration close_wait{};  // How long the close of a client that has given up may trail its request.
    // The client may close without reading the response, so its close matters only if the request could undo something.
    bool may_close_early = false;
    // It always does, also if a proxy hides that. Only the signing time of its URL can show that it undoes nothing.
    bool always_closes_early = false;
  };

  // Requires: the whole request has been read.
  RequestTiming(Runtime& runtime, const Arrival& arrival);

  // Leaves `bucket_created_s` as it is.
  void fill_origin(RequestOrigin& origin) const;
  bool appears_delayed() const { return appears_delayed_; }
  // Whether the client may have given up although its close has not counted yet.
  bool may_be_abandoned() const;
  bool assumes_close() const { return arrival_.always_closes_early && has_awaited_close_; }
  bool ignores_close() const { return arrival_.may_close_early && may_be_abandoned(); }

  // Afterwards may_be_abandoned() is false. The keys of a DeleteObjects share both waits.
  Task<> wait_for_close();
  Task<> wait_before_refusal();

 private:
  Runtime& runtime_;
  const Arrival arrival_;
  const TimePoint close_deadline_ = runtime_.get_time() + arrival_.close_wait;
  const bool is_prompt_;
  const bool appears_delayed_;
  bool has_awaited_close_ = false;
  std::optional<TimePoint> refusal_time_;
};

// Returns the client's error for kPossiblyLate after kLateRequestRefusalDelay. `timing` may be null.
Task<Result<void>> refuse_late_request(Runtime& runtime, RequestTiming* timing, std::string reason);

}  // namespace zonestore
