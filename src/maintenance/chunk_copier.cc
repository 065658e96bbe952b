#include "maintenance/chunk_copier.h"

#include <numeric>

#include "base/metrics.h"
#include "base/probe.h"
#include "maintenance/copy_requests.h"
#include "protocol/write_grant.h"
#include "range/content_tag.h"
#include "runtime/running_task.h"

namespace zonestore {
namespace {

constexpr size_t kMaxRequestCount = 128;
constexpr Duration kBatchTimeout = 2s;
// A paused gateway delays the later batches of its outputs by this.
constexpr Duration kPieceTimeout = 1s;
// The parts of a multipart copy share outputs. GC and repair skip a segment until it is sealed.
constexpr Duration kIdleOutputTimeout = 2s;
// The last outputs of a copy stay partly empty until GC merges them, so large zones get fewer.
constexpr uint64_t kOpenOutputBytes = uint64_t{64} << 20;
constexpr uint64_t kMinOutputCount = 2;
constexpr uint64_t kMaxOutputCount = 8;
// The log serves pieces at up to this rate, which is about a fifth of what saturates its thread. Pieces bypass it once
// the excess would have filled the outputs, so a burst leaves at most its own size unused in them.
constexpr double kLoggedPieceBytesPerSecond = 200e6;
constexpr uint64_t kMinExcessPieceBytes = uint64_t{32} << 20;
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

const google::protobuf::RepeatedField<uint32_t>& get_lengths(const pb::StageCopiesRequest& request) {
  return request.has_piece() ? request.piece().lengths() : request.source().lengths();
}

bool is_valid_page(const pb::ChunkPage& page) {
  const int count = page.lengths_size();
  const auto is_segment_index = [&](uint32_t index) { return std::cmp_less(index, page.segments_size()); };
  return page.segment_indexes_size() == count && page.record_numbers_size() == count &&
         page.content_tags_size() == count && std::ranges::all_of(page.segment_indexes(), is_segment_index);
}

Result<void> validate_chunks(const pb::StageCopiesRequest& request) {
  const int count = get_lengths(request).size();
  if (count > 0 && (request.has_piece() ? request.piece().crc32cs_size() == count : is_valid_page(request.source())))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "the source with chunk_count={} is malformed", count);
}

uint64_t compute_content_tag(const LiveChunk& chunk) {
  return zonestore::compute_content_tag(chunk.key, chunk.id.version, chunk.id.stream, chunk.offset);
}

prometheus::Counter& get_staged_bytes_counter(bool is_piece) {
  thread_local auto& copied_bytes = get_counter("zonestore_object_copy_bytes_total",
                                                "Bytes of CopyObject and UploadPartCopy that targets have copied.");
  thread_local auto& piece_bytes =
      get_counter("zonestore_direct_upload_bytes_total", "Bytes of large bodies that have bypassed their owner's log.");
  return is_piece ? piece_bytes : copied_bytes;
}

}  // namespace

void ChunkCopier::start_copy(pb::StageCopiesRequest request, RpcResponder responder) {
  scope_.spawn([](ChunkCopier& self, pb::StageCopiesRequest owned, RpcResponder reply_route) -> Task<> {
    reply_route.send_reply(encode_rpc_reply(co_await self.stage_copies(owned)));
  }(*this, std::move(request), std::move(responder)));
}

Task<Result<pb::StageCopiesResponse>> ChunkCopier::stage_copies(const pb::StageCopiesRequest& request) {
  ZS_CO_TRY(check_feature_enabled(context_.range.get_cluster_version(), Feature::kChunkCopies));
  ZS_CO_TRY(validate_chunks(request));
  const uint64_t byte_count = std::accumulate(get_lengths(request).begin(), get_lengths(request).end(), uint64_t{0});
  pb::StageCopiesResponse response;
  if (request.has_piece() && !add_piece_load(byte_count)) co_return response;
  if (request_count_ == kMaxRequestCount || context_.range.has_index_backlog())
    co_return make_error(ErrorCode::kOverloaded, "the range has copy_count={}, or an index backlog", request_count_);
  ++request_count_;
  const absl::Cleanup end_request = [this] { --request_count_; };

  Semaphore::Permit permit = co_await bytes_in_flight_.acquire(std::min(byte_count, kMaxBytesInFlight));
  // After a failure the waiting pieces use the log, which has hedges, and so do the next ones.
  if (request.has_piece() && piece_load_bytes_ == 0) co_return response;
  absl::Cleanup record_failure = [this] { piece_load_bytes_ = 0; };
  ZS_CO_ASSIGN(std::shared_ptr<Output> output, co_await select_output());
  Batch batch = prepare_batch(request, *output);
  ZS_CO_TRY(co_await write_in_order(request, batch, *output));
  std::move(record_failure).Cancel();

  ZS_PROBE("copy.chunks_written");
  output.reset();
  permit.reset();
  response.set_chunk_count(batch.moves.size());
  ZS_CO_TRY(co_await context_.range.commit_copies(batch.destination.segment, request.bucket_generation(),
                                                  std::move(batch.moves)));
  ZS_PROBE("copy.chunks_committed");
  get_staged_bytes_counter(request.has_piece()).Increment(static_cast<double>(batch.payload_bytes));
  co_return response;
}

