#include "controller/range_assigner.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "controller/recovery_problems.h"
#include "controller/root_partition.h"
#include "protocol/keys.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

constexpr size_t kMaxBatchSize = 16;
constexpr size_t kMinPassSize = 128;
constexpr size_t kMinSlotsPerBatch = 3;
// Each pass visits every range, so the number of passes in which all of them get an owner must not grow with theirs.
constexpr size_t kMaxPassCount = 8;
// About ten times the CPU time of a pass.
constexpr Duration kPassIntervalPerRange = 10us;
constexpr Duration kOpenTimeout = 400ms;
constexpr int kMaxOpenAttempts = 3;
constexpr Duration kCloseTimeout = 10s;
// The same for an owner with a reduced share. Its backlog grows meanwhile, and a failover needs nothing from it.
constexpr Duration kSlowOwnerCloseTimeout = 2s;
// How long a range may be absent from its owner's reports, or closed for a change that waits for other ranges.
constexpr Duration kConfirmationTimeout = 800ms;
constexpr uint64_t kMaxMissedReports = 3;
// An epoch that serves for this long ends a series of failed attempts.
constexpr Duration kStableServingTime = 2s;
constexpr uint32_t kMaxStallDoublings = 6;
constexpr uint32_t kMaxAbortDoublings = 5;
constexpr Duration kAbortBackoff = 50ms;
constexpr Duration kMinAvoidanceDuration = 30s;
constexpr Duration kMaxAvoidanceDuration = 16min;
// A lost request to open a range is repeated before the range counts as missing.
static_assert(kOpenTimeout + kAbortBackoff < kConfirmationTimeout);

// The threads of a restarted gateway register in turn. If its ranges failed over at the first, the others would stay
// empty.
bool awaits_restarted_thread(const ClusterState& state, const RangeEntry& range) {
  constexpr Duration kThreadRegistrationTimeout = 1s;
  const NodeEntry* node = find_value(state.nodes, range.get_owner_id().node_id);
  const Member* thread = find_value(state.members, range.get_owner_id());
  return node != nullptr && state.uptime - node->boot_time < kThreadRegistrationTimeout &&
         (thread == nullptr || thread->liveness != Liveness::kUp);
}

// Whether another owner would wait at least as long.
bool is_stall_excused(const ClusterState& state, const RangeEntry& range) {
  if (awaits_absent_replicas(state, range)) return true;
  // A new owner would get the same refusals, and could free no zone until it had loaded the index again.
  if (!range.report.awaits_zones()) return false;
  const Member* owner = state.find_owner(range);
  return owner != nullptr && !state.has_unreachable_target(*owner) && !owner->lacks_coordinator;
}

// Only another range shows whether the owner has recovered, so the duration doubles when that stalls too.
void avoid_owner(Member& owner, Duration uptime) {
  if (uptime < owner.avoidance_end_time) return;
  if (uptime - owner.avoidance_end_time > kMaxAvoidanceDuration) owner.avoidance_duration = {};
  owner.avoidance_duration = std::clamp(2 * owner.avoidance_duration, kMinAvoidanceDuration, kMaxAvoidanceDuration);
  owner.avoidance_end_time = uptime + owner.avoidance_duration;
}

void revoke_ranges(ClusterState& state, MemberId owner_id) {
  Member* owner = find_value(state.members, owner_id);
  if (owner == nullptr || !can_commit_records(state)) return;
  ZS_PROBE("controller.ranges_revoked");
  log_warning("address={} is too slow to close a range, and loses all its ranges", owner->address);
  owner->capacity.load /= 2;
  owner->capacity.load_share /= 2;
  // The others' loads are low while their clients wait for this owner, so any of their ranges would seem to fit.
  avoid_owner(*owner, state.uptime);
  for (auto& [range_id, range] : state.ranges) {
    if (range.get_owner_id() == owner_id) range.revoked_epoch = range.root.epoch();
  }
}

pb::RangeOwner make_owner(const Member& member) {
  pb::RangeOwner owner;
  owner.set_node_id(member.id.node_id);
  owner.set_boot_id(member.boot_id);
  owner.set_thread_index(member.id.thread_index);
  owner.set_address(member.address);
  return owner;
}

void start_epoch(pb::RangeRoot& root, pb::RangeOwner owner) {
  *root.mutable_owner() = std::move(owner);
  root.set_epoch(root.epoch() + 1);
}

}  // namespace

