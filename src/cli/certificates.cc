#include "cli/certificates.h"

#include <fmt/ranges.h>

#include <regex>
#include <set>

#include "cli/local/process.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

namespace fs = std::filesystem;

// Replacing the authority would change every machine at once, so it outlives any certificate.
constexpr uint32_t kAuthorityLifetimeDays = 36500;

Result<void> run_openssl(const CertificateRequest& request, std::vector<std::string> options) {
  options.insert(options.begin(),
                 {"openssl", "req", "-x509", "-newkey=ec", "-pkeyopt=ec_paramgen_curve:P-256", "-noenc",
                  fmt::format("-days={}", request.lifetime_days), "-subj=/O=ZoneStore/OU=" + request.name, "-keyout",
                  request.directory / (request.name + ".key"), "-out", request.directory / (request.name + ".crt")});
  ZS_TRY(run_program(std::move(options)));
  return {};
}

// A renewal that omits a machine would cut it off at its next restart.
Result<std::set<std::string>> add_previous_hosts(const CertificateRequest& request) {
  std::set<std::string> hosts(request.hosts.begin(), request.hosts.end());
  const fs::path path = request.directory / (request.name + ".crt");
  if (!fs::exists(path)) return hosts;
  ZS_ASSIGN(const std::string text, run_program({"openssl", "x509", "-noout", "-ext=subjectAltName", "-in", path}));
  const std::regex entry(R"((?:DNS|IP Address):([^,\s]+))");
  hosts.insert(std::sregex_token_iterator(text.begin(), text.end(), entry, 1), {});
  return hosts;
}

Result<std::string> format_alternative_names(const std::set<std::string>& hosts) {
  const std::regex dns_name(R"((\*\.)?([\w-]{1,63}\.){0,30}[a-zA-Z][\w-]{0,62})");
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    if (!is_ip_address(host) && !std::regex_match(host, dns_name)) {
      return make_error(ErrorCode::kInvalidArgument, "host '{}': expected a DNS name or an IP address, without a port",
                        host);
    }
    names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace

Result<void> create_certificate(const CertificateRequest& request) {
  if (request.name == "ca" || !std::regex_match(request.name, std::regex(R"(\w[\w.-]{0,63})"))) {
    return make_error(ErrorCode::kInvalidArgument, "--name {}: expected a file name other than ca", request.name);
  }
  ZS_ASSIGN(const std::set<std::string> hosts, add_previous_hosts(request));
  ZS_ASSIGN(const std::string alternative_names, format_alternative_names(hosts));
  const fs::path authority = request.directory / "ca.crt";
  const fs::path authority_key = request.directory / "ca.key";
  if (fs::exists(authority) != fs::exists(authority_key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has only one of ca.crt and ca.key: use the directory in which the authority was created",
                      request.directory.string());
  }
  if (!fs::exists(authority)) {
    fs::create_directories(request.directory);
    ZS_TRY(run_openssl({.directory = request.directory, .name = "ca", .lifetime_days = kAuthorityLifetimeDays},
                       {"-addext=keyUsage=critical,keyCertSign"}));
  }
  // etcd's JSON gateway connects to its own member with the server's certificate, which therefore needs clientAuth.
  // With clientAuth, the key of the S3 certificate, which proxies may hold, would give write access to etcd.
  const std::string usage = request.name == "s3" ? "serverAuth" : "serverAuth,clientAuth";
  return run_openssl(request, {"-CA", authority, "-CAkey", authority_key, "-addext=basicConstraints=CA:FALSE",
                               "-addext=extendedKeyUsage=" + usage, "-addext=subjectAltName=" + alternative_names});
}

}  // namespace zonestore
