#include "simulation/workload/event_workload.h"

#include "gateway/webhook_registry.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kTimeout = 60s;
constexpr const char* kWebhookName = "receiver";

}  // namespace

Task<> EventWorkload::subscribe(pb::EventSettings settings) {
  harness_.cluster.on_events = [this](const EventBatch& batch) { return receive_batch(batch); };
  pb::NotificationRule& rule = *settings.add_rules();
  rule.set_webhook(kWebhookName);
  rule.set_type_mask(UINT32_MAX);
  const auto configure_bucket = [settings, bucket = bucket_](GatewayThread thread) -> Task<Result<void>> {
    pb::AddWebhookRequest request;
    request.mutable_webhook()->set_name(kWebhookName);
    ZS_CO_TRY(co_await thread.webhooks.add_webhook(request));
    co_return co_await thread.service.update_bucket(
        bucket, [&](pb::BucketSettings& changed) { *changed.mutable_events() = settings; }, /*caller=*/nullptr);
  };
  co_await harness_.retry_until_success("subscribe to events", kTimeout, [&]() -> Task<TestHarness::Problem> {
    const Result<void> result = co_await harness_.cluster.call_gateway<void>(configure_bucket);
    co_return result ? TestHarness::Problem() : result.error().message;
  });
}

std::optional<Result<void>> EventWorkload::receive_batch(const EventBatch& batch) {
  Random& random = harness_.simulator.get_random();
  const bool is_up = harness_.simulator.get_time() >= outage_end_time_;
  if (is_up && random.draw_boolean(failure_probability_)) start_outage(random.draw_duration(100ms, 60s));
  if (!is_up) return make_error(ErrorCode::kUnreachable, "the receiver is down");
  checker_.add_batch(batch);
  if (random.draw_boolean(failure_probability_)) return std::nullopt;
  return Result<void>();
}

Task<> EventWorkload::wait_for_all_events() {
  failure_probability_ = 0;
  start_outage(0s);
  co_await harness_.retry_until_success("receive every event", kTimeout, [&]() -> Task<TestHarness::Problem> {
    if (TestHarness::Problem problem = checker_.find_missing_event()) co_return problem;
    const Result<pb::ClusterStatus> status = co_await harness_.cluster.get_admin_client().get_status();
    if (!status) co_return status.error().message;
    co_return status->event_backlogs().empty() ? TestHarness::Problem() : "the backlog is not empty";
  });
}

}  // namespace zonestore::simulation