uint64_t ChunkCopier::get_max_output_count() const {
  const uint64_t zone_bytes = std::max<uint64_t>(context_.targets.get_zones().get_zone_capacity_bytes(), 1);
  return std::clamp(kOpenOutputBytes / zone_bytes, kMinOutputCount, kMaxOutputCount);
}

bool ChunkCopier::add_piece_load(uint64_t byte_count) {
  const TimePoint now = context_.runtime.get_time();
  const double drained_bytes = kLoggedPieceBytesPerSecond * to_seconds(now - std::exchange(piece_load_time_, now));
  const double threshold_bytes = std::max<double>(
      kMinExcessPieceBytes, static_cast<double>(get_max_output_count()) *
                                static_cast<double>(context_.targets.get_zones().get_zone_capacity_bytes()));
  piece_load_bytes_ =
      std::min(std::max(piece_load_bytes_ - drained_bytes, 0.0) + static_cast<double>(byte_count), 2 * threshold_bytes);
  return piece_load_bytes_ >= threshold_bytes;
}

// Prefers an idle output, then a new one, then the least busy one.
Task<Result<std::shared_ptr<ChunkCopier::Output>>> ChunkCopier::select_output() {
  while (true) {
    const auto output = std::ranges::min_element(open_outputs_, {}, &Output::pending_batch_count);
    const bool may_allocate = output_count_ < get_max_output_count();
    if (output != open_outputs_.end() && ((*output)->pending_batch_count == 0 || !may_allocate)) co_return *output;
    if (may_allocate) break;
    co_await outputs_changed_.wait();
  }
  ++output_count_;
  Result<AllocatedSegment> allocated = co_await context_.range.get_allocator().allocate_segment(
      pb::SEGMENT_KIND_SURVIVOR, {.zone_class = pb::ZONE_CLASS_DATA});
  if (!allocated) --output_count_;
  outputs_changed_.notify_all();
  ZS_CO_TRY(allocated);
  if (sealing_scope_.empty()) sealing_scope_.spawn(seal_idle_outputs());
  const std::shared_ptr<Output> output = open_outputs_.emplace_back(std::make_shared<Output>());
  static_cast<AllocatedSegment&>(*output) = *std::move(allocated);
  co_return output;
}

ChunkCopier::Batch ChunkCopier::prepare_batch(const pb::StageCopiesRequest& request, Output& output) {
  Batch batch;
  pb::Segment& segment = output.segment;
  const StreamId id = to_stream_id(request.upload());
  output.used_bytes += segment.block_size();
  for (const uint32_t length : get_lengths(request)) {
    const uint64_t offset = request.body_offset() + batch.payload_bytes;
    LogRecord record{.key = request.key(), .chunk = ChunkId{id, offset}};
    std::string metadata;
    encode_log_record(record, {.epoch = segment.epoch()}, metadata);
    const uint64_t footprint = get_packed_footprint(metadata.size(), length, segment.block_size());
    if (output.used_bytes + footprint > segment.capacity_bytes()) break;
    output.used_bytes += footprint;
    batch.payload_bytes += length;
    batch.moves.push_back(
        {.chunk = {request.key(), id, offset, {.length = length}}, .new_record_number = segment.record_limit()});
    segment.set_record_limit(segment.record_limit() + 1);
    segment.set_chunk_count(segment.chunk_count() + 1);
    segment.set_chunk_metadata_bytes(segment.chunk_metadata_bytes() + metadata.size());
    batch.metadata.push_back(std::move(metadata));
  }
  segment.set_data_time_ms(context_.runtime.get_unix_time_ms());
  batch.destination = static_cast<const AllocatedSegment&>(output);
  const uint64_t max_footprint =
      get_packed_footprint(kMaxChunkMetadataSize, kMaxRecordPayloadSize, segment.block_size());
  if (output.used_bytes + segment.block_size() + max_footprint > segment.capacity_bytes()) remove_open_output(output);
  return batch;
}

Task<Result<void>> ChunkCopier::write_in_order(const pb::StageCopiesRequest& request, const Batch& batch,
                                               Output& output) {
  ++output.pending_batch_count;
  Condition ended;
  RunningTask write(write_batch(request, batch), ended);
  const Semaphore::Permit permit = co_await output.completion_order.acquire();
  while (!output.has_failed && write.get_result() == nullptr) co_await ended.wait();
  const Result<void> written =
      output.has_failed ? make_error(ErrorCode::kUnavailable, "an earlier batch has failed") : *write.get_result();
  output.has_failed = !written;
  output.has_written_batch |= written.has_value();
  output.use_time = context_.runtime.get_time();
  if (!written) remove_open_output(output);
  if (--output.pending_batch_count == 0 && !output.is_open) close_output(output);
  co_return written;
}

