#pragma once

#include "runtime/event_loop.h"

namespace zonestore {

// A backlog is excessive once it exceeds both limits. A refusal costs nearly as much as a small write, so a shorter
// delay makes a backlog last. With a longer one, the loop reads requests whose clients have timed out.
struct BacklogLimits {
  Duration max_delay = 300ms;
  size_t max_request_count = 512;
};

// Measures how long requests wait in the kernel before a saturated event loop reads them. epoll returns descriptors in
// FIFO order, so the probe makes an eventfd ready: every request that is read before that event has waited longer.
class BacklogProbe {
 public:
  BacklogProbe(EventLoop& loop, BacklogLimits limits);

  // Call it for each request that the loop reads. Returns whether the request is part of an excessive backlog.
  bool observe_request();

 private:
  EventLoop& loop_;
  const BacklogLimits limits_;
  FileDescriptor event_;
  DescriptorWatcher watcher_;
  TimePoint start_time_;
  size_t request_count_ = 0;  // Since start_time_.
};

}  // namespace zonestore
