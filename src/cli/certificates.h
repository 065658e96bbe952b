#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace zonestore {

struct CertificateRequest {
  std::filesystem::path directory;
  std::string name = "cluster";
  std::vector<std::string> hosts;  // IP addresses and DNS names, which may start with "*.".
  uint32_t lifetime_days = 3650;
};

// Writes NAME.crt and NAME.key, for servers and, unless NAME is s3, clients. The authority in ca.crt and ca.key signs
// it, and is created if the directory has none. The hosts of a previous NAME.crt stay listed. It runs the openssl
// command.
Result<void> create_certificate(const CertificateRequest& request);

}  // namespace zonestore
