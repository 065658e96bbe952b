#pragma once

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "protocol/range.pb.h"

namespace zonestore {

class RangeHost;

// How long a request waits for its range to have an owner, or for its data to be readable.
inline constexpr Duration kRequestHoldTimeout = 4s;

// Sends requests to the owner of their key, on this thread or any other.
class RangeClient {
 public:
  RangeClient(NodeEnvironment environment, ClusterView& view, RangeHost& host)
      : environment_(environment), view_(view), host_(host) {}

  // Follows the range to a new owner. A mutation is sent again only if it provably did not execute.
  Task<Result<pb::RangeResponse>> send_request(const pb::RangeRequest& request, const BufferChain& payload);

 private:
  Task<Result<pb::RangeResponse>> send_to_owner(const pb::RangeRequest& request, const BufferChain& payload);
  Task<Result<pb::RangeResponse>> forward_request(const pb::RangeRequest& request, const BufferChain& payload,
                                                  std::string address);

  NodeEnvironment environment_;
  ClusterView& view_;
  RangeHost& host_;
};

}  // namespace zonestore
