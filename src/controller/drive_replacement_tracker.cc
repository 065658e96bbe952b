#include "controller/drive_replacement_tracker.h"

#include <absl/algorithm/container.h>

#include "cluster/drive_replacements.h"
#include "cluster/node_id.h"

namespace zonestore {

Task<> settle_drive_replacements(ClusterState& state, const ClusterSummary& last_summary) {
  Coordinator& coordinator = state.environment.coordinator;
  while (true) {
    co_await state.environment.runtime.sleep_for(kTickInterval);
    const uint64_t start_count = state.target_start_count;
    if (start_count == state.settled_target_start_count || !last_summary.is_fully_replicated()) continue;
    Result<DriveReplacements> replacements = co_await DriveReplacements::read_record(coordinator);
    if (!replacements) continue;
    const bool has_withheld_target = absl::c_any_of(replacements->get_targets(), [&](const auto& target) {
      return target.is_withheld() && state.nodes.contains(compute_node_id(target.name()));
    });
    // A target registers before it lists itself, so only a summary made after the read accounts for its old drives.
    if (has_withheld_target || !summarize_cluster(state).is_fully_replicated()) continue;
    replacements->erase_targets([](const auto& /*target*/) { return true; });
    if (replacements->get_revision() != 0 && !co_await replacements->store_record(coordinator)) continue;
    state.settled_target_start_count = start_count;
  }
}

Task<Result<void>> admit_withheld_drives(Coordinator& coordinator, std::string target_name) {
  ZS_CO_ASSIGN(DriveReplacements replacements, co_await DriveReplacements::read_record(coordinator));
  replacements.admit_target(target_name);
  co_return co_await replacements.store_record(coordinator);
}

}  // namespace zonestore
