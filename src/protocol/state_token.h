// Keeps a delayed command of an administrator from undoing a later change.
//
// A request that changes something has the field `state_token`, which is 0 at first. Unless the token names the current
// state of what the request changes, the request has no effect, and its error has the current token. Only a command
// that is still running repeats the request with that. Release 0.4.0 omits the field, and ignores it.
#pragma once

#include <optional>

#include "base/result.h"

namespace zonestore {

// Requires: `current_token` is not 0.
inline std::unexpected<Error> make_state_token_error(uint64_t current_token) {
  auto error = make_error(ErrorCode::kConflict, "other requests keep changing what this command changes");
  error.error().detail = current_token;
  return error;
}

inline bool has_state_token(const Error& error) { return error.code == ErrorCode::kConflict && error.detail != 0; }

template <typename Request>
std::optional<uint64_t> find_state_token(const Request& request) {
  return request.has_state_token() ? std::optional(request.state_token()) : std::nullopt;
}

inline Result<void> check_state_token(std::optional<uint64_t> token, uint64_t current_token) {
  if (!token || *token == current_token) return {};
  return make_state_token_error(current_token);
}

}  // namespace zonestore
