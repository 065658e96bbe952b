#pragma once

#include <filesystem>

#include "base/result.h"

namespace zonestore {

// Creates an authority (ca.crt, ca.key) in `directory`, and with it the loopback certificates s3.crt and cluster.crt,
// each with its .key file. It runs the openssl command.
Result<void> create_local_certificates(const std::filesystem::path& directory);

}  // namespace zonestore
