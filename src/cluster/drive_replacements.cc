#include "cluster/drive_replacements.h"

#include <absl/algorithm/container.h>

#include <set>

#include "cluster/coordinator_keys.h"
#include "cluster/failure_domain.h"
#include "format/record_limits.h"

namespace zonestore {

Task<Result<DriveReplacements>> DriveReplacements::read_record(Coordinator& coordinator) {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kDriveReplacementsKey));
  DriveReplacements replacements;
  replacements.revision_ = entry.revision;
  if (replacements.record_.ParseFromString(entry.value)) co_return replacements;
  co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", kDriveReplacementsKey);
}

Task<Result<void>> DriveReplacements::store_record(Coordinator& coordinator) {
  ZS_CO_ASSIGN(revision_,
               co_await coordinator.compare_and_swap(kDriveReplacementsKey, revision_, record_.SerializeAsString()));
  co_return {};
}

bool DriveReplacements::is_withheld(const std::string& target_name) const {
  return absl::c_any_of(get_targets(),
                        [&](const Target& target) { return target.name() == target_name && target.is_withheld(); });
}

void DriveReplacements::add_target(const std::string& target_name, const std::string& failure_domain) {
  Target added;
  added.set_name(target_name);
  added.set_failure_domain(normalize_failure_domain(failure_domain));
  std::set<std::string> admitted_domains{added.failure_domain()};
  for (const Target& target : get_targets()) {
    if (target.name() == target_name) return;
    if (!target.is_withheld()) admitted_domains.insert(target.failure_domain());
  }
  added.set_is_withheld(std::ssize(admitted_domains) >= kReplicaCount);
  *record_.add_targets() = std::move(added);
}

void DriveReplacements::admit_target(const std::string& target_name) {
  for (Target& target : *record_.mutable_targets()) {
    if (target.name() == target_name) target.set_is_withheld(false);
  }
}

bool DriveReplacements::erase_targets(const std::function<bool(const Target&)>& matches) {
  const pb::DriveReplacements previous = std::exchange(record_, {});
  for (const Target& target : previous.targets()) {
    if (!matches(target)) *record_.add_targets() = target;
  }
  return record_.targets_size() < previous.targets_size();
}

}  // namespace zonestore
