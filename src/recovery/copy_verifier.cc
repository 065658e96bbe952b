#include "recovery/copy_verifier.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "protocol/backing_extents.h"
#include "protocol/committed_records.h"
#include "protocol/keys.h"
#include "segment/summary_reader.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

constexpr Duration kReportTimeout = 1s;
constexpr Duration kScrubTimeout = 2s;  // The target keeps the progress of a request that exceeds it.
constexpr int kConcurrentSegmentCount = 8;

enum class CopyState : uint8_t {
  kUnknown,    // Its drive is not inspected, or may have lost it.
  kAbsent,     // Its drive has reset it, or has rolled back to before its first record, detected or not.
  kDefective,  // Short or damaged.
  kIntact,
};

// The zone reports of several targets.
struct Inventory {
  struct Entry {
    uint32_t record_limit = 0;
    bool is_damaged = false;
    bool has_only_gap = false;
  };

  std::set<uint64_t> drive_ids;
  std::map<uint64_t, Entry> entries;  // By replica id.
};

Task<> add_target_report(TargetMonitor& targets, uint32_t target_id, pb::ReportZonesRequest request,
                         Inventory* inventory) {
  const Result<ZoneReport> report = co_await fetch_zone_report(targets, target_id, request, kReportTimeout);
  if (!report) co_return;
  inventory->drive_ids.insert(report->healthy_drive_ids.begin(), report->healthy_drive_ids.end());
  for (const auto& entry : report->entries)
    inventory->entries[entry.replica().replica_id()] = {entry.record_limit(), entry.damaged(), entry.has_only_gap()};
}

Task<Result<pb::ReadSummaryResponse>> fetch_replica_summary(TargetMonitor& targets, const pb::Replica& replica) {
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = replica;
  co_return co_await fetch_summary(targets, request, kReportTimeout);
}

Task<CopyState> verify_record_list(TargetMonitor& targets, const pb::Replica& replica, const pb::Segment& segment) {
  const auto summary = co_await fetch_replica_summary(targets, replica);
  const RedundancyScheme scheme(segment);
  const auto is_needed = [&](const pb::RecordHeader& record) {
    return record.record_number() < scheme.get_replica_record_limit() &&
           may_be_committed(segment, record.record_number());
  };
  const bool is_complete =
      summary && std::ranges::count_if(summary->records(), is_needed) == scheme.count_replica_records();
  co_return is_complete ? CopyState::kIntact : CopyState::kDefective;
}

// The replica is intact if it has all its committed records. With `ignores_damage`, its length suffices.
Task<CopyState> inspect_copy(TargetMonitor& targets, const Inventory& inventory, const pb::Replica& replica,
                             const pb::Segment& segment, bool ignores_damage) {
  const auto entry = inventory.entries.find(replica.replica_id());
  const bool is_reported = entry != inventory.entries.end();
  if (is_reported) {
    if (entry->second.record_limit < RedundancyScheme(segment).get_replica_record_limit())
      co_return CopyState::kDefective;
    if (!entry->second.is_damaged) co_return CopyState::kIntact;
    if (!entry->second.has_only_gap) co_return ignores_damage ? CopyState::kIntact : CopyState::kDefective;
  } else if (!inventory.drive_ids.contains(replica.drive_id())) {
    co_return CopyState::kUnknown;
  }
  // A report shows neither where a gap is, nor whether a missing replica was in a zone that became unreadable.
  if (is_reported) co_return co_await verify_record_list(targets, replica, segment);
  const auto summary = co_await fetch_replica_summary(targets, replica);
  if (!summary) co_return CopyState::kUnknown;
  // After a readmission, a drive sets `damaged` for every missing replica of an earlier boot, even if it has reset it.
  const bool may_be_lost = (summary->damaged() || summary->torn_tail()) && !summary->rolled_back();
  co_return may_be_lost ? CopyState::kUnknown : CopyState::kAbsent;
}

// Returns no value after an error or a change of the topology, which may allow the caller's recovery to proceed.
Task<std::optional<pb::ScrubReplicaResponse>> scrub_replica(SegmentServices& services, const pb::Replica& replica,
                                                            uint64_t scrub_id) {
  pb::ScrubReplicaRequest request;
  *request.mutable_replica() = replica;
  request.set_scrub_id(scrub_id);
  for (const uint64_t version = services.view.get_topology_version();
       version == services.view.get_topology_version();) {
    const auto reply =
        co_await services.targets.call_target(replica.target_id(), kScrubReplica, request, kScrubTimeout);
    if (!reply) break;
    if (reply->message.is_complete()) co_return reply->message;
  }
  co_return std::nullopt;
}

// One search for an intact copy of each segment. If `scrub_id` is not 0, a copy must also pass that scrub.
class CopySearch {
 public:
  CopySearch(SegmentServices& services, const SegmentMap& segments, uint64_t scrub_id)
      : services_(services),
        segments_(segments),
        scrub_id_(scrub_id),
        accepts_unread_pair_(scrub_id != 0 && !services.retaining_drive_ids.empty()),
        is_shallow_(scrub_id != 0 && services.is_scrub_shallow && !accepts_unread_pair_) {}

