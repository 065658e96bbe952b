#pragma once

#include "gateway/request_timing.h"

namespace zonestore {

class S3Request;

// For how long a proxy has buffered the request's body. A false value affects only the client's own request.
Duration get_buffering_time(const S3Request& request);
// Requires: the whole request has just been read.
RequestTiming::Arrival describe_arrival(const S3Request& request);

}  // namespace zonestore
