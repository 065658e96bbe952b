#include "rpc/tcp_transport.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <boost/endian/arithmetic.hpp>
#include <csignal>
#include <semaphore>
#include <sstream>
#include <thread>

#include "rpc/connection_sharing.h"
#include "rpc/handshake.h"
#include "rpc/rpc.h"
#include "support/loopback_test.h"
#include "support/random_bytes.h"
#include "support/test_certificate.h"

namespace zonestore {
namespace {

struct TextMessage {
  Result<void> decode(const Buffer& bytes) {
    text = bytes.view();
    return {};
  }
  Buffer encode() const { return Buffer::copy_from(text); }
  std::string text;
};

struct NumberMessage {
  boost::endian::little_uint32_t number;
};

class TransportTest : public LoopbackTest {
 protected:
  // The handler echoes its request. The header "fail" makes it fail, "block" makes it wait for `unblocked`, and
  // "read" makes it return `mebibyte`.
  void start_server() {
    TcpTransportOptions server_options = options;
    server_options.listen_address = address;
    server = require_value(TcpTransport::create(loop, server_options));
    dispatcher = std::make_unique<RpcDispatcher>(*server);
    const auto echo = [this](TextMessage request, BufferChain payload) -> Task<Result<WithPayload<TextMessage>>> {
      ++request_count;
      if (request.text == "fail") {
        co_return std::unexpected(Error{.code = ErrorCode::kOffsetGap, .message = "gap", .detail = 1ULL << 40});
      }
      if (request.text == "read") payload = mebibyte;
      if (request.text == "block") co_await unblocked.wait();
      co_return WithPayload<TextMessage>{.message = request, .payload = std::move(payload)};
    };
    dispatcher->register_handler(RpcMethod<TextMessage, TextMessage>(), echo);
  }

  void enable_zero_copy() {
    block_signals({SIGPIPE});
    options.use_zero_copy = true;
  }

  void expect_payload_release() {
    for (const TimePoint deadline = get_deadline(); mebibyte.is_shared() && loop.get_time() < deadline;) run_for(1ms);
    EXPECT_FALSE(mebibyte.is_shared());
  }

  void stop_server() {
    dispatcher.reset();
    server.reset();
  }

  Task<Result<RpcMessage>> send_request(std::string_view header, BufferChain payload = {},
                                        Duration timeout = kTestTimeout) {
    if (!client) client = require_value(TcpTransport::create(loop, options));
    return client->send_request(address, {.timeout = timeout},
                                {.header = Buffer::copy_from(header), .payload = std::move(payload)});
  }

  // Starts a call that is expected to fail with `expected_code`.
  void spawn_failing_call(ErrorCode expected_code, Task<Result<RpcMessage>> call) {
    scope.spawn([expected_code, owned = std::move(call)]() mutable -> Task<> {
      const Result<RpcMessage> reply = co_await owned;
      EXPECT_TRUE(has_error(reply, expected_code)) << (reply ? "succeeded" : reply.error().message);
    });
  }

  // Completes the handshake as a server that then neither reads nor writes.
  std::unique_ptr<Stream> accept_as_paused_server() {
    auto stream = accept_stream();
    await_value(authenticate_as_server(*stream, decoder, options, get_deadline()));
    return stream;
  }

  void write_frame(Stream& stream, Frame frame) {
    FrameBatch batch;
    batch.add_frame(std::move(frame));
    await_value(stream.write_all(batch.take_bytes(), kTestTimeout));
  }

  Frame read_frame(Stream& stream) {
    while (true) {
      if (auto frame = require_value(decoder.take_frame(kMaxRpcMessageBytes))) return *std::move(frame);
      ZS_CHECK(decoder.add_input(await_value(read_some(stream, get_deadline()))).has_value());
    }
  }

  static Task<> verify_echo(RpcTransport& transport, std::string destination, size_t size) {
    const std::string bytes = make_random_bytes(size, size);
    const RpcMessage reply = require_value(co_await transport.send_request(
        destination, {.lane = static_cast<RpcLane>(size % 3), .timeout = kTestTimeout},
        {.header = Buffer::copy_from(std::to_string(size)), .payload = Buffer::copy_from(bytes)}));
    EXPECT_EQ(reply.header.view(), std::to_string(size));
    EXPECT_TRUE(reply.payload.to_string() == bytes);
  }

