// The requests to the owner of a key. Writes have a fixed layout; range.proto has the others.
#pragma once

#include <chrono>
#include <span>
#include <string>

#include "base/buffer.h"
#include "protocol/object_fields.h"
#include "protocol/range.pb.h"
#include "protocol/request_origin.h"

namespace zonestore {

inline constexpr size_t kMaxChunksPerRequest = 12;
// Of the date that a mutation carries, and so the amount by which a write may be dated early.
inline constexpr std::chrono::seconds kDateResolution{1};

struct BodyDigests {
  Md5Digest md5;  // Required, except for an append.
  Checksum checksum;
};

enum class WriteStep : uint8_t {
  kCommit,     // Makes the body visible. The payload is all of it, or its last piece.
  kBeginBody,  // Creates the upload in which a large body is staged.
  kStageBody,
};

// A write is a PUT unless `is_append` or `multipart_id` is set.
struct WriteFields {
  // Whether the payload adds to a body that an earlier request began.
  bool continues_body() const { return upload.version != 0; }
  std::span<const uint32_t> get_chunk_crc32cs() const { return {chunk_crc32cs.data(), chunk_count}; }

  uint64_t bucket_generation = 0;
  uint64_t append_offset = 0;
  uint64_t multipart_id = 0;
  uint64_t invocation_hash = 0;  // Of an append: identifies its SDK call, or 0. Only cluster version 1 uses it.
  StreamId upload;
  // Of the payload. The bytes before it are staged in `upload`. With kBeginBody, it is the size of the whole body.
  uint64_t body_offset = 0;
  union {
    uint32_t part_number = 0;
    uint32_t transfer_ms;  // Unless the write is a part: how long the gateway took to receive its body.
  };
  uint32_t signed_s = 0;  // Of an append: the Unix time of its signature, or 0.
  WriteStep step = WriteStep::kCommit;
  bool is_append = false;
  bool is_final = false;
  bool is_self_copy = false;         // The body was read from the same key. If that object is final, so is the copy.
  bool forbids_recreation = false;   // kPermissionDenied if an appended object with this key was deleted within a day.
  uint8_t chunk_count = 0;           // Chunks have kMaxRecordPayloadSize bytes; the last may be shorter.
  bool includes_source_end = false;  // The body is a part, and was read up to the end of its source.
  bool is_moved = false;             // The body is a part, and a move will delete its source.
  uint32_t received_s = 0;  // The Unix time at the gateway that has the client, or 0. The write is dated no earlier.
  BodyDigests digests;
  std::array<uint32_t, kMaxChunksPerRequest> chunk_crc32cs{};
};

struct WriteRequest : WriteFields {
  std::string key;         // An index key.
  std::string attributes;  // A serialized pb::ObjectAttributes.
  std::string conditions;  // A serialized pb::WriteConditions.
  BufferChain payload;
};

struct WriteResponse {
  ObjectFields object;
  StreamId upload;  // After kBeginBody.
  // The append's offset is below the size of `object`, and nothing was written. The caller compares the bytes.
  bool is_possible_retry = false;
  bool is_possible_replay = false;    // Stands for kPossiblyLate in the reply to kExecuteRequest.
  bool lacks_requested_hold = false;  // The append has changed nothing, so it has not set its legal hold either.
  bool is_date_unconfirmed = false;   // See ClockCheck.
  std::array<char, 4> reserved{};
};

// Refers to a request of either kind, and to the response that its success fills in.
struct RangeCall {
  RangeCall(const WriteRequest& sent, WriteResponse& answer) : write(&sent), write_response(&answer) {}
  RangeCall(const pb::RangeRequest& sent, pb::RangeResponse& answer) : request(&sent), response(&answer) {}

  const std::string& get_key() const { return write != nullptr ? write->key : request->key(); }
  uint64_t get_bucket_generation() const {
    return write != nullptr ? write->bucket_generation : request->bucket_generation();
  }
  size_t get_payload_size() const { return write != nullptr ? write->payload.size() : 0; }
  uint32_t get_received_s() const { return write != nullptr ? write->received_s : request->received_s(); }
  bool is_date_unconfirmed() const {
    return write != nullptr ? write_response->is_date_unconfirmed : response->is_date_unconfirmed();
  }
  void report_unconfirmed_date() const {
    if (write != nullptr) {
      write_response->is_date_unconfirmed = true;
    } else {
      response->set_is_date_unconfirmed(true);
    }
  }
  bool is_query() const {
    return request != nullptr && (request->has_read() || request->has_list() || request->has_list_parts_of_upload() ||
                                  request->has_list_parts_of_version());
  }
  // 0 means that the call has not looked up the key, like the abort of a refused body, and keeps the earlier value.
  void report_generation(uint64_t value) const {
    if (generation != nullptr && value != 0) *generation = value;
  }

  // One pair is null.
  const WriteRequest* write = nullptr;
  WriteResponse* write_response = nullptr;
  const pb::RangeRequest* request = nullptr;
  pb::RangeResponse* response = nullptr;
  RequestOrigin origin;
  uint64_t* generation = nullptr;  // If not null, it receives that of the key after the call, also if the call fails.
};

}  // namespace zonestore
