#pragma once

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/mman.h>

#include "base/log.h"
#include "runtime/tls.h"

namespace zonestore {

// A self-signed certificate for 127.0.0.1 and its private key, in one PEM file in memory.
class TestCertificate {
 public:
  TestCertificate() { generate_certificate(); }

  void clear_file() { ZS_CHECK(ftruncate(file_.get(), 0) == 0); }

  // The validity period is relative to now.
  void generate_certificate(int64_t start_s = -3600, int64_t end_s = 3600) {
    const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
    const std::shared_ptr<X509> certificate(X509_new(), X509_free);
    const std::shared_ptr<X509_EXTENSION> alternative_name(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "IP:127.0.0.1"), X509_EXTENSION_free);
    X509_NAME* subject = X509_get_subject_name(certificate.get());
    X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("test"), -1, -1, 0);
    X509_set_issuer_name(certificate.get(), subject);
    X509_set_version(certificate.get(), X509_VERSION_3);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), start_s);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), end_s);
    X509_set_pubkey(certificate.get(), key.get());
    X509_add_ext(certificate.get(), alternative_name.get(), -1);
    ZS_CHECK(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0);
    const std::shared_ptr<BIO> output(BIO_new_file(get_path().c_str(), "w"), BIO_free);
    ZS_CHECK(PEM_write_bio_X509(output.get(), certificate.get()) == 1);
    ZS_CHECK(PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
  }

  std::string get_path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

  // The context presents this certificate, and requires it of servers and clients.
  std::shared_ptr<TlsContext> create_context() const {
    const auto context = TlsContext::create({.certificate_file = get_path(),
                                             .private_key_file = get_path(),
                                             .ca_file = get_path(),
                                             .require_client_certificate = true});
    ZS_CHECK(context.has_value(), "{}", context.error().message);
    return *context;
  }

 private:
  FileDescriptor file_{memfd_create("certificate", MFD_CLOEXEC)};
};

}  // namespace zonestore
