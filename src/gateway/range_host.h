#pragma once

#include <list>
#include <map>
#include <memory>

#include "cluster/membership.h"
#include "gateway/grant_server.h"
#include "gateway/mutation_fence.h"
#include "maintenance/window_sizer.h"
#include "protocol/forwarding.h"
#include "range/range.h"
#include "range/range_operation.h"
#include "segment/segment_services.h"

namespace zonestore {

class MaintenanceServices;
class RangeMaintenance;

// A request that this thread executes as the owner of its key.
struct HostedRequest {
  HostedRequest(MutationFence& fence, const RequestStamp& stamp, const std::string& sender_address,
                const RangeCall& call)
      : guard(fence, stamp, sender_address), operation(call, &guard) {}

  MutationFence::Guard guard;
  TimePoint send_time;
  std::shared_ptr<Range> range;
  RangeOperation operation;
};

// Runs the ranges that the controller has assigned to one gateway thread.
class RangeHost {
 public:
  RangeHost(SegmentServices& segments, Coordinator& coordinator, Membership& membership,
            MaintenanceServices& maintenance, MutationFence& fence, const RangeConfig& config);
  ~RangeHost() { forwarded_requests_.clear_and_dispose(std::default_delete<ForwardedRequest>()); }

  void register_handlers(RpcDispatcher& dispatcher);
  // Waits briefly for a range that is recovering. Errors: kNotOwner, and those of the request.
  void start_request(HostedRequest& request);
  // Call it once, when the request's operation has ended.
  Result<ResponseStamp> finish_request(HostedRequest& request);
  void fill_report(pb::NodeReport& report) const;
  bool is_congested(TimePoint now) const { return window_.is_congested(now); }
  void set_gateway_thread_count(uint32_t count) { gateway_thread_count_ = std::max(count, 1U); }
  uint32_t get_gateway_thread_count() const { return gateway_thread_count_; }

 private:
  struct HostedRange {
    std::shared_ptr<Range> range;  // Requests keep it alive after it has stopped.
    RangeMaintenance* maintenance = nullptr;
  };

  // A request of another thread, from its arrival to its reply.
  struct ForwardedRequest : ListHook {
    ForwardedRequest(RangeHost& owner, RpcResponder reply_route) : host(owner), responder(std::move(reply_route)) {}
    // Deletes this object.
    void send_reply();

    RangeHost& host;
    RpcResponder responder;
    bool has_origin = false;
    ReceivedRequest received;
    std::optional<HostedRequest> hosted;
  };

  void receive_request(RpcMessage message, bool has_origin, RpcResponder responder);
  Task<> start_after_recovery(HostedRequest& request);
  Result<void> open_range(const pb::OpenRangeRequest& request);
  Task<> run_range(std::list<HostedRange>::iterator hosted);
  Task<> stop_superseded_ranges();
  std::shared_ptr<Range> find_range_of_key(std::string_view key) const;
  Result<std::shared_ptr<Range>> find_range(uint64_t range_id) const;

  SegmentServices& segments_;
  Coordinator& coordinator_;
  Membership& membership_;
  MaintenanceServices& maintenance_;
  MutationFence& fence_;
  const RangeConfig& config_;

  uint32_t gateway_thread_count_ = 1;  // Of the cluster.
  WindowSizer window_;
  WriteQueue& write_queue_;
  GrantServer grants_{segments_.runtime, write_queue_};
  std::list<HostedRange> ranges_;
  // By range id. Recovery assumes that no epoch is opened twice.
  std::map<uint64_t, uint64_t> highest_opened_epochs_;
  IntrusiveList<ForwardedRequest> forwarded_requests_;  // Owns them.
  TaskScope scope_;
};

}  // namespace zonestore
