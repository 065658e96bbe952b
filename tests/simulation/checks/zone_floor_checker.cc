#include "simulation/checks/zone_floor_checker.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "policy/zone_floors.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

constexpr std::string_view kGrantPrefix = "target.granted.";

// Stops counting at `max_count`.
uint32_t count_zones(const Node& target, uint32_t max_count, bool (*is_counted)(const ZoneInfo&)) {
  uint32_t count = 0;
  for (const SimulatedMedia& drive : target.drives) {
    const ZoneTable& table = drive.get_zone_table();
    for (ZoneId end_id = table.get_geometry().zone_count; end_id > 0 && count < max_count; --end_id)
      count += is_counted(table.get_zone_info(end_id - 1)) ? 1 : 0;
  }
  return count;
}

}  // namespace

ZoneFloorChecker::ZoneFloorChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.get_simulator().check_probe = std::bind_front(&ZoneFloorChecker::check_probe, this);
}

void ZoneFloorChecker::check_probe(Process& process, std::string_view name) {
  const bool is_grant = name.starts_with(kGrantPrefix);
  if (!is_grant && name != "target.reserved_zone_offline") return;
  const Node& target =
      **std::ranges::find(cluster_.get_nodes(Role::kTarget), &process, [](const Node* node) { return &node->process; });
  Simulator& simulator = cluster_.get_simulator();
  if (!is_grant) {
    if (count_zones(target, 1, [](const ZoneInfo& zone) { return zone.is_defective(); }) == 0)
      simulator.report_violation(fmt::format("{} has no zone for a reservation", process.get_name()));
    return;
  }
  pb::ZoneClass zone_class{};
  ZS_CHECK(pb::ZoneClass_Parse(fmt::format("ZONE_CLASS_{}", name.substr(kGrantPrefix.size())), &zone_class));
  const uint32_t floor = compute_zone_floor(zone_class, {.zone_count = 1});
  // A target learns that a free zone has failed only when it opens it.
  const uint32_t empty_count = count_zones(
      target, floor + 1, [](const ZoneInfo& zone) { return zone.state == ZoneState::kEmpty || zone.is_defective(); });
  uint32_t unreserved_count = 0;
  for (const pb::NodeReport report = target.target->make_report(); const pb::DriveReport& drive : report.drives())
    unreserved_count += drive.free_zone_count();
  const uint32_t free_count = std::min(empty_count, unreserved_count);
  if (free_count > floor) return;
  simulator.report_violation(fmt::format("{} granted {} with free_zone_count={}, below its floor", process.get_name(),
                                         pb::ZoneClass_Name(zone_class), free_count));
}

}  // namespace zonestore::simulation
