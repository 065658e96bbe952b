#include "maintenance/zone_reconciler.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "protocol/placeholder_replica.h"

namespace zonestore {
namespace {

constexpr Duration kReportTimeout = 2s;
// For a target that this epoch has not reconciled since it started.
constexpr Duration kFirstReportInterval = 100ms;
constexpr Duration kIntervalPerSegment = 20us;
constexpr size_t kEntriesPerStep = 256;
constexpr int kConcurrentRequestCount = 8;

struct ExpectedReplica {
  SegmentId segment_id = 0;
  uint64_t drive_id = 0;
  uint32_t record_limit = 0;
  uint32_t member_index = 0;
};

}  // namespace

Task<> ZoneReconciler::run() {
  TaskScope scope;
  for (int index = 0; index < kConcurrentRequestCount; ++index) scope.spawn(serve_requests());
  scope.spawn(request_reports_in_rotation(kFirstReportInterval, /*skips_reconciled=*/true));
  co_await request_reports_in_rotation(context_.config.zone_report_interval, /*skips_reconciled=*/false);
}

Task<> ZoneReconciler::request_reports_in_rotation(Duration interval, bool skips_reconciled) {
  // Ranges that start together must not start with the same target.
  uint64_t position = context_.runtime.generate_random();
  while (true) {
    co_await context_.runtime.sleep_for(context_.scale_interval(interval, kIntervalPerSegment));
    if (!context_.range.get_index().has_exact_usage()) continue;
    std::vector<uint32_t> target_ids;
    for (const auto& [target_id, target] : context_.view.get_targets()) {
      if (target.is_up && (!skips_reconciled || targets_[target_id].reconciled_boot_id != target.boot_id))
        target_ids.push_back(target_id);
    }
    if (!target_ids.empty()) request_report(target_ids[position++ % target_ids.size()]);
  }
}

bool ZoneReconciler::is_defective(const pb::Replica& replica) const {
  const auto target = targets_.find(replica.target_id());
  return target != targets_.end() && target->second.defective_replica_ids.contains(replica.replica_id());
}

bool ZoneReconciler::is_verified(const pb::Segment& segment, const pb::Replica& replica) const {
  if (segment.record_limit() == 0) return true;
  const TargetInfo* target = context_.view.find_target(replica.target_id());
  if (target == nullptr || is_defective(replica)) return false;
  const auto entry = targets_.find(replica.target_id());
  const bool has_current_report = entry != targets_.end() && entry->second.boot_id == target->boot_id;
  // That boot acknowledged every committed record. The report tells a new owner of damage that was found since.
  if (replica.boot_id() == target->boot_id)
    return has_current_report || segment.epoch() == context_.range.get_root().epoch();
  if (!has_current_report) return false;
  const auto record_limit = entry->second.record_limits.find(replica.replica_id());
  return record_limit != entry->second.record_limits.end() &&
         record_limit->second >= RedundancyScheme(segment).get_replica_record_limit();
}

void ZoneReconciler::request_report(uint32_t target_id) {
  if (std::exchange(targets_[target_id].is_requested, true)) return;
  requested_ids_.push_back(target_id);
  report_requested_.notify_all();
}

Task<> ZoneReconciler::serve_requests() {
  while (true) {
    while (requested_ids_.empty()) co_await report_requested_.wait();
    const uint32_t target_id = requested_ids_.front();
    requested_ids_.pop_front();
    std::ignore = co_await reconcile_target(target_id);
    targets_[target_id].is_requested = false;
  }
}

Task<Result<void>> ZoneReconciler::reconcile_target(uint32_t target_id) {
  TargetState& state = targets_[target_id];
  const TargetInfo* target = context_.view.find_target(target_id);
  if (target == nullptr || !target->is_up) co_return {};
  const uint64_t boot_id = target->boot_id;
  const bool has_exact_usage = context_.range.get_index().has_exact_usage();
  // Only what the table lists before the request must be in the report.
  boost::unordered_flat_map<uint64_t, ExpectedReplica> expected;
  co_await context_.scan_segments([&](const pb::Segment& segment) {
    for (const pb::Replica& replica : segment.replicas()) {
      if (replica.target_id() != target_id || segment.record_limit() == 0 || !context_.range.is_primary(segment))
        continue;
      expected[replica.replica_id()] = {segment.segment_id(), replica.drive_id(),
                                        RedundancyScheme(segment).get_replica_record_limit(), replica.member_index()};
    }
  });
  pb::ReportZonesRequest request;
  *request.mutable_interval() = context_.range.get_root().interval();
  ZS_CO_ASSIGN(ZoneReport report, co_await fetch_zone_report(context_.targets, target_id, request, kReportTimeout));

  std::set<uint64_t> defective_ids;
  boost::unordered_flat_map<uint64_t, uint32_t> record_limits;
  std::vector<pb::ReportZonesResponse::Entry> orphans;
  uint64_t root_sequence = 0;
  for (size_t index = 0; index < report.entries.size(); ++index) {
    auto entry = std::move(report.entries[index]);  // Each step frees its own entries.
    root_sequence = std::max(root_sequence, entry.header().root_sequence());
    if (!entry.damaged() && entry.replica().boot_id() != boot_id)
      record_limits[entry.replica().replica_id()] = entry.record_limit();
    if (const auto listed = expected.find(entry.replica().replica_id()); listed != expected.end()) {
      if (entry.damaged() || entry.record_limit() < listed->second.record_limit ||
          entry.header().member_index() != listed->second.member_index) {
        defective_ids.insert(listed->first);
      }
      expected.erase(listed);
    } else if (has_exact_usage && is_orphan(entry.header())) {
      orphans.push_back(std::move(entry));
    }
    if ((index + 1) % kEntriesPerStep == 0) co_await context_.runtime.wait_for_step();
  }
  std::vector<SegmentId> missing_segment_ids;
  for (const auto& [replica_id, missing] : expected) {
    if (!report.healthy_drive_ids.contains(missing.drive_id)) continue;
    defective_ids.insert(replica_id);
    missing_segment_ids.push_back(missing.segment_id);
  }
  if (state.boot_id != boot_id || state.defective_replica_ids != defective_ids ||
      state.record_limits.size() < record_limits.size()) {
    ++version_;
  }
  state.boot_id = boot_id;
  state.defective_replica_ids = std::move(defective_ids);
  state.record_limits = std::move(record_limits);
  // On a drive that has rolled back, a dead zone may hold the last copy of chunks that GC moved to a missing replica.
  const bool may_have_last_copy =
      std::ranges::any_of(missing_segment_ids, std::bind_front(&ZoneReconciler::lacks_copy, this));
  releaser_.set_earlier_boots_kept(target_id, may_have_last_copy);
  if (may_have_last_copy || report.retains_old_replicas) {
    ZS_PROBE("orphans.kept");
    state.reconciled_boot_id.reset();
    std::erase_if(orphans, [&](const auto& orphan) { return orphan.replica().boot_id() != boot_id; });
  } else if (has_exact_usage) {
    state.reconciled_boot_id = boot_id;
  }

  // Either this owner is deposed or etcd was restored from a snapshot. In both cases the table is outdated.
  const bool is_ahead = root_sequence > context_.range.get_root().sequence();
  releaser_.set_target_ahead(target_id, is_ahead);
  if (is_ahead) {
    log_warning("range={:016x} resets no zone: target_id={} has root_sequence={}, and the root has sequence={}",
                context_.range.get_root().range_id(), target_id, root_sequence, context_.range.get_root().sequence());
    co_return {};
  }
  co_return co_await reset_orphans(std::move(orphans));
}

bool ZoneReconciler::lacks_copy(SegmentId segment_id) const {
  const pb::Segment* segment = context_.find_segment(segment_id);
  if (segment == nullptr || !context_.range.is_referenced(segment_id)) return false;
  const auto is_copy = [&](const pb::Replica& replica) {
    return is_readable(context_.view.get_replica_state(replica)) && is_verified(*segment, replica);
  };
  return RedundancyScheme(*segment).count_copies(is_copy) == 0;
}

Task<Result<void>> ZoneReconciler::reset_orphans(std::vector<pb::ReportZonesResponse::Entry> orphans) {
  if (orphans.empty()) co_return {};
  ZS_PROBE("orphans.found");
  // The barrier proves that the table of any later epoch derives from the table that does not list the orphans.
  ZS_CO_TRY(co_await context_.range.commit_release({}));
  std::vector<pb::Replica> replicas;
  for (const auto& orphan : orphans) {
    if (is_orphan(orphan.header())) replicas.push_back(orphan.replica());
  }
  ZS_PROBE("orphans.reset");
  get_counter("zonestore_orphan_replicas_total", "Replicas that no segment table listed.")
      .Increment(static_cast<double>(replicas.size()));
  releaser_.reset_replicas(replicas);
  co_return {};
}

bool ZoneReconciler::is_orphan(const pb::ReplicaHeader& header) const {
  const pb::RangeRoot& root = context_.range.get_root();
  if (header.creator_epoch() > root.epoch() || !contains_key(root.interval(), header.interval().start())) return false;
  if (header.creator_epoch() == root.epoch() && header.creator_range_id() != root.range_id()) return false;
  const pb::Segment* segment = context_.find_segment(header.segment_id());
  // A rebuild of etcd could still replay a move or a repair that recovery dropped, or miss a repair that it inlined.
  const bool may_be_needed =
      header.kind() == pb::SEGMENT_KIND_SURVIVOR || header.is_repair_copy() || segment != nullptr;
  if (may_be_needed && header.creator_epoch() < root.epoch() && !context_.range.is_epoch_recorded()) return false;
  if (segment == nullptr) return !context_.range.is_referenced(header.segment_id());
  if (context_.is_in_use(header.segment_id())) return false;
  if (std::ranges::count(segment->replicas(), header.replica_id(), &pb::Replica::replica_id) > 0) return false;
  if (count_placeholders(*segment) > 0) return false;  // It may be the replica that a rebuild did not find.
  // A replica that repair has replaced is kept while another range lists it, or it is a backing replica.
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(*segment);
  if (!peers || std::ranges::count(peers->backing_replica_ids, header.replica_id()) > 0 ||
      context_.list_backing_replicas()[header.segment_id()].contains(header.replica_id())) {
    return false;
  }
  return !peers->is_referenced || peers->adopted_version == segment->replica_version();
}

}  // namespace zonestore
