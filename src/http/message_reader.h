#pragma once

#include <string>

#include "http/head_parser.h"
#include "runtime/steps.h"
#include "runtime/stream.h"

namespace zonestore {

// Reads the HTTP messages of one connection. Between messages it holds only the bytes of pipelined ones.
class MessageReader {
 public:
  struct Limits {
    size_t max_header_bytes = 0;
    // The waits for each `min_progress_bytes` of a body may total `stall_timeout`.
    Duration stall_timeout{};
    size_t min_progress_bytes = 1;
    // If set, a body awaits it after each kChunkFramingBytesPerStep.
    StepQueue* decoding_queue = nullptr;
  };

  MessageReader(EventLoop& loop, Stream& stream, Limits limits) : loop_(loop), stream_(stream), limits_(limits) {}

  bool has_input() const { return !input_.empty(); }
  // Takes the result of Stream::read_some(). The end of the stream is kConnectionLost. Requires: !has_input().
  Result<void> add_input(Result<Buffer> bytes);
  // Errors: kTooLarge, and those of parse_http_head() and add_input().
  ReadyOrTask<Result<HttpHead>> read_head(HttpMessageType type, TimePoint deadline);
  // See HttpBodyReader. Every call after an error returns that error.
  ReadyOrTask<Result<BufferChain>> read_body();

  // Declares that the message has no body, whatever its head says: it is the response to a HEAD request.
  void omit_body() { state_ = State::kComplete; }
  bool is_body_complete() const { return state_ == State::kComplete; }
  // Whether the rest of the body is known to be readable and at most `max_bytes` long.
  bool is_remainder_within(uint64_t max_bytes) const;

 private:
  enum class State : uint8_t { kComplete, kFixedLength, kUntilClose, kChunkSize, kChunkData, kChunkEnd, kTrailer };

  // Returns an empty buffer if more input is needed.
  Result<Buffer> take_head_bytes();
  Task<Result<HttpHead>> wait_for_head(HttpMessageType type, TimePoint deadline);
  Result<HttpHead> start_message(HttpMessageType type, Buffer head_bytes);
  Task<Result<BufferChain>> wait_for_body();
  // Returns a copy of the input up to and including `delimiter`, or an empty buffer if more input is needed.
  Result<Buffer> take_through(std::string_view delimiter, size_t max_bytes);
  void start_body(HttpMessageType type, const HttpHead& head);
  bool is_step_complete() const {
    return limits_.decoding_queue != nullptr && step_framing_bytes_ >= kChunkFramingBytesPerStep;
  }
  Result<void> decode_input(BufferChain& body);
  Result<void> decode_chunk_line(std::string_view line);
  // Returns whether that has restarted the stall timeout.
  bool add_progress(size_t byte_count);
  Result<void> add_body_input(Result<Buffer> bytes, Duration wait_time);

  EventLoop& loop_;
  Stream& stream_;
  const Limits limits_;
  Buffer input_;
  std::string partial_text_;
  size_t empty_line_bytes_ = 0;  // Before the next head.
  State state_ = State::kComplete;
  uint64_t remaining_bytes_ = 0;  // Of the body, the chunk or the trailer's size limit.
  size_t step_framing_bytes_ = 0;
  Result<void> body_status_;
  bool is_read_unfinished_ = false;  // Stays set if the caller cancels a read, as it does to evict a slow sender.
  Duration stall_time_{};
  size_t progress_bytes_ = 0;
};

}  // namespace zonestore
