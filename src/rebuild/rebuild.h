#pragma once

#include <string>
#include <vector>

#include "cluster/node_environment.h"

namespace zonestore {

struct RebuildOptions {
  // The number of targets that the cluster had. It is a lower bound beside the list on the drives, which versions
  // before 0.3.0 did not write.
  size_t target_count = 0;
  // How long to wait for all of them before continuing with fewer.
  Duration target_timeout = 30s;
  // Halts a cluster that serves, rather than refuse it: for a restored snapshot that the nodes did not detect.
  bool halts_cluster = false;
  // Continues with drives missing in one or two failure domains. It loses acknowledged writes only if the other
  // replicas of those are on drives that have returned with old contents.
  bool declares_loss = false;
  // Continues with drives missing or outdated in any number of failure domains, which may lose acknowledged writes.
  bool ignores_missing_targets = false;
  // Continues although drives have missed an earlier rebuild, or a change of the targets. If copies are the cause, it
  // loses the writes since they were made.
  bool accepts_old_drives = false;
};

struct RebuildReport {
  uint64_t cluster_id = 0;
  size_t range_count = 0;
  size_t segment_count = 0;
  size_t undecodable_segment_count = 0;  // Coded ones of which fewer than data_count members were found.
  std::vector<std::string> bucket_names;
  std::vector<std::string> incomplete_domains;  // See TargetCoverage.
};

// Replaces the cluster id, buckets and roots in the etcd of a halted cluster with those that the zones describe,
// disables all access keys, and ends the halt. It seals zones, and neither writes nor resets any. It may be cancelled
// and repeated; of concurrent calls, at most one succeeds. See docs/runbook.md.
//
// Errors: kAlreadyExists if the cluster is not halted; kInvalidArgument if targets are missing, or the drives belong
// to several clusters or to copies of one; kCorruption if the reachable zones lack a checkpoint or committed records.
Task<Result<RebuildReport>> rebuild_coordinator(NodeEnvironment environment, RebuildOptions options);

}  // namespace zonestore
