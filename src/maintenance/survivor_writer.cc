#include "maintenance/survivor_writer.h"

#include <ranges>

#include "base/metrics.h"
#include "base/probe.h"

namespace zonestore {
namespace {

// An open segment is half empty on average, so streams cost at most 1/128 of a range's capacity.
constexpr size_t kSegmentsPerStream = 64;
constexpr size_t kMaxStreamCount = 6;  // Each holds three active zone slots.
constexpr double kNetworkShare = 0.08;

// A batch is one CopyRecords request to each target, and one log record.
constexpr uint64_t kMaxBatchBytes = uint64_t{2} << 20;
constexpr size_t kMaxBatchMetadataBytes = size_t{32} << 10;
constexpr size_t kMoveMetadataBytes = 48;  // Without the key.
// Per evacuation. Concurrent batches delay log appends, so they are used only while GC is behind.
constexpr uint64_t kMaxConcurrentBatches = 2;
constexpr double kConcurrentBatchPressure = 0.7;
constexpr Duration kCopyTimeout = 5s;
constexpr Duration kSuspicionDelay = 30ms;

// See PlacementHint::lost_target_id.
bool is_omitted(const pb::Replica& replica) { return replica.drive_id() == 0; }

// A silent target or a failed drive may return with its data, so only an operator can declare a replica gone.
bool is_permanently_lost(const ClusterView& view, const pb::Replica& replica) {
  if (view.get_replica_state(replica) != ReplicaState::kLost) return false;
  const TargetInfo* target = view.find_target(replica.target_id());
  return is_omitted(replica) || target == nullptr || (!target->is_up && target->is_draining);
}

// Returns the longest prefix of `survivors` that is a valid batch and fits in `free_bytes`.
std::span<Survivor> select_batch(std::span<Survivor> survivors, uint64_t free_bytes, uint32_t block_size) {
  uint64_t footprint = 0;
  size_t metadata_bytes = 0;
  size_t count = 0;
  for (; count < survivors.size() && metadata_bytes < kMaxBatchMetadataBytes; ++count) {
    footprint += survivors[count].get_footprint(block_size);
    if (footprint > std::min(free_bytes, kMaxBatchBytes)) break;
    metadata_bytes += survivors[count].chunk.key.size() + kMoveMetadataBytes;
  }
  return survivors.first(count);
}

// A target waits for seconds for a silent source, and prefers its own replica even on a slow drive.
google::protobuf::RepeatedPtrField<pb::Replica> select_sources(const TargetMonitor& targets,
                                                               const pb::Segment& victim) {
  google::protobuf::RepeatedPtrField<pb::Replica> sources;
  for (const pb::Replica& replica : victim.replicas()) {
    if (!targets.is_suspected(replica)) *sources.Add() = replica;
  }
  return sources.empty() ? victim.replicas() : sources;
}

prometheus::Counter& get_copy_counter(const char* source) {
  return get_counter("zonestore_gc_copied_bytes_total", "Bytes that GC has asked targets to write.",
                     {{"source", source}});
}

}  // namespace

StreamKey make_stream_key(const MaintenanceContext& context, const pb::Segment& victim) {
  StreamKey key;
  std::ranges::transform(victim.replicas() | std::views::take(kReplicaCount), key.target_ids.begin(),
                         &pb::Replica::target_id);
  std::ranges::sort(key.target_ids);
  if (!context.space.lacks_repair_space() || count_healthy_replicas(context.view, victim) != kReplicaCount - 1)
    return key;
  for (const pb::Replica& replica : victim.replicas()) {
    if (is_permanently_lost(context.view, replica)) key.lost_target_id = replica.target_id();
  }
  return key;
}

struct SurvivorWriter::Stream : AllocatedSegment {
  // Excludes the block that the next batch may need for padding.
  uint64_t get_free_bytes() const {
    return segment.capacity_bytes() - std::min(segment.capacity_bytes(), used_bytes + segment.block_size());
  }

