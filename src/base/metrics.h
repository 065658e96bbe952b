#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>
#include <prometheus/metric_family.h>

#include <string>
#include <vector>

namespace zonestore {

// Each function returns the calling thread's series (label `thread`) in the process-wide registry, so updates do not
// contend. The lookup takes a lock: keep the reference in a member or a thread_local variable.
prometheus::Counter& get_counter(const std::string& name, const std::string& help, prometheus::Labels labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, prometheus::Labels labels = {});
// The buckets cover 100 microseconds to 10 seconds. Observe seconds.
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             prometheus::Labels labels = {});

std::vector<prometheus::MetricFamily> collect_metrics();
// Returns every metric and probe count in the Prometheus text format.
std::string format_metrics();

}  // namespace zonestore
