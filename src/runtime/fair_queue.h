#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "runtime/sync.h"

namespace zonestore {

// A queue that serves the flows with waiting entries at equal byte rates, by deficit round robin. Within a flow, and
// among the flows that have not had a turn yet, the earliest arrival is first.
class FairQueue {
  struct Position : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    bool operator<(const Position& other) const { return time < other.time; }
    TimePoint time;
  };

 public:
  // Destruction removes it from the queue.
  struct Entry : Position {
    uint64_t byte_count = 0;
    Condition served;  // is_linked() is false by then.
  };

  void push_entry(uint64_t flow_id, TimePoint arrival_time, Entry& entry);
  // Returns the entry that is next, or null.
  Entry* find_next() { return active_flows_.empty() ? nullptr : rotate_flows(); }
  // Removes and notifies that entry. Requires: find_next() has just returned it.
  void serve_next();
  // Returns all entries, in about the order in which they would be served if no other arrived.
  std::vector<Entry*> list_entries();

 private:
  static constexpr int64_t kQuantumBytes = 64 << 10;

  template <typename T>
  using OrderedSet = boost::intrusive::multiset<T, boost::intrusive::constant_time_size<false>>;

  struct Flow : Position {
    uint64_t id = 0;
    int64_t credit_bytes = kQuantumBytes;
    OrderedSet<Entry> entries;
  };

  Entry* rotate_flows();

  OrderedSet<Flow> active_flows_;
  std::unordered_map<uint64_t, Flow> flows_;
};

}  // namespace zonestore
