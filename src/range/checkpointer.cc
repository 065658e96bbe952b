#include "range/checkpointer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "range/index_budget.h"
#include "segment/target_monitor.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kMaxBacklogWait = 2s;
// The marks of a range's missing keys: about 2 million, or 1,000 deletions per second.
constexpr uint64_t kMaxMarkBytes = uint64_t{64} << 20;

}  // namespace

Checkpointer::Checkpointer(SegmentServices& services, const RangeConfig& config, RootStore& root_store,
                           CheckpointStore& store, IndexCompactor& compactor, CommittedState& state,
                           LogSegmentPool& pool, LogSpace& log_space, RangeLog& log)
    : services_(services),
      config_(config),
      root_store_(root_store),
      store_(store),
      compactor_(compactor),
      state_(state),
      pool_(pool),
      log_space_(log_space),
      log_(log) {}

Task<> Checkpointer::write_due_checkpoints() {
  Runtime& runtime = services_.runtime;
  while (true) {
    const TimePoint deadline = runtime.get_time() + config_.max_tail_age;
    while (!is_requested_ && !is_checkpoint_due() && runtime.get_time() < deadline)
      co_await checkpoint_due_.wait_until(runtime, std::min(deadline, runtime.get_time() + kPollInterval));
    const bool has_changes =
        get_tail_record_count() > 0 || !pool_.get_retired_segments().empty() || has_rewritten_tables_;
    if (!std::exchange(is_requested_, false) && !has_changes && !is_checkpoint_due()) continue;
    if (holds_last_zones()) {
      ZS_PROBE("checkpoint.returns_last_zone");
      // A fault during this loan would leave no zone for a checkpoint, so it covers only the records that waited for
      // it.
      std::ignore = co_await run_with_timeout(runtime, kPollInterval, log_.wait_for_commit(log_.get_next_lsn() - 1));
      log_space_.end_loans();
    }
    const Result<void> result = co_await write_checkpoint(/*is_final=*/false);
    if (!result) {
      log_debug("checkpoint of range={:016x} failed: {}", root_store_.get_root().range_id(), result.error().message);
      is_requested_ = true;
    }
    // A checkpoint that is still due has made no progress: the log is stalled, or a merge got no zone. The random part
    // keeps ranges from taking the last zones of different targets at the same time, again and again.
    const bool is_blocked = log_.get_stall_duration() > kRetryInterval || (!is_requested_ && !has_reached_tail_bound());
    if (!result || (is_checkpoint_due() && is_blocked))
      co_await runtime.sleep_for((kRetryInterval / 2) + Duration(runtime.generate_random() % kRetryInterval.count()));
  }
}

Task<Result<void>> Checkpointer::write_checkpoint(bool is_final) {
  const Semaphore::Permit permit = co_await checkpoint_lock_.acquire();
  if (!root_store_.get_root().has_owner()) co_return make_error(ErrorCode::kNotOwner, "the range is closed");
  if (!services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW) && compactor_.get_discarded_bytes() == 0) {
    const Result<void> result = co_await write_and_install_checkpoint(is_final, /*compacts_index=*/false);
    if (!has_error(result, ErrorCode::kNoSpace)) co_return result;
  }
  if (!state_.get_index().has_exact_usage())
    co_return make_error(ErrorCode::kUnavailable, "no zone can be freed before the index is loaded");

  ZS_PROBE("checkpoint.borrows");
  const Semaphore::Permit table_permit = co_await compactor_.lock_tables();
  store_.set_zone_class(pb::ZONE_CLASS_CHECKPOINT);
  const Result<void> result = co_await write_and_install_checkpoint(is_final, /*compacts_index=*/true);
  store_.set_zone_class(pb::ZONE_CLASS_OVERFLOW);
  if (!result) {
    // The root of a later owner may contain this checkpoint.
    if (!co_await log_.confirm_ownership()) co_return result;
    table_.abandon_checkpoint();
  }
  compactor_.discard_unreferenced_segments();
  co_return result;
}

Task<Result<IndexCheckpoint>> Checkpointer::write_index(bool compacts_index) {
  ObjectIndex& index = state_.get_index();
  index.limit_marks(compute_index_budget(services_.targets, kMaxMarkBytes));
  index.freeze_mutations();
  ZS_CO_ASSIGN(IndexCheckpoint checkpoint, co_await index.write_checkpoint());
  if (!compacts_index) co_return checkpoint;
  if (co_await compactor_.merge_with_borrowed_zone()) request_checkpoint();
  ZS_CO_TRY(co_await compactor_.relocate_sparse_segments());
  co_return co_await index.write_checkpoint();
}

