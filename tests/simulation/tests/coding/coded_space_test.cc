#include "simulation/tests/coded_fixture.h"
#include "simulation/tests/known_issue.h"
#include "simulation/workload/kept_workload.h"

namespace zonestore::simulation {
namespace {

class CodedSpaceTest : public CodedSegmentTest {
 protected:
  using CodedSegmentTest::CodedSegmentTest;

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  // Key order is unrelated to write order. Returns false once the cluster answers kNoSpace.
  bool add_object() {
    const uint64_t id = client.allocate_id();
    const ObjectName name{kMainBucket, fmt::format("{:016x}", simulator.get_random().draw_bits())};
    const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kChunkSize)};
    for (const Duration deadline = simulator.get_time() + 30s; simulator.get_time() < deadline;) {
      const Response response = run_task(client.execute_request(name, put));
      if (response.has_error(ErrorCode::kNoSpace)) return false;
      if (response.outcome != Outcome::kSucceeded) continue;
      keys.push_back(name.key);
      return true;
    }
    ADD_FAILURE() << "neither a success nor kNoSpace for 30 s";
    return false;
  }

  size_t add_objects(size_t max_count = SIZE_MAX) {
    size_t count = 0;
    while (count < max_count && add_object()) ++count;
    return count;
  }

  // Leaves garbage in every segment, and empties none.
  size_t delete_every_third_object() {
    size_t index = 0;
    return std::erase_if(keys, [&](const std::string& key) {
      if (index++ % 3 != 0) return false;
      run_task(retry_until_definite("delete an object", 10s, [&] {
        return client.execute_request({kMainBucket, key}, {.kind = RequestKind::kDelete});
      }));
      return true;
    });
  }

  // Leaves too few for ZONE_CLASS_OVERFLOW.
  void limit_free_zones(uint32_t kept_count = 5) {
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      target->process.crash_process();
      disable_empty_zones(*target, kept_count);
      target->process.start_process();
      simulator.run_for(3s);
    }
  }

  void expect_all_objects() { EXPECT_EQ(run_task(read_all_objects(10s)).size(), keys.size()); }

  std::vector<std::string> keys;
};

TEST_F(CodedSpaceTest, StatusCountsTheUserBytesAndTheirCodedPart) {
  convert_trip();
  const pb::ClusterStatus status = get_status();
  EXPECT_EQ(status.coding(), "4+2");
  EXPECT_EQ(status.user_bytes(), kChunkCount * kChunkSize);
  EXPECT_EQ(status.coded_user_bytes(), 24 * kChunkSize);
  EXPECT_NEAR(status.live_bytes(), ((24 * 1.5) + (6 * 3)) * kChunkSize, kChunkSize);
}

TEST_F(CodedSpaceTest, HoldsMoreThanReplicasCouldAndAcceptsWritesAgainAfterDeletes) {
  constexpr size_t kReplicatedObjectCount = 9 * 64;  // In all zones.
  EXPECT_GT(add_objects(), 1.5 * kReplicatedObjectCount);
  const size_t deleted_count = delete_every_third_object();
  simulator.run_for(10s);
  EXPECT_GT(add_objects(), 0.85 * deleted_count);
  expect_all_objects();
}

class UnevenCodedSpaceTest : public CodedSpaceTest {
 protected:
  UnevenCodedSpaceTest()
      : CodedSpaceTest([](ClusterConfig& config) {
          config.target_count = 8;
          config.failure_domain_count = 6;
        }) {}
};

// Two failure domains have twice the capacity, which would hold replicas, but not a second member.
TEST_F(UnevenCodedSpaceTest, ReportsAFullClusterAlthoughLargeDomainsHaveFreeZones) {
  constexpr size_t kReplicatedObjectCount = 8 * 64;  // In all zones.
  EXPECT_GT(add_objects(), kReplicatedObjectCount);
  simulator.run_for(1s);
  const pb::ClusterStatus status = get_status();
  EXPECT_THAT(status.problems(),
              testing::Contains(testing::Property(&pb::ClusterStatus::Problem::code, "capacity_missing")));
}

// Every target has a member of each segment.
class CodedBorrowingTest : public CodedSpaceTest {
 protected:
  CodedBorrowingTest()
      : CodedSpaceTest([](ClusterConfig& config) { config.target_count = config.failure_domain_count = 6; }) {
    add_objects(360);
    simulator.run_for(20s);
    limit_free_zones();
  }

  void expect_recovery() {
    simulator.run_for(20s);
    EXPECT_GT(probe_counts["coding.segment_borrowed"], 0);
    EXPECT_EQ(add_objects(60), 60);
    expect_all_objects();
  }
};

TEST_F(CodedBorrowingTest, VictimBorrowsAZoneOnEachOfItsTargets) {
  delete_every_third_object();
  expect_recovery();
}

TEST_F(CodedBorrowingTest, NextOwnerReturnsTheZonesOfAnInterruptedEvacuation) {
  int crash_count = 0;
  simulator.on_probe = [&](Process& owner, std::string_view name) {
    if (name != "coding.segment_borrowed" || ++crash_count > 4) return;
    simulator.schedule_event(0s, [&owner] {
      owner.crash_process();
      owner.start_process();
    });
  };
  delete_every_third_object();
  simulator.run_until([&] { return crash_count > 4; }, 120s);
  simulator.on_probe = nullptr;
  expect_recovery();
}

class ReplicatedFullClusterTest : public CodedSpaceTest {
 protected:
  // By default the range never splits.
  explicit ReplicatedFullClusterTest(double min_thread_load = 1e9, size_t thread_count = 1)
      : CodedSpaceTest([=](ClusterConfig& config) {
          config.coding_policy = {};
          config.gateway_thread_count = thread_count;
          config.controller.balancer.min_thread_load = min_thread_load;
          config.controller.balancer.merge_index_bytes = 0;
        }) {}

