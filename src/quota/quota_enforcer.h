#pragma once

#include <map>

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "protocol/quota.pb.h"
#include "range/range.h"
#include "runtime/task_scope.h"

namespace zonestore {

class RangeQuotas;

// Runs the RangeQuotas of one gateway thread, and sends their reports to the ledger together. It must outlive the
// ranges and the dispatcher.
class QuotaEnforcer {
 public:
  QuotaEnforcer(NodeEnvironment environment, const ClusterView& view);

  // Serves kPollQuotaRanges.
  void register_handlers(RpcDispatcher& dispatcher);
  // For RangeConfig::serve_quotas. Never ends.
  Task<> serve_range(Range& range);

 private:
  struct ServedRange {
    RangeQuotas& quotas;
    uint64_t answered_round = 0;
  };

  // The next round starts at most `interval` after the start of the previous one.
  void request_report(Duration interval);
  Task<> send_reports();
  Task<> send_round();
  Task<Result<pb::PollQuotaRangesResponse>> answer_poll(pb::PollQuotaRangesRequest request);

  NodeEnvironment environment_;
  const ClusterView& view_;
  std::map<uint64_t, ServedRange> ranges_;  // By a number that is never reused.
  uint64_t served_range_count_ = 0;
  TimePoint round_start_time_;
  TimePoint next_round_time_ = TimePoint::max();
  Condition report_requested_;
  uint64_t started_round_count_ = 0;
  uint64_t ended_round_count_ = 0;
  Condition round_ended_;
  TaskScope scope_;
};

}  // namespace zonestore
