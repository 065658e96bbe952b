#pragma once

#include <optional>
#include <string>

#include "simulation/checks/history.h"

namespace zonestore::simulation {

// Returns a description of the first response that no linearization of `history` explains, if there is one.
// With `min_expiry_age`, an object whose tags permit expiry may disappear that long after its last write, or later.
// With `max_late_effect`, an operation of unknown outcome never follows a mutation that began that long after its end.
std::optional<std::string> find_linearizability_violation(const KeyHistory& history,
                                                          std::optional<Duration> min_expiry_age = {},
                                                          std::optional<Duration> max_late_effect = {});

}  // namespace zonestore::simulation
