#pragma once

#include <cstdint>

#include "s3/form/form_parser.h"
#include "s3/limits.h"

namespace zonestore {

struct FileSizeLimits {
  uint64_t min_size = 0;
  uint64_t max_size = kMaxBodySize;
};

// Checks that the field `policy` has not expired, that the fields satisfy all its conditions, and that it has a
// condition for each field. Errors: InvalidPolicyDocument, AccessDenied.
Result<FileSizeLimits> check_form_policy(const Form& form, int64_t unix_time_s);
// Returns nothing if the field `policy` is malformed.
std::optional<int64_t> parse_policy_expiration(const Form& form);

}  // namespace zonestore
