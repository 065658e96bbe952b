#include "rebuild/range_replay.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/node_id.h"
#include "format/redundancy_scheme.h"
#include "protocol/backing_extents.h"
#include "protocol/placeholder_replica.h"
#include "range/checkpoint_store.h"
#include "range/committed_state.h"
#include "recovery/recovery_plan.h"

namespace zonestore {
namespace {

// Fails with kNotFound only if a record has no intact copy, and not if a request fails.
class VerifyingStore : public CheckpointStore {
 public:
  VerifyingStore(SegmentServices& services, const ZoneInventory& inventory, SegmentAllocator& allocator,
                 CommittedState& state)
      : CheckpointStore(services, allocator, state), services_(services), inventory_(inventory) {}

  Task<Result<std::vector<BufferChain>>> read_blocks(std::vector<RecordLocation> locations,
                                                     bool is_background) override {
    Result<std::vector<BufferChain>> blocks = co_await CheckpointStore::read_blocks(locations, is_background);
    if (blocks) co_return blocks;
    for (const RecordLocation& location : locations)
      ZS_CO_TRY(co_await check_record_is_readable(services_, inventory_, location));
    co_return make_error(ErrorCode::kUnavailable, "{}", blocks.error().message);
  }

 private:
  SegmentServices& services_;
  const ZoneInventory& inventory_;
};

void remove_record(std::span<SealedSegment> segments, RecordLocation location) {
  const auto get_id = [](const SealedSegment& segment) { return segment.listing.segment().segment_id(); };
  for (auto& summary : std::ranges::find(segments, location.segment_id, get_id)->summaries) {
    if (!summary) continue;
    for (pb::RecordHeader& header : std::exchange(*summary->mutable_records(), {})) {
      if (header.record_number() != location.record_number) *summary->add_records() = std::move(header);
    }
  }
}

class RangeReplay {
 public:
  RangeReplay(SegmentServices& services, const ZoneInventory& inventory, const FoundRange& found)
      : services_(services),
        inventory_(inventory),
        found_(found),
        range_{.root = found.root},
        allocator_(services, /*range_id=*/0, /*epoch=*/0, found.root.interval()),
        store_(services, inventory, allocator_, state_),
        state_(services.runtime, store_, found.root.interval(), {}) {}

  Task<Result<RebuiltRange>> replay_range() {
    ZS_CO_TRY(co_await load_checkpoint());
    ZS_CO_TRY(co_await replay_log());
    ZS_CO_TRY(check_index_segments_are_listed());
    for (const auto& [segment_id, segment] : state_.get_segments())
      add_checkpoint_segment(segment, state_.get_index().get_segment_usage(segment_id).record_count > 0);
    for (const pb::ManifestReference& reference : range_.root.manifests()) {
      for (const pb::Segment& segment : reference.segments()) add_checkpoint_segment(segment, /*is_needed=*/true);
    }
    read_closed_buckets();
    range_.coding_policy = store_.get_coding_policy();
    const std::vector<const pb::Segment*> segments = list_primary_segments();
    for (const pb::Segment* segment : segments) {
      add_drives(*segment);
      if (segment->has_coding() && count_found_copies(*segment) == 0) ++range_.undecodable_segment_count;
      add_outdated_drives(*segment);
    }
    // Only the whole index shows which segments are dead. If it cannot be loaded, the drives stay outdated.
    if (!range_.outdated_drive_ids.empty() && co_await state_.get_index().load_all_blocks()) {
      range_.outdated_drive_ids.clear();
      for (const pb::Segment* segment : segments) add_outdated_drives(*segment);
    }
    ZS_CO_TRY(co_await find_buckets());
    co_return std::move(range_);
  }

  // Whether the manifest or an index block has lost a replica to a reset, as those of a discarded checkpoint do.
  bool is_checkpoint_partly_reset() const { return is_checkpoint_partly_reset_; }

 private:
  // A table entry is better than the zone headers, because it also names the replicas on missing targets.
  pb::Segment prefer_table_entry(const pb::Segment& segment) const {
    const auto entry = table_entries_.find(segment.segment_id());
    return entry == table_entries_.end() ? segment : entry->second;
  }