  // Returns false if the topology changes.
  Task<bool> find_copies(const pb::RangeRoot& root) {
    const uint64_t topology_version = services_.view.get_topology_version();
    pb::ReportZonesRequest request;
    *request.mutable_interval() = root.interval();
    bool has_failed = false;
    auto next_segment = segments_.begin();
    TaskScope scope;
    for (const auto& [target_id, target] : services_.view.get_targets()) {
      if (target.is_up) scope.spawn(add_target_report(services_.targets, target_id, request, &inventory_));
    }
    if (scrub_id_ != 0) request_shared_reports(root, scope);
    co_await scope.join_tasks();
    for (int index = 0; index < kConcurrentSegmentCount; ++index) {
      scope.spawn([&]() -> Task<> {
        while (!has_failed && next_segment != segments_.end()) {
          const pb::Segment& segment = (next_segment++)->second;
          const bool is_primary = contains_key(root.interval(), segment.interval().start());
          if (segment.record_limit() == 0 || (!is_primary && scrub_id_ == 0)) continue;
          const CopyState state = co_await find_copy(segment);
          if (state == CopyState::kAbsent) assumptions_.released_ids.push_back(segment.segment_id());
          // Only the primary range is sure to list the current replicas.
          has_failed |= (is_primary && state == CopyState::kDefective) ||
                        topology_version != services_.view.get_topology_version();
        }
      });
    }
    co_await scope.join_tasks();
    co_return !has_failed && topology_version == services_.view.get_topology_version();
  }

  const CopyVerifier::Assumptions& get_assumptions() const { return assumptions_; }

 private:
  // The primary range of a shared segment cannot tell whether this one refers to it.
  void request_shared_reports(const pb::RangeRoot& root, TaskScope& scope) {
    std::set<std::pair<std::string, uint32_t>> start_keys_and_target_ids;
    for (const auto& [segment_id, segment] : segments_) {
      if (contains_key(root.interval(), segment.interval().start())) continue;
      for (const pb::Replica& replica : segment.replicas()) {
        if (is_readable(services_.view.get_replica_state(replica)))
          start_keys_and_target_ids.emplace(segment.interval().start(), replica.target_id());
      }
    }
    for (const auto& [start_key, target_id] : start_keys_and_target_ids) {
      pb::ReportZonesRequest request;
      *request.mutable_interval() = make_interval(start_key, start_key + '\0');
      scope.spawn(add_target_report(services_.targets, target_id, request, &inventory_));
    }
  }

  Task<CopyState> verify_copy(const Inventory& inventory, const pb::Replica& replica, const pb::Segment& segment) {
    const CopyState state = co_await inspect_copy(services_.targets, inventory, replica, segment, is_shallow_);
    if (state != CopyState::kIntact || scrub_id_ == 0 || is_shallow_) co_return state;
    const auto scrub = co_await scrub_replica(services_, replica, scrub_id_);
    if (!scrub || scrub->damaged()) co_return CopyState::kDefective;
    if (!scrub->has_damaged_footer()) co_return state;
    co_return co_await verify_record_list(services_.targets, replica, segment);
  }

  // The backing replicas may belong to another range, whose zones are not in the inventory.
  Task<CopyState> verify_backing_replicas(const pb::Segment& segment) {
    CopyState result = segment.backing_extents().empty() ? CopyState::kDefective : CopyState::kIntact;
    for (const pb::BackingExtent& extent : segment.backing_extents()) {
      pb::ReportZonesRequest request;
      request.set_segment_id(extent.source_segment_id());
      Inventory inventory;
      co_await add_target_report(services_.targets, extent.source().target_id(), request, &inventory);
      const RecordCopy last_copy = locate_copy(segment.backing_extents(), pb::Replica::default_instance(),
                                               extent.first_record_number() + extent.record_count() - 1);
      const auto listed = segments_.find(extent.source_segment_id());
      pb::Segment unlisted;
      unlisted.set_record_limit(last_copy.record_number + 1);
      const CopyState state =
          co_await verify_copy(inventory, extent.source(), listed == segments_.end() ? unlisted : listed->second);
      if (state != CopyState::kIntact && state != CopyState::kAbsent) co_return CopyState::kDefective;
      if (state == CopyState::kAbsent) result = state;
    }
    co_return result;
  }

  Task<bool> has_two_copies(const pb::Segment& segment) {
    const RedundancyScheme scheme(segment);
    RedundancyScheme::CopyCounter intact(scheme);
    for (int index = 0; index < scheme.get_replica_count() && intact.get_copy_count() < 2; ++index) {
      const pb::Replica& replica = segment.replicas(index);
      if (!inventory_.entries.contains(replica.replica_id())) continue;
      const CopyState state =
          co_await inspect_copy(services_.targets, inventory_, replica, segment, /*ignores_damage=*/false);
      if (state == CopyState::kIntact) intact.add_replica(replica.member_index());
    }
    co_return intact.get_copy_count() >= 2;
  }

