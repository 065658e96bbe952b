#pragma once

#include "gateway/chunk_reader.h"

namespace zonestore {

// Sends one request body to the owner of its key. A body that fits in one request takes one round trip. A larger one
// is staged piece by piece, and a last request makes it visible.
class ObjectWriter {
 public:
  ObjectWriter(ReadServices services, BucketClient client, std::string key, pb::WriteOperation write, BodySource& body);

  // See ObjectService::write_object().
  Task<Result<pb::ObjectInfo>> write_object();

 private:
  Task<Result<pb::ObjectInfo>> write_large_body();
  Task<Result<pb::ObjectInfo>> write_staged_body(pb::StreamId upload);
  Task<Result<pb::RangeResponse>> send_piece(pb::RangeRequest& request, const BufferChain& payload);
  Task<Result<pb::ObjectInfo>> commit_body(size_t last_size);
  Task<Result<pb::ObjectInfo>> resolve_possible_retry(pb::ObjectInfo object);
  Task<Result<pb::ObjectInfo>> close_object(pb::ObjectInfo object);
  std::unexpected<Error> make_offset_error(ErrorCode code, const pb::ObjectInfo& object, std::string_view reason) const;
  Task<Result<BufferChain>> read_body(size_t length);

  ReadServices services_;
  BucketClient client_;
  std::string key_;
  pb::RangeRequest commit_request_;
  BodySource& body_;
  BufferChain last_payload_;
  bool is_body_finished_ = false;
};

}  // namespace zonestore
