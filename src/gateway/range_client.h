#pragma once

#include <map>
#include <set>

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "gateway/mutation_fence.h"
#include "gateway/owner_window.h"
#include "protocol/range.pb.h"

namespace zonestore {

class RangeHost;

// How long a request waits for its range to have an owner, or for its data to be readable.
inline constexpr Duration kRequestHoldTimeout = 4s;

// Sends requests to the owner of their key, on this thread or any other.
class RangeClient {
 public:
  RangeClient(NodeEnvironment environment, ClusterView& view, RangeHost& host, Incarnation& incarnation,
              MutationFence& fence)
      : environment_(environment), view_(view), host_(host), incarnation_(incarnation), fence_(fence) {}

  // Follows the range to a new owner. A mutation is sent again only if it provably did not execute.
  // That of a `caller` is fenced: it gets a stamp, or fails with kFenced.
  Task<Result<pb::RangeResponse>> send_request(const pb::RangeRequest& request, const BufferChain& payload,
                                               const Caller* caller = nullptr);

  void set_gateway_thread_count(uint32_t count) { gateway_thread_count_ = std::max(count, 1U); }

  // Returns the owners whose window has delayed a request since the last call.
  std::set<std::string> take_backlogged_addresses() { return std::exchange(backlogged_addresses_, {}); }

 private:
  // Requests without a payload have their own window, because writes may wait for free zones.
  struct Windows {
    OwnerWindow payloads;
    OwnerWindow metadata;
    MutationFence::OwnerState fence_state;
  };

  const std::string& find_owner_address(const pb::RangeRequest& request) const;
  Task<Result<pb::RangeResponse>> send_to_owner(const pb::RangeRequest& request, const BufferChain& payload,
                                                const Caller* caller, TimePoint deadline, bool was_held);
  // Errors: kOverloaded; kUnavailable if the key's owner changes or `deadline` passes.
  Task<Result<Semaphore::Permit>> wait_for_window(const pb::RangeRequest& request, OwnerWindow& window,
                                                  uint64_t unit_count, TimePoint deadline, bool was_held);
  bool may_shed_request(const pb::RangeRequest& request) const;
  Task<Result<pb::RangeResponse>> forward_request(const pb::RangeRequest& request, const BufferChain& payload,
                                                  const std::string& address, pb::MutationStamp& stamp,
                                                  MutationFence::OwnerState& owner);

  NodeEnvironment environment_;
  ClusterView& view_;
  RangeHost& host_;
  Incarnation& incarnation_;
  MutationFence& fence_;
  uint32_t gateway_thread_count_ = 1;
  std::set<std::string> backlogged_addresses_;
  uint32_t active_request_count_ = 0;
  TimePoint held_response_time_;            // Of the last request that had to wait for an owner.
  std::map<std::string, Windows> windows_;  // By owner address.
};

}  // namespace zonestore
