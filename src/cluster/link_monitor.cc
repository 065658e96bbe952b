#include "cluster/link_monitor.h"

#include "base/probe.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

struct ProbeTiming {
  Duration interval;
  Duration timeout;
};

// Probes overlap, so their failed share is that of the time in which the connection is stalled.
// See journal/link-failure-detector.md.
constexpr ProbeTiming kPeerTiming{200ms, 300ms};
constexpr ProbeTiming kCoordinatorTiming{500ms, 1500ms};  // Suffices to pass over one silent etcd member.
// TCP retransmits after at least 200 ms. One probe in eight needs that at 5% loss, at which writes wait for seconds.
constexpr Duration kMaxExcessRoundTrip = 180ms;
// An overloaded peer is suspected continuously, and its healthy link is then probed at this interval.
constexpr Duration kHealthyLinkInterval = 600ms;
constexpr Duration kLinkLifetime = 5s;
constexpr Duration kRequestedTestDuration = 500ms;
constexpr Duration kMaxTimerLateness = 100ms;
constexpr size_t kRequiredFailureCount = 3;
constexpr size_t kMaxSuspectCount = 32;
constexpr size_t kFullRateLinkCount = 8;
constexpr size_t kProbeBytes = 10'000;  // Exceeds a jumbo frame, and fits in TCP's initial window.
static_assert(kMaxExcessRoundTrip < kPeerTiming.timeout && kMaxTimerLateness < kMaxExcessRoundTrip);
static_assert(kCoordinatorTiming.timeout > kPeerTiming.timeout && kCoordinatorTiming.timeout < kLinkLifetime);

ProbeTiming get_timing(const std::string& address) {
  return address == kCoordinatorAddress ? kCoordinatorTiming : kPeerTiming;
}

bool is_answer(const Result<pb::ProbeNodeResponse>& reply) {
  if (reply) return !reply->misses_prober();
  const ErrorCode code = reply.error().code;
  return code != ErrorCode::kTimeout && code != ErrorCode::kUnreachable && code != ErrorCode::kConnectionLost;
}

}  // namespace

void LinkMonitor::test_link(const std::string& address, Duration duration) {
  Link& link = request_probe(address);
  link.test_end_time = std::max(link.test_end_time, link.request_time + duration);
}

void LinkMonitor::suspect_link(const std::string& address) {
  if (!address.empty() && (links_.size() < kMaxSuspectCount || links_.contains(address))) request_probe(address);
}

LinkMonitor::Link& LinkMonitor::request_probe(const std::string& address) {
  const auto [entry, is_new] = links_.try_emplace(address);
  Link& link = entry->second;
  link.request_time = environment_.runtime.get_time();
  if (is_new) {
    link.report.set_address(address);
    scope_.spawn(monitor_link(address));
  }
  return link;
}

pb::TestLinksResponse LinkMonitor::test_links(const pb::TestLinksRequest& request) {
  pb::TestLinksResponse response;
  for (const std::string& address : request.addresses()) {
    test_link(address, kRequestedTestDuration);
    *response.add_links() = get_report(address);
  }
  return response;
}

pb::LinkReport LinkMonitor::get_report(const std::string& address) const {
  const auto link = links_.find(address);
  return link == links_.end() ? pb::LinkReport() : link->second.report;
}

std::vector<std::string> LinkMonitor::list_failing_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, link] : links_) {
    if (is_failing(link.report) && address != kCoordinatorAddress) addresses.push_back(address);
  }
  return addresses;
}

