#include "format/zone_header.h"
#include "protocol/chunk_copy_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kSourceSize = 30 * kMaxRecordPayloadSize;

ClusterConfig make_config(CodingPolicy policy = {}, uint32_t cluster_version = kMaxClusterVersion) {
  ClusterConfig config{.cluster_version = cluster_version, .coding_policy = policy};
  config.target_count = config.failure_domain_count = 9;
  config.gateway.range.max_tail_age = 2s;
  config.controller.restart_grace_period = 5s;
  return config;
}

// A zone holds two chunks, so a copy takes 15 requests.
class ObjectCopyTest : public RebuildTest {
 protected:
  explicit ObjectCopyTest(const ClusterConfig& config = make_config()) : RebuildTest(config) {
    simulator.check_probe = [this, check = simulator.check_probe](Process& process, std::string_view name) {
      ++probe_counts[std::string(name)];
      if (check) check(process, name);
    };
    const Request request{.kind = RequestKind::kPut, .writer_id = client.allocate_id(), .body = content};
    EXPECT_EQ(run_task(client.execute_request(source, request)).outcome, Outcome::kSucceeded);
  }

  // Requires: `start_offset` is in the first chunk.
  Task<Response> copy_source(uint64_t start_offset = 0, uint64_t end_offset = kSourceSize) {
    // The checker expects each buffer of a body to start a chunk.
    Request request{.kind = RequestKind::kPut, .writer_id = client.allocate_id()};
    const uint64_t boundary = start_offset == 0 ? 0 : kMaxRecordPayloadSize;
    request.body.append(content.slice(start_offset, boundary - start_offset));
    request.body.append(content.slice(boundary, end_offset - boundary));
    return client.execute_request(
        copy, request, {.gateway = &get_gateway(false), .copy_source = source, .copy_source_offset = start_offset});
  }

  // Calls `inject_fault` once the targets have written the first chunks, and before those are logged.
  Response copy_during_fault(const std::function<void(Process&)>& inject_fault) {
    std::optional<Response> response;
    TaskScope scope;
    Task<Response> task = copy_source();
    start_task(scope, [&]() -> Task<> { response = co_await task; });
    run_until_probe("copy.chunks_written", inject_fault);
    EXPECT_TRUE(simulator.run_until([&] { return response.has_value(); }, 30s));
    return response.value_or(Response());
  }

  void delete_with_retries(const ObjectName& name) {
    const auto send_request = [&] { return client.execute_request(name, {.kind = RequestKind::kDelete}); };
    run_task(retry_until_definite("delete the object", 10s, send_request));
  }

  // The history's checker compares the bytes.
  void expect_copy_without_source(uint64_t size = kSourceSize) {
    delete_with_retries(source);
    simulator.run_for(20s);
    run_task(wait_for_redundancy(60s));
    const Response response =
        run_task(retry_until_definite("read the copy", 10s, [&] { return client.get_object(copy); }));
    EXPECT_EQ(response.observation.bytes.size(), size) << response.error.value_or(Error()).message;
  }

  void expect_no_leak() {
    for (const ObjectName& name : {source, copy}) delete_with_retries(name);
    EXPECT_TRUE(simulator.run_until([&] { return !durability.find_leaked_zone(); }, 120s))
        << durability.find_leaked_zone().value_or("");
  }

  const ObjectName source{kMainBucket, "source"};
  const ObjectName copy{kMainBucket, "copy"};
  const Buffer content = make_body(client.allocate_id(), kSourceSize);
  std::map<std::string, int> probe_counts;
};

TEST_F(ObjectCopyTest, TargetsCopyEveryChunk) {
  ASSERT_EQ(run_task(copy_source()).outcome, Outcome::kSucceeded);
  EXPECT_EQ(probe_counts["copy.chunks_committed"], 15);
  EXPECT_EQ(probe_counts["copy.bytes_sent_instead"], 0);
  expect_copy_without_source();
  expect_no_leak();
}

TEST_F(ObjectCopyTest, DelayedRequestAddsNoChunksToADeletedCopy) {
  Simulator::Action repeat_request;
  cluster.get_network().on_idempotent_request = [&](uint16_t id, Simulator::Action repeat) {
    if (id == kStageCopies.id) repeat_request = std::move(repeat);
  };
  ASSERT_EQ(run_task(copy_source()).outcome, Outcome::kSucceeded);
  cluster.get_network().on_idempotent_request = nullptr;
  delete_with_retries(copy);
  repeat_request();
  simulator.run_for(1s);
  EXPECT_EQ(probe_counts["copy.staged_body_missing"], 1);
  expect_no_leak();
}

