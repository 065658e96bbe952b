#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/coordinator_keys.h"
#include "runtime/task_scope.h"

namespace zonestore {

struct CoordinatorEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;  // Of the last write to the key; 0 if the key does not exist.
};

struct CoordinatorTransaction {
  struct Comparison {
    std::string key;
    int64_t revision = 0;
  };
  struct Write {
    std::string key;
    std::optional<std::string> value;  // No value deletes the key.
  };

  // At most 128 of each.
  std::vector<Comparison> comparisons;
  std::vector<Write> writes;
};

// Linearizable compare-and-swap registers: etcd, or its simulation. One instance per thread. Every request ends
// within a few seconds.
class Coordinator {
 public:
  virtual ~Coordinator() = default;

  virtual Task<Result<CoordinatorEntry>> read_key(std::string key) = 0;
  // Returns at most 128 entries, in the order of `keys`. They need not be one snapshot.
  virtual Task<Result<std::vector<CoordinatorEntry>>> read_keys(std::vector<std::string> keys) {
    std::vector<Task<Result<CoordinatorEntry>>> reads;
    reads.reserve(keys.size());
    for (std::string& key : keys) reads.push_back(read_key(std::move(key)));
    std::vector<CoordinatorEntry> entries;
    for (Result<CoordinatorEntry>& entry : co_await when_all(std::move(reads))) {
      ZS_CO_ASSIGN(entries.emplace_back(), std::move(entry));
    }
    co_return entries;
  }
  // Returns one snapshot, in key order.
  virtual Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) = 0;
  // The same for kBucketKeyPrefix, which may have any number of keys.
  virtual Task<Result<std::vector<CoordinatorEntry>>> read_buckets() { return read_prefix(kBucketKeyPrefix); }
  // For a prefix with too many keys for read_prefix(). Passes the keys without `prefix`, in order and in pages. They
  // are no snapshot, but include every key that exists throughout the call.
  virtual Task<Result<void>> visit_key_suffixes(std::string prefix,
                                                std::function<void(std::vector<std::string>)> visit_page) {
    ZS_CO_ASSIGN(const std::vector<CoordinatorEntry> entries, co_await read_prefix(prefix));
    std::vector<std::string> suffixes;
    suffixes.reserve(entries.size());
    for (const CoordinatorEntry& entry : entries) suffixes.push_back(entry.key.substr(prefix.size()));
    visit_page(std::move(suffixes));
    co_return {};
  }
  // A cheaper read_key() whose result may be stale. Use it only to decide, periodically, whether to read again.
  virtual Task<Result<CoordinatorEntry>> poll_key(std::string key) { return read_key(std::move(key)); }
  // The same for a key that every thread of a process polls. They may share one result.
  virtual Task<Result<CoordinatorEntry>> poll_shared_key(std::string key) { return poll_key(std::move(key)); }

  // Applies the writes atomically if every comparison holds, and returns their revision. kConflict means that nothing
  // was written. After any other error the transaction may have been applied, or may be applied later.
  virtual Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) = 0;

  Task<Result<int64_t>> compare_and_swap(const std::string& key, int64_t revision, std::optional<std::string> value) {
    return commit_transaction({.comparisons = {{key, revision}}, .writes = {{key, std::move(value)}}});
  }
};

}  // namespace zonestore
