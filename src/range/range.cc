#include "range/range.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "range/chunk_moves.h"
#include "range/key_sampler.h"
#include "range/rebuild_guard.h"
#include "range/request_executor.h"
#include "recovery/copy_verifier.h"
#include "recovery/excused_replicas.h"
#include "recovery/recovery.h"
#include "runtime/steps.h"

namespace zonestore {
namespace {

constexpr Duration kCopyVerificationInterval = 1s;

// Drops the reference. If it is the last one, `state`, which `owner` contains, is freed in steps.
Task<> release_state(Runtime& runtime, std::shared_ptr<void> owner, CommittedState& state) {
  constexpr size_t kSegmentsPerStep = 256;
  if (owner.use_count() > 1) co_await runtime.yield();  // The requests that a stop has failed end first.
  if (owner.use_count() > 1) co_return;
  auto tables = state.get_index().retain_tables();
  auto segments = state.get_segment_table().take_segments();
  auto event_queues = std::move(state.get_event_backlog().get_queues());
  auto kept_positions = state.get_kept_trips().take_positions();
  owner.reset();
  co_await destroy_in_steps(runtime, std::move(kept_positions), kSegmentsPerStep);
  co_await EventBacklog::destroy_queues(runtime, std::move(event_queues));
  co_await destroy_in_steps(runtime, std::move(tables), /*elements_per_step=*/1);
  co_await destroy_in_steps(runtime, std::move(segments), kSegmentsPerStep);
}

}  // namespace

struct Range::Components {
  Range& range;
  SegmentServices& services;
  Coordinator& coordinator;
  WriteAdmission& admission;
  const RangeConfig config;
  const pb::RangeRoot assigned_root;
  const int64_t assigned_revision;

  Runtime& runtime = services.runtime;
  SegmentAllocator allocator{services, assigned_root.range_id(), assigned_root.epoch(), assigned_root.interval()};
  RootStore root_store{runtime,
                       coordinator,
                       services.view,
                       assigned_root,
                       assigned_revision,
                       {.on_updated = [this] { allocator.set_root_sequence(root_store.get_root().sequence()); },
                        .on_ownership_lost = [this](std::string_view reason) { range.stop(reason); }}};
  CheckpointStore checkpoint_store{services, allocator, state};
  CommittedState state{runtime, checkpoint_store, assigned_root.interval(), config.index};
  KeyLocks locks{};
  LogSegmentPool pool{services, allocator, state.get_segment_table()};
  StandbySupplier supplier{
      services, allocator, root_store, state.get_segment_table(), pool, [this] { checkpointer.request_checkpoint(); }};
  LogSpace log_space{
      services,
      pool,
      supplier,
      state,
      {.on_segment_opened = [this] { log.notify_segments_added(); },
       .request_checkpoint = [this] { checkpointer.request_checkpoint(); },
       .prepare_checkpoint_space = [this] { return checkpointer.prepare_checkpoint_space(); },
       .on_overflow_exhausted = [this] { range.stop("no zone is left for payloads whose segment failed"); }}};
  RangeLog log{services, config, root_store, pool, log_space, state};
  IndexCompactor compactor{services, root_store, checkpoint_store, state};
  Checkpointer checkpointer{services, config, root_store, checkpoint_store, compactor, state, pool, log_space, log};
  Recovery recovery{services,
                    allocator,
                    root_store,
                    state.get_segments(),
                    std::bind_front(&Components::serve_reads, this),
                    std::bind_front(&Components::may_be_referenced, this),
                    std::bind_front(&Components::find_freeing_lsn, this)};
  CopyVerifier copy_verifier{services, std::bind_front(&Components::may_be_referenced, this)};
  RebuildGuard rebuild_guard{root_store, state, log};
  EventPlanner event_planner{services, state, admission.get_event_limits()};
  RequestExecutor executor{runtime,       assigned_root.interval(),
                           admission,     state,
                           locks,         log_space,
                           checkpointer,  log,
                           rebuild_guard, root_store,
                           event_planner};

  const TimePoint start_time = runtime.get_time();
  pb::RangeState phase = pb::RANGE_STATE_RECOVERING;
  bool is_close_requested = false;
  Condition phase_changed{};
  KeySampler key_sampler{};
  TaskScope release_scope{};