  // Whether the segment lacks more replicas than missing drives explain.
  bool is_partly_reset(const pb::Segment& segment) const {
    const auto is_unread = [&](const pb::Replica& replica) {
      return !is_placeholder(replica) && !inventory_.drive_ids.contains(replica.drive_id());
    };
    const size_t found_count = inventory_.segments.at(segment.segment_id()).replicas.size();
    return found_count + std::ranges::count_if(segment.replicas(), is_unread) < kReplicaCount;
  }

  Task<Result<void>> load_checkpoint() {
    std::vector<IndexSource> sources;
    bool may_lack_blocks = false;
    std::vector<SegmentId> partly_reset_ids;
    for (pb::ManifestReference& reference : *range_.root.mutable_manifests()) {
      ZS_CO_ASSIGN(pb::Manifest manifest, co_await store_.read_manifest(reference));
      for (const pb::Segment& segment : manifest.segments()) table_entries_.try_emplace(segment.segment_id(), segment);
      for (const SegmentId segment_id : manifest.index_segment_ids()) {
        const auto found = inventory_.segments.find(segment_id);
        // After a split, a missing segment may have held only the blocks of a sibling.
        may_lack_blocks |= found == inventory_.segments.end();
        if (found != inventory_.segments.end() && is_partly_reset(prefer_table_entry(found->second.make_segment())))
          partly_reset_ids.push_back(segment_id);
      }
      for (pb::Segment& segment : *reference.mutable_segments()) {
        segment = prefer_table_entry(segment);
        // Without a table entry, replicas on missing drives look reset, so only a single copy counts.
        is_checkpoint_partly_reset_ |= table_entries_.contains(segment.segment_id())
                                           ? is_partly_reset(segment)
                                           : inventory_.segments.at(segment.segment_id()).replicas.size() == 1;
      }
      state_.load_tables(manifest, reference.interval());
      sources.push_back({.state = manifest.index_state(), .interval = reference.interval()});
    }
    ZS_CO_TRY(co_await state_.get_index().open_runs(std::move(sources)));
    if (!may_lack_blocks && partly_reset_ids.empty()) co_return {};
    ZS_PROBE("rebuild.all_blocks_verified");
    ZS_CO_TRY(co_await state_.get_index().load_all_blocks());
    for (const SegmentId segment_id : partly_reset_ids)
      is_checkpoint_partly_reset_ |= state_.get_index().get_segment_usage(segment_id).record_count > 0;
    co_return {};
  }

  SealedSegment make_sealed_segment(const FoundSegment& found) const {
    SealedSegment sealed;
    *sealed.listing.mutable_segment() = prefer_table_entry(found.make_segment());
    sealed.listing.set_last_lsn(0);
    for (int index = 0; index < kReplicaCount; ++index) {
      const auto summary = found_.log_summaries.find(sealed.listing.segment().replicas(index).replica_id());
      if (summary == found_.log_summaries.end()) continue;
      // No replica may prove a record uncommitted, because the lost root may have kept it to permit an erasure.
      sealed.summaries[index].emplace(summary->second).set_restarted(true);
      for (const pb::RecordHeader& record : summary->second.records()) {
        sealed.listing.set_last_lsn(std::max(sealed.listing.last_lsn(), record.lsn()));
      }
    }
    return sealed;
  }

  // The new root fixes the end of the log, so it must not include a partly stored record that recovery cannot rewrite.
  Task<Result<std::vector<RecoveredRecord>>> plan_readable_tail(std::vector<SealedSegment> segments) {
    while (true) {
      ZS_CO_ASSIGN(RecoveryPlan plan, co_await plan_recovery(services_.runtime, range_.root, segments));
      bool is_readable = true;
      uint64_t lsn = range_.root.checkpoint_lsn();
      for (const RecoveredRecord& record : plan.records) {
        if (++lsn <= range_.root.committed_lsn() || record.rewrite_sources.empty()) continue;
        const Result<void> checked = co_await check_record_is_readable(services_, inventory_, record.location);
        if (checked) continue;
        if (checked.error().code != ErrorCode::kNotFound) co_return std::unexpected(checked.error());
        ZS_PROBE("rebuild.unreadable_record_dropped");
        remove_record(segments, record.location);
        is_readable = false;
      }
      if (is_readable) co_return std::move(plan.records);
    }
  }

