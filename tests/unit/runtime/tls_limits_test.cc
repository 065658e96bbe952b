#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <future>
#include <map>

#include "support/loopback_test.h"
#include "support/test_certificate.h"

namespace zonestore {
namespace {

using testing::HasSubstr;

class TlsLimitsTest : public LoopbackTest {
 protected:
  TestCertificate certificate_;
  std::shared_ptr<TlsContext> context_ = certificate_.create_context();
};

TEST_F(TlsLimitsTest, ReloadRefusesACertificateOutsideItsValidityPeriod) {
  const std::optional<int64_t> expiration_unix_s = context_->get_expiration_unix_s();
  certificate_.generate_certificate(-7200, -3600);
  EXPECT_THAT(context_->reload_certificates().error().message, HasSubstr("has expired"));
  certificate_.generate_certificate(3600, 7200);
  EXPECT_THAT(context_->reload_certificates().error().message, HasSubstr("is not yet valid"));
  EXPECT_EQ(context_->get_expiration_unix_s(), expiration_unix_s);
}

TEST_F(TlsLimitsTest, CheckRefusesACertificateOfAnotherAuthority) {
  const TestCertificate authority;
  const std::string path = certificate_.get_path();
  const auto context = require_value(
      TlsContext::create({.certificate_file = path, .private_key_file = path, .ca_file = authority.get_path()}));
  EXPECT_TRUE(has_error(context->check_certificate(), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(context->reload_certificates(), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(context_->check_certificate());
}

TEST_F(TlsLimitsTest, ReloadRefusesACertificateWithoutTheAdvertisedHost) {
  const std::string path = certificate_.get_path();
  const auto reload_for_host = [&](std::string host) {
    const TlsOptions options{.certificate_file = path, .private_key_file = path, .advertised_host = std::move(host)};
    return require_value(TlsContext::create(options))->reload_certificates();
  };
  EXPECT_TRUE(reload_for_host("127.0.0.1"));
  EXPECT_FALSE(reload_for_host("127.0.0.2"));
  EXPECT_FALSE(reload_for_host("node.example.com"));
}

using SessionPointer = std::shared_ptr<SSL_SESSION>;

// Connects, reads one byte, and replaces `session`. Returns whether the server resumed it.
bool resume_session(const std::string& address, SessionPointer& session) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> ssl(SSL_new(context.get()), SSL_free);
  BIO* connection = BIO_new_connect(address.c_str());
  SSL_set_bio(ssl.get(), connection, connection);
  SSL_set_session(ssl.get(), session.get());
  EXPECT_EQ(SSL_connect(ssl.get()), 1);
  char byte = 0;
  EXPECT_EQ(SSL_read(ssl.get(), &byte, 1), 1);
  SSL_set_shutdown(ssl.get(), SSL_SENT_SHUTDOWN);  // Otherwise SSL_free() invalidates the session.
  session = SessionPointer(SSL_get1_session(ssl.get()), SSL_SESSION_free);
  return SSL_session_reused(ssl.get()) == 1;
}

TEST_F(TlsLimitsTest, TicketKeyIsReplacedAfterItsLifetime) {
  const std::string address = start_listener();
  const std::string path = certificate_.get_path();
  for (const Duration lifetime : {Duration(1h), Duration(0s)}) {
    const auto context = require_value(
        TlsContext::create({.certificate_file = path, .private_key_file = path, .ticket_key_lifetime = lifetime}));
    SessionPointer session;
    for (const bool has_ticket : {false, true}) {
      std::future<bool> is_resumed = std::async(std::launch::async, resume_session, address, std::ref(session));
      const std::unique_ptr<Stream> server = await_value(context->accept_session(accept_stream(), get_deadline()));
      write_text(*server, "x");
      EXPECT_EQ(is_resumed.get(), has_ticket && lifetime > 0s);
    }
  }
}

// The cancellations fall before, during and after the steps that run on other threads.
TEST_F(TlsLimitsTest, HandshakeSurvivesTheCancellationOfOthers) {
  const std::string address = start_listener();
  CpuThrottle throttle(loop);
  const auto perform_handshake = [&](Duration timeout) {
    TaskScope scope;
    std::unique_ptr<Stream> client;
    scope.spawn([&]() -> Task<> {
      client = (co_await connect_stream(loop, address, kTestTimeout, context_)).value_or(nullptr);
    });
    return loop
        .run_task(run_with_timeout(loop, timeout, context_->accept_session(accept_stream(), get_deadline(), &throttle)))
        .has_value();
  };
  for (Duration timeout = 0ms; timeout < 10ms; timeout += 250us) perform_handshake(timeout);
  EXPECT_TRUE(perform_handshake(kTestTimeout));
}

TEST_F(TlsLimitsTest, TinyRecordsAreDecryptedOverSeveralIterations) {
  constexpr size_t kRecordCount = 2000;
  const std::string address = start_listener();
  std::unique_ptr<Stream> client;
  TaskScope scope;
  scope.spawn(
      [&]() -> Task<> { client = require_value(co_await connect_stream(loop, address, kTestTimeout, context_)); });
  const std::unique_ptr<Stream> server = await_value(context_->accept_session(accept_stream(), get_deadline()));
  loop.run_task(scope.join_tasks());
  for (size_t index = 0; index < kRecordCount; ++index) write_text(*client, "x");

  std::map<TimePoint, size_t> record_counts;  // By the time of the iteration.
  const auto read_all = [&]() -> Task<> {
    for (size_t total_count = 0; total_count < kRecordCount;) {
      const size_t count = require_value(co_await server->read_some(get_deadline())).size();
      record_counts[loop.get_time()] += count;
      total_count += count;
    }
  };
  loop.run_task(read_all());
  for (const auto& [time, count] : record_counts) EXPECT_LE(count, 257);
}

}  // namespace
}  // namespace zonestore
