#pragma once

#include <functional>
#include <memory>

#include "protocol/target.pb.h"

namespace zonestore {

// The replicas of one target by key interval and by segment. The cost of a query depends on the size of its result and
// on the number of matching intervals, and not on the number of replicas.
class ReplicaIndex {
 public:
  // Returns false to end the query. It must not change the index.
  using Visitor = std::function<bool(uint64_t drive_id, uint64_t replica_id)>;

  ReplicaIndex();
  ~ReplicaIndex();

  void insert_replica(uint64_t drive_id, const pb::ReplicaHeader& header, bool is_of_this_boot);
  // Requires: the arguments are those of an earlier insert_replica().
  void erase_replica(uint64_t drive_id, const pb::ReplicaHeader& header, bool is_of_this_boot);
  // Call it before `header` changes. Requires: the replica is indexed, and is not a repair copy.
  void change_root_sequence(uint64_t drive_id, const pb::ReplicaHeader& header, uint64_t root_sequence);

  // Visits the replicas that match `request`, in replica_id order.
  void visit_replicas(const pb::ReportZonesRequest& request, const Visitor& visit_replica) const;
  pb::GetRootSequenceResponse get_root_sequence(const pb::KeyInterval& interval) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace zonestore
