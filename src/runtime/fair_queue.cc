#include "runtime/fair_queue.h"

#include <algorithm>
#include <tuple>

namespace zonestore {

void FairQueue::push_entry(uint64_t flow_id, TimePoint arrival_time, Entry& entry) {
  Flow& flow = flows_[flow_id];
  entry.time = arrival_time;
  flow.entries.insert(entry);
  if (flow.is_linked()) return;
  flow.id = flow_id;
  flow.time = arrival_time;
  active_flows_.insert(flow);
}

void FairQueue::serve_next() {
  Flow& flow = *active_flows_.begin();
  Entry& entry = *flow.entries.begin();
  flow.credit_bytes -= static_cast<int64_t>(entry.byte_count);
  entry.unlink();
  entry.served.notify_all();
}

std::vector<FairQueue::Entry*> FairQueue::list_entries() {
  std::vector<std::tuple<int64_t, size_t, Entry*>> turns;  // The round, and the index within it.
  for (Flow& flow : active_flows_) {
    int64_t spent_bytes = kQuantumBytes - flow.credit_bytes;
    for (Entry& entry : flow.entries) {
      turns.emplace_back(spent_bytes / kQuantumBytes, turns.size(), &entry);
      spent_bytes += static_cast<int64_t>(entry.byte_count);
    }
  }
  std::ranges::sort(turns);
  std::vector<Entry*> entries;
  entries.reserve(turns.size());
  for (const auto& [round, index, entry] : turns) entries.push_back(entry);
  return entries;
}

// A flow without entries stays until its credit is positive, so large requests gain nothing by arriving one at a time.
FairQueue::Entry* FairQueue::rotate_flows() {
  while (!active_flows_.empty()) {
    Flow& flow = *active_flows_.begin();
    if (flow.credit_bytes <= 0) {
      flow.credit_bytes += kQuantumBytes;
      const TimePoint last_time = active_flows_.rbegin()->time;
      flow.unlink();
      flow.time = last_time;
      active_flows_.push_back(flow);
    } else if (flow.entries.empty()) {
      flows_.erase(flows_.find(flow.id));
    } else {
      return &*flow.entries.begin();
    }
  }
  return nullptr;
}

}  // namespace zonestore