void RangeAssigner::record_report(const Member& owner, const pb::RangeReport& report) {
  RangeEntry* range = find_value(state_.ranges, report.range_id());
  if (range == nullptr || range->root.epoch() != report.epoch() || state_.find_owner(*range) != &owner) return;
  if (report.has_verified_copies()) range->verified_copies_version = owner.reported_version;
  if (report.state() == pb::RANGE_STATE_SERVING) {
    if (!report.has_verified_copies()) range->verified_copies_version.Clear();
    if (range->has_report() && report.written_bytes() > range->report.written_bytes()) {
      state_.written_bytes += report.written_bytes() - range->report.written_bytes();
    }
    range->report = report;
    range->continuity_id = election_.get_continuity_id();
    range->meter.add_report(report, state_.environment.runtime.get_time());
    if (range->meter.get_measured_time() - report.stalled_ms() * 1ms >= kStableServingTime) {
      range->stall_count = range->abort_count = 0;
    }
  } else {
    // Only a serving range knows its sizes, so the last ones remain.
    range->report.set_epoch(report.epoch());
    range->report.set_state(report.state());
    range->report.set_is_read_only(report.is_read_only());
    range->report.set_scrub_id(report.scrub_id());
    range->report.set_stalled_ms(report.stalled_ms());
    range->report.set_stall_reason(report.stall_reason());
    range->report.set_awaits_zones(report.awaits_zones());
    *range->report.mutable_awaited_replicas() = report.awaited_replicas();
  }
  if (report.stalled_ms() * 1ms < range->excused_stall) range->excused_stall = {};
  if (is_stall_excused(state_, *range)) range->excused_stall = report.stalled_ms() * 1ms;
  if (report.state() == pb::RANGE_STATE_STOPPED) {
    state_.assignment_needed.notify_all();
    return;
  }
  range->confirmation_time = state_.uptime;
  range->confirmation_report_count = owner.report_count;
}

RangeAssigner::Failure RangeAssigner::detect_failure(const RangeEntry& range) const {
  const Duration unconfirmed_time = state_.uptime - range.confirmation_time;
  const bool awaits_change = range.is_changing && unconfirmed_time < kConfirmationTimeout;
  if (!range.root.has_owner()) return awaits_change ? Failure::kNone : Failure::kNoOwner;
  const Member* owner = state_.find_owner(range);
  if (owner == nullptr && awaits_restarted_thread(state_, range)) return Failure::kNone;
  if (owner == nullptr || owner->liveness == Liveness::kDown || owner->is_excluded ||
      range.revoked_epoch == range.root.epoch())
    return Failure::kOwnerFailed;

  const bool is_stopped = range.has_report() && range.report.state() == pb::RANGE_STATE_STOPPED;
  const bool is_missing = unconfirmed_time >= kConfirmationTimeout &&
                          owner->report_count - range.confirmation_report_count >= kMaxMissedReports;
  if (is_stopped || is_missing) {
    const Duration backoff = kAbortBackoff * ((1 << std::min(range.abort_count, kMaxAbortDoublings)) - 1);
    return awaits_change || unconfirmed_time < backoff ? Failure::kNone : Failure::kAborted;
  }
  // A recovery may need a particular target, whereas a serving log uses others. In a large cluster under load, some
  // targets always answer probes late.
  constexpr size_t kNodesPerToleratedTarget = 32;
  const size_t tolerated_count =
      range.report.state() == pb::RANGE_STATE_SERVING ? state_.nodes.size() / kNodesPerToleratedTarget : 0;
  const bool is_partitioned = owner->lacks_coordinator || (state_.count_unreachable_targets(*owner) > tolerated_count &&
                                                           !range.report.awaits_zones());
  const Duration timeout = is_partitioned ? state_.config.partitioned_stall_timeout : state_.config.stall_timeout;
  const bool is_stalled = range.has_report() && range.report.stalled_ms() * 1ms - range.excused_stall >=
                                                    timeout * (1 << std::min(range.stall_count, kMaxStallDoublings));
  return is_stalled && !is_stall_excused(state_, range) ? Failure::kStalled : Failure::kNone;
}

