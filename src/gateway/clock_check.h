#pragma once

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "gateway/incarnation.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Confirms the time of a write by the clocks of targets. A suspension stops all clocks of this host, and possibly the
// client's, so only the reply to a query that follows the request reveals it.
//
// Normally the replies to the write's own log round are that evidence, and no query is sent. If they do not confirm the
// date, the sender queries, and has the owner correct the date before the client gets its response.
class ClockCheck {
 public:
  ClockCheck(NodeEnvironment environment, ClusterView& view, Incarnation& incarnation)
      : environment_(environment), view_(view), incarnation_(incarnation) {}

  // Returns the number of a query that starts no earlier than this call. Concurrent calls share one.
  uint64_t request_query();
  bool is_answered(uint64_t query_number) const { return query_number <= answered_query_number_; }
  // Errors: kUnavailable.
  Task<Result<void>> wait_for_answer(uint64_t query_number, TimePoint deadline);
  // Returns a Unix time that the median of the failure domains has reached, or 0 if two were not ahead of the local
  // clock.
  uint32_t get_answer_s() const { return answer_s_; }
  // Whether a query must precede each write: while this host's clock is behind, or owners cannot confirm dates.
  bool must_precede_writes() const {
    return answer_s_ != 0 || !is_feature_enabled(view_.get_cluster_version(), Feature::kTargetTimes);
  }

 private:
  Task<> run_queries();
  Task<uint32_t> query_targets();

  NodeEnvironment environment_;
  ClusterView& view_;
  Incarnation& incarnation_;
  uint64_t requested_query_number_ = 0;
  uint64_t started_query_number_ = 0;
  uint64_t answered_query_number_ = 0;
  uint32_t answer_s_ = 0;
  Condition query_answered_;
  TaskScope scope_;
};

}  // namespace zonestore
