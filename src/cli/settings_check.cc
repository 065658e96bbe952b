#include "cli/settings_check.h"

#include <algorithm>

#include "cli/cluster_connection.h"
#include "cli/node_commands.h"
#include "http/client.h"
#include "runtime/socket_address.h"
#include "runtime/tls.h"
#include "s3/auth/credentials.h"

namespace zonestore {
namespace {

// It resolves no name, because the answer could change.
bool is_loopback_address(std::string_view address) {
  const std::string host = parse_host_port(address).value_or(HostPort()).host;
  return host == "localhost" || host == "::1" || (is_ip_address(host) && host.starts_with("127."));
}

const Settings::Node& get_role_node(const Settings& settings, std::string_view role) {
  if (role == "controller") return settings.controller;
  return role == "gateway" ? settings.gateway : settings.target;
}

Result<void> check_tls_files(TlsOptions options) {
  if (!options.certificate_file.empty() || !options.private_key_file.empty() || !options.ca_file.empty()) {
    ZS_ASSIGN(const auto context, TlsContext::create(std::move(options)));
    ZS_TRY(context->check_certificate());
  }
  return {};
}

}  // namespace

Result<void> check_encryption(const Settings& settings, std::string_view role) {
  const auto check_plaintext = [&](std::string_view traffic, std::string_view key, std::string_view address,
                                   std::string_view remedy) -> Result<void> {
    if (is_loopback_address(address) || std::ranges::count(settings.allow_plaintext, traffic) > 0) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} is not on loopback and has no TLS: {} (see `zonestore certificate create`), or add \"{}\" "
                      "to allow_plaintext if the network is trusted",
                      key, address, remedy, traffic);
  };
  for (const std::string& url : settings.etcd_endpoints) {
    ZS_ASSIGN(const HttpEndpoint endpoint, parse_http_endpoint(url));
    if (!endpoint.is_https) ZS_TRY(check_plaintext("etcd", "etcd_endpoints", endpoint.address, "use https://"));
  }
  if (role.empty()) return {};
  if (settings.cluster_certificate_file.empty()) {
    constexpr std::string_view kRemedy = "set cluster_certificate_file, cluster_private_key_file and cluster_ca_file";
    const Settings::Node& node = get_role_node(settings, role);
    ZS_TRY(check_plaintext("cluster", fmt::format("{}.listen", role), node.listen, kRemedy));
    if (role == "controller" && !settings.status_password.empty()) {
      ZS_TRY(check_plaintext("cluster", "controller.status_listen", settings.status_listen, kRemedy));
    }
  }
  if (role != "gateway" || !settings.certificate_file.empty()) return {};
  return check_plaintext("s3", "gateway.s3_listen", settings.s3_listen, "set certificate_file and private_key_file");
}

Result<void> check_thread_ports(const Settings& settings) {
  const uint64_t first_port = settings.s3_thread_port;
  const uint64_t last_port = first_port + settings.thread_count - 1;
  const uint16_t shared_port = parse_host_port(settings.s3_listen).value_or(HostPort()).port;
  if (first_port == 0 || (last_port <= UINT16_MAX && (shared_port < first_port || shared_port > last_port))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "gateway.s3_thread_port={} with threads={} needs the ports up to {}, which must be below 65536 "
                    "and differ from that of s3_listen={}",
                    first_port, settings.thread_count, last_port, settings.s3_listen);
}

Replication choose_replication(const Settings& settings) {
  const bool is_direct =
      settings.replication.empty() ? is_loopback_address(settings.gateway.listen) : settings.replication == "direct";
  return is_direct ? Replication::kDirect : Replication::kRelay;
}

Result<void> check_settings(const Settings& settings, std::string_view role) {
  ZS_TRY(check_encryption(settings, role));
  Settings::Node node = get_role_node(settings, role);
  // With the default address, the file may not be meant for this role.
  if (node.listen == get_role_node(Settings(), role).listen) node.listen.clear();
  ZS_TRY(check_tls_files(make_cluster_tls_options(settings, node)));
  if (role == "target" && settings.drives.backend != "zns") ZS_TRY(make_drive_geometry(settings.drives));
  if (role != "gateway") return {};
  ZS_TRY(check_thread_ports(settings));
  if (!settings.access_key_id.empty() && !settings.secret_access_key.empty()) {
    ZS_TRY(validate_access_key({settings.access_key_id, settings.secret_access_key}));
  }
  return check_tls_files(
      {.certificate_file = settings.certificate_file, .private_key_file = settings.private_key_file});
}

std::vector<std::string_view> list_missing_keys(const Settings& settings, std::string_view role) {
  std::vector<std::string_view> keys;
  if (settings.cluster_secret.empty()) keys.emplace_back("cluster_secret");
  if (role == "gateway" && settings.access_key_id.empty()) keys.emplace_back("access_key_id");
  if (role == "gateway" && settings.secret_access_key.empty()) keys.emplace_back("secret_access_key");
  if (role == "target" && settings.failure_domain.empty()) keys.emplace_back("failure_domain");
  if (role == "target" && settings.drive_paths.empty()) keys.emplace_back("drives");
  return keys;
}

}  // namespace zonestore
