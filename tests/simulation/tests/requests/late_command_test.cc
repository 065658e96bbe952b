#include "gateway/kept_object_service.h"
#include "gateway/quota_service.h"
#include "gateway/webhook_registry.h"
#include "protocol/state_token.h"
#include "simulation/tests/scenario_fixture.h"
#include "simulation/workload/kept_workload.h"

namespace zonestore::simulation {
namespace {

// A command that stores a number, and the request that returns it.
struct Command {
  const char* name;
  Task<Result<void>> (*store_value)(GatewayThread thread, uint64_t value, uint64_t state_token);
  Task<Result<uint64_t>> (*read_value)(GatewayThread thread);
};

void PrintTo(const Command& command, std::ostream* stream) { *stream << command.name; }

Task<Result<void>> set_keep_duration(GatewayThread thread, uint64_t value, uint64_t state_token) {
  pb::SetBucketRequest request;
  request.set_bucket(kMainBucket);
  request.set_keep_deleted_ms(static_cast<int64_t>(value));
  request.set_state_token(state_token);
  ZS_CO_TRY(co_await thread.kept_objects.set_bucket(request));
  co_return {};
}

Task<Result<uint64_t>> read_keep_duration(GatewayThread thread) {
  ZS_CO_ASSIGN(const auto bucket, co_await thread.service.get_bucket(kMainBucket));
  co_return bucket->settings().keep_deleted_ms();
}

Task<Result<void>> replace_webhook(GatewayThread thread, uint64_t value, uint64_t state_token) {
  pb::AddWebhookRequest request;
  request.mutable_webhook()->set_name("hook");
  request.mutable_webhook()->set_url(std::string(value, 'u'));
  request.set_replaces_webhook(true);
  request.set_state_token(state_token);
  ZS_CO_TRY(co_await thread.webhooks.add_webhook(request));
  co_return {};
}

Task<Result<uint64_t>> read_url_size(GatewayThread thread) {
  ZS_CO_ASSIGN(const pb::WebhookList list, co_await thread.webhooks.list_webhooks());
  co_return list.webhooks().empty() ? 0 : list.webhooks(0).url().size();
}

Task<Result<void>> change_quota(GatewayThread thread, uint64_t value, uint64_t state_token) {
  pb::SetQuotaRequest request;
  request.set_bucket(kMainBucket);
  request.set_prefix("p/");
  if (value != 0) request.set_max_bytes(value);
  request.set_state_token(state_token);
  ZS_CO_TRY(co_await thread.quotas.set_quota(request));
  co_return {};
}

// A ledger would not show a record that was added after it loaded them.
Task<Result<uint64_t>> read_stored_quota(GatewayThread thread) {
  ZS_CO_ASSIGN(const auto names, co_await thread.system_records.list_records(std::string(kQuotaRecordPrefix)));
  co_return names.empty() ? 0 : std::stoull(names.back().substr(names.back().size() - 16), nullptr, 16);
}

class LateCommandTest : public ScenarioTest, public testing::WithParamInterface<Command> {
 protected:
  Task<Result<void>> send_attempt(uint64_t value, uint64_t state_token, Node& gateway) {
    const auto call = [=](GatewayThread thread) { return GetParam().store_value(thread, value, state_token); };
    return cluster.call_gateway<void>(call, &gateway, /*timeout=*/60s);
  }

  // Repeats the request like call_any_gateway(). Returns the first token that it gets, or the one that succeeded.
  uint64_t run_command(uint64_t value, Node& gateway, bool stops_at_token = false) {
    uint64_t state_token = 0;
    for (int attempt = 0; attempt < 50; ++attempt) {
      const Result<void> result = run_task(send_attempt(value, state_token, gateway));
      if (result) return state_token;
      if (has_state_token(result.error())) state_token = result.error().detail;
      if (stops_at_token && state_token != 0) return state_token;
      simulator.run_for(250ms);
    }
    ADD_FAILURE() << "the command with value=" << value << " did not succeed";
    return 0;
  }
};

TEST_P(LateCommandTest, GatewayThatPausesAtAnyPointUndoesNoLaterCommand) {
  TaskScope scope;
  for (Duration delay = 0us; delay < 30ms; delay += 100us + (delay / 8)) {
    for (const bool is_owner : {false, true}) {
      Node& paused = get_gateway(is_owner);
      Node& other = get_gateway(!is_owner);
      run_command(/*value=*/1, other);
      const uint64_t state_token = run_command(/*value=*/2, paused, /*stops_at_token=*/true);
      start_task(scope, [&]() -> Task<> { co_await send_attempt(/*value=*/2, state_token, paused); });
      simulator.run_for(delay);
      paused.process.pause_process();
      simulator.run_for(4s);
      run_command(/*value=*/0, other);
      paused.process.resume_process();
      simulator.run_for(10s);
      ASSERT_TRUE(scope.empty());
      ASSERT_EQ(run_task(cluster.call_gateway<uint64_t>(GetParam().read_value)).value_or(UINT64_MAX), 0)
          << "delay_us=" << delay / 1us << " is_owner=" << is_owner;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Commands, LateCommandTest,
                         testing::Values(Command{"BucketSet", set_keep_duration, read_keep_duration},
                                         Command{"WebhookAdd", replace_webhook, read_url_size},
                                         Command{"QuotaSet", change_quota, read_stored_quota}));

using LateRestoreTest = ScenarioTest;

TEST_F(LateRestoreTest, DoesNotReplaceALaterObject) {
  const auto keep_objects = [](GatewayThread thread) {
    return thread.service.update_bucket(
        kMainBucket, [](pb::BucketSettings& settings) { settings.set_keep_deleted_ms(1h / 1ms); }, nullptr);
  };
  ASSERT_TRUE(run_task(cluster.call_gateway<void>(keep_objects)));
  for (const uint64_t size : {1, 2}) put_object("key", size);
  pb::RestoreObjectRequest request;
  request.set_bucket(kMainBucket);
  request.set_replaces_object(true);
  KeptWorkload kept(*this, kMainBucket);
  *request.mutable_object() = run_task(kept.list_objects()).value().at(0);
  request.set_state_token(0);
  for (const uint64_t size : {3, 4}) {
    const auto restore = [=](GatewayThread thread) { return thread.kept_objects.restore_object(request, nullptr); };
    const auto result = run_task(cluster.call_gateway<pb::RestoreObjectResponse>(restore));
    ASSERT_TRUE(!result && has_state_token(result.error())) << size;
    request.set_state_token(result.error().detail);
    simulator.run_for(2s);
    put_object("key", size);
  }
}

}  // namespace
}  // namespace zonestore::simulation
