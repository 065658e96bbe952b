#include "http/message_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <limits>

namespace zonestore {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kHeadEnd = "\r\n\r\n";
// Shorter chunks are copied, so that a short body with long chunk extensions does not pin the input.
constexpr size_t kMinChunkSliceBytes = 4096;

}  // namespace

Result<void> MessageReader::add_input(Result<Buffer> bytes) {
  ZS_ASSIGN(input_, std::move(bytes));
  if (input_.empty()) return make_error(ErrorCode::kConnectionLost, "peer closed the connection");
  return {};
}

ReadyOrTask<Result<HttpHead>> MessageReader::read_head(HttpMessageType type, TimePoint deadline) {
  ZS_ASSIGN(Buffer bytes, take_head_bytes());
  if (bytes.empty()) return wait_for_head(type, deadline);
  return start_message(type, std::move(bytes));
}

Task<Result<HttpHead>> MessageReader::wait_for_head(HttpMessageType type, TimePoint deadline) {
  while (true) {
    ZS_CO_TRY(add_input(co_await stream_.read_some(deadline)));
    ZS_CO_ASSIGN(Buffer bytes, take_head_bytes());
    if (!bytes.empty()) co_return start_message(type, std::move(bytes));
  }
}

Result<Buffer> MessageReader::take_head_bytes() {
  // RFC 9112, section 2.2: empty lines may precede a request.
  if (partial_text_.empty()) {
    const size_t size = std::min(input_.size(), input_.view().find_first_not_of(kLineEnd));
    input_.remove_prefix(size);
    empty_line_bytes_ += size;
    if (empty_line_bytes_ > limits_.max_header_bytes) {
      return make_error(ErrorCode::kTooLarge, "empty lines exceed max_header_bytes={}", limits_.max_header_bytes);
    }
  }
  ZS_ASSIGN(Buffer bytes, take_through(kHeadEnd, limits_.max_header_bytes));
  const std::string_view text = bytes.empty() ? partial_text_ : bytes.view();
  if (!text.empty() && (!absl::ascii_isalpha(text.front()) || text.ends_with("\n\n"))) {
    return make_error(ErrorCode::kInvalidArgument, "input is not plain HTTP with CRLF line endings");
  }
  return bytes;
}

Result<HttpHead> MessageReader::start_message(HttpMessageType type, Buffer head_bytes) {
  empty_line_bytes_ = 0;
  Result<HttpHead> head = parse_http_head(type, std::move(head_bytes));
  if (head) start_body(type, *head);
  return head;
}

Result<Buffer> MessageReader::take_through(std::string_view delimiter, size_t max_bytes) {
  const size_t previous_size = partial_text_.size();
  std::string_view text = input_.view().substr(0, max_bytes - previous_size);
  if (previous_size > 0) text = partial_text_.append(text);
  const size_t index = find_substring(text, delimiter, previous_size - std::min(previous_size, delimiter.size()));
  if (index == std::string_view::npos) {
    if (text.size() == max_bytes) {
      return make_error(ErrorCode::kTooLarge, "HTTP headers exceed max_header_bytes={}", limits_.max_header_bytes);
    }
    if (previous_size == 0) partial_text_ = text;
    input_ = {};
    return Buffer();
  }
  Buffer bytes = Buffer::copy_from(text.substr(0, index + delimiter.size()));
  input_.remove_prefix(bytes.size() - previous_size);
  if (previous_size > 0) std::string().swap(partial_text_);
  return bytes;
}

void MessageReader::start_body(HttpMessageType type, const HttpHead& head) {
  stall_time_ = {};
  step_framing_bytes_ = 0;
  state_ = State::kComplete;
  if (type == HttpMessageType::kResponse && !can_have_body(head.status)) return;
  if (head.is_chunked) {
    state_ = State::kChunkSize;
  } else if (head.content_length) {
    remaining_bytes_ = *head.content_length;
    if (remaining_bytes_ > 0) state_ = State::kFixedLength;
  } else if (type == HttpMessageType::kResponse) {
    remaining_bytes_ = std::numeric_limits<uint64_t>::max();
    state_ = State::kUntilClose;
  }
}

bool MessageReader::is_remainder_within(uint64_t max_bytes) const {
  return is_body_complete() ||
         (body_status_ && !is_read_unfinished_ && state_ == State::kFixedLength && remaining_bytes_ <= max_bytes);
}

