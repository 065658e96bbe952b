#pragma once

#include <functional>
#include <string>

#include "cluster/coordinator.h"
#include "protocol/drive_replacement.pb.h"

namespace zonestore {

// The targets that have started with other drives than before, since every segment last had three replicas.
//
// A target cannot distinguish a replaced disk from an unmounted one, and the drive that it creates under a mount point
// disappears when the disk is mounted. So replacement drives serve by themselves in at most two failure domains, which
// leaves each write one replica on an established drive. The others are withheld until an operator admits them.
class DriveReplacements {
 public:
  using Target = pb::DriveReplacements::Target;

  static Task<Result<DriveReplacements>> read_record(Coordinator& coordinator);
  // Errors: kConflict if the record has changed since it was read.
  Task<Result<void>> store_record(Coordinator& coordinator);

  int64_t get_revision() const { return revision_; }
  const auto& get_targets() const { return record_.targets(); }
  bool is_withheld(const std::string& target_name) const;

  // Decides whether the target is withheld, unless it is already listed.
  void add_target(const std::string& target_name, const std::string& failure_domain);
  void admit_target(const std::string& target_name);
  // Returns whether any target matched.
  bool erase_targets(const std::function<bool(const Target&)>& matches);

 private:
  pb::DriveReplacements record_;
  int64_t revision_ = 0;
};

}  // namespace zonestore
