#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/coding_policy.pb.h"

namespace zonestore {

// The Reed-Solomon code to which GC converts closed segments. See check_coding() for the limits.
//
// With 9+3, the same data takes 1.33 zones instead of 3. It is off by default, because the product promises three
// replicas, and because a code needs more failure domains, network traffic and repair time. Turn it on with `zonestore
// coding` where flash dominates the cost (journal/erasure-coding.md).
struct CodingPolicy {
  bool operator==(const CodingPolicy&) const = default;
  bool is_off() const { return data_count == 0; }
  uint32_t get_member_count() const { return data_count + parity_count; }

  uint32_t data_count = 0;
  uint32_t parity_count = 0;
};

inline CodingPolicy decode_coding_policy(const pb::CodingPolicy& message) {
  return {message.data_count(), message.parity_count()};
}
pb::CodingPolicy encode_coding_policy(CodingPolicy policy, uint64_t version);

// Replaces `policy` if `other` has a higher version.
inline void keep_newer_policy(pb::CodingPolicy& policy, const pb::CodingPolicy& other) {
  if (other.version() > policy.version()) policy = other;
}

// The text is "K+M" or "off". Errors: kInvalidArgument.
Result<CodingPolicy> parse_coding_policy(std::string_view text);
std::string format_coding_policy(CodingPolicy policy);

}  // namespace zonestore
