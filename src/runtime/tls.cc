#include "runtime/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/log.h"
#include "runtime/certificate_check.h"
#include "runtime/gcm_provider.h"
#include "runtime/receive_buffer.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

// At exit OpenSSL would free locks that a detached worker thread may still use.
[[gnu::constructor]] void disable_openssl_cleanup() { OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr); }

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMaxCiphertextBatchBytes = size_t{256} << 10;
// A stream yields after this many of OpenSSL's reads, which are two for each record. Tiny records cost far more than
// the transport's limit on bytes allows for.
constexpr size_t kMaxBurstReadCount = 512;
// poll_for_close() finds no alert behind more bytes of pipelined requests.
constexpr size_t kMaxReadAheadBytes = size_t{64} << 10;
// Handshake messages and alerts fit in the socket buffer unless the peer has stopped reading.
constexpr Duration kControlWriteTimeout = 2s;

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  std::array<char, 256> text{};
  ERR_error_string_n(code, text.data(), text.size());
  ERR_clear_error();
  return ERR_SYSTEM_ERROR(code) ? describe_errno(ERR_GET_REASON(code)) : text.data();
}

// OpenSSL reads and writes ciphertext in two BufferChains, so any Stream can carry it, many records at a time.
// A step of the handshake may run on another thread, and outlive the stream.
struct TlsSession {
  explicit TlsSession(SSL_CTX* context) : ssl(SSL_new(context), SSL_free) {
    BIO* bio = BIO_new(get_bio_method());
    ZS_CHECK(ssl != nullptr && bio != nullptr, "{}", take_openssl_error());
    BIO_set_data(bio, this);
    SSL_set_bio(ssl.get(), bio, bio);
  }

  void advance_handshake() {
    ERR_clear_error();
    remaining_read_count = SIZE_MAX;
    const int status = SSL_do_handshake(ssl.get());
    remaining_read_count = kMaxBurstReadCount;
    is_handshake_complete = status == 1;
    handshake_status = check_status(status);
  }

  // No public-key operation follows it, unless the peer has yet to send a certificate.
  bool has_sent_finished_message() const {
    char first_byte = 0;
    return SSL_get_finished(ssl.get(), &first_byte, sizeof(first_byte)) > 0;
  }

  // Succeeds if the operation succeeded or needs more input.
  Result<void> check_status(int status) const {
    if (status > 0 || SSL_get_error(ssl.get(), status) == SSL_ERROR_WANT_READ) return {};
    std::string reason = take_openssl_error();
    if (const auto verification = SSL_get_verify_result(ssl.get()); verification != X509_V_OK) {
      reason += fmt::format(" ({})", X509_verify_cert_error_string(verification));
    }
    return make_error(ErrorCode::kConnectionLost, "TLS failed: {}", reason);
  }

  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const instance = [] {
      BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "BufferChain");
      BIO_meth_set_read_ex(method, read_ciphertext);
      BIO_meth_set_write_ex(method, write_ciphertext);
      BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) { return int64_t{command == BIO_CTRL_FLUSH}; });
      return method;
    }();
    return instance;
  }

  static int read_ciphertext(BIO* bio, char* destination, size_t capacity, size_t* size) {
    TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(bio));
    *size = session.remaining_read_count == 0 ? 0 : std::min(capacity, session.input.size());
    if (*size > 0) --session.remaining_read_count;
    session.input.move_prefix_to(destination, *size);
    BIO_clear_retry_flags(bio);
    if (*size == 0) BIO_set_retry_read(bio);
    return *size == 0 ? 0 : 1;
  }

  static int write_ciphertext(BIO* bio, const char* source, size_t size, size_t* written_size) {
    static_cast<TlsSession*>(BIO_get_data(bio))->output.append(Buffer::copy_from({source, size}));
    *written_size = size;
    return 1;
  }

  BufferChain input;
  BufferChain output;
  size_t remaining_read_count = kMaxBurstReadCount;
  Result<void> handshake_status;
  bool is_handshake_complete = false;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl;
};

class TlsStream final : public Stream {
 public:
  TlsStream(SSL_CTX* context, std::unique_ptr<Stream> transport, uint64_t max_bytes_per_key)
      : transport_(std::move(transport)),
        max_bytes_per_key_(max_bytes_per_key),
        session_(std::make_shared<TlsSession>(context)) {}