void RangeAssigner::record_failure(RangeEntry& range, Failure failure) {
  if (failure == Failure::kNoOwner || std::exchange(range.failed_epoch, range.root.epoch()) == range.root.epoch()) {
    return;
  }
  std::string reason = "its owner failed";
  if (failure == Failure::kStalled) {
    ZS_PROBE("controller.range_stalled");
    ++range.stall_count;
    avoid_owner(state_.members.at(range.get_owner_id()), state_.uptime);
    reason = "it stalled: " + range.report.stall_reason();
  } else if (failure == Failure::kAborted) {
    ZS_PROBE("controller.range_aborted");
    ++range.abort_count;
    reason = "its owner does not run it: " + range.report.stall_reason();
  }
  log_warning("reassigning range_id={:016x} epoch={} from address={}, because {}", range.root.range_id(),
              range.root.epoch(), range.root.owner().address(), reason);
}

// When every gateway restarts, each of their threads causes a call. One pass serves all calls since the previous one.
void RangeAssigner::assign_ranges() {
  is_pass_requested_ = true;
  if (std::exchange(is_running_passes_, true)) return;
  scope_.spawn([this]() -> Task<> {
    while (std::exchange(is_pass_requested_, false)) {
      co_await state_.environment.runtime.wait_for_step();
      run_assignment_pass();
      co_await state_.environment.runtime.sleep_for(kPassIntervalPerRange * std::ssize(state_.ranges));
    }
    is_running_passes_ = false;
  });
}

void RangeAssigner::run_assignment_pass() {
  std::vector<RangeEntry*> failed_ranges;
  size_t pending_count = 0;
  for (auto& [range_id, range] : state_.ranges) {
    if (range.next_owner) {
      ++pending_count;
    } else if (detect_failure(range) != Failure::kNone) {
      failed_ranges.push_back(&range);
    }
  }
  has_backlog_ = !failed_ranges.empty();
  const size_t max_count = std::max(kMinPassSize, state_.ranges.size() / kMaxPassCount);
  if (!state_.halt_reason.empty() || pending_count > max_count / 2) return;

  const std::vector<RangeEntry*> ranges = selection_.select_owners(std::move(failed_ranges), max_count - pending_count);
  has_backlog_ = pending_count + ranges.size() == max_count;
  std::vector<Assignment> batch;
  for (RangeEntry* range : ranges) {
    record_failure(*range, detect_failure(*range));
    const Member& owner = state_.members.at(range->next_owner.value_or(MemberId()));
    batch.push_back({range->root.range_id(), range->root.epoch(), make_owner(owner)});
    if (batch.size() == kMaxBatchSize || range == ranges.back()) scope_.spawn(assign_batch(std::exchange(batch, {})));
  }
}

Task<> RangeAssigner::assign_batch(std::vector<Assignment> batch) {
  const Result<void> committed = co_await commit_assignments(batch);
  // A running owner that updates any one root fails the whole batch, but rarely wins the race for a single root.
  if (has_error(committed, ErrorCode::kConflict) || (!committed && batch.size() > 1)) {
    ZS_PROBE("controller.assignment_retried");
    for (const Assignment& assignment : batch) scope_.spawn(assign_batch({assignment}));
    co_return;
  }
  if (!committed) co_await state_.environment.runtime.sleep_for(kTickInterval);
  for (const Assignment& assignment : batch) {
    if (RangeEntry* range = find_value(state_.ranges, assignment.range_id)) range->next_owner.reset();
  }
  if (has_backlog_) assign_ranges();
}

Task<Result<void>> RangeAssigner::commit_assignments(std::vector<Assignment> batch) {
  const Semaphore::Permit permit = co_await assignment_slots_.acquire(std::max(batch.size(), kMinSlotsPerBatch));
  std::vector<std::string> keys;
  keys.reserve(batch.size());
  for (const Assignment& assignment : batch) keys.push_back(make_root_key(assignment.range_id));
  Result<std::vector<CoordinatorEntry>> entries;
  TaskScope reads;
  reads.spawn([&]() -> Task<> { entries = co_await state_.environment.coordinator.read_keys(std::move(keys)); });
  reads.spawn([&]() -> Task<> { std::ignore = co_await election_.verify_continuity(); });
  co_await reads.join_tasks();
  ZS_CO_TRY(entries);

  CoordinatorTransaction transaction;
  std::vector<pb::RangeRoot> roots;
  bool has_deleted_root = false;
  uint64_t failover_count = 0;
  for (size_t index = 0; index < batch.size(); ++index) {
    const CoordinatorEntry& entry = (*entries)[index];
    has_deleted_root |= entry.revision == 0;
    if (entry.revision == 0) continue;
    ZS_CO_ASSIGN(pb::RangeRoot root, parse_entry<pb::RangeRoot>(entry));
    state_.install_root(root, entry.revision);
    // Another controller, or a transaction with an unknown outcome, has already assigned the range.
    if (root.epoch() != batch[index].failed_epoch) continue;
    transaction.comparisons.push_back({entry.key, entry.revision});
    if (root.has_owner()) ++failover_count;
    start_epoch(root, batch[index].owner);
    if (is_latest_root(root)) root.set_verified_epoch(root.epoch());
    roots.push_back(std::move(root));
  }
  if (!roots.empty()) ZS_CO_TRY(co_await commit_roots(std::move(transaction), std::move(roots)));
  state_.failover_count += failover_count;
  if (has_deleted_root) ZS_CO_TRY(co_await state_.load_roots());
  co_return {};
}

