#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "cli/settings.h"

namespace zonestore {

struct ClusterShape {
  uint32_t gateways = 3;
  uint32_t targets = 6;
  uint32_t failure_domains = 0;  // 0 gives each target its own.
  uint32_t drives = 2;
  uint64_t drive_size = DriveSettings().drive_size;
  uint64_t zone_size = DriveSettings().zone_size;
  uint64_t block_size = DriveSettings().block_size;
  std::string backend = DriveSettings().backend;
  std::string replication;  // If empty, the gateways' files omit the key, which release 0.3.0 would reject.
  uint32_t coordinators = 1;
  uint32_t threads = 1;
  uint32_t base_port = 9000;
  bool tls = false;
  bool cluster_tls = false;
};

struct LocalNode {
  std::string name;
  std::string role;
  int pid = 0;
  std::string data_directory;
  std::string metrics_url;
  std::string endpoint;         // A gateway's S3 URL.
  std::string address;          // The HOST:PORT for its peers.
  std::string client_url;       // An etcd member's.
  std::string status_url;       // A controller's status page.
  uint32_t s3_thread_port = 0;  // Of a gateway with several threads.

  std::string get_metrics_origin() const { return metrics_url.substr(0, metrics_url.rfind('/')); }
};

// The files of a cluster on this machine: cluster.json, cluster.toml for administrative commands, config/NODE.toml,
// logs/NODE.log, data/NODE/ and tls/. One process at a time has it open.
class ClusterDirectory {
 public:
  static Result<ClusterDirectory> open_directory(const std::filesystem::path& path, bool may_create);

  // Adds the nodes and drives that the shape has and the directory lacks. Of `requested`, an existing cluster takes
  // only the fields named in `given_fields`, and only if it can grow to them. Existing configuration keys are kept.
  Result<void> apply_shape(const ClusterShape& requested, const std::vector<std::string>& given_fields);
  // Its files stay, and its name is not used again.
  Result<void> remove_node(const LocalNode& node);
  Result<void> save_description() const;

  // True from the creation of the directory until its cluster exists in etcd. Later, an empty etcd is a lost one.
  bool needs_creation() const { return needs_creation_; }
  Result<void> store_needs_creation(bool needs_creation) {
    needs_creation_ = needs_creation;
    return save_description();
  }

  const ClusterShape& get_shape() const { return shape_; }
  const Settings& get_settings() const { return settings_; }
  const std::filesystem::path& get_path() const { return path_; }
  // An empty `role` lists all nodes.
  std::vector<LocalNode*> list_nodes(std::string_view role = {});
  std::filesystem::path get_config_path(const LocalNode& node) const {
    return path_ / "config" / (node.name + ".toml");
  }
  std::filesystem::path get_log_path(const LocalNode& node) const { return path_ / "logs" / (node.name + ".log"); }
  std::string get_tls_path(std::string_view file_name) const { return path_ / "tls" / file_name; }
  bool is_running(const LocalNode& node) const;

 private:
  Result<void> initialize_cluster(const ClusterShape& shape);
  Result<void> add_nodes(const std::string& role, uint32_t count);
  Result<void> allocate_internal_ports(LocalNode& node);
  Result<std::string> allocate_address(uint32_t port_count = 1);
  Result<void> write_config_files(const ClusterShape& previous_shape);

  std::filesystem::path path_;
  FileDescriptor lock_;
  ClusterShape shape_;
  Settings settings_;
  bool needs_creation_ = true;
  uint32_t next_port_ = 0;
  std::vector<LocalNode> nodes_;
  std::map<std::string, uint32_t> removed_node_counts_;  // By role.
};

}  // namespace zonestore
