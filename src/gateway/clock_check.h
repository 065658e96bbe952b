#pragma once

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "gateway/caller.h"

namespace zonestore {

// Confirms the time of a write by a clock of another host. A suspension stops all clocks of this one, so only a message
// that was sent after it reveals it: the request itself, or a reply to a query that follows the request.
class ClockCheck {
 public:
  ClockCheck(NodeEnvironment environment, ClusterView& view) : environment_(environment), view_(view) {}

  // Whether the client's clock agrees with the local one. True without a `caller`.
  bool is_confirmed_by(const Caller* caller) const;
  // Returns a Unix time in seconds that targets in two failure domains have reached, or 0 once two are not ahead of the
  // local clock. Concurrent calls share a query. Errors: kUnavailable.
  Task<Result<uint32_t>> read_target_time();

 private:
  Task<Result<uint32_t>> share_query();
  Task<uint32_t> query_targets();

  NodeEnvironment environment_;
  ClusterView& view_;
  Semaphore query_lock_{1};
  uint64_t started_query_count_ = 0;
  uint64_t answered_query_number_ = 0;
  uint32_t answer_s_ = 0;
};

}  // namespace zonestore
