#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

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

// Linearizable compare-and-swap registers: etcd, or its simulation. One instance per thread. Every call ends within a
// few seconds.
class Coordinator {
 public:
  virtual ~Coordinator() = default;

  virtual Task<Result<CoordinatorEntry>> read_key(std::string key) = 0;
  // Returns one snapshot, in key order.
  virtual Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) = 0;
  // A cheaper read_key() whose result may be stale. Use it only to decide, periodically, whether to read again.
  virtual Task<Result<CoordinatorEntry>> poll_key(std::string key) { return read_key(std::move(key)); }

  // Applies the writes atomically if every comparison holds, and returns their revision. kConflict means that nothing
  // was written. After any other error the transaction may have been applied, or may be applied later.
  virtual Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) = 0;

  Task<Result<int64_t>> compare_and_swap(const std::string& key, int64_t revision, std::optional<std::string> value) {
    return commit_transaction({.comparisons = {{key, revision}}, .writes = {{key, std::move(value)}}});
  }
};

}  // namespace zonestore
