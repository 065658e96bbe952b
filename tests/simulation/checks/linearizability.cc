// Just-in-time linearization (Lowe, "Testing for linearizability"). The checker scans the history and keeps every
// configuration that explains it so far. An operation is linearized only when a completion requires it.
//
// Operations with unknown outcomes stay pending until they expire, or forever, which would make the set exponential.
// Two reductions prevent that: a configuration is dropped if an equal one has consumed a subset of its unknown
// operations, and interchangeable unknown operations are consumed in invocation order. Because any one linearization
// suffices, a history is first checked with a few configurations. It keeps more only for the events that lead up to a
// failure, and all of them before a violation is reported.
#include "simulation/checks/linearizability.h"

#include <algorithm>
#include <array>
#include <boost/dynamic_bitset.hpp>
#include <map>
#include <ranges>
#include <set>
#include <span>

namespace zonestore::simulation {
namespace {

constexpr size_t kReportedOperationCount = 30;
// After each failure at one event: how many events up to it keep how many configurations. The last retry is exhaustive.
constexpr auto kRetryLimits = std::to_array<std::pair<ptrdiff_t, size_t>>({{32, 32},
                                                                           {64, 256},
                                                                           {PTRDIFF_MAX, 32},
                                                                           {64, 2048},
                                                                           {PTRDIFF_MAX, 256},
                                                                           {PTRDIFF_MAX, 2048},
                                                                           {PTRDIFF_MAX, SIZE_MAX}});

struct Configuration {
  ObjectModel model;
  std::set<const Operation*> linearized;  // Those with known outcomes that have not completed yet.
  boost::dynamic_bitset<> consumed;       // Indexed like Checker::unknown_operations_.
};

class ConfigurationSet {
 public:
  // Returns false if a member permits every continuation that `configuration` permits.
  bool insert_configuration(const Configuration& configuration) {
    auto& minimal_sets = members_[{configuration.model, configuration.linearized}];
    const auto& consumed = configuration.consumed;
    if (std::ranges::any_of(minimal_sets, [&](const auto& set) { return set.is_subset_of(consumed); })) return false;
    std::erase_if(minimal_sets, [&](const auto& set) { return consumed.is_subset_of(set); });
    minimal_sets.push_back(consumed);
    return true;
  }

 private:
  std::map<std::pair<ObjectModel, std::set<const Operation*>>, std::vector<boost::dynamic_bitset<>>> members_;
};

class Checker {
 public:
  Checker(const ObjectModel& initial_model, size_t unknown_count, std::optional<Duration> min_expiry_age,
          std::optional<Duration> max_late_effect)
      : min_expiry_age_(min_expiry_age),
        max_late_effect_(max_late_effect),
        configurations_{{.model = initial_model, .consumed = boost::dynamic_bitset<>(unknown_count)}} {}

  void invoke_operation(const Operation& operation) {
    if (operation.outcome != Outcome::kUnknown) {
      pending_operations_.push_back(&operation);
      return;
    }
    UnknownOperation unknown{.operation = &operation};
    if (max_late_effect_ && operation.completion_time > 0s)
      unknown.deadline = operation.completion_time + *max_late_effect_;
    for (size_t index = 0; index < unknown_operations_.size(); ++index) {
      const UnknownOperation& earlier = unknown_operations_[index];
      if (earlier.deadline <= unknown.deadline && are_interchangeable(earlier.operation->request, operation.request)) {
        unknown.predecessor_index = index;
      }
    }
    unknown_operations_.push_back(unknown);
  }

  // Returns false, and keeps the configurations, if none of them can be extended to linearize `operation`.
  bool complete_operation(const Operation& operation, size_t max_configuration_count) {
    ConfigurationSet survivors;
    std::vector<Configuration> next_configurations;
    visited_ = {};
    queue_.clear();
    for (const Configuration& configuration : configurations_) enqueue_configuration(configuration);
    for (; !queue_.empty() && next_configurations.size() < max_configuration_count; queue_.pop_front()) {
      Configuration& configuration = queue_.front();
      if (configuration.linearized.erase(&operation) > 0) {
        if (survivors.insert_configuration(configuration)) next_configurations.push_back(std::move(configuration));
      } else {
        enqueue_successors(configuration, operation.completion_time);
      }
    }

    if (next_configurations.empty()) return false;
    configurations_ = std::move(next_configurations);
    std::erase(pending_operations_, &operation);
    return true;
  }

  std::string format_states() const {
    std::set<std::string> states;
    for (const Configuration& configuration : configurations_) states.insert(configuration.model.format_state());
    std::string text;
    for (const std::string& state : states) text += "\n  " + state;
    return text;
  }

 private:
  struct UnknownOperation {
    const Operation* operation = nullptr;
    std::optional<size_t> predecessor_index;  // Of the latest earlier operation that is interchangeable with it.
    Duration deadline = Duration::max();
  };

  static bool is_read_only(const Operation& operation) {
    return operation.request.kind == RequestKind::kRead || operation.outcome != Outcome::kSucceeded;
  }

