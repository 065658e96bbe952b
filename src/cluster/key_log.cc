#include "cluster/key_log.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

namespace zonestore {

uint64_t compute_log_position(std::string_view value, int64_t revision) {
  return XXH3_64bits_withSeed(value.data(), value.size(), revision);
}

std::optional<uint64_t> get_log_position(const std::optional<pb::KeyLog>& log) {
  if (!log) return std::nullopt;
  return compute_log_position(log->value(), log->revision());
}

Task<Result<pb::KeyLog>> read_key_log(Coordinator& coordinator) {
  // A rebuild writes both keys together, and etcd reads them in one transaction.
  ZS_CO_ASSIGN(auto entries, co_await coordinator.read_keys({kAccessRevisionKey, kRebuildKey}));
  pb::KeyLog log;
  log.set_value(std::move(entries[0].value));
  log.set_revision(entries[0].revision);
  if (uint64_t version = 0; absl::SimpleAtoi(entries[1].value, &version)) log.set_rebuild_version(version);
  co_return log;
}

pb::KeyLog answer_key_log_request(const std::optional<pb::KeyLog>& log, const pb::ReadKeyLogRequest& request) {
  return log && get_log_position(log) != request.known_position() ? *log : pb::KeyLog();
}

}  // namespace zonestore
