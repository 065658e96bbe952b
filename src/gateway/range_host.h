#pragma once

#include <list>
#include <map>
#include <memory>

#include "cluster/membership.h"
#include "gateway/credit_issuer.h"
#include "protocol/forwarding.h"
#include "range/range.h"
#include "segment/segment_services.h"

namespace zonestore {

class MaintenanceServices;
class MutationFence;
class RangeMaintenance;

// Runs the ranges that the controller has assigned to one gateway thread.
class RangeHost {
 public:
  RangeHost(SegmentServices& segments, Coordinator& coordinator, Membership& membership,
            MaintenanceServices& maintenance, MutationFence& fence, const RangeConfig& config);

  void register_handlers(RpcDispatcher& dispatcher);
  // Waits briefly for a range that is recovering. Errors: kNotOwner, and those of the request.
  Task<Result<WithPayload<ForwardedResponse>>> execute_request(const ForwardedRequest& forwarded, BufferChain payload);
  void fill_report(pb::NodeReport& report) const;
  bool is_congested(TimePoint now) const {
    return payload_credits_.is_congested(now) || metadata_credits_.is_congested(now);
  }

 private:
  struct HostedRange {
    std::shared_ptr<Range> range;  // Requests keep it alive after it has stopped.
    RangeMaintenance* maintenance = nullptr;
  };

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

  CreditIssuer payload_credits_;
  CreditIssuer metadata_credits_;
  std::list<HostedRange> ranges_;
  // By range id. Recovery assumes that no epoch is opened twice.
  std::map<uint64_t, uint64_t> highest_opened_epochs_;
  TaskScope scope_;
};

}  // namespace zonestore
