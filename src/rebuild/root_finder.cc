#include "rebuild/root_finder.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/probe.h"
#include "protocol/keys.h"
#include "rebuild/manifest_finder.h"
#include "rebuild/tail_selection.h"

namespace zonestore {
namespace {

// One epoch of one range. A key belongs to at most one range with a given epoch number.
struct EpochId {
  uint64_t number = 0;
  std::string start_key;
  std::string end_key;

  auto operator<=>(const EpochId&) const = default;
  pb::KeyInterval get_interval() const { return make_interval(start_key, end_key); }
};

EpochId get_epoch_id(const FoundSegment& segment) {
  return {segment.attributes->epoch(), segment.attributes->interval().start(), segment.attributes->interval().end()};
}

struct EpochSegments {
  std::vector<const FoundSegment*> checkpoints;
  std::vector<const FoundSegment*> logs;
};

// Gives each key to the highest epoch that provably installed its root: one with a manifest or a first record. An epoch
// with neither has acknowledged no write.
class RootFinder {
 public:
  RootFinder(SegmentServices& services, const ZoneInventory& inventory) : services_(services), inventory_(inventory) {
    for (const auto& [segment_id, segment] : inventory.segments) {
      const pb::SegmentKind kind = segment.attributes->kind();
      if (kind == pb::SEGMENT_KIND_LOG) epochs_[get_epoch_id(segment)].logs.push_back(&segment);
      if (kind == pb::SEGMENT_KIND_CHECKPOINT) epochs_[get_epoch_id(segment)].checkpoints.push_back(&segment);
    }
  }

  Task<Result<std::vector<FoundRange>>> find_ranges() {
    for (const auto& [id, segments] : epochs_) {
      const std::vector<pb::KeyInterval> intervals = list_unassigned_intervals(id.get_interval());
      if (intervals.empty()) continue;
      ZS_CO_ASSIGN(std::optional<FoundRange> range, co_await find_checkpoint(id));
      if (!range) continue;
      ZS_CO_TRY(co_await find_tail(id, *range));
      for (const pb::KeyInterval& interval : intervals) ZS_CO_TRY(assign_interval(*range, interval));
    }
    if (const std::vector<pb::KeyInterval> gaps = list_unassigned_intervals({}); !gaps.empty()) {
      co_return make_loss_error(gaps.front(), "no zone holds their checkpoint or log");
    }
    for (const auto& [id, committed_lsn] : skipped_epochs_) ZS_CO_TRY(require_lsn(id.get_interval(), committed_lsn));
    std::vector<FoundRange> ranges;
    ranges.reserve(ranges_.size());
    for (auto& [start_key, range] : ranges_) ranges.push_back(std::move(range));
    co_return ranges;
  }

 private:
  static std::unexpected<Error> make_loss_error(const pb::KeyInterval& interval, std::string_view reason) {
    return make_error(ErrorCode::kCorruption, "cannot rebuild the keys from start_key='{}' to end_key='{}': {}",
                      absl::CHexEscape(interval.start()), absl::CHexEscape(interval.end()), reason);
  }

  std::vector<pb::KeyInterval> list_unassigned_intervals(pb::KeyInterval remainder) const {
    std::vector<pb::KeyInterval> intervals;
    auto entry = ranges_.upper_bound(remainder.start());
    if (entry != ranges_.begin()) --entry;
    for (; entry != ranges_.end() && is_before_end(entry->first, remainder.end()); ++entry) {
      const pb::KeyInterval& assigned = entry->second.root.interval();
      if (!has_overlap(assigned, remainder)) continue;
      if (remainder.start() < assigned.start()) intervals.push_back(make_interval(remainder.start(), assigned.start()));
      if (assigned.end().empty() || !is_before_end(assigned.end(), remainder.end())) return intervals;
      remainder.set_start(assigned.end());
    }
    intervals.push_back(std::move(remainder));
    return intervals;
  }

