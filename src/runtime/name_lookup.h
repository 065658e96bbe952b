#pragma once

#include <vector>

#include "runtime/event_loop.h"
#include "runtime/socket_address.h"

namespace zonestore {

// Like resolve_address(), without blocking. Concurrent calls for one address share a lookup, in the whole process. A
// lookup cannot be cancelled, so the retries for a name without an answer would otherwise occupy every worker thread.
Task<Result<std::vector<SocketAddress>>> look_up_address(EventLoop& loop, HostPort address);

}  // namespace zonestore
