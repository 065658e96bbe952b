#include "range/checkpointer.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "protocol/keys.h"
#include "protocol/zone_reserve.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 200ms;
// After a failover, a large index loads only once the other recoveries and the held requests have had the CPU and the
// network.
constexpr Duration kIndexLoadDelay = 1s;
constexpr uint64_t kMinDelayedIndexBytes = uint64_t{4} << 20;
// A merge frees its inputs only after a checkpoint, so it waits during a zone shortage, up to this many runs.
constexpr size_t kMaxUnmergedRunCount = 16;
// The exception is a compaction of an index with much garbage. A step and its checkpoint need these free zones.
constexpr uint32_t kMinCompactionZoneCount = 2;
constexpr Duration kMergeStepTimeout = 1s;

}  // namespace

Checkpointer::Checkpointer(Runtime& runtime, const RangeConfig& config, RootStore& root_store, CheckpointStore& store,
                           RangeState& state, LogSegmentPool& pool, RangeLog& log)
    : runtime_(runtime),
      config_(config),
      root_store_(root_store),
      store_(store),
      state_(state),
      pool_(pool),
      log_(log) {}

Task<Result<void>> Checkpointer::load_checkpoint() {
  const auto references = root_store_.get_root().manifests();
  std::vector<IndexSource> sources;
  for (const pb::ManifestReference& reference : references) {
    ZS_CO_ASSIGN(const pb::Manifest manifest, co_await store_.read_manifest(reference));
    state_.load_tables(manifest, reference.interval());
    for (const pb::Segment& segment : reference.segments()) manifest_segment_ids_.insert(segment.segment_id());
    index_segment_ids_.insert(manifest.index_segment_ids().begin(), manifest.index_segment_ids().end());
    sources.push_back({.state = manifest.index_state(), .interval = reference.interval()});
  }
  co_return co_await state_.get_index().open_runs(std::move(sources));
}

