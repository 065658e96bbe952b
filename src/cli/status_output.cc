#include "cli/status_output.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "protocol/keys.h"

namespace zonestore {
namespace {

using Json = nlohmann::ordered_json;

std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }
std::string format_gib(uint64_t bytes) { return fmt::format("{:.1f} GiB", static_cast<double>(bytes) / (1 << 30)); }

std::string format_index_key(const std::string& key) {
  if (key.size() <= kBucketIdSize) return absl::BytesToHexString(key);
  return fmt::format("{:016x}/{}", get_bucket_id(key), absl::CHexEscape(key.substr(kBucketIdSize)));
}

template <typename Elements, typename Convert>
Json make_array(const Elements& elements, Convert convert) {
  Json array = Json::array();
  for (const auto& element : elements) array.push_back(convert(element));
  return array;
}

Json convert_drive(const pb::ClusterStatus::Drive& drive) {
  return {{"id", format_id(drive.drive_id())},
          {"state", drive.state()},
          {"capacity_bytes", drive.capacity_bytes()},
          {"free_bytes", drive.free_bytes()}};
}

// A controller of 0.3.0 reports no versions.
Json convert_release(const pb::ClusterStatus::Node& node) {
  return node.software().release().empty() ? Json() : Json(node.software().release());
}

std::string get_upgrade_advice(const pb::ClusterStatus& status) {
  if (status.cluster_version() != 0 || status.cluster_id() == 0) return status.upgrade_advice();
  return "The active controller runs release 0.3.0, which reports no versions. Upgrade the controllers.";
}

Json convert_controller(const pb::ClusterStatus::Node& node) {
  return {{"name", node.name()}, {"address", node.address()}, {"version", convert_release(node)}};
}

Json convert_node(const pb::ClusterStatus::Node& node) {
  return {{"name", node.name()},
          {"role", node.role()},
          {"state", node.state()},
          {"version", convert_release(node)},
          {"address", node.address()},
          {"failure_domain", node.failure_domain()},
          {"endpoint", node.endpoint()},
          {"range_count", node.range_count()},
          {"drives", make_array(node.drives(), convert_drive)}};
}

Json convert_range(const pb::ClusterStatus::Range& range) {
  return {{"id", format_id(range.range_id())},
          {"start", format_index_key(range.interval().start())},
          {"end", format_index_key(range.interval().end())},
          {"owner", range.owner()},
          {"thread", range.thread_index()},
          {"epoch", range.epoch()},
          {"state", range.state()},
          {"object_count", range.object_count()},
          {"index_bytes", range.index_bytes()},
          {"is_index_loaded", range.is_index_loaded()},
          {"live_bytes", range.live_bytes()},
          {"load", range.load()}};
}

Json convert_event_backlog(const pb::EventBacklog& backlog) {
  return {{"bucket", backlog.bucket_name()},
          {"webhook", backlog.webhook()},
          {"event_count", backlog.event_count()},
          {"max_event_count", backlog.max_event_count()},
          {"age_seconds", static_cast<double>(backlog.age_ms()) / 1000},
          {"has_dropped_events", backlog.has_dropped_events()},
          {"error", backlog.error().empty() ? Json() : Json(backlog.error())}};
}

Json convert_problem(const pb::ClusterStatus::Problem& problem) {
  return {{"code", problem.code()}, {"description", problem.description()}, {"remedy", problem.remedy()}};
}

std::string dump_json(const Json& json) { return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n'; }

std::string describe_node(const pb::ClusterStatus::Node& node) {
  if (node.role() == "gateway") return fmt::format("{} ranges, S3 on {}", node.range_count(), node.endpoint());
  uint64_t free_bytes = 0;
  std::string unhealthy;
  for (const pb::ClusterStatus::Drive& drive : node.drives()) {
    free_bytes += drive.free_bytes();
    if (drive.state() != "healthy") unhealthy += fmt::format(", drive {:016x} is {}", drive.drive_id(), drive.state());
  }
  return fmt::format("domain {}, {} drives, {} free{}", node.failure_domain(), node.drives_size(),
                     format_gib(free_bytes), unhealthy);
}

std::string describe_coding(const pb::ClusterStatus& status) {
  std::string text =
      fmt::format("Coding:     {}: {} of {} are coded", status.coding().empty() ? "off" : status.coding(),
                  format_gib(status.coded_user_bytes()), format_gib(status.user_bytes()));
  if (status.user_bytes() > 0) {
    text += fmt::format(", {:.2f} bytes on the drives per user byte",
                        static_cast<double>(status.live_bytes()) / static_cast<double>(status.user_bytes()));
  }
  return text + '\n';
}

std::string format_node_line(const pb::ClusterStatus::Node& node, std::string_view state, std::string_view details) {
  return fmt::format("{:<20} {:<12} {:<8} {}\n", node.name(), state, node.software().release(), details);
}

}  // namespace

std::string format_status_json(const pb::ClusterStatus& status) {
  return dump_json(
      {{"health", status.health()},
       {"capacity_bytes", status.capacity_bytes()},
       {"live_bytes", status.live_bytes()},
       {"kept_trip_bytes", status.kept_trip_bytes()},
       {"free_bytes", status.free_bytes()},
       {"fill", status.fill()},
       {"coding", status.coding().empty() ? Json() : Json(status.coding())},
       {"user_bytes", status.user_bytes()},
       {"coded_user_bytes", status.coded_user_bytes()},
       {"under_replicated_segments", status.under_replicated_segments()},
       {"unverified_segments", status.unverified_segments()},
       {"unreadable_segments", status.unreadable_segments()},
       {"draining_segments", status.draining_segments()},
       {"cluster_id", format_id(status.cluster_id())},
       {"cluster_version", status.cluster_id() == 0 ? Json() : Json(std::max(status.cluster_version(), 1U))},
       {"upgrade_advice", get_upgrade_advice(status)},
       {"controllers", make_array(status.controllers(), convert_controller)},
       {"controller_name", status.controller_name()},
       {"controller_term", status.controller_term()},
       {"failover_count", status.failover_count()},
       {"planned_change_count", status.planned_change_count()},
       {"event_backlogs", make_array(status.event_backlogs(), convert_event_backlog)},
       {"problems", make_array(status.problems(), convert_problem)},
       {"ranges", make_array(status.ranges(), convert_range)},
       {"nodes", make_array(status.nodes(), convert_node)}});
}

std::string format_status_text(const pb::ClusterStatus& status) {
  uint64_t object_count = 0;
  for (const pb::ClusterStatus::Range& range : status.ranges()) object_count += range.object_count();
  std::string text = fmt::format("Health:     {}\n", status.health());
  // Without a controller's reply the totals are unknown, and zeros would suggest that the data is lost.
  if (!status.controller_name().empty()) {
    const bool is_counted =
        std::ranges::all_of(status.ranges(), &pb::ClusterStatus::Range::is_index_loaded) &&
        std::ranges::count(status.problems(), "reports_pending", &pb::ClusterStatus::Problem::code) == 0;
    const std::string_view remark = is_counted ? "" : " (still counting)";
    text += fmt::format("Space:      {:.1f}% full: {} live, {} free, {} in all{}\n", 100 * status.fill(),
                        format_gib(status.live_bytes()), format_gib(status.free_bytes()),
                        format_gib(status.capacity_bytes()), remark);
    if (!status.coding().empty() || status.coded_user_bytes() > 0) text += describe_coding(status);
    text += fmt::format("Objects:    {} in {} ranges{}\nController: {}\n", object_count, status.ranges_size(), remark,
                        status.controller_name());
    for (const pb::EventBacklog& backlog : status.event_backlogs()) {
      text += fmt::format("Events:     {} of bucket {} await webhook {}, the oldest for {} s\n", backlog.event_count(),
                          backlog.bucket_name(), backlog.webhook(), backlog.age_ms() / 1000);
    }
    if (status.cluster_id() != 0)
      text += fmt::format("Version:    cluster version {}\n", std::max(status.cluster_version(), 1U));
    if (const std::string advice = get_upgrade_advice(status); !advice.empty())
      text += fmt::format("Upgrade:    {}\n", advice);
    text += '\n';
  }
  for (const pb::ClusterStatus::Node& node : status.nodes())
    text += format_node_line(node, node.state(), describe_node(node));
  for (const pb::ClusterStatus::Node& node : status.controllers())
    text += format_node_line(node, node.name() == status.controller_name() ? "active" : "standby",
                             "controller at " + node.address());
  for (const pb::ClusterStatus::Problem& problem : status.problems())
    text += fmt::format("\nProblem: {}\nCode:    {}\nRemedy:  {}\n", problem.description(), problem.code(),
                        problem.remedy());
  return text;
}

std::string format_placement_json(const pb::ObjectPlacement& placement) {
  const auto convert_replica = [](const pb::ObjectPlacement::Replica& replica) -> Json {
    return {
        {"target", replica.target()}, {"failure_domain", replica.failure_domain()}, {"is_parity", replica.is_parity()}};
  };
  const auto convert_segment = [&](const pb::ObjectPlacement::Segment& segment) -> Json {
    return {{"replicas", make_array(segment.replicas(), convert_replica)}};
  };
  return dump_json({{"owner", placement.owner()}, {"segments", make_array(placement.segments(), convert_segment)}});
}

std::string format_placement_text(const pb::ObjectPlacement& placement) {
  std::string text = fmt::format("Owner: {}\n", placement.owner());
  for (const pb::ObjectPlacement::Segment& segment : placement.segments()) {
    text += "Segment:";
    for (const auto& replica : segment.replicas())
      text +=
          fmt::format(" {} ({}{})", replica.target(), replica.failure_domain(), replica.is_parity() ? ", parity" : "");
    text += '\n';
  }
  return text;
}

}  // namespace zonestore
