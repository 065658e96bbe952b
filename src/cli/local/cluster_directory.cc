#include "cli/local/cluster_directory.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/file.h>
#include <toml++/toml.h>

#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/certificates.h"
#include "cli/local/process.h"
#include "cli/node_commands.h"
#include "policy/zone_floors.h"
#include "runtime/listener.h"
#include "s3/auth/credentials.h"

namespace zonestore {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterShape, gateways, targets, failure_domains, drives, drive_size,
                                                zone_size, block_size, backend, replication, coordinators, threads,
                                                base_port, tls, cluster_tls)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalNode, name, role, pid, data_directory, metrics_url, endpoint,
                                                address, client_url, status_url, s3_thread_port)

namespace {

namespace fs = std::filesystem;

std::string format_toml(const toml::table& table) { return (std::ostringstream() << table << '\n').str(); }

Result<ClusterShape> grow_shape(const ClusterShape& current, const ClusterShape& requested,
                                const std::vector<std::string>& given_fields) {
  nlohmann::json shape = current;
  const nlohmann::json requested_fields = requested;
  for (const std::string& field : given_fields) {
    if (!shape.contains(field)) continue;
    // A target mounts new drives by restarting, which memory drives do not survive.
    const bool may_grow = field == "gateways" || field == "targets" || (field == "drives" && current.backend == "file");
    if (field != "replication" &&
        (may_grow ? requested_fields[field] < shape[field] : requested_fields[field] != shape[field])) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the existing cluster has --{} {}: omit the option, or use another --dir",
                        absl::StrReplaceAll(field, {{"_", "-"}}), shape[field].dump());
    }
    shape[field] = requested_fields[field];
  }
  return shape.get<ClusterShape>();
}

// Floors, open segments and running evacuations take a fixed number of zones per target and per range, which a small
// cluster lacks as garbage. See journal/gc-traffic.md.
uint64_t choose_zone_size(const ClusterShape& shape) {
  constexpr uint64_t kMinZonesPerTarget = 1000;
  constexpr uint64_t kMinZonesPerThread = 3000;
  // The last 16 KiB let a zone hold its header and envelopes besides a whole number of 64 KiB chunks.
  constexpr std::array<uint64_t, 2> kSmallerSizes{2064 << 10, 1040 << 10};
  uint64_t zone_size = shape.zone_size;
  for (const uint64_t smaller_size : kSmallerSizes) {
    const uint64_t zones_per_target = shape.drives * (shape.drive_size / zone_size);
    if (zones_per_target >= kMinZonesPerTarget &&
        zones_per_target * shape.targets >= kMinZonesPerThread * shape.gateways * shape.threads)
      break;
    zone_size = smaller_size;
  }
  return zone_size;
}

std::string get_url_address(const std::string& url) {
  const size_t start = url.find("//") + 2;
  return url.substr(start, url.find('/', start) - start);
}

std::string make_url(bool uses_tls, const std::string& address) {
  return (uses_tls ? "https://" : "http://") + address;
}

toml::table make_common_table(const Settings& settings) {
  toml::array etcd_endpoints;
  for (const std::string& url : settings.etcd_endpoints) etcd_endpoints.push_back(url);
  toml::table table{{"etcd_endpoints", etcd_endpoints},
                    {"cluster_secret", settings.cluster_secret},
                    {"access_key_id", settings.access_key_id},
                    {"secret_access_key", settings.secret_access_key}};
  if (!settings.rehearsal.empty()) table.insert("rehearsal", settings.rehearsal);
  if (!settings.cluster_certificate_file.empty()) {
    table.insert("cluster_certificate_file", settings.cluster_certificate_file);
    table.insert("cluster_private_key_file", settings.cluster_private_key_file);
    table.insert("cluster_ca_file", settings.cluster_ca_file);
  }
  return table;
}

toml::table make_node_table(const ClusterDirectory& directory, const LocalNode& node) {
  const ClusterShape& shape = directory.get_shape();
  toml::table table{
      {"name", node.name}, {"listen", node.address}, {"metrics_listen", get_url_address(node.metrics_url)}};
  if (node.role == "gateway") {
    table.insert("threads", shape.threads);
    table.insert("s3_listen", get_url_address(node.endpoint));
    if (node.s3_thread_port != 0) table.insert("s3_thread_port", node.s3_thread_port);
    table.insert("virtual_host_domain", "localhost");
    table.insert("access_log", (directory.get_path() / "logs" / (node.name + "-access.log")).string());
    if (shape.tls) {
      table.insert("certificate_file", directory.get_tls_path("s3.crt"));
      table.insert("private_key_file", directory.get_tls_path("s3.key"));
    }
  } else if (node.role == "controller") {
    table.insert("status_listen", get_url_address(node.status_url));
    table.insert("status_password", directory.get_settings().status_password);
  } else {
    const size_t index = std::stoul(node.name.substr(node.name.rfind('-') + 1));
    table.insert("failure_domain",
                 fmt::format("domain-{}", shape.failure_domains == 0 ? index : index % shape.failure_domains));
    table.insert("backend", shape.backend);
    table.insert("drive_size", static_cast<int64_t>(shape.drive_size));
    table.insert("zone_size", static_cast<int64_t>(shape.zone_size));
    table.insert("block_size", static_cast<int64_t>(shape.block_size));
    table.insert("drives", toml::array());
  }
  return table;
}

}  // namespace

