#include "cli/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "base/log.h"
#include "http/client.h"
#include "runtime/socket_address.h"
#include "s3/auth/credentials.h"
#include "s3/text.h"

namespace zonestore {
namespace {

using Values = std::vector<std::string>;
using Kind = SettingDefinition::Kind;

auto assign_text(std::string& field) {
  return [&field](const Values& values) -> Result<void> {
    field = values.back();
    return {};
  };
}

auto assign_secret(std::string& field) {
  return [&field](const Values& values) -> Result<void> {
    field = values.back();
    if (field.size() >= kMinSecretLength) return {};
    return make_error(ErrorCode::kInvalidArgument, "expected at least {} characters", kMinSecretLength);
  };
}

auto assign_identifier(std::string& field) {
  return [&field](const Values& values) -> Result<void> {
    constexpr size_t kMaxLength = 64;
    field = values.back();
    const auto is_allowed = [](char byte) { return absl::ascii_isalnum(byte) || byte == '-' || byte == '_'; };
    if (!field.empty() && field.size() <= kMaxLength && std::ranges::all_of(field, is_allowed)) return {};
    return make_error(ErrorCode::kInvalidArgument, "expected 1 to {} letters, digits, '-' or '_'", kMaxLength);
  };
}

auto assign_list(Values& field) {
  return [&field](const Values& values) -> Result<void> {
    const auto is_invalid = [&](const std::string& value) {
      return value.empty() || std::ranges::count(values, value) > 1;
    };
    if (values.empty() || std::ranges::any_of(values, is_invalid)) {
      return make_error(ErrorCode::kInvalidArgument, "expected one or more distinct, non-empty values");
    }
    field = values;
    return {};
  };
}

auto assign_urls(Values& field) {
  return [&field](const Values& values) -> Result<void> {
    for (const std::string& url : values) {
      if (url.contains(',') || !parse_http_endpoint(url)) {
        return make_error(ErrorCode::kInvalidArgument, "expected a list of http://HOST:PORT or https://HOST:PORT");
      }
    }
    return assign_list(field)(values);
  };
}

auto assign_choice(std::string& field, Values choices) {
  return [&field, choices = std::move(choices)](const Values& values) -> Result<void> {
    field = absl::AsciiStrToLower(values.back());
    if (std::ranges::count(choices, field) == 0)
      return make_error(ErrorCode::kInvalidArgument, "expected one of: {}", fmt::join(choices, ", "));
    return {};
  };
}

auto assign_choices(Values& field, Values choices) {
  return [&field, choices = std::move(choices)](const Values& values) -> Result<void> {
    field.clear();
    for (const std::string& value : values) ZS_TRY(assign_choice(field.emplace_back(), choices)({value}));
    return {};
  };
}

auto assign_networks(TrustedProxies& field) {
  return [&field](const Values& values) -> Result<void> {
    ZS_ASSIGN(field, TrustedProxies::parse_networks(values));
    return {};
  };
}

auto assign_address(std::string& field) {
  return [&field](const Values& values) -> Result<void> {
    field = values.back();
    if (field.find_first_of("/ ") != std::string::npos || !parse_host_port(field))
      return make_error(ErrorCode::kInvalidArgument, "expected HOST:PORT");
    return {};
  };
}

auto assign_integer(uint64_t& field, uint64_t minimum, uint64_t maximum) {
  return [&field, minimum, maximum](const Values& values) -> Result<void> {
    if (absl::SimpleAtoi(values.back(), &field) && field >= minimum && field <= maximum) return {};
    return make_error(ErrorCode::kInvalidArgument, "expected an integer from {} to {}", minimum, maximum);
  };
}

auto assign_size(uint64_t& field, uint64_t minimum = 1) {
  return [&field, minimum](const Values& values) -> Result<void> {
    ZS_ASSIGN(field, parse_size(values.back()));
    if (field >= minimum) return {};
    return make_error(ErrorCode::kInvalidArgument, "expected at least {} bytes", minimum);
  };
}

auto assign_block_size(uint64_t& field) {
  return [&field](const Values& values) -> Result<void> {
    field = parse_size(values.back()).value_or(0);
    if (field == 512 || field == 4096) return {};
    return make_error(ErrorCode::kInvalidArgument, "expected 512 or 4096");
  };
}

void define_node_settings(std::vector<SettingDefinition>& definitions, std::string_view table, Settings::Node& node) {
  definitions.insert(
      definitions.end(),
      {
          {table, "name", "Unique in the cluster, and the same after a restart (default: ROLE-HOSTNAME)",
           assign_text(node.name)},
          {table, "listen", "HOST:PORT for other nodes. A gateway uses one consecutive port per thread",
           assign_address(node.listen)},
          {table, "advertise_host", "The host by which others reach this node. Required if it listens on 0.0.0.0",
           assign_text(node.advertise_host)},
          {table, "metrics_listen", "HOST:PORT for /metrics, /health and /ready", assign_address(node.metrics_listen)},
      });
}

}  // namespace

std::vector<SettingDefinition> define_settings(Settings& settings) {
  std::vector<SettingDefinition> definitions = {
      {"", "etcd_endpoints", "The client URL of each etcd member", assign_urls(settings.etcd_endpoints), Kind::kList},
      {"", "cluster_secret", "", assign_secret(settings.cluster_secret), Kind::kSecret},
      {"", "previous_cluster_secret", "", assign_secret(settings.previous_cluster_secret), Kind::kSecret},
      {"", "rehearsal", "Names a rehearsal on copies of the drives, and isolates it from the live cluster",
       assign_identifier(settings.rehearsal)},
      {"", "access_key_id", "", assign_text(settings.access_key_id), Kind::kSecret},
      {"", "secret_access_key", "", assign_text(settings.secret_access_key), Kind::kSecret},
      {"", "cluster_certificate_file", "Enables TLS between nodes, and is presented to etcd",
       assign_text(settings.cluster_certificate_file)},
      {"", "cluster_private_key_file", "The key of the cluster certificate",
       assign_text(settings.cluster_private_key_file)},
      {"", "cluster_ca_file", "The authority that signs the certificates of nodes and etcd",
       assign_text(settings.cluster_ca_file)},
      {"", "allow_plaintext", "The traffic that may leave loopback without TLS: some of cluster, etcd and s3",
       assign_choices(settings.allow_plaintext, {"cluster", "etcd", "s3"}), Kind::kList},
      {"", "log_level", "debug, info, warning or error",
       assign_choice(settings.log_level, {"debug", "info", "warning", "error"})},

      {"gateway", "threads", "Event loops; use one per core", assign_integer(settings.thread_count, 1, 256)},
      {"gateway", "s3_listen", "HOST:PORT for S3 clients", assign_address(settings.s3_listen)},
      {"gateway", "s3_thread_port", "Thread N also serves S3 on this port plus N, which x-zonestore-owner names",
       assign_integer(settings.s3_thread_port, 0, UINT16_MAX)},
      {"gateway", "certificate_file", "Enables TLS for S3. SIGHUP reloads it", assign_text(settings.certificate_file)},
      {"gateway", "private_key_file", "The key of the S3 certificate", assign_text(settings.private_key_file)},
      {"gateway", "virtual_host_domain", "Makes BUCKET.DOMAIN address a bucket",
       assign_text(settings.virtual_host_domain)},
      {"gateway", "access_log", "The file that records who read or deleted what", assign_text(settings.access_log)},
      {"gateway", "trusted_proxies",
       "The addresses or networks whose X-Forwarded-For and X-Forwarded-Connection headers are believed",
       assign_networks(settings.trusted_proxies), Kind::kList},
      {"gateway", "close_wait_ms", "How long a mutation that could undo a later one waits for its client's close",
       assign_integer(settings.close_wait_ms, 0, 1000)},
      {"gateway", "lifecycle_day_seconds", "The length of a day in lifecycle rules; for tests",
       assign_integer(settings.lifecycle_day_seconds, 1, 86400)},
      {"gateway", "replication",
       "relay sends a payload to one target, which forwards it; direct sends it to all three (default on loopback)",
       assign_choice(settings.replication, {"direct", "relay"})},
      {"gateway", "batching", "auto delays the writes of many clients by some milliseconds to save CPU; off does not",
       assign_choice(settings.batching, {"auto", "off"})},
      {"gateway", "repair_rate",
       "The bytes per second of repair that each thread may start (default: the targets set the rate)",
       assign_size(settings.repair_rate)},
      {"gateway", "chunk_cache_size", "Memory per thread for repeatedly read data; 0 disables the cache",
       assign_size(settings.chunk_cache_size, /*minimum=*/0)},
      {"gateway", "index_memory_limit", "Memory for the indexes of all its ranges; 80% of the machine's by default",
       assign_size(settings.index_memory_limit)},
      {"gateway", "max_connections", "S3 connections per thread",
       assign_integer(settings.max_connections, 1, 1'000'000)},
      {"gateway", "max_active_requests", "Requests in progress per thread",
       assign_integer(settings.admission_limits.max_active_requests, 1, 1'000'000)},
      {"gateway", "small_body_budget", "Memory per thread for bodies up to 256 KiB",
       assign_size(settings.admission_limits.small_body_budget_bytes, AdmissionLimits().max_small_body_size)},
      {"gateway", "large_body_budget", "Memory per thread for larger bodies",
       assign_size(settings.admission_limits.large_body_budget_bytes, AdmissionLimits().stream_window_bytes)},

      {"target", "threads", "One serves the drives, and any others the connections",
       assign_integer(settings.target_thread_count, 1, 64)},
      {"target", "failure_domain", "The rack or site. Replicas go to three different ones",
       assign_text(settings.failure_domain)},
      {"target", "drives", "The file or block device of each drive; for memory drives, a label",
       assign_list(settings.drive_paths), Kind::kList},
      {"target", "backend",
       "file, zns (NVMe zoned namespaces, which report their own geometry), or memory (the data ends with the process)",
       assign_choice(settings.drives.backend, {"file", "memory", "zns"})},
      {"target", "drive_size", "The capacity of each drive", assign_size(settings.drives.drive_size)},
      {"target", "zone_size", "The capacity of each zone", assign_size(settings.drives.zone_size)},
      {"target", "block_size", "512 or 4096", assign_block_size(settings.drives.block_size)},

      {"controller", "restart_grace_seconds",
       "How long a target may be down before its data is copied elsewhere (default: 20 to 600, by its stored bytes)",
       [&settings](const Values& values) {
         return assign_integer(settings.restart_grace_seconds.emplace(), 0, 86400)(values);
       }},
      {"controller", "status_listen", "HOST:PORT for the status page, which status_password enables",
       assign_address(settings.status_listen)},
      {"controller", "status_password", "", assign_secret(settings.status_password), Kind::kSecret},
  };
  define_node_settings(definitions, "gateway", settings.gateway);
  define_node_settings(definitions, "target", settings.target);
  define_node_settings(definitions, "controller", settings.controller);
  return definitions;
}

Result<void> load_environment_secrets(Settings& settings) {
  for (const SettingDefinition& definition : define_settings(settings)) {
    if (definition.kind != Kind::kSecret) continue;
    const std::string variable = "ZONESTORE_" + absl::AsciiStrToUpper(std::string(definition.key));
    const char* value = std::getenv(variable.c_str());
    if (value == nullptr) continue;
    if (absl::StripAsciiWhitespace(value) != value)
      log_warning("{} starts or ends with white space, which is part of its value", variable);
    if (const Result<void> result = definition.assign_values({value}); !result) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", variable, result.error().message);
    }
  }
  return {};
}

Result<uint64_t> parse_size(std::string_view text) {
  const size_t unit_start = text.find_last_of("0123456789") + 1;
  const std::string unit = absl::AsciiStrToUpper(absl::StripAsciiWhitespace(std::string(text.substr(unit_start))));
  double factor = unit.empty() || unit == "B" ? 1 : 0;
  constexpr std::string_view kPrefixes = "KMGTP";
  if (const size_t index = kPrefixes.find(unit[0]); index != std::string_view::npos) {
    if (unit.substr(1) == "B") factor = std::pow(1000, index + 1);
    if (unit.substr(1) == "IB" || unit.size() == 1) factor = std::pow(1024, index + 1);
  }
  double number = 0;
  if (factor == 0 || !absl::SimpleAtod(std::string(text.substr(0, unit_start)), &number) || number < 0 ||
      !(number * factor <= 0x1p60) || (factor == 1 && number != std::floor(number))) {
    return make_error(ErrorCode::kInvalidArgument, "expected a size such as 4096, 64MiB or 1GiB");
  }
  return static_cast<uint64_t>(std::llround(number * factor));
}

}  // namespace zonestore
