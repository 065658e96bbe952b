#include "cli/local/certificates.h"

#include "cli/local/process.h"

namespace zonestore {
namespace {

namespace fs = std::filesystem;

Result<void> create_certificate(const fs::path& directory, const std::string& name, std::vector<std::string> options) {
  options.insert(options.begin(), {"openssl", "req", "-x509", "-newkey=ec", "-pkeyopt=ec_paramgen_curve:P-256",
                                   "-noenc", "-days=3650", "-subj=/CN=ZoneStore local " + name, "-keyout",
                                   directory / (name + ".key"), "-out", directory / (name + ".crt")});
  ZS_TRY(run_program(std::move(options)));
  return {};
}

}  // namespace

Result<void> create_local_certificates(const fs::path& directory) {
  fs::create_directories(directory);
  ZS_TRY(create_certificate(directory, "ca", {"-addext=keyUsage=critical,keyCertSign"}));
  for (const char* name : {"s3", "cluster"}) {
    ZS_TRY(create_certificate(
        directory, name,
        {"-CA", directory / "ca.crt", "-CAkey", directory / "ca.key", "-addext=basicConstraints=CA:FALSE",
         "-addext=extendedKeyUsage=serverAuth,clientAuth", "-addext=subjectAltName=IP:127.0.0.1,DNS:localhost"}));
  }
  return {};
}

}  // namespace zonestore
