#pragma once

#include <array>
#include <memory>
#include <optional>

#include "format/record_limits.h"
#include "protocol/relay_messages.h"
#include "segment/target_monitor.h"

namespace zonestore {

// Returns the replica that relays a segment's appends unless it is slow. Replica ids are random, so each target relays
// a third of its segments.
size_t get_default_relay_index(const pb::Segment& segment);
// Tests the links between the segment's targets in the background, so that its first append can already be relayed.
void prepare_relay_links(TargetMonitor& targets, const pb::Segment& segment);

// One append to the three replicas of a segment. Whichever route it takes, each replica has its own reply.
// Destruction cancels it.
class ReplicatedAppend {
 public:
  using Reply = Result<WithPayload<SpaceResponse>>;

  // Its methods run from the ready queue.
  class Listener {
   public:
    virtual ~Listener() = default;
    // If a relay fails, only its own replica has a reply. It must not destroy the append.
    virtual void handle_reply(int replica_index, const Reply& reply) = 0;
    // No call is pending. It may destroy the append.
    virtual void handle_end() = 0;
  };

  // `segment` must outlive it.
  ReplicatedAppend(TargetMonitor& targets, const pb::Segment& segment, Listener& listener)
      : targets_(targets), segment_(segment), listener_(listener) {}

  // With `relay_index`, it is still sent directly unless the relay's links are known to work, and to each replica that
  // the relay did not send it to. `append_id` must be unique in the segment. Ignores `request.replica`.
  void start(const AppendRecordsRequest& request, BufferChain payload, std::optional<size_t> relay_index,
             uint64_t append_id);
  void cancel();

  bool has_reply(int replica_index) const { return states_[replica_index] != State::kPending; }
  int count_successes() const { return static_cast<int>(std::ranges::count(states_, State::kSucceeded)); }

  // A relay's silence does not show which target is late.
  bool needs_status_request() const { return relay_call_.is_pending() && status_ == nullptr; }
  // Asks the relay which replicas have not succeeded `min_age` after the append reached it.
  void request_status(Duration min_age);
  // Suspects the targets without a reply, as far as a relay has reported them, and otherwise the relay.
  // A report that is still due is applied when it arrives.
  void suspect_late_targets();

 private:
  enum class State : uint8_t { kPending, kSucceeded, kFailed };

  struct Status {
    TargetMonitor::Call<RelayAppendResponse> call;
    std::optional<RelayAppendResponse> response;
    bool is_overdue = false;
  };

  // `position` is an index into RelayAppendRequest::replicas.
  int get_replica_index(size_t position) const { return static_cast<int>((relay_index_ + position) % kReplicaCount); }
  uint32_t get_target_id(size_t position) const { return segment_.replicas(get_replica_index(position)).target_id(); }
  void send_directly(int replica_index);
  template <int kReplicaIndex>
  void receive_direct_reply();
  void receive_relayed_replies();
  void accept_relayed_reply(size_t position, Result<Buffer> encoded);
  void receive_status();
  void record_reply(int replica_index, const Reply& reply);
  void end_if_idle();

  TargetMonitor& targets_;
  const pb::Segment& segment_;
  Listener& listener_;
  uint64_t append_id_ = 0;
  size_t relay_index_ = 0;
  Buffer encoded_append_;
  BufferChain payload_;
  std::array<State, kReplicaCount> states_{};
  std::array<TargetMonitor::Call<SpaceResponse>, kReplicaCount> direct_calls_;
  TargetMonitor::Call<RelayAppendResponse> relay_call_;
  std::unique_ptr<Status> status_;
};

}  // namespace zonestore
