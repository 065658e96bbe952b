#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/log.h"
#include "cluster/coordinator.h"

namespace zonestore {

// The keys of an etcd cluster, for the simulator and for unit tests. A copy is a snapshot.
struct CoordinatorState {
  // The defaults of etcd's --max-txn-ops and --max-request-bytes.
  static constexpr size_t kMaxOperationCount = 128;
  static constexpr size_t kMaxRequestSize = size_t{1536} * 1024;

  // Aborts if etcd would reject `transaction`.
  static void check_etcd_limits(const CoordinatorTransaction& transaction) {
    ZS_CHECK(std::max(transaction.comparisons.size(), transaction.writes.size()) <= kMaxOperationCount);
    std::set<std::string_view> keys;
    size_t request_size = 0;
    for (const auto& [key, value] : transaction.writes) {
      ZS_CHECK(keys.insert(key).second, "transaction writes key={} twice", key);
      request_size += key.size() + (value ? value->size() : 0);
    }
    ZS_CHECK(request_size <= kMaxRequestSize, "request_size={}", request_size);
  }

  CoordinatorEntry read_key(const std::string& key) const {
    const auto entry = entries.find(key);
    return entry == entries.end() ? CoordinatorEntry{.key = key} : entry->second;
  }

  std::vector<CoordinatorEntry> read_prefix(const std::string& prefix) const {
    std::vector<CoordinatorEntry> matches;
    for (auto entry = entries.lower_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix);
         ++entry) {
      matches.push_back(entry->second);
    }
    return matches;
  }

  Result<int64_t> commit_transaction(const CoordinatorTransaction& transaction) {
    check_etcd_limits(transaction);
    for (const auto& [key, expected_revision] : transaction.comparisons) {
      if (read_key(key).revision != expected_revision) {
        return make_error(ErrorCode::kConflict, "key={} is not at revision={}", key, expected_revision);
      }
    }
    // etcd advances its revision only if a key changes.
    const int64_t next_revision = revision + 1;
    for (const auto& [key, value] : transaction.writes) {
      if (value) entries[key] = {key, *value, next_revision};
      if (value || entries.erase(key) > 0) revision = next_revision;
    }
    return revision;
  }

  std::map<std::string, CoordinatorEntry> entries;
  int64_t revision = 1;
};

}  // namespace zonestore
