#include "protocol/range_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// Their first pieces together exceed the load at which the owner lets pieces bypass its log.
constexpr int kBodyCount = 10;
constexpr uint64_t kBodySize = (4 * kMaxRequestPayloadSize) + 1000;

ClusterConfig make_config(Replication replication, uint32_t cluster_version = kMaxClusterVersion) {
  ClusterConfig config{
      .cluster_version = cluster_version, .gateway_count = 3, .target_count = 5, .failure_domain_count = 5};
  // A zone ends inside its third piece.
  config.geometry = {.zone_count = 48, .zone_capacity_bytes = 3 << 20};
  config.gateway.range.replication = replication;
  config.controller.restart_grace_period = 5s;
  return config;
}

class DirectUploadFixture : public RebuildTest {
 protected:
  explicit DirectUploadFixture(const ClusterConfig& config) : RebuildTest(config) {
    simulator.check_probe = [this, check = simulator.check_probe](Process& process, std::string_view name) {
      ++probe_counts[std::string(name)];
      if (check) check(process, name);
    };
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
      if (gateway != &get_gateway(/*is_owner=*/true)) senders.push_back(gateway);
    }
  }

  static ObjectName get_name(int index) { return {kMainBucket, fmt::format("body-{}", index)}; }

  // The bodies alternate between the two senders. Calls `inject_fault` in the first process that executes the probe.
  void upload_bodies(std::string_view probe_name = "", const std::function<void(Process&)>& inject_fault = nullptr) {
    TaskScope scope;
    for (int index = 0; index < kBodyCount; ++index) {
      start_task(scope, [this, index]() -> Task<> {
        const uint64_t id = client.allocate_id();
        const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kBodySize)};
        const CallOptions options{.gateway = senders[index % 2], .timeout = 10s};
        outcomes[index] = (co_await client.execute_request(get_name(index), request, options)).outcome;
      });
    }
    if (inject_fault) run_until_probe(probe_name, inject_fault);
    EXPECT_TRUE(simulator.run_until([&] { return outcomes.size() == kBodyCount; }, 30s));
  }

  // The history's checker compares the bytes.
  void expect_bodies() {
    for (const auto [index, outcome] : outcomes) {
      EXPECT_EQ(outcome, Outcome::kSucceeded) << index;
      const auto read_body = [&] { return client.get_object(get_name(index)); };
      EXPECT_EQ(run_task(retry_until_definite("read the body", 10s, read_body)).observation.bytes.size(), kBodySize);
    }
  }

  void expect_no_leak() {
    for (int index = 0; index < kBodyCount; ++index) {
      const auto send_request = [&] { return client.execute_request(get_name(index), {.kind = RequestKind::kDelete}); };
      run_task(retry_until_definite("delete the body", 10s, send_request));
    }
    EXPECT_TRUE(simulator.run_until([&] { return !durability.find_leaked_zone(); }, 120s))
        << durability.find_leaked_zone().value_or("");
  }

  Node* find_sender(const Process& process) { return senders[&senders[0]->process == &process ? 0 : 1]; }

  std::vector<Node*> senders;
  std::map<int, Outcome> outcomes;
  std::map<std::string, int> probe_counts;
};