ReadyOrTask<Result<BufferChain>> MessageReader::read_body() {
  BufferChain body;
  if (body_status_) body_status_ = decode_input(body);
  ZS_TRY(body_status_);
  if (body.empty() && !is_body_complete()) return wait_for_body();
  return body;
}

Task<Result<BufferChain>> MessageReader::wait_for_body() {
  BufferChain body;
  while (body_status_ && body.empty() && !is_body_complete()) {
    if (is_step_complete()) {
      co_await limits_.decoding_queue->wait_for_step();
      step_framing_bytes_ = 0;
    } else {
      const TimePoint start_time = loop_.get_time();
      const size_t start_record_bytes = stream_.get_incomplete_record_bytes();
      is_read_unfinished_ = true;
      Result<Buffer> bytes = co_await stream_.read_some(start_time + limits_.stall_timeout - stall_time_);
      is_read_unfinished_ = false;
      // A TLS record can be larger than min_progress_bytes.
      if (has_error(bytes, ErrorCode::kTimeout) &&
          add_progress(stream_.get_incomplete_record_bytes() - start_record_bytes)) {
        continue;
      }
      body_status_ = add_body_input(std::move(bytes), loop_.get_time() - start_time);
    }
    if (body_status_) body_status_ = decode_input(body);
  }
  ZS_CO_TRY(body_status_);
  co_return body;
}

bool MessageReader::add_progress(size_t byte_count) {
  progress_bytes_ += byte_count;
  if (progress_bytes_ < limits_.min_progress_bytes) return false;
  stall_time_ = {};
  progress_bytes_ = 0;
  return true;
}

Result<void> MessageReader::add_body_input(Result<Buffer> bytes, Duration wait_time) {
  ZS_ASSIGN(input_, std::move(bytes));
  stall_time_ += wait_time;
  add_progress(input_.size());
  if (!input_.empty()) return {};
  if (state_ != State::kUntilClose) {
    return make_error(ErrorCode::kIncompleteBody, "peer closed the connection before the end of the body");
  }
  state_ = State::kComplete;
  return {};
}

Result<void> MessageReader::decode_input(BufferChain& body) {
  while (!input_.empty() && !is_body_complete() && !is_step_complete()) {
    if (state_ == State::kFixedLength || state_ == State::kUntilClose || state_ == State::kChunkData) {
      const size_t size = std::min<uint64_t>(input_.size(), remaining_bytes_);
      Buffer bytes = input_.take_prefix(size);
      if (state_ == State::kChunkData && size < kMinChunkSliceBytes) bytes = Buffer::copy_from(bytes.view());
      body.append(std::move(bytes));
      remaining_bytes_ -= size;
      if (remaining_bytes_ == 0) state_ = state_ == State::kChunkData ? State::kChunkEnd : State::kComplete;
    } else {
      const size_t max_bytes = state_ == State::kTrailer ? remaining_bytes_ : limits_.max_header_bytes;
      ZS_ASSIGN(const Buffer line, take_through(kLineEnd, max_bytes));
      step_framing_bytes_ += line.size();
      if (!line.empty()) ZS_TRY(decode_chunk_line(line.view().substr(0, line.size() - kLineEnd.size())));
    }
  }
  return {};
}

// Chunk extensions and trailer fields are discarded.
Result<void> MessageReader::decode_chunk_line(std::string_view line) {
  bool is_valid = line.find_first_of(kLineEnd) == std::string_view::npos;
  if (state_ == State::kTrailer) {
    remaining_bytes_ -= line.size() + kLineEnd.size();
    if (line.empty()) state_ = State::kComplete;
  } else if (state_ == State::kChunkEnd) {
    is_valid = line.empty();
    state_ = State::kChunkSize;
  } else {
    const auto [end, error] = std::from_chars(line.begin(), line.end(), remaining_bytes_, 16);
    const size_t next_index = line.find_first_not_of(" \t", end - line.begin());
    is_valid = is_valid && error == std::errc() && (next_index == std::string_view::npos || line[next_index] == ';');
    state_ = remaining_bytes_ == 0 ? State::kTrailer : State::kChunkData;
    if (state_ == State::kTrailer) remaining_bytes_ = limits_.max_header_bytes;
  }
  if (!is_valid) return make_error(ErrorCode::kInvalidArgument, "malformed chunked transfer coding");
  return {};
}

}  // namespace zonestore