  SSL* get_ssl() { return session_->ssl.get(); }
  std::string get_peer_address() const override { return transport_->get_peer_address(); }
  void prioritize_events() override { transport_->prioritize_events(); }
  void set_urgent_input(InputFilter filter) override { transport_->set_urgent_input(filter); }
  TimePoint get_arrival_time() const override { return transport_->get_arrival_time(); }
  void backdate_input(TimePoint time) override { transport_->backdate_input(time); }
  bool has_peer_closed() const override { return transport_->has_peer_closed(); }
  size_t get_incomplete_record_bytes() const override { return std::min(bytes_since_plaintext_, kMaxRecordBytes); }

  Task<Result<void>> perform_handshake(TimePoint deadline, CpuThrottle* throttle) {
    while (true) {
      if (throttle != nullptr && !session_->has_sent_finished_message()) {
        // Otherwise a long queue would leave every client too little time for its reply.
        ZS_CO_ASSIGN(const Duration queue_time,
                     co_await throttle->run_step(deadline, [session = session_] { session->advance_handshake(); }));
        deadline += queue_time;
      } else {
        session_->advance_handshake();
      }
      const Result<void> flushed = co_await flush_output(kControlWriteTimeout);
      ZS_CO_TRY(session_->handshake_status);
      if (session_->is_handshake_complete || !flushed) co_return flushed;
      ZS_CO_TRY(co_await read_handshake_input(deadline));
    }
  }

  Task<Result<void>> read_handshake_input(TimePoint deadline) {
    ZS_CO_ASSIGN(Buffer ciphertext, co_await transport_->read_some(deadline));
    if (ciphertext.empty()) co_return make_error(ErrorCode::kConnectionLost, "peer closed during the TLS handshake");
    session_->input.append(std::move(ciphertext));
    co_return {};
  }

  bool try_read(TimePoint deadline, Result<Buffer>& result) override {
    if (read_ahead_.empty()) return try_decrypt(deadline, result);
    result = std::exchange(read_ahead_, {}).flatten();
    return true;
  }

  // asyncio sends the alert, and its FIN only after the peer's alert.
  bool poll_for_close() override {
    session_->remaining_read_count = kMaxBurstReadCount;
    transport_->restart_read_burst();
    for (Result<Buffer> bytes; read_ahead_.size() < kMaxReadAheadBytes && try_decrypt(TimePoint::max(), bytes);) {
      if (!bytes || bytes->empty()) return true;
      read_ahead_.append(Buffer::copy_from(bytes->view()));
    }
    return has_received_close_notify() || has_peer_closed();
  }

  void notify_when_readable(Timer& timer, TimePoint deadline) override {
    const bool is_yield = std::exchange(session_->remaining_read_count, kMaxBurstReadCount) == 0;
    transport_->notify_when_readable(timer, is_yield ? TimePoint() : deadline);
  }

  Task<Result<void>> write_all(BufferChain bytes, Duration stall_timeout) override {
    while (!bytes.empty()) {
      const Buffer record = bytes.take_prefix(std::min(bytes.size(), kMaxRecordBytes)).flatten();
      current_key_bytes_ += record.size();
      if (current_key_bytes_ > max_bytes_per_key_) {
        current_key_bytes_ = record.size();
        SSL_key_update(get_ssl(), SSL_KEY_UPDATE_NOT_REQUESTED);  // It has no effect in TLS 1.2.
      }
      ERR_clear_error();
      if (SSL_write(get_ssl(), record.data(), static_cast<int>(record.size())) <= 0) {
        co_return make_error(ErrorCode::kConnectionLost, "TLS write failed: {}", take_openssl_error());
      }
      if (bytes.empty() || session_->output.size() >= kMaxCiphertextBatchBytes)
        ZS_CO_TRY(co_await flush_output(stall_timeout));
    }
    co_return {};
  }

  Task<size_t> wait_for_write_capacity(Duration timeout) override {
    return transport_->wait_for_write_capacity(timeout);
  }

  Task<> shutdown_write() override {
    SSL_shutdown(get_ssl());
    if (co_await flush_output(kControlWriteTimeout)) co_await transport_->shutdown_write();
  }

 private:
  bool has_received_close_notify() { return (SSL_get_shutdown(get_ssl()) & SSL_RECEIVED_SHUTDOWN) != 0; }

