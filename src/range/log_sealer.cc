#include "range/log_sealer.h"

#include <algorithm>

#include "base/probe.h"
#include "segment/summary_reader.h"

namespace zonestore {
namespace {

constexpr Duration kAttemptTimeout = 6s;

class LogSealer {
 public:
  LogSealer(SegmentServices& services, const RangeConfig& config, const pb::RangeRoot& root, TimePoint start_time,
            bool is_retry)
      : services_(services), min_lsn_(root.checkpoint_lsn() + 1) {
    const TimePoint now = services.runtime.get_time();
    // A repeated attempt waits longer, in case the previous one failed for lack of a slow replica's reply.
    running_witness_time_ =
        now + std::clamp<Duration>(is_retry ? now - start_time : 0s, config.witness_timeout, kAttemptTimeout / 2);
    restarted_witness_time_ = std::max(start_time + config.restarted_witness_timeout, running_witness_time_);
    for (const pb::LogSegment& listing : root.log_segments()) segments_.push_back({.listing = listing});
  }

  Task<Result<std::vector<SealedSegment>>> seal_segments() {
    const TimePoint deadline = services_.runtime.get_time() + kAttemptTimeout;
    TaskScope scope;
    for (SealedSegment& segment : segments_) {
      for (int index = 0; index < kReplicaCount; ++index) scope.spawn(seal_replica(&segment, index));
    }
    for (const SealedSegment& segment : segments_) {
      for (TimePoint now = services_.runtime.get_time(); now < get_acceptance_time(segment);
           now = services_.runtime.get_time()) {
        if (now >= deadline) co_return make_witness_error(segment);
        co_await reply_arrived_.wait_until(services_.runtime, std::min(deadline, get_acceptance_time(segment)));
      }
      if (get_witness_strength(segment) == WitnessStrength::kRunning) ZS_PROBE("recovery.running_witness");
      if (get_witness_strength(segment) == WitnessStrength::kRestarted) ZS_PROBE("recovery.restarted_witness");
    }
    scope.cancel_tasks();
    co_return std::move(segments_);
  }

 private:
  Task<> seal_replica(SealedSegment* segment, int replica_index) {
    pb::ReadSummaryRequest request;
    *request.mutable_replica() = segment->listing.segment().replicas(replica_index);
    request.set_seal(true);
    request.set_min_lsn(min_lsn_);
    while (true) {
      auto summary = co_await fetch_summary(services_.targets, request, kAttemptTimeout / 3);
      segment->is_drive_gone[replica_index] = !summary && summary.error().detail == kDriveGoneDetail;
      reply_arrived_.notify_all();
      if (summary) {
        segment->summaries[replica_index] = *std::move(summary);
        co_return;
      }
      co_await services_.runtime.sleep_for(200ms);
    }
  }

  TimePoint get_acceptance_time(const SealedSegment& segment) const {
    switch (get_witness_strength(segment)) {
      case WitnessStrength::kComplete:
        return TimePoint::min();
      case WitnessStrength::kRunning:
        return running_witness_time_;
      case WitnessStrength::kRestarted:
        return restarted_witness_time_;
      case WitnessStrength::kInsufficient:
        break;
    }
    return TimePoint::max();
  }

  std::unexpected<Error> make_witness_error(const SealedSegment& segment) const {
    std::string names;
    for (const pb::Replica& replica : segment.listing.segment().replicas()) {
      const TargetInfo* target = services_.view.find_target(replica.target_id());
      names += ' ' + (target == nullptr ? std::to_string(replica.target_id()) : target->name);
    }
    return make_error(ErrorCode::kUnavailable,
                      "log segment={:016x} has no reachable, undamaged replica on its targets:{}",
                      segment.listing.segment().segment_id(), names);
  }

  SegmentServices& services_;
  uint64_t min_lsn_;
  TimePoint running_witness_time_;
  TimePoint restarted_witness_time_;
  std::vector<SealedSegment> segments_;
  Condition reply_arrived_;
};

}  // namespace

Task<Result<std::vector<SealedSegment>>> seal_log_segments(SegmentServices& services, const RangeConfig& config,
                                                           pb::RangeRoot root, TimePoint start_time, bool is_retry) {
  LogSealer sealer(services, config, root, start_time, is_retry);
  co_return co_await sealer.seal_segments();
}

}  // namespace zonestore