  Task<> serve_reads(std::span<const RecoveredRecord> tail) {
    if (range.is_read_only() && executor.get_queries().get_read_only_state()->matches_tail(tail)) co_return;
    auto read_only = std::make_shared<ReadOnlyState>(services, allocator, assigned_root.interval(), config.index);
    if (!co_await read_only->load_state(root_store.get_root(), tail)) co_return;
    ZS_PROBE("read_only.state_loaded");
    if (!range.is_read_only())
      log_info("range={:016x} serves only reads in epoch={}", assigned_root.range_id(), assigned_root.epoch());
    replace_read_only_state(std::move(read_only));
  }

  void replace_read_only_state(std::shared_ptr<ReadOnlyState> read_only) {
    if (const auto previous = executor.get_queries().exchange_read_only_state(std::move(read_only)))
      release_scope.spawn(release_state(runtime, previous, previous->get_state()));
  }

  // During a recovery, `state` has no usage counts, and so refers to every segment.
  Task<bool> may_be_referenced(SegmentId segment_id) const {
    const std::shared_ptr<ReadOnlyState> read_only = executor.get_queries().get_read_only_state();
    if (!read_only) co_return state.is_referenced(segment_id);
    std::ignore = co_await read_only->get_state().get_index().load_all_blocks();
    co_return read_only->get_state().is_referenced(segment_id);
  }

  Task<Result<uint64_t>> find_freeing_lsn(std::span<const RecoveredRecord> tail,
                                          std::span<const SegmentId> segment_ids) {
    const auto replay = std::make_shared<ReadOnlyState>(services, allocator, assigned_root.interval(), config.index);
    const Result<uint64_t> lsn = co_await replay->find_freeing_lsn(root_store.get_root(), tail, segment_ids);
    release_scope.spawn(release_state(runtime, replay, replay->get_state()));
    co_return lsn;
  }

  // Maintenance does not run during a close. Until the epoch is recorded, it takes retained segments that GC has
  // already reset for lost ones. A replica with a gap counts there only after its repair, which needs a segment.
  Task<> verify_copies_while_blocked() {
    while (true) {
      co_await runtime.sleep_for(kCopyVerificationInterval);
      if (phase == pb::RANGE_STATE_CLOSING || !rebuild_guard.is_epoch_recorded() ||
          !services.targets.get_zones().can_place_segment(pb::ZONE_CLASS_CHECKPOINT))
        co_await copy_verifier.verify_copies(root_store.get_root(), state.get_segments());
      co_await copy_verifier.scrub_copies(root_store.get_root(), state.get_segments());
    }
  }

