#pragma once

#include <algorithm>

#include "http/message_reader.h"
#include "http/server.h"

namespace zonestore {

// The state that the connections of one HttpServer share.
struct HttpServerContext {
  // Returns the status line and the Date header, which are formatted only if they differ from the previous ones.
  const std::string& get_head_start(int status);

  EventLoop& loop;
  HttpServerOptions options;
  BacklogProbe backlog_probe{loop, options.backlog_limits};
  bool is_draining = false;
  int64_t date_unix_seconds = -1;
  std::string date;
  int head_start_status = 0;
  std::string head_start;
  std::string response_head;
};

// The state that the exchanges of one connection share.
struct HttpConnectionState {
  Stream* stream = nullptr;
  std::string peer_address;
  TimePoint idle_start_time;
  TimePoint request_arrival_time;
  HttpConnectionInfo info;
  // Linked while the server may close the connection for a newer one.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> eviction_hook;
};

class ServerExchange final : public HttpExchange {
 public:
  ServerExchange(HttpServerContext& context, HttpConnectionState& connection, MessageReader& reader, HttpHead request);

  const HttpHead& get_request() const override { return request_; }
  bool is_encrypted() const override { return context_.options.tls != nullptr; }
  std::string_view get_peer_address() const override { return connection_.peer_address; }
  bool is_backlogged() const override { return is_backlogged_; }
  TimePoint get_arrival_time() const override { return connection_.request_arrival_time; }
  TimePoint get_head_end_time() const override { return head_end_time_; }
  bool is_abandoned() const override;
  HttpConnectionInfo get_connection() const override { return connection_.info; }
  void record_clock_lead(Duration lead) override {
    connection_.info.client_clock_lead = std::max(connection_.info.client_clock_lead, lead);
  }
  void mark_authenticated() override {
    connection_.eviction_hook.unlink();
    write_timeout_ = context_.options.authenticated_write_timeout;
  }
  void abort_exchange() override { is_aborted_ = true; }
  ReadyOrTask<Result<BufferChain>> read_body() override;
  ReadyOrTask<Result<void>> send_response(int status, HttpHeaders headers, BufferChain body) override;
  void start_response(int status, HttpHeaders headers, std::optional<uint64_t> content_length) override;
  ReadyOrTask<Result<void>> write_body(BufferChain bytes) override;
  Task<size_t> wait_for_write_capacity(Duration timeout) override { return stream_.wait_for_write_capacity(timeout); }

  // Responds with `message` as plain text.
  ReadyOrTask<Result<void>> send_error(int status, std::string_view message);
  // Ends the response and discards the unread request body. Returns whether another request may follow.
  Task<bool> finish_exchange();
  // Whether finish_exchange() would do nothing and return true.
  bool is_ready_for_next_request() const {
    return is_head_sent_ && is_stream_intact_ && content_length_ == body_bytes_ && keep_alive_ &&
           reader_.is_body_complete();
  }

 private:
  Task<Result<BufferChain>> send_continue_and_read_body();
  Task<Result<void>> send_postponed_response();
  // The result is valid until the next call on this thread.
  std::string_view format_response_head();
  Task<Result<void>> write_output(BufferChain output);
  bool has_response_body() const { return can_have_body(status_) && request_.method != "HEAD"; }
  bool is_response_chunked() const { return has_response_body() && !content_length_ && !request_.is_http_1_0; }

  HttpServerContext& context_;
  HttpConnectionState& connection_;
  Stream& stream_ = *connection_.stream;
  Duration write_timeout_ = context_.options.stall_timeout;
  MessageReader& reader_;
  const HttpHead request_;
  const TimePoint head_end_time_ = context_.loop.get_time();
  const bool is_backlogged_ = context_.backlog_probe.observe_request();
  bool has_started_reading_ = false;
  bool is_continue_expected_ = false;
  bool keep_alive_ = false;
  bool is_head_sent_ = false;
  bool is_aborted_ = false;
  bool is_stream_intact_ = true;  // False during a write, and after one that failed or was cancelled.
  int status_ = 0;
  HttpHeaders headers_;
  std::optional<uint64_t> content_length_;
  uint64_t body_bytes_ = 0;
  std::unique_ptr<BufferChain> postponed_body_;
};

}  // namespace zonestore
