#include "gateway/webhook_registry.h"
#include "protocol/events.h"
#include "protocol/quota_methods.h"
#include "simulation/tests/rebuild_fixture.h"
#include "simulation/workload/event_workload.h"
#include "simulation/workload/quota_workload.h"

namespace zonestore::simulation {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class EventTest : public RebuildTest {
 protected:
  explicit EventTest(const ClusterConfig& config = {}) : RebuildTest(config) {}

  void put_objects(int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      const uint64_t id = client.allocate_id();
      const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 8)};
      const ObjectName name{kMainBucket, fmt::format("{:08x}/object", index * 0x9e3779b1U)};
      run_task(retry_until_definite("put an object", 10s, [&] { return client.execute_request(name, request); }));
    }
  }

  void restart_owner() {
    Node& owner = get_gateway(/*is_owner=*/true);
    owner.process.crash_process();
    owner.process.start_process();
    simulator.run_for(5s);
  }

  uint64_t get_backlog_count() {
    const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
    return status.event_backlogs().empty() ? 0 : status.event_backlogs(0).event_count();
  }

  Task<Result<void>> add_webhook(std::string name) {
    return cluster.call_gateway<void>([name](GatewayThread thread) -> Task<Result<void>> {
      pb::AddWebhookRequest request;
      request.mutable_webhook()->set_name(name);
      ZS_CO_TRY(co_await thread.webhooks.add_webhook(request));
      co_return {};
    });
  }

  // An empty `webhook` removes the rules.
  Task<Result<void>> set_rule(std::string bucket, std::string webhook) {
    pb::EventSettings settings;
    if (!webhook.empty()) settings.add_rules()->set_webhook(webhook);
    for (pb::NotificationRule& rule : *settings.mutable_rules()) rule.set_type_mask(UINT32_MAX);
    return cluster.call_gateway<void>([bucket, settings](GatewayThread thread) {
      return thread.service.update_bucket(
          bucket, [settings](pb::BucketSettings& changed) { *changed.mutable_events() = settings; },
          /*caller=*/nullptr);
    });
  }

  EventWorkload events{*this, kMainBucket};
};

TEST_F(EventTest, BacklogSurvivesTheLogTheCheckpointAndARebuild) {
  run_task(events.subscribe());
  events.start_outage(1h);
  put_objects(0, 20);
  restart_owner();
  put_objects(10, 30);
  restart_owner();
  put_objects(20, 40);
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(5s);
  EXPECT_EQ(get_backlog_count(), 60);
  run_task(events.wait_for_all_events());
  EXPECT_THAT(events.get_checker().get_events(), SizeIs(40));
  EXPECT_THAT(events.get_checker().get_dropped_events(), IsEmpty());

  events.start_outage(1h);
  restart_owner();
  EXPECT_EQ(get_backlog_count(), 0);
}

TEST_F(EventTest, BacklogMayUseTheSpaceOfGarbage) {
  run_task(events.subscribe());
  events.start_outage(1h);
  // Every zone then holds a live object, so GC frees none until it has to.
  for (int index = 0; index < 1200; ++index) {
    put_object("garbage", kChunkSize / 2);
    put_object(fmt::format("live{}{:x<900}", index, ""), 8);
  }
  run_task(events.wait_for_all_events());
  EXPECT_THAT(events.get_checker().get_dropped_events(), IsEmpty());
}

TEST_F(EventTest, WebhookIsNotBothRemovedAndConfigured) {
  std::map<bool, int> round_counts;  // By whether the webhook was removed.
  for (Duration offset = -20ms; offset <= 20ms; offset += 200us) {
    ASSERT_TRUE(run_task(set_rule(kMainBucket, "")));
    ASSERT_TRUE(run_task(add_webhook("training")));
    bool is_removed = false;
    bool is_configured = false;
    const auto remove_webhook = [&]() -> Task<> {
      co_await cluster.get_client_process().sleep_for(std::max<Duration>(offset, 0s));
      const auto result = co_await cluster.call_gateway<pb::RemoveWebhookResponse>([](GatewayThread thread) {
        pb::RemoveWebhookRequest request;
        request.set_name("training");
        return thread.webhooks.remove_webhook(request);
      });
      is_removed = result.has_value();
    };
    const auto run_both = [&]() -> Task<> {
      TaskScope scope;
      scope.spawn(remove_webhook());
      co_await cluster.get_client_process().sleep_for(std::max<Duration>(-offset, 0s));
      is_configured = (co_await set_rule(kMainBucket, "training")).has_value();
      co_await scope.join_tasks();
    };
    run_task(run_both());
    ASSERT_FALSE(is_removed && is_configured) << offset / 1us;
    ++round_counts[is_removed];
  }
  EXPECT_THAT(round_counts, SizeIs(2));
}

