#include "maintenance/coded_writer.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "format/row_codec.h"
#include "format/zone_footer.h"
#include "maintenance/copy_requests.h"
#include "maintenance/output_key.h"
#include "maintenance/zone_loan.h"
#include "protocol/backing_extents.h"
#include "segment/member_summaries.h"

namespace zonestore {
namespace {

constexpr size_t kRecordsPerStep = 4096;
constexpr size_t kMovesPerCommit = 512;
// Rows of unequal records leave up to this part of the data members empty. See plan_rows().
constexpr double kPaddingFraction = 0.05;
constexpr Duration kRetryDelay = 100ms;

// Each request to a member may end with a partly filled block.
uint64_t get_reserved_bytes(uint64_t capacity_bytes, uint32_t block_size) {
  return ((capacity_bytes / kMaxCopyBatchBytes) + 1) * block_size;
}

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kConnectionLost ||
         error.code == ErrorCode::kUnreachable || error.code == ErrorCode::kUnavailable ||
         error.code == ErrorCode::kOverloaded;
}

}  // namespace

Task<std::optional<CodingPolicy>> fit_coding_policy(const MaintenanceContext& context, CodingPolicy policy,
                                                    std::span<const ListedVictim> victims) {
  double zone_count = 0;
  size_t record_count = 0;
  for (const auto& [victim, survivors, has_other_references] : victims) {
    const auto capacity_bytes = static_cast<double>(
        get_replica_capacity(context.targets.get_zones().get_min_zone_capacity(), victim.block_size()));
    for (const Survivor& survivor : survivors) {
      if (!can_be_coded(survivor)) record_count = kMaxCodedRecordCount;
      if (record_count++ >= kMaxCodedRecordCount) break;
      zone_count += static_cast<double>(survivor.get_footprint(victim.block_size())) / capacity_bytes;
      if (record_count % kRecordsPerStep == 0) co_await context.runtime.wait_for_step();
    }
  }
  const auto needed_count = static_cast<uint32_t>(std::ceil(zone_count * (1 + kPaddingFraction)));
  policy.data_count = std::clamp(needed_count, policy.parity_count, policy.data_count);
  const bool saves_zones = policy.data_count + policy.parity_count <= kReplicaCount * std::ceil(zone_count);
  co_return saves_zones ? std::optional(policy) : std::nullopt;
}

CodedWriter::CodedWriter(const MaintenanceContext& context, const SegmentReleaser& releaser,
                         Semaphore& allocation_mutex, std::vector<ListedVictim> victims)
    : context_(context),
      releaser_(releaser),
      allocation_mutex_(allocation_mutex),
      listed_victims_(std::move(victims)) {}

Task<> CodedWriter::merge_victims() {
  size_t survivor_count = 0;
  for (const ListedVictim& victim : listed_victims_) survivor_count += victim.survivors.size();
  survivors_.reserve(survivor_count);
  for (ListedVictim& victim : listed_victims_) {
    for (Survivor& survivor : std::exchange(victim.survivors, {})) {
      survivors_.push_back(std::move(survivor));
      if (survivors_.size() % kRecordsPerStep == 0) co_await context_.runtime.wait_for_step();
    }
    end_indexes_.push_back(survivors_.size());
    victims_[victim.segment.segment_id()] = victim.segment;
  }
}

Task<Result<void>> CodedWriter::write_segment(CodingPolicy policy, uint32_t block_size) {
  co_await merge_victims();
  for (const auto& [segment_id, victim] : victims_) block_size = std::max(block_size, victim.block_size());
  // The pin lasts until the last move has committed. Before that, the segment may have no reference.
  ZS_CO_ASSIGN(const AllocatedSegment output, co_await plan_and_allocate(policy, block_size));
  segment_ = output.segment;
  std::ranges::sort(*segment_.mutable_replicas(), {}, &pb::Replica::member_index);

  if (const Result<void> written = co_await write_members(block_size); !written) {
    ZS_PROBE("coding.output_discarded");
    releaser_.reset_replicas(std::vector(segment_.replicas().begin(), segment_.replicas().end()));
    co_return written;
  }
  // A commit that fails may still be applied, so no member is reset from here on.
  co_return co_await commit_moves();
}