Task<Result<void>> Checkpointer::write_and_install_checkpoint(bool is_final, bool compacts_index) {
  const uint64_t lsn = log_.get_committed_lsn();
  const uint64_t index_bytes = log_.get_committed_index_bytes();
  ZS_CO_ASSIGN(IndexCheckpoint checkpoint, co_await write_index(compacts_index));
  ZS_PROBE("checkpoint.run_written");
  has_rewritten_tables_ = false;
  for (const SegmentId segment_id : checkpoint.segment_ids) {
    if (!table_.find_segment(segment_id)) {
      // The log releases a segment of the index only after a later root has replaced the checkpoint that needs it.
      log_error("an index block is in the released segment={:016x}", segment_id);
      co_await root_store_.report_newer_zone(root_store_.get_root().sequence() + 1);
      co_return make_error(ErrorCode::kNotOwner, "the root is older than the log");
    }
    if (table_.get_state(segment_id) == SegmentState::kClosed) table_.set_state(segment_id, SegmentState::kUninstalled);
  }

  // A segment may leave the root only if this manifest's table has it, or if it is then reset.
  const std::vector<SegmentId> removed_ids = pool_.list_removable_segments(lsn);
  std::vector<SegmentId> reset_ids;
  std::ranges::copy_if(removed_ids, std::back_inserter(reset_ids),
                       [&](SegmentId id) { return table_.get_state(id) == SegmentState::kDisposable; });
  remove_unreferenced_shared_segments();
  pb::Manifest manifest;
  manifest.set_index_state(std::move(checkpoint.state));
  manifest.mutable_index_segment_ids()->Add(checkpoint.segment_ids.begin(), checkpoint.segment_ids.end());
  pb::CodingPolicy coding_policy = store_.get_coding_policy();
  keep_newer_policy(coding_policy, services_.view.get_coding_policy());
  if (coding_policy.version() > 0) *manifest.mutable_coding_policy() = coding_policy;
  pb::ManifestPart part;
  part.set_checkpoint_lsn(lsn);
  part.set_root_sequence(root_store_.get_root().sequence());
  ZS_CO_ASSIGN(pb::ManifestReference reference, co_await store_.write_manifest(std::move(manifest), part, reset_ids));
  ZS_PROBE("checkpoint.manifest_written");
  *reference.mutable_interval() = root_store_.get_root().interval();

  for (const pb::Segment& segment : reference.segments())
    table_.set_state(segment.segment_id(), SegmentState::kManifest);
  ZS_CO_TRY(co_await root_store_.update_root([&](pb::RangeRoot& root) {
    ZS_CHECK(lsn >= root.checkpoint_lsn());
    root.clear_manifests();
    root.clear_inline_records();
    *root.add_manifests() = reference;
    root.set_checkpoint_lsn(lsn);
    root.set_index_bytes(state_.get_index().get_statistics().memory_bytes);
    root.set_committed_lsn(log_.get_committed_lsn());
    remove_log_segments(root, removed_ids);
    if (is_final) {
      ZS_CHECK(log_.get_next_lsn() == lsn + 1);
      root.clear_log_segments();
      root.clear_owner();
    }
  }));
  ZS_PROBE("checkpoint.installed");
  checkpointed_index_bytes_ = index_bytes;
  store_.record_coding_policy(coding_policy);
  table_.install_checkpoint(reference, checkpoint.segment_ids);
  for (const SegmentId segment_id : removed_ids) pool_.remove_unlisted_segment(segment_id);
  log_space_.retry_reservations();
  compactor_.notify_run_added();
  checkpoint_installed_.notify_all();
  co_return {};
}

void Checkpointer::request_checkpoint() {
  is_requested_ = true;
  checkpoint_due_.notify_all();
}

void Checkpointer::check_tail_bounds() {
  if (has_reached_tail_bound()) checkpoint_due_.notify_all();
}

void Checkpointer::notify_tables_rewritten() {
  has_rewritten_tables_ = true;
  if (services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_DATA)) request_checkpoint();
}

