#include "bench/runner.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "bench/workloads/fixed_trips.h"
#include "bench/workloads/fleet.h"
#include "bench/workloads/small_objects.h"
#include "unit/bench/mock_store.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kLiveBytes = 400'000;

std::string get_messages(const Report& report) {
  std::string messages;
  for (const PhaseStatistics& phase : report.phases) {
    for (const std::string& message : phase.messages) messages += message + "\n";
  }
  return messages;
}

MockStore::DelayFunction make_first_object_delay(Duration delay) {
  return [delay](const HttpHead& head) mutable {
    return head.target.contains("object-") ? std::exchange(delay, {}) : Duration::zero();
  };
}

class RunnerTest : public testing::Test {
 protected:
  ~RunnerTest() override { std::filesystem::remove(options_.history_path); }

  Report run_workload(const WorkloadDefinition& workload, Defect defect = Defect::kNone) {
    store_ = std::make_unique<MockStore>(defect, get_delay_);
    options_.client.endpoints = {{.address = store_->get_address()}};
    options_.client.attempt_timeout_s = defect == Defect::kTransientErrors ? 0.02 : 60;
    return run_benchmark(workload, options_).value();
  }

  Report run_fleet(Defect defect = Defect::kNone) {
    return run_workload(define_fleet_workload(fleet_).value(), defect);
  }

  std::string get_history_violations() const {
    std::string text;
    for (const Violation& violation : check_history(read_history(options_.history_path).value(), 0).violations) {
      text += violation.check + ": " + violation.message + "\n";
    }
    return text;
  }

  MockStore::DelayFunction get_delay_;
  std::unique_ptr<MockStore> store_;
  FleetOptions fleet_{.live_bytes = kLiveBytes,
                      .chunk_bytes = 200,
                      .list_ratio = 0.05,
                      .overwrite_share = 0.2,
                      .min_object_bytes = 16,
                      .max_object_bytes = 300};
  RunOptions options_{.seed = 1,
                      .thread_count = 2,
                      .closed_loop_concurrency = 16,
                      .duration_s = 0.1,
                      .history_path = fmt::format("{}runner-history-{}.jsonl", testing::TempDir(), getpid()),
                      .progress_interval_s = 0};
};

