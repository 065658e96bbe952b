#include "http/backlog_probe.h"

#include <sys/eventfd.h>

#include "base/log.h"

namespace zonestore {
namespace {

// A probe costs a system call and a loop iteration.
constexpr size_t kMinRequestsPerProbe = 64;

}  // namespace

BacklogProbe::BacklogProbe(EventLoop& loop, BacklogLimits limits)
    : loop_(loop), limits_(limits), event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), watcher_(loop, event_.get()) {
  ZS_CHECK(watcher_.is_watched(), "{}", watcher_.make_watch_error().message);
  watcher_.readable.is_ready = true;
}

bool BacklogProbe::observe_request() {
  ++request_count_;
  if (!watcher_.readable.is_ready) {
    return request_count_ > limits_.max_request_count && loop_.get_time() - start_time_ > limits_.max_delay;
  }
  if (request_count_ >= kMinRequestsPerProbe) {
    request_count_ = 0;
    start_time_ = loop_.get_time();
    watcher_.readable.is_ready = false;
    eventfd_write(event_.get(), 1);
  }
  return false;
}

}  // namespace zonestore
