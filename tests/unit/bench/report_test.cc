#include "bench/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "bench/server_probe.h"

namespace zonestore::bench {
namespace {

PhaseStatistics make_phase(uint64_t rate, uint64_t latency_us) {
  PhaseStatistics phase{.name = "measure",
                        .offered_rate = static_cast<double>(rate),
                        .duration_s = 1.3,
                        .issue_duration_s = 1,
                        .timeline = {{.count = rate, .written_bytes = 10 * rate, .scheduled_count = rate}}};
  phase.operations["append"].latency_histogram.add_sample(latency_us, rate);
  return phase;
}

Report make_report(std::vector<PhaseStatistics> phases) {
  return {.workload = "fleet", .primary_operation = "append", .p99_limit_ms = 25, .phases = std::move(phases)};
}

nlohmann::json get_summary(const Report& report) {
  return nlohmann::json::parse(format_json_report(report)).at("summary");
}

TEST(LatencyHistogramTest, BoundsQuantileError) {
  for (uint64_t latency_us = 0; latency_us < 100'000'000; latency_us += (latency_us / 50) + 1) {
    LatencyHistogram histogram;
    histogram.add_sample(latency_us, 99);
    histogram.add_sample(123'456'789);
    ASSERT_GE(histogram.get_quantile_us(0.99), latency_us);
    ASSERT_LE(histogram.get_quantile_us(0.99), latency_us + (latency_us / 64));
    ASSERT_EQ(histogram.get_quantile_us(0.999), 123'456'789);
  }
}

TEST(ReportTest, MergesGeneratorsThroughJson) {
  std::vector<Report> reports;
  for (const auto& phase : {make_phase(995, 100), make_phase(5, 77'777)}) {
    reports.push_back(parse_json_report(format_json_report(make_report({phase}))).value());
  }
  const nlohmann::json summary = get_summary(merge_reports(reports).value());
  EXPECT_EQ(summary["rate"], 1000);
  EXPECT_EQ(summary["offered_rate"], 1000);
  EXPECT_EQ(summary["latency_ms"]["p99"], 0.1);
  EXPECT_EQ(summary["latency_ms"]["max"], 77.777);
}

TEST(ReportTest, RejectsMergeOfDifferentPhases) {
  EXPECT_FALSE(merge_reports(std::vector{make_report({make_phase(1, 1)}), make_report({})}));
}

TEST(ReportTest, SummarizesHighestSustainedRateWithinLatencyLimit) {
  Report report =
      make_report({make_phase(100, 1), make_phase(200, 25'000), make_phase(300, 26'000), make_phase(400, 1)});
  report.phases.back().unsent_count = 40;
  EXPECT_EQ(get_summary(report)["rate"], 200);
}

TEST(ReportTest, DerivesBacklogFromScheduledAndAnsweredCounts) {
  PhaseStatistics phase = make_phase(1, 1);
  phase.timeline = {{.count = 1, .scheduled_count = 5}, {.scheduled_count = 5}, {.count = 11, .scheduled_count = 2}};
  const auto timeline = nlohmann::json::parse(format_json_report(make_report({phase})))["phases"][0]["timeline"];
  EXPECT_EQ(timeline[0]["backlog_count"], 4);
  EXPECT_EQ(timeline[1]["backlog_count"], 9);
  EXPECT_EQ(timeline[2]["backlog_count"], 0);
}

TEST(ReportTest, FailsOnErrorOrViolation) {
  EXPECT_TRUE(make_report({make_phase(1, 1)}).is_passed());
  EXPECT_FALSE(make_report({{.violation_count = 1}}).is_passed());
  EXPECT_FALSE(make_report({{.timeline = {{.error_count = 1}}}}).is_passed());
}

TEST(ReportTest, DerivesServerFiguresFromMetricDifferences) {
  ServerSample start = {{"target", {.cpu_seconds = {{"target", 1}}, .drive_written_bytes = {{"log", 1000}}}}};
  ServerSample end = {{"target", {.cpu_seconds = {{"target", 1.5}}}}};
  parse_target_metrics(
      "# TYPE zonestore_drive_written_bytes_total counter\n"
      "zonestore_drive_written_bytes_total{kind=\"log\"} 4e+03\n"
      "zonestore_drive_written_bytes_total{kind=\"gc\"} 4500\n"
      "zonestore_copy_bytes_total{purpose=\"gc\",source=\"local\"} 30\n"
      "zonestore_copy_bytes_total{purpose=\"gc\",source=\"remote\"} 10\n"
      "zonestore_copy_bytes_total{purpose=\"repair\",source=\"remote\"} 99\n",
      end["target"]);
  PhaseStatistics phase = make_phase(100, 1);
  phase.server = subtract_samples(end, start);
  const nlohmann::json summary = get_summary(make_report({phase}));
  EXPECT_EQ(summary["write_amplification"], 2.5);
  EXPECT_EQ(summary["gc_network_share"], 0.25);
  EXPECT_EQ(summary["server_cpu_us_per_operation"]["target"], 5000);
}

}  // namespace
}  // namespace zonestore::bench