TEST_F(EventTest, BucketsOfOneNameDeliverInOrderAfterAFailover) {
  ASSERT_TRUE(run_task(add_webhook("audit")));
  bool is_up = false;
  std::vector<int64_t> creation_times_ms;
  cluster.on_events = [&](const EventBatch& batch) -> std::optional<Result<void>> {
    if (!is_up) return make_error(ErrorCode::kUnreachable, "the receiver is down");
    if (std::ranges::count(creation_times_ms, batch.bucket_created_ms) == 0)
      creation_times_ms.push_back(batch.bucket_created_ms);
    return Result<void>();
  };
  for (int count = 0; count < 5; ++count) {
    run_task(create_bucket("logs"));
    ASSERT_TRUE(run_task(set_rule("logs", "audit")));
    const uint64_t id = client.allocate_id();
    const ObjectName name{"logs", "key"};
    run_task(client.execute_request(name, {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 8)}));
    run_task(client.execute_request(name, {.kind = RequestKind::kDelete}));
    ASSERT_EQ(run_task(client.execute_bucket_request("logs", RequestKind::kDelete)).outcome, Outcome::kSucceeded);
    simulator.run_for(1s);
  }
  restart_owner();
  is_up = true;
  simulator.run_for(60s);
  EXPECT_THAT(creation_times_ms, SizeIs(5));
  EXPECT_TRUE(std::ranges::is_sorted(creation_times_ms));
}

class SingleRangeEventTest : public EventTest {
 protected:
  SingleRangeEventTest() : EventTest({.gateway_count = 1, .target_count = 3, .failure_domain_count = 3}) {}
};

TEST_F(SingleRangeEventTest, FailedWebhookLeavesOthersAShareOfTheBytes) {
  run_task(events.subscribe());
  run_task(create_bucket("logs"));
  ASSERT_TRUE(run_task(add_webhook("audit")));
  ASSERT_TRUE(run_task(set_rule("logs", "audit")));
  cluster.on_events = [receive_batch = cluster.on_events](const EventBatch& batch) -> std::optional<Result<void>> {
    if (batch.bucket_name == kMainBucket) return receive_batch(batch);
    return make_error(ErrorCode::kUnreachable, "the receiver is down");
  };
  bool has_dropped = false;
  simulator.on_probe = [&](Process&, std::string_view name) { has_dropped |= name == "events.dropped"; };
  for (int count = 0; !has_dropped; ++count) {
    ASSERT_LT(count, 100'000);
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 8)};
    run_task(client.execute_request({"logs", fmt::format("{:x<1000}", count % 100)}, request));
  }
  simulator.on_probe = nullptr;
  put_objects(0, 20);
  simulator.run_for(5s);
  EXPECT_THAT(events.get_checker().get_events(), SizeIs(20));
  EXPECT_THAT(events.get_checker().get_dropped_events(), IsEmpty());
}

TEST_F(SingleRangeEventTest, SummaryIsOneOfTheRecordsOfAFullBatch) {
  pb::EventSettings settings;
  settings.set_max_backlog_count(1022);
  run_task(events.subscribe(settings));
  events.start_outage(1h);
  put_objects(0, 1030);
  ASSERT_TRUE(run_task(set_rule(kMainBucket, "receiver")));
  simulator.run_for(60s);
  // The failures have reduced the batches to one event. The summary is in the first that has grown to full size.
  put_objects(1030, 2100);
  size_t max_record_count = 0;
  cluster.on_events = [&, receive_batch = cluster.on_events](const EventBatch& batch) {
    max_record_count = std::max(max_record_count, batch.elements.size() + (batch.dropped ? 1 : 0));
    return receive_batch(batch);
  };
  run_task(events.wait_for_all_events());
  EXPECT_EQ(max_record_count, 1000);
}

class SplitEventTest : public EventTest {
 protected:
  SplitEventTest()
      : EventTest({.geometry{.zone_count = 256, .zone_capacity_bytes = 256 << 10},
                   .controller{.balancer{.split_index_bytes = 64 << 10,
                                         .merge_index_bytes = 32 << 10,
                                         .required_segments_per_range = 16,
                                         .min_segments_per_range = 16}}}) {}
};

