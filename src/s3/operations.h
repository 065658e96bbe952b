#pragma once

#include <cstdint>
#include <string_view>

#include "s3/s3_request.h"

namespace zonestore {

// What a request addresses, and so what scoped credentials must cover.
enum class Resource : uint8_t {
  kService,
  kBucket,   // The bucket's name alone is checked.
  kListing,  // The `prefix` parameter is checked too.
  kObject,
  kForm,  // The URL names a bucket. The key and the signature are form fields.
  kSts,   // The service, with STS's signature and errors.
};

struct Operation {
  std::string_view name;
  std::string_view method;
  Resource resource;
  std::string_view subresource;      // The query parameter that selects the operation, if any.
  std::string_view selector_header;  // The header that selects it, if any.
  uint32_t actions;                  // Scoped credentials need one of these; with 0, an access key is required.
  Task<Result<void>> (*handler)(S3Request&);
  WriteSource write_source = WriteSource::kClientBody;
};

// Errors: MethodNotAllowed, NotImplemented.
Result<const Operation*> find_operation(const S3Request& request);
// Errors: AccessDenied.
Result<void> authorize_operation(const S3Request& request, const Operation& operation);
// Refuses a bucket name, header or parameter that `operation` would otherwise ignore or misread.
Result<void> validate_request(const S3Request& request, const Operation& operation);

}  // namespace zonestore
