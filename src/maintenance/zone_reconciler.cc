#include "maintenance/zone_reconciler.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kReportTimeout = 2s;
// For a target that this epoch has not reconciled since it started.
constexpr Duration kUrgentInterval = 100ms;
constexpr Duration kIntervalPerSegment = 20us;
constexpr size_t kEntriesPerStep = 256;
constexpr int kConcurrentRequestCount = 8;

struct ExpectedReplica {
  uint64_t drive_id = 0;
  uint32_t record_limit = 0;
};

}  // namespace

Task<> ZoneReconciler::run() {
  Runtime& runtime = context_.runtime;
  TaskScope workers;
  for (int index = 0; index < kConcurrentRequestCount; ++index) workers.spawn(serve_requests());
  TimePoint next_time;
  while (true) {
    co_await runtime.sleep_for(context_.scale_interval(kUrgentInterval, kIntervalPerSegment));
    if (!context_.range.get_index().has_exact_usage()) continue;
    const auto choice = choose_target();
    if (!choice || (!choice->second && runtime.get_time() < next_time)) continue;
    if (!choice->second) next_time = runtime.get_time() + context_.config.zone_report_interval;
    std::ignore = co_await reconcile_target(choice->first);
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
  return record_limit != entry->second.record_limits.end() && record_limit->second >= segment.record_limit();
}

void ZoneReconciler::request_report(uint32_t target_id) {
  if (std::exchange(get_state(target_id).is_requested, true)) return;
  requested_ids_.push_back(target_id);
  report_requested_.notify_all();
}

ZoneReconciler::TargetState& ZoneReconciler::get_state(uint32_t target_id) {
  const auto [entry, is_new] = targets_.try_emplace(target_id);
  // Ranges that start together must not ask the targets in the same order.
  if (is_new) {
    entry->second.attempt_time = context_.runtime.get_time() - context_.config.zone_report_interval -
                                 Duration(context_.runtime.generate_random() % 1'000'000);
  }
  return entry->second;
}

Task<> ZoneReconciler::serve_requests() {
  while (true) {
    while (requested_ids_.empty()) co_await report_requested_.wait();
    const uint32_t target_id = requested_ids_.front();
    requested_ids_.pop_front();
    std::ignore = co_await reconcile_target(target_id);
    get_state(target_id).is_requested = false;
  }
}

std::optional<std::pair<uint32_t, bool>> ZoneReconciler::choose_target() {
  const TimePoint retry_time = context_.runtime.get_time() - context_.config.zone_report_interval;
  std::optional<std::tuple<bool, TimePoint, uint32_t>> best;
  for (const auto& [target_id, target] : context_.view.get_targets()) {
    const TargetState& state = get_state(target_id);
    const bool is_urgent =
        state.boot_id == target.boot_id ? !state.has_collected_orphans : state.attempt_time <= retry_time;
    const std::tuple rank{!is_urgent, state.attempt_time, target_id};
    if (target.is_up && (!best || rank < *best)) best = rank;
  }
  if (!best) return std::nullopt;
  return std::pair(std::get<uint32_t>(*best), !std::get<bool>(*best));
}

Task<Result<void>> ZoneReconciler::reconcile_target(uint32_t target_id) {
  TargetState& state = get_state(target_id);
  const Semaphore::Permit permit = co_await state.report_mutex.acquire();
  const TargetInfo* target = context_.view.find_target(target_id);
  if (target == nullptr || !target->is_up) co_return {};
  const uint64_t boot_id = target->boot_id;
  const bool has_exact_usage = context_.range.get_index().has_exact_usage();
  state.attempt_time = context_.runtime.get_time();
  // Only what the table lists before the request must be in the report.
  boost::unordered_flat_map<uint64_t, ExpectedReplica> expected;
  co_await context_.scan_segments([&](const pb::Segment& segment) {
    for (const pb::Replica& replica : segment.replicas()) {
      if (replica.target_id() != target_id || segment.record_limit() == 0 || !context_.range.is_primary(segment))
        continue;
      expected[replica.replica_id()] = {replica.drive_id(), segment.record_limit()};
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
      if (entry.damaged() || entry.record_limit() < listed->second.record_limit) defective_ids.insert(listed->first);
      expected.erase(listed);
    } else if (has_exact_usage && is_orphan(entry.header())) {
      orphans.push_back(std::move(entry));
    }
    if ((index + 1) % kEntriesPerStep == 0) co_await context_.runtime.wait_for_step();
  }
  for (const auto& [replica_id, missing] : expected) {
    if (report.healthy_drive_ids.contains(missing.drive_id)) defective_ids.insert(replica_id);
  }
  if (state.boot_id != boot_id || state.defective_replica_ids != defective_ids ||
      state.record_limits.size() < record_limits.size()) {
    ++version_;
  }
  state.boot_id = boot_id;
  state.has_collected_orphans = has_exact_usage;
  state.defective_replica_ids = std::move(defective_ids);
  state.record_limits = std::move(record_limits);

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

Task<Result<void>> ZoneReconciler::reset_orphans(std::vector<pb::ReportZonesResponse::Entry> orphans) {
  if (orphans.empty()) co_return {};
  ZS_PROBE("orphans.found");
  // The commit proves that the table of any later epoch derives from the table that does not list the orphans.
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
  // A replica that repair has replaced is kept while another range lists it, or it is a backing replica.
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(*segment);
  if (!peers || std::ranges::count(peers->backing_replica_ids, header.replica_id()) > 0 ||
      context_.list_backing_replicas()[header.segment_id()].contains(header.replica_id())) {
    return false;
  }
  return !peers->is_referenced || peers->adopted_version == segment->replica_version();
}

}  // namespace zonestore