  // Includes later epochs, whose recoveries may hold the only reachable copy of a record.
  std::vector<const FoundSegment*> list_log_segments(const EpochId& id, uint64_t min_epoch) const {
    std::vector<const FoundSegment*> logs;
    for (const auto& [other, segments] : epochs_) {
      if (other.number < min_epoch) break;
      if (other.start_key != id.start_key || other.end_key != id.end_key) continue;
      logs.insert(logs.end(), segments.logs.begin(), segments.logs.end());
    }
    return logs;
  }

  Task<Result<TailSelection>> read_log(std::vector<const FoundSegment*> segments, uint64_t min_lsn) {
    ZS_CO_ASSIGN(SummaryMap summaries, co_await read_summaries(services_, std::move(segments), min_lsn));
    co_return TailSelection::parse_summaries(std::move(summaries));
  }

  // A manifest is a committed state even if it was never installed. But if a later recovery has rewritten a record that
  // it contains, then the location that it has for that record may have been reset.
  Task<Result<std::optional<FoundRange>>> find_checkpoint(EpochId id) {
    FoundRange range;
    *range.root.mutable_interval() = id.get_interval();
    ZS_CO_ASSIGN(const TailSelection later_log, co_await read_log(list_log_segments(id, id.number + 1), /*min_lsn=*/0));
    const auto is_usable = [&](RecordLocation first, uint64_t checkpoint_lsn) {
      return checkpoint_lsn < later_log.get_first_lsn() && !inventory_.unreadable_manifests.contains(first);
    };
    ZS_CO_ASSIGN(const auto manifest, co_await find_manifest(services_, epochs_[id].checkpoints, is_usable));
    if (manifest) {
      *range.root.add_manifests() = manifest->reference;
      range.root.set_checkpoint_lsn(manifest->checkpoint_lsn);
      co_return range;
    }
    ZS_CO_ASSIGN(const TailSelection log, co_await read_log(list_log_segments(id, id.number), /*min_lsn=*/0));
    for (const auto& [number, start] : log.get_epoch_starts()) epochs_.try_emplace({number, id.start_key, id.end_key});
    const auto start = log.get_epoch_starts().find(id.number);
    if (start == log.get_epoch_starts().end() || can_replace_inherited_manifest(id, start->second.second)) {
      ZS_PROBE("rebuild.epoch_skipped");
      skipped_epochs_[id] = log.get_committed_lsn();
      co_return std::nullopt;
    }
    ZS_PROBE("rebuild.epoch_without_manifest");
    range.root.set_checkpoint_lsn(start->second.second.checkpoint_lsn());
    for (const pb::RecordAddress& address : start->second.second.manifests()) {
      ZS_CO_ASSIGN(*range.root.add_manifests(), co_await find_inherited_manifest(address, id.get_interval()));
    }
    if (range.root.manifests_size() > 1) ZS_PROBE("rebuild.merge_without_manifest");
    co_return range;
  }

  // An epoch that began from a restored root names an outdated manifest. If no split or merge lies between them, the
  // predecessor's tail includes this epoch's records.
  bool can_replace_inherited_manifest(const EpochId& id, const pb::EpochStart& start) const {
    if (!inventory_.replaces_inherited_manifests || start.manifests_size() != 1 ||
        !inventory_.unreadable_manifests.contains(to_location(start.manifests(0))))
      return false;
    const auto segment = inventory_.segments.find(start.manifests(0).segment_id());
    if (segment == inventory_.segments.end()) return false;
    const EpochId predecessor = get_epoch_id(segment->second);
    return predecessor.start_key == id.start_key && predecessor.end_key == id.end_key;
  }

  Task<Result<pb::ManifestReference>> find_inherited_manifest(pb::RecordAddress address, pb::KeyInterval interval) {
    std::vector<const FoundSegment*> segments;
    if (const auto first = inventory_.segments.find(address.segment_id()); first != inventory_.segments.end()) {
      segments = epochs_[get_epoch_id(first->second)].checkpoints;
    }
    const auto is_inherited = [&](RecordLocation first, uint64_t) { return first == to_location(address); };
    ZS_CO_ASSIGN(std::optional<FoundManifest> manifest, co_await find_manifest(services_, segments, is_inherited));
    if (!manifest) co_return make_loss_error(interval, "a part of their manifest is missing");
    *manifest->reference.mutable_interval() = intersect_intervals(manifest->reference.interval(), interval);
    co_return manifest->reference;
  }