  // Returns kIntact if the intact replicas amount to a copy, or else kAbsent if any replica is, or else kDefective. A
  // release need not be logged, and a replica may outlast it, as a backing replica or because its reset was lost.
  Task<CopyState> find_copy(const pb::Segment& segment) {
    if (accepts_unread_pair_ && co_await has_two_copies(segment)) co_return CopyState::kIntact;
    const RedundancyScheme scheme(segment);
    RedundancyScheme::CopyCounter intact(scheme);
    bool has_absent_replica = false;
    for (int index = 0; index < segment.replicas_size(); ++index) {
      const CopyState state = co_await verify_copy(inventory_, segment.replicas(index), segment);
      has_absent_replica |= state == CopyState::kAbsent;
      if (state == CopyState::kIntact) intact.add_replica(segment.replicas(index).member_index());
      if (intact.get_copy_count() == 0) continue;
      if (index >= scheme.get_replica_count()) assumptions_.repaired_ids.insert(segment.segment_id());
      co_return CopyState::kIntact;
    }
    const CopyState backing_state = co_await verify_backing_replicas(segment);
    co_return has_absent_replica&& backing_state != CopyState::kIntact ? CopyState::kAbsent : backing_state;
  }

  SegmentServices& services_;
  const SegmentMap& segments_;
  uint64_t scrub_id_;
  bool accepts_unread_pair_;
  bool is_shallow_;
  Inventory inventory_;
  CopyVerifier::Assumptions assumptions_;
};

}  // namespace

Task<> CopyVerifier::verify_copies(pb::RangeRoot root, SegmentMap segments) {
  CopySearch search(services_, segments, /*scrub_id=*/0);
  if (has_verified_copies() || !co_await search.find_copies(root)) co_return;
  ZS_PROBE("recovery.copies_verified");
  verified_topology_version_ = services_.view.get_topology_version();
}

Task<> CopyVerifier::scrub_copies(pb::RangeRoot root, const SegmentMap& segments, Confirmation confirm_assumptions) {
  if (!needs_scrub()) co_return;
  const uint64_t scrub_id = services_.scrub_id;
  const uint64_t topology_version = services_.view.get_topology_version();
  const auto is_present = [&](const pb::Replica& replica) {
    return !is_deferred(replica) && is_readable(services_.view.get_replica_state(replica)) &&
           std::ranges::count(services_.retaining_drive_ids, replica.drive_id()) == 0;
  };
  SegmentMap under_replicated;
  for (const auto& [segment_id, segment] : segments) {
    if (!std::ranges::all_of(segment.replicas(), is_present)) under_replicated[segment_id] = segment;
  }
  CopySearch search(services_, under_replicated, scrub_id);
  if (!under_replicated.empty() && !co_await search.find_copies(root)) co_return;
  for (const SegmentId segment_id : search.get_assumptions().released_ids) {
    if (co_await may_be_referenced_(segment_id)) co_return;
  }
  if (confirm_assumptions && !co_await confirm_assumptions(search.get_assumptions())) co_return;
  ZS_PROBE("recovery.copies_scrubbed");
  scrub_id_ = scrub_id;
  scrubbed_topology_version_ = topology_version;
}

Task<bool> CopyVerifier::scrub_tail_replicas(std::vector<pb::Replica> replicas) {
  const uint64_t scrub_id = services_.scrub_id;
  bool were_scrubbed = true;
  for (const pb::Replica& replica : replicas) {
    if (has_intact_header(replica)) continue;
    const auto scrub = co_await scrub_replica(services_, replica, scrub_id);
    if (!scrub) co_return false;
    were_scrubbed &= scrubbed_tail_replicas_.contains({scrub_id, replica.replica_id()});
    scrubbed_tail_replicas_[{scrub_id, replica.replica_id()}] = !scrub->has_damaged_header();
  }
  co_return were_scrubbed;
}

bool CopyVerifier::has_intact_header(const pb::Replica& replica) const {
  const auto entry = scrubbed_tail_replicas_.find({services_.scrub_id, replica.replica_id()});
  return services_.is_scrub_shallow || (entry != scrubbed_tail_replicas_.end() && entry->second);
}

pb::Segment predict_table_entry(const pb::Segment& previous, pb::Segment segment, bool is_committed) {
  if (segment.replica_version() <= previous.replica_version()) {
    segment.set_replica_version(previous.replica_version());
    *segment.mutable_replicas() = previous.replicas();
    *segment.mutable_backing_extents() = previous.backing_extents();
  }
  const int replica_count = RedundancyScheme(segment).get_replica_count();
  for (int index = 0; index < replica_count && !is_committed; ++index) {
    if (segment.replicas(index).replica_id() != previous.replicas(index).replica_id())
      segment.add_replicas()->Swap(segment.mutable_replicas(index));
  }
  return segment;
}

}  // namespace zonestore
