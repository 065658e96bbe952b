#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "support/loopback_test.h"
#include "support/random_bytes.h"
#include "support/test_certificate.h"

namespace zonestore {
namespace {

using testing::HasSubstr;

class StreamTest : public LoopbackTest {
 protected:
  // Sends more buffers than one system call takes, and more bytes than the socket buffers hold.
  void verify_transfer(Stream& sender, Stream& receiver) {
    const std::string expected = make_random_bytes(12'000'000);
    BufferChain bytes;
    for (Buffer rest = Buffer::copy_from(expected); !rest.empty();) bytes.append(rest.take_prefix(1000));
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      require_value(co_await sender.write_all(bytes, kTestTimeout));
      co_await sender.shutdown_write();
    });
    EXPECT_TRUE(read_text(receiver) == expected);
  }

  std::string address = start_listener();
  std::string named_address = "localhost" + address.substr(address.find(':'));
};

TEST(SocketAddressTest, ParsesOnlyHostAndPort) {
  for (const char* address : {"store:9000", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_host_port(parse_host_port(address).value()), address);
  }
  for (const char* address : {"", "80", "store", "store:", ":80", "::1:80", "store:65536", "store:-1", "store:80x"}) {
    EXPECT_TRUE(has_error(parse_host_port(address), ErrorCode::kInvalidArgument)) << address;
  }
}