Task<Result<void>> ChunkCopier::write_batch(const pb::StageCopiesRequest& request, const Batch& batch) {
  if (batch.moves.empty()) co_return make_error(ErrorCode::kTooLarge, "the first chunk does not fit in a zone");
  DeferredSpace space;
  const PendingWrite write{.id = get_write_id(request.key()),
                           .credential_hash = request.credential_hash(),
                           .size = {.payload_bytes = batch.payload_bytes, .metadata_bytes = request.key().size()},
                           .is_staged = true,
                           .is_copy = true};
  WriteWindow::Turn turn;
  ZS_CO_TRY(co_await admission_.admit_write(write, space, turn));
  co_return co_await (request.has_piece() ? request_piece_write(request.piece(), batch)
                                          : copy_stored_chunks(request.source(), batch));
}

Task<Result<void>> ChunkCopier::copy_stored_chunks(const pb::ChunkPage& page, const Batch& batch) {
  CopyRecordsRequest copy;
  copy.first_record_number = batch.moves.front().new_record_number;
  copy.root_sequence = context_.range.get_allocator().get_root_sequence();
  std::vector<CopyRecordsRequest::Source> sources;
  for (const pb::Segment& source : page.segments()) sources.push_back(add_copy_source(copy, context_.targets, source));
  pb::CopyChunksRequest request;
  for (int index = 0; std::cmp_less(index, batch.moves.size()); ++index) {
    copy.records.push_back({sources[page.segment_indexes(index)], page.record_numbers(index)});
    pb::CopyChunksRequest::Chunk& chunk = *request.add_chunks();
    chunk.set_source_content_tag(page.content_tags(index));
    chunk.set_length(page.lengths(index));
    chunk.set_content_tag(compute_content_tag(batch.moves[index].chunk));
    chunk.set_metadata(batch.metadata[index]);
  }
  std::vector<Task<Result<WithPayload<SpaceResponse>>>> calls;
  for (const pb::Replica& replica : batch.destination.segment.replicas()) {
    copy.destination = replica;
    request.set_copy_records(std::string(copy.encode().view()));
    calls.push_back(context_.targets.call_responsive_target(replica, kCopyChunks, request, kBatchTimeout));
  }
  for (const auto& reply : co_await when_all(std::move(calls))) ZS_CO_TRY(reply);
  co_return {};
}

// The targets verify the CRCs, so they store no other bytes than those of `piece`.
Task<Result<void>> ChunkCopier::request_piece_write(const pb::BufferedPiece& piece, const Batch& batch) {
  AppendRecordsRequest append{.root_sequence = context_.range.get_allocator().get_root_sequence()};
  for (int index = 0; std::cmp_less(index, batch.moves.size()); ++index) {
    append.records.add_record({.content_tag = compute_content_tag(batch.moves[index].chunk),
                               .record_number = batch.moves[index].new_record_number,
                               .payload_length = piece.lengths(index),
                               .payload_crc32c = piece.crc32cs(index)},
                              batch.metadata[index]);
  }
  pb::WritePieceRequest request;
  request.set_piece_id(piece.piece_id());
  *request.mutable_segment() = batch.destination.segment;
  request.set_append_records(std::string(append.encode().view()));
  ZS_CO_TRY(co_await call_rpc(transport_, piece.address(), kWritePiece, request, kPieceTimeout));
  co_return {};
}

void ChunkCopier::remove_open_output(Output& output) {
  output.is_open = false;
  std::erase_if(open_outputs_, [&](const std::shared_ptr<Output>& open) { return open.get() == &output; });
}

void ChunkCopier::close_output(const Output& output) {
  SegmentAllocator& allocator = context_.range.get_allocator();
  output.has_written_batch ? allocator.seal_segment(output.segment) : allocator.discard_segment(output.segment);
  --output_count_;
  outputs_changed_.notify_all();
}

Task<> ChunkCopier::seal_idle_outputs() {
  while (!open_outputs_.empty()) {
    const TimePoint now = context_.runtime.get_time();
    const auto get_seal_time = [&](const std::shared_ptr<Output>& output) {
      return (output->pending_batch_count > 0 ? now : output->use_time) + kIdleOutputTimeout;
    };
    const auto output = std::ranges::min_element(open_outputs_, {}, get_seal_time);
    if (now < get_seal_time(*output)) {
      co_await context_.runtime.sleep_until(get_seal_time(*output));
    } else {
      close_output(**output);
      open_outputs_.erase(output);
    }
  }
}

}  // namespace zonestore
