#pragma once

#include "maintenance/write_queue.h"
#include "support/segment_services_fixture.h"

namespace zonestore {

// The reserved zones of a thread's only range.
struct FakeSpace final : ReservedSpace, WriteThrottle::LocalRanges {
  explicit FakeSpace(Runtime& space_runtime) : runtime(space_runtime) {}

  size_t get_range_count() const override { return 1; }
  uint64_t get_mean_unclaimed_bytes() const override { return unclaimed_bytes; }
  uint64_t get_unclaimed_bytes() const override { return unclaimed_bytes; }
  Semaphore::Permit try_claim_space(WriteSize) override { return is_exhausted ? nullptr : claims.try_acquire(); }
  Task<Result<Semaphore::Permit>> claim_space(WriteSize, TimePoint deadline) override {
    co_await runtime.sleep_until(deadline);
    co_return make_error(ErrorCode::kNoSpace, "no zone");
  }

  Runtime& runtime;
  uint64_t unclaimed_bytes = 0;
  bool is_exhausted = false;
  Semaphore claims{UINT64_MAX};
};

// The WriteQueue of one gateway thread. Its targets are initially empty.
struct WriteQueueFixture : SegmentServicesFixture {
  static constexpr uint32_t kTargetCount = 6;
  static constexpr uint32_t kZoneCount = 1000;

  WriteQueueFixture() {
    for (size_t index = 0; index < kTargetCount; ++index) view.add_target(index, kZoneCount);
  }

  // Applies to the first `target_count` targets.
  void set_zones_above_reserve(uint32_t zone_count, uint32_t target_count = kTargetCount) {
    for (uint32_t target_id = 1; target_id <= target_count; ++target_id) {
      TargetInfo& target = view.edit_target(target_id);
      target.free_zone_count = static_cast<uint32_t>(space.get_watermarks(target).reserve) + zone_count;
    }
    runtime.run_for(10ms);
  }

  FakeSpace reserved{runtime};
  MaintenanceConfig config;
  SpaceMonitor space{services, config};
  WriteThrottle throttle{services, space, reserved};
  WriteQueue queue{runtime, throttle};
};

}  // namespace zonestore
