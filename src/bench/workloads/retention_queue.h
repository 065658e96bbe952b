#pragma once

#include <memory>
#include <queue>
#include <vector>

#include "bench/client/verifying_client.h"
#include "bench/random.h"

namespace zonestore::bench {

enum class DeletionPattern : uint8_t {
  kMixed,   // 70% after the retention period, 20% at a uniform age before it, 10% after five periods.
  kExpiry,  // After the retention period.
  kRandom,  // At an exponentially distributed age.
};

struct RetainedObject : TrackedObject {
  size_t index = 0;  // In RetentionQueue::get_trips() or get_small_objects().
};
using ObjectPointer = std::shared_ptr<RetainedObject>;

// The closed trips and small objects of one thread, in order of deletion. Its clock counts bytes written, so the
// pattern does not depend on the rate.
class RetentionQueue {
 public:
  // `retained_bytes` is the total size of the objects in the steady state, and therefore their mean lifetime.
  RetentionQueue(DeletionPattern pattern, double retained_bytes, Random& random)
      : pattern_(pattern), retained_bytes_(retained_bytes), random_(random) {}

  void add_object(ObjectPointer object, uint64_t written_bytes);
  // Removes the object with the earliest deadline. Requires: !empty().
  ObjectPointer take_next_object();

  bool empty() const { return deadlines_.empty(); }
  const std::vector<ObjectPointer>& get_trips() const { return trips_; }
  const std::vector<ObjectPointer>& get_small_objects() const { return small_objects_; }

 private:
  struct Entry {
    bool operator<(const Entry& other) const { return deadline > other.deadline; }

    double deadline;
    ObjectPointer object;
  };

  double draw_lifetime();

  DeletionPattern pattern_;
  double retained_bytes_;
  Random& random_;
  std::priority_queue<Entry> deadlines_;
  std::vector<ObjectPointer> trips_;
  std::vector<ObjectPointer> small_objects_;
};

}  // namespace zonestore::bench
