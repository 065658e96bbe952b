#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "http/byte_scan.h"
#include "runtime/ready_or_task.h"

namespace zonestore {

// The lines between a body's chunks cost far more per byte than its data. Decoding this many takes about 100 us.
inline constexpr size_t kChunkFramingBytesPerStep = 4096;

// Whether a response with `status` can have a body (RFC 9112, section 6.3).
constexpr bool can_have_body(int status) { return status >= 200 && status != 204 && status != 304; }

struct HttpHeader {
  std::string_view name;   // In lower case.
  std::string_view value;  // Without surrounding whitespace.
};

// The start line and headers of a received message. The views point into `storage`, so a copy stays valid.
struct HttpHead {
  // Returns the first value of the header `lowercase_name`.
  std::optional<std::string_view> find_header(std::string_view lowercase_name) const;

  std::string_view method;                 // Requests only.
  std::string_view target;                 // Requests only: the path and query as sent, not percent-decoded.
  int status = 0;                          // Responses only.
  std::vector<HttpHeader> headers;         // In the order of arrival, repeated names included.
  std::optional<uint64_t> content_length;  // Absent without a Content-Length header.
  bool is_chunked = false;
  bool is_http_1_0 = false;
  bool keep_alive = true;
  Buffer storage;
};

// The headers of a message to be sent. The connection adds Content-Length, Transfer-Encoding and Connection, and a
// server adds Date. Control characters in a value become spaces, and bytes not allowed in a name become '-', so no
// input can start another header.
class HttpHeaders {
 public:
  HttpHeaders& add_header(std::string_view name, std::string_view value);
  HttpHeaders& add_header(std::string_view name, uint64_t value);
  // Checks nothing, so no argument may come from a client.
  template <typename... Parts>
  [[gnu::always_inline]] void add_trusted_header(std::string_view name, const Parts&... value_parts) {
    if (text_.empty()) text_.reserve(kInitialCapacity);
    append_text(text_, name, ": ", value_parts..., "\r\n");
  }

  // One "name: value\r\n" line per header.
  std::string_view get_text() const { return text_; }
  bool has_host() const { return has_host_; }

 private:
  static constexpr size_t kInitialCapacity = 511;

  std::string text_;
  bool has_host_ = false;
};

// The body of a received message, with the chunked transfer coding removed.
class HttpBodyReader {
 public:
  virtual ~HttpBodyReader() = default;

  // Returns the next bytes, or an empty chain at the end of the body.
  // Errors: kIncompleteBody (the peer closed), kInvalidArgument (malformed chunk), kTimeout, kConnectionLost.
  virtual ReadyOrTask<Result<BufferChain>> read_body() = 0;

  // Returns the rest of the body, or kTooLarge if it exceeds `max_bytes`.
  Task<Result<BufferChain>> read_full_body(size_t max_bytes);
};

}  // namespace zonestore
