#include "range/rebuild_guard.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kCheckpointTimeout = 500ms;

pb::LogRecord make_epoch_start_record(const pb::RangeRoot& root) {
  pb::LogRecord record;
  pb::EpochStart& start = *record.mutable_epoch_start();
  start.set_checkpoint_lsn(root.checkpoint_lsn());
  *start.mutable_inline_records() = root.inline_records();
  for (const pb::ManifestReference& reference : root.manifests()) *start.add_manifests() = reference.records(0);
  return record;
}

bool may_free_chunks(const pb::InlineRecord& stored) {
  pb::LogRecord record;
  return !record.ParseFromString(stored.metadata()) || !record.drop_streams().empty() || !record.put_segments().empty();
}

}  // namespace

Result<void> RebuildGuard::start_epoch(std::span<const RecoveredRecord> tail) {
  const pb::RangeRoot& root = root_store_.get_root();
  uint64_t last_epoch = 0;  // It wrote the last recovered record or manifest.
  for (const pb::ManifestReference& reference : root.manifests())
    last_epoch = std::max(last_epoch, reference.segments(0).epoch());
  if (!tail.empty()) last_epoch = tail.back().record.epoch();
  const bool retains_all_chunks = std::ranges::any_of(root.inline_records(), may_free_chunks);
  for (const auto& [segment_id, segment] : state_.get_segments()) {
    const bool may_be_destination = segment.kind() == pb::SEGMENT_KIND_SURVIVOR && segment.epoch() >= last_epoch;
    const bool may_hold_chunks = segment.kind() != pb::SEGMENT_KIND_CHECKPOINT && segment.record_limit() > 0;
    if (may_be_destination || (retains_all_chunks && may_hold_chunks)) retained_ids_.insert(segment_id);
  }
  LogWrite epoch_start{.record = {.message = std::make_unique<pb::LogRecord>(make_epoch_start_record(root))}};
  ZS_ASSIGN(first_lsn_, log_.submit_records({&epoch_start, 1}));
  return {};
}

// Recovery drops an epoch's first record if no other follows, in order to free its zones.
Task<> RebuildGuard::record_epoch(Runtime& runtime) {
  if (retained_ids_.empty()) co_return;
  co_await runtime.sleep_for(kCheckpointTimeout);
  if (is_epoch_recorded()) co_return;
  ZS_PROBE("recovery.segments_retained");
  std::ignore = co_await log_.commit_records(std::vector<LogWrite>(1));
}

bool RebuildGuard::is_epoch_recorded() const {
  const pb::RangeRoot& root = root_store_.get_root();
  return log_.get_committed_lsn() > first_lsn_ ||
         (!root.manifests().empty() && root.manifests(0).segments(0).epoch() == root.epoch());
}

}  // namespace zonestore
