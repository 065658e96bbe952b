#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Stands for etcd wherever LinkMonitor takes an address.
inline constexpr const char* kCoordinatorAddress = "etcd";

// Returns whether the link has failed, and shows no sign of a recovery.
inline bool is_failing(const pb::LinkReport& link) { return link.is_failed() && !link.has_answered(); }

// The evidence that one thread has about its links. It only measures: the controller decides which end is at fault.
//
// A probe carries 10,000 bytes each way, so it fails in an MTU black hole too. It has its own connection and needs only
// the peer's event loop, so a backlog of requests does not delay it. Any reply is an answer, also an error, unless it
// is much slower than the link's fastest one. A link has failed after three probes without an answer, or at once if it
// refuses the connection. Eight consecutive answers reset that count, and the link has then recovered. A link is
// forgotten when it is healthy, or when nobody has asked about it for 5 s.
class LinkMonitor {
 public:
  struct Options {
    // Called when a link starts to be is_failing().
    std::function<void()> on_failure = [] {};
    std::function<void(const pb::ProbeNodeResponse&)> on_reply = [](const pb::ProbeNodeResponse&) {};
    bool tests_both_directions = false;  // A probe then also fails if the peer cannot call this node.
  };

  LinkMonitor(NodeEnvironment environment, Options options) : environment_(environment), options_(std::move(options)) {}

  // Probes the link at least once, continuously for `duration`, and for as long as it has a recent failure.
  void test_link(const std::string& address, Duration duration = {});
  // The same after a late or failed request. While many links are being probed, it is slower or ignored.
  void suspect_link(const std::string& address);
  // Serves kTestLinks.
  pb::TestLinksResponse test_links(const pb::TestLinksRequest& request);

  pb::LinkReport get_report(const std::string& address) const;
  // Returns the peers, without etcd, whose links are is_failing().
  std::vector<std::string> list_failing_addresses() const;

 private:
  static constexpr size_t kWindowSize = 8;

  struct Link {
    TimePoint request_time;
    TimePoint test_end_time = TimePoint::min();
    std::optional<Duration> min_round_trip;
    std::bitset<kWindowSize> failures;
    size_t series_failure_count = 0;  // Since `failures` was last empty.
    pb::LinkReport report;
  };

  Link& request_probe(const std::string& address);
  Task<> monitor_link(std::string address);
  Task<> probe_link(Link& link);
  Task<Result<pb::ProbeNodeResponse>> send_probe(std::string address, Duration timeout);

  NodeEnvironment environment_;
  const Options options_;
  std::map<std::string, Link> links_;
  TimePoint stall_time_ = TimePoint::min();  // When a timer of this thread was last late.
  TaskScope scope_;
};

}  // namespace zonestore
