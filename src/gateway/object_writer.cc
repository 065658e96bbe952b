#include "gateway/object_writer.h"

#include "base/probe.h"
#include "format/record_limits.h"
#include "gateway/chunk_checksums.h"
#include "protocol/checksum.h"
#include "protocol/etag.h"
#include "protocol/range_methods.h"
#include "range/replay_guard.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxStagingRequestCount = 4;
constexpr Duration kPieceTimeout = 10s;
constexpr Duration kPieceRetryDelay = 20ms;

// Staging changes nothing that a client can see, so its failures have a known outcome.
std::unexpected<Error> make_staging_error(const Error& error) {
  if (!error.is_outcome_unknown()) return std::unexpected(error);
  return make_error(ErrorCode::kUnavailable, "cannot stage the request body: {}", error.message);
}

}  // namespace

ObjectWriter::ObjectWriter(ReadServices services, BucketClient client, std::string key, pb::WriteOperation write,
                           BodySource& body)
    : services_(services), client_(std::move(client)), key_(std::move(key)), body_(body) {
  *commit_request_.mutable_write() = std::move(write);
}

Task<Result<pb::ObjectInfo>> ObjectWriter::write_object() {
  return body_.get_size() > kMaxUnadmittedBodySize ? write_large_body() : commit_body(body_.get_size());
}

Task<Result<pb::ObjectInfo>> ObjectWriter::write_large_body() {
  ZS_CO_TRY(co_await client_.admit_body(key_));
  if (body_.get_size() <= kMaxRequestPayloadSize) co_return co_await commit_body(body_.get_size());

  pb::RangeRequest request;
  *request.mutable_begin_body() = commit_request_.write().target();
  const Result<pb::RangeResponse> begun = co_await client_.send_request(key_, request);
  if (!begun) co_return make_staging_error(begun.error());
  if (begun->is_possible_retry()) co_return co_await resolve_possible_retry(begun->object());
  Result<pb::ObjectInfo> object = co_await write_staged_body(begun->upload().id());
  // If the range is unavailable, the staged body expires instead.
  if (!object && !object.error().is_outcome_unknown() && object.error().code != ErrorCode::kUnavailable) {
    *request.mutable_abort_upload() = begun->upload();
    co_await client_.send_request(key_, request);
  }
  co_return object;
}

Task<Result<pb::ObjectInfo>> ObjectWriter::write_staged_body(pb::StreamId upload) {
  Result<void> staging_result;
  Semaphore request_slots(kMaxStagingRequestCount);
  const auto stage_piece = [&](uint64_t offset, BufferChain payload, Semaphore::Permit) -> Task<> {
    pb::RangeRequest request;
    *request.mutable_stage_body()->mutable_upload() = upload;
    request.mutable_stage_body()->set_offset(offset);
    add_chunk_checksums(payload, *request.mutable_stage_body());
    const Result<pb::RangeResponse> response = co_await send_piece(request, payload);
    if (!response && staging_result) staging_result = make_staging_error(response.error());
  };

  TaskScope scope;
  uint64_t offset = 0;
  for (; body_.get_size() - offset > kMaxRequestPayloadSize; offset += kMaxRequestPayloadSize) {
    Semaphore::Permit slot = co_await request_slots.acquire();
    ZS_CO_TRY(staging_result);
    ZS_CO_ASSIGN(BufferChain payload, co_await body_.read_bytes(kMaxRequestPayloadSize));
    scope.spawn(stage_piece(offset, std::move(payload), std::move(slot)));
  }
  co_await scope.join_tasks();
  ZS_CO_TRY(staging_result);

  pb::BodyChunks& last_piece = *commit_request_.mutable_write()->mutable_body();
  *last_piece.mutable_upload() = upload;
  last_piece.set_offset(offset);
  co_return co_await commit_body(body_.get_size() - offset);
}

// Repeats a refused piece of a staged body, because the client could only repeat the whole body.
Task<Result<pb::RangeResponse>> ObjectWriter::send_piece(pb::RangeRequest& request, const BufferChain& payload) {
  Runtime& runtime = services_.runtime;
  const TimePoint deadline = runtime.get_time() + kPieceTimeout;
  while (true) {
    Result<pb::RangeResponse> response = co_await client_.send_request(key_, request, payload);
    // Staging a piece twice stores the same bytes at the same offsets, so the upload can survive a failover.
    const bool is_repeatable = has_error(response, ErrorCode::kOverloaded) ||
                               has_error(response, ErrorCode::kUnavailable) ||
                               (!response && response.error().is_outcome_unknown() && request.has_stage_body());
    if (!is_repeatable || runtime.get_time() >= deadline) co_return response;
    ZS_PROBE("write.piece_repeated");
    co_await runtime.sleep_for(kPieceRetryDelay);
  }
}