  bool try_decrypt(TimePoint deadline, Result<Buffer>& result) {
    while (true) {
      result = decrypt_input();
      if (result && !result->empty()) bytes_since_plaintext_ = 0;
      if (!result || !result->empty() || has_received_close_notify()) return true;
      if (session_->remaining_read_count == 0 || !transport_->try_read(deadline, result)) return false;
      // Many clients omit close_notify. HTTP and RPC framing detect truncation.
      if (!result || result->empty()) return true;
      bytes_since_plaintext_ += result->size();
      session_->input.append(std::exchange(*result, {}));
    }
  }

  // Returns an empty buffer if no complete record is buffered. An error is returned after the bytes that precede it.
  Result<Buffer> decrypt_input() {
    const std::span<char> space = get_receive_space();
    size_t size = 0;
    ERR_clear_error();
    while (read_status_ && size < space.size() && (!session_->input.empty() || SSL_has_pending(get_ssl()) == 1)) {
      const int status = SSL_read(get_ssl(), &space[size], static_cast<int>(space.size() - size));
      if (status <= 0) {
        if (SSL_get_error(get_ssl(), status) != SSL_ERROR_ZERO_RETURN) read_status_ = session_->check_status(status);
        break;
      }
      size += status;
    }
    if (size > 0) return take_received_bytes(size);
    ZS_TRY(read_status_);
    return Buffer();
  }

  Task<Result<void>> flush_output(Duration stall_timeout) {
    return transport_->write_all(std::exchange(session_->output, {}), stall_timeout);
  }

  std::unique_ptr<Stream> transport_;
  const uint64_t max_bytes_per_key_;
  uint64_t current_key_bytes_ = 0;
  size_t bytes_since_plaintext_ = 0;  // Of ciphertext.
  BufferChain read_ahead_;            // Plaintext.
  Result<void> read_status_;
  const std::shared_ptr<TlsSession> session_;
};

Result<void> trust_certificates(SSL_CTX* context, std::string_view text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())),
                                                        BIO_free);
  size_t certificate_count = 0;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificate_count += X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate);
    X509_free(certificate);
  }
  const bool has_ended = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string error = take_openssl_error();
  if (has_ended && certificate_count > 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the certificate authorities are not certificates in PEM format: {}",
                    error);
}

Result<void> load_certificates(SSL_CTX* context, const TlsOptions& options) {
  const auto check_loaded = [](int status, std::string_view name, const std::string& path) -> Result<void> {
    if (status == 1) return {};
    return make_error(ErrorCode::kInvalidArgument, "cannot load TLS {}='{}': {}", name, path, take_openssl_error());
  };
  ERR_clear_error();
  if (!options.certificate_file.empty() || !options.private_key_file.empty()) {
    ZS_TRY(check_loaded(SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()),
                        "certificate_file", options.certificate_file));
    ZS_TRY(check_loaded(SSL_CTX_use_PrivateKey_file(context, options.private_key_file.c_str(), SSL_FILETYPE_PEM),
                        "private_key_file", options.private_key_file));
    ZS_TRY(check_loaded(SSL_CTX_check_private_key(context), "private_key_file", options.private_key_file));
  }
  if (!options.ca_certificates.empty()) return trust_certificates(context, options.ca_certificates);
  return check_loaded(options.ca_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                                              : SSL_CTX_load_verify_file(context, options.ca_file.c_str()),
                      "ca_file", options.ca_file);
}

// It has a random ticket key, and no certificates.
std::shared_ptr<SSL_CTX> create_empty_context() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new_ex(nullptr, load_gcm_provider(), TLS_method()), SSL_CTX_free);
  ZS_CHECK(context != nullptr, "{}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // Without SSL_MODE_NO_AUTO_CHAIN, each handshake searches the trust store for the certificate's issuers.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Sessions resume from tickets, which need no memory on the server.
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 1);
  const uint8_t session_id_context = 1;
  SSL_CTX_set_session_id_context(context.get(), &session_id_context, sizeof(session_id_context));
  return context;
}

// OpenSSL parses a certificate's extensions on first use, which races between concurrent handshakes.
void cache_trusted_extensions(SSL_CTX* context) {
  const STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      X509_get_extension_flags(certificate);
  }
  ERR_clear_error();  // A handshake that needs a malformed certificate reports it.
}

Result<std::shared_ptr<SSL_CTX>> create_openssl_context(const TlsOptions& options) {
  std::shared_ptr<SSL_CTX> context = create_empty_context();
  ZS_TRY(load_certificates(context.get(), options));
  cache_trusted_extensions(context.get());
  return context;
}

