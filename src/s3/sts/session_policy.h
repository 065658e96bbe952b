#pragma once

#include <string_view>

#include "base/result.h"
#include "s3/auth/credentials.h"

namespace zonestore {

// Converts an IAM policy to the bucket, prefix and actions of a scope. It refuses every element that a scope cannot
// express, because ignoring one could grant more than the policy does. Errors: MalformedPolicyDocument.
Result<CredentialScope> parse_session_policy(std::string_view text);

}  // namespace zonestore
