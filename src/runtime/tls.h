#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/cpu_throttle.h"
#include "runtime/stream.h"

struct ssl_ctx_st;

namespace zonestore {

// All files are in PEM format.
struct TlsOptions {
  // The certificate chain presented to peers. A server requires it; a client may have one.
  std::string certificate_file;
  std::string private_key_file;
  // The authorities that sign peers' certificates. If empty, the system's trust store.
  std::string ca_file;
  std::string ca_certificates;  // The content of such a file, instead of it.
  // The name or address by which peers reach this node, which the certificate must list. Empty if it is unknown.
  std::string advertised_host;
  bool require_client_certificate = false;
  // TLS 1.3 limits an AES-GCM key to about 390 GB (RFC 8446, section 5.5), which OpenSSL does not enforce.
  uint64_t max_bytes_per_key = uint64_t{64} << 30;
  // The key of the session tickets decrypts every TLS 1.2 session that used it. Replacing it ends their resumption.
  Duration ticket_key_lifetime = 24h;
};

// The TLS configuration (version 1.2 or later) of a client, a server or both. Thread-safe. Threads that share a
// context accept each other's session tickets.
class TlsContext {
 public:
  // It does not call check_certificate(), so a node whose clock is wrong after a power loss still starts.
  static Result<std::shared_ptr<TlsContext>> create(TlsOptions options);

  // See check_presented_certificate().
  Result<void> check_certificate();
  // Reads and checks the files again, for new connections. After an error the previous certificates stay in use.
  Result<void> reload_certificates();
  // Of the certificate that is presented to peers, if there is one.
  std::optional<int64_t> get_expiration_unix_s();

  // Each performs a handshake on `transport` and returns the encrypted stream. Its public-key operations take up to
  // several milliseconds. With a `throttle`, they run on another thread (journal/tls-cost.md).
  Task<Result<std::unique_ptr<Stream>>> accept_session(std::unique_ptr<Stream> transport, TimePoint deadline,
                                                       CpuThrottle* throttle = nullptr);
  Task<Result<std::unique_ptr<Stream>>> connect_session(std::unique_ptr<Stream> transport, std::string host,
                                                        TimePoint deadline, CpuThrottle* throttle = nullptr);
  // Performs a client's handshake, and returns the earliest expiration in the server's verified chain.
  Task<Result<int64_t>> read_peer_expiration_unix_s(std::unique_ptr<Stream> transport, std::string host,
                                                    TimePoint deadline);

 private:
  explicit TlsContext(TlsOptions options) : options_(std::move(options)) {}
  // Replaces the context, and so its ticket key, after `ticket_key_lifetime`.
  std::shared_ptr<ssl_ctx_st> get_context();

  const TlsOptions options_;
  std::mutex mutex_;
  std::shared_ptr<ssl_ctx_st> context_;
  std::chrono::steady_clock::time_point ticket_key_time_ = std::chrono::steady_clock::now();
};

}  // namespace zonestore
