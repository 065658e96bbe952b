#include "bench/workloads/retention_queue.h"

namespace zonestore::bench {

void RetentionQueue::add_object(ObjectPointer object, uint64_t written_bytes) {
  std::vector<ObjectPointer>& objects = object->is_trip ? trips_ : small_objects_;
  object->index = objects.size();
  objects.push_back(object);
  deadlines_.emplace(static_cast<double>(written_bytes) + draw_lifetime(), std::move(object));
}

ObjectPointer RetentionQueue::take_next_object() {
  ObjectPointer object = deadlines_.top().object;
  deadlines_.pop();
  std::vector<ObjectPointer>& objects = object->is_trip ? trips_ : small_objects_;
  objects.back()->index = object->index;
  objects[object->index] = objects.back();
  objects.pop_back();
  return object;
}

double RetentionQueue::draw_lifetime() {
  if (pattern_ == DeletionPattern::kExpiry) return retained_bytes_;
  if (pattern_ == DeletionPattern::kRandom) return retained_bytes_ * random_.draw_exponential();
  constexpr double kEarlyShare = 0.2;
  constexpr double kHeldShare = 0.1;
  constexpr double kHeldPeriods = 5;
  const double period = retained_bytes_ / (1 - kEarlyShare / 2 + (kHeldPeriods - 1) * kHeldShare);
  const double draw = random_.draw_uniform();
  if (draw < kEarlyShare) return period * random_.draw_uniform();
  return draw < kEarlyShare + kHeldShare ? period * kHeldPeriods : period;
}

}  // namespace zonestore::bench