  TcpTransportOptions options{.cluster_secret = "secret",
                              .connect_timeout = kTestTimeout,
                              .silence_timeout = kTestTimeout,
                              .use_in_process_calls = false};
  std::string address = reserve_address();
  const Buffer mebibyte = Buffer::copy_from(std::string(size_t{1} << 20, 'x'));
  int request_count = 0;
  Condition unblocked;
  FrameDecoder decoder;
  std::shared_ptr<TcpTransport> server;
  std::shared_ptr<TcpTransport> client;
  std::unique_ptr<RpcDispatcher> dispatcher;
  TaskScope scope;
};

class TransportRouteTest : public TransportTest, public testing::WithParamInterface<std::string> {
 protected:
  TransportRouteTest() {
    options.use_in_process_calls = GetParam() == "InProcess";
    if (GetParam() == "ZeroCopy") enable_zero_copy();
    if (GetParam() == "Tls") options.tls = TestCertificate().create_context();
    start_server();
    if (GetParam() == "OwnAddress") client = server;
  }
};

INSTANTIATE_TEST_SUITE_P(Routes, TransportRouteTest,
                         testing::Values("Tcp", "ZeroCopy", "Tls", "InProcess", "OwnAddress"),
                         [](const auto& route) { return route.param; });

TEST_P(TransportRouteTest, EchoesConcurrentCalls) {
  await_value(send_request("first"));
  for (size_t size = 0; size < 3'000'000; size += (size / 8) + 1) scope.spawn(verify_echo(*client, address, size));
  loop.run_task(scope.join_tasks());
}

TEST_P(TransportRouteTest, ReturnsErrorCodeMessageAndDetail) {
  EXPECT_THAT(await_error(send_request("fail")), testing::FieldsAre(ErrorCode::kOffsetGap, "gap", 1ULL << 40));
}

TEST_P(TransportRouteTest, IgnoresReplyAfterTimeout) {
  await_value(send_request("first"));
  EXPECT_EQ(await_error(send_request("block", {}, 10ms)).code, ErrorCode::kTimeout);
  wait_until([&] { return unblocked.has_waiters(); });
  unblocked.notify_all();
  EXPECT_EQ(await_value(send_request("next")).header.view(), "next");
}

TEST_P(TransportRouteTest, ReportsCancelledHandlerAndMissingDispatcher) {
  spawn_failing_call(ErrorCode::kConnectionLost, send_request("block"));
  wait_until([&] { return unblocked.has_waiters(); });
  dispatcher.reset();
  loop.run_task(scope.join_tasks());
  EXPECT_EQ(await_error(send_request("next")).code, ErrorCode::kUnavailable);
}

TEST_P(TransportRouteTest, RunsSynchronousHandlerOfFixedLayout) {
  constexpr RpcMethod<NumberMessage, NumberMessage> kIncrement;
  dispatcher->register_handler(
      kIncrement, [](NumberMessage request) -> Result<NumberMessage> { return NumberMessage{request.number + 1}; });
  EXPECT_EQ(await_error(send_request("abc")).code, ErrorCode::kCorruption);
  EXPECT_EQ(await_value(call_rpc(*client, address, kIncrement, {41}, kTestTimeout)).message.number, 42U);
}

TEST_P(TransportRouteTest, RestartsCallFromItsCallback) {
  std::vector<RpcResponder> responders;
  dispatcher->register_handler(RpcMethod<TextMessage, TextMessage>(),
                               [&](const TextMessage& request, const BufferChain& /*payload*/, RpcResponder responder) {
                                 if (request.text.empty()) responders.push_back(std::move(responder));
                               });
  EXPECT_EQ(await_error(send_request("dropped")).code, ErrorCode::kConnectionLost);

  struct Caller {
    void start_call() { transport.start_call(call, address, {.timeout = kTestTimeout}, {}); }
    void handle_reply() {
      replies += call.get_reply().value().header.view();
      start_call();
    }
    RpcTransport& transport;
    std::string address;
    std::string replies;
    RpcCall call;
  } caller{.transport = *client, .address = address};
  caller.call.set_callback(Callback::bind_method<&Caller::handle_reply>(caller));
  caller.start_call();
  for (const char* text : {"a", "b", "cancelled"}) {
    wait_until([&] { return !responders.empty(); });
    if (caller.replies == "ab") caller.call.cancel();
    std::exchange(responders, {}).front().send_reply(encode_rpc_message(TextMessage{text}));
  }
  EXPECT_EQ(await_error(send_request("dropped")).code, ErrorCode::kConnectionLost);
  EXPECT_EQ(caller.replies, "ab");
}

TEST_P(TransportRouteTest, RejectsOversizedRequest) {
  BufferChain payload;
  while (payload.size() <= kMaxRpcMessageBytes) payload.append(mebibyte);
  EXPECT_EQ(await_error(send_request("", payload)).code, ErrorCode::kTooLarge);
}

TEST_F(TransportTest, PassesBuffersBetweenThreadsWithoutCopying) {
  options.use_in_process_calls = true;
  start_server();
  EXPECT_EQ(await_value(send_request("", mebibyte)).payload.begin()->data(), mebibyte.data());
  std::array<std::jthread, 3> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      EventLoop thread_loop;
      const auto transport = require_value(TcpTransport::create(thread_loop, options));
      for (size_t size = 0; size < 500; ++size) thread_loop.run_task(verify_echo(*transport, address, size));
    });
  }
  wait_until([&] { return request_count == 1501; });
  stop_server();
  EXPECT_EQ(await_error(send_request("")).code, ErrorCode::kUnreachable);
}

