#pragma once

#include <chrono>

#include "protocol/range_call.h"

// Keeps a delayed copy of an append from recreating its trip after a deletion, and from extending the key's next
// object.
//
// The object, and then its tombstone, has an append stamp: the latest signing time of the appends to the key's trips,
// and a fingerprint of the latest first append's body. Signing times are compared only with each other, so the client's
// clock may be wrong. A stamp of 0 matches nothing. A request that matches is refused like a late one; see
// late_request_rule.h.
namespace zonestore {

// Whether a gateway reports by `write` that it has found the bytes of a first append to be stored. No client can send
// an append that is empty and not final.
inline bool is_retry_confirmation(const WriteRequest& write) {
  return write.step == WriteStep::kCommit && write.append_offset == 0 && write.payload.empty() && !write.is_final;
}

// Returns the key's stamp after the append `write`.
uint64_t advance_append_stamp(uint64_t stamp, const WriteFields& write);
// Returns `stamp` with a signing time of at least `signed_s`, unless it is 0.
uint64_t raise_signing_time(uint64_t stamp, uint32_t signed_s);
// Returns `stamp`, which is at least `age` old. Once its second has passed on the client's clock, no new request is
// signed in it, so the result has a fingerprint that matches all bytes.
uint64_t widen_append_stamp(uint64_t stamp, std::chrono::milliseconds age);
// Whether `write` is a first append that was signed before the stamp, or in the same second with the stamp's bytes.
bool matches_append_stamp(uint64_t stamp, const WriteFields& write);
// Returns the earliest signing time of a new request from the client whose append has `stamp`.
uint32_t get_min_signing_time(uint64_t stamp);

}  // namespace zonestore
