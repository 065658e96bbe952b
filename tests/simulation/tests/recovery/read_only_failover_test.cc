#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Every segment needs all three targets, so without one of them a recovery cannot rewrite the end of the log.
class ReadOnlyFailoverTest : public RebuildTest {
 protected:
  ReadOnlyFailoverTest() : RebuildTest({.gateway_count = 3, .target_count = 3, .failure_domain_count = 3}) {
    for (const char* key : {"a/1", "a/2", "a/3", "other"}) put_object(key, 1000);
    append_chunks(1);
    // Each gateway confirms the bucket now, so that a mutation reaches the log without a read.
    for (Node* gateway : cluster.get_nodes(Role::kGateway))
      retry_request("absent", RequestKind::kRead, {.gateway = gateway});
    simulator.run_for(5s);
  }

  void fail_over() {
    Node& owner = get_gateway(/*is_owner=*/true);
    owner.process.crash_process();
    expect_complete_trip();
    owner.process.start_process();
  }

  void fail_over_without_target() {
    target.process.crash_process();
    fail_over();
  }

  void set_link_state(const Node& source, const Node& destination, LinkState state) {
    cluster.get_network().set_link_state(source.process, destination.process, state);
  }

  void set_links_to_target(LinkState state) {
    for (const Node* gateway : cluster.get_nodes(Role::kGateway)) set_link_state(*gateway, target, state);
  }

  Response retry_request(const std::string& key, RequestKind kind, CallOptions call_options = {}) {
    return run_task(retry_until_definite("get a definite response", 10s, [&] {
      return client.execute_request({kMainBucket, key}, {.kind = kind}, call_options);
    }));
  }

  void expect_refused_read(const std::string& key) {
    const Response response =
        run_task(client.get_object({kMainBucket, key}, {}, {.gateway = &get_gateway(/*is_owner=*/true)}));
    EXPECT_TRUE(response.has_error(ErrorCode::kUnavailable));
    EXPECT_THAT(response.error.value_or(Error()).message, HasSubstr("needs three copies"));
  }

  // Returns the keys and common prefixes, or the error's message.
  std::vector<std::string> list_keys(ListQuery query) {
    query.bucket = kMainBucket;
    const Result<ListPage> page = run_task(client.list_objects(query, {.gateway = &get_gateway(/*is_owner=*/true)}));
    if (!page) return {page.error().message};
    std::vector<std::string> keys;
    for (const pb::ListEntry& entry : page->entries) keys.push_back(entry.key());
    return keys;
  }

  Node& target = *cluster.get_nodes(Role::kTarget).front();
};

TEST_F(ReadOnlyFailoverTest, ReadsResumeAtOnceAndWritesWhenTheTargetReturns) {
  fail_over_without_target();
  Node& owner = get_gateway(/*is_owner=*/true);
  EXPECT_TRUE(retry_request("absent", RequestKind::kRead).has_error(ErrorCode::kNoSuchKey));
  EXPECT_EQ(append_chunk({.gateway = &owner}).outcome, Outcome::kNoEffect);

  const uint64_t epoch = cluster.read_roots().front().epoch();
  simulator.run_for(60s);
  EXPECT_EQ(cluster.read_roots().front().epoch(), epoch);
  const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
  EXPECT_EQ(status.health(), "unavailable");
  ASSERT_EQ(status.ranges_size(), 1);
  EXPECT_EQ(status.ranges(0).state(), "recovering");
  EXPECT_THAT(status.problems(), testing::Contains(testing::Property(&pb::ClusterStatus::Problem::description,
                                                                     HasSubstr("serves reads"))));

  target.process.start_process();
  EXPECT_EQ(retry_request("other", RequestKind::kDelete).outcome, Outcome::kSucceeded);
  EXPECT_TRUE(retry_request("other", RequestKind::kRead).has_error(ErrorCode::kNoSuchKey));
  expect_complete_trip();
}

TEST_F(ReadOnlyFailoverTest, RestartedGatewaysReadTheCheckpointAndTheTail) {
  simulator.run_for(RangeConfig().max_tail_age);
  append_chunks(1);
  put_object("last", 1000);
  target.process.crash_process();
  for (int count = 0; count < 2; ++count) {
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
      gateway->process.crash_process();
      gateway->process.start_process();
    }
    expect_complete_trip();
    EXPECT_THAT(list_keys({.prefix = "a/"}), ElementsAre("a/1", "a/2", "a/3"));
  }
}

TEST_F(ReadOnlyFailoverTest, ReadsContinueIfOnlyTheControllerReachesTheThirdDomain) {
  set_links_to_target(LinkState::kDropping);
  delete_object("other");
  for (int count = 0; count < 60; ++count) {
    simulator.run_for(1s);
    expect_complete_trip();
  }
}