Task<Result<AllocatedSegment>> CodedWriter::plan_and_allocate(CodingPolicy policy, uint32_t block_size) {
  const uint64_t capacity_bytes =
      get_replica_capacity(context_.targets.get_zones().get_min_zone_capacity(), block_size);
  for (bool is_narrowed = false;; is_narrowed = true, --policy.data_count) {
    plan_ = co_await plan_rows(
        context_.runtime, survivors_,
        {policy.data_count, capacity_bytes - get_reserved_bytes(capacity_bytes, block_size), block_size});
    if (plan_.row_count == 0)
      co_return make_error(ErrorCode::kTooLarge, "no row fits in capacity_bytes={}", capacity_bytes);
    PlacementHint hint{.zone_class = pb::ZONE_CLASS_OVERFLOW, .coding = pb::Coding()};
    hint.coding->set_data_count(policy.data_count);
    hint.coding->set_parity_count(policy.parity_count);
    hint.coding->set_row_count(plan_.row_count);
    ZS_CO_TRY(check_coding(*hint.coding));
    const bool empties_victim = end_indexes_.front() <= plan_.survivor_count;
    if (is_narrowed && !empties_victim)
      co_return make_error(ErrorCode::kNoSpace, "the victims' targets lend too few zones for their survivors");
    const Semaphore::Permit lock = co_await allocation_mutex_.acquire();
    Result<AllocatedSegment> output =
        co_await context_.range.get_allocator().allocate_segment(pb::SEGMENT_KIND_SURVIVOR, hint);
    // No other range is asked to leave the victims of a conversion, so a loan for a shared one could remain.
    const ListedVictim& first = listed_victims_.front();
    if (!has_error(output, ErrorCode::kNoSpace) || (first.has_other_references && !first.segment.has_coding()))
      co_return output;
    if (empties_victim) output = co_await borrow_members(hint);
    if (!has_error(output, ErrorCode::kNoSpace) || policy.data_count == policy.parity_count) co_return output;
  }
}

// Requires: the plan empties the first victim.
Task<Result<AllocatedSegment>> CodedWriter::borrow_members(PlacementHint hint) {
  const bool frees_victim = !listed_victims_.front().has_other_references;
  std::map<uint32_t, size_t> lent_counts;  // By target id, the survivors whose moves free a zone there.
  for (size_t index = 0; index < end_indexes_.size() && end_indexes_[index] <= plan_.survivor_count; ++index) {
    if (index > 0 && (!frees_victim || listed_victims_[index].has_other_references)) break;
    for (const pb::Replica& replica : listed_victims_[index].segment.replicas()) {
      if (!is_deferred(replica) && is_collectable(context_, replica) &&
          lent_counts.try_emplace(replica.target_id(), end_indexes_[index]).second) {
        hint.preferred_targets.push_back(replica.target_id());
      }
    }
  }
  ZS_CO_ASSIGN(AllocatedSegment output, co_await borrow_segment(context_, std::move(hint), frees_victim));
  for (const pb::Replica& member : output.segment.replicas())
    lent_count_ = std::max(lent_count_, lent_counts[member.target_id()]);
  co_return output;
}

// The digests follow from the plan alone. The members must match them, whatever their targets have copied.
Task<> CodedWriter::describe_records() {
  std::vector<MemberDigest> digests(segment_.coding().data_count());
  double time_sum_ms = 0;
  uint64_t used_bytes = 0;
  for (uint32_t record_number = 0; const auto& [survivor_index, is_repeat] : plan_.records) {
    const Survivor& survivor = survivors_[survivor_index];
    const uint32_t member_index = record_number / plan_.row_count;
    digests[member_index].add_record(compute_record_checksum(segment_.segment_id(), member_index,
                                                             record_number % plan_.row_count, survivor.content_hash));
    if (!is_repeat) {
      used_bytes += survivor.get_footprint(segment_.block_size());
      segment_.set_chunk_metadata_bytes(segment_.chunk_metadata_bytes() + survivor.metadata_size);
      time_sum_ms += static_cast<double>(victims_.at(survivor.chunk.location.segment_id).data_time_ms());
    }
    if (++record_number % kRecordsPerStep == 0) co_await context_.runtime.wait_for_step();
  }
  for (const MemberDigest& digest : digests) segment_.add_member_digests(digest.value);
  segment_.set_record_limit(plan_.records.size());
  segment_.set_chunk_count(plan_.survivor_count);
  // Its padding would otherwise look like garbage, although a new segment would have the same.
  if (plan_.survivor_count < survivors_.size()) segment_.set_full_bytes(used_bytes);
  segment_.set_data_time_ms(static_cast<int64_t>(time_sum_ms / static_cast<double>(plan_.survivor_count)));
}