class DirectUploadTest : public DirectUploadFixture, public testing::WithParamInterface<Replication> {
 protected:
  DirectUploadTest() : DirectUploadFixture(make_config(GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(Routes, DirectUploadTest, testing::Values(Replication::kDirect, Replication::kRelay));

TEST_P(DirectUploadTest, PiecesBypassABusyLog) {
  upload_bodies();
  EXPECT_GE(probe_counts["copy.chunks_committed"], 8);
  EXPECT_EQ(probe_counts["piece.logged_instead"], 0);
  expect_bodies();
  expect_no_leak();
}

TEST_P(DirectUploadTest, UploadsContinueAfterTheOwnerCrashes) {
  upload_bodies("copy.chunks_written", [](Process& owner) { owner.crash_process(); });
  EXPECT_GT(probe_counts["piece.logged_instead"], 0);
  // A body whose pieces all used the log may have been committing.
  EXPECT_LE(std::erase_if(outcomes, [](const auto& entry) { return entry.second == Outcome::kUnknown; }), 2);
  expect_bodies();
}

TEST_P(DirectUploadTest, UploadsContinueAfterTwoTargetsAreDestroyed) {
  upload_bodies("piece.write_started", [&](Process&) {
    const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
    for (Node* target : std::span(targets).first(2)) destroy_target(*target);
  });
  EXPECT_GT(probe_counts["piece.logged_instead"], 0);
  expect_bodies();
}

// Its batches leave gaps in the outputs that it shares with the other sender, and arrive after those are sealed.
TEST_P(DirectUploadTest, PausedSenderDoesNotFailTheOtherSender) {
  Node* paused_sender = nullptr;
  upload_bodies("piece.write_started", [&](Process& sender) {
    paused_sender = find_sender(sender);
    sender.pause_process();
  });
  simulator.run_for(5s);
  paused_sender->process.resume_process();
  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
  for (Node* target : std::span(targets).first(2)) destroy_target(*target);
  simulator.run_for(10s);
  run_task(wait_for_redundancy(60s));
  std::erase_if(outcomes, [&](const auto& entry) { return senders[entry.first % 2] == paused_sender; });
  expect_bodies();
}

class PlainDirectUploadTest : public DirectUploadFixture {
 protected:
  PlainDirectUploadTest() : DirectUploadFixture(make_config(Replication::kDirect)) {}
};

TEST_F(PlainDirectUploadTest, SingleBodyUsesTheLog) {
  put_object("body", kBodySize);
  EXPECT_EQ(probe_counts["piece.write_started"], 0);
}

TEST_F(PlainDirectUploadTest, PiecesOfAnAppendDoNotOutliveThePutThatReplacesItsTrip) {
  Node* const owner = &get_gateway(/*is_owner=*/true);
  const auto send_request = [&](int index, Request request, uint64_t size) -> Task<> {
    request.writer_id = client.allocate_id();
    request.body = make_body(request.writer_id, size);
    // At a sender, a PUT would wait behind the pieces.
    Node* gateway = request.kind == RequestKind::kPut ? owner : senders[index % 2];
    co_await client.execute_request(get_name(index), request, {.gateway = gateway, .timeout = 10s});
  };
  TaskScope scope;
  for (int index = 0; index < kBodyCount; ++index) run_task(send_request(index, {.kind = RequestKind::kPut}, 1));
  for (int index = 0; index < kBodyCount; ++index)
    start_task(scope, [&, index] {
      return send_request(index, {.kind = RequestKind::kAppend, .append_offset = 1}, kBodySize);
    });
  const auto set_target_links = [&](const Node* gateway, LinkState state) {
    for (Node* target : cluster.get_nodes(Role::kTarget))
      cluster.get_network().set_link_state(gateway->process, target->process, state);
  };
  // The PUTs reach the log before the pieces are written, and commit only afterwards.
  for (const Node* sender : senders) set_target_links(sender, LinkState::kBuffering);
  run_until_probe("piece.write_started", [](Process&) {});
  simulator.run_for(50ms);
  set_target_links(owner, LinkState::kBuffering);
  for (int index = 0; index < kBodyCount; ++index)
    start_task(scope, [&, index] { return send_request(index, {.kind = RequestKind::kPut}, 1); });
  simulator.run_for(1ms);
  for (const Node* sender : senders) set_target_links(sender, LinkState::kConnected);
  run_until_probe("copy.chunks_written", [](Process&) {});
  set_target_links(owner, LinkState::kConnected);
  ASSERT_TRUE(simulator.run_until([&] { return scope.empty(); }, 30s));
  EXPECT_GT(probe_counts["copy.staged_body_missing"], 0);
  EXPECT_EQ(probe_counts["copy.chunks_committed"], 0);
  expect_no_leak();
}

TEST_F(PlainDirectUploadTest, BodiesSurviveTheLossOfEtcdAndOfTwoTargets) {
  upload_bodies();
  ASSERT_GT(probe_counts["copy.chunks_committed"], 0);
  lose_coordinator();
  expect_rebuild();
  run_task(wait_for_redundancy(60s));
  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
  for (Node* target : std::span(targets).first(2)) destroy_target(*target);
  expect_bodies();
}

class UnfinalizedDirectUploadTest : public DirectUploadFixture {
 protected:
  UnfinalizedDirectUploadTest() : DirectUploadFixture(make_config(Replication::kDirect, kMinClusterVersion)) {}
};

TEST_F(UnfinalizedDirectUploadTest, PiecesUseTheLog) {
  upload_bodies();
  EXPECT_EQ(probe_counts["piece.write_started"] + probe_counts["piece.logged_instead"], 0);
  expect_bodies();
}

}  // namespace
}  // namespace zonestore::simulation