// The receiver starts late, so the worker stops at a full socket with bytes in its queue.
TEST_F(StreamTest, WritesBehindKeepTheirOrder) {
  const std::string expected = make_random_bytes(40'000'000);
  const auto sender = open_stream(address);
  const auto receiver = accept_stream();
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    Buffer rest = Buffer::copy_from(expected);
    while (rest.size() > 1'000'000)
      require_value(co_await sender->write_behind(rest.take_prefix(500'000), kTestTimeout));
    require_value(co_await sender->write_all(rest, kTestTimeout));
    co_await sender->shutdown_write();
  });
  run_for(50ms);
  EXPECT_TRUE(read_text(*receiver) == expected);
}

TEST_F(StreamTest, WriteBehindReportsAStalledPeer) {
  const auto sender = open_stream(address);
  const Buffer bytes = Buffer::copy_from(std::string(500'000, 'x'));
  Result<void> written;
  for (int count = 0; written && count < 200; ++count) written = loop.run_task(sender->write_behind(bytes, 50ms));
  EXPECT_TRUE(has_error(written, ErrorCode::kTimeout));
}

TEST_F(StreamTest, PrioritizedStreamOvertakesBacklog) {
  constexpr size_t kStreamCount = 400;
  std::vector<std::unique_ptr<Stream>> senders;
  std::vector<std::unique_ptr<Stream>> receivers;
  while (senders.size() < kStreamCount) {
    senders.push_back(open_stream(address));
    receivers.push_back(accept_stream());
  }
  receivers.back()->prioritize_events();
  std::vector<const Stream*> read_order;
  TaskScope scope;
  for (const auto& receiver : receivers) {
    scope.spawn([&]() -> Task<> {
      require_value(co_await receiver->read_some(get_deadline()));
      read_order.push_back(receiver.get());
    });
  }
  run_for(1ms);
  scope.spawn([&]() -> Task<> {
    for (const auto& sender : senders) require_value(co_await sender->write_all(Buffer::copy_from("x"), kTestTimeout));
  });
  loop.run_task(scope.join_tasks());
  read_order.resize(kStreamCount / 2);
  EXPECT_THAT(read_order, testing::Contains(receivers.back().get()));
}

TEST_F(StreamTest, ResolvesHostAndTransfersInBothDirections) {
  const auto outgoing = open_stream(named_address);
  const auto incoming = accept_stream();
  EXPECT_EQ(outgoing->get_peer_address(), address);
  verify_transfer(*outgoing, *incoming);
  verify_transfer(*incoming, *outgoing);
}

TEST_F(StreamTest, ReportsEndOfStreamThatSharesAnEdgeWithData) {
  auto client = open_stream(address);
  const auto server = accept_stream();
  write_text(*client, "last bytes");
  client.reset();
  EXPECT_EQ(read_text(*server), "last bytes");
}

TEST_F(StreamTest, TimesOutOnInactivePeer) {
  const auto client = open_stream(address);
  EXPECT_EQ(await_error(read_some(*client, loop.get_time() + 5ms)).code, ErrorCode::kTimeout);
  const Buffer bytes = Buffer::copy_from(std::string(size_t{64} << 20, 'x'));
  EXPECT_EQ(await_error(client->write_all(bytes, 20ms)).code, ErrorCode::kTimeout);
}

TEST_F(StreamTest, ReportsRefusedConnectionAndBusyPort) {
  const Error error = await_error(connect_stream(loop, reserve_address(), kTestTimeout));
  EXPECT_EQ(error.code, ErrorCode::kUnreachable);
  EXPECT_THAT(error.message, HasSubstr("refused"));
  EXPECT_TRUE(has_error(Listener::listen(loop, address, /*reuse_port=*/false, nullptr), ErrorCode::kIoError));
}

TEST_F(StreamTest, SpreadsConnectionsEvenlyOverListeners) {
  const std::string shared_address = reserve_address();
  std::array<int, 3> counts{};
  std::vector<std::unique_ptr<Listener>> listeners;
  for (int& count : counts) {
    const auto count_connection = [&count](std::unique_ptr<Stream>) { ++count; };
    listeners.push_back(require_value(Listener::listen(loop, shared_address, /*reuse_port=*/true, count_connection)));
  }
  for (int index = 0; index < 60; ++index) open_stream(shared_address);
  wait_until([&] { return counts[0] + counts[1] + counts[2] == 60; });
  EXPECT_THAT(counts, testing::Each(20));
}

class TlsTest : public StreamTest {
 protected:
  void perform_handshake(const std::string& server_address, std::shared_ptr<TlsContext> client_context) {
    TaskScope scope;
    scope.spawn(
        [&]() -> Task<> { client = co_await connect_stream(loop, server_address, kTestTimeout, client_context); });
    server = loop.run_task(context->accept_session(accept_stream(), get_deadline()));
    loop.run_task(scope.join_tasks());
  }

  TestCertificate certificate;
  std::shared_ptr<TlsContext> context = certificate.create_context();
  Result<std::unique_ptr<Stream>> client;
  Result<std::unique_ptr<Stream>> server;
};

TEST_F(TlsTest, TransfersInBothDirections) {
  perform_handshake(address, context);
  ASSERT_TRUE(client && server);
  verify_transfer(**client, **server);
  verify_transfer(**server, **client);
}

TEST_F(TlsTest, RejectsUntrustedCertificateAndWrongHost) {
  perform_handshake(address, TestCertificate().create_context());
  ASSERT_TRUE(has_error(client, ErrorCode::kUnreachable));
  perform_handshake(named_address, context);
  ASSERT_FALSE(client);
  EXPECT_THAT(client.error().message, HasSubstr("hostname mismatch"));
}

TEST_F(TlsTest, RejectsClientWithoutCertificate) {
  perform_handshake(address, require_value(TlsContext::create({.ca_file = certificate.get_path()})));
  EXPECT_FALSE(server);
}

TEST_F(TlsTest, ReloadReplacesCertificateOnlyOnSuccess) {
  const auto original_context = certificate.create_context();
  certificate.clear_file();
  EXPECT_TRUE(has_error(context->reload_certificates(), ErrorCode::kInvalidArgument));
  perform_handshake(address, original_context);
  EXPECT_TRUE(client && server);

  certificate.generate_certificate();
  require_value(context->reload_certificates());
  perform_handshake(address, certificate.create_context());
  EXPECT_TRUE(client && server);
}

TEST_F(TlsTest, UpdatesKeyAfterMaxBytes) {
  const std::string path = certificate.get_path();
  context = require_value(
      TlsContext::create({.certificate_file = path, .private_key_file = path, .max_bytes_per_key = 1 << 16}));
  const std::string expected(1 << 20, 'x');
  int update_count = 0;
  const auto read_with_openssl = [&] {
    const std::shared_ptr<SSL_CTX> client_context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    const std::shared_ptr<SSL> ssl(SSL_new(client_context.get()), SSL_free);
    BIO* socket = BIO_new_connect(address.c_str());
    SSL_set_bio(ssl.get(), socket, socket);
    SSL_set_msg_callback_arg(ssl.get(), &update_count);
    SSL_set_msg_callback(ssl.get(), [](int, int, int type, const void* message, size_t, SSL*, void* count) {
      if (type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
        ++*static_cast<int*>(count);
    });
    EXPECT_EQ(SSL_connect(ssl.get()), 1);
    std::string text(expected.size(), '\0');
    size_t offset = 0;
    size_t size = 0;
    while (offset < text.size() && SSL_read_ex(ssl.get(), &text[offset], text.size() - offset, &size) == 1)
      offset += size;
    return text;
  };
  TaskScope scope;
  scope.spawn([&]() -> Task<> { EXPECT_TRUE(co_await loop.run_blocking(read_with_openssl) == expected); });
  const auto stream = await_value(context->accept_session(accept_stream(), get_deadline()));
  write_text(*stream, expected);
  loop.run_task(scope.join_tasks());
  EXPECT_EQ(update_count, 15);
}

TEST_F(TlsTest, ResumesSessionFromTicket) {
  const std::string path = certificate.get_path();
  context = require_value(TlsContext::create({.certificate_file = path, .private_key_file = path, .ca_file = path}));
  const std::shared_ptr<SSL_CTX> client_context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  std::shared_ptr<SSL_SESSION> session;
  const auto connect_with_session = [&] {
    const std::shared_ptr<SSL> ssl(SSL_new(client_context.get()), SSL_free);
    BIO* socket = BIO_new_connect(address.c_str());
    SSL_set_bio(ssl.get(), socket, socket);
    SSL_set_session(ssl.get(), session.get());
    char byte = 0;
    EXPECT_TRUE(SSL_connect(ssl.get()) == 1 && SSL_read(ssl.get(), &byte, 1) == 1);
    SSL_shutdown(ssl.get());
    session.reset(SSL_get1_session(ssl.get()), SSL_SESSION_free);
    return SSL_session_reused(ssl.get()) == 1;
  };
  for (const bool expected_resumption : {false, true}) {
    TaskScope scope;
    scope.spawn([&]() -> Task<> { EXPECT_EQ(co_await loop.run_blocking(connect_with_session), expected_resumption); });
    const auto stream = await_value(context->accept_session(accept_stream(), get_deadline()));
    write_text(*stream, "x");
    loop.run_task(scope.join_tasks());
  }
}

}  // namespace
}  // namespace zonestore