  void enable_coding() {
    ASSERT_TRUE(run_task(cluster.get_admin_client().set_coding_policy(kPolicy)));
    simulator.run_for(20s);
  }

  void expect_coded_data() { EXPECT_GT(get_status().coded_user_bytes(), 0.9 * 300 * kChunkSize); }
};

TEST_F(ReplicatedFullClusterTest, FirstConversionBorrowsItsZones) {
  add_objects(300);
  simulator.run_for(10s);
  ASSERT_EQ(cluster.read_roots().size(), 1);
  limit_free_zones();
  enable_coding();
  EXPECT_GT(probe_counts["coding.segment_borrowed"], 0);
  expect_coded_data();
  EXPECT_EQ(add_objects(100), 100);
  expect_all_objects();
}

class SplitFullClusterTest : public ReplicatedFullClusterTest {
 protected:
  SplitFullClusterTest() : ReplicatedFullClusterTest(/*min_thread_load=*/10, /*thread_count=*/2) {}
};

TEST_F(SplitFullClusterTest, SharedSegmentsAreConverted) {
  add_objects(300);
  TaskScope readers;
  start_task(readers, [&]() -> Task<> {
    const Duration deadline = simulator.get_time() + 30s;
    while (cluster.read_roots().size() < 3 && simulator.get_time() < deadline) co_await read_all_objects(10s);
  });
  run_task(readers.join_tasks());
  simulator.run_for(10s);
  ASSERT_GE(cluster.read_roots().size(), 3);
  limit_free_zones(/*kept_count=*/4);  // They suffice without a split.
  enable_coding();
  EXPECT_KNOWN_ISSUE("coded-gc.md", expect_coded_data(), "coded_user_bytes");
  expect_all_objects();
}

TEST_F(CodedSpaceTest, CodesNearlyAllDataThatReplicasCouldNotHold) {
  EXPECT_EQ(add_objects(800), 800);
  simulator.run_for(5s);
  EXPECT_GT(get_status().coded_user_bytes(), 0.95 * 800 * kChunkSize);
}

class CodedSplitTest : public CodedSpaceTest {
 protected:
  CodedSplitTest()
      : CodedSpaceTest([](ClusterConfig& config) {
          config.coding_policy = {};
          config.geometry.zone_count = 256;  // Under pressure, GC may also write narrower segments.
          config.controller.balancer = {.split_index_bytes = 24 << 10,
                                        .merge_index_bytes = 20 << 10,
                                        .merge_delay = 2s,
                                        .min_segments_per_range = 32,
                                        .active_segments_per_range = 0};
        }) {}
};

TEST_F(CodedSplitTest, EachRangeConvertsItsPartOfSharedSegmentsAndTheRangesMergeAgain) {
  add_objects(720);
  simulator.run_for(20s);
  const size_t range_count = cluster.read_roots().size();
  ASSERT_GT(range_count, 2);
  ASSERT_TRUE(run_task(cluster.get_admin_client().set_coding_policy(kPolicy)));
  simulator.run_for(30s);
  EXPECT_GT(get_status().coded_user_bytes(), 0.9 * 720 * kChunkSize);
  for (const auto& [segment_id, members] : list_coded_segments()) EXPECT_EQ(members.size(), 6);

  while (keys.size() > 50) delete_every_third_object();
  simulator.run_for(60s);
  EXPECT_LT(cluster.read_roots().size(), range_count);
  EXPECT_EQ(get_status().user_bytes(), keys.size() * kChunkSize);
  expect_all_objects();
}

class CodedKeptObjectTest : public CodedSpaceTest {
 protected:
  CodedKeptObjectTest()
      : CodedSpaceTest([](ClusterConfig& config) {
          config.geometry.zone_count = 400;
          config.gateway.maintenance.gc_free_fraction = 1.2;
        }) {}

  KeptWorkload kept{*this, kMainBucket};
};

TEST_F(CodedKeptObjectTest, DeletedTripLeavesTheStatusAndIsRestoredAfterGc) {
  const uint64_t id = client.allocate_id();
  const Request append{.kind = RequestKind::kAppend, .writer_id = id, .body = make_body(id, kChunkSize)};
  ASSERT_EQ(run_task(client.execute_request(trip, append)).outcome, Outcome::kSucceeded);
  trip_size = kChunkSize;
  for (; trip_size < kChunkCount * kChunkSize; append_chunks(1)) add_object();
  expect_complete_trip();
  simulator.run_for(20s);
  const size_t output_count = probe_counts["coding.segment_written"];
  keys.push_back(trip.key);
  for (const std::string& key : keys) ASSERT_EQ(delete_object(key).outcome, Outcome::kSucceeded);
  simulator.run_for(20s);
  EXPECT_GT(probe_counts["coding.segment_written"], output_count);
  const pb::ClusterStatus status = get_status();
  EXPECT_EQ(status.user_bytes(), 0);
  EXPECT_EQ(status.coded_user_bytes(), 0);
  EXPECT_LT(status.kept_trip_bytes(), 2 * trip_size);

  const KeptWorkload::KeptObjects objects = run_task(kept.list_objects()).value();
  ASSERT_EQ(run_task(kept.restore_object(objects.at(0), /*replaces_object=*/false)).outcome, Outcome::kSucceeded);
  expect_complete_trip();
  simulator.run_for(20s);
  EXPECT_EQ(get_status().user_bytes(), trip_size);
}

}  // namespace
}  // namespace zonestore::simulation
