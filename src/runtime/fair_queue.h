#pragma once

#include <cstdint>
#include <unordered_map>

#include "runtime/sync.h"

namespace zonestore {

// A queue that serves the flows with waiting entries at equal byte rates, by deficit round robin. Each flow is FIFO.
class FairQueue {
 public:
  // Destruction removes it from the queue.
  struct Entry : ListHook {
    uint64_t byte_count = 0;
    Condition served;  // is_linked() is false by then.
  };

  void push_entry(uint64_t flow_id, Entry& entry);
  // Returns the entry that is next, or null.
  const Entry* find_next() { return active_flows_.empty() ? nullptr : rotate_flows(); }
  // Removes and notifies that entry. Requires: find_next() has just returned it.
  void serve_next();

 private:
  static constexpr int64_t kQuantumBytes = 64 << 10;

  struct Flow : ListHook {
    uint64_t id = 0;
    int64_t credit_bytes = kQuantumBytes;
    IntrusiveList<Entry> entries;
  };

  const Entry* rotate_flows();

  IntrusiveList<Flow> active_flows_;
  std::unordered_map<uint64_t, Flow> flows_;
};

}  // namespace zonestore
