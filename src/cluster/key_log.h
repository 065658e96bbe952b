#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

#include "cluster/coordinator.h"
#include "protocol/key_check.pb.h"

namespace zonestore {

// Orders the logs of one cluster, also across rebuilds of etcd.
struct KeyLogVersion {
  auto operator<=>(const KeyLogVersion&) const = default;

  uint64_t rebuild_version = 0;
  int64_t revision = 0;
};

inline KeyLogVersion get_log_version(const pb::KeyLog& log) { return {log.rebuild_version(), log.revision()}; }

// See KeyChangeLog::position.
uint64_t compute_log_position(std::string_view value, int64_t revision);
std::optional<uint64_t> get_log_position(const std::optional<pb::KeyLog>& log);

Task<Result<pb::KeyLog>> read_key_log(Coordinator& coordinator);
// The handler of kReadKeyLog, on a node whose latest log is `log`.
pb::KeyLog answer_key_log_request(const std::optional<pb::KeyLog>& log, const pb::ReadKeyLogRequest& request);

}  // namespace zonestore
