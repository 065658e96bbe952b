#pragma once

#include "rpc/frame.h"
#include "rpc/tcp_transport.h"
#include "runtime/cpu_throttle.h"

namespace zonestore {

// Authenticates an accepted connection and serves its requests. Returns the error that ended it.
Task<Result<void>> serve_rpc_connection(EventLoop& loop, const TcpTransportOptions& options, CpuThrottle& tls_throttle,
                                        std::unique_ptr<Stream> stream, RequestCallback on_request);

}  // namespace zonestore