Result<ClusterDirectory> ClusterDirectory::open_directory(const fs::path& path, bool may_create) {
  if (!may_create && !fs::exists(path / "cluster.json")) {
    return make_error(ErrorCode::kNotFound, "{} has no cluster.json: create a cluster with `zonestore cluster up`",
                      path.string());
  }
  for (const char* name : {"config", "data", "logs"}) {
    if (fs::create_directories(path / name)) fs::permissions(path / name, fs::perms::owner_all);
  }
  ClusterDirectory directory;
  directory.path_ = fs::canonical(path);
  directory.lock_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(directory.lock_.get(), LOCK_EX) != 0)
    return make_error(ErrorCode::kIoError, "cannot lock {}: {}", path.string(), describe_errno());
  if (!fs::exists(path / "cluster.json")) return directory;

  try {
    const auto description = nlohmann::json::parse(read_text_file(path / "cluster.json"));
    directory.shape_ = description.at("shape");
    directory.needs_creation_ = description.value("needs_creation", false);
    directory.next_port_ = description.at("next_port");
    directory.nodes_ = description.at("nodes");
    directory.removed_node_counts_ = description.value("removed_node_counts", directory.removed_node_counts_);
    directory.settings_.status_password = description.value("status_password", "");
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}/cluster.json is malformed: {}", path.string(), error.what());
  }
  if (const fs::path original = fs::path(directory.nodes_.at(0).data_directory).parent_path().parent_path();
      original != directory.path_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this cluster was created in {}, and its files name that path: move it back", original.string());
  }
  ZS_TRY(load_settings_file(path / "cluster.toml", directory.settings_));
  return directory;
}

Result<void> ClusterDirectory::apply_shape(const ClusterShape& requested,
                                           const std::vector<std::string>& given_fields) {
  const ClusterShape previous_shape = shape_;
  if (nodes_.empty()) {
    ClusterShape shape = requested;
    if (std::ranges::count(given_fields, "zone_size") == 0) shape.zone_size = choose_zone_size(shape);
    ZS_TRY(initialize_cluster(shape));
  } else {
    ZS_ASSIGN(shape_, grow_shape(shape_, requested, given_fields));
  }
  shape_.gateways = std::max(shape_.gateways, 1U);  // The last one may have been removed.
  ZS_TRY(add_nodes("gateway", shape_.gateways));
  ZS_TRY(add_nodes("etcd", shape_.coordinators));
  ZS_TRY(add_nodes("controller", shape_.coordinators));
  ZS_TRY(add_nodes("target", shape_.targets));
  ZS_TRY(write_config_files(previous_shape));
  return save_description();
}

Result<void> ClusterDirectory::remove_node(const LocalNode& node) {
  ++removed_node_counts_[node.role];
  // The count of coordinators includes etcd's members, so `cluster up` replaces a removed controller.
  if (node.role == "gateway") --shape_.gateways;
  if (node.role == "target") --shape_.targets;
  nodes_.erase(std::ranges::find(nodes_, node.name, &LocalNode::name));
  return save_description();
}

Result<void> ClusterDirectory::save_description() const {
  nlohmann::json description = {{"access_key_id", settings_.access_key_id},
                                {"secret_access_key", settings_.secret_access_key},
                                {"status_password", settings_.status_password},
                                {"nodes", nodes_},
                                {"removed_node_counts", removed_node_counts_},
                                {"shape", shape_},
                                {"next_port", next_port_}};
  if (needs_creation_) description["needs_creation"] = true;
  if (shape_.tls || shape_.cluster_tls) description["ca_file"] = get_tls_path("ca.crt");
  for (nlohmann::json& node : description["nodes"]) {
    if (node["role"] == "gateway") description["endpoints"].push_back(node["endpoint"]);
    for (const char* field : {"endpoint", "client_url", "status_url"}) {
      if (node[field] == "") node.erase(field);
    }
    if (node["s3_thread_port"] == 0) node.erase("s3_thread_port");
  }
  return write_private_file(path_ / "cluster.json", description.dump(2) + '\n');
}

std::vector<LocalNode*> ClusterDirectory::list_nodes(std::string_view role) {
  std::vector<LocalNode*> nodes;
  for (LocalNode& node : nodes_) {
    if (role.empty() || node.role == role) nodes.push_back(&node);
  }
  return nodes;
}

bool ClusterDirectory::is_running(const LocalNode& node) const {
  return is_process_running(node.pid, node.role == "etcd" ? node.data_directory : get_config_path(node).string());
}

