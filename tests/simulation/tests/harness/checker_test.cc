// Each test violates one invariant from outside the nodes, and expects its checker to report that.
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::HasSubstr;
using testing::Optional;

class CheckerTest : public ScenarioTest {
 protected:
  // Calls `modify` for each zone of one target that holds a chunk of the trip.
  void modify_data_zones(const std::function<void(SimulatedMedia&, ZoneId)>& modify) {
    SimulatedMedia& media = locate_trip().front()->drives.front();
    for (ZoneId zone_id = 0; zone_id < media.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (media.get_zone_table().get_written_bytes(zone_id) > kChunkSize) modify(media, zone_id);
    }
  }

  void reset_data_zones() {
    modify_data_zones([&](SimulatedMedia& media, ZoneId zone_id) {
      EXPECT_TRUE(run_task(media.open_drive(cluster.get_client_process())->reset_zone(zone_id)));
    });
  }
};

TEST_F(CheckerTest, ReportsAcknowledgementWithoutFlushedCopies) {
  for (Node* target : std::span(cluster.get_nodes(Role::kTarget)).subspan(2)) {
    target->drives.front().set_flush_observer(nullptr);
  }
  append_chunk();
  expected_violation = HasSubstr("acknowledged with a chunk flushed in domain_count=");
}

TEST_F(CheckerTest, ReportsReadOfWriteWithoutFlushedCopies) {
  const Buffer body = make_body(client.allocate_id(), kChunkSize);
  history.begin_operation(make_history_key(trip), {.kind = RequestKind::kPut, .body = body});
  history.record_read(make_history_key(trip), history.take_timestamp(), Outcome::kSucceeded, {.bytes = body});
  expected_violation = HasSubstr("read with a chunk flushed in domain_count=0");
}

TEST_F(CheckerTest, ReportsResetOfListedSegment) {
  append_chunks(1);
  reset_data_zones();
  expected_violation = HasSubstr("which a root lists");
}

TEST_F(CheckerTest, ReportsResetOfLiveChunk) {
  append_chunks(1);
  durability.ignore_roots();
  reset_data_zones();
  expected_violation = HasSubstr("which leaves domain_count=2");
}

TEST_F(CheckerTest, FindsCorruptCopyUntilItIsRepaired) {
  append_chunks(1);
  modify_data_zones([&](SimulatedMedia& media, ZoneId zone_id) {
    durability.declare_zone_damaged(media, zone_id);
    EXPECT_TRUE(media.corrupt_byte(zone_id, kChunkSize));
  });
  EXPECT_THAT(durability.find_under_replicated_chunk(), Optional(HasSubstr("domain_count=2")));
  run_task(wait_for_redundancy(60s));
}

// A hedged append leaves such a duplicate. No index refers to it, so it replaces no damaged replica.
TEST_F(CheckerTest, FindsCorruptCopyThatHasADuplicateInAnotherSegment) {
  const Request request{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), kChunkSize)};
  ASSERT_EQ(run_task(client.execute_request(trip, request)).outcome, Outcome::kSucceeded);
  std::vector<std::pair<SimulatedMedia*, ZoneId>> zones;
  modify_data_zones([&](SimulatedMedia& media, ZoneId zone_id) { zones.emplace_back(&media, zone_id); });
  const std::vector<Node*> targets = locate_trip();
  targets.back()->process.crash_process();
  ASSERT_EQ(run_task(client.execute_request({kMainBucket, "duplicate"}, request)).outcome, Outcome::kSucceeded);
  targets.back()->process.start_process();
  simulator.run_for(30s);  // A checkpoint removes the segment from the root.
  ASSERT_EQ(durability.find_under_replicated_chunk(/*includes_all_records=*/true), std::nullopt);
  for (const auto& [media, zone_id] : zones) {
    durability.declare_zone_damaged(*media, zone_id);
    EXPECT_TRUE(media->corrupt_byte(zone_id, kChunkSize));
    media->corrupt_byte(zone_id, 2 * kChunkSize);  // The failed attempt of the second PUT, if it reached this zone.
  }
  EXPECT_THAT(durability.find_under_replicated_chunk(/*includes_all_records=*/true),
              Optional(HasSubstr("domain_count=2")));
}

TEST_F(CheckerTest, FindsZonesThatOutliveTheirObjects) {
  append_chunks(10);
  simulator.run_for(60s);
  EXPECT_THAT(durability.find_leaked_zone(), Optional(HasSubstr("SEGMENT_KIND_LOG")));
  run_task(client.execute_request(trip, {.kind = RequestKind::kDelete}));
  simulator.run_for(60s);
  EXPECT_EQ(durability.find_leaked_zone(), std::nullopt);
}

TEST_F(CheckerTest, ReportsKeyThatListOmits) {
  Operation& put = history.begin_operation(make_history_key(trip), {.kind = RequestKind::kPut});
  history.complete_operation(put, Outcome::kSucceeded);
  ASSERT_TRUE(run_task(client.list_objects({.bucket = kMainBucket})));
  expected_violation = HasSubstr("not linearizable");
}

TEST_F(CheckerTest, ReportsLackOfProgress) {
  append_chunks(1);
  for (Node* target : cluster.get_nodes(Role::kTarget)) target->process.pause_process();
  run_task(read_all_objects(10s));
  expected_violation = HasSubstr("failed to read trip within 10s");
}

}  // namespace
}  // namespace zonestore::simulation