  Task<Result<void>> replay_log() {
    pb::RangeRoot& root = range_.root;
    std::vector<SealedSegment> segments;
    segments.reserve(found_.log_segments.size());
    for (const FoundSegment* segment : found_.log_segments) segments.push_back(make_sealed_segment(*segment));
    segments.push_back(make_inline_segment(root));
    root.set_committed_lsn(found_.committed_lsn);
    for (const pb::InlineRecord& record : root.inline_records())
      root.set_committed_lsn(std::max(root.committed_lsn(), record.lsn()));
    ZS_CO_ASSIGN(const std::vector<RecoveredRecord> records, co_await plan_readable_tail(segments));
    root.set_committed_lsn(root.checkpoint_lsn() + records.size());
    for (SealedSegment& segment : segments) {
      segment.listing.set_last_lsn(std::min(segment.listing.last_lsn(), root.committed_lsn()));
      if (segment.listing.last_lsn() <= root.checkpoint_lsn()) continue;
      state_.get_segment_table().put_segment(segment.listing.segment());
      *root.add_log_segments() = segment.listing;
    }
    for (const RecoveredRecord& record : records) state_.apply_record(record.record, record.location);
    for (const SealedSegment& segment : segments) count_missing_replicas(segment, records);
    co_return {};
  }

  // A record had three copies if a later one reports it as committed. Requires: `records` are applied.
  void count_missing_replicas(const SealedSegment& segment, std::span<const RecoveredRecord> records) {
    const SegmentId segment_id = segment.listing.segment().segment_id();
    const auto entry = state_.get_segments().find(segment_id);
    if (entry == state_.get_segments().end() || !segment.summaries.front()) return;
    const auto may_have_committed_here = [&](const pb::RecordHeader& header) {
      const uint64_t index = header.lsn() - range_.root.checkpoint_lsn() - 1;
      return index < records.size() && header.lsn() <= records.back().record.committed_lsn() &&
             (records[index].location.segment_id == segment_id || !records[index].rewrite_sources.empty());
    };
    if (std::ranges::any_of(segment.summaries.front()->records(), may_have_committed_here))
      range_.missing_replica_count = std::max(range_.missing_replica_count, count_placeholders(entry->second));
  }

  // The log may release segments that a manifest needs if that manifest was never installed.
  Result<void> check_index_segments_are_listed() {
    for (const auto& [segment_id, segment] : table_entries_) {
      if (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT && !state_.get_segments().contains(segment_id) &&
          state_.get_index().get_segment_usage(segment_id).record_count > 0) {
        return make_error(ErrorCode::kNotFound, "the log releases the index blocks in segment_id={:016x}", segment_id);
      }
    }
    return {};
  }

  void add_checkpoint_segment(const pb::Segment& segment, bool is_needed) {
    if (segment.kind() != pb::SEGMENT_KIND_CHECKPOINT) return;
    if (!is_primary_range(range_.root, segment)) {
      if (is_needed) range_.shared_checkpoint_ids.insert(segment.segment_id());
    } else if (state_.get_segments().contains(segment.segment_id())) {
      range_.primary_checkpoint_ids.insert(segment.segment_id());
    }
  }

  void add_drives(const pb::Segment& segment) {
    for (const pb::Replica& replica : segment.replicas()) {
      if (!is_deferred(replica) && !is_placeholder(replica))
        range_.target_ids[replica.drive_id()] = replica.target_id();
    }
    // Repair may have replaced a backing replica in its own segment.
    for (const pb::BackingExtent& extent : segment.backing_extents())
      range_.target_ids[extent.source().drive_id()] = extent.source().target_id();
  }

  // A replica counts only if its zone header names the member that the table lists it as.
  int count_found_copies(const pb::Segment& segment) const {
    const auto found = inventory_.segments.find(segment.segment_id());
    if (found == inventory_.segments.end()) return 0;
    return RedundancyScheme(segment).count_copies([&](const pb::Replica& replica) {
      return std::ranges::any_of(found->second.replicas, [&](const FoundReplica& copy) {
        return copy.name.replica_id() == replica.replica_id() && copy.name.member_index() == replica.member_index();
      });
    });
  }

