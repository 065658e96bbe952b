#include "target/drive_scheduler.h"

#include <gtest/gtest.h>

#include "drive/memory_drive.h"
#include "drive/simulated_drive.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

class DriveSchedulerTest : public testing::Test {
 public:
  DriveSchedulerTest() { media.get_faults() = {.min_latency = 1ms, .max_latency = 1ms}; }

  Task<> append_data(WriteKind kind) { EXPECT_TRUE(co_await scheduler.append_to_zone(0, data, kind)); }

  Duration measure_append_behind_backlog(WriteKind kind, WriteKind backlog_kind) {
    for (int index = 0; index < 256; ++index) scope.spawn(append_data(backlog_kind));
    const TimePoint start_time = runtime.get_time();
    runtime.run_task(append_data(kind));
    return runtime.get_time() - start_time;
  }

  const Buffer data = Buffer::copy_from(std::string(kGuaranteedAppendSize, 'x'));
  ManualRuntime runtime;
  SimulatedMedia media{"drive", {.zone_capacity_bytes = 64 << 20}, 1};
  std::unique_ptr<ZonedDrive> drive = media.open_drive(runtime);
  TargetContext context{.runtime = runtime};
  DriveScheduler scheduler{context, *drive};
  TaskScope scope;
};

TEST_F(DriveSchedulerTest, LimitsTheBytesInFlight) {
  EXPECT_GE(measure_append_behind_backlog(WriteKind::kLog, WriteKind::kLog), 8ms);
}

TEST_F(DriveSchedulerTest, LogAppendPassesQueuedBackgroundWork) {
  EXPECT_EQ(measure_append_behind_backlog(WriteKind::kLog, WriteKind::kSurvivor), 1ms);
}

TEST_F(DriveSchedulerTest, BackgroundWorkHasAMinimumShare) {
  EXPECT_EQ(measure_append_behind_backlog(WriteKind::kSurvivor, WriteKind::kLog), 1ms);
}

TEST_F(DriveSchedulerTest, WriteLatencyCoversCommandsInFlightAndExpires) {
  media.get_faults() = {.min_latency = 800ms, .max_latency = 800ms};
  scope.spawn(append_data(WriteKind::kLog));
  runtime.run_for(300ms);
  EXPECT_EQ(scheduler.get_write_latency(), 300ms);
  runtime.run_for(1s);
  EXPECT_GE(scheduler.get_write_latency(), 100ms);
  runtime.run_for(3s);
  EXPECT_EQ(scheduler.get_write_latency(), 0ms);
}

TEST_F(DriveSchedulerTest, CallersThatArriveDuringAFlushShareTheNextOne) {
  int flush_count = 0;
  media.set_flush_observer([&] { ++flush_count; });
  for (int index = 0; index < 50; ++index)
    scope.spawn([&]() -> Task<> { EXPECT_TRUE(co_await scheduler.flush_writes()); });
  runtime.run_task(scope.join_tasks());
  EXPECT_EQ(flush_count, 2);
}

TEST_F(DriveSchedulerTest, CountsTheLogBytesOfAnInlineAppend) {
  const auto memory_drive = create_memory_drive("memory", {.zone_count = 8}).value();
  EXPECT_EQ(DriveScheduler(context, *memory_drive).try_append_inline(0, data, WriteKind::kLog), 0);
  EXPECT_EQ(context.log_bytes, data.size());
}

TEST(LruCacheTest, EvictsTheLeastRecentlyUsedValue) {
  LruCache<int> cache(20);
  LruCache<int>::Slot first(cache);
  LruCache<int>::Slot second(cache);
  LruCache<int>::Slot third(cache);
  first.set_value(std::make_shared<int>(1), 10);
  second.set_value(std::make_shared<int>(2), 10);
  EXPECT_EQ(*first.get_value(), 1);
  third.set_value(std::make_shared<int>(3), 10);
  EXPECT_NE(first.get_value(), nullptr);
  EXPECT_EQ(second.get_value(), nullptr);
}

}  // namespace
}  // namespace zonestore
