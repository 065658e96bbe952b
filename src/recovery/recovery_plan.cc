#include "recovery/recovery_plan.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/log.h"
#include "base/probe.h"

namespace zonestore {
namespace {

// One replica's report of one record.
struct RecordCopy {
  uint64_t lsn;
  size_t segment_index;
  uint32_t record_number;
  int replica_index;
  const pb::RecordHeader* header;

  auto get_sort_key() const { return std::tuple(lsn, segment_index, record_number, replica_index); }
};

Task<std::vector<RecordCopy>> list_copies(Runtime& runtime, uint64_t checkpoint_lsn,
                                          std::span<const SealedSegment> segments) {
  std::vector<RecordCopy> copies;
  for (size_t segment_index = 0; segment_index < segments.size(); ++segment_index) {
    const pb::LogSegment& listing = segments[segment_index].listing;
    for (int replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      const auto& summary = segments[segment_index].summaries[replica_index];
      if (!summary) continue;
      std::vector<RecordCopy> added;
      for (const pb::RecordHeader& header : summary->records()) {
        if (listing.has_last_lsn() && header.lsn() > listing.last_lsn()) {
          ZS_PROBE("recovery.record_above_last_lsn");
        } else if (header.lsn() > checkpoint_lsn) {
          added.push_back({header.lsn(), segment_index, header.record_number(), replica_index, &header});
        }
      }
      constexpr auto kGetKey = &RecordCopy::get_sort_key;
      if (!std::ranges::is_sorted(added, {}, kGetKey)) std::ranges::sort(added, {}, kGetKey);
      std::vector<RecordCopy> merged(copies.size() + added.size());
      std::ranges::merge(copies, added, merged.begin(), {}, kGetKey, kGetKey);
      copies = std::move(merged);
      if (std::cmp_greater(summary->records_size(), kRecoveredRecordsPerStep)) co_await runtime.yield();
    }
  }
  co_return copies;
}

// Removes and returns the leading copies for which `get_key` has the same value.
template <typename GetKey>
std::span<const RecordCopy> take_group(std::span<const RecordCopy>& copies, GetKey get_key) {
  size_t count = 1;
  while (count < copies.size() && get_key(copies[count]) == get_key(copies.front())) ++count;
  return std::exchange(copies, copies.subspan(count)).first(count);
}

std::span<const RecordCopy> take_location(std::span<const RecordCopy>& copies) {
  return take_group(copies, [](const RecordCopy& copy) { return std::pair(copy.segment_index, copy.record_number); });
}

// Returns whether each location of a record has a replica that certainly never stored it. `copies` are those of one
// LSN.
bool is_provably_uncommitted(std::span<const RecordCopy> copies, std::span<const SealedSegment> segments) {
  while (!copies.empty()) {
    const auto group = take_location(copies);
    const auto& summaries = segments[group.front().segment_index].summaries;
    const auto is_from_witness = [&](const RecordCopy& copy) {
      return is_running_witness(summaries[copy.replica_index]);
    };
    const auto witness_count =
        std::ranges::count_if(summaries, [](const auto& summary) { return is_running_witness(summary); });
    if (std::ranges::count_if(group, is_from_witness) == witness_count) return false;
  }
  return true;
}

// Recovery does not wait for a closed segment, although it may hold the only complete location of a rewritten record.
bool may_have_unseen_location(uint64_t lsn, std::span<const SealedSegment> segments) {
  return std::ranges::any_of(segments, [&](const SealedSegment& segment) {
    return lsn <= segment.listing.last_lsn() &&
           std::ranges::none_of(segment.summaries, [](const auto& summary) { return summary && !summary->damaged(); });
  });
}

size_t count_replies(const SealedSegment& segment) {
  return std::ranges::count_if(segment.summaries, [](const auto& summary) { return summary.has_value(); });
}

// A root lists a rewritten record only once it has three copies. `group` is one location of a record of `epoch`.
bool is_intact_rewrite(std::span<const RecordCopy> group, uint64_t epoch, std::span<const SealedSegment> segments) {
  const SealedSegment& sealed = segments[group.front().segment_index];
  const pb::Segment& segment = sealed.listing.segment();
  return segment.epoch() > epoch && group.front().record_number < segment.record_limit() &&
         group.size() == count_replies(sealed);
}

// `copies` are those of one LSN.
void choose_location(RecoveredRecord& recovered, std::span<const RecordCopy> copies, bool is_reported_committed,
                     std::span<const SealedSegment> segments, uint64_t recovered_epoch) {
  const auto count_copies = [&](std::span<const RecordCopy> group) -> size_t {
    return !group.empty() && is_intact_rewrite(group, recovered.record.epoch(), segments) ? kReplicaCount
                                                                                          : group.size();
  };
  std::span<const RecordCopy> best;
  for (std::span<const RecordCopy> remaining = copies; !remaining.empty();) {
    const auto group = take_location(remaining);
    if (count_copies(group) > count_copies(best)) best = group;
  }
  const SealedSegment& sealed = segments[best.front().segment_index];
  const pb::Segment& segment = sealed.listing.segment();
  recovered.location = {segment.segment_id(), best.front().record_number, best.front().header->payload_length()};
  recovered.is_rewritten = segment.epoch() > recovered_epoch;
  if (count_copies(best) == kReplicaCount) return;

  // A committed record has three copies at some location. If no other location appears, the silent replicas hold it.
  if (is_reported_committed && best.size() == copies.size() && best.size() == count_replies(sealed) &&
      !may_have_unseen_location(best.front().lsn, segments)) {
    ZS_PROBE("recovery.record_kept_with_silent_replica");
    return;
  }
  for (const RecordCopy& copy : best) recovered.rewrite_sources.push_back(segment.replicas(copy.replica_index));
}

bool is_inline(const RecoveredRecord& record) { return record.location.segment_id == 0; }
bool is_replicated(const RecoveredRecord& record) { return !is_inline(record) && record.rewrite_sources.empty(); }

// Later records report the first `reported_count` as committed.
void mark_committed_records(std::span<RecoveredRecord> records, size_t reported_count) {
  size_t count = reported_count;
  for (size_t index = count; index < records.size() && is_replicated(records[index]); ++index) {
    if (!records[index].record.continues()) count = index + 1;
  }
  for (RecoveredRecord& record : records.first(count)) record.is_committed = true;
}

// Returns the indexes of the `records` for which a later recovery or a rebuild may read `segment`, at most
// `max_count`.
std::set<size_t> list_needed_records(const SealedSegment& segment, const pb::RangeRoot& root,
                                     std::span<const RecoveredRecord> records, size_t max_count = SIZE_MAX) {
  std::set<size_t> indexes;
  for (const auto& summary : segment.summaries) {
    if (!summary) continue;
    for (const pb::RecordHeader& header : summary->records()) {
      const uint64_t index = header.lsn() - root.checkpoint_lsn() - 1;
      if (index >= records.size()) continue;
      const RecoveredRecord& record = records[index];
      if (!is_replicated(record) || (record.location.length > 0 && !record.is_rewritten) ||
          record.location.segment_id == segment.listing.segment().segment_id()) {
        indexes.insert(index);
        if (indexes.size() == max_count) return indexes;
      }
    }
  }
  return indexes;
}

}  // namespace

SealedSegment make_inline_segment(const pb::RangeRoot& root) {
  pb::ReadSummaryResponse summary;
  for (const pb::InlineRecord& record : root.inline_records()) {
    pb::RecordHeader& header = *summary.add_records();
    header.set_lsn(record.lsn());
    header.set_metadata(record.metadata());
  }
  SealedSegment segment;
  segment.summaries.fill(summary);
  return segment;
}

Task<Result<RecoveryPlan>> plan_recovery(Runtime& runtime, const pb::RangeRoot& root,
                                         std::span<const SealedSegment> segments) {
  const std::vector<RecordCopy> copies = co_await list_copies(runtime, root.checkpoint_lsn(), segments);
  RecoveryPlan plan;
  std::vector<RecoveredRecord>& records = plan.records;
  if (!copies.empty()) records.reserve(std::min(copies.size(), copies.back().lsn - root.checkpoint_lsn()));
  std::vector<std::span<const RecordCopy>> record_copies;
  uint64_t replicated_lsn = 0;
  for (std::span<const RecordCopy> remaining = copies; !remaining.empty();) {
    const auto group = take_group(remaining, [](const RecordCopy& copy) { return copy.lsn; });
    const pb::RecordHeader& header = *group.front().header;
    RecoveredRecord recovered{.metadata_size = header.metadata().size()};
    if (!recovered.record.ParseFromString(header.metadata())) {
      co_return make_error(ErrorCode::kCorruption, "the metadata of lsn={} is malformed", header.lsn());
    }
    replicated_lsn = std::max(replicated_lsn, recovered.record.committed_lsn());
    if (header.lsn() == root.checkpoint_lsn() + records.size() + 1) {
      records.push_back(std::move(recovered));
      record_copies.push_back(group);
      if (records.size() % kRecoveredRecordsPerStep == 0) co_await runtime.yield();
    } else {
      ZS_PROBE("recovery.record_after_gap");
    }
  }
  // The bound in a rebuilt root includes partly stored records, so it does not prove three copies.
  const uint64_t committed_lsn = std::max(replicated_lsn, root.committed_lsn());
  // Dropping these records avoids a rewrite, for which a full cluster may have no zone. An epoch start has no effects.
  for (size_t index = std::max(committed_lsn, root.checkpoint_lsn()) - root.checkpoint_lsn(); index < records.size();
       ++index) {
    const bool is_last_epoch_start = index + 1 == records.size() && records[index].record.has_epoch_start();
    if (!is_last_epoch_start && !is_provably_uncommitted(record_copies[index], segments)) continue;
    ZS_PROBE("recovery.uncommitted_records_dropped");
    plan.has_dropped_epoch_start = records[index].record.has_epoch_start();
    records.resize(index);
  }
  while (!records.empty() && records.back().record.continues()) {
    ZS_PROBE("recovery.incomplete_group");
    records.pop_back();
  }
  const uint64_t last_lsn = root.checkpoint_lsn() + records.size();
  if (last_lsn < committed_lsn) {
    co_return make_error(ErrorCode::kCorruption, "the reachable replicas end at lsn={}, but lsn={} was committed",
                         last_lsn, committed_lsn);
  }
  for (size_t index = 0; index < records.size(); ++index) {
    choose_location(records[index], record_copies[index], record_copies[index].front().lsn <= replicated_lsn, segments,
                    root.recovered_epoch());
  }
  mark_committed_records(records, std::max(replicated_lsn, root.checkpoint_lsn()) - root.checkpoint_lsn());
  co_return plan;
}

std::set<SegmentId> list_committed_releases(uint64_t checkpoint_lsn, std::span<const RecoveredRecord> records) {
  // A later epoch also reports as committed what its recovery has kept, and a rebuild may decide that differently.
  std::map<uint64_t, uint64_t> committed_lsn_by_epoch;
  for (const RecoveredRecord& recovered : records)
    committed_lsn_by_epoch[recovered.record.epoch()] = recovered.record.committed_lsn();
  std::set<SegmentId> segment_ids;
  uint64_t lsn = checkpoint_lsn;
  for (const RecoveredRecord& recovered : records) {
    const pb::LogRecord& record = recovered.record;
    for (const pb::Segment& segment : record.put_segments()) segment_ids.erase(segment.segment_id());
    if (++lsn <= committed_lsn_by_epoch[record.epoch()])
      segment_ids.insert(record.released_segments().begin(), record.released_segments().end());
  }
  return segment_ids;
}

// A second complete copy of a record does not supersede the first: a manifest that was never installed may refer to
// either, and a rebuild may select it. A rewritten copy does, because it shows the rebuild that the manifest is void.
bool is_superseded(const SealedSegment& segment, const pb::RangeRoot& root, std::span<const RecoveredRecord> records) {
  // Recovery does not wait for the summaries of a closed segment. One suffices if every record has three copies.
  const bool has_witness =
      std::ranges::any_of(segment.summaries, [](const auto& summary) { return is_intact(summary); }) &&
      std::ranges::all_of(records, is_replicated);
  if (segment.listing.has_last_lsn() && !has_witness && get_witness_strength(segment) != WitnessStrength::kComplete)
    return false;
  return list_needed_records(segment, root, records, /*max_count=*/1).empty();
}

std::vector<RecoveredRecord*> plan_segment_rewrite(const SealedSegment& source, std::span<const SealedSegment> segments,
                                                   const pb::RangeRoot& root, std::span<RecoveredRecord> records) {
  const std::set<size_t> indexes = list_needed_records(source, root, records);
  if (std::ranges::all_of(indexes, [&](size_t index) { return records[index].rewrite_sources.empty(); }) ||
      std::ranges::any_of(indexes, [&](size_t index) { return is_inline(records[index]); })) {
    return {};
  }
  std::vector<RecoveredRecord*> rewrites;
  for (const size_t index : indexes) {
    RecoveredRecord& record = *rewrites.emplace_back(&records[index]);
    if (!record.rewrite_sources.empty()) continue;
    const auto holder = std::ranges::find(segments, record.location.segment_id, [](const SealedSegment& segment) {
      return segment.listing.segment().segment_id();
    });
    ZS_CHECK(holder != segments.end());
    for (int replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      if (holder->summaries[replica_index])
        record.rewrite_sources.push_back(holder->listing.segment().replicas(replica_index));
    }
  }
  return rewrites;
}

}  // namespace zonestore