  // The bytes that cross the network if victims with `key` fill this stream.
  uint64_t count_remote_bytes(const StreamKey& key) const {
    return get_free_bytes() * std::ranges::count_if(segment.replicas(), [&](const pb::Replica& replica) {
             return std::ranges::count(key.target_ids, replica.target_id()) == 0;
           });
  }

  uint64_t used_bytes = 0;
  uint64_t payload_bytes = 0;
  uint32_t record_count = 0;
  uint32_t pending_batch_count = 0;
  bool is_full = false;
  bool is_closed = false;
};

struct SurvivorWriter::Batch {
  std::shared_ptr<Stream> stream;
  pb::Segment destination;  // With the record_limit that follows this batch.
  pb::CopyRecordsRequest request;
  std::vector<LiveChunk> chunks;
};

Task<Result<void>> SurvivorWriter::copy_survivors(std::vector<pb::Segment> victims, std::vector<Survivor> survivors) {
  Result<void> outcome;
  const bool is_behind = context_.space.get_segment_pressure(victims.front()) > kConcurrentBatchPressure;
  Semaphore batch_slots(is_behind ? kMaxConcurrentBatches : 1);
  TaskScope scope;
  for (std::span remaining(survivors); !remaining.empty();) {
    Semaphore::Permit slot = co_await batch_slots.acquire();
    if (!outcome) break;
    if (victims.size() > 1 && context_.space.count_spare_zones(victims.front()) == 0) {
      ZS_PROBE("gc.group_abandoned");
      victims.resize(1);
      const auto removed = std::ranges::remove_if(remaining, [&](const Survivor& survivor) {
        return survivor.chunk.location.segment_id != victims.front().segment_id();
      });
      remaining = remaining.first(remaining.size() - removed.size());
      continue;
    }
    StreamKey key = make_stream_key(context_, victims.front());
    if (std::ranges::any_of(victims, [&](const auto& victim) { return make_stream_key(context_, victim) != key; })) {
      key.lost_target_id.reset();
    }
    const auto stream = co_await acquire_stream(key, remaining.data());
    if (!stream) {
      outcome = std::unexpected(stream.error());
      break;
    }
    const std::span selected = select_batch(remaining, (*stream)->get_free_bytes(), (*stream)->segment.block_size());
    remaining = remaining.subspan(selected.size());
    scope.spawn([this, &outcome, batch = prepare_batch(*stream, victims, selected),
                 slot = std::move(slot)]() mutable -> Task<> {
      if (Result<void> copied = co_await copy_batch(&batch); !copied) {
        outcome = std::move(copied);
        close_stream(batch.destination.segment_id());
      }
      if (--batch.stream->pending_batch_count == 0 && batch.stream->is_closed) {
        context_.range.get_allocator().seal_segment(batch.destination);
      }
    });
  }
  co_await scope.join_tasks();
  co_return outcome;
}

bool SurvivorWriter::is_within_network_budget(const pb::Segment& victim) const {
  const StreamKey key = make_stream_key(context_, victim);
  if (has_suspected_target(key)) return false;
  const std::shared_ptr<Stream> stream = find_stream(key);
  return stream == nullptr ||
         static_cast<double>(stream->count_remote_bytes(key)) <=
             network_budget_ * static_cast<double>(stream->segment.capacity_bytes() * kReplicaCount);
}

double SurvivorWriter::get_free_fraction(const StreamKey& key) const {
  const std::shared_ptr<Stream> stream = find_stream(key);
  if (stream == nullptr) return 0;
  return static_cast<double>(stream->get_free_bytes()) / static_cast<double>(stream->segment.capacity_bytes());
}

void SurvivorWriter::close_unusable_streams() {
  for (const auto& [key, stream] : std::map(streams_)) {
    const SegmentId segment_id = stream->segment.segment_id();
    const bool is_sparse =
        stream->pending_batch_count == 0 &&
        2 * context_.range.get_index().get_segment_usage(segment_id).record_count <= stream->record_count;
    const int copy_count = kReplicaCount - (key.lost_target_id ? 1 : 0);
    const bool is_slow = std::ranges::any_of(
        stream->segment.replicas(), [&](const pb::Replica& replica) { return context_.targets.is_slow(replica); });
    if (is_sparse || is_slow || count_healthy_replicas(context_.view, stream->segment) < copy_count)
      close_stream(segment_id);
  }
}

void SurvivorWriter::close_stream(SegmentId segment_id) {
  const auto entry =
      std::ranges::find(streams_, segment_id, [](const auto& other) { return other.second->segment.segment_id(); });
  if (entry == streams_.end()) return;
  Stream& stream = *entry->second;
  stream.is_closed = true;
  if (stream.pending_batch_count == 0) context_.range.get_allocator().seal_segment(stream.segment);
  on_segment_closed_(segment_id,
                     {.record_overhead_bytes = static_cast<double>(stream.used_bytes - stream.payload_bytes) /
                                               std::max(stream.record_count, 1U),
                      .full_bytes = stream.is_full ? std::optional(stream.used_bytes) : std::nullopt});
  streams_.erase(entry);
}

bool SurvivorWriter::is_two_copy_stream(SegmentId segment_id) const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    return entry.first.lost_target_id && entry.second->segment.segment_id() == segment_id;
  });
}

