#pragma once

#include <cstdint>
#include <string>

#include "cluster/cluster_view.h"
#include "rpc/rpc.h"

namespace zonestore {

// Asks the ranges of a closed or deleted bucket, whose backlogs only shrink. Requires: Feature::kPredecessorBacklogs.
class BacklogPoller {
 public:
  BacklogPoller(RpcTransport& transport, const ClusterView& view) : transport_(transport), view_(view) {}

  // Returns true also if a range does not answer. An empty `webhook` stands for all of them.
  Task<bool> may_have_backlog(uint64_t bucket_id, std::string webhook = "") const;

 private:
  RpcTransport& transport_;
  const ClusterView& view_;
};

}  // namespace zonestore
