#include "maintenance/evacuator.h"

#include <cmath>

#include "base/metrics.h"
#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "maintenance/survivor_writer.h"
#include "protocol/backing_extents.h"

namespace zonestore {

Task<Result<void>> Evacuator::evacuate_victims(const VictimGroup& group) {
  const pb::Segment& leader = group.victims.front();
  TaskScope peer_scope;
  std::vector<pb::Segment> shared;
  std::ranges::copy_if(group.victims, std::back_inserter(shared), [&](const pb::Segment& victim) {
    return !group.is_conversion && context_.range.is_primary(victim) && context_.is_shared(victim);
  });
  if (!shared.empty()) peer_scope.spawn(shared_.evacuate_at_peers(std::move(shared)));
  Result<void> outcome;
  if (leader.kind() == pb::SEGMENT_KIND_CHECKPOINT) {
    ZS_PROBE("gc.checkpoint_segment_evicted");
    table_.delay_relocation();
    context_.range.get_index().request_block_relocation(leader.segment_id());
    context_.range.evict_segment(leader.segment_id());
  } else if (group.output_count > 0) {
    outcome = co_await evacuate_chunks(group);
  }
  co_await peer_scope.join_tasks();
  co_return outcome;
}

Task<Result<void>> Evacuator::evacuate_chunks(const VictimGroup& group) {
  const TimePoint start_time = context_.runtime.get_time();
  const auto registration = context_.register_copy();
  const pb::Segment& leader = group.victims.front();
  // The survivors of a coded group get replicas if they are few.
  const OutputKey key =
      group.key.is_coded ? OutputKey{.target_ids = make_output_key(context_, leader).target_ids} : group.key;
  const auto output_count = group.key.is_coded
                                ? static_cast<size_t>(std::clamp(count_spare_zones(context_.space, key), 1.0,
                                                                 std::max(1.0, std::ceil(group.zone_count))))
                                : group.output_count;
  SurvivorWriter writer(context_, releaser_, key, table_.get_layouts());
  table_.refresh_policy();
  // A group with a deferred replica was planned for two local copies.
  std::optional<CodingPolicy> policy = key.deferred_target_id ? std::nullopt : table_.get_output_policy(leader);
  if (group.is_conversion) policy = table_.get_conversion_policy();
  // Replicas of a group that was planned for a code could take more zones than it frees.
  if (group.key.is_coded && !policy) co_return make_error(ErrorCode::kNoSpace, "no coded segment can be placed");
  const bool frees_victim = frees_first_victim(group);
  TaskScope allocation;
  if (!policy) allocation.spawn(writer.allocate_outputs(output_count, frees_victim));
  std::vector<Task<Result<SurvivorList>>> searches;
  searches.reserve(group.victims.size());
  for (const pb::Segment& victim : group.victims) searches.push_back(list_survivors(context_, victim));
  auto lists = co_await when_all(std::move(searches));
  co_await allocation.join_tasks();
  std::vector<ListedVictim> victims;
  for (size_t index = 0; index < lists.size(); ++index) {
    const pb::Segment& victim = group.victims[index];
    if (!lists[index]) table_.delay_victim(victim.segment_id());
    if (!lists[index] || lists[index]->survivors.empty()) continue;
    table_.measure_layout(victim, lists[index]->survivors);
    if (policy && !std::ranges::all_of(lists[index]->survivors, can_be_coded)) {
      table_.isolate_victim(victim.segment_id());
      if (group.is_conversion) continue;
    }
    if (index >= group.requested_count && !context_.is_shared(victim) &&
        table_.get_utilization(victim) > kMaxUtilization)
      continue;
    thread_local auto& victim_counter =
        get_counter("zonestore_gc_victims_total", "Segments whose survivors GC has copied.");
    victim_counter.Increment();
    victims.push_back({victim, std::move(lists[index]->survivors), table_.get_quota().has_other_references(victim)});
  }
  std::optional<CodingPolicy> fitted;
  if (policy) fitted = co_await fit_coding_policy(context_, *policy, victims);
  if (fitted) {
    ZS_CO_TRY(co_await write_coded_segment(*fitted, std::move(victims)));
  } else if (!group.is_conversion) {
    if (policy) co_await writer.allocate_outputs(output_count, frees_victim);
    for (ListedVictim& victim : victims) writer.add_victim(std::move(victim.segment), std::move(victim.survivors));
    ZS_CO_TRY(co_await writer.copy_survivors());
  }
  if (const std::optional<SegmentId> segment_id = writer.find_oversized_victim()) table_.mark_oversized(*segment_id);
  const Duration duration = context_.runtime.get_time() - start_time;
  if (!group.is_conversion) context_.space.record_evacuation(duration, writer.get_copy_duration().value_or(duration));
  for (const auto& list : lists) ZS_CO_TRY(list);
  co_return {};
}

// A borrowed output is committed only if it empties the first victim in which this range has records.
bool Evacuator::frees_first_victim(const VictimGroup& group) const {
  const auto first = std::ranges::find_if(
      group.victims, [&](const pb::Segment& victim) { return table_.get_live_fraction(victim) > 0; });
  return first != group.victims.end() && !table_.get_quota().has_other_references(*first);
}

Task<Result<void>> Evacuator::write_coded_segment(CodingPolicy policy, std::vector<ListedVictim> victims) {
  CodedWriter writer(context_, releaser_, allocation_mutex_, std::move(victims));
  const Result<void> written = co_await writer.write_segment(policy, max_block_size_);
  max_block_size_ = std::max(max_block_size_, writer.get_block_size());
  // Other evacuations compete for the zones, and the policy follows their number.
  if (!has_error(written, ErrorCode::kNoSpace)) table_.record_coded_output(written.has_value());
  co_return written;
}

Task<Result<void>> Evacuator::remove_backing_extents(pb::Segment segment, SegmentId backing_id) {
  ZS_CO_ASSIGN(SurvivorList list, co_await list_survivors(context_, segment));
  if (!list.lists_all_records) co_return make_error(ErrorCode::kUnavailable, "no summary lists every record");
  std::erase_if(list.survivors, [&](const Survivor& survivor) {
    const pb::BackingExtent* extent =
        find_backing_extent(segment.backing_extents(), survivor.chunk.location.record_number);
    return extent == nullptr || extent->source_segment_id() != backing_id;
  });
  if (!list.survivors.empty()) {
    const auto registration = context_.register_copy();
    SurvivorWriter writer(context_, releaser_, {.target_ids = get_target_triple(segment)}, table_.get_layouts());
    const RecordLocation last_location = list.survivors.back().chunk.location;
    writer.add_victim(segment, std::move(list.survivors));
    co_await writer.allocate_outputs(1, /*frees_victim=*/true);
    ZS_CO_TRY(co_await writer.copy_survivors());
    if (context_.range.get_index().is_chunk_live(last_location))
      co_return make_error(ErrorCode::kTooLarge, "the survivors do not fit in one segment");
  }
  ZS_CO_TRY(context_.check_unchanged(segment));
  for (pb::BackingExtent& extent : std::exchange(*segment.mutable_backing_extents(), {})) {
    if (extent.source_segment_id() != backing_id) *segment.add_backing_extents() = std::move(extent);
  }
  segment.set_replica_version(segment.replica_version() + 1);
  co_return co_await context_.range.commit_segments(std::vector{segment});
}

}  // namespace zonestore