// Ignores targets that the view has down.
bool SurvivorWriter::has_suspected_target(const StreamKey& key) const {
  return std::ranges::any_of(key.target_ids, [&](uint32_t target_id) {
    const TargetInfo* target = context_.view.find_target(target_id);
    return target != nullptr && target->is_up && context_.targets.is_suspected(target_id);
  });
}

size_t SurvivorWriter::get_stream_limit() const {
  if (context_.space.get_headroom().gc_segment_count == 0) return 1;
  return std::clamp<size_t>(context_.range.get_segments().size() / kSegmentsPerStream, 1, kMaxStreamCount);
}

std::shared_ptr<SurvivorWriter::Stream> SurvivorWriter::find_stream(const StreamKey& key) const {
  if (const auto entry = streams_.find(key); entry != streams_.end()) return entry->second;
  // A stream with two copies takes only survivors whose lost replica is in the failure domain that it omits.
  const auto get_lost_domain = [&](const StreamKey& other) {
    return other.lost_target_id.transform([&](uint32_t id) { return get_failure_domain(context_.view, id); });
  };
  auto eligible = streams_ | std::views::filter([&](const auto& entry) {
                    return get_lost_domain(entry.first) == get_lost_domain(key);
                  });
  if (streams_.size() < get_stream_limit() || eligible.empty()) return nullptr;
  return std::ranges::min_element(eligible, {},
                                  [&](const auto& entry) { return entry.second->count_remote_bytes(key); })
      ->second;
}

// Returns a stream that has capacity for `first_survivor`.
Task<Result<std::shared_ptr<SurvivorWriter::Stream>>> SurvivorWriter::acquire_stream(StreamKey key,
                                                                                     const Survivor* first_survivor) {
  const Semaphore::Permit lock = co_await allocation_lock_.acquire();
  const auto has_capacity = [&](const Stream& stream) {
    return first_survivor->get_footprint(stream.segment.block_size()) <= stream.get_free_bytes();
  };
  while (const std::shared_ptr<Stream> stream = find_stream(key)) {
    if (has_capacity(*stream)) co_return stream;
    stream->is_full = true;
    close_stream(stream->segment.segment_id());
  }
  // Most suspicions end within milliseconds, and a substitute target would pull every survivor over the network.
  if (has_suspected_target(key)) co_await context_.runtime.sleep_for(kSuspicionDelay);
  PlacementHint hint{.lost_target_id = key.lost_target_id};
  std::ranges::remove_copy(key.target_ids, std::back_inserter(hint.preferred_targets), key.lost_target_id);
  ZS_CO_ASSIGN(AllocatedSegment allocated,
               co_await context_.range.get_allocator().allocate_segment(pb::SEGMENT_KIND_SURVIVOR, hint));
  const auto stream = std::make_shared<Stream>(Stream{std::move(allocated)});
  if (!has_capacity(*stream)) {
    co_return make_error(ErrorCode::kTooLarge, "a chunk of length={} does not fit in capacity_bytes={}",
                         first_survivor->chunk.location.length, stream->segment.capacity_bytes());
  }
  streams_.emplace(key, stream);
  co_return stream;
}

