#include "runtime/fair_queue.h"

namespace zonestore {

void FairQueue::push_entry(uint64_t flow_id, Entry& entry) {
  Flow& flow = flows_[flow_id];
  flow.id = flow_id;
  flow.entries.push_back(entry);
  if (!flow.is_linked()) active_flows_.push_back(flow);
}

void FairQueue::serve_next() {
  Flow& flow = active_flows_.front();
  Entry& entry = flow.entries.front();
  flow.credit_bytes -= static_cast<int64_t>(entry.byte_count);
  entry.unlink();
  entry.served.notify_all();
}

// A flow without entries stays until its credit is positive, so large requests gain nothing by arriving one at a time.
const FairQueue::Entry* FairQueue::rotate_flows() {
  while (!active_flows_.empty()) {
    Flow& flow = active_flows_.front();
    if (flow.credit_bytes <= 0) {
      flow.credit_bytes += kQuantumBytes;
      active_flows_.pop_front();
      active_flows_.push_back(flow);
    } else if (flow.entries.empty()) {
      flows_.erase(flows_.find(flow.id));
    } else {
      return &flow.entries.front();
    }
  }
  return nullptr;
}

}  // namespace zonestore