TEST_F(TransportTest, LogsConnectionBeyondTheLimit) {
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
  options.max_connection_count = 0;
  start_server();
  EXPECT_EQ(await_error(send_request("")).code, ErrorCode::kUnreachable);
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(log.str(), testing::HasSubstr("max_connection_count=0 are open"));
}

// The server accepts one connection, so a call fails if it needs a second one.
class ConnectionSharingTest : public TransportTest {
 protected:
  ConnectionSharingTest() {
    options.max_connection_count = 1;
    options.keepalive_interval = options.idle_timeout = 20ms;
    options.reconnect_backoff = {};
    start_server();
    options.group = std::make_shared<TransportGroup>(2);
    options.max_unshared_peer_count = 0;
    options.thread_index = 1 - options.group->choose_keeper(address);
    client = require_value(TcpTransport::create(loop, options));
    options.thread_index = 1 - options.thread_index;
  }

  Task<Result<RpcMessage>> send_append(RpcTransport& transport, std::string_view header = "",
                                       Duration timeout = kTestTimeout) {
    return transport.send_request(address, {.lane = RpcLane::kAppend, .timeout = timeout},
                                  {.header = Buffer::copy_from(header), .payload = mebibyte});
  }
};

TEST_F(ConnectionSharingTest, RareCallsUseTheKeepersConnectionWhichStaysOpen) {
  const auto keeper = require_value(TcpTransport::create(loop, options));
  await_value(send_append(*keeper));
  EXPECT_EQ(await_value(send_append(*client)).payload.size(), mebibyte.size());
  EXPECT_THAT(await_error(send_append(*client, "fail")), testing::FieldsAre(ErrorCode::kOffsetGap, "gap", 1ULL << 40));
  run_for(5 * options.idle_timeout);
  EXPECT_EQ(await_error(send_request("on the control lane")).code, ErrorCode::kUnreachable);
}

TEST_F(ConnectionSharingTest, FrequentCallsOpenAnotherConnection) {
  const auto keeper = require_value(TcpTransport::create(loop, options));
  await_value(send_append(*keeper));
  for (int index = 0; index < 200; ++index)
    scope.spawn([&]() -> Task<> { std::ignore = co_await send_append(*client); });
  loop.run_task(scope.join_tasks());
  EXPECT_GT(request_count, 2);
  EXPECT_LT(request_count, 100);
}

TEST_F(ConnectionSharingTest, StuckKeeperIsBypassedAndIdleConnectionIsClosed) {
  std::binary_semaphore started(0);
  std::binary_semaphore released(0);
  const std::jthread keeper_thread([&] {
    EventLoop stuck_loop;
    const auto keeper = require_value(TcpTransport::create(stuck_loop, options));
    started.release();
    released.acquire();
  });
  started.acquire();
  EXPECT_EQ(await_error(send_append(*client, "", 300ms)).code, ErrorCode::kTimeout);
  await_value(send_append(*client));
  const TimePoint deadline = get_deadline();
  while (!loop.run_task(send_request("on the control lane")) && loop.get_time() < deadline) run_for(1ms);
  EXPECT_EQ(request_count, 2);
  released.release();
}

