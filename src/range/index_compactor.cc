#include "range/index_compactor.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "segment/target_monitor.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kBlockedMergeTimeout = 1s;
// After a failover, a large index loads only once the other recoveries and the held requests have had the CPU and the
// network.
constexpr Duration kIndexLoadDelay = 1s;
constexpr uint64_t kMinDelayedIndexBytes = uint64_t{4} << 20;

}  // namespace

Task<> IndexCompactor::maintain_index(std::function<void()> on_step) {
  Runtime& runtime = services_.runtime;
  ObjectIndex& index = state_.get_index();
  const pb::RangeRoot& root = root_store_.get_root();
  if (root.committed_lsn() > root.checkpoint_lsn() && index.get_statistics().memory_bytes >= kMinDelayedIndexBytes) {
    co_await runtime.sleep_for(kIndexLoadDelay);
  }
  while (!co_await index.load_all_blocks()) co_await runtime.sleep_for(kRetryInterval);
  while (true) {
    Semaphore::Permit permit = co_await lock_tables();
    Result<bool> has_rewritten = false;
    if (!services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW)) {
      store_.retire_merge_segment();
      merge_refusal_time_.reset();
      has_rewritten = co_await rewrite_tables(MergeMode::kAmortized);
    }
    permit.reset();
    if (has_rewritten.value_or(false) || has_error(has_rewritten, ErrorCode::kNoSpace)) on_step();
    if (!has_rewritten.value_or(false)) co_await run_added_.wait_for(runtime, kIdleInterval);
  }
}

bool IndexCompactor::needs_full_merge() const {
  // The estimate assumes dead entries of the mean size, so only the unmerged bytes bound the growth.
  const ObjectIndex& index = state_.get_index();
  return std::max(index.estimate_garbage_bytes(), index.count_unmerged_bytes()) >=
         services_.targets.get_zones().get_zone_capacity_bytes() / 2;
}

bool IndexCompactor::is_merge_blocked() const {
  return merge_refusal_time_ && services_.runtime.get_time() - *merge_refusal_time_ >= kBlockedMergeTimeout;
}

Task<Result<bool>> IndexCompactor::rewrite_tables(MergeMode mode, uint64_t free_bytes) {
  is_rewriting_tables_ = true;
  const absl::Cleanup end_step = [this] { is_rewriting_tables_ = false; };
  // A step takes at most one zone.
  co_return co_await state_.get_index().merge_runs(
      mode, std::min(free_bytes, services_.targets.get_zones().get_zone_capacity_bytes()) / 3 * 2);
}

Task<bool> IndexCompactor::merge_with_borrowed_zone() {
  // Without another zone, the rest of the open segment may suffice to empty an input.
  const uint64_t free_bytes =
      services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_LOG) ? store_.get_free_merge_bytes() : UINT64_MAX;
  const TimePoint refusal_time = merge_refusal_time_.value_or(services_.runtime.get_time());
  if (free_bytes == 0) {
    merge_refusal_time_ = refusal_time;
    co_return false;
  }
  state_.get_index().cancel_block_relocations();
  store_.set_merging(true);
  const Result<bool> has_merged =
      co_await rewrite_tables(needs_full_merge() ? MergeMode::kAllRuns : MergeMode::kAmortized, free_bytes);
  store_.set_merging(false);
  merge_refusal_time_ = has_error(has_merged, ErrorCode::kNoSpace) ? std::optional(refusal_time) : std::nullopt;
  if (has_merged && !*has_merged) store_.retire_merge_segment();
  co_return has_merged.value_or(false);
}

Task<Result<void>> IndexCompactor::relocate_sparse_segments() {
  ObjectIndex& index = state_.get_index();
  index.cancel_block_relocations();
  for (const SegmentId segment_id : discarded_ids_) index.request_block_relocation(segment_id);
  uint64_t needed_bytes = get_discarded_bytes();
  for (const pb::ManifestReference& reference : root_store_.get_root().manifests()) {
    for (const pb::RecordAddress& address : reference.records()) needed_bytes += address.length();
  }
  if (store_.get_free_bytes() / 4 * 3 < needed_bytes) store_.retire_open_segment();
  const uint64_t free_bytes =
      store_.get_free_bytes() > 0 ? store_.get_free_bytes() : services_.targets.get_zones().get_zone_capacity_bytes();
  for (const auto [live_bytes, segment_id] : store_.list_closed_segments()) {
    needed_bytes += live_bytes;
    // The rest is for new table directories, and for growth of the manifest.
    if (needed_bytes > free_bytes / 4 * 3) break;
    if (live_bytes == 0) continue;
    ZS_PROBE("checkpoint.sparse_segment_evacuated");
    index.request_block_relocation(segment_id);
  }
  ZS_CO_TRY(co_await rewrite_tables(MergeMode::kNone));
  co_return {};
}

void IndexCompactor::discard_unreferenced_segments() {
  ObjectIndex& index = state_.get_index();
  std::erase_if(discarded_ids_, [&](SegmentId id) { return index.get_segment_usage(id).record_count == 0; });
  for (const auto [live_bytes, segment_id] : store_.list_closed_segments()) {
    const bool is_inherited = state_.get_segments().at(segment_id).epoch() != root_store_.get_root().epoch();
    if (is_inherited || state_.get_segment_table().get_state(segment_id) != SegmentState::kClosed) continue;
    if (get_discarded_bytes() + live_bytes > services_.targets.get_zones().get_zone_capacity_bytes()) return;
    ZS_PROBE("checkpoint.segment_discarded");
    discarded_ids_.push_back(segment_id);
    store_.discard_segment(segment_id);
  }
}

uint64_t IndexCompactor::get_discarded_bytes() const {
  uint64_t byte_count = 0;
  for (const SegmentId segment_id : discarded_ids_)
    byte_count += state_.get_index().get_segment_usage(segment_id).payload_bytes;
  return byte_count;
}

}  // namespace zonestore
