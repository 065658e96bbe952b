#include "range/read_leases.h"
#include "simulation/tests/coded_fixture.h"
#include "simulation/tests/known_issue.h"

namespace zonestore::simulation {
namespace {

enum class Maintenance : uint8_t { kCollection, kConversion, kDrain };
enum class Deletion : uint8_t { kBeforeTheMove, kAfterTheMove };

// The download of `trip` needs minutes. Maintenance moves its chunks meanwhile, and resets their first zones.
class RetainedChunksTest : public CodedSegmentTest,
                           public testing::WithParamInterface<std::tuple<Maintenance, Deletion, RequestKind>> {
 protected:
  static constexpr uint64_t kObjectSize = 16 * kChunkSize;

  RetainedChunksTest()
      : CodedSegmentTest([](ClusterConfig& config) {
          config.geometry = {.zone_count = 128, .zone_capacity_bytes = 2 << 20};
          config.gateway.read_ahead_bytes = config.gateway.chunk_cache_bytes = 0;
          if (get_maintenance() != Maintenance::kConversion) config.coding_policy = {};
          // GC always runs, at a pressure at which it ignores ReadLeases.
          if (get_maintenance() == Maintenance::kCollection) config.gateway.maintenance.gc_free_fraction = 1.5;
        }) {
    // A deleted trip becomes a kept object, whose chunks stay in the index.
    const uint64_t id = client.allocate_id();
    const Request write{.kind = std::get<RequestKind>(GetParam()), .writer_id = id, .body = make_body(id, kObjectSize)};
    EXPECT_EQ(run_task(client.execute_request(trip, write)).outcome, Outcome::kSucceeded);
    put_object("trip-neighbor", 12 * kChunkSize);
    holders = locate_trip();
    start_task(get_scope, [this, gateway = &get_gateway(/*is_owner=*/false)]() -> Task<> {
      get_response = co_await client.get_object(
          trip, {}, {.gateway = gateway, .timeout = 1h, .transfer_delay = 40s, .retains_version = true});
    });
    simulator.run_for(41s);  // After the first byte.
  }

  static Maintenance get_maintenance() { return std::get<Maintenance>(GetParam()); }

  void move_chunks() {
    if (get_maintenance() == Maintenance::kDrain) {
      for (Node* target : holders)
        ASSERT_TRUE(run_task(cluster.get_admin_client().drain_node(target->process.get_name())));
    } else {
      for (int index = 0; index < 12; ++index) put_object(fmt::format("trip-{}", index), 12 * kChunkSize);
    }
    if (get_maintenance() == Maintenance::kCollection) {
      EXPECT_EQ(delete_object("trip-neighbor").outcome, Outcome::kSucceeded);
      for (int index = 0; index < 12; index += 2)
        EXPECT_EQ(delete_object(fmt::format("trip-{}", index)).outcome, Outcome::kSucceeded);
    }
    simulator.run_for(60s);
  }

  void expect_complete_get() {
    run_task(get_scope.join_tasks());
    EXPECT_EQ(get_response.error.value_or(Error()).message, "");
    EXPECT_EQ(get_response.observation.bytes.size(), kObjectSize);
  }

  std::vector<Node*> holders;
  Response get_response;
  TaskScope get_scope;
};

TEST_P(RetainedChunksTest, GetOfADeletedObjectOutlastsMaintenance) {
  const bool is_deleted_first = std::get<Deletion>(GetParam()) == Deletion::kBeforeTheMove;
  if (!is_deleted_first) move_chunks();
  ASSERT_EQ(delete_object(trip.key).outcome, Outcome::kSucceeded);
  if (is_deleted_first) move_chunks();
  EXPECT_EQ(run_task(client.get_object(trip, {})).outcome, Outcome::kNotFound);
  expect_complete_get();

  const bool is_dropped = std::get<RequestKind>(GetParam()) == RequestKind::kPut;
  EXPECT_EQ(probe_counts["read.version_retained"], is_dropped ? 1 : 0);
  if (get_maintenance() == Maintenance::kDrain) {
    for (const Node* target : holders) EXPECT_LE(RebuildTest::count_written_zones(*target), 2);
  } else if (is_dropped && is_deleted_first) {
    EXPECT_GT(probe_counts["gc.retained_chunk_moved"], 0);
  }
}

INSTANTIATE_TEST_SUITE_P(, RetainedChunksTest,
                         testing::Combine(testing::Values(Maintenance::kCollection, Maintenance::kConversion,
                                                          Maintenance::kDrain),
                                          testing::Values(Deletion::kBeforeTheMove, Deletion::kAfterTheMove),
                                          testing::Values(RequestKind::kPut, RequestKind::kAppend)));

// A new owner has no retained chunks, so the reader's saved pages must still be valid.
class SavedPagesTest : public RetainedChunksTest {};

TEST_P(SavedPagesTest, GetOfAMovedAndDeletedObjectOutlastsAFailover) {
  move_chunks();
  ASSERT_EQ(delete_object(trip.key).outcome, Outcome::kSucceeded);
  // The victims of a conversion remain. Otherwise the next renewal makes the reader save the new locations.
  if (get_maintenance() == Maintenance::kDrain) simulator.run_for(kReadLeaseRenewalInterval + 1s);
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_complete_get();
}

INSTANTIATE_TEST_SUITE_P(, SavedPagesTest,
                         testing::Combine(testing::Values(Maintenance::kConversion, Maintenance::kDrain),
                                          testing::Values(Deletion::kAfterTheMove),
                                          testing::Values(RequestKind::kPut)));

class LostRetentionTest : public RetainedChunksTest {};

TEST_P(LostRetentionTest, GetOfADeletedObjectOutlastsAFailoverAndMaintenance) {
  ASSERT_EQ(delete_object(trip.key).outcome, Outcome::kSucceeded);
  get_gateway(/*is_owner=*/true).process.crash_process();
  simulator.run_for(10s);
  move_chunks();
  run_task(get_scope.join_tasks());
  EXPECT_KNOWN_ISSUE("bugs/overwrite-aborts-download.md", EXPECT_EQ(get_response.error.value_or(Error()).message, ""),
                     "cannot read the deleted or replaced object");
}

INSTANTIATE_TEST_SUITE_P(, LostRetentionTest,
                         testing::Values(std::tuple(Maintenance::kDrain, Deletion::kBeforeTheMove, RequestKind::kPut)));

}  // namespace
}  // namespace zonestore::simulation