  // Only the checkpoint's record_limit is binding: the last records of the log may never have had three copies.
  void add_outdated_drives(const pb::Segment& segment) {
    const auto entry = table_entries_.find(segment.segment_id());
    if (entry == table_entries_.end() || entry->second.record_limit() == 0) return;
    if (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT) return;  // A discarded one is reset without a log record.
    // GC may reset the replicas of a dead segment that the table still lists.
    const ObjectIndex& index = state_.get_index();
    if (index.has_exact_usage() && index.get_segment_usage(segment.segment_id()).record_count == 0) return;
    const auto found = inventory_.segments.find(segment.segment_id());
    const uint32_t record_limit = RedundancyScheme(entry->second).get_replica_record_limit();
    for (const pb::Replica& replica : segment.replicas()) {
      const auto is_current = [&](const FoundReplica& copy) {
        return copy.name.replica_id() == replica.replica_id() &&
               (copy.is_damaged || copy.is_repair_copy || copy.record_limit >= record_limit);
      };
      if (inventory_.drive_ids.contains(replica.drive_id()) &&
          (found == inventory_.segments.end() || std::ranges::none_of(found->second.replicas, is_current)))
        range_.outdated_drive_ids.insert(replica.drive_id());
    }
  }

  void read_closed_buckets() {
    pb::Manifest tables;
    state_.save_buckets(tables);
    for (const pb::ClosedBucket& bucket : tables.closed_buckets()) {
      range_.buckets[bucket.bucket_id()].closed_generation = bucket.generation();
    }
  }

  // Returns the segments with records of which this range is the primary.
  std::vector<const pb::Segment*> list_primary_segments() const {
    std::vector<const pb::Segment*> segments;
    const auto add_if_primary = [&](const pb::Segment& segment) {
      if (segment.record_limit() > 0 && is_primary_range(range_.root, segment)) segments.push_back(&segment);
    };
    for (const auto& [segment_id, segment] : state_.get_segments()) add_if_primary(segment);
    for (const pb::ManifestReference& reference : range_.root.manifests())
      std::ranges::for_each(reference.segments(), add_if_primary);
    return segments;
  }

  // Visits the first entries of each bucket, and skips the others.
  Task<Result<void>> find_buckets() {
    pb::KeyInterval remainder = range_.root.interval();
    do {
      std::string next_key;
      const auto visit_entry = [&](std::string_view key, const pb::ObjectInfo& object) {
        BucketContent& bucket = range_.buckets[get_bucket_id(key)];
        if (get_object_key(key).empty()) {
          if (!bucket.definition.emplace().ParseFromString(object.attributes())) bucket.definition.reset();
          next_key = get_key_successor(key);
        } else {
          bucket.has_objects = true;
          next_key = get_prefix_end(key.substr(0, kBucketIdSize));
        }
        return false;
      };
      ZS_CO_TRY(co_await state_.read_index([&] { return state_.get_index().scan_objects(remainder, visit_entry); }));
      remainder.set_start(next_key);
    } while (!remainder.start().empty() && is_before_end(remainder.start(), remainder.end()));
    co_return {};
  }