// An owner that serves has the latest root. If etcd has lost no write since it reported, so has etcd.
bool RangeAssigner::is_latest_root(const pb::RangeRoot& root) const {
  const RangeEntry* range = find_value(state_.ranges, root.range_id());
  return range != nullptr && range->continuity_id != 0 && range->continuity_id == election_.get_continuity_id() &&
         root.sequence() >= range->report.root_sequence();
}

Task<Result<void>> RangeAssigner::change_ranges(RangeChange change) {
  const auto set_changing = [&](bool is_changing) {
    for (const uint64_t range_id : change.range_ids) {
      if (RangeEntry* range = find_value(state_.ranges, range_id)) range->is_changing = is_changing;
    }
  };
  set_changing(true);
  const Result<void> result = co_await close_and_replace(change);
  set_changing(false);
  state_.assignment_needed.notify_all();
  co_return result;
}

Task<Result<void>> RangeAssigner::close_and_replace(RangeChange change) {
  const size_t added_count = change.children.size() - std::min(change.children.size(), change.range_ids.size());
  const auto replies = co_await close_ranges(change.range_ids, added_count);

  const bool is_move = change.range_ids.size() == 1 && change.children.size() == 1;
  CoordinatorTransaction transaction;
  std::vector<pb::RangeRoot> parents;
  uint64_t index_bytes = 0;
  for (const auto& reply : replies) {
    ZS_CO_ASSIGN(const pb::CloseRangeResponse closed, reply);
    const std::string key = make_root_key(closed.root().range_id());
    transaction.comparisons.push_back({key, closed.revision()});
    if (!is_move) transaction.writes.push_back({key, std::nullopt});
    parents.push_back(closed.root());
    index_bytes += closed.root().index_bytes();
  }
  ZS_PROBE("controller.ranges_closed");

  std::vector<pb::RangeRoot> roots;
  for (auto child = change.children.begin(); child != change.children.end(); ++child) {
    const Member* owner = find_value(state_.members, child->owner);
    if (owner == nullptr || !can_own_ranges(state_, *owner)) {
      co_return make_error(ErrorCode::kUnavailable, "node_id={} no longer accepts ranges", child->owner.node_id);
    }
    const auto next = std::next(child);
    const std::string& end_key = next == change.children.end() ? parents.back().interval().end() : next->start_key;
    const uint64_t range_id = is_move ? change.range_ids[0] : state_.environment.runtime.generate_random();
    roots.push_back(derive_root(parents, make_interval(child->start_key, end_key), range_id));
    start_epoch(roots.back(), make_owner(*owner));
    roots.back().set_verified_epoch(roots.back().epoch());
    roots.back().set_index_bytes(index_bytes / change.children.size());
  }
  ZS_CO_TRY(co_await commit_roots(std::move(transaction), roots));

  if (is_move) ZS_PROBE("controller.range_moved");
  if (roots.size() > 1) ZS_PROBE("controller.range_split");
  if (parents.size() > 1) ZS_PROBE("controller.ranges_merged");
  state_.planned_change_count += parents.size();
  for (size_t index = 0; index < roots.size(); ++index) {
    RangeEntry* range = find_value(state_.ranges, roots[index].range_id());
    if (range != nullptr) range->meter = LoadMeter(change.children[index].load);
  }
  co_return {};
}

