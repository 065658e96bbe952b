#pragma once

#include <memory>
#include <vector>

#include "cluster/node_environment.h"
#include "drive/zoned_drive.h"
#include "protocol/controller.pb.h"
#include "target/target_config.h"

namespace zonestore {

// One run of a target process. One thread serves all its drives.
//
// Construction starts it: in the background it registers with the cluster, retrying for as long as etcd is unavailable,
// mounts its drives and then serves target_methods.h. Destruction stops it at once, like a crash, which loses
// nothing that was acknowledged.
class TargetNode {
 public:
  TargetNode(NodeEnvironment environment, TargetConfig config, std::vector<std::unique_ptr<ZonedDrive>> drives);
  ~TargetNode();

  // Whether it has registered and mounted its drives.
  bool is_ready() const;
  // See ClusterView::is_removed().
  bool is_removed() const;
  uint64_t get_boot_id() const;
  // Resumes when is_ready(), or with the error that prevents this target from ever serving.
  Task<Result<void>> wait_until_ready();
  // The state of each drive, as the controller receives it.
  pb::NodeReport make_report() const;
  // Announces a shutdown, so that writers move to other targets, and then finishes the open zones. Each step takes
  // at most `timeout`. Errors: kTimeout, after which exiting is safe.
  Task<Result<void>> leave_cluster(Duration timeout = 2s);
  // The part of leave_cluster() that needs no controller: seals every replica, and stores that this boot has done so.
  Task<Result<void>> stop_writes(Duration timeout = 2s);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zonestore