  SegmentServices& services_;
  const ZoneInventory& inventory_;
  const FoundRange& found_;
  RebuiltRange range_;
  std::map<SegmentId, pb::Segment> table_entries_;
  SegmentAllocator allocator_;
  VerifyingStore store_;
  CommittedState state_;
  bool is_checkpoint_partly_reset_ = false;
};

// An old copy of a drive lacks later writes, just as a missing drive does. While fewer than three failure domains have
// either, every record has a current replica.
void exclude_outdated_drives(const ClusterView& view, std::span<const RebuiltRange> ranges, ZoneInventory& inventory) {
  std::set<std::string> domains;
  std::map<uint64_t, std::string> outdated_drives;  // The name of the target, by drive id.
  for (const RebuiltRange& range : ranges) {
    for (const auto& [drive_id, target_id] : range.target_ids) {
      const bool is_outdated = range.outdated_drive_ids.contains(drive_id);
      if (!is_outdated && inventory.drive_ids.contains(drive_id)) continue;
      const TargetInfo* target = view.find_target(target_id);
      const std::string name = target != nullptr ? target->name : make_unknown_node_name(target_id);
      domains.insert(target != nullptr ? target->failure_domain : name);
      if (is_outdated) outdated_drives.emplace(drive_id, name);
    }
  }
  if (domains.size() < kReplicaCount) return;
  for (const auto& [drive_id, name] : outdated_drives) {
    log_warning("drive_id={:016x} of target={} counts as missing: it lacks checkpointed records, as an old copy does",
                drive_id, name);
    inventory.drive_ids.erase(drive_id);
  }
}

// A primary releases a shared segment once no installed checkpoint needs it, but an earlier checkpoint still may.
Result<void> check_shared_segments_are_listed(std::span<const RebuiltRange> ranges) {
  std::set<SegmentId> listed_ids;
  for (const RebuiltRange& range : ranges) {
    // A segment's primary precedes the other ranges.
    listed_ids.insert(range.primary_checkpoint_ids.begin(), range.primary_checkpoint_ids.end());
    for (const SegmentId segment_id : range.shared_checkpoint_ids) {
      if (!listed_ids.contains(segment_id))
        return make_error(ErrorCode::kNotFound, "a checkpoint needs the released segment_id={:016x}", segment_id);
    }
  }
  return {};
}

// Unless `has_avoided_checkpoint` is null, it also rejects partly reset checkpoints, and then sets that flag.
Task<Result<std::vector<RebuiltRange>>> select_and_replay(SegmentServices& services, ZoneInventory& inventory,
                                                          bool* has_avoided_checkpoint) {
  std::map<std::string, uint64_t> required_lsns;  // By start key. An earlier manifest and its log must reach it.
  while (true) {
    ZS_CO_ASSIGN(std::vector<FoundRange> found, co_await find_ranges(services, inventory));
    std::vector<RebuiltRange> ranges(found.size());
    bool has_rejected_manifest = false;
    const auto replay_range = [&](size_t index) -> Task<Result<void>> {
      const pb::RangeRoot& root = found[index].root;
      uint64_t& required_lsn = required_lsns[root.interval().start()];
      found[index].committed_lsn = std::max(found[index].committed_lsn, required_lsn);
      RangeReplay replay(services, inventory, found[index]);
      Result<RebuiltRange> range = co_await replay.replay_range();
      if (range && has_avoided_checkpoint != nullptr && root.manifests_size() == 1 &&
          replay.is_checkpoint_partly_reset()) {
        ZS_PROBE("rebuild.partly_reset_checkpoint_avoided");
        *has_avoided_checkpoint = true;
        range = make_error(ErrorCode::kNotFound, "the checkpoint is partly reset");
      }
      if (has_error(range, ErrorCode::kNotFound) && root.manifests_size() == 1) {
        ZS_PROBE("rebuild.manifest_rejected");
        has_rejected_manifest |=
            inventory.unreadable_manifests.insert(to_location(root.manifests(0).records(0))).second;
        required_lsn = std::max(required_lsn, root.checkpoint_lsn());
      }
      ZS_CO_ASSIGN(ranges[index], std::move(range));
      co_return {};
    };
    const Result<void> result = co_await run_concurrently(found.size(), replay_range);
    if (has_rejected_manifest) continue;
    ZS_CO_TRY(result);
    if (has_avoided_checkpoint != nullptr && *has_avoided_checkpoint)
      ZS_CO_TRY(check_shared_segments_are_listed(ranges));
    exclude_outdated_drives(services.view, ranges, inventory);
    co_return ranges;
  }
}

}  // namespace

// A discarded checkpoint was never installed, so the previous one and its log are complete. If they are not, then the
// replicas were lost to damage, and the remaining copies are needed.
Task<Result<std::vector<RebuiltRange>>> replay_ranges(SegmentServices& services, ZoneInventory& inventory) {
  bool has_avoided_checkpoint = false;
  Result<std::vector<RebuiltRange>> ranges = co_await select_and_replay(services, inventory, &has_avoided_checkpoint);
  if (!has_error(ranges, ErrorCode::kNotFound) &&
      !(has_avoided_checkpoint && has_error(ranges, ErrorCode::kCorruption)))
    co_return ranges;
  if (has_avoided_checkpoint) ZS_PROBE("rebuild.partly_reset_checkpoint_used");
  inventory.replaces_inherited_manifests = true;  // Only now can no rejection be due to a partial reset.
  inventory.unreadable_manifests.clear();
  co_return co_await select_and_replay(services, inventory, /*has_avoided_checkpoint=*/nullptr);
}

}  // namespace zonestore
