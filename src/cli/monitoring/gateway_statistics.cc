#include "cli/monitoring/gateway_statistics.h"

#include <algorithm>

#include "base/metrics.h"

namespace zonestore {
namespace {

using Series = prometheus::ClientMetric;

std::string get_label(const Series& series, std::string_view name) {
  const auto label = std::ranges::find(series.label, name, &Series::Label::name);
  return label == series.label.end() ? "" : label->value;
}

pb::GatewayStatistics::Operation& get_operation(pb::GatewayStatistics& totals, const Series& series) {
  return (*totals.mutable_operations())[get_label(series, "operation")];
}

void add_latencies(pb::GatewayStatistics& totals, const Series& series) {
  const auto& buckets = series.histogram.bucket;
  auto& counts = *get_operation(totals, series).mutable_cumulative_counts();
  counts.Resize(static_cast<int>(buckets.size()), 0);
  totals.clear_latency_bounds_s();
  for (int index = 0; index < counts.size(); ++index) {
    counts[index] += buckets[index].cumulative_count;
    if (index + 1 < counts.size()) totals.add_latency_bounds_s(buckets[index].upper_bound);
  }
}

void add_series(pb::GatewayStatistics& totals, std::string_view name, const Series& series) {
  const double value = series.counter.value;
  if (name == "zonestore_s3_request_seconds") {
    add_latencies(totals, series);
  } else if (name == "zonestore_s3_requests_total" && get_label(series, "status").starts_with('5')) {
    pb::GatewayStatistics::Operation& operation = get_operation(totals, series);
    operation.set_server_error_count(operation.server_error_count() + static_cast<uint64_t>(value));
  } else if (name == "zonestore_gc_copied_bytes_total") {
    totals.set_gc_copied_bytes(totals.gc_copied_bytes() + value);
  } else if (name == "zonestore_gc_reset_replicas_total") {
    totals.set_gc_reset_replicas(totals.gc_reset_replicas() + value);
  } else if (name == "zonestore_repairs_total" && get_label(series, "outcome") == "success") {
    totals.set_repaired_replicas(totals.repaired_replicas() + value);
  } else if (name == "zonestore_writes_refused_total") {
    totals.set_refused_writes(totals.refused_writes() + value);
  }
}

}  // namespace

void register_statistics_handler(RpcDispatcher& dispatcher) {
  const auto get_statistics = [](const pb::GetGatewayStatisticsRequest&) -> Task<Result<pb::GatewayStatistics>> {
    pb::GatewayStatistics totals;
    for (const prometheus::MetricFamily& family : collect_metrics()) {
      for (const Series& series : family.metric) add_series(totals, family.name, series);
    }
    co_return totals;
  };
  dispatcher.register_handler(kGetGatewayStatistics, get_statistics);
}

}  // namespace zonestore