Task<Result<pb::ObjectInfo>> ObjectWriter::commit_body(size_t last_size) {
  if (last_size > 0) {
    ZS_CO_ASSIGN(last_payload_, co_await body_.read_bytes(last_size));
  }
  ZS_CO_ASSIGN(BodyDigests && digests, co_await body_.finish_body());
  is_body_finished_ = true;
  pb::WriteOperation& write = *commit_request_.mutable_write();
  if (!digests.md5.empty()) write.set_md5(std::move(digests.md5));
  *write.mutable_checksum() = std::move(digests.checksum);
  if (write.checksum().algorithm() == pb::CHECKSUM_CRC32C && !write.body().has_upload() && last_size > 0 &&
      last_size <= kMaxRecordPayloadSize) {
    write.mutable_body()->add_crc32cs(static_cast<uint32_t>(get_crc_value(write.checksum())));
  } else {
    add_chunk_checksums(last_payload_, *write.mutable_body());
  }
  ZS_CO_ASSIGN(pb::RangeResponse && response,
               co_await (write.body().has_upload() ? send_piece(commit_request_, last_payload_)
                                                   : client_.send_request(key_, commit_request_, last_payload_)));
  if (response.is_possible_replay()) {
    co_await services_.runtime.sleep_for(kReplayRefusalDelay);
    co_return make_error(ErrorCode::kObjectChanged,
                         "the request may be a delayed copy of the deleted object's first append; sign it again");
  }
  if (!response.is_possible_retry()) co_return std::move(*response.mutable_object());
  if (!write.body().has_upload()) co_return co_await resolve_possible_retry(response.object());
  // The staged bytes are no longer available for comparison. The client's retry gets the definite answer.
  co_return make_error(ErrorCode::kObjectChanged, "another append committed while the request body was being received");
}

// Compares the body with the bytes that `object` has at the append's offset.
Task<Result<pb::ObjectInfo>> ObjectWriter::resolve_possible_retry(pb::ObjectInfo object) {
  if (body_.get_size() == 0) co_return make_offset_error(ErrorCode::kOffsetOverlap, object, "the body is empty");
  pb::ReadOperation read;
  read.set_version(object.version());
  read.set_start_offset(commit_request_.write().target().append_offset());
  const uint64_t end_offset = read.start_offset() + body_.get_size();
  read.set_end_offset(std::min(end_offset, object.size()));
  ZS_CO_ASSIGN(const auto reader, co_await ChunkReader::open_object(services_, client_, key_, read));

  bool is_equal = true;
  for (uint64_t offset = read.start_offset(); offset < end_offset;) {
    BufferChain stored;
    if (is_equal) {
      ZS_CO_ASSIGN(stored, co_await reader->read_next());
    }
    const size_t length = stored.empty() ? std::min(end_offset - offset, kMaxRequestPayloadSize) : stored.size();
    ZS_CO_ASSIGN(const BufferChain received, co_await read_body(length));
    if (!stored.empty()) is_equal = stored.flatten().view() == received.flatten().view();
    offset += length;
  }
  if (!is_body_finished_) ZS_CO_TRY(co_await body_.finish_body());

  if (!is_equal)
    co_return make_offset_error(ErrorCode::kOffsetConflict, object, "the stored bytes differ from the body");
  if (end_offset > object.size())
    co_return make_offset_error(ErrorCode::kOffsetOverlap, object, "the stored bytes are a prefix of the body");
  ZS_PROBE("write.retry_recognized");
  if (end_offset < object.size()) {
    object.set_size(end_offset);
    object.set_is_appended(true);
    object.set_is_final(false);
    object.clear_checksum();
  } else if (commit_request_.write().is_final() && !object.is_final()) {
    co_return co_await close_object(std::move(object));
  }
  co_return object;
}

// Completes a final append whose bytes an earlier append, which was not final, has stored.
Task<Result<pb::ObjectInfo>> ObjectWriter::close_object(pb::ObjectInfo object) {
  pb::RangeRequest request;
  pb::WriteOperation& write = *request.mutable_write();
  write.set_is_final(true);
  write.mutable_target()->set_append_offset(object.size());
  write.mutable_target()->mutable_conditions()->add_if_match(format_etag(object));
  const Result<pb::RangeResponse> response = co_await client_.send_request(key_, request);
  if (response ? response->is_possible_retry() || response->object().version() != object.version()
               : has_error(response, ErrorCode::kPreconditionFailed) || has_error(response, ErrorCode::kNoSuchKey)) {
    co_return make_error(ErrorCode::kObjectChanged, "the object changed while the request body was being compared");
  }
  if (!response) co_return std::unexpected(response.error());
  co_return response->object();
}

std::unexpected<Error> ObjectWriter::make_offset_error(ErrorCode code, const pb::ObjectInfo& object,
                                                       std::string_view reason) const {
  auto error = make_error(code, "offset={} is below the object's size={}, and {}",
                          commit_request_.write().target().append_offset(), object.size(), reason);
  error.error().detail = object.size();
  return error;
}

Task<Result<BufferChain>> ObjectWriter::read_body(size_t length) {
  if (is_body_finished_) co_return last_payload_.take_prefix(length);
  co_return co_await body_.read_bytes(length);
}

}  // namespace zonestore
