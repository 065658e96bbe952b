#pragma once

#include <optional>

#include "bench/client/request_builder.h"

namespace zonestore::bench {

struct Response : HistoryEvent {
  std::optional<size_t> owner_index;
  int64_t first_byte_us = 0;
  int64_t last_progress_us = 0;  // The start of the request, or the latest arrival of object bytes.
};

// Reads one HTTP response to `request` into `response`, and verifies the object bytes as they arrive.
class ResponseReader {
 public:
  ResponseReader(const Runtime& runtime, const ContentPool& pool, const Request& request, Response& response)
      : runtime_(runtime), pool_(pool), request_(request), response_(response) {}

  // An error means that the request is to be retried. For a retryable HTTP status, Error::detail is that status.
  Task<Result<void>> read_response(const HttpHead* head, HttpBodyReader* body);

 private:
  Task<Result<void>> verify_stream(const HttpHead* head, HttpBodyReader* body);
  void parse_success(const HttpHead& head, std::string_view body);
  void parse_listing(std::string_view body);
  uint64_t parse_number(std::string_view text);

  const Runtime& runtime_;
  const ContentPool& pool_;
  const Request& request_;
  Response& response_;
};

}  // namespace zonestore::bench
