#include "runtime/certificate_check.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/log.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

// Returns an X509_V_* code.
int verify_chain(SSL_CTX* context, X509* certificate, int purpose) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(X509_STORE_CTX_new(),
                                                                                     X509_STORE_CTX_free);
  ZS_CHECK(verification != nullptr &&
           X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context), certificate, intermediates) == 1);
  X509_STORE_CTX_set_purpose(verification.get(), purpose);
  const bool is_valid = X509_verify_cert(verification.get()) == 1;
  ERR_clear_error();
  return is_valid ? X509_V_OK : X509_STORE_CTX_get_error(verification.get());
}

bool lists_host(X509* certificate, const std::string& host) {
  return (is_ip_address(host) ? X509_check_ip_asc(certificate, host.c_str(), 0)
                              : X509_check_host(certificate, host.data(), host.size(), 0, nullptr)) == 1;
}

}  // namespace

Result<void> check_presented_certificate(SSL_CTX* context, const TlsOptions& options) {
  X509* certificate = SSL_CTX_get0_certificate(context);
  if (certificate == nullptr) return {};
  const int comparison = X509_cmp_timeframe(nullptr, X509_get0_notBefore(certificate), X509_get0_notAfter(certificate));
  if (comparison != 0) {
    return make_error(ErrorCode::kInvalidArgument, "TLS certificate_file='{}' {}", options.certificate_file,
                      comparison > 0 ? "has expired" : "is not yet valid by this host's clock");
  }
  if (!options.advertised_host.empty() && !lists_host(certificate, options.advertised_host)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "TLS certificate_file='{}' does not list this node's host={}: create it with the hosts of all nodes",
        options.certificate_file, options.advertised_host);
  }
  if (options.ca_file.empty()) return {};
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    const int code = verify_chain(context, certificate, purpose);
    if (code == X509_V_OK) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "TLS certificate_file='{}' fails verification for {} by ca_file='{}': {}",
                      options.certificate_file, purpose == X509_PURPOSE_SSL_SERVER ? "serverAuth" : "clientAuth",
                      options.ca_file, X509_verify_cert_error_string(code));
  }
  return {};
}

}  // namespace zonestore