Result<void> ClusterDirectory::initialize_cluster(const ClusterShape& shape) {
  ZS_TRY(make_drive_geometry({shape.backend, shape.drive_size, shape.zone_size, shape.block_size}));
  ZS_TRY(check_target_size(shape.drives * (shape.drive_size / shape.zone_size)));
  if (shape.failure_domains > shape.targets) {
    return make_error(ErrorCode::kInvalidArgument, "--failure-domains {} exceeds --targets {}", shape.failure_domains,
                      shape.targets);
  }
  shape_ = shape;
  next_port_ = shape.base_port;
  const AccessKey key = generate_access_key();
  settings_.access_key_id = key.access_key_id;
  settings_.secret_access_key = key.secret_access_key;
  settings_.cluster_secret = generate_access_key().secret_access_key;
  settings_.status_password = generate_access_key().secret_access_key;
  settings_.etcd_endpoints.clear();
  if (shape.cluster_tls) {
    settings_.cluster_certificate_file = get_tls_path("cluster.crt");
    settings_.cluster_private_key_file = get_tls_path("cluster.key");
    settings_.cluster_ca_file = get_tls_path("ca.crt");
  }
  if (!shape.tls && !shape.cluster_tls) return {};
  for (const char* name : {"s3", "cluster"}) {
    ZS_TRY(create_certificate({.directory = get_tls_path(""), .name = name, .hosts = {"127.0.0.1", "localhost"}}));
  }
  return {};
}

Result<void> ClusterDirectory::add_nodes(const std::string& role, uint32_t count) {
  const size_t first_new_index = nodes_.size();
  for (size_t index = list_nodes(role).size(); index < count; ++index) {
    const std::string name = fmt::format("{}-{}", role, index + removed_node_counts_[role]);
    nodes_.push_back({.name = name, .role = role, .data_directory = path_ / "data" / name});
    if (role != "gateway") continue;
    ZS_ASSIGN(const std::string address, allocate_address());
    nodes_.back().endpoint = make_url(shape_.tls, address);
  }
  for (LocalNode& node : std::span(nodes_).subspan(first_new_index)) ZS_TRY(allocate_internal_ports(node));
  return {};
}

Result<void> ClusterDirectory::allocate_internal_ports(LocalNode& node) {
  ZS_ASSIGN(node.address, allocate_address(node.role == "gateway" ? shape_.threads : 1));
  ZS_ASSIGN(const std::string metrics_address, allocate_address());
  node.metrics_url = fmt::format("http://{}/metrics", metrics_address);
  if (node.role == "gateway" && shape_.threads > 1) {
    node.s3_thread_port = next_port_;
    ZS_TRY(allocate_address(shape_.threads));
  }
  if (node.role == "gateway" || node.role == "target") return {};
  ZS_ASSIGN(const std::string address, allocate_address());
  (node.role == "etcd" ? node.client_url : node.status_url) = make_url(shape_.cluster_tls, address);
  if (node.role == "etcd") settings_.etcd_endpoints.push_back(node.client_url);
  return {};
}

Result<std::string> ClusterDirectory::allocate_address(uint32_t port_count) {
  EventLoop loop;
  for (uint32_t index = 0; index < port_count; ++index) {
    const auto listener = Listener::listen(loop, fmt::format("127.0.0.1:{}", next_port_++), /*reuse_port=*/false, {});
    if (!listener)
      return make_error(ErrorCode::kUnavailable, "{}; choose another --base-port", listener.error().message);
  }
  return fmt::format("127.0.0.1:{}", next_port_ - port_count);
}

Result<void> ClusterDirectory::write_config_files(const ClusterShape& previous_shape) {
  const toml::table common = make_common_table(settings_);
  const bool is_new_cluster = !fs::exists(path_ / "cluster.json");
  if (is_new_cluster) ZS_TRY(write_private_file(path_ / "cluster.toml", format_toml(common)));

  for (const LocalNode& node : nodes_) {
    if (node.role == "etcd") continue;
    const fs::path path = get_config_path(node);
    const bool is_new = is_new_cluster || !fs::exists(path);
    const bool adds_drives = node.role == "target" && shape_.drives != previous_shape.drives;
    const bool sets_replication =
        node.role == "gateway" && shape_.replication != (is_new ? "" : previous_shape.replication);
    if (!is_new && !adds_drives && !sets_replication) continue;
    toml::table config = is_new ? common : toml::parse_file(path.string());
    config.insert(node.role, make_node_table(*this, node));
    if (toml::table* table = config["gateway"].as_table(); table != nullptr && sets_replication)
      table->insert_or_assign("replication", shape_.replication);
    if (toml::array* drives = config["target"]["drives"].as_array()) {
      for (uint32_t drive = is_new ? 0 : previous_shape.drives; drive < shape_.drives; ++drive) {
        drives->push_back(fmt::format("{}/drive-{}", node.data_directory, drive));
      }
    }
    ZS_TRY(write_private_file(path, format_toml(config)));
  }
  return {};
}

}  // namespace zonestore
