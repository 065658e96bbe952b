// Decides whether a mutation may have been sent before the last change of its key, which it would then undo. Its client
// has timed out, closed its connection and continued, while the network or a proxy delayed the request.
//
// A request that may be that old meets two defenses. If its signing time suggests a delay it is refused, and only its
// retry passes. But a wrong clock can hide a delay, so it also waits until its client's close would have arrived.
//
// A request can also be delayed after its first byte has arrived: in its head, its body, a copy or a queue. Whatever
// the cause, it is refused if it is overtaken when it commits. journal/key-marks.md and journal/overtaken-requests.md
// have the reasons and the limits.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "protocol/cluster_version.h"
#include "protocol/key_mark.h"
#include "protocol/request_origin.h"
#include "runtime/runtime.h"

namespace zonestore {

// A gateway answers a refused request this late, so that the client's retry has a later signing time.
inline constexpr Duration kLateRequestRefusalDelay = 1s;

// A mutation that begins this long after a request may be the next step of a client that has given up on that request.
inline constexpr uint32_t kMinOvertakingLeadMs = 1000;

// The Unix time for KeyMark::changed_ms.
int64_t get_mark_time_ms(const Runtime& runtime);
// The Unix time for KeyMark::get_latest_start_ms(). One host's wrong clock shifts it by at most a few seconds.
int64_t get_start_time_ms(const Runtime& runtime, const ClusterVersion& version);

// Whether a request that began over kMinOvertakingLeadMs after the one of `head_age_ms` has changed the key.
// `now_ms` is from get_start_time_ms().
bool is_overtaken(const KeyMark& mark, int64_t head_age_ms, int64_t now_ms);
// Whether the client sent the request on the connection that made the change, and after that change.
bool follows_on_connection(const RequestOrigin& origin, const KeyMark& mark);
// Whether the signing time fits a request that was sent after the change. `now_ms` is the end of the origin's
// durations.
bool has_timely_signature(const RequestOrigin& origin, const KeyMark& mark, int64_t now_ms);
// Returns the mark of a change that follows `previous` now, without the fields that depend on its kind.
KeyMark advance_mark(const KeyMark& previous, const RequestOrigin& origin, const Runtime& runtime,
                     const ClusterVersion& version);

// Recognizes a client whose clock is wrong: unlike the sender of a late request, it reacts to a refusal.
class RefusalLog {
 public:
  struct Attempt {
    uint32_t signed_s = 0;
    TimePoint head_time;
    TimePoint end_time;  // Of the last byte.
    TimePoint time;      // Of its arrival at the owner.
  };

  // Returns true if `attempt` is a newly signed repetition of a request that was just refused. Otherwise records its
  // refusal. `call_hash` is equal for the attempts of one call. With `may_be_slow`, a third attempt passes after any
  // pause, so that a wrong clock does not lock out a script that retries once a minute.
  bool admit_retry(uint64_t call_hash, const Attempt& attempt, bool may_be_slow);

 private:
  using RefusalMap = boost::unordered_flat_map<uint64_t, std::vector<Attempt>>;

  // The body of a retry may take hours, so refusals are discarded by their number and not by their age.
  RefusalMap refusals_;
  RefusalMap older_refusals_;
  size_t refusal_count_ = 0;  // In `refusals_`.
};

}  // namespace zonestore
