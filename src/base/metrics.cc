#include "base/metrics.h"

#include <fmt/core.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <atomic>

#include "base/probe.h"

namespace zonestore {
namespace {

prometheus::Registry& get_registry() {
  static auto* const registry = new prometheus::Registry();  // Never destroyed: threads may outlive static objects.
  return *registry;
}

prometheus::Labels add_thread_label(prometheus::Labels labels) {
  static std::atomic<int> thread_count = 0;
  thread_local const int thread_index = thread_count++;
  labels.emplace("thread", std::to_string(thread_index));
  return labels;
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help, prometheus::Labels labels) {
  return prometheus::BuildCounter()
      .Name(name)
      .Help(help)
      .Register(get_registry())
      .Add(add_thread_label(std::move(labels)));
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, prometheus::Labels labels) {
  return prometheus::BuildGauge()
      .Name(name)
      .Help(help)
      .Register(get_registry())
      .Add(add_thread_label(std::move(labels)));
}

prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             prometheus::Labels labels) {
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10};
  auto& family = prometheus::BuildHistogram().Name(name).Help(help).Register(get_registry());
  return family.Add(add_thread_label(std::move(labels)), boundaries);
}

std::vector<prometheus::MetricFamily> collect_metrics() { return get_registry().Collect(); }

std::string format_metrics() {
  std::string text = prometheus::TextSerializer().Serialize(collect_metrics());
  text += "# HELP zonestore_events_total Executions of rare branches.\n# TYPE zonestore_events_total counter\n";
  for (const auto& [name, count] : get_probe_counts()) {
    text += fmt::format("zonestore_events_total{{event=\"{}\"}} {}\n", name, count.load());
  }
  return text;
}

}  // namespace zonestore
