#include "protocol/coding_policy.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <vector>

namespace zonestore {

pb::CodingPolicy encode_coding_policy(CodingPolicy policy, uint64_t version) {
  pb::CodingPolicy message;
  message.set_version(version);
  message.set_data_count(policy.data_count);
  message.set_parity_count(policy.parity_count);
  return message;
}

Result<CodingPolicy> parse_coding_policy(std::string_view text) {
  const std::string input(text);
  if (absl::EqualsIgnoreCase(input, "off")) return CodingPolicy();
  const std::vector<std::string> counts = absl::StrSplit(input, '+');
  CodingPolicy policy;
  if (counts.size() == 2 && absl::SimpleAtoi(counts[0], &policy.data_count) &&
      absl::SimpleAtoi(counts[1], &policy.parity_count) && !policy.is_off()) {
    return policy;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid code {:?}: expected `off`, or K+M with K data and M parity members, such as 9+3", text);
}

std::string format_coding_policy(CodingPolicy policy) {
  return policy.is_off() ? "off" : fmt::format("{}+{}", policy.data_count, policy.parity_count);
}

}  // namespace zonestore
