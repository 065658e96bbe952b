#pragma once

#include "gateway/chunk_reader.h"

namespace zonestore {

// Sends one request body to the owner of its key. A body that fits in one request takes one round trip. A larger one
// is staged piece by piece, and a last request makes it visible.
class ObjectWriter {
 public:
  ObjectWriter(const ReadServices& services, BucketClient client, const std::string& key, WriteRequest& write,
               BodySource& body)
      : services_(services), client_(std::move(client)), key_(key), write_(write), body_(body) {}

  // See ObjectService::write_object().
  Task<Result<WriteResponse>> write_object();

 private:
  Task<Result<WriteResponse>> write_large_body();
  Task<Result<WriteResponse>> write_staged_body(StreamId upload);
  Task<Result<WriteResponse>> send_piece(WriteRequest& request);
  Task<Result<WriteResponse>> commit_body(size_t last_size);
  Task<Result<WriteResponse>> resolve_possible_retry(WriteResponse response);
  Task<Result<WriteResponse>> close_object(WriteResponse retry);
  std::unexpected<Error> make_offset_error(ErrorCode code, const ObjectFields& object, std::string_view reason) const;
  Task<Result<BufferChain>> read_body(size_t length);

  const ReadServices& services_;
  BucketClient client_;
  const std::string& key_;
  WriteRequest& write_;  // The last request.
  BodySource& body_;
  bool is_body_finished_ = false;
};

}  // namespace zonestore
