#include "maintenance/chunk_copier.h"

#include "base/metrics.h"
#include "base/probe.h"
#include "maintenance/copy_requests.h"
#include "protocol/write_grant.h"
#include "range/content_tag.h"

namespace zonestore {
namespace {

constexpr size_t kMaxRequestCount = 128;
constexpr Duration kBatchTimeout = 2s;
// The parts of a multipart copy share outputs. GC and repair skip a segment until it is sealed.
constexpr Duration kIdleOutputTimeout = 2s;
// The last outputs of a copy stay partly empty until GC merges them, so large zones get fewer.
constexpr uint64_t kOpenOutputBytes = uint64_t{64} << 20;
constexpr uint64_t kMinOutputCount = 2;
constexpr size_t kMaxChunkMetadataSize = 1152;  // With a key of 1,024 bytes.

// The throttle paces a copy like any write, but its zones are allocated afterwards.
class DeferredSpace final : public ReservedSpace {
 public:
  uint64_t get_unclaimed_bytes() const override { return 0; }
  Semaphore::Permit try_claim_space(WriteSize /*size*/) override { return claims_.try_acquire(); }
  Task<Result<Semaphore::Permit>> claim_space(WriteSize size, TimePoint /*deadline*/) override {
    co_return try_claim_space(size);
  }