// A range with most of the load closes before the others. Its thread may be saturated, and a closed range that waited
// for it would be assigned again, which fails the change.
Task<std::vector<Result<pb::CloseRangeResponse>>> RangeAssigner::close_ranges(std::vector<uint64_t> range_ids,
                                                                              size_t added_range_count) {
  constexpr double kDominantLoadShare = 0.75;
  const auto get_load = [&](uint64_t range_id) {
    const RangeEntry* range = find_value(state_.ranges, range_id);
    return range == nullptr ? 0 : range->meter.get_load();
  };
  double total_load = 0;
  for (const uint64_t range_id : range_ids) total_load += get_load(range_id);
  const uint64_t busiest_id = std::ranges::max(range_ids, {}, get_load);
  std::optional<Result<pb::CloseRangeResponse>> busiest_reply;
  if (get_load(busiest_id) > kDominantLoadShare * total_load) {
    busiest_reply = co_await close_range(busiest_id, added_range_count);
    if (!*busiest_reply) co_return {*busiest_reply};
  }
  const auto close_once = [&](uint64_t range_id) -> Task<Result<pb::CloseRangeResponse>> {
    if (busiest_reply && range_id == busiest_id) co_return *busiest_reply;
    co_return co_await close_range(range_id, added_range_count);
  };
  std::vector<Task<Result<pb::CloseRangeResponse>>> closes;
  closes.reserve(range_ids.size());
  for (const uint64_t range_id : range_ids) closes.push_back(close_once(range_id));
  co_return co_await when_all(std::move(closes));
}

Task<Result<pb::CloseRangeResponse>> RangeAssigner::close_range(uint64_t range_id, size_t added_range_count) {
  const RangeEntry* range = find_value(state_.ranges, range_id);
  if (range == nullptr || !range->root.has_owner()) {
    co_return make_error(ErrorCode::kUnavailable, "range_id={:016x} has no owner", range_id);
  }
  pb::CloseRangeRequest request;
  request.set_range_id(range_id);
  request.set_epoch(range->root.epoch());
  request.set_added_range_count(added_range_count);
  const Member* owner = state_.find_owner(*range);
  const MemberId owner_id = range->get_owner_id();
  const bool is_slow = owner != nullptr && owner->capacity.load_share < 1;
  auto result = co_await call_rpc(state_.environment.transport, range->root.owner().address(), kCloseRange, request,
                                  is_slow ? kSlowOwnerCloseTimeout : kCloseTimeout);
  if (is_slow && has_error(result, ErrorCode::kTimeout)) revoke_ranges(state_, owner_id);
  ZS_CO_ASSIGN(auto reply, std::move(result));
  state_.install_root(reply.message.root(), reply.message.revision());
  co_return std::move(reply.message);
}

Task<Result<void>> RangeAssigner::commit_roots(CoordinatorTransaction transaction, std::vector<pb::RangeRoot> roots) {
  // The next controller reads the roots once, and would keep routing to an owner that this transaction replaced.
  transaction.comparisons.push_back(election_.make_term_comparison());
  for (const auto& root : roots)
    transaction.writes.push_back({make_root_key(root.range_id()), root.SerializeAsString()});
  ZS_CO_ASSIGN(const int64_t revision,
               co_await state_.environment.coordinator.commit_transaction(std::move(transaction)));
  ZS_PROBE("controller.roots_committed");
  for (const pb::RangeRoot& root : roots) {
    pb::OpenRangeRequest request;
    *request.mutable_root() = root;
    request.set_revision(revision);
    scope_.spawn(open_range(std::move(request)));
  }
  // This publishes the routes, after the requests above.
  for (pb::RangeRoot& root : roots) state_.install_root(std::move(root), revision);
  co_return {};
}

// If every attempt fails, the range is missing from its owner's reports and is assigned again.
Task<> RangeAssigner::open_range(pb::OpenRangeRequest request) {
  const std::string& address = request.root().owner().address();
  for (int attempt = 0; attempt < kMaxOpenAttempts; ++attempt) {
    if (co_await call_rpc(state_.environment.transport, address, kOpenRange, request, kOpenTimeout)) co_return;
    const pb::RangeOwner& owner = request.root().owner();
    if (Member* member = find_value(state_.members, {owner.node_id(), owner.thread_index()}))
      member->has_failed_call = true;
    co_await state_.environment.runtime.sleep_for(kAbortBackoff);
    const RangeEntry* range = find_value(state_.ranges, request.root().range_id());
    if (range == nullptr || range->revision != request.revision() || range->has_report()) co_return;
  }
}

}  // namespace zonestore
