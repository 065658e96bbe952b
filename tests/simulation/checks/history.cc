#include "simulation/checks/history.h"

#include <algorithm>

namespace zonestore::simulation {

Operation& History::begin_operation(const std::string& key, Request request) {
  const Timestamp now = take_timestamp();
  return keys_[key].emplace_back(
      Operation{.key = key, .request = std::move(request), .invocation_index = now.index, .invocation_time = now.time});
}

void History::complete_operation(Operation& operation, Outcome outcome, Observation observation) {
  const Timestamp now = take_timestamp();
  operation.outcome = outcome;
  operation.observation = std::move(observation);
  operation.completion_time = now.time;
  if (outcome != Outcome::kUnknown) operation.completion_index = now.index;
  if (outcome == Outcome::kSucceeded && !operation.request.body.empty() && on_write_acknowledged) {
    on_write_acknowledged(operation);
  }
  if (!operation.observation.bytes.empty() && on_write_observed) report_observed_writes(operation);
}

void History::report_observed_writes(const Operation& read) const {
  constexpr size_t kUniquePrefixSize = sizeof(uint64_t);
  const Observation& observation = read.observation;
  for (const Operation& write : keys_.at(read.key)) {
    const Request& request = write.request;
    if (write.outcome != Outcome::kUnknown || request.body.size() < kUniquePrefixSize) continue;
    if (request.append_offset < observation.bytes_offset) continue;
    const uint64_t offset = request.append_offset - observation.bytes_offset;
    if (offset + kUniquePrefixSize <= observation.bytes.size() &&
        observation.bytes.slice(offset, kUniquePrefixSize).to_string() ==
            request.body.slice(0, kUniquePrefixSize).to_string()) {
      on_write_observed(write);
    }
  }
}

void History::record_read(const std::string& key, Timestamp invocation, Outcome outcome, Observation observation) {
  Operation& operation = begin_operation(key, {});
  operation.invocation_index = invocation.index;
  operation.invocation_time = invocation.time;
  complete_operation(operation, outcome, std::move(observation));
}

bool History::is_certainly_live(const Operation& write) const {
  const bool may_lift_hold = std::ranges::any_of(
      keys_.at(write.key), [](const Operation& other) { return other.request.kind == RequestKind::kLiftHold; });
  const auto may_remove_write = [&](const Operation& other) {
    if (other.outcome != Outcome::kSucceeded && other.outcome != Outcome::kUnknown) return false;
    const bool replaces_content = other.request.kind == RequestKind::kPut ||
                                  other.request.kind == RequestKind::kDelete ||
                                  other.request.kind == RequestKind::kRestore;
    return other.request.tags.permits_expiry() || (other.request.tags.matches_expiry_rule && may_lift_hold) ||
           (replaces_content && &other != &write && other.completion_index > write.invocation_index);
  };
  return write.outcome == Outcome::kSucceeded && std::ranges::none_of(keys_.at(write.key), may_remove_write);
}

}  // namespace zonestore::simulation