TEST_F(RunnerTest, KeepAliveRoutingKeepsALoneClientOnOneEndpoint) {
  const MockStore first(Defect::kNone, nullptr);
  const MockStore second(Defect::kNone, nullptr);
  options_.client.endpoints = {{.address = first.get_address()}, {.address = second.get_address()}};
  options_.client.routing = Routing::kKeepAlive;
  options_.closed_loop_concurrency = 1;
  const TripReadOptions trips{.trip_count = 1, .trip_bytes = 10'000, .chunk_bytes = 200};
  EXPECT_EQ(get_messages(run_benchmark(define_trip_read_workload(trips), options_).value()), "");
  EXPECT_THAT((std::array{first.get_stored_bytes(), second.get_stored_bytes()}),
              testing::UnorderedElementsAre(0, 10'000));
}

TEST_F(RunnerTest, FleetKeepsLiveBytesAndRatios) {
  for (const uint8_t pattern : {0, 1, 2}) {
    fleet_.deletion_pattern = static_cast<DeletionPattern>(pattern);
    fleet_.key_pattern = static_cast<KeyPattern>(pattern);
    const Report report = run_fleet();
    ASSERT_EQ(get_messages(report) + get_history_violations(), "");
    EXPECT_NEAR(store_->get_stored_bytes(), kLiveBytes, 0.05 * kLiveBytes);
    const PhaseStatistics& warmup = report.phases.at(1);
    const TimelineInterval totals = warmup.get_totals();
    EXPECT_NEAR(totals.written_bytes, 2 * kLiveBytes, 0.1 * kLiveBytes);
    EXPECT_NEAR(static_cast<double>(totals.read_bytes) / warmup.operations.at("append").bytes, 1.15, 0.05);
    const double put_ratio = fleet_.put_ratio / (1 - fleet_.overwrite_share);
    EXPECT_NEAR(warmup.operations.at("put").latency_histogram.get_count(), put_ratio * totals.count,
                0.03 * totals.count);
  }
}

TEST_F(RunnerTest, RetriesErrorsTimeoutsAndTruncatedResponses) {
  const Report report = run_fleet(Defect::kTransientErrors);
  EXPECT_EQ(get_messages(report) + get_history_violations(), "");
  EXPECT_THAT(report.phases.at(1).retry_causes,
              testing::ElementsAre(testing::Key("connection_lost"), testing::Key("http_503"), testing::Key("timeout")));
}

TEST_F(RunnerTest, RefusedRequestKeepsItsConnection) {
  const Report report = run_fleet(Defect::kRefusesRequests);
  EXPECT_EQ(get_messages(report) + get_history_violations(), "");
  EXPECT_LT(2 * store_->get_connection_count(), report.phases.at(1).retry_causes.at("http_503"));
}

TEST_F(RunnerTest, GeneratorAndCheckerDetectDefects) {
  for (const auto& [defect, check] : {std::pair{Defect::kCorruptsBytes, "corrupt_response"},
                                      {Defect::kIgnoresDelete, "read_after_delete"},
                                      {Defect::kLosesPut, "lost_object"},
                                      {Defect::kOmitsLastByte, "stale_read"}}) {
    const Report report = run_fleet(defect);
    EXPECT_FALSE(report.is_passed());
    EXPECT_THAT(get_messages(report), testing::HasSubstr(check));
    EXPECT_THAT(get_history_violations(), testing::HasSubstr(check));
  }
}

TEST_F(RunnerTest, OpenLoopCountsOperationsThatItCouldNotSend) {
  options_.rates = {1e8};
  const Report report = run_fleet();
  EXPECT_NEAR(report.phases.at(2).unsent_count, 1e7, 1e6);
  EXPECT_FALSE(report.meets_latency_limit(report.phases.at(2)));
}

TEST_F(RunnerTest, RateExcludesTheWaitForTheLastRequest) {
  get_delay_ = make_first_object_delay(1s);
  options_.duration_s = 0.3;
  options_.rates = {300};
  const Report report = run_workload(define_small_object_workload("put", Method::kPut, {}));
  const PhaseStatistics& phase = report.phases.at(1);
  EXPECT_GE(phase.duration_s, 1);
  EXPECT_GT(report.get_rate(phase), static_cast<double>(phase.get_totals().count) / 0.6);
}

TEST_F(RunnerTest, RateOfOneStreamIncludesItsLastRequest) {
  get_delay_ = [](const HttpHead& head) -> Duration { return head.target.contains("object-") ? 250ms : 0ms; };
  options_.duration_s = 0.3;
  options_.closed_loop_concurrency = 1;
  const Report report = run_workload(define_small_object_workload("put", Method::kPut, {}));
  EXPECT_LE(report.get_rate(report.phases.at(1)), 4);
}

// The only connection waits for 1 s, so the outage covers both phases.
TEST_F(RunnerTest, KeptBacklogIncludesEveryArrivalOfAnOutage) {
  get_delay_ = make_first_object_delay(1s);
  options_.thread_count = options_.open_loop_concurrency = 1;
  options_.duration_s = 0.2;
  options_.rates = {1000, 1000};
  options_.keeps_backlog = true;
  const Report report = run_workload(define_small_object_workload("put", Method::kPut, {}));
  for (const PhaseStatistics& phase : {report.phases.at(1), report.phases.at(2)}) {
    EXPECT_EQ(phase.unsent_count, 0);
    EXPECT_NEAR(phase.get_totals().count, 200, 50);
    EXPECT_EQ(phase.timeline.front().scheduled_count, phase.get_totals().count);
    EXPECT_GE(phase.operations.at("put").latency_histogram.get_quantile_us(0.01), 600'000);
  }
}

TEST_F(RunnerTest, LargeBacklogsKeepLiveBytes) {
  fleet_.open_trip_count = 100;
  fleet_.backlog_share = 0.5;
  fleet_.backlog_group_size = 25;
  fleet_.backlog_chunk_count = 20;
  EXPECT_EQ(get_messages(run_fleet()), "");
  EXPECT_LE(store_->get_max_stored_bytes(), 1.1 * kLiveBytes);
}

TEST_F(RunnerTest, BurstDeletesShareOfLiveBytes) {
  options_.rates = {1};
  options_.burst_delete_share = 0.5;
  EXPECT_EQ(get_messages(run_fleet()), "");
  EXPECT_NEAR(store_->get_stored_bytes(), 0.5 * kLiveBytes, 0.05 * kLiveBytes);
}

TEST_F(RunnerTest, EveryWorkloadPassesAndDeletesItsObjects) {
  options_.delete_objects = true;
  options_.duration_s = 0.3;
  const SmallObjectOptions small{.object_count = 2100, .object_bytes = 100};
  for (const WorkloadDefinition& workload : {
           define_fleet_workload(fleet_).value(),
           define_small_object_workload("put", Method::kPut, small),
           define_small_object_workload("get", Method::kGet, small),
           define_small_object_workload("head", Method::kHead, small),
           define_small_object_workload("delete", Method::kDelete, small),
           define_small_object_workload("list", Method::kList, small),
           define_trip_read_workload({.trip_bytes = 200'000}),
           define_trip_read_workload({.trip_bytes = 200'000, .upload_with_put = true}),
           define_vehicle_workload({.vehicle_count = 50, .chunk_bytes = 100, .stalled_read_bytes = 1000}),
       }) {
    SCOPED_TRACE(workload.name);
    const Report report = run_workload(workload);
    EXPECT_EQ(get_messages(report) + get_history_violations(), "");
    EXPECT_GT(report.get_rate(*std::ranges::find(report.phases, "measure", &PhaseStatistics::name)), 0);
    EXPECT_EQ(store_->get_stored_bytes(), 0);
  }
}

}  // namespace
}  // namespace zonestore::bench