// Reserves capacity and record numbers in `stream`.
SurvivorWriter::Batch SurvivorWriter::prepare_batch(const std::shared_ptr<Stream>& stream,
                                                    std::span<const pb::Segment> victims,
                                                    std::span<Survivor> survivors) {
  Batch batch{.stream = stream};
  for (const pb::Segment& victim : victims)
    *batch.request.add_sources()->mutable_replicas() = select_sources(context_.targets, victim);
  batch.request.set_first_record_number(stream->record_count);
  batch.request.set_root_sequence(context_.range.get_allocator().get_root_sequence());
  for (Survivor& survivor : survivors) {
    const auto victim = std::ranges::find(victims, survivor.chunk.location.segment_id, &pb::Segment::segment_id);
    account_survivor(*stream, *victim, survivor);
    batch.request.add_source_indexes(victim - victims.begin());
    batch.request.add_source_record_numbers(survivor.chunk.location.record_number);
    batch.chunks.push_back(std::move(survivor.chunk));
  }
  stream->used_bytes += stream->segment.block_size();
  ++stream->pending_batch_count;
  batch.destination = stream->segment;
  batch.destination.set_record_limit(stream->record_count);
  return batch;
}

Task<Result<void>> SurvivorWriter::copy_batch(Batch* batch) {
  auto& [stream, destination, request, chunks] = *batch;
  std::vector<Task<Result<WithPayload<pb::CopyRecordsResponse>>>> calls;
  for (const pb::Replica& replica : destination.replicas()) {
    if (is_omitted(replica)) continue;
    *request.mutable_destination() = replica;
    calls.push_back(context_.targets.call_responsive_target(replica, kCopyRecords, request, kCopyTimeout));
  }
  for (auto& reply : co_await when_all(std::move(calls))) ZS_CO_TRY(std::move(reply));
  ZS_PROBE("gc.survivors_copied");
  ZS_CO_TRY(co_await context_.range.commit_moves(destination, request.first_record_number(), std::move(chunks)));
  ZS_PROBE("gc.moves_committed");
  co_return {};
}

void SurvivorWriter::account_survivor(Stream& stream, const pb::Segment& victim, const Survivor& survivor) {
  pb::Segment& segment = stream.segment;
  const uint64_t footprint = survivor.get_footprint(segment.block_size());
  stream.used_bytes += footprint;
  stream.payload_bytes += survivor.chunk.location.length;
  ++stream.record_count;
  const auto copied_bytes = static_cast<double>(footprint);
  const auto time_difference_ms = static_cast<double>(victim.data_time_ms() - segment.data_time_ms());
  segment.set_data_time_ms(segment.data_time_ms() + static_cast<int64_t>(time_difference_ms * copied_bytes /
                                                                         static_cast<double>(stream.used_bytes)));

  thread_local auto& local_counter = get_copy_counter("local");
  thread_local auto& remote_counter = get_copy_counter("remote");
  const double replica_share = copied_bytes / static_cast<double>(segment.capacity_bytes() * kReplicaCount);
  for (const pb::Replica& replica : segment.replicas()) {
    if (is_omitted(replica)) continue;
    const bool is_local = has_target(victim, replica.target_id());
    (is_local ? local_counter : remote_counter).Increment(copied_bytes);
    network_budget_ = std::clamp(network_budget_ + (replica_share * (is_local ? kNetworkShare : -1)), 0.0, 2.0);
  }
}

}  // namespace zonestore
