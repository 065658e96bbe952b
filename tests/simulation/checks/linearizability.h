#pragma once

#include <optional>
#include <string>

#include "simulation/checks/history.h"

namespace zonestore::simulation {

// Returns a description of the first response that no linearization of `history` explains, if there is one.
// With `min_expiry_age`, an object whose tags permit expiry may disappear that long after its last write, or later.
std::optional<std::string> find_linearizability_violation(const KeyHistory& history,
                                                          std::optional<Duration> min_expiry_age = {});

}  // namespace zonestore::simulation