TEST_F(SplitEventTest, LimitHoldsForAllRangesTogether) {
  constexpr uint64_t kLimit = 1000;
  pb::EventSettings settings;
  settings.set_max_backlog_count(kLimit);
  run_task(events.subscribe(settings));
  events.start_outage(1h);
  put_objects(0, kLimit);
  simulator.run_for(10s);
  ASSERT_GT(cluster.read_roots().size(), 1);
  EXPECT_EQ(get_backlog_count(), kLimit);
  put_objects(kLimit, kLimit + 100);
  restart_owner();
  EXPECT_EQ(get_backlog_count(), kLimit);
  run_task(events.wait_for_all_events());
  EXPECT_THAT(events.get_checker().get_events(), SizeIs(kLimit));
  EXPECT_THAT(events.get_checker().get_dropped_events(), Not(IsEmpty()));
}

TEST_F(SplitEventTest, SummaryCoversOnlyTheKeysOfItsRange) {
  pb::EventSettings settings;
  settings.set_max_backlog_count(1);
  run_task(events.subscribe(settings));
  events.start_outage(1h);
  put_objects(0, 2000);
  simulator.run_for(10s);
  const auto roots = cluster.read_roots();
  ASSERT_GT(roots.size(), 1);
  run_task(events.wait_for_all_events());
  const std::vector<pb::DroppedEvents>& summaries = events.get_checker().get_dropped_events();
  EXPECT_GT(summaries.size(), 1);
  for (const pb::DroppedEvents& dropped : summaries) {
    const auto contains_summary = [&](const pb::RangeRoot& root) {
      return contains_key(root.interval(), dropped.first_key()) && contains_key(root.interval(), dropped.last_key());
    };
    EXPECT_TRUE(std::ranges::any_of(roots, contains_summary));
  }
}

// The model has no closing by a timeout, so these tests observe it only through its event.
class IdleTripTest : public EventTest {
 protected:
  static constexpr Duration kCloseAfter = 150s;
  static constexpr Duration kMaxDelay = 12s;  // A pass, and the time that failovers do not count.

  explicit IdleTripTest(const ClusterConfig& config = {.target_count = 3, .failure_domain_count = 3})
      : EventTest(config) {
    pb::EventSettings settings;
    settings.set_close_after_ms(kCloseAfter / 1ms);
    run_task(events.subscribe(settings));
    simulator.run_for(2 * kCloseAfter);
    append_chunks(1);
  }

  bool is_closed(const std::string& key = "trip") const {
    const auto& keys = events.get_checker().get_events();
    return keys.contains(key) && keys.at(key).back().type() == pb::EVENT_TYPE_CLOSED_BY_TIMEOUT;
  }

  // The vehicle's retries have the error `code` for twice the timeout.
  void expect_refusals(ErrorCode code) {
    for (int count = 0; count < 10; ++count) {
      simulator.run_for(kCloseAfter / 5);
      const Response response = append_chunk();
      ASSERT_TRUE(response.has_error(code)) << response.error.value_or(Error()).message;
    }
  }

  void expect_closing_after(Duration duration) {
    const auto has_closed = [this] { return is_closed(); };
    EXPECT_FALSE(simulator.run_until(has_closed, duration - 1s));
    EXPECT_TRUE(simulator.run_until(has_closed, kMaxDelay));
  }
};

TEST_F(IdleTripTest, EachAppendRestartsTheTimeout) {
  for (int count = 0; count < 3; ++count) {
    simulator.run_for(kCloseAfter - 2s);
    append_chunks(1);
  }
  expect_closing_after(kCloseAfter);
}

TEST_F(IdleTripTest, ActiveTripCausesOneScanPerTimeout) {
  int scan_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) {
    scan_count += name == "lifecycle.trips_scanned" ? 1 : 0;
  };
  for (int count = 0; count < 100; ++count) {
    simulator.run_for(kCloseAfter / 20);
    append_chunks(1);
  }
  simulator.on_probe = nullptr;
  EXPECT_THAT(scan_count, testing::AllOf(testing::Ge(4), testing::Le(6 * cluster.read_roots().size())));
}

TEST_F(IdleTripTest, OutageOfATargetDoesNotCount) {
  simulator.run_for(kCloseAfter / 2);
  Node& target = *cluster.get_nodes(Role::kTarget).front();
  target.process.crash_process();
  simulator.run_for(2 * kCloseAfter);
  target.process.start_process();
  expect_closing_after((kCloseAfter / 2) - 1s);
}

TEST_F(IdleTripTest, PauseOfAllGatewaysDoesNotCount) {
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.pause_process();
  simulator.run_for(2 * kCloseAfter);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.resume_process();
  expect_closing_after(kCloseAfter);
}

TEST_F(IdleTripTest, MovesOfTheRangeDoNotRestartTheTimeout) {
  for (int count = 0; count < 4; ++count) {
    Node& owner = get_gateway(/*is_owner=*/true);
    cluster.shut_down_node(owner);
    simulator.run_for(5s);
    owner.process.start_process();
    simulator.run_for(5s);
  }
  expect_closing_after(kCloseAfter - 40s);
}

