#pragma once

#include <string>

#include "protocol/controller.pb.h"

namespace zonestore {

inline pb::ClusterStatus::Problem make_problem(std::string code, std::string description, std::string remedy) {
  pb::ClusterStatus::Problem problem;
  problem.set_code(std::move(code));
  problem.set_description(std::move(description));
  problem.set_remedy(std::move(remedy));
  return problem;
}

inline void add_degrading_problem(pb::ClusterStatus& status, pb::ClusterStatus::Problem problem) {
  *status.add_problems() = std::move(problem);
  if (status.health() == "ok") status.set_health("degraded");
}

}  // namespace zonestore