TEST_F(ReadOnlyFailoverTest, OnlyAnswersThatDependOnTheLastWriteAreRefused) {
  put_object("a/4", 1000);
  fail_over_without_target();
  expect_refused_read("a/4");
  EXPECT_THAT(list_keys({}), ElementsAre(HasSubstr("needs three copies")));
  EXPECT_THAT(list_keys({.max_count = 2}), ElementsAre("a/1", "a/2"));
  EXPECT_THAT(list_keys({.start_after = "a/4"}), ElementsAre("other", "trip"));
  EXPECT_THAT(list_keys({.delimiter = "/"}), ElementsAre("a/", "other", "trip"));
  target.process.start_process();
  EXPECT_EQ(retry_request("a/4", RequestKind::kRead).outcome, Outcome::kSucceeded);
}

TEST_F(ReadOnlyFailoverTest, CommonPrefixOfOnlyTheLastWriteIsRefused) {
  put_object("b/1", 1000);
  fail_over_without_target();
  EXPECT_THAT(list_keys({.delimiter = "/"}), ElementsAre(HasSubstr("needs three copies")));
}

TEST_F(ReadOnlyFailoverTest, DeleteThatTwoMoreFailuresUndoIsNeverVisible) {
  set_links_to_target(LinkState::kDropping);
  const CallOptions at_owner{.gateway = &get_gateway(/*is_owner=*/true), .timeout = 100ms};
  EXPECT_FALSE(
      run_task(client.execute_request({kMainBucket, "other"}, {.kind = RequestKind::kDelete}, at_owner)).is_definite());
  fail_over();
  expect_refused_read("other");
  for (Node* node : cluster.get_nodes(Role::kTarget)) {
    if (node != &target) destroy_target(*node);
    node->process.start_process();
  }
  set_links_to_target(LinkState::kConnected);
  EXPECT_EQ(retry_request("other", RequestKind::kRead).outcome, Outcome::kSucceeded);
}

TEST_F(ReadOnlyFailoverTest, RebuildKeepsEveryAnswer) {
  put_object("last", 1000);
  fail_over_without_target();
  lose_coordinator();
  target.process.start_process();
  simulator.run_for(5s);
  expect_rebuild();
  EXPECT_EQ(run_task(read_all_objects(10s)).size(), 6);
}

TEST_F(ReadOnlyFailoverTest, ReplacedOwnerGivesNoStaleAnswer) {
  fail_over_without_target();
  Node& owner = get_gateway(/*is_owner=*/true);
  expect_complete_trip({.gateway = &owner});
  owner.process.stop_clock();
  owner.process.pause_process();
  for (const Node& node : cluster.get_nodes()) {
    if (node.role != Role::kTarget && &node != &owner) set_link_state(node, owner, LinkState::kDropping);
  }
  target.process.start_process();
  simulator.run_for(10s);
  const CallOptions at_next_owner{.gateway = &get_gateway(/*is_owner=*/true)};
  ASSERT_EQ(retry_request("other", RequestKind::kDelete, at_next_owner).outcome, Outcome::kSucceeded);
  TaskScope scope;
  start_task(scope, [&]() -> Task<> {
    const Response response = co_await client.execute_request({kMainBucket, "other"}, {.kind = RequestKind::kRead},
                                                              {.gateway = &owner, .timeout = 1s});
    EXPECT_NE(response.outcome, Outcome::kSucceeded);
  });
  simulator.run_for(10ms);
  owner.process.resume_process();
  run_task(scope.join_tasks());
}

// The controller reads a root and then swaps it, so it would lose the race against an owner that is closer to etcd.
TEST_F(ReadOnlyFailoverTest, ReadsDoNotChangeTheRoot) {
  fail_over_without_target();
  simulator.run_for(10s);
  const uint64_t sequence = cluster.read_roots().front().sequence();
  expect_complete_trip();
  EXPECT_EQ(cluster.read_roots().front().sequence(), sequence);
}

TEST_F(ReadOnlyFailoverTest, ContinuousReadsDoNotPreventAReassignment) {
  set_links_to_target(LinkState::kDropping);
  fail_over();
  Node& owner = get_gateway(/*is_owner=*/true);
  TaskScope readers;
  bool is_writable = false;
  for (int count = 0; count < 4; ++count) {
    start_task(readers, [&]() -> Task<> {
      while (!is_writable) co_await client.execute_request(trip, {.kind = RequestKind::kRead}, {.gateway = &owner});
    });
  }
  for (const Node* gateway : cluster.get_nodes(Role::kGateway)) {
    if (gateway != &owner) set_link_state(*gateway, target, LinkState::kConnected);
  }
  EXPECT_EQ(retry_request("other", RequestKind::kDelete).outcome, Outcome::kSucceeded);
  is_writable = true;
  run_task(readers.join_tasks());
}

}  // namespace
}  // namespace zonestore::simulation