bool Checkpointer::fits_in_open_segment() const {
  // The margin is for the manifest. A checkpoint that borrows leaves more than that of a new segment.
  return store_.get_free_bytes() >=
         get_memtable_bytes() + (services_.targets.get_zones().get_zone_capacity_bytes() / 6);
}

bool Checkpointer::prepare_checkpoint_space() {
  if (checkpoint_lock_.get_available_units() == 0) return false;
  checkpoint_due_.notify_all();
  if (fits_in_open_segment()) return true;
  if (services_.targets.get_zones().can_place_segment(pb::ZONE_CLASS_CHECKPOINT)) {
    store_.retire_open_segment();
    request_checkpoint();
  }
  return false;
}

bool Checkpointer::holds_last_zones() const {
  return log_space_.count_borrowed_segments() > 0 && services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_LOG);
}

bool Checkpointer::has_index_backlog() const {
  // Only deletes can free a zone for a blocked merge, so they must not wait for it.
  const bool awaits_merge = compactor_.needs_full_merge() && !compactor_.is_merge_blocked();
  // Every mutation asks, and only the last condition visits the targets.
  return (has_large_memtable() || awaits_merge || (!fits_in_open_segment() && holds_last_zones())) &&
         services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW);
}

bool Checkpointer::must_delay_mutation(bool copies_attributes) const {
  if (has_index_backlog() || (copies_attributes && priority_waiter_count_ > 0)) return true;
  if (!copies_attributes || !has_large_memtable()) return false;
  // A checkpoint needs etcd, so it is not awaited while the entries fit in the log, a run and its merge.
  constexpr uint64_t kCopyCount = 3;
  const uint64_t segment_count = 1 + (get_memtable_bytes() / services_.targets.get_zones().get_zone_capacity_bytes());
  return !services_.targets.get_zones().has_data_zones(kCopyCount * segment_count);
}

Task<Result<void>> Checkpointer::wait_for_index_backlog(TimePoint start_time, bool copies_attributes) {
  const size_t priority_count = copies_attributes ? 0 : 1;
  priority_waiter_count_ += priority_count;
  const absl::Cleanup remove_waiter = [&] { priority_waiter_count_ -= priority_count; };
  const TimePoint deadline = start_time + kMaxBacklogWait;
  while (must_delay_mutation(copies_attributes)) {
    if (services_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded, "{}the range's index is being compacted",
                           has_index_backlog() ? "the cluster is full, and " : "");
    }
    ZS_PROBE("admission.delete_delayed");
    checkpoint_due_.notify_all();
    co_await checkpoint_installed_.wait_for(services_.runtime, kRetryInterval);
  }
  co_return {};
}

uint64_t Checkpointer::get_tail_record_count() const {
  return log_.get_committed_lsn() - root_store_.get_root().checkpoint_lsn();
}

uint64_t Checkpointer::get_memtable_bytes() const { return log_.get_index_bytes() - checkpointed_index_bytes_; }

bool Checkpointer::has_large_memtable() const {
  return get_memtable_bytes() >= services_.targets.get_zones().get_zone_capacity_bytes() / 2;
}

bool Checkpointer::has_many_deleted_trips() const {
  return state_.get_index().get_statistics().deleted_trip_bytes >=
         services_.targets.get_zones().get_zone_capacity_bytes() / 2;
}

bool Checkpointer::is_checkpoint_due() const {
  // One manifest with a new policy suffices for a rebuild, so the other ranges store it with their next checkpoint.
  const bool has_new_policy = root_store_.get_root().interval().start().empty() &&
                              services_.view.get_coding_policy().version() > store_.get_coding_policy().version();
  return has_reached_tail_bound() || holds_last_zones() || has_index_backlog() || has_new_policy;
}

bool Checkpointer::has_reached_tail_bound() const {
  // The next run must fit in one zone, also with long keys or large attributes.
  return (has_large_memtable() && get_tail_record_count() > 0) || get_tail_record_count() >= config_.max_tail_records ||
         pool_.get_retired_segments().size() >= config_.max_tail_segments;
}

void Checkpointer::remove_unreferenced_shared_segments() {
  std::vector<SegmentId> segment_ids;
  for (const auto& [segment_id, segment] : state_.get_segments()) {
    if (!is_primary_range(root_store_.get_root(), segment) && !state_.is_referenced(segment_id))
      segment_ids.push_back(segment_id);
  }
  for (const SegmentId segment_id : segment_ids) table_.remove_segment(segment_id);
}

}  // namespace zonestore
