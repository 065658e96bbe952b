#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using ReplacedPartTest = ScenarioTest;

TEST_F(ReplacedPartTest, SpaceIsFreedBeforeTheUploadEnds) {
  constexpr uint32_t kPartCount = 2;
  const uint64_t id = client.allocate_id();
  Request request{.kind = RequestKind::kPut, .writer_id = id};
  const uint64_t upload_id = run_task(client.create_multipart(trip, request)).value();
  // The entries of one part number span several steps of the scan.
  for (int round = 0; round < 100; ++round) {
    request.body = {};
    for (uint32_t number = 1; number <= kPartCount; ++number) {
      const Buffer part = make_body(client.allocate_id(), kChunkSize);
      ASSERT_TRUE(run_task(client.upload_part(trip, upload_id, number, part)));
      request.body.append(part);
    }
  }
  simulator.run_for(20s);
  EXPECT_LT(run_task(cluster.get_admin_client().get_status()).value().live_bytes(), kChunkSize * 3 * 2 * kPartCount);
  ASSERT_EQ(run_task(client.complete_multipart(trip, upload_id, request)).outcome, Outcome::kSucceeded);
  trip_size = kPartCount * kChunkSize;
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