uint32_t CodedWriter::get_freed_percent() const {
  const TargetIds target_ids = RedundancyScheme(segment_).list_target_ids();
  uint64_t victim_zone_count = 0;
  for (const auto& [segment_id, victim] : victims_) victim_zone_count += victim.replicas_size();
  return compute_freed_percent(context_.space, target_ids, segment_, victim_zone_count, target_ids.size());
}

Task<Result<void>> CodedWriter::write_members(uint32_t planned_block_size) {
  const uint64_t needed_bytes = plan_.parity_bytes + get_reserved_bytes(plan_.parity_bytes, planned_block_size);
  if (segment_.block_size() > planned_block_size || segment_.capacity_bytes() < needed_bytes) {
    co_return make_error(ErrorCode::kZoneFull,
                         "the rows need {} bytes with block_size={}, and the zones have {} with {}", needed_bytes,
                         planned_block_size, segment_.capacity_bytes(), segment_.block_size());
  }
  co_await describe_records();
  start_time_ = context_.runtime.get_time();
  std::vector<Task<Result<void>>> copies;
  for (int index = 0; index < RedundancyScheme(segment_).get_data_count(); ++index)
    copies.push_back(write_data_member(segment_.replicas(index)));
  for (const Result<void>& copied : co_await when_all(std::move(copies))) ZS_CO_TRY(copied);
  ZS_PROBE("coding.data_written");
  ZS_CO_TRY(co_await retry_step([this] { return write_parity_members(); }));
  ZS_PROBE("coding.parity_written");
  context_.range.get_allocator().seal_segment(segment_);
  // The first data member may have been written minutes ago.
  ZS_CO_TRY(co_await retry_step([this] { return check_new_members(context_.targets, segment_); }));
  if (!are_members_healthy())
    co_return make_error(ErrorCode::kUnavailable, "a member of segment_id={:016x} is not healthy",
                         segment_.segment_id());
  co_return {};
}

bool CodedWriter::are_members_healthy() const {
  return count_healthy_replicas(context_.view, segment_) == RedundancyScheme(segment_).get_full_copy_count();
}

// An output of large zones needs all its targets for minutes, so it must outlast their short stalls. A step is repeated
// for as long as the earlier steps took, which is what a new output would cost. Targets skip the records that they
// have.
Task<Result<void>> CodedWriter::retry_step(std::function<Task<Result<void>>()> run_step) {
  Runtime& runtime = context_.runtime;
  const Duration retry_duration = runtime.get_time() - start_time_;
  Result<void> outcome = co_await run_step();
  const TimePoint deadline = runtime.get_time() + retry_duration;
  while (!outcome && is_transient(outcome.error()) && runtime.get_time() + kRetryDelay <= deadline &&
         !has_failed_member_ && are_members_healthy()) {
    ZS_PROBE("coding.step_retried");
    log_debug("a step of segment_id={:016x} is repeated: {}", segment_.segment_id(), outcome.error().message);
    co_await runtime.sleep_for(kRetryDelay);
    outcome = co_await run_step();
  }
  has_failed_member_ |= !outcome;
  co_return outcome;
}

Task<Result<void>> CodedWriter::write_data_member(pb::Replica member) {
  for (uint32_t row_index = 0; row_index < plan_.row_count && !has_failed_member_;)
    ZS_CO_TRY(co_await retry_step([&] { return write_data_batch(member, &row_index); }));
  co_return {};
}