 private:
  Semaphore claims_{UINT64_MAX};
};

Result<void> validate_source(const pb::ChunkPage& page) {
  const int count = page.lengths_size();
  const auto is_segment_index = [&](uint32_t index) { return std::cmp_less(index, page.segments_size()); };
  if (count > 0 && page.segment_indexes_size() == count && page.record_numbers_size() == count &&
      page.content_tags_size() == count && std::ranges::all_of(page.segment_indexes(), is_segment_index)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "the source with chunk_count={} is malformed", count);
}

}  // namespace

void ChunkCopier::start_copy(pb::StageCopiesRequest request, RpcResponder responder) {
  scope_.spawn([](ChunkCopier& self, pb::StageCopiesRequest owned, RpcResponder reply_route) -> Task<> {
    reply_route.send_reply(encode_rpc_reply(co_await self.stage_copies(owned)));
  }(*this, std::move(request), std::move(responder)));
}

Task<Result<pb::StageCopiesResponse>> ChunkCopier::stage_copies(const pb::StageCopiesRequest& request) {
  ZS_CO_TRY(check_feature_enabled(context_.range.get_cluster_version(), Feature::kChunkCopies));
  ZS_CO_TRY(validate_source(request.source()));
  if (request_count_ == kMaxRequestCount || context_.range.has_index_backlog())
    co_return make_error(ErrorCode::kOverloaded, "the range has copy_count={}, or an index backlog", request_count_);
  ++request_count_;
  const absl::Cleanup end_request = [this] { --request_count_; };

  Semaphore::Permit slots = co_await slots_.acquire(slots_per_batch_);
  ZS_CO_ASSIGN(Output output, co_await take_output());
  const bool is_unused = output.segment.record_limit() == 0;
  CopyRecordsRequest copy;
  std::vector<ChunkMove> moves;
  pb::CopyChunksRequest batch = prepare_batch(request, output, copy, moves);
  WriteSize size{.metadata_bytes = request.key().size()};
  for (const ChunkMove& move : moves) size.payload_bytes += move.chunk.location.length;
  DeferredSpace space;
  const PendingWrite write{.id = get_write_id(request.key()), .size = size, .is_staged = true, .is_copy = true};
  WriteWindow::Turn turn;
  const auto claim = co_await admission_.admit_write(write, space, turn);
  Result<void> copied = claim ? Result<void>() : std::unexpected(claim.error());
  if (moves.empty()) copied = make_error(ErrorCode::kTooLarge, "the first chunk does not fit in a zone");
  if (copied) copied = co_await copy_batch(output.segment, std::move(copy), std::move(batch));
  if (!copied) {
    SegmentAllocator& allocator = context_.range.get_allocator();
    is_unused ? allocator.discard_segment(output.segment) : allocator.seal_segment(output.segment);
    co_return std::unexpected(copied.error());
  }

  ZS_PROBE("copy.chunks_written");
  const AllocatedSegment destination = output;
  release_output(std::move(output));
  slots.reset();
  pb::StageCopiesResponse response;
  response.set_chunk_count(moves.size());
  ZS_CO_TRY(co_await context_.range.commit_copies(destination.segment, request.bucket_generation(), std::move(moves)));
  ZS_PROBE("copy.chunks_committed");
  thread_local auto& counter = get_counter("zonestore_object_copy_bytes_total",
                                           "Bytes of CopyObject and UploadPartCopy that targets have copied.");
  counter.Increment(static_cast<double>(size.payload_bytes));
  co_return response;
}

Task<Result<ChunkCopier::Output>> ChunkCopier::take_output() {
  if (!idle_outputs_.empty()) {
    Output output = std::move(idle_outputs_.back());
    idle_outputs_.pop_back();
    co_return output;
  }
  ZS_CO_ASSIGN(AllocatedSegment allocated, co_await context_.range.get_allocator().allocate_segment(
                                               pb::SEGMENT_KIND_SURVIVOR, {.zone_class = pb::ZONE_CLASS_DATA}));
  slots_per_batch_ =
      kSlotCount / std::clamp(kOpenOutputBytes / allocated.segment.capacity_bytes(), kMinOutputCount, kSlotCount);
  co_return Output{std::move(allocated)};
}

pb::CopyChunksRequest ChunkCopier::prepare_batch(const pb::StageCopiesRequest& request, Output& output,
                                                 CopyRecordsRequest& copy, std::vector<ChunkMove>& moves) const {
  const pb::ChunkPage& page = request.source();
  pb::Segment& segment = output.segment;
  copy.first_record_number = segment.record_limit();
  copy.root_sequence = context_.range.get_allocator().get_root_sequence();
  std::vector<CopyRecordsRequest::Source> sources;
  for (const pb::Segment& source : page.segments()) sources.push_back(add_copy_source(copy, context_.targets, source));

  pb::CopyChunksRequest batch;
  const StreamId id = to_stream_id(request.upload());
  uint64_t offset = request.body_offset();
  output.used_bytes += segment.block_size();
  for (int index = 0; index < page.lengths_size(); offset += page.lengths(index++)) {
    LogRecord record{.key = request.key(), .chunk = ChunkId{id, offset}};
    std::string metadata;
    encode_log_record(record, {.epoch = segment.epoch()}, metadata);
    const uint64_t footprint = get_packed_footprint(metadata.size(), page.lengths(index), segment.block_size());
    if (output.used_bytes + footprint > segment.capacity_bytes()) break;
    output.used_bytes += footprint;
    copy.records.push_back({sources[page.segment_indexes(index)], page.record_numbers(index)});
    moves.push_back({.chunk = {request.key(), id, offset, {.length = page.lengths(index)}},
                     .new_record_number = segment.record_limit()});
    segment.set_record_limit(segment.record_limit() + 1);
    segment.set_chunk_count(segment.chunk_count() + 1);
    segment.set_chunk_metadata_bytes(segment.chunk_metadata_bytes() + metadata.size());
    pb::CopyChunksRequest::Chunk& chunk = *batch.add_chunks();
    chunk.set_source_content_tag(page.content_tags(index));
    chunk.set_length(page.lengths(index));
    chunk.set_content_tag(compute_content_tag(request.key(), id.version, id.stream, offset));
    chunk.set_metadata(std::move(metadata));
  }
  segment.set_data_time_ms(context_.runtime.get_unix_time_ms());
  return batch;
}

Task<Result<void>> ChunkCopier::copy_batch(const pb::Segment& segment, CopyRecordsRequest copy,
                                           pb::CopyChunksRequest batch) {
  std::vector<Task<Result<WithPayload<SpaceResponse>>>> calls;
  for (const pb::Replica& replica : segment.replicas()) {
    copy.destination = replica;
    batch.set_copy_records(std::string(copy.encode().view()));
    calls.push_back(context_.targets.call_responsive_target(replica, kCopyChunks, batch, kBatchTimeout));
  }
  for (const auto& reply : co_await when_all(std::move(calls))) ZS_CO_TRY(reply);
  co_return {};
}

void ChunkCopier::release_output(Output output) {
  const pb::Segment& segment = output.segment;
  const uint64_t max_footprint =
      get_packed_footprint(kMaxChunkMetadataSize, kMaxRecordPayloadSize, segment.block_size());
  if (output.used_bytes + segment.block_size() + max_footprint > segment.capacity_bytes()) {
    context_.range.get_allocator().seal_segment(segment);
    return;
  }
  output.use_time = context_.runtime.get_time();
  idle_outputs_.push_back(std::move(output));
  if (sealing_scope_.empty()) sealing_scope_.spawn(seal_idle_outputs());
}

Task<> ChunkCopier::seal_idle_outputs() {
  while (!idle_outputs_.empty()) {
    if (const TimePoint time = idle_outputs_.front().use_time + kIdleOutputTimeout;
        context_.runtime.get_time() < time) {
      co_await context_.runtime.sleep_until(time);
    } else {
      context_.range.get_allocator().seal_segment(idle_outputs_.front().segment);
      idle_outputs_.pop_front();
    }
  }
}

}  // namespace zonestore
