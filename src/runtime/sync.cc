#include "runtime/sync.h"

#include <absl/cleanup/cleanup.h>

namespace zonestore {

Task<Semaphore::Permit> Semaphore::acquire(uint64_t unit_count) {
  QueueEntry entry;
  queue_.push_back(entry);
  const absl::Cleanup wake_successor = [&] {
    entry.unlink();
    release_units(0);
  };
  while (&queue_.front() != &entry || available_units_ < unit_count) co_await entry.may_proceed.wait();
  available_units_ -= unit_count;
  co_return Permit(this, {unit_count});
}

Semaphore::Permit Semaphore::try_acquire(uint64_t unit_count) {
  if (!queue_.empty() || available_units_ < unit_count) return {};
  available_units_ -= unit_count;
  return Permit(this, {unit_count});
}

void Semaphore::release_units(uint64_t unit_count) {
  available_units_ += unit_count;
  if (!queue_.empty()) queue_.front().may_proceed.notify_all();
}

}  // namespace zonestore
