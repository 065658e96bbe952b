#pragma once

#include <functional>

#include "base/result.h"

namespace zonestore {

// Linux frees the memory of a killed process before it closes its sockets, which takes about 0.2 s per GiB and delays
// the refused connections that start a failover. This starts an idle process that shares the address space and exits
// after this one, so that it frees the memory instead (journal/large-failover.md). Call it once, before opening a
// socket.
Result<void> start_address_space_holder();

// While it exists, the holder calls `handler` once all threads of this process have ended. The handler must not lock or
// allocate. At most one may exist.
class CrashHandler {
 public:
  explicit CrashHandler(std::function<void()> handler);
  CrashHandler(const CrashHandler&) = delete;
  ~CrashHandler();

 private:
  const std::function<void()> handler_;
};

}  // namespace zonestore