TEST_F(TransportTest, RejectsEmptyAndWrongSecret) {
  EXPECT_TRUE(has_error(TcpTransport::create(loop, {}), ErrorCode::kInvalidArgument));
  start_server();
  options.cluster_secret = "another secret";
  const Error error = await_error(send_request(""));
  EXPECT_EQ(error.code, ErrorCode::kUnreachable);
  EXPECT_THAT(error.message, testing::HasSubstr("cluster secrets differ"));
  EXPECT_EQ(request_count, 0);
}

TEST_F(TransportTest, RejectsPeerOfAnotherRehearsal) {
  options.rehearsal = "first";
  start_server();
  const auto send_in_rehearsal = [&](std::string rehearsal) {
    client.reset();
    options.rehearsal = std::move(rehearsal);
    return send_request("");
  };
  for (const char* rehearsal : {"", "second"})
    EXPECT_THAT(await_error(send_in_rehearsal(rehearsal)).message, testing::HasSubstr("`rehearsal`"));
  await_value(send_in_rehearsal("first"));
  EXPECT_EQ(request_count, 1);
}

TEST_F(TransportTest, RejectsPeerThatUsesAnotherEtcd) {
  constexpr uint64_t kEtcdId = 100;
  const auto server_identity = options.etcd_identity = std::make_shared<EtcdIdentity>();
  server_identity->etcd_id = kEtcdId;
  start_server();
  options.etcd_identity = std::make_shared<EtcdIdentity>();
  const auto send_with_etcd_id = [&](uint64_t etcd_id) {
    client.reset();
    options.etcd_identity->etcd_id = etcd_id;
    return send_request("");
  };
  EXPECT_THAT(await_error(send_with_etcd_id(EtcdIdentity::kUnknownId)).message, testing::HasSubstr("not reached etcd"));
  EXPECT_THAT(await_error(send_with_etcd_id(kEtcdId + 1)).message, testing::HasSubstr("another etcd"));
  await_error(send_with_etcd_id(EtcdIdentity::kAbsentId));
  await_value(send_with_etcd_id(kEtcdId));
  EXPECT_EQ(request_count, 1);
  EXPECT_TRUE(server_identity->needs_refresh && options.etcd_identity->needs_refresh);
}

TEST_F(TransportTest, RejectsPeerWithoutACommonClusterVersion) {
  const auto server_versions = options.cluster_versions = std::make_shared<VersionInterval>(1, 2);
  start_server();
  const auto send_with_versions = [&](uint8_t min, uint8_t max) {
    client.reset();
    options.cluster_versions = std::make_shared<VersionInterval>(min, max);
    return send_request("");
  };
  await_value(send_with_versions(1, 1));
  EXPECT_THAT(await_error(send_with_versions(3, 3)).message, testing::HasSubstr("called node supports at most"));
  server_versions->min = 2;
  EXPECT_THAT(await_error(send_with_versions(1, 1)).message, testing::HasSubstr("caller supports at most"));
  await_value(send_with_versions(1, 2));
  EXPECT_EQ(request_count, 2);
}

TEST_F(TransportTest, RejectsServerWithWrongProof) {
  address = start_listener();
  spawn_failing_call(ErrorCode::kUnreachable, send_request("confidential"));
  const auto stream = accept_stream();
  FrameBatch batch;
  for (const char byte : {'n', 'p'}) {
    batch.add_frame({.type = FrameType::kHandshake, .message = {.header = Buffer::copy_from(std::string(32, byte))}});
  }
  await_value(stream->write_all(batch.take_bytes(), kTestTimeout));
  EXPECT_FALSE(read_text(*stream).contains("confidential"));
  loop.run_task(scope.join_tasks());
}

TEST_F(TransportTest, DoesNotReconnectDuringBackoff) {
  options.reconnect_backoff = 1h;
  EXPECT_EQ(await_error(send_request("")).code, ErrorCode::kUnreachable);
  start_server();
  EXPECT_EQ(await_error(send_request("")).code, ErrorCode::kUnreachable);
}

