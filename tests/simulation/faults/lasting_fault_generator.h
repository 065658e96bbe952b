#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulation/faults/lasting_faults.h"

namespace zonestore::simulation {

// A filter is a role (gateway), a kind (crash), both (gateway.crash), or `none`, which matches no fault.
bool is_valid_fault_filter(std::string_view filter);

// Returns the controller that etcd names as the active one, or null.
Node* find_active_controller(SimulatedCluster& cluster);

// Draws faults that leave a core which the failure model says is enough: a gateway, a controller, and all targets but
// two. A victim is more often a range's owner or the active controller than another node.
class LastingFaultGenerator {
 public:
  // Without `filters`, every kind is drawn. See is_valid_fault_filter().
  LastingFaultGenerator(SimulatedCluster& cluster, const LastingFaults& faults, std::vector<std::string> filters)
      : cluster_(cluster),
        random_(cluster.get_simulator().get_random()),
        faults_(faults),
        filters_(std::move(filters)) {}

  // Returns nothing if the filters or the failure model permit no further fault of `role`.
  std::optional<LastingFault> draw_fault(Role role);
  // The same for a given node.
  std::optional<LastingFault> draw_fault(Node& node);
  // Returns `fault` for another node of its role, if the failure model permits that.
  std::optional<LastingFault> draw_similar_fault(LastingFault fault);
  bool permits_role(Role role) const { return !list_kinds(role).empty(); }
  bool permits_etcd_outage() const;

 private:
  std::vector<FaultKind> list_kinds(Role role) const;
  bool may_leave_core(const Node& node) const;
  Node* draw_victim(Role role);
  void draw_links(LastingFault& fault);
  void draw_recurrence(LastingFault& fault);

  SimulatedCluster& cluster_;
  Random& random_;
  const LastingFaults& faults_;
  std::vector<std::string> filters_;
};

}  // namespace zonestore::simulation
