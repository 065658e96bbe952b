#pragma once

#include "http/message.h"

namespace zonestore {

enum class HttpMessageType : uint8_t { kRequest, kResponse };

// Parses an unshared buffer that holds a start line, headers and the empty line after them.
// Errors: kInvalidArgument, kNotImplemented (a transfer coding other than chunked).
Result<HttpHead> parse_http_head(HttpMessageType type, Buffer bytes);

}  // namespace zonestore