Task<Result<void>> CodedWriter::write_data_batch(const pb::Replica& member, uint32_t* row_index) {
  CopyRecordsRequest request{.destination = member,
                             .root_sequence = context_.range.get_allocator().get_root_sequence(),
                             .first_record_number = *row_index,
                             .freed_percent = get_freed_percent()};
  std::map<SegmentId, CopyRecordsRequest::Source> sources;
  uint64_t batch_bytes = 0;
  uint32_t end_index = *row_index;
  for (; end_index < plan_.row_count && batch_bytes < kMaxCopyBatchBytes; ++end_index) {
    const Survivor& survivor = survivors_[get_record(member.member_index(), end_index).survivor_index];
    const RecordLocation& location = survivor.chunk.location;
    const auto [source, is_new] = sources.try_emplace(location.segment_id);
    if (is_new) source->second = add_copy_source(request, context_.targets, victims_.at(location.segment_id));
    request.records.push_back({source->second, location.record_number});
    batch_bytes += survivor.get_footprint(segment_.block_size());
  }
  get_copy_counter(/*is_local=*/false).Increment(static_cast<double>(batch_bytes));
  ZS_CO_TRY(co_await send_copy_request(context_.targets, member, request));
  *row_index = end_index;
  co_return {};
}

Task<Result<void>> CodedWriter::write_parity_members() {
  const int data_count = RedundancyScheme(segment_).get_data_count();
  const auto first_parity = segment_.replicas().begin() + data_count;
  pb::CopyReplicaRequest request;
  request.mutable_sources()->Add(segment_.replicas().begin(), first_parity);
  *request.mutable_destination() = *first_parity;
  request.mutable_additional_destinations()->Add(first_parity + 1, segment_.replicas().end());
  *request.mutable_member_digests() = segment_.member_digests();
  request.set_freed_percent(get_freed_percent());
  const auto copied = co_await context_.targets.call_responsive_target(request.destination(), kCopyReplica, request,
                                                                       get_replica_copy_timeout(segment_));
  // The error loses its detail, because a record that is missing here is not one of a victim.
  if (!copied) co_return make_error(copied.error().code, "cannot write the parity: {}", copied.error().message);
  const auto& reply = *copied;
  if (data_count + reply.message.member_digests_size() != segment_.replicas_size()) {
    co_return make_error(ErrorCode::kCorruption, "CopyReplica returned digest_count={}, expected {}",
                         reply.message.member_digests_size(), segment_.coding().parity_count());
  }
  segment_.mutable_member_digests()->MergeFrom(reply.message.member_digests());
  get_copy_counter(/*is_local=*/false)
      .Increment(static_cast<double>(plan_.parity_bytes * segment_.coding().parity_count()));
  co_return {};
}

Task<Result<void>> CodedWriter::commit_moves() {
  ZS_PROBE("coding.members_checked");
  if (lent_count_ > 0) {
    ZS_PROBE("coding.segment_borrowed");
    ZS_CO_TRY(co_await commit_survivors(0, lent_count_, SIZE_MAX));
  }
  ZS_CO_TRY(co_await commit_survivors(lent_count_, plan_.survivor_count, kMovesPerCommit));
  ZS_PROBE("coding.segment_written");
  get_counter("zonestore_gc_coded_segments_total", "Coded segments that GC has written.",
              {{"code", format_coding_policy(RedundancyScheme(segment_).get_code())}})
      .Increment();
  co_return {};
}

// Moves the survivors whose indexes are in [first_index, end_index), in the order of their new record numbers.
Task<Result<void>> CodedWriter::commit_survivors(size_t first_index, size_t end_index, size_t max_move_count) {
  std::vector<ChunkMove> moves;
  for (uint32_t record_number = 0; record_number < plan_.records.size(); ++record_number) {
    const auto [index, is_repeat] = plan_.records[record_number];
    if (!is_repeat && index >= first_index && index < end_index)
      moves.push_back({std::move(survivors_[index].chunk), record_number});
    if (moves.empty() || (moves.size() < max_move_count && record_number + 1 < plan_.records.size())) continue;
    ZS_CO_TRY(co_await context_.range.commit_moves(segment_, std::exchange(moves, {})));
    ZS_PROBE("coding.moves_committed");
  }
  co_return {};
}

}  // namespace zonestore
