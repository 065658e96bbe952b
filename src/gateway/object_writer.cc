#include "gateway/object_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "gateway/body_copier.h"
#include "gateway/chunk_checksums.h"
#include "policy/etag.h"
#include "protocol/range_methods.h"
#include "range/replay_guard.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxStagingRequestCount = 4;
// For a shorter body, the offer of its pieces to the PieceWriter would only add latency.
constexpr uint64_t kMinDirectBodyBytes = uint64_t{4} << 20;
// Far below LifecycleConfig::staged_body_timeout. At the minimum rate of a sender, one piece takes over two hours.
constexpr Duration kBodyRefreshInterval = 30s;

// Staging changes nothing that a client can see, so its failures have a known outcome.
std::unexpected<Error> make_staging_error(const Error& error) {
  if (!error.is_outcome_unknown()) return std::unexpected(error);
  return make_error(ErrorCode::kUnavailable, "cannot stage the request body: {}", error.message);
}

}  // namespace

Task<Result<WriteResponse>> ObjectWriter::write_object(this ObjectWriter self) {
  WriteRequest& write = self.write_;
  Result<WriteResponse> response;
  bool has_committed = false;
  const absl::Cleanup remove_body = [&] {
    if (write.continues_body()) self.bodies_.remove_body(write, has_committed);
  };
  TaskScope refresh_scope;
  if (self.body_.get_size() > kMaxUnadmittedBodySize) response = co_await self.start_large_body(refresh_scope);
  const auto can_continue = [&] { return response && !response->is_possible_retry; };
  const auto store_value = [&](auto result, auto& destination) {
    if (result) {
      destination = *std::move(result);
    } else {
      response = std::unexpected(std::move(result).error());
    }
  };
  if (const uint64_t last_size = self.body_.get_size() - write.body_offset; can_continue() && last_size > 0)
    store_value(co_await self.body_.read_bytes(last_size), write.payload);
  if (can_continue()) store_value(co_await self.body_.finish_body(), write.digests);
  refresh_scope.cancel_tasks();
  if (can_continue()) {
    self.is_body_finished_ = true;
    add_chunk_checksums(write);
    if (write.multipart_id == 0) self.set_transfer_time(write);
    if (Result<void> status = co_await self.client_.try_send_write(self.key_, write, *response)) {
      self.client_.bind_to_bucket();
    } else if (has_error(status, ErrorCode::kBucketClosed)) {
      response = co_await self.client_.send_request(self.key_, write);
    } else {
      response = std::unexpected(std::move(status).error());
    }
  }
  has_committed = can_continue();
  if (!has_committed) response = co_await self.resolve_outcome(std::move(response));
  co_return response;
}

Task<Result<WriteResponse>> ObjectWriter::start_large_body(TaskScope& refresh_scope) {
  ZS_CO_TRY(co_await client_.request_grant(key_));
  if (body_.get_size() <= kMaxRequestPayloadSize) co_return {};

  WriteRequest request = write_;
  request.step = WriteStep::kBeginBody;
  request.body_offset = body_.get_size();
  const Result<WriteResponse> begun = co_await client_.send_request(key_, request);
  if (!begun) co_return make_staging_error(begun.error());
  if (begun->is_possible_retry) co_return begun;
  write_.upload = begun->upload;
  bodies_.add_body(write_, request, write_.upload);
  refresh_scope.spawn(refresh_staged_body());
  ObjectReader* const source = body_.get_stored_source();
  const bool copies_chunks = source != nullptr && client_.can_stage_copies() && BodyCopier::is_worthwhile(*source);
  // Only the log raises a staged body's size, which quotas count.
  if (!copies_chunks && client_.can_stage_pieces() && request.body_offset >= kMinDirectBodyBytes)
    max_direct_offset_ = request.body_offset;
  ZS_CO_TRY(co_await (copies_chunks ? stage_copy(*source) : stage_pieces()));
  co_return {};
}

// An empty piece tells the owner that the body is still being received. After a failure the next one follows.
Task<> ObjectWriter::refresh_staged_body() {
  WriteRequest request;
  request.step = WriteStep::kStageBody;
  request.upload = write_.upload;
  while (true) {
    co_await services_.runtime.sleep_for(kBodyRefreshInterval);
    co_await client_.send_request(key_, request);
  }
}

Task<Result<void>> ObjectWriter::stage_pieces() {
  Result<void> staging_result;
  Semaphore request_slots(kMaxStagingRequestCount);
  const auto stage_in_slot = [&](uint64_t offset, BufferChain payload, Semaphore::Permit) -> Task<> {
    if (Result<void> staged = co_await stage_piece(offset, std::move(payload)); staging_result)
      staging_result = std::move(staged);
  };

  TaskScope scope;
  uint64_t offset = 0;
  for (; body_.get_size() - offset > kMaxRequestPayloadSize; offset += kMaxRequestPayloadSize) {
    Semaphore::Permit slot = co_await request_slots.acquire();
    ZS_CO_TRY(staging_result);
    ZS_CO_ASSIGN(BufferChain payload, co_await body_.read_bytes(kMaxRequestPayloadSize));
    scope.spawn(stage_in_slot(offset, std::move(payload), std::move(slot)));
  }
  co_await scope.join_tasks();
  ZS_CO_TRY(staging_result);

  write_.body_offset = offset;
  co_return {};
}

Task<Result<void>> ObjectWriter::stage_copy(ObjectReader& source) {
  Result<void> skipped;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { skipped = co_await body_.skip_bytes(); });
  BodyCopier copier(source, client_, key_, write_.upload, std::bind_front(&ObjectWriter::stage_piece, this));
  ZS_CO_TRY(co_await copier.stage_body());
  co_await scope.join_tasks();
  write_.body_offset = body_.get_size();
  co_return skipped;
}

