#pragma once

#include <functional>
#include <string>
#include <vector>

#include "range/log_segment_pool.h"
#include "segment/root_store.h"

namespace zonestore {

// Decides which log segments a range's root lists. It adds standbys ahead of need, in batches that last for about a
// second, and removes those that the log will not use (journal/standby-supply.md).
class StandbySupplier {
 public:
  struct Batch {
    std::vector<AllocatedSegment> segments;
    size_t regular_count = 0;  // The later segments are spares.
    uint64_t topology_version = 0;
  };

  StandbySupplier(SegmentServices& services, SegmentAllocator& allocator, RootStore& root_store,
                  const SegmentTable& table, LogSegmentPool& pool, std::function<void()> request_checkpoint)
      : services_(services),
        allocator_(allocator),
        root_store_(root_store),
        table_(table),
        pool_(pool),
        request_checkpoint_(std::move(request_checkpoint)) {}

  // Allocates the standbys that are missing. Call add_listed_batch() once a root lists them.
  Task<Batch> allocate_batch();
  void add_listed_batch(const Batch& batch);
  // Replaces used and failed segments until ownership is lost. Calls `on_change` if the log may have gained a segment.
  Task<> supply_standbys(std::function<void()> on_change);

  // Why there may be no standby.
  const std::string& get_shortage_reason() const { return shortage_reason_; }

 private:
  size_t get_minimum_count() const;
  Task<> allocate_spares(Batch& batch);
  Task<> watch_topology();
  void retire_failed_segments();
  void retire_outdated_standbys(size_t added_count);
  void retire_idle_segments();
  bool is_removal_urgent(SegmentId segment_id) const;

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  RootStore& root_store_;
  const SegmentTable& table_;
  LogSegmentPool& pool_;
  std::function<void()> request_checkpoint_;

  uint64_t listed_count_ = 0;  // In this epoch.
  TimePoint next_coverage_time_;
  std::string shortage_reason_;
};

}  // namespace zonestore