TEST_F(ObjectCopyTest, RangeMayStartAndEndInsideChunks) {
  ASSERT_EQ(run_task(copy_source(1000, kSourceSize - 7)).outcome, Outcome::kSucceeded);
  EXPECT_EQ(probe_counts["copy.chunks_committed"], 14);
  expect_copy_without_source(kSourceSize - 1007);
}

TEST_F(ObjectCopyTest, CopySurvivesTheLossOfTwoTargetsAndOfEtcd) {
  ASSERT_EQ(run_task(copy_source()).outcome, Outcome::kSucceeded);
  const std::vector<Node*> targets = locate_first_segment(copy);
  lose_coordinator();
  expect_rebuild();
  run_task(wait_for_redundancy(60s));
  for (Node* target : std::span(targets).first(2)) destroy_target(*target);
  expect_copy_without_source();
}

TEST_F(ObjectCopyTest, CopyContinuesAfterItsOwnerCrashes) {
  const Response response = copy_during_fault([&](Process& owner) { owner.crash_process(); });
  ASSERT_EQ(response.outcome, Outcome::kSucceeded) << response.error.value_or(Error()).message;
  EXPECT_GT(probe_counts["copy.bytes_sent_instead"], 0);
  expect_copy_without_source();
  expect_no_leak();
}

TEST_F(ObjectCopyTest, CopyContinuesAfterTwoTargetsCrash) {
  const std::vector<Node*> targets = locate_first_segment(source);
  const Response response = copy_during_fault([&](Process&) {
    for (Node* target : std::span(targets).first(2)) destroy_target(*target);
  });
  ASSERT_EQ(response.outcome, Outcome::kSucceeded) << response.error.value_or(Error()).message;
  expect_copy_without_source();
}

TEST_F(ObjectCopyTest, DamagedReplicasOfTheSourceAreNotCopied) {
  simulator.run_for(5s);
  const std::vector<Node*> targets = locate_first_segment(source);
  for (Node* target : std::span(targets).first(2)) damage_full_zones(*target, /*byte_count=*/3);
  ASSERT_EQ(run_task(copy_source()).outcome, Outcome::kSucceeded);
  EXPECT_GT(probe_counts["target.copy_source_corrupt"], 0);
  expect_copy_without_source();
}

bool has_first_member(const Node* target) {
  const SimulatedMedia& drive = target->drives.front();
  for (ZoneId zone_id = 0; zone_id < drive.get_state().zones.size(); ++zone_id) {
    const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
    if (header && header->replica().has_coding() && header->replica().member_index() == 0) return true;
  }
  return false;
}

class CodedObjectCopyTest : public ObjectCopyTest {
 protected:
  CodedObjectCopyTest() : ObjectCopyTest(make_config({.data_count = 4, .parity_count = 2})) { simulator.run_for(20s); }
};

TEST_F(CodedObjectCopyTest, TargetsDecodeTheChunksOfAFailedMember) {
  const int member_count = probe_counts["target.member_written"];
  ASSERT_GT(member_count, 0);
  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
  Node& target = **std::ranges::find_if(targets, has_first_member);
  target.process.crash_process();
  simulator.run_for(2s);
  const int decoded_count = probe_counts["target.copy_decoded"];
  ASSERT_EQ(run_task(copy_source()).outcome, Outcome::kSucceeded);
  EXPECT_GT(probe_counts["target.copy_decoded"], decoded_count);
  EXPECT_EQ(probe_counts["copy.chunks_committed"], 15);
  target.process.start_process();
  expect_copy_without_source();
  // The conversion of the copy shows that GC identifies its chunks.
  EXPECT_GT(probe_counts["target.member_written"], member_count);
}

class UnfinalizedObjectCopyTest : public ObjectCopyTest {
 protected:
  UnfinalizedObjectCopyTest() : ObjectCopyTest(make_config({}, kMinClusterVersion)) {}
};

TEST_F(UnfinalizedObjectCopyTest, GatewaySendsTheBytes) {
  ASSERT_EQ(run_task(copy_source()).outcome, Outcome::kSucceeded);
  EXPECT_EQ(probe_counts["copy.chunks_written"] + probe_counts["copy.bytes_sent_instead"], 0);
  expect_copy_without_source();
}

}  // namespace
}  // namespace zonestore::simulation
