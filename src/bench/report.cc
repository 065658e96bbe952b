#include "bench/report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace zonestore::bench {

// NOLINTBEGIN: the library's macros expand to code in its own style.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OperationStatistics, bytes, latency_histogram, first_byte_histogram)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimelineInterval, count, latency_sum_us, max_latency_us, longest_wait_us,
                                   written_bytes, read_bytes, retry_count, error_count, scheduled_count,
                                   scheduled_max_latency_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServerUsage, cpu_seconds, resident_bytes, drive_written_bytes, drive_read_bytes,
                                   gc_copy_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PhaseStatistics, name, offered_rate, start_unix_s, duration_s, issue_duration_s,
                                   client_cpu_seconds, unsent_count, violation_count, operations, retry_causes,
                                   messages, timeline, server)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, workload, primary_operation, p99_limit_ms, timeline_interval_s, options,
                                   phases)
// NOLINTEND

namespace {

using Json = nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr double kMaxUnsentShare = 0.01;

// Returns null for a figure that was not measured.
Json divide_or_null(double numerator, double denominator) {
  return numerator > 0 && denominator > 0 ? Json(numerator / denominator) : Json();
}

double sum_values(const NamedValues& values) {
  double sum = 0;
  for (const auto& [name, value] : values) sum += value;
  return sum;
}

double to_milliseconds(uint64_t duration_us) { return static_cast<double>(duration_us) / 1e3; }

LatencyHistogram get_primary_latency(const Report& report, const PhaseStatistics& phase) {
  const auto entry = phase.operations.find(report.primary_operation);
  return entry == phase.operations.end() ? LatencyHistogram() : entry->second.latency_histogram;
}

Json describe_quantiles(const LatencyHistogram& histogram) {
  const auto get_ms = [&](double quantile) { return to_milliseconds(histogram.get_quantile_us(quantile)); };
  return {{"p50", get_ms(0.5)}, {"p99", get_ms(0.99)}, {"p999", get_ms(0.999)}, {"max", get_ms(1)}};
}

// Returns, for the end of each interval, the primary operations that had been scheduled and not yet answered.
std::vector<uint64_t> list_backlog_counts(const PhaseStatistics& phase) {
  std::vector<uint64_t> counts;
  uint64_t count = 0;
  for (const TimelineInterval& interval : phase.timeline) {
    count += interval.scheduled_count - interval.count;
    counts.push_back(count);
  }
  return counts;
}

Json summarize_phase(const Report& report, const PhaseStatistics& phase) {
  const TimelineInterval totals = phase.get_totals();
  const auto count = static_cast<double>(totals.count);
  const double cpu_seconds = sum_values(phase.server.cpu_seconds);
  NamedValues remote_gc_bytes = phase.server.gc_copy_bytes;
  remote_gc_bytes.erase("local");
  const double gc_bytes = sum_values(phase.server.gc_copy_bytes);
  Json summary = {
      {"offered_rate", phase.offered_rate},
      {"rate", report.get_rate(phase)},
      {"latency_ms", describe_quantiles(get_primary_latency(report, phase))},
      {"meets_latency_limit", report.meets_latency_limit(phase)},
      {"written_bytes_per_second", static_cast<double>(totals.written_bytes) / phase.issue_duration_s},
      {"read_bytes_per_second", static_cast<double>(totals.read_bytes) / phase.issue_duration_s},
      {"longest_wait_ms", to_milliseconds(totals.longest_wait_us)},
      {"retry_count", totals.retry_count},
      {"error_count", totals.error_count},
      {"rate_per_server_core", divide_or_null(count, cpu_seconds)},
      {"server_cpu_us_per_operation", {{"total", divide_or_null(1e6 * cpu_seconds, count)}}},
      {"client_cpu_us_per_operation", divide_or_null(1e6 * phase.client_cpu_seconds, count)},
      {"write_amplification", divide_or_null(sum_values(phase.server.drive_written_bytes),
                                             static_cast<double>(kReplicationFactor * totals.written_bytes))},
      {"gc_network_share", gc_bytes > 0 ? Json(sum_values(remote_gc_bytes) / gc_bytes) : Json()}};
  for (const auto& [role, seconds] : phase.server.cpu_seconds) {
    summary["server_cpu_us_per_operation"][role] = divide_or_null(1e6 * seconds, count);
  }
  return summary;
}

Json describe_phase(const Report& report, const PhaseStatistics& phase) {
  Json json = phase;
  json.update(summarize_phase(report, phase));
  const std::vector<uint64_t> backlog_counts = list_backlog_counts(phase);
  for (size_t index = 0; index < backlog_counts.size(); ++index) {
    json["timeline"][index]["backlog_count"] = backlog_counts[index];
  }
  for (const auto& [name, operation] : phase.operations) {
    const uint64_t count = operation.latency_histogram.get_count();
    const bool has_first_byte = operation.first_byte_histogram.get_count() > 0;
    json["operations"][name].update(
        {{"count", count},
         {"rate", static_cast<double>(count) / phase.issue_duration_s},
         {"bytes_per_second", static_cast<double>(operation.bytes) / phase.issue_duration_s},
         {"latency_ms", describe_quantiles(operation.latency_histogram)},
         {"first_byte_ms", has_first_byte ? describe_quantiles(operation.first_byte_histogram) : Json()}});
  }
  return json;
}

// Returns the fastest measure phase that meets the latency limit, or else the fastest one.
const PhaseStatistics* find_best_phase(const Report& report) {
  const auto best = std::ranges::max_element(report.phases, {}, [&](const PhaseStatistics& phase) {
    return std::tuple(phase.name == kMeasurePhase, report.meets_latency_limit(phase), report.get_rate(phase));
  });
  return best != report.phases.end() && best->name == kMeasurePhase ? &*best : nullptr;
}

std::string format_figure(const Json& value, int precision) {
  return value.is_null() ? "n/a" : fmt::format("{:.{}f}", value.get<double>(), precision);
}

std::string format_row(std::string_view name, const Json& operation, const Json& latency) {
  return fmt::format("  {:<22}{:>10.1f}{:>9.1f}{:>9}{:>9}{:>10}{:>9}\n", name, operation.at("rate").get<double>(),
                     operation.at("bytes_per_second").get<double>() / 1e6, format_figure(latency.at("p50"), 2),
                     format_figure(latency.at("p99"), 2), format_figure(latency.at("p999"), 2),
                     format_figure(latency.at("max"), 2));
}

std::string format_phase_details(const Report& report, const PhaseStatistics& phase) {
  const Json json = describe_phase(report, phase);
  std::string text = "  operation                  per s     MB/s   p50 ms   p99 ms  p99.9 ms   max ms\n";
  for (const auto& [name, operation] : json.at("operations").items()) {
    text += format_row(name, operation, operation.at("latency_ms"));
    const Json& first_byte = operation.at("first_byte_ms");
    if (name == "trip_read" && !first_byte.is_null()) text += format_row(name + " first byte", operation, first_byte);
  }
  text += fmt::format("  CPU us per {}: generator {}", report.primary_operation,
                      format_figure(json.at("client_cpu_us_per_operation"), 0));
  for (const auto& [role, cpu_us] : json.at("server_cpu_us_per_operation").items()) {
    text += fmt::format(", {} {}", role == "total" ? "all servers" : role, format_figure(cpu_us, 0));
  }
  return text + fmt::format(" ({}/s per server core)\n  write amplification {}, GC network share {}\n",
                            format_figure(json.at("rate_per_server_core"), 0),
                            format_figure(json.at("write_amplification"), 2),
                            format_figure(json.at("gc_network_share"), 3));
}

}  // namespace

