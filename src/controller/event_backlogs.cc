#include "controller/event_backlogs.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "controller/status_problem.h"
#include "protocol/events.h"

namespace zonestore {
namespace {

// A failed delivery counts earlier, because a busy receiver can be that far behind after a burst.
constexpr Duration kMaxFailureDuration = 5s;
constexpr Duration kMaxDelay = 60s;

}  // namespace

std::vector<pb::EventBacklog> sum_event_backlogs(const ClusterState& state) {
  std::map<std::tuple<std::string_view, uint64_t, std::string_view>, pb::EventBacklog> totals;
  for (const auto& [range_id, range] : state.ranges) {
    for (const pb::EventBacklog& part : range.report.event_backlogs()) {
      const auto [entry, is_first] = totals.try_emplace({part.bucket_name(), part.bucket_id(), part.webhook()}, part);
      if (is_first) continue;
      pb::EventBacklog& total = entry->second;
      total.set_event_count(total.event_count() + part.event_count());
      total.set_max_event_count(std::max(total.max_event_count(), part.max_event_count()));
      total.set_age_ms(std::max(total.age_ms(), part.age_ms()));
      total.set_has_dropped_events(total.has_dropped_events() || part.has_dropped_events());
      if (total.error().empty()) total.set_error(part.error());
    }
  }
  std::vector<pb::EventBacklog> backlogs;
  backlogs.reserve(totals.size());
  for (auto& [id, total] : totals) backlogs.push_back(std::move(total));
  return backlogs;
}

void add_full_backlog_ids(const std::vector<pb::EventBacklog>& backlogs, pb::Directives& directives) {
  for (const pb::EventBacklog& backlog : backlogs) {
    if (backlog.event_count() >= backlog.max_event_count())
      directives.add_full_backlog_ids(make_backlog_id(backlog.bucket_id(), backlog.webhook()));
  }
}

std::vector<pb::ClusterStatus::Problem> describe_event_backlogs(const std::vector<pb::EventBacklog>& backlogs) {
  std::vector<pb::ClusterStatus::Problem> problems;
  for (const pb::EventBacklog& backlog : backlogs) {
    const Duration max_age = backlog.error().empty() ? kMaxDelay : kMaxFailureDuration;
    if (!backlog.has_dropped_events() && backlog.age_ms() * 1ms < max_age) continue;
    const std::string description =
        fmt::format("webhook {} has not received {} events of bucket {}, the oldest for {} s{}{}", backlog.webhook(),
                    backlog.event_count(), backlog.bucket_name(), backlog.age_ms() / 1000,
                    backlog.has_dropped_events() ? ", and further ones were dropped" : "",
                    backlog.error().empty() ? "" : ": " + backlog.error());
    problems.push_back(
        backlog.has_dropped_events()
            ? make_problem("events_dropped", description,
                           "Repair the receiver, which must then list the keys of each zonestore:EventsDropped record. "
                           "`zonestore bucket set --max-event-backlog` raises the limit, which also needs free space.")
            : make_problem("events_delayed", description,
                           "Repair the receiver, or change its URL with `zonestore webhook add --replace`."));
  }
  return problems;
}

}  // namespace zonestore