TEST_F(TransportTest, ReconnectsAfterServerRestartWithoutResending) {
  options.reconnect_backoff = 0s;
  start_server();
  spawn_failing_call(ErrorCode::kConnectionLost, send_request("block"));
  wait_until([&] { return unblocked.has_waiters(); });
  stop_server();
  loop.run_task(scope.join_tasks());
  EXPECT_EQ(await_error(send_request("")).code, ErrorCode::kUnreachable);
  start_server();
  await_value(send_request(""));
  EXPECT_EQ(request_count, 2);
}

TEST_F(TransportTest, ReplacesSilentConnection) {
  options.silence_timeout = 40ms;
  address = start_listener();
  for (int attempt = 0; attempt < 2; ++attempt) {
    spawn_failing_call(ErrorCode::kConnectionLost, send_request(""));
    const auto stream = accept_as_paused_server();
    loop.run_task(scope.join_tasks());
  }
}

TEST_F(TransportTest, PingsIdleConnectionAndClosesItWithoutPong) {
  options.silence_timeout = options.keepalive_interval = 40ms;
  address = start_listener();
  EXPECT_EQ(await_error(send_request("", {}, 1ms)).code, ErrorCode::kTimeout);
  ASSERT_TRUE(decoder.add_input(Buffer::copy_from(read_text(*accept_as_paused_server()))));
  EXPECT_THAT(decoder.take_frame(0).value(), testing::Optional(testing::Field(&Frame::type, FrameType::kPing)));
}

TEST_F(TransportTest, RetainsAbandonedPayloadUntilPausedServerCloses) {
  enable_zero_copy();
  options.silence_timeout = 40ms;
  address = start_listener();
  spawn_failing_call(ErrorCode::kConnectionLost, send_request("", mebibyte));
  auto stream = accept_as_paused_server();
  loop.run_task(scope.join_tasks());
  run_for(10ms);
  EXPECT_TRUE(mebibyte.is_shared());

  stream.reset();
  expect_payload_release();
}

TEST_F(TransportTest, ClosesAbandonedConnectionAtDrainTimeoutAndRetainsPayload) {
  enable_zero_copy();
  options.silence_timeout = options.drain_timeout = 40ms;
  address = start_listener();
  spawn_failing_call(ErrorCode::kConnectionLost, send_request("", mebibyte));
  const auto stream = accept_as_paused_server();
  loop.run_task(scope.join_tasks());

  // Only a closed socket resets the connection. Received bytes must not extend the timeout.
  Result<void> written;
  for (const TimePoint deadline = get_deadline(); written && loop.get_time() < deadline; run_for(1ms)) {
    written = loop.run_task(stream->write_all(Buffer::copy_from("x"), kTestTimeout));
  }
  EXPECT_TRUE(has_error(written, ErrorCode::kConnectionLost));
  EXPECT_TRUE(mebibyte.is_shared());
}

TEST_F(TransportTest, ReleasesZeroCopyPayloadAtReply) {
  enable_zero_copy();
  start_server();
  EXPECT_EQ(await_value(send_request("", mebibyte)).payload.size(), mebibyte.size());
  EXPECT_FALSE(mebibyte.is_shared());
}

TEST_F(TransportTest, ReleasesZeroCopyReplyAtReceiptOfIdleClient) {
  enable_zero_copy();
  options.keepalive_interval = 1h;
  start_server();
  EXPECT_EQ(await_value(send_request("read")).payload.size(), mebibyte.size());
  expect_payload_release();
}

TEST_F(TransportTest, RetainsUnreadReplyUntilPausedClientCloses) {
  enable_zero_copy();
  options.keepalive_interval = options.stall_timeout = 50ms;
  start_server();
  auto stream = open_stream(address);
  await_value(authenticate_as_client(*stream, decoder, options, get_deadline()));
  FrameBatch batch;
  batch.add_frame({.type = FrameType::kRequest, .message = {.header = Buffer::copy_from("read")}});
  await_value(stream->write_all(batch.take_bytes(), kTestTimeout));
  wait_until([&] { return request_count == 1; });
  run_for(4 * options.stall_timeout);
  EXPECT_TRUE(mebibyte.is_shared());

  stream.reset();
  expect_payload_release();
}