bool Report::is_passed() const {
  return std::ranges::all_of(phases, [](const PhaseStatistics& phase) {
    return phase.violation_count == 0 && phase.get_totals().error_count == 0;
  });
}

double Report::get_rate(const PhaseStatistics& phase) const {
  return static_cast<double>(get_primary_latency(*this, phase).get_count()) / phase.issue_duration_s;
}

bool Report::meets_latency_limit(const PhaseStatistics& phase) const {
  return phase.offered_rate > 0 && phase.get_totals().error_count == 0 &&
         static_cast<double>(phase.unsent_count) <= kMaxUnsentShare * phase.offered_rate * phase.issue_duration_s &&
         to_milliseconds(get_primary_latency(*this, phase).get_quantile_us(0.99)) <= p99_limit_ms;
}

std::string format_json_report(const Report& report) {
  Json json = report;
  for (size_t index = 0; index < report.phases.size(); ++index) {
    json["phases"][index] = describe_phase(report, report.phases[index]);
  }
  const PhaseStatistics* best = find_best_phase(report);
  json["summary"] = best == nullptr ? Json() : summarize_phase(report, *best);
  json["format_version"] = kFormatVersion;
  json["passed"] = report.is_passed();
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_text_report(const Report& report) {
  std::string text;
  for (const PhaseStatistics& phase : report.phases) {
    const TimelineInterval totals = phase.get_totals();
    text += fmt::format(
        "{} ({}): {:.1f} s, {:.0f} MB written, {:.0f} MB verified, longest wait {:.0f} ms, {} retries, {} errors\n",
        phase.name, phase.offered_rate > 0 ? fmt::format("open loop, {:.0f}/s", phase.offered_rate) : "closed loop",
        phase.duration_s, static_cast<double>(totals.written_bytes) / 1e6, static_cast<double>(totals.read_bytes) / 1e6,
        to_milliseconds(totals.longest_wait_us), totals.retry_count, totals.error_count);
    if (phase.name == kMeasurePhase || phase.name == kBurstPhase) text += format_phase_details(report, phase);
    for (const std::string& message : phase.messages) text += fmt::format("  {:.1000}\n", message);
  }
  if (const PhaseStatistics* best = find_best_phase(report)) {
    text += fmt::format("result: {:.0f} {}/s at p99 {:.2f} ms\n", report.get_rate(*best), report.primary_operation,
                        to_milliseconds(get_primary_latency(report, *best).get_quantile_us(0.99)));
  }
  return text + (report.is_passed() ? "PASSED: no error and no violation\n" : "FAILED: see the messages above\n");
}

Result<Report> parse_json_report(std::string_view text) {
  try {
    return Json::parse(text).get<Report>();
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid benchmark report: {}", error.what());
  }
}

Result<Report> merge_reports(std::span<const Report> reports) {
  Report merged = reports.front();
  for (const Report& report : reports.subspan(1)) {
    if (report.workload != merged.workload ||
        !std::ranges::equal(report.phases, merged.phases, {}, &PhaseStatistics::name, &PhaseStatistics::name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "reports differ: workload={} phase_count={} against workload={} phase_count={}",
                        merged.workload, merged.phases.size(), report.workload, report.phases.size());
    }
    for (size_t index = 0; index < report.phases.size(); ++index) {
      merged.phases[index].merge_from(report.phases[index]);
      merged.phases[index].offered_rate += report.phases[index].offered_rate;
    }
  }
  return merged;
}

}  // namespace zonestore::bench
