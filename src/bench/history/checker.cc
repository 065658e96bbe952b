#include "bench/history/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <string_view>

#include "bench/history/linearizability.h"

namespace zonestore::bench {
namespace {

using OperationsByKey = std::map<std::string_view, std::vector<KeyOperation>>;

std::string_view find_failed_check(const HistoryEvent& event) {
  if (event.is_corrupt) return "corrupt_response";
  if (!event.is_success()) {
    return !event.is_answered() || (event.is_not_found() && event.method != Method::kList && !event.is_mutation())
               ? ""
               : "unexpected_status";
  }
  if (event.method == Method::kAppend && event.object_size != event.offset + event.length) return "append_size";
  const auto unordered = std::ranges::adjacent_find(event.listing, std::greater_equal(), &ListedObject::key);
  return unordered == event.listing.end() ? "" : "list_order";
}

// A LIST is a read of every key in the interval that its page covers.
void add_list_operations(const HistoryEvent& event, OperationsByKey& operations) {
  auto listed = event.listing.begin();
  for (auto entry = operations.lower_bound(event.key); entry != operations.end(); ++entry) {
    if (!entry->first.starts_with(event.key) || (event.is_truncated && listed == event.listing.end())) return;
    KeyOperation& operation = entry->second.emplace_back(&event);
    if (listed == event.listing.end() || listed->key != entry->first) continue;
    operation.observation = ObjectValue{.size = listed->size};
    ++listed;
  }
}

OperationsByKey group_by_key(std::span<const HistoryEvent> events) {
  OperationsByKey operations;
  for (const HistoryEvent& event : events) {
    for (const ListedObject& object : event.listing) operations.try_emplace(object.key);
    if (event.method == Method::kList || event.is_corrupt) continue;
    KeyOperation& operation = operations[event.key].emplace_back(&event);
    if (event.is_success()) operation.observation = {.content_id = event.content_id, .size = event.object_size};
  }
  for (const HistoryEvent& event : events) {
    const bool is_valid_list = event.method == Method::kList && event.is_success() && find_failed_check(event).empty();
    if (is_valid_list) add_list_operations(event, operations);
  }
  return operations;
}

std::string format_value(const std::optional<ObjectValue>& value) {
  return value ? fmt::format("(content_id={} size={})", value->content_id, value->size) : "missing";
}

std::string classify_failure(const LinearizationFailure& failure, std::span<const KeyOperation> operations) {
  const HistoryEvent& event = *failure.operation.event;
  if (event.is_mutation()) return "append_order";
  if (!failure.operation.observation) return "lost_object";
  const bool was_deleted = std::ranges::any_of(operations, [&](const KeyOperation& other) {
    return other.event->method == Method::kDelete && other.event->end_us <= event.end_us;
  });
  return was_deleted ? "read_after_delete" : "stale_read";
}

Violation describe_failure(std::string_view key, const LinearizationFailure& failure,
                           std::span<const KeyOperation> operations) {
  std::vector<std::string> allowed;
  std::ranges::transform(failure.allowed_values, std::back_inserter(allowed), format_value);
  return {.check = classify_failure(failure, operations),
          .message =
              fmt::format("key={} observed={} allowed=[{}] event={}", key, format_value(failure.operation.observation),
                          fmt::join(allowed, ", "), format_event(*failure.operation.event))};
}

}  // namespace

std::optional<Violation> check_response(const HistoryEvent& event) {
  const std::string_view check = find_failed_check(event);
  if (check.empty()) return std::nullopt;
  return Violation{.check = std::string(check), .message = format_event(event)};
}

CheckReport check_history(std::span<const HistoryEvent> events, int64_t max_wait_us) {
  CheckReport report{.event_count = events.size()};
  for (const HistoryEvent& event : events) {
    if (auto violation = check_response(event)) report.violations.push_back(*std::move(violation));
  }
  for (const auto& [key, operations] : group_by_key(events)) {
    ++report.key_count;
    if (const auto failure = find_linearization_failure(operations)) {
      report.violations.push_back(describe_failure(key, *failure, operations));
    }
  }
  for (const HistoryEvent& event : events) {
    report.abandoned_attempt_count += event.abandoned_attempt_count;
    report.longest_wait_us = std::max(report.longest_wait_us, event.wait_us);
    if (max_wait_us > 0 && (event.wait_us > max_wait_us || !event.is_answered())) {
      report.violations.push_back({.check = "unavailable", .message = format_event(event)});
    }
  }
  return report;
}

}  // namespace zonestore::bench
