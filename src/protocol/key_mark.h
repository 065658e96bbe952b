// What an owner stores about the last change of a key, to recognize a request that was sent before that change.
// range/late_request_rule.h has the rule.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

#include "protocol/object_fields.h"

namespace zonestore {

// A signature is valid for 15 minutes on a clock that may be 15 minutes ahead, so no signed request is older.
inline constexpr int64_t kMarkLifetimeMs = std::chrono::milliseconds(std::chrono::minutes(30)).count();
inline constexpr uint32_t kStartLagUnitMs = 100;
// Two given connections have equal ids with a probability of 3e-11.
inline constexpr uint64_t kConnectionIdMask = (uint64_t{1} << 35) - 1;

// Times are Unix times. A field that is 0 is unknown, or the event has not occurred within kMarkLifetimeMs.
struct KeyMark {
  bool operator==(const KeyMark&) const = default;
  // No request that has changed the key began later.
  int64_t get_latest_start_ms() const { return changed_ms - start_lag_ms; }

  int64_t changed_ms = 0;  // Each change of the key increases it.
  uint64_t connection_id = 0;
  uint32_t request_number = 0;  // On the writer's connection.
  uint32_t signed_s = 0;        // By the writer's clock.
  uint32_t max_signed_s = 0;    // Of this writer and the earlier ones.
  int32_t clock_offset_ms = 0;  // `signed_s` minus the arrival time of the writer's request.
  uint32_t replaced_s = 0;      // When an object of the key was last replaced or deleted.
  uint32_t md5_entry_s = 0;     // When a request with If-Match last did that. See range/etag_history.h.
  uint32_t md5_filter_s = 0;    // When `md5_filter` last grew.
  uint64_t md5_filter = 0;
  uint32_t start_lag_ms = 0;        // A multiple of kStartLagUnitMs, up to kMarkLifetimeMs.
  bool assigns_etag = false;        // The change was an upload, or an append of at least one byte.
  bool assigns_generation = false;  // The change created, replaced or deleted the object.
};

// The stored form: a sequence of varints, of which any after the first may be absent. See docs/on-disk-format.md.
using EncodedMark = InlineBytes<63>;

EncodedMark encode_mark(const KeyMark& mark);
// Empty `bytes` give a mark without a time.
KeyMark decode_mark(std::string_view bytes);
// Both equal their counterparts for decode_mark(bytes).
int64_t decode_mark_time_ms(std::string_view bytes);
std::string_view keep_only_mark_time(std::string_view bytes);

inline bool is_within_mark_lifetime(int64_t time_ms, int64_t now_ms) {
  return time_ms != 0 && now_ms - time_ms < kMarkLifetimeMs;
}

}  // namespace zonestore