TEST_F(IdleTripTest, CrashOfAnIdleOwnerForgetsAtMostThirtySeconds) {
  simulator.run_for(kCloseAfter - 5s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  simulator.run_for(35s + kMaxDelay);
  EXPECT_TRUE(is_closed());
}

TEST_F(IdleTripTest, RefusedAppendRestartsOnlyTheTimeoutOfItsOwnTrip) {
  const Request request{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 8)};
  ASSERT_EQ(run_task(client.execute_request({kMainBucket, "trip-idle"}, request)).outcome, Outcome::kSucceeded);
  ASSERT_TRUE(run_task(set_quota(cluster, "trip", kChunkSize)));
  expect_refusals(ErrorCode::kQuotaExceeded);
  EXPECT_TRUE(is_closed("trip-idle"));
  Node& owner = get_gateway(/*is_owner=*/true);
  cluster.shut_down_node(owner);
  simulator.run_for(5s);
  owner.process.start_process();
  expect_closing_after(kCloseAfter - 5s);
}

TEST_F(IdleTripTest, OutageOfTheLedgerClosesNoActiveTrip) {
  ASSERT_TRUE(run_task(set_quota(cluster, "trip", 1000 * kChunkSize)));
  const auto pass_request = cluster.get_network().filter_request;
  cluster.get_network().filter_request = [](uint16_t method_id, const RpcMessage&) -> Result<void> {
    if (method_id != kReportQuotas.id) return {};
    return make_error(ErrorCode::kUnavailable, "the test drops the report");
  };
  restart_owner();
  expect_refusals(ErrorCode::kUnavailable);
  cluster.get_network().filter_request = pass_request;
  simulator.run_for(kCloseAfter / 5);
  append_chunks(1);
}

TEST_F(IdleTripTest, ClocksThatWereAheadCloseNoActiveTrip) {
  for (const Duration offset : {1h, 0h}) {
    for (Node& node : cluster.get_nodes()) node.process.set_wall_clock_offset(offset);
    simulator.run_for(5s);
  }
  for (int count = 0; count < 10; ++count) {
    append_chunks(1);
    simulator.run_for(kCloseAfter / 5);
  }
  EXPECT_FALSE(is_closed());
}

// With a second range, only that one might refuse writes.
class SingleRangeIdleTripTest : public IdleTripTest {
 protected:
  SingleRangeIdleTripTest() : IdleTripTest({.gateway_count = 1, .target_count = 3, .failure_domain_count = 3}) {}
};

TEST_F(SingleRangeIdleTripTest, LongerTimeoutOfAnotherBucketDelaysNoCheckpoint) {
  run_task(create_bucket("archive"));
  ASSERT_TRUE(run_task(cluster.call_gateway<void>([](GatewayThread thread) {
    return thread.service.update_bucket(
        "archive", [](pb::BucketSettings& changed) { changed.mutable_events()->set_close_after_ms(24h / 1ms); },
        /*caller=*/nullptr);
  })));
  simulator.run_for(kCloseAfter - 5s);
  restart_owner();
  simulator.run_for(30s + kMaxDelay);
  EXPECT_TRUE(is_closed());
}

TEST_F(SingleRangeIdleTripTest, FullClusterDoesNotCount) {
  int object_count = 0;
  for (int refusal_count = 0; refusal_count < 3; ++object_count) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kChunkSize)};
    const Response response = run_task(client.execute_request({kMainBucket, std::to_string(object_count)}, request));
    refusal_count = response.has_error(ErrorCode::kNoSpace) ? refusal_count + 1 : 0;
  }
  simulator.run_for(2 * kCloseAfter);
  for (int index = 0; index < object_count; ++index) delete_object(std::to_string(index));
  simulator.run_for(kCloseAfter / 3);
  EXPECT_FALSE(is_closed());
  EXPECT_TRUE(simulator.run_until([this] { return is_closed(); }, kCloseAfter));
}

TEST_F(SingleRangeIdleTripTest, FullClusterThatAdmitsSmallWritesDoesNotCount) {
  for (int object_count = 0, refusal_count = 0; refusal_count < 3; ++object_count) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 8 * kChunkSize)};
    const Response response = run_task(client.execute_request({kMainBucket, std::to_string(object_count)}, request));
    refusal_count = response.has_error(ErrorCode::kNoSpace) ? refusal_count + 1 : 0;
  }
  simulator.run_for(2 * kCloseAfter);
  EXPECT_FALSE(is_closed());
}

}  // namespace
}  // namespace zonestore::simulation
