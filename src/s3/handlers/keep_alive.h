#pragma once

#include "s3/s3_request.h"
#include "s3/xml.h"

// A slow operation sends status 200 and its root element's start tag early, and then whitespace. If it fails, its
// connection closes within the body, so that a client which checks only the status sees the failure too.
namespace zonestore::s3_handlers {

// pyarrow times out after 3 s below one byte per second, and the documented nginx after 5 s without a byte.
inline constexpr Duration kKeepAliveInterval = 1s;

// Sends the output of `xml`, which must be between two elements, and whitespace. The remainder of the document must
// follow with S3Request::send_listing().
Task<Result<void>> send_keep_alive(S3Request& request, XmlWriter& xml);

// Calls send_keep_alive() at each kKeepAliveInterval, until it fails or is cancelled, if the client notices a close.
Task<> send_keep_alives(S3Request& request, XmlWriter& xml);

}  // namespace zonestore::s3_handlers