  Task<Result<void>> find_tail(EpochId id, FoundRange& range) {
    uint64_t manifest_epoch = 0;
    for (const pb::ManifestReference& reference : range.root.manifests()) {
      manifest_epoch = std::max(manifest_epoch, reference.segments(0).epoch());
    }
    range.log_segments = list_log_segments(id, manifest_epoch);
    // An epoch may have lasted for days, and nearly all its segments precede the checkpoint.
    std::erase_if(range.log_segments,
                  [&](const FoundSegment* segment) { return segment->is_below_lsn(range.root.checkpoint_lsn() + 1); });
    ZS_CO_ASSIGN(const TailSelection log, co_await read_log(range.log_segments, range.root.checkpoint_lsn() + 1));
    range.committed_lsn = log.get_committed_lsn();
    SummaryMap summaries = log.select_records(manifest_epoch);
    std::set<uint64_t> inline_lsns;
    for (const pb::RecordHeader& header : summaries[kInlineReplicaId].records()) {
      if (header.lsn() <= range.root.checkpoint_lsn() || !inline_lsns.insert(header.lsn()).second) continue;
      pb::InlineRecord& record = *range.root.add_inline_records();
      record.set_lsn(header.lsn());
      record.set_metadata(header.metadata());
    }
    // A released segment whose reset is pending may hold duplicates, which must not become the location of a chunk.
    const std::set<SegmentId> released_ids = log.list_released_segments(manifest_epoch);
    std::erase_if(range.log_segments, [&](const FoundSegment* segment) {
      const auto is_empty = [&](const auto& entry) { return summaries[entry.name.replica_id()].records().empty(); };
      return released_ids.contains(segment->segment_id) || std::ranges::all_of(segment->replicas, is_empty);
    });
    for (const FoundSegment* segment : range.log_segments) {
      for (const auto& entry : segment->replicas)
        range.log_summaries.insert(summaries.extract(entry.name.replica_id()));
    }
    co_return {};
  }

  // A narrower `interval` belongs to the children of a split that have not yet written anything.
  Result<void> assign_interval(FoundRange range, const pb::KeyInterval& interval) {
    if (!contains_interval(interval, range.root.interval())) {
      ZS_PROBE("rebuild.range_narrowed");
      if (!range.log_segments.empty() || range.root.manifests_size() != 1) {
        return make_loss_error(interval, "their range was split, and its final manifest is missing");
      }
      *range.root.mutable_interval() = interval;
      *range.root.mutable_manifests(0)->mutable_interval() = interval;
    }
    ranges_[interval.start()] = std::move(range);
    return {};
  }

  // A skipped epoch continued from the highest LSN of the ranges in its `interval`. If its records report a higher
  // committed LSN than those ranges reach, then it did serve, and its first record is lost.
  Result<void> require_lsn(const pb::KeyInterval& interval, uint64_t committed_lsn) const {
    uint64_t last_lsn = 0;
    for (const auto& [start_key, range] : ranges_) {
      if (!has_overlap(range.root.interval(), interval)) continue;
      last_lsn = std::max(last_lsn, range.root.checkpoint_lsn());
      for (const auto& [replica_id, summary] : range.log_summaries) {
        for (const pb::RecordHeader& record : summary.records()) last_lsn = std::max(last_lsn, record.lsn());
      }
    }
    if (last_lsn >= committed_lsn) return {};
    return make_loss_error(interval,
                           fmt::format("their log ends at lsn={}, but lsn={} was committed", last_lsn, committed_lsn));
  }

  SegmentServices& services_;
  const ZoneInventory& inventory_;
  std::map<EpochId, EpochSegments, std::greater<>> epochs_;
  std::map<EpochId, uint64_t> skipped_epochs_;  // With the committed LSN that their records report.
  std::map<std::string, FoundRange> ranges_;    // By start key.
};

}  // namespace

Task<Result<std::vector<FoundRange>>> find_ranges(SegmentServices& services, const ZoneInventory& inventory) {
  RootFinder finder(services, inventory);
  co_return co_await finder.find_ranges();
}

}  // namespace zonestore