  // Linearizing a read-only operation as soon as the state permits it excludes no continuation.
  void enqueue_configuration(Configuration configuration) {
    for (const Operation* pending : pending_operations_) {
      if (!is_read_only(*pending) || configuration.linearized.contains(pending)) continue;
      ObjectModel model = configuration.model;
      if (!model.apply_operation(*pending)) continue;
      // A response that reveals the version may belong to another version with the same size.
      if (model == configuration.model) configuration.linearized.insert(pending);
    }
    if (visited_.insert_configuration(configuration)) queue_.push_back(std::move(configuration));
  }

  void enqueue_successors(const Configuration& configuration, Duration now) {
    for (const Operation* pending : pending_operations_) {
      if (configuration.linearized.contains(pending)) continue;
      for (size_t variant = 0; variant < configuration.model.count_variants(*pending); ++variant) {
        Configuration next = configuration;
        next.linearized.insert(pending);
        if (!next.model.apply_operation(*pending, variant)) continue;
        for (size_t index = 0; index < unknown_operations_.size() && !is_read_only(*pending); ++index) {
          if (unknown_operations_[index].deadline < pending->invocation_time) next.consumed.set(index);
        }
        enqueue_configuration(std::move(next));
      }
    }
    for (size_t index = 0; index < unknown_operations_.size(); ++index) {
      const auto& [operation, predecessor_index, deadline] = unknown_operations_[index];
      if (configuration.consumed[index] || (predecessor_index && !configuration.consumed[*predecessor_index])) continue;
      for (size_t variant = 0; variant < configuration.model.count_variants(*operation); ++variant) {
        ObjectModel model = configuration.model;
        model.apply_operation(*operation, variant);
        if (model == configuration.model) continue;
        Configuration next{std::move(model), configuration.linearized, configuration.consumed};
        next.consumed.set(index);
        enqueue_configuration(std::move(next));
      }
    }
    if (min_expiry_age_ && configuration.model.can_expire(now - *min_expiry_age_)) {
      Configuration next = configuration;
      next.model.remove_object();
      enqueue_configuration(std::move(next));
    }
  }

  std::optional<Duration> min_expiry_age_;
  std::optional<Duration> max_late_effect_;
  std::vector<Configuration> configurations_;
  std::vector<const Operation*> pending_operations_;
  std::vector<UnknownOperation> unknown_operations_;
  // The breadth-first search of one completion.
  ConfigurationSet visited_;
  std::deque<Configuration> queue_;
};

std::string describe_violation(const KeyHistory& history, const Operation& failed, const Checker& checker) {
  std::deque<const Operation*> recent;
  for (const Operation& operation : history) {
    if (operation.invocation_index > failed.completion_index) continue;
    recent.push_back(&operation);
    if (recent.size() > kReportedOperationCount) recent.pop_front();
  }
  std::string text = fmt::format("not linearizable: {}\npossible states:{}\nlast operations:", format_operation(failed),
                                 checker.format_states());
  for (const Operation* operation : recent) text += "\n  " + format_operation(*operation);
  return text;
}

struct Event {
  uint64_t index = 0;  // In the total order of invocations and completions.
  const Operation* operation = nullptr;
  size_t max_configuration_count = 4;
  size_t failure_count = 0;
};

// Returns the first event that `checker` cannot explain, or the end.
std::span<Event>::iterator scan_events(std::span<Event> events, Checker& checker) {
  for (auto event = events.begin(); event != events.end(); ++event) {
    if (event->index == event->operation->invocation_index) {
      checker.invoke_operation(*event->operation);
    } else if (!checker.complete_operation(*event->operation, event->max_configuration_count)) {
      return event;
    }
  }
  return events.end();
}

}  // namespace

std::optional<std::string> find_linearizability_violation(const KeyHistory& history,
                                                          std::optional<Duration> min_expiry_age,
                                                          std::optional<Duration> max_late_effect) {
  std::vector<Event> events;
  size_t unknown_count = 0;
  DeletedVersions deleted_versions;
  for (const Operation& operation : history) {
    if (operation.request.kind == RequestKind::kRestore) deleted_versions.try_emplace(operation.request.writer_id);
    const bool is_unknown = operation.outcome == Outcome::kUnknown;
    if (operation.outcome == Outcome::kNoEffect || (is_unknown && operation.request.kind == RequestKind::kRead))
      continue;
    events.push_back({operation.invocation_index, &operation});
    if (is_unknown) {
      ++unknown_count;
    } else {
      events.push_back({operation.completion_index, &operation});
    }
  }
  std::ranges::sort(events, {}, &Event::index);
  while (true) {
    Checker checker(ObjectModel(&deleted_versions), unknown_count, min_expiry_age, max_late_effect);
    const std::span<Event> all_events(events);
    const auto failed = scan_events(all_events, checker);
    if (failed == all_events.end()) return std::nullopt;
    if (failed->failure_count == kRetryLimits.size()) return describe_violation(history, *failed->operation, checker);
    const auto [event_count, configuration_count] = kRetryLimits.at(failed->failure_count++);
    for (Event& event : std::span(all_events.begin(), failed + 1) | std::views::reverse | std::views::take(event_count))
      event.max_configuration_count = std::max(event.max_configuration_count, configuration_count);
  }
}

}  // namespace zonestore::simulation
