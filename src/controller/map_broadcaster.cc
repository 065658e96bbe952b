#include "controller/map_broadcaster.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace zonestore {
namespace {

constexpr Duration kMinUpdateInterval = 2ms;
constexpr int kMaxUpdatesPerIntervalExtension = 16;

}  // namespace

Task<> MapBroadcaster::broadcast_changes(pb::NodeRole role) {
  pb::MapVersion version;
  while (true) {
    while (!state_.map.has_urgent_change(version, role)) co_await state_.map.get_change_condition(role).wait();
    relay_.forward_update(make_update(std::exchange(version, state_.map.get_version()), role));
    co_await state_.environment.runtime.sleep_for(kMinUpdateInterval + state_.get_interval_extension(role) /
                                                                           kMaxUpdatesPerIntervalExtension);
  }
}

pb::UpdateMapRequest MapBroadcaster::make_update(const pb::MapVersion& base_version, pb::NodeRole role) const {
  std::vector<const Member*> recipients;
  for (const auto& [id, member] : state_.members) {
    const bool is_running = member.liveness != Liveness::kDown || !state_.is_overdue(member);
    if (member.role == role && is_running) recipients.push_back(&member);
  }
  std::ranges::sort(recipients, {}, [&](const Member* member) {
    return std::pair(member->is_reported || member->is_excluded || state_.is_overdue(*member), member->id);
  });
  pb::UpdateMapRequest update;
  update.set_cluster_id(state_.cluster_id);
  update.set_term(state_.term);
  update.set_controller_address(state_.environment.transport.get_address());
  *update.mutable_map() = state_.map.make_delta(base_version, role);
  const bool has_shared_maps = is_feature_enabled(state_.cluster_version, Feature::kProcessMembers);
  boost::unordered_flat_set<uint32_t> node_ids;
  for (const Member* member : recipients) {
    if (node_ids.insert(member->id.node_id).second || !has_shared_maps) update.add_addresses(member->address);
  }
  return update;
}

}  // namespace zonestore
