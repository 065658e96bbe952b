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

}  // namespace zonestore
