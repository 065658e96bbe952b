#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "gateway/chunk_cache.h"
#include "gateway/request_timing.h"
#include "http/server.h"
#include "http/trusted_proxies.h"
#include "s3/admission.h"

namespace zonestore {

// The drives of one target.
struct DriveSettings {
  std::string backend = "file";
  uint64_t drive_size = uint64_t{1} << 30;
  uint64_t zone_size = uint64_t{4} << 20;
  uint64_t block_size = 512;
};

// The contents of a configuration file. All nodes and administrative commands of a cluster can share one file.
struct Settings {
  struct Node {
    std::string name;
    std::string listen;
    std::string advertise_host;
    std::string metrics_listen;
  };

  std::vector<std::string> etcd_endpoints = {"http://127.0.0.1:2379"};
  std::string cluster_secret;
  std::string previous_cluster_secret;
  std::string rehearsal;
  std::string access_key_id;
  std::string secret_access_key;
  std::string cluster_certificate_file;
  std::string cluster_private_key_file;
  std::string cluster_ca_file;
  std::vector<std::string> allow_plaintext;
  std::string log_level = "info";

  Node gateway = {.listen = "127.0.0.1:7100", .metrics_listen = "127.0.0.1:7011"};
  uint64_t thread_count = 1;
  std::string s3_listen = "127.0.0.1:9000";
  // It saves an append the hop between threads (journal/owner-routing.md). It is 0, and so off, by default, because
  // x-zonestore-owner then names ports that a firewall may block. Set it with several threads and owner routing.
  uint64_t s3_thread_port = 0;
  std::string certificate_file;
  std::string private_key_file;
  std::string virtual_host_domain;
  std::string access_log;
  TrustedProxies trusted_proxies;
  uint64_t close_wait_ms = kDefaultCloseWait / 1ms;
  uint64_t lifecycle_day_seconds = 86400;
  std::string batching = "auto";  // journal/batching.md
  std::string replication;        // See choose_replication().
  uint64_t repair_rate = 0;
  uint64_t chunk_cache_size = kDefaultChunkCacheBytes;
  uint64_t index_memory_limit = 0;  // 0 selects a share of the machine's memory.
  uint64_t max_connections = HttpServerOptions().max_connections;
  AdmissionLimits admission_limits;

  Node target = {.listen = "127.0.0.1:7002", .metrics_listen = "127.0.0.1:7012"};
  uint64_t target_thread_count = 1;
  std::string failure_domain;
  std::vector<std::string> drive_paths;
  DriveSettings drives;

  Node controller = {.listen = "127.0.0.1:7003", .metrics_listen = "127.0.0.1:7013"};
  std::optional<uint64_t> restart_grace_seconds;
  std::string status_listen = "127.0.0.1:7000";
  std::string status_password;
};

// One configuration key. Its flag is its key with `-` for `_`.
struct SettingDefinition {
  enum class Kind : uint8_t {
    kScalar,
    kList,
    kSecret,  // It has no flag, but the environment variable ZONESTORE_<KEY>. Messages never contain its value.
  };

  std::string_view table;  // Empty for the top level.
  std::string_view key;
  std::string_view help;
  // The error says what is expected.
  std::function<Result<void>(const std::vector<std::string>&)> assign_values;
  Kind kind = Kind::kScalar;
};

// The definitions refer to `settings`.
std::vector<SettingDefinition> define_settings(Settings& settings);

// Errors name the file, the line and the key.
Result<void> load_settings_file(const std::string& path, Settings& settings);
// Loads the file, and returns one line for each key that it sets. Secrets are masked.
Result<std::string> describe_settings_file(const std::string& path, Settings& settings);
Result<void> load_environment_secrets(Settings& settings);

// Parses a byte count with an optional unit, such as 4096, 64MiB or 1.5 TB.
Result<uint64_t> parse_size(std::string_view text);

}  // namespace zonestore
