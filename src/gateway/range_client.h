#pragma once

#include <set>
#include <unordered_map>

#include "gateway/clock_check.h"
#include "gateway/grant_client.h"
#include "gateway/mutation_fence.h"
#include "gateway/send_window.h"
#include "protocol/chunk_copy_methods.h"

namespace zonestore {

class RangeHost;

// How long a request waits for its range to have an owner, or for its data to be readable.
inline constexpr Duration kRequestHoldTimeout = 4s;

// Sends requests to the owner of their key, on this thread or any other. While that owner has a backlog, a write
// waits for a grant from its WriteQueue.
class RangeClient {
 public:
  RangeClient(NodeEnvironment environment, ClusterView& view, RangeHost& host, Incarnation& incarnation,
              MutationFence& fence, std::string host_id, bool batches_writes)
      : environment_(environment),
        view_(view),
        host_(host),
        incarnation_(incarnation),
        fence_(fence),
        host_id_(std::move(host_id)),
        batches_writes_(batches_writes) {}

  // Follows the range to a new owner. A mutation is sent again only if it provably did not execute, or stages a piece.
  // Errors: kFenced (see Incarnation and late_request_rule.h), kOverloaded (it queued too long for a working owner),
  // and those of the request.
  Task<Result<void>> send_call(RangeCall call, const Caller* caller);
  Task<Result<pb::RangeResponse>> send_request(const pb::RangeRequest& request);
  // Lets a large body take its position in the owner's WriteQueue before it is read, so that it is refused unread.
  // Errors: kOverloaded.
  Task<Result<void>> request_grant(std::string key, const Caller* caller);
  bool can_stage_copies() const { return is_feature_enabled(view_.get_cluster_version(), Feature::kChunkCopies); }
  bool can_stage_pieces() const { return is_feature_enabled(view_.get_cluster_version(), Feature::kBufferedPieces); }
  // Makes one attempt, which does not wait for a turn. Requires: can_stage_copies().
  Task<Result<pb::StageCopiesResponse>> stage_copies(const pb::StageCopiesRequest& request, const Caller* caller);

  // See NodeReport.late_owner_addresses.
  std::set<std::string> take_late_owner_addresses() { return std::exchange(late_owner_addresses_, {}); }

 private:
  using Reply = Result<ResponseStamp>;

  struct Lane {
    SendWindow window;
    // Of this thread's requests that have ended.
    uint64_t served_count = 0;
    uint64_t unavailable_count = 0;
  };

  struct Owner {
    std::string address;
    MutationFence::OwnerState fence_state;
    // Requests without a payload have their own window, because writes may wait for free zones.
    Lane payloads;
    Lane metadata;
    std::optional<GrantClient> grants;  // Created on first use.
    // Until then every write requests a grant, because the owner has recently returned one without its turn.
    TimePoint backlog_end_time = TimePoint::min();
  };

  struct Attempt {
    std::string_view key;
    const Caller* caller = nullptr;
    Owner& owner;
    Lane& lane;
    uint64_t payload_bytes = 0;
    bool needs_grant = false;
    SendWindow::Slot slot;
    MutationFence::PendingMutation pending{};
    RequestStamp stamp{};
    TimePoint send_time{};
    bool has_moved = false;
  };

  Attempt start_attempt(std::string_view key, uint64_t payload_bytes, const Caller* caller, bool has_origin);
  // Waits for a grant or for room in the SendWindow.
  // Errors: kOverloaded; kUnavailable if the key's owner changes or `deadline` passes, and those of GrantClient and
  // Incarnation::check_caller().
  Task<Result<void>> wait_for_turn(Attempt& attempt, uint64_t write_id, TimePoint deadline, bool may_be_shed);
  // Requires: `call` has succeeded. Errors: kUnknownOutcome.
  Task<Result<void>> correct_date(RangeCall call);
  Result<void> stamp_request(Attempt& attempt, const RangeCall& call);
  void forward_call(const Attempt& attempt, const RangeCall& call, bool has_origin, RpcCall& rpc) const;
  // Returns whether the reply may still come.
  bool report_late_reply(Attempt& attempt);
  void record_reply(Attempt& attempt, const Reply& reply);
  void report_missing_reply(const Owner& owner);
  void record_backlog(Owner& owner);
  void record_wait(const std::string& owner_address, TimePoint start_time);

  const std::string& find_owner_address(std::string_view key) const;
  bool may_share_host_with_owner(std::string_view key) const;
  bool exceeds_guaranteed_request_count() const;

  NodeEnvironment environment_;
  ClusterView& view_;
  RangeHost& host_;
  Incarnation& incarnation_;
  MutationFence& fence_;
  const std::string host_id_;
  const bool batches_writes_;  // See GatewayConfig.
  ClockCheck clock_check_{environment_, view_, incarnation_};
  std::set<std::string> late_owner_addresses_;
  uint32_t active_request_count_ = 0;
  TimePoint held_response_time_;                   // Of the last request that had to wait for an owner.
  std::unordered_map<std::string, Owner> owners_;  // By address.
};

}  // namespace zonestore