TEST_F(TransportTest, KeepsConnectionDuringSlowHandler) {
  options.silence_timeout = 40ms;
  start_server();
  scope.spawn([&]() -> Task<> {
    while (!unblocked.has_waiters()) co_await loop.sleep_for(10 * options.silence_timeout);
    unblocked.notify_all();
  });
  EXPECT_EQ(await_value(send_request("block")).header.view(), "block");
}

TEST_F(TransportTest, BoundsQueueToPausedServerAndDropsTimedOutRequests) {
  options.max_queued_bytes = 2 * mebibyte.size();
  address = start_listener();
  spawn_failing_call(ErrorCode::kTimeout, send_request("", mebibyte, 10ms));
  spawn_failing_call(ErrorCode::kOverloaded, send_request("", mebibyte));
  loop.run_task(scope.join_tasks());
  EXPECT_FALSE(mebibyte.is_shared());

  spawn_failing_call(ErrorCode::kConnectionLost, send_request("last"));
  EXPECT_EQ(read_text(*accept_as_paused_server(), "last").size(), kFramePrefixBytes + 4);
  loop.run_task(scope.join_tasks());
}

TEST_F(TransportTest, StopsReadingFromClientThatReadsNoReplies) {
  options.max_queued_bytes = 2 * mebibyte.size();
  start_server();
  const auto stream = open_stream(address);
  await_value(authenticate_as_client(*stream, decoder, options, get_deadline()));
  FrameBatch batch;
  for (int index = 0; index < 500; ++index)
    batch.add_frame({.type = FrameType::kRequest, .message = {.payload = mebibyte}});
  EXPECT_EQ(await_error(stream->write_all(batch.take_bytes(), 200ms)).code, ErrorCode::kTimeout);
  EXPECT_LT(request_count, 100);
}

TEST_F(TransportTest, DropsRequestThatWasDelayedBeyondItsTimeout) {
  start_server();
  const auto stream = open_stream(address);
  await_value(authenticate_as_client(*stream, decoder, options, get_deadline()));
  const auto exchange_frame = [&](FrameTiming timing) {
    write_frame(*stream, {.type = FrameType::kRequest, .timing = timing});
    return read_frame(*stream).type;
  };
  EXPECT_EQ(exchange_frame({TimePoint(10h), 1h}), FrameType::kReply);
  EXPECT_EQ(exchange_frame({TimePoint(8h), 1h}), FrameType::kExpired);
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(exchange_frame({TimePoint(8h), 3h}), FrameType::kReply);
  EXPECT_EQ(exchange_frame({TimePoint(8h), 1h, /*clock_epoch=*/1}), FrameType::kReply);
}

TEST_F(TransportTest, EarlyExpiryStartsNewClockEpoch) {
  address = start_listener();
  spawn_failing_call(ErrorCode::kOverloaded, send_request(""));
  const auto stream = accept_as_paused_server();
  const Frame first = read_frame(*stream);
  write_frame(*stream, {.type = FrameType::kExpired, .call_id = first.call_id});
  loop.run_task(scope.join_tasks());
  spawn_failing_call(ErrorCode::kConnectionLost, send_request(""));
  EXPECT_NE(read_frame(*stream).timing.clock_epoch, first.timing.clock_epoch);
}

TEST_F(TransportTest, ConnectionThreadsPassRequestsToTheTransportThread) {
  enable_zero_copy();
  options.connection_thread_count = 3;
  start_server();
  options.connection_thread_count = 0;
  std::vector<std::unique_ptr<TcpTransport>> clients;
  while (clients.size() < 4) {
    clients.push_back(require_value(TcpTransport::create(loop, options)));
    for (size_t index = 0; index < 30; ++index) scope.spawn(verify_echo(*clients.back(), address, index * 10'000));
  }
  loop.run_task(scope.join_tasks());
  EXPECT_EQ(request_count, 120);

  spawn_failing_call(ErrorCode::kConnectionLost, send_request("block"));
  wait_until([&] { return request_count == 121; });
  stop_server();
  loop.run_task(scope.join_tasks());
}

}  // namespace
}  // namespace zonestore
