#include "gateway/piece_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "protocol/range_methods.h"
#include "segment/replicated_append.h"

namespace zonestore {
namespace {

struct AppendOutcome final : ReplicatedAppend::Listener {
  void handle_reply(int /*replica_index*/, const ReplicatedAppend::Reply& reply) override {
    if (!reply) status = std::unexpected(reply.error());
  }
  void handle_end() override { ended.notify_all(); }

  Result<void> status;
  Condition ended;
};

Task<Result<void>> append_to_replicas(TargetMonitor& targets, const pb::Segment& segment,
                                      const AppendRecordsRequest& request, BufferChain payload,
                                      std::optional<size_t> relay_index, uint64_t append_id) {
  AppendOutcome outcome;
  ReplicatedAppend append(targets, segment, outcome);
  append.start(request, std::move(payload), relay_index, append_id);
  co_await outcome.ended.wait();
  ZS_CO_TRY(outcome.status);
  ZS_CHECK(append.count_successes() == kReplicaCount);
  co_return {};
}

void remove_first_chunks(WriteRequest& piece, uint32_t chunk_count) {
  const size_t byte_count = std::min(chunk_count * kMaxRecordPayloadSize, piece.payload.size());
  piece.payload.remove_prefix(byte_count);
  piece.body_offset += byte_count;
  piece.chunk_count = piece.chunk_count - chunk_count;
  std::fill(std::shift_left(piece.chunk_crc32cs.begin(), piece.chunk_crc32cs.end(), chunk_count),
            piece.chunk_crc32cs.end(), 0);
}

}  // namespace

void PieceWriter::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kWritePiece, std::bind_front(&PieceWriter::write_piece, this));
}

Task<Result<void>> PieceWriter::stage_chunks(BucketClient& client, std::string_view key, WriteRequest& piece) {
  while (!piece.payload.empty()) {
    pb::StageCopiesRequest request;
    *request.mutable_upload() = make_stream_id(piece.upload.version, piece.upload.stream);
    request.set_body_offset(piece.body_offset);
    pb::BufferedPiece& buffered = *request.mutable_piece();
    buffered.set_address(environment_.transport.get_address());
    buffered.set_piece_id(environment_.runtime.generate_random());
    for (size_t index = 0; index < piece.chunk_count; ++index) {
      buffered.add_lengths(std::min(kMaxRecordPayloadSize, piece.payload.size() - (index * kMaxRecordPayloadSize)));
      buffered.add_crc32cs(piece.chunk_crc32cs[index]);
    }
    payloads_[buffered.piece_id()] = &piece.payload;
    const absl::Cleanup remove_payload = [&] { payloads_.erase(buffered.piece_id()); };
    ZS_CO_ASSIGN(const pb::StageCopiesResponse response, co_await client.stage_copies(key, request));
    if (response.chunk_count() == 0) break;
    remove_first_chunks(piece, std::min<uint32_t>(response.chunk_count(), piece.chunk_count));
  }
  co_return {};
}

Task<Result<pb::WritePieceResponse>> PieceWriter::write_piece(const pb::WritePieceRequest& request) {
  const auto entry = payloads_.find(request.piece_id());
  if (entry == payloads_.end()) co_return make_error(ErrorCode::kNotFound, "piece_id={} has ended", request.piece_id());
  AppendRecordsRequest append;
  ZS_CO_TRY(append.decode(Buffer::copy_from(request.append_records())));
  size_t byte_count = 0;
  for (const auto [fields, metadata] : append.records) byte_count += fields.payload_length;
  const pb::Segment& segment = request.segment();
  if (byte_count > entry->second->size() || segment.replicas_size() != kReplicaCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "byte_count={} or replica_count={} is invalid", byte_count,
                         segment.replicas_size());
  }
  ZS_PROBE("piece.write_started");
  const auto relay_index =
      replication_ == Replication::kRelay ? std::optional(get_default_relay_index(segment)) : std::nullopt;
  Task<Result<void>> write = append_to_replicas(
      targets_, segment, append, BufferChain(*entry->second).take_prefix(byte_count), relay_index, request.piece_id());
  for (const pb::Replica& replica : segment.replicas()) write = targets_.supervise_call(replica, std::move(write));
  ZS_CO_TRY(co_await write);
  co_return {};
}

}  // namespace zonestore
