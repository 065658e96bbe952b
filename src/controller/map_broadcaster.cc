#include "controller/map_broadcaster.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace zonestore {
namespace {

constexpr Duration kMinUpdateInterval = 2ms;
constexpr int kMaxUpdatesPerIntervalExtension = 16;

}  // namespace

pb::UpdateMapRequest make_map_update(const ClusterState& state, const pb::MapVersion& base_version, pb::NodeRole role) {
  pb::UpdateMapRequest update;
  update.set_cluster_id(state.cluster_id);
  update.set_term(state.term);
  update.set_controller_address(state.environment.transport.get_address());
  *update.mutable_map() = state.map.make_delta(base_version, role);
  return update;
}

Task<> MapBroadcaster::broadcast_changes(pb::NodeRole role) {
  pb::MapVersion version;
  while (true) {
    while (!state_.map.has_urgent_change(version, role)) co_await state_.map.get_change_condition(role).wait();
    co_await relay_.wait_for_capacity();
    relay_.forward_update(make_update(std::exchange(version, state_.map.get_version()), role));
    co_await state_.environment.runtime.sleep_for(kMinUpdateInterval + state_.get_interval_extension(role) /
                                                                           kMaxUpdatesPerIntervalExtension);
  }
}

pb::UpdateMapRequest MapBroadcaster::make_update(const pb::MapVersion& base_version, pb::NodeRole role) const {
  std::vector<const Member*> recipients;
  std::vector<const Member*> suspects;
  for (const auto& [id, member] : state_.members) {
    const bool is_overdue = state_.is_overdue(member);
    if (member.role != role || (member.liveness == Liveness::kDown && is_overdue)) continue;
    (member.is_reported || member.is_excluded || is_overdue ? suspects : recipients).push_back(&member);
  }
  recipients.insert(recipients.end(), suspects.begin(), suspects.end());
  pb::UpdateMapRequest update = make_map_update(state_, base_version, role);
  const bool has_shared_maps = is_feature_enabled(state_.cluster_version, Feature::kProcessMembers);
  boost::unordered_flat_set<uint32_t> node_ids;
  for (const Member* member : recipients) {
    if (node_ids.insert(member->id.node_id).second || !has_shared_maps) update.add_addresses(member->address);
  }
  return update;
}

}  // namespace zonestore