  void advance_phase(pb::RangeState next) {
    phase = std::max(phase, next);
    phase_changed.notify_all();
  }
};

Range::Range(SegmentServices& services, Coordinator& coordinator, WriteAdmission& admission, const RangeConfig& config,
             pb::RangeRoot root, int64_t revision)
    : parts_(new Components{*this, services, coordinator, admission, config, std::move(root), revision}) {
  parts_->allocator.set_root_sequence(get_root().sequence());
}

Range::~Range() = default;

Task<> Range::release_in_steps(std::shared_ptr<Range> range) {
  Components& parts = *range->parts_;
  parts.replace_read_only_state(nullptr);
  co_await parts.release_scope.join_tasks();
  co_await release_state(parts.runtime, std::move(range), parts.state);
}

Task<> Range::run() {
  TaskScope scope;
  scope.spawn(recover_and_serve(&scope));
  co_await wait_for_state(pb::RANGE_STATE_STOPPED);
}

// Rebuilds the state from the checkpoint and the tail, and starts the log after it.
Task<Result<void>> Range::recover_state(TaskScope* scope) {
  if (const uint32_t number = get_cluster_version().number; number > kMaxClusterVersion) {
    co_return make_error(ErrorCode::kNotImplemented,
                         "its root has cluster_version={}, expected at most {}; upgrade zonestore", number,
                         kMaxClusterVersion);
  }
  ZS_CO_ASSIGN(Recovery::Tail tail, co_await parts_->recovery.recover_tail(
                                        [this] { return parts_->checkpoint_store.load_checkpoint(get_root()); }));
  const StandbySupplier::Batch standbys = co_await parts_->supplier.allocate_batch();
  ZS_CO_TRY(co_await parts_->recovery.install_root(tail, standbys.segments));
  for (const pb::LogSegment& listing : get_root().log_segments()) {
    if (listing.has_last_lsn()) parts_->pool.add_closed_segment(listing);
  }
  parts_->supplier.add_listed_batch(standbys);
  for (size_t index = 0; index < tail.records.size(); ++index) {
    parts_->state.apply_record(tail.records[index].record, tail.records[index].location);
    if ((index + 1) % kRecoveredRecordsPerStep == 0) co_await parts_->runtime.yield();
  }
  parts_->log.start(get_root().committed_lsn());
  ZS_CO_TRY(parts_->rebuild_guard.start_epoch(tail.records));
  scope->spawn(parts_->recovery.release_tail(std::move(tail)));
  co_return {};
}

Task<> Range::recover_and_serve(TaskScope* scope) {
  scope->spawn(parts_->log.send_rounds());  // A read-only range needs the barrier.
  if (const Result<void> recovered = co_await recover_state(scope); !recovered) {
    stop(recovered.error().message);
    co_return;
  }
  scope->spawn(parts_->supplier.supply_standbys([this] {
    parts_->log_space.retry_reservations();
    parts_->log.notify_segments_added();
  }));
  scope->spawn(parts_->log.report_last_commits());
  scope->spawn(parts_->log_space.reserve_zones());
  scope->spawn(parts_->compactor.maintain_index([this] { parts_->checkpointer.notify_tables_rewritten(); }));
  scope->spawn(parts_->checkpointer.write_due_checkpoints());
  scope->spawn(parts_->rebuild_guard.record_epoch(parts_->runtime));
  scope->spawn(verify_excused_replicas(parts_->services, parts_->root_store));
  scope->spawn(parts_->verify_copies_while_blocked());
  scope->spawn(parts_->root_store.follow_cluster_version());
  if (parts_->config.serve_quotas) scope->spawn(parts_->config.serve_quotas(*this));
  parts_->checkpointer.request_checkpoint();
  parts_->replace_read_only_state(nullptr);
  parts_->state.get_read_leases().start_grace_period(parts_->runtime.get_time());
  parts_->advance_phase(pb::RANGE_STATE_SERVING);
  log_info("range={:016x} serves epoch={} after {:.3f} s; replayed record_count={}", get_root().range_id(),
           get_root().epoch(), to_seconds(parts_->runtime.get_time() - parts_->start_time),
           get_root().committed_lsn() - get_root().checkpoint_lsn());

  while (true) {
    while (!parts_->is_close_requested) co_await parts_->phase_changed.wait();
    // The first checkpoint shortens the pause, and proves that the targets and etcd can take the last one.
    if (co_await parts_->checkpointer.write_checkpoint(/*is_final=*/false)) break;
    parts_->is_close_requested = false;
    parts_->checkpoint_store.set_urgent(false);
    parts_->phase_changed.notify_all();
  }
  const Result<void> result = co_await write_closed_root();
  stop(result ? "it was closed" : result.error().message);
}

Task<Result<void>> Range::write_closed_root() {
  parts_->advance_phase(pb::RANGE_STATE_CLOSING);
  parts_->log.reject_new_records();
  ZS_CO_TRY(co_await parts_->log.wait_for_commit(parts_->log.get_next_lsn() - 1));
  ZS_PROBE("close.log_drained");
  const auto log_segments = get_root().log_segments();
  ZS_CO_TRY(co_await parts_->checkpointer.write_checkpoint(/*is_final=*/true));
  ZS_PROBE("close.root_written");
  for (const pb::LogSegment& listing : log_segments) parts_->pool.retire_segment(listing.segment().segment_id());
  for (const pb::Segment& segment : get_root().manifests(0).segments())
    parts_->checkpoint_store.retire_segment(segment.segment_id());
  co_return {};
}

Task<> Range::wait_for_state(pb::RangeState state) {
  while (parts_->phase < state) co_await parts_->phase_changed.wait();
}

Task<Result<pb::CloseRangeResponse>> Range::close() {
  parts_->is_close_requested = true;
  // The other ranges of the same change may already have closed, so requests wait for every checkpoint from now on.
  parts_->checkpoint_store.set_urgent(true);
  parts_->phase_changed.notify_all();
  while (parts_->is_close_requested && parts_->phase != pb::RANGE_STATE_STOPPED) co_await parts_->phase_changed.wait();
  if (get_root().has_owner())
    co_return make_error(ErrorCode::kUnavailable, "range={:016x} could not write its checkpoint",
                         get_root().range_id());
  pb::CloseRangeResponse response;
  *response.mutable_root() = get_root();
  response.set_revision(parts_->root_store.get_revision());
  co_return response;
}

void Range::stop(std::string_view reason) {
  if (parts_->phase == pb::RANGE_STATE_STOPPED) return;
  log_info("range={:016x} stops epoch={}: {}", get_root().range_id(), get_root().epoch(), reason);
  parts_->advance_phase(pb::RANGE_STATE_STOPPED);
  parts_->log.stop();
}

void Range::start_operation(RangeOperation& operation) {
  const std::string& key = operation.get_call().get_key();
  const bool is_served =
      parts_->phase == pb::RANGE_STATE_SERVING || (is_read_only() && operation.get_call().is_query());
  if (!is_served || !contains_key(get_root().interval(), key)) {
    operation.finish(make_error(ErrorCode::kNotOwner, "the key's range is moving to another owner"));
  } else if (Result<void> accepted = parts_->executor.accept_operation(operation); !accepted) {
    operation.finish(std::move(accepted));
  } else {
    parts_->key_sampler.observe_key(parts_->runtime, key);
    parts_->checkpointer.check_tail_bounds();
    parts_->executor.start_operation(operation);
  }
}

Task<Result<pb::RangeResponse>> Range::execute_request(const pb::RangeRequest& request) {
  pb::RangeResponse response;
  RangeOperation operation({request, response});
  start_operation(operation);
  co_await operation;
  ZS_CO_TRY(operation.get_status());
  co_return response;
}

pb::RangeState Range::get_state() const { return parts_->phase; }
bool Range::is_read_only() const {
  return parts_->phase == pb::RANGE_STATE_RECOVERING && parts_->executor.get_queries().get_read_only_state() != nullptr;
}
const pb::RangeRoot& Range::get_root() const { return parts_->root_store.get_root(); }
ClusterVersion Range::get_cluster_version() const { return parts_->root_store.get_cluster_version(); }
std::vector<std::string> Range::get_sampled_keys() const { return parts_->key_sampler.get_keys(); }

pb::RangeReport Range::make_report() const {
  pb::RangeReport report;
  report.set_range_id(get_root().range_id());
  report.set_epoch(get_root().epoch());
  report.set_state(parts_->phase);
  report.set_cluster_version(get_cluster_version().number);
  if (parts_->phase == pb::RANGE_STATE_RECOVERING) {
    report.set_stalled_ms((parts_->runtime.get_time() - parts_->start_time) / 1ms);
    report.set_is_read_only(is_read_only());
    parts_->recovery.fill_report(report);
    if (is_read_only()) report.set_stall_reason("it serves reads, but no writes: " + report.stall_reason());
    return report;
  }
  for (const pb::ExcusedReplica& excused : get_root().excused_replicas()) {
    if (excused.committed_lsn() > 0) *report.add_discarded_writes() = excused;
  }
  report.set_has_verified_copies(parts_->copy_verifier.has_verified_copies());
  report.set_scrub_id(parts_->copy_verifier.get_scrub_id());
  const Duration stall_duration = std::max(parts_->log.get_stall_duration(), parts_->log_space.get_stall_duration());
  report.set_stalled_ms(stall_duration / 1ms);
  if (stall_duration > 250ms) report.set_stall_reason(parts_->log.get_stall_reason());
  report.set_coding_policy_version(parts_->checkpoint_store.get_coding_policy().version());
  report.set_awaits_zones(parts_->log_space.awaits_zones());
  if (stall_duration > 250ms && parts_->log_space.lacks_overflow_zones() && parts_->compactor.is_rewriting_tables())
    report.set_stall_reason("the index is being rewritten to free zones");
  report.set_request_count(parts_->executor.get_request_count());
  report.set_written_bytes(parts_->executor.get_written_bytes());
  report.set_higher_key_share(parts_->key_sampler.compute_higher_key_share());
  const ObjectIndex& index = parts_->state.get_index();
  const IndexStatistics statistics = index.get_statistics();
  report.set_object_count(statistics.object_count);
  report.set_index_bytes(statistics.memory_bytes);
  report.set_is_index_loaded(index.has_exact_usage());
  report.set_median_key(index.find_median_key().value_or(""));
  return report;
}

ObjectIndex& Range::get_index() { return parts_->state.get_index(); }
SegmentAllocator& Range::get_allocator() { return parts_->allocator; }
const std::map<SegmentId, pb::Segment>& Range::get_segments() const { return parts_->state.get_segments(); }
bool Range::is_primary(const pb::Segment& segment) const { return is_primary_range(get_root(), segment); }
bool Range::was_bucket_closed(uint64_t bucket_id) const { return parts_->state.is_bucket_closed(bucket_id, 0); }
bool Range::is_epoch_recorded() const { return parts_->rebuild_guard.is_epoch_recorded(); }
void Range::request_checkpoint() { parts_->checkpointer.request_checkpoint(); }

KeptTripTable& Range::get_kept_trips() { return parts_->state.get_kept_trips(); }
EventBacklog& Range::get_event_backlog() { return parts_->state.get_event_backlog(); }
WritableTime& Range::get_writable_time() { return parts_->state.get_writable_time(); }

const pb::BucketPolicy& Range::get_bucket_policy(uint64_t bucket_id) const {
  return parts_->state.get_bucket_policy(bucket_id);
}

const std::map<uint64_t, pb::BucketPolicy>& Range::get_bucket_policies() const {
  return parts_->state.get_bucket_policies();
}

bool Range::has_accepted_writes(TimePoint start_time) const {
  const Duration stall_duration = std::max(parts_->log.get_stall_duration(), parts_->log_space.get_stall_duration());
  return parts_->phase == pb::RANGE_STATE_SERVING && parts_->executor.get_refusal_time() < start_time &&
         stall_duration < parts_->runtime.get_time() - start_time &&
         parts_->services.targets.get_zones().can_place_segment(pb::ZONE_CLASS_LOG);
}

AgeClass Range::get_age_class(SegmentId segment_id) const {
  return parts_->state.get_segment_table().get_age_class(segment_id);
}

bool Range::is_in_root(SegmentId segment_id) const { return parts_->state.get_segment_table().is_in_root(segment_id); }

bool Range::is_referenced(SegmentId segment_id) const {
  return parts_->state.is_referenced(segment_id) || parts_->allocator.is_pinned(segment_id) ||
         parts_->rebuild_guard.is_retained(segment_id);
}

uint64_t Range::get_unclaimed_bytes() const { return parts_->log_space.get_unclaimed_bytes(); }

SegmentUsage Range::get_segment_usage(SegmentId segment_id) const {
  return parts_->state.get_segment_usage(segment_id);
}

RetainedChunks& Range::get_retained_chunks() { return parts_->state.get_retained_chunks(); }

bool Range::has_reader_of_ended_version(SegmentId segment_id) {
  return parts_->state.get_read_leases().has_reader_of_ended_version(segment_id, parts_->runtime.get_time());
}

bool Range::has_read_lease(SegmentId segment_id) {
  return parts_->state.get_read_leases().is_leased(segment_id, parts_->runtime.get_time());
}

bool Range::has_index_backlog() const { return parts_->checkpointer.has_index_backlog(); }

void Range::evict_segment(SegmentId segment_id) {
  parts_->pool.retire_segment(segment_id);
  parts_->checkpoint_store.retire_segment(segment_id);
  request_checkpoint();
}

Result<std::optional<LiveChunk>> Range::find_live_chunk(SegmentId segment_id, const pb::RecordHeader& record) {
  return identify_live_chunk(parts_->state, segment_id, record);
}

Task<Result<void>> Range::commit_moves(pb::Segment destination, std::vector<ChunkMove> moves) {
  // Any of these chunks may be retained by the time of the commit.
  std::vector<std::pair<RecordLocation, uint32_t>> relocations;
  relocations.reserve(moves.size());
  for (const ChunkMove& move : moves) relocations.emplace_back(move.chunk.location, move.new_record_number);
  const auto pin = parts_->allocator.pin_segment(destination.segment_id());
  ZS_CO_ASSIGN(std::vector<LogWrite> writes,
               plan_chunk_moves(get_index(), parts_->log.list_pending_drops(), destination, std::move(moves)));
  writes.back().pin = parts_->allocator.pin_segment(destination.segment_id());
  ZS_CO_TRY(co_await parts_->log.commit_records(std::move(writes)));
  for (const auto& [location, record_number] : relocations)
    get_retained_chunks().move_chunk(location, {destination.segment_id(), record_number, location.length});
  co_return {};
}

Task<Result<void>> Range::commit_copies(pb::Segment destination, uint64_t bucket_generation,
                                        std::vector<ChunkMove> moves) {
  KeyLocks::Lock lock = co_await parts_->locks.lock_key(moves.front().chunk.key);
  // An uncommitted PUT or part may drop the body.
  ZS_CO_TRY(co_await parts_->log.wait_for_commit(std::max(
      lock.user->pipelined_put.last_lsn, lock.user->pipelined_parts.find_last_lsn(moves.front().chunk.id.stream))));
  const auto plan_record = [&] { return plan_staged_copies(parts_->state, destination, bucket_generation, moves); };
  ZS_CO_ASSIGN(LogWrite write, co_await parts_->state.read_index(plan_record));
  write.pin = parts_->allocator.pin_segment(destination.segment_id());
  ZS_CO_ASSIGN(const uint64_t lsn, parts_->log.submit_records({&write, 1}));
  lock.release();  // No validation reads staged chunks.
  co_return co_await parts_->log.wait_for_commit(lsn);
}

Task<Result<void>> Range::commit_segments(std::vector<pb::Segment> segments) {
  std::vector<LogWrite> writes(std::max<size_t>(segments.size(), 1));
  for (size_t index = 0; index < segments.size(); ++index) {
    writes[index].pin = parts_->allocator.pin_segment(segments[index].segment_id());
    *writes[index].record.get_or_create_message().add_put_segments() = std::move(segments[index]);
  }
  co_return co_await parts_->log.commit_records(std::move(writes));
}

Task<Result<void>> Range::commit_delivery(pb::DeliveredEvents delivered) {
  while (parts_->checkpointer.must_delay_mutation(/*copies_attributes=*/false))
    co_await parts_->checkpointer.wait_for_index_backlog(parts_->runtime.get_time(), /*copies_attributes=*/false);
  // The log counts a record toward the memtable's size only if it has a key.
  const std::string key = delivered.keys().empty() ? "" : delivered.keys(0);
  std::vector<LogWrite> writes(1);
  writes.front().record.key = key;
  *writes.front().record.get_or_create_message().mutable_delivered_events() = std::move(delivered);
  co_return co_await parts_->log.commit_records(std::move(writes));
}

Task<Result<void>> Range::commit_release(std::vector<SegmentId> segment_ids) {
  constexpr int kMaxIdsPerRecord = 4096;
  std::vector<LogWrite> writes(1);
  for (const SegmentId segment_id : segment_ids) {
    if (is_referenced(segment_id))
      co_return make_error(ErrorCode::kConflict, "segment={:016x} is still referenced", segment_id);
    if (writes.back().record.get_message().released_segments_size() == kMaxIdsPerRecord) writes.emplace_back();
    writes.back().record.get_or_create_message().add_released_segments(segment_id);
  }
  // The records that made the segments dead are committed, so a later owner that misses the release finds them dead
  // too. The release therefore waits only for the barrier, which shares the record's round unless the log lacks a zone.
  if (!segment_ids.empty() && !parts_->services.targets.get_zones().lacks_zones(pb::ZONE_CLASS_LOG))
    ZS_CO_TRY(parts_->log.submit_records(writes));
  ZS_CO_TRY(co_await parts_->log.confirm_ownership());
  for (const SegmentId segment_id : segment_ids) parts_->state.get_segment_table().remove_segment(segment_id);
  co_return {};
}

const RangeConfig& Range::get_config() const { return parts_->config; }
uint64_t Range::get_committed_lsn() const { return parts_->log.get_committed_lsn(); }
void Range::set_quota_guard(QuotaGuard* guard) { parts_->state.set_quota_guard(guard); }
bool Range::has_quotas() const { return !parts_->state.get_quota_bucket_ids().empty(); }

Task<Result<void>> Range::enable_quotas(uint64_t bucket_id) {
  if (parts_->state.get_quota_bucket_ids().contains(bucket_id)) co_return {};
  ZS_CO_TRY(check_feature_enabled(get_cluster_version(), Feature::kQuotas));
  std::vector<LogWrite> writes(1);
  writes.front().record.get_or_create_message().set_quota_bucket_id(bucket_id);
  co_return co_await parts_->log.commit_records(std::move(writes));
}

}  // namespace zonestore
