#pragma once

#include <string>
#include <vector>

#include "cli/local/cluster_directory.h"

namespace zonestore {

// Creates, resumes or grows the cluster in `path`, waits until it serves, and prints the settings for the AWS CLI.
Result<void> start_cluster(const std::string& path, const ClusterShape& shape,
                           const std::vector<std::string>& given_fields);
// Restarts every node with a new, empty etcd, and waits until the targets have halted the cluster for a rebuild.
Result<void> restart_with_empty_etcd(const std::string& path);
Result<void> start_cluster_node(const std::string& path, const std::string& node_name);
// Stops a gateway or target that the controller has removed, and deletes it from cluster.json if it is listed there.
Result<void> remove_cluster_node(const std::string& path, const std::string& node_name);
Result<void> stop_cluster(const std::string& path);

}  // namespace zonestore