Task<> LinkMonitor::monitor_link(std::string address) {
  Runtime& runtime = environment_.runtime;
  Link& link = links_.at(address);
  TaskScope probes;
  size_t round_count = 0;
  for (TimePoint probe_time = TimePoint::min();;) {
    const TimePoint now = runtime.get_time();
    const bool is_in_doubt = (link.failures.any() || !probes.empty()) && now < link.request_time + kLinkLifetime;
    const bool is_due = now >= probe_time + kHealthyLinkInterval;
    if (is_in_doubt || now < link.test_end_time || (is_due && link.request_time > probe_time)) {
      probe_time = now;
      probes.spawn(probe_link(link));
    } else if (is_due) {
      break;
    }
    // If many links are in doubt, this thread's own may be overloaded, and probes would add to that.
    const bool is_urgent = now < link.test_end_time + kLinkLifetime || ++round_count < kRequiredFailureCount;
    const size_t slowdown = is_urgent ? 1 : 1 + ((std::min(links_.size(), kMaxSuspectCount) - 1) / kFullRateLinkCount);
    // A test ends the slowdown at once. The controller would otherwise confirm a failure from the old probes alone.
    size_t interval_count = 0;
    do {
      const TimePoint wake_time = runtime.get_time() + get_timing(address).interval;
      co_await runtime.sleep_until(wake_time);
      if (runtime.get_time() > wake_time + kMaxTimerLateness) stall_time_ = runtime.get_time();
    } while (++interval_count < slowdown && runtime.get_time() >= link.test_end_time);
  }
  probes.cancel_tasks();
  links_.erase(address);
}

Task<> LinkMonitor::probe_link(Link& link) {
  pb::LinkReport& report = link.report;
  const Duration timeout = get_timing(report.address()).timeout;
  const TimePoint start_time = environment_.runtime.get_time();
  auto reply = co_await send_probe(report.address(), timeout);
  // If the process has exited, a second connection is refused.
  if (has_error(reply, ErrorCode::kConnectionLost))
    reply = co_await send_probe(report.address(),
                                std::max(Duration(), start_time + timeout - environment_.runtime.get_time()));
  if (const TimePoint now = environment_.runtime.get_time(); now > start_time + timeout + kMaxTimerLateness)
    stall_time_ = now;
  const Duration round_trip = environment_.runtime.get_time() - start_time;
  const bool is_late = is_answer(reply) && report.address() != kCoordinatorAddress &&
                       round_trip > link.min_round_trip.value_or(Duration()) + kMaxExcessRoundTrip;
  if (is_answer(reply)) link.min_round_trip = std::min(round_trip, link.min_round_trip.value_or(round_trip));
  const bool has_answered = is_answer(reply) && !is_late;
  // A thread that did not run may have sent the probe late, or not have read its reply.
  if ((is_late || has_error(reply, ErrorCode::kTimeout)) && stall_time_ > start_time) co_return;

  const bool was_failing = is_failing(report);
  link.failures <<= 1;
  link.failures[0] = !has_answered;
  report.set_probe_count(std::min<uint32_t>(report.probe_count() + 1, kWindowSize));
  report.set_failure_count(link.failures.count());
  if (!has_answered) link.series_failure_count += has_error(reply, ErrorCode::kUnreachable) ? kRequiredFailureCount : 1;
  if (link.failures.none()) link.series_failure_count = 0;
  report.set_is_failed(link.series_failure_count >= kRequiredFailureCount);
  // A retransmission releases the next probe too, so one answer does not show a recovery.
  report.set_has_answered(!link.failures[0] && !link.failures[1]);
  if (reply) {
    report.set_peer_misses_owners(reply->misses_owners());
    report.set_peer_boot_id(reply->boot_id());
    options_.on_reply(*reply);
  }
  if (!was_failing && is_failing(report)) {
    ZS_PROBE("link_monitor.link_failed");
    options_.on_failure();
  }
}

Task<Result<pb::ProbeNodeResponse>> LinkMonitor::send_probe(std::string address, Duration timeout) {
  if (address == kCoordinatorAddress) {
    const std::string absent_key = kClusterKey + std::string(kProbeBytes / 4 * 3, '-');  // Keys are sent in base64.
    if (co_await run_with_timeout(environment_.runtime, timeout, environment_.coordinator.poll_key(absent_key)))
      co_return pb::ProbeNodeResponse();
    co_return make_error(ErrorCode::kTimeout, "etcd has answered no read within timeout={}s", to_seconds(timeout));
  }
  pb::ProbeNodeRequest request;
  if (options_.tests_both_directions) request.set_return_address(environment_.transport.get_address());
  ZS_CO_ASSIGN(auto reply, co_await call_rpc(environment_.transport, std::move(address), kProbeLink, request, timeout,
                                             Buffer::copy_from(std::string(kProbeBytes, '\0'))));
  co_return std::move(reply.message);
}

}  // namespace zonestore
