#pragma once

#include "gateway/chunk_reader.h"
#include "gateway/piece_writer.h"
#include "gateway/staged_bodies.h"

namespace zonestore {

// Sends one request body to the owner of its key. A body that fits in one request takes one round trip. A larger one
// is staged piece by piece, and a last request makes it visible.
class ObjectWriter {
 public:
  ObjectWriter(const ReadServices& services, PieceWriter& pieces, StagedBodies& bodies, BucketClient client,
               const std::string& key, WriteRequest& write, BodySource& body)
      : services_(services),
        pieces_(pieces),
        bodies_(bodies),
        client_(std::move(client)),
        key_(key),
        write_(write),
        body_(body) {}

  // See ObjectService::write_object(). The task owns the writer, and is the only coroutine that a small body needs.
  Task<Result<WriteResponse>> write_object(this ObjectWriter self);

 private:
  // Stages all but the last piece of a body that exceeds one request, unless the response is a possible retry.
  Task<Result<WriteResponse>> start_large_body(TaskScope& refresh_scope);
  Task<> refresh_staged_body();
  Task<Result<void>> stage_pieces();
  // Stages the whole body.
  Task<Result<void>> stage_copy(ObjectReader& source);
  Task<Result<void>> stage_piece(uint64_t offset, BufferChain payload);
  // Handles every response but a plain success.
  Task<Result<WriteResponse>> resolve_outcome(Result<WriteResponse> response);
  Task<Result<WriteResponse>> resolve_possible_retry(WriteResponse response);
  Task<Result<void>> confirm_retry(const ObjectFields& object, bool corrects_date);
  Task<Result<WriteResponse>> close_object(WriteResponse retry);
  std::unexpected<Error> make_offset_error(ErrorCode code, const ObjectFields& object, std::string_view reason) const;
  Task<Result<BufferChain>> read_body(size_t length);
  void set_transfer_time(WriteRequest& write) const;

  const ReadServices& services_;
  PieceWriter& pieces_;
  StagedBodies& bodies_;
  BucketClient client_;
  const std::string& key_;
  WriteRequest& write_;  // The last request.
  BodySource& body_;
  // Of the body's transfer, which may have begun at a proxy.
  const TimePoint start_time_ = services_.runtime.get_time() - (write_.is_append ? write_.transfer_ms * 1ms : 0ms);
  bool is_body_finished_ = false;
  uint64_t max_direct_offset_ = 0;  // Pieces that end by this offset are first offered to `pieces_`.
};

}  // namespace zonestore
