#include "runtime/fair_queue.h"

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
