#pragma once

#include "cluster/map_relay.h"
#include "controller/cluster_state.h"

namespace zonestore {

// Returns the changes after `base_version`, without recipients.
pb::UpdateMapRequest make_map_update(const ClusterState& state, const pb::MapVersion& base_version, pb::NodeRole role);

// Sends each change of the map through a tree of the members, so its cost to the controller does not grow with their
// number. The first update of a term has the complete map, and tells the members which controller is active.
class MapBroadcaster {
 public:
  explicit MapBroadcaster(ClusterState& state) : state_(state), relay_(state.environment.transport) {}

  // Runs until it is cancelled.
  Task<> broadcast_changes(pb::NodeRole role);

 private:
  pb::UpdateMapRequest make_update(const pb::MapVersion& base_version, pb::NodeRole role) const;

  ClusterState& state_;
  MapRelay relay_;
};

}  // namespace zonestore