// Other threads may be using `original`, so its own key cannot be changed.
std::shared_ptr<SSL_CTX> copy_with_new_ticket_key(SSL_CTX* original) {
  std::shared_ptr<SSL_CTX> context = create_empty_context();
  SSL_CTX_set1_cert_store(context.get(), SSL_CTX_get_cert_store(original));
  if (X509* certificate = SSL_CTX_get0_certificate(original)) {
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(original, static_cast<void*>(&chain));
    ZS_CHECK(SSL_CTX_use_cert_and_key(context.get(), certificate, SSL_CTX_get0_privatekey(original), chain, 1) == 1,
             "{}", take_openssl_error());
  }
  return context;
}

std::optional<int64_t> find_expiration_unix_s(const X509* certificate) {
  tm time{};
  if (certificate == nullptr || ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) != 1) return std::nullopt;
  return timegm(&time);
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::create(TlsOptions options) {
  std::shared_ptr<TlsContext> context(new TlsContext(std::move(options)));
  ZS_ASSIGN(context->context_, create_openssl_context(context->options_));
  return context;
}

Result<void> TlsContext::check_certificate() { return check_presented_certificate(get_context().get(), options_); }

Result<void> TlsContext::reload_certificates() {
  ZS_ASSIGN(const std::shared_ptr<SSL_CTX> context, create_openssl_context(options_));
  ZS_TRY(check_presented_certificate(context.get(), options_));
  const std::scoped_lock lock(mutex_);
  context_ = context;
  return {};
}

std::optional<int64_t> TlsContext::get_expiration_unix_s() {
  const std::shared_ptr<SSL_CTX> context = get_context();
  return find_expiration_unix_s(SSL_CTX_get0_certificate(context.get()));
}

std::shared_ptr<SSL_CTX> TlsContext::get_context() {
  const std::scoped_lock lock(mutex_);
  if (const auto time = std::chrono::steady_clock::now(); time - ticket_key_time_ >= options_.ticket_key_lifetime) {
    context_ = copy_with_new_ticket_key(context_.get());
    ticket_key_time_ = time;
  }
  return context_;
}

Task<Result<std::unique_ptr<Stream>>> TlsContext::accept_session(std::unique_ptr<Stream> transport, TimePoint deadline,
                                                                 CpuThrottle* throttle) {
  auto stream = std::make_unique<TlsStream>(get_context().get(), std::move(transport), options_.max_bytes_per_key);
  SSL_set_accept_state(stream->get_ssl());
  if (options_.require_client_certificate) {
    SSL_set_verify(stream->get_ssl(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  // OpenSSL allocates its handshake buffers in the first step, so a queued or silent client has none.
  ZS_CO_TRY(co_await stream->read_handshake_input(deadline));
  ZS_CO_TRY(co_await stream->perform_handshake(deadline, throttle));
  co_return stream;
}

Task<Result<std::unique_ptr<Stream>>> TlsContext::connect_session(std::unique_ptr<Stream> transport, std::string host,
                                                                  TimePoint deadline, CpuThrottle* throttle) {
  auto stream = std::make_unique<TlsStream>(get_context().get(), std::move(transport), options_.max_bytes_per_key);
  SSL* ssl = stream->get_ssl();
  SSL_set_connect_state(ssl);
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  if (SSL_set1_host(ssl, host.c_str()) != 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid TLS host='{}'", host);
  }
  if (!is_ip_address(host)) SSL_set_tlsext_host_name(ssl, host.c_str());
  ZS_CO_TRY(co_await stream->perform_handshake(deadline, throttle));
  co_return stream;
}

Task<Result<int64_t>> TlsContext::read_peer_expiration_unix_s(std::unique_ptr<Stream> transport, std::string host,
                                                              TimePoint deadline) {
  ZS_CO_ASSIGN(const auto stream, co_await connect_session(std::move(transport), std::move(host), deadline));
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(static_cast<TlsStream&>(*stream).get_ssl());
  int64_t expiration_unix_s = INT64_MAX;
  for (int index = 0; index < sk_X509_num(chain); ++index)
    expiration_unix_s =
        std::min(expiration_unix_s, find_expiration_unix_s(sk_X509_value(chain, index)).value_or(INT64_MAX));
  co_await stream->shutdown_write();
  co_return expiration_unix_s;
}

}  // namespace zonestore