Task<Result<void>> ObjectWriter::stage_piece(uint64_t offset, BufferChain payload) {
  WriteRequest request;
  request.step = WriteStep::kStageBody;
  request.upload = write_.upload;
  request.body_offset = offset;
  request.payload = std::move(payload);
  add_chunk_checksums(request);
  if (offset + request.payload.size() <= max_direct_offset_ && !co_await pieces_.stage_chunks(client_, key_, request)) {
    ZS_PROBE("piece.logged_instead");
    max_direct_offset_ = 0;
  }
  if (request.payload.empty()) co_return {};
  const Result<WriteResponse> response = co_await client_.send_request(key_, request);
  if (!response) co_return make_staging_error(response.error());
  co_return {};
}

Task<Result<WriteResponse>> ObjectWriter::resolve_outcome(Result<WriteResponse> response) {
  if (response && !write_.continues_body()) response = co_await resolve_possible_retry(*response);
  if (response && write_.continues_body()) {
    // The staged bytes are no longer available for comparison. The client's retry gets the definite answer.
    response =
        make_error(ErrorCode::kObjectChanged, "another append committed while the request body was being received");
  }
  // The client's next attempt then finds the reservation released. If the range is unavailable, its answer does not
  // wait.
  if (write_.continues_body() && !response.error().is_outcome_unknown() &&
      !has_error(response, ErrorCode::kUnavailable))
    co_await bodies_.abort_body(write_);
  if (has_error(response, ErrorCode::kObjectChanged)) response.error().code = ErrorCode::kUnavailable;
  co_return response;
}

// Compares the body with the bytes that the response's object has at the append's offset.
Task<Result<WriteResponse>> ObjectWriter::resolve_possible_retry(WriteResponse response) {
  ObjectFields& object = response.object;
  if (body_.get_size() == 0) co_return make_offset_error(ErrorCode::kOffsetOverlap, object, "the body is empty");
  pb::ReadOperation read;
  read.set_version(object.version);
  read.set_start_offset(write_.append_offset);
  const uint64_t end_offset = read.start_offset() + body_.get_size();
  read.set_end_offset(std::min(end_offset, object.size));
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
  if (end_offset > object.size)
    co_return make_offset_error(ErrorCode::kOffsetOverlap, object, "the stored bytes are a prefix of the body");
  ZS_PROBE("write.retry_recognized");
  // An append that goes on to close the object dates it anyway, or is refused.
  const bool corrects_date =
      response.is_date_unconfirmed && end_offset == object.size && (!write_.is_final || object.is_final);
  ZS_CO_TRY(co_await confirm_retry(object, corrects_date));
  if (end_offset < object.size) {
    object.size = end_offset;
    object.is_appended = true;
    object.is_final = false;
    object.checksum = {};
  } else if (write_.is_final && !object.is_final) {
    co_return co_await close_object(response);
  }
  co_return response;
}

// It follows the comparison, because a refused append must have no effect. See is_retry_confirmation().
Task<Result<void>> ObjectWriter::confirm_retry(const ObjectFields& object, bool corrects_date) {
  const uint32_t signed_s = write_.append_offset == 0 ? write_.signed_s : 0;
  if (!corrects_date && raise_signing_time(object.append_stamp, signed_s) == object.append_stamp) co_return {};
  WriteRequest request;
  request.is_append = true;
  request.signed_s = signed_s;
  request.received_s = write_.received_s;
  pb::WriteConditions conditions;
  if (corrects_date) conditions.set_if_size(object.size);
  conditions.add_if_match("*");
  conditions.set_if_version(object.version);
  request.conditions = conditions.SerializeAsString();
  const Result<WriteResponse> response = co_await client_.send_request(key_, request);
  if (response && response->object.version == object.version) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "cannot record the signing time or the date of the retry: {}",
                       response ? "the object was replaced" : response.error().message);
}

// Completes a final append whose bytes an earlier append, which was not final, has stored.
Task<Result<WriteResponse>> ObjectWriter::close_object(WriteResponse retry) {
  const ObjectFields& object = retry.object;
  WriteRequest request;
  request.is_append = request.is_final = true;
  request.append_offset = object.size;
  request.signed_s = write_.signed_s;
  request.invocation_hash = write_.invocation_hash;
  set_transfer_time(request);
  pb::WriteConditions conditions;
  conditions.add_if_match(format_etag(object));
  request.conditions = conditions.SerializeAsString();
  const Result<WriteResponse> response = co_await client_.send_request(key_, request);
  if (response ? response->is_possible_retry || response->object.version != object.version
               : has_error(response, ErrorCode::kPreconditionFailed) || has_error(response, ErrorCode::kNoSuchKey)) {
    co_return make_error(ErrorCode::kObjectChanged, "the object changed while the request body was being compared");
  }
  if (!response) co_return std::unexpected(response.error());
  retry.object = response->object;
  co_return retry;
}

std::unexpected<Error> ObjectWriter::make_offset_error(ErrorCode code, const ObjectFields& object,
                                                       std::string_view reason) const {
  auto error =
      make_error(code, "offset={} is below the object's size={}, and {}", write_.append_offset, object.size, reason);
  error.error().detail = object.size;
  return error;
}

void ObjectWriter::set_transfer_time(WriteRequest& write) const {
  write.transfer_ms = static_cast<uint32_t>((services_.runtime.get_time() - start_time_) / 1ms);
}

Task<Result<BufferChain>> ObjectWriter::read_body(size_t length) {
  if (is_body_finished_) co_return write_.payload.take_prefix(length);
  co_return co_await body_.read_bytes(length);
}

}  // namespace zonestore
