#pragma once

#include "s3/body/checksum.h"
#include "s3/form/form_policy.h"
#include "s3/s3_request.h"

namespace zonestore {

// Reads the fields that precede the file, and passes them to S3Request::set_form().
Task<Result<void>> read_form_fields(S3Request& request);

// Streams the file of an authenticated form, and verifies its size and digests. Fields after the file are ignored.
// A form does not declare the file's size, so this reads ahead as BodySource requires.
class FormBody final : public BodySource {
 public:
  FormBody(S3Request& request, FileSizeLimits limits) : request_(request), limits_(limits) {}

  // Validates the digest fields and reserves memory. It must succeed before any other call.
  Task<Result<void>> open_body();

  uint64_t get_size() const override { return size_; }
  ReadyOrTask<Result<BufferChain>> read_bytes(size_t length) override;
  ReadyOrTask<Result<BodyDigests>> finish_body() override;

 private:
  Task<Result<void>> read_ahead();

  S3Request& request_;
  const FileSizeLimits limits_;
  std::string pending_ = request_.get_form().unparsed_text;  // The received bytes from the file's `offset_` on.
  uint64_t offset_ = 0;
  uint64_t size_ = 0;  // No delimiter starts before this offset.
  BodyHasher hasher_;
  BodyDigests sent_digests_;
};

}  // namespace zonestore