Task<> Checkpointer::write_due_checkpoints() {
  while (true) {
    const TimePoint deadline = runtime_.get_time() + config_.max_tail_age;
    while (!is_requested_ && !has_reached_tail_bound() && runtime_.get_time() < deadline) {
      co_await checkpoint_due_.wait_until(runtime_, std::min(deadline, runtime_.get_time() + 1s));
      is_requested_ |= find_returnable_log_segment().has_value();
    }
    const bool has_changes = get_tail_record_count() > 0 || pool_.get_retired_count() > 0 || has_merged_runs_;
    if (!std::exchange(is_requested_, false) && !has_changes) continue;
    const Result<void> result = co_await write_checkpoint(/*is_final=*/false);
    has_failed_ = !result;
    if (!result) {
      log_debug("checkpoint of range={:016x} failed: {}", root_store_.get_root().range_id(), result.error().message);
      is_requested_ = true;
    } else if (const std::optional<SegmentId> segment_id = find_returnable_log_segment()) {
      // Only a successful checkpoint shows that no target has sealed the checkpoint segment.
      ZS_PROBE("checkpoint.idle_log_segment_retired");
      pool_.retire_segment(*segment_id);
      is_requested_ = true;
    }
    // While the log is stalled, a checkpoint cannot remove the segments that hold its uncommitted records.
    if (!result || log_.get_stall_duration() > kRetryInterval) co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<> Checkpointer::maintain_index() {
  ObjectIndex& index = state_.get_index();
  const pb::RangeRoot& root = root_store_.get_root();
  if (root.committed_lsn() > root.checkpoint_lsn() && index.get_statistics().memory_bytes >= kMinDelayedIndexBytes) {
    co_await runtime_.sleep_for(kIndexLoadDelay);
  }
  while (!co_await index.load_all_blocks()) co_await runtime_.sleep_for(kRetryInterval);
  while (true) {
    const bool has_shortage = pool_.has_zone_shortage();
    const bool needs_compaction = has_shortage && has_index_garbage();
    MergeMode mode = MergeMode::kNone;
    if (needs_compaction && !has_failed_ && !has_large_memtable() && pool_.can_place_segment(kMinCompactionZoneCount)) {
      mode = MergeMode::kAllRuns;
    } else if (!has_shortage || index.get_statistics().run_count > kMaxUnmergedRunCount) {
      mode = MergeMode::kAmortized;
    }
    if (!(co_await rewrite_tables(mode)).value_or(false)) {
      co_await checkpoint_installed_.wait_for(runtime_, needs_compaction ? kRetryInterval : 1s);
      continue;
    }
    has_merged_runs_ = true;
    if (mode == MergeMode::kNone) continue;
    merge_deadline_ = runtime_.get_time() + kMergeStepTimeout;
    if (pool_.has_zone_shortage()) {
      ZS_PROBE("checkpoint.follows_merge");
      request_checkpoint();
      co_await checkpoint_installed_.wait_for(runtime_, 1s);
    }
  }
}

Task<Result<bool>> Checkpointer::rewrite_tables(MergeMode mode) {
  const Semaphore::Permit permit = co_await rewrite_lock_.acquire();
  // One step must fit in the free zones, which other ranges use too.
  const uint64_t zone_bytes = pool_.get_zone_capacity_bytes();
  const bool is_limited = pool_.is_space_scarce() ||
                          !pool_.can_place_segment(kMinFreeZoneCount + (2 * config_.index.table_bytes / zone_bytes));
  const size_t max_table_bytes = is_limited ? zone_bytes / 3 * 2 : SIZE_MAX;
  co_return co_await state_.get_index().merge_runs(mode, max_table_bytes);
}

Task<Result<void>> Checkpointer::write_checkpoint(bool is_final) {
  const Semaphore::Permit permit = co_await checkpoint_lock_.acquire();
  if (!root_store_.get_root().has_owner()) co_return make_error(ErrorCode::kNotOwner, "the range is closed");
  const Result<void> result = co_await write_and_install_checkpoint(is_final);
  // The root of a later owner may contain this checkpoint.
  if (!result && pool_.has_zone_shortage() && co_await log_.confirm_ownership()) {
    uninstalled_index_segment_ids_.clear();
    const Semaphore::Permit rewrite_permit = co_await rewrite_lock_.acquire();
    discard_uninstalled_segments();
  }
  co_return result;
}

// Their blocks are in memory, from where the next checkpoint writes them again. That must fit in one zone.
void Checkpointer::discard_uninstalled_segments() {
  if (!state_.get_index().has_exact_usage()) return;
  for (const auto [live_bytes, segment_id] : store_.list_closed_segments()) {
    const bool is_inherited = state_.get_segments().at(segment_id).epoch() != root_store_.get_root().epoch();
    if (is_inherited || holds_manifest(segment_id) || holds_index_blocks(segment_id)) continue;
    if (get_discarded_bytes() + live_bytes > pool_.get_zone_capacity_bytes()) return;
    ZS_PROBE("checkpoint.segment_discarded");
    discarded_ids_.push_back(segment_id);
    state_.get_index().request_block_relocation(segment_id);
    store_.discard_segment(segment_id);
  }
}

uint64_t Checkpointer::get_discarded_bytes() const {
  uint64_t byte_count = 0;
  for (const SegmentId segment_id : discarded_ids_)
    byte_count += state_.get_index().get_segment_usage(segment_id).payload_bytes;
  return byte_count;
}

uint64_t Checkpointer::get_manifest_bytes() const {
  uint64_t byte_count = 0;
  for (const pb::ManifestReference& reference : root_store_.get_root().manifests()) {
    for (const pb::RecordAddress& address : reference.records()) byte_count += address.length();
  }
  return byte_count;
}

// Ranges take turns with the last zones. The manifest that frees this range's must not need another.
std::optional<SegmentId> Checkpointer::find_returnable_log_segment() const {
  return store_.get_free_bytes() > 2 * get_manifest_bytes() ? pool_.find_returnable_segment() : std::nullopt;
}

// Selects the emptiest checkpoint segments whose blocks fit in the zone that the manifest needs anyway.
void Checkpointer::request_segment_evacuations() {
  uint64_t needed_bytes = get_discarded_bytes() + get_manifest_bytes();
  const uint64_t free_bytes =
      store_.get_free_bytes() > needed_bytes ? store_.get_free_bytes() : pool_.get_zone_capacity_bytes();
  for (const auto [live_bytes, segment_id] : store_.list_closed_segments()) {
    needed_bytes += live_bytes;
    // The rest is for new table directories, and for growth of the manifest.
    if (needed_bytes > free_bytes / 4 * 3) return;
    if (live_bytes == 0) continue;
    ZS_PROBE("checkpoint.sparse_segment_evacuated");
    state_.get_index().request_block_relocation(segment_id);
  }
}

Task<Result<IndexCheckpoint>> Checkpointer::write_index(bool is_final) {
  ObjectIndex& index = state_.get_index();
  const auto must_free_zones = [&] { return !is_final && pool_.has_zone_shortage(); };
  if (must_free_zones() && !index.has_exact_usage())
    co_return make_error(ErrorCode::kUnavailable, "no zone can be freed before the index is loaded");
  index.freeze_mutations();
  ZS_CO_ASSIGN(IndexCheckpoint checkpoint, co_await index.write_checkpoint());
  if (must_free_zones()) request_segment_evacuations();
  if (must_free_zones() || !discarded_ids_.empty()) {
    ZS_CO_TRY(co_await rewrite_tables(MergeMode::kNone));
    discarded_ids_.clear();
    ZS_CO_ASSIGN(checkpoint, co_await index.write_checkpoint());
  }
  // No manifest may name a block in a discarded segment.
  for (const SegmentId segment_id : checkpoint.segment_ids) ZS_CO_TRY(state_.find_segment(segment_id));
  co_return checkpoint;
}

Task<Result<void>> Checkpointer::write_and_install_checkpoint(bool is_final) {
  const uint64_t failed_append_count = store_.get_failed_append_count();
  const uint64_t lsn = log_.get_committed_lsn();
  const uint64_t index_bytes = log_.get_committed_index_bytes();
  ZS_CO_ASSIGN(IndexCheckpoint checkpoint, co_await write_index(is_final));
  ZS_PROBE("checkpoint.run_written");
  has_merged_runs_ = false;
  uninstalled_index_segment_ids_.insert(checkpoint.segment_ids.begin(), checkpoint.segment_ids.end());

  // A segment may leave the root only if this manifest's table has it, or if it is then reset.
  const std::vector<SegmentId> removed_ids = pool_.list_removable_segments(lsn);
  std::vector<SegmentId> reset_ids;
  std::ranges::copy_if(removed_ids, std::back_inserter(reset_ids),
                       [&](SegmentId id) { return pool_.is_disposable(id); });
  remove_unreferenced_shared_segments();
  pb::Manifest manifest;
  manifest.set_index_state(std::move(checkpoint.state));
  manifest.mutable_index_segment_ids()->Add(checkpoint.segment_ids.begin(), checkpoint.segment_ids.end());
  state_.save_tables(manifest, reset_ids);
  pb::ManifestPart part;
  part.set_checkpoint_lsn(lsn);
  part.set_root_sequence(root_store_.get_root().sequence());
  ZS_CO_ASSIGN(pb::ManifestReference reference, co_await store_.write_manifest(std::move(manifest), part));
  ZS_PROBE("checkpoint.manifest_written");
  if (!is_final && store_.get_failed_append_count() != failed_append_count && pool_.has_zone_shortage()) {
    co_return make_error(ErrorCode::kNoSpace, "a failed append has spread the checkpoint over the last free zones");
  }
  *reference.mutable_interval() = root_store_.get_root().interval();
  std::set<SegmentId> manifest_ids;
  for (const pb::Segment& segment : reference.segments()) manifest_ids.insert(segment.segment_id());
  manifest_segment_ids_.insert(manifest_ids.begin(), manifest_ids.end());

  ZS_CO_TRY(co_await root_store_.update_root([&](pb::RangeRoot& root) {
    root.clear_manifests();
    root.clear_inline_records();
    *root.add_manifests() = reference;
    root.set_checkpoint_lsn(lsn);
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
  manifest_segment_ids_ = std::move(manifest_ids);
  index_segment_ids_ = {checkpoint.segment_ids.begin(), checkpoint.segment_ids.end()};
  uninstalled_index_segment_ids_.clear();
  for (const SegmentId segment_id : removed_ids) pool_.remove_unlisted_segment(segment_id);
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

bool Checkpointer::is_referenced(SegmentId segment_id) const {
  const ObjectIndex& index = state_.get_index();
  return !index.has_exact_usage() || index.get_segment_usage(segment_id).record_count > 0 ||
         holds_manifest(segment_id) || holds_index_blocks(segment_id) || pool_.is_listed(segment_id);
}

uint64_t Checkpointer::get_tail_record_count() const {
  return log_.get_committed_lsn() - root_store_.get_root().checkpoint_lsn();
}

bool Checkpointer::has_index_backlog() const {
  return pool_.has_zone_shortage() && (has_large_memtable() || has_index_garbage());
}

bool Checkpointer::needs_free_zones() const {
  if (has_failed_) return false;
  const bool is_merging = runtime_.get_time() < merge_deadline_ && has_index_garbage();
  if (!is_merging && !has_large_memtable()) return false;
  const uint64_t zone_bytes = pool_.get_zone_capacity_bytes();
  uint64_t zone_count = kRepairReserveZoneCount + 1 + (get_memtable_bytes() / zone_bytes);
  if (is_merging) {
    // A merge keeps a partly read segment of each run, and the number of large runs grows with the garbage.
    const ObjectIndex& index = state_.get_index();
    zone_count += std::min(index.get_statistics().run_count, index.estimate_garbage_bytes() / zone_bytes / 2);
  }
  return !pool_.can_place_segment(zone_count) && pool_.can_place_segment(0);
}

uint64_t Checkpointer::get_memtable_bytes() const {
  return log_.get_committed_index_bytes() - checkpointed_index_bytes_;
}

bool Checkpointer::has_index_garbage() const {
  return state_.get_index().estimate_garbage_bytes() >= pool_.get_zone_capacity_bytes() / 2;
}

bool Checkpointer::has_large_memtable() const { return get_memtable_bytes() >= pool_.get_zone_capacity_bytes() / 2; }

bool Checkpointer::has_reached_tail_bound() const {
  // The next checkpoint must fit in the reserve, also with long keys or large attributes.
  if (pool_.is_space_scarce() && has_large_memtable()) return true;
  return get_tail_record_count() >= config_.max_tail_records || pool_.get_retired_count() >= config_.max_tail_segments;
}

void Checkpointer::remove_unreferenced_shared_segments() {
  std::vector<SegmentId> segment_ids;
  for (const auto& [segment_id, segment] : state_.get_segments()) {
    if (!is_primary_range(root_store_.get_root(), segment) && !is_referenced(segment_id))
      segment_ids.push_back(segment_id);
  }
  for (const SegmentId segment_id : segment_ids) state_.remove_segment(segment_id);
}

}  // namespace zonestore
