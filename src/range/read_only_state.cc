#include "range/read_only_state.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace zonestore {
namespace {

std::pair<RecordLocation, bool> get_identity(const RecoveredRecord& recovered) {
  return {recovered.location, recovered.is_committed};
}

}  // namespace

Task<Result<void>> ReadOnlyState::load_state(pb::RangeRoot root, std::span<const RecoveredRecord> tail) {
  ZS_CO_TRY(co_await store_.load_checkpoint(root));
  for (const pb::LogSegment& listing : root.log_segments()) state_.get_segment_table().put_segment(listing.segment());
  for (const RecoveredRecord& recovered : tail) {
    state_.apply_record(recovered.record, recovered.location);
    if (!recovered.is_committed && !recovered.record.key().empty()) undecided_keys_.insert(recovered.record.key());
    record_identities_.push_back(get_identity(recovered));
    if (record_identities_.size() % kRecoveredRecordsPerStep == 0) co_await runtime_.yield();
  }
  co_return {};
}

bool ReadOnlyState::matches_tail(std::span<const RecoveredRecord> tail) const {
  return std::ranges::equal(tail, record_identities_, {}, get_identity);
}

Task<Result<uint64_t>> ReadOnlyState::find_freeing_lsn(pb::RangeRoot root, std::span<const RecoveredRecord> tail,
                                                       std::span<const SegmentId> segment_ids) {
  const size_t committed_count = std::ranges::count(tail, true, &RecoveredRecord::is_committed);
  ZS_CO_TRY(co_await load_state(root, tail.first(committed_count)));
  ZS_CO_TRY(co_await state_.get_index().load_all_blocks());
  const auto has_reference = [&] {
    return std::ranges::any_of(segment_ids, [&](SegmentId segment_id) { return state_.is_referenced(segment_id); });
  };
  uint64_t freeing_lsn = 0;
  bool is_referenced = has_reference();
  for (size_t index = committed_count; index < tail.size(); ++index) {
    state_.apply_record(tail[index].record, tail[index].location);
    if ((index + 1) % kRecoveredRecordsPerStep == 0 || tail[index].record.drop_streams_size() > 0)
      co_await runtime_.yield();
    if (tail[index].record.continues()) continue;
    if (std::exchange(is_referenced, has_reference())) freeing_lsn = root.checkpoint_lsn() + index + 1;
  }
  if (is_referenced)
    co_return make_error(ErrorCode::kConflict, "the index refers to one of segment_count={}", segment_ids.size());
  co_return freeing_lsn;
}

Result<pb::KeyInterval> ReadOnlyState::find_decided_interval(const std::string& key) const {
  const auto undecided = undecided_keys_.lower_bound(key);
  if (undecided != undecided_keys_.end() && *undecided == key) {
    ZS_PROBE("read_only.key_refused");
    return make_error(ErrorCode::kUnavailable, "it is failing over, and the key's last write still needs three copies");
  }
  ZS_PROBE("read_only.query_accepted");
  return make_interval(key, undecided == undecided_keys_.end() ? interval_.end() : *undecided);
}

}  // namespace zonestore
