#include "bench/server_probe.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <ranges>

#include "http/client.h"

namespace zonestore::bench {
namespace {

constexpr Duration kScrapeTimeout = 2s;

std::string get_label(std::string_view line, std::string_view name) {
  const size_t start = line.find(fmt::format("{}=\"", name));
  if (start == std::string_view::npos) return "";
  line.remove_prefix(start + name.size() + 2);
  return std::string(line.substr(0, line.find('"')));
}

void read_process_usage(const ServerProcess& process, ServerUsage& usage) {
  clockid_t clock = 0;
  timespec time{};
  if (process.pid <= 0 || clock_getcpuclockid(process.pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return;
  usage.cpu_seconds[process.role] = to_seconds(time.tv_sec * 1s + time.tv_nsec * 1ns);
  double virtual_pages = 0;
  double resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process.pid)) >> virtual_pages >> resident_pages;
  usage.resident_bytes[process.role] = resident_pages * getpagesize();
}

Task<Result<ServerUsage>> sample_server(EventLoop* loop, ServerProcess process) {
  ServerUsage usage;
  read_process_usage(process, usage);
  if (process.pid > 0 && usage.cpu_seconds.empty())
    co_return make_error(ErrorCode::kNotFound, "no pid={}", process.pid);
  if (process.role != "target") co_return usage;
  const std::string_view url = process.metrics_url;
  const size_t path_start = std::min(url.find('/', sizeof("https://")), url.size());
  ZS_CO_ASSIGN(const HttpEndpoint endpoint, parse_http_endpoint(url.substr(0, path_start)));
  const auto http = HttpClient::create(*loop, {.address = endpoint.address});
  ZS_CO_ASSIGN(const auto response, co_await http->send_request({.target = std::string(url.substr(path_start))}));
  parse_target_metrics(response.body.to_string(), usage);
  co_return usage;
}

}  // namespace

Task<ServerSample> sample_servers(EventLoop* loop, std::vector<ServerProcess> processes) {
  ServerSample sample;
  TaskScope scope;
  for (const ServerProcess& process : processes) {
    scope.spawn([&]() -> Task<> {
      const auto usage = co_await run_with_timeout(*loop, kScrapeTimeout, sample_server(loop, process));
      if (usage) sample[fmt::format("{} {}", process.pid, process.metrics_url)] = *usage;
    });
  }
  co_await scope.join_tasks();
  co_return sample;
}

ServerUsage subtract_samples(const ServerSample& end, const ServerSample& start) {
  ServerUsage total;
  const auto add_counters = [&total](const ServerUsage& usage, double sign) {
    for (const auto member : {&ServerUsage::cpu_seconds, &ServerUsage::drive_written_bytes,
                              &ServerUsage::drive_read_bytes, &ServerUsage::gc_copy_bytes}) {
      for (const auto& [name, value] : usage.*member) (total.*member)[name] += sign * value;
    }
  };
  for (const auto& [process, usage] : end) {
    add_counters(usage, 1);
    if (start.contains(process)) add_counters(start.at(process), -1);
    for (const auto& [role, bytes] : usage.resident_bytes) total.resident_bytes[role] += bytes;
  }
  return total;
}

void parse_target_metrics(std::string_view text, ServerUsage& usage) {
  for (const auto characters : std::views::split(text, '\n')) {
    const std::string line(characters.begin(), characters.end());
    double value = 0;
    if (!absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value)) continue;
    if (line.starts_with("zonestore_drive_written_bytes_total{")) {
      usage.drive_written_bytes[get_label(line, "kind")] += value;
    } else if (line.starts_with("zonestore_drive_read_bytes_total")) {
      usage.drive_read_bytes["total"] += value;
    } else if (line.starts_with("zonestore_copy_bytes_total{") && get_label(line, "purpose") == "gc") {
      usage.gc_copy_bytes[get_label(line, "source")] += value;
    }
  }
}

}  // namespace zonestore::bench
