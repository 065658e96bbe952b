#include "bench/history/linearizability.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <tuple>

namespace zonestore::bench {
namespace {

using KeyValue = std::optional<ObjectValue>;

// Applies a mutation to `value`, and returns whether the store accepts it.
bool apply_mutation(const HistoryEvent& event, KeyValue& value) {
  const ObjectValue written{.content_id = event.content_id, .size = event.offset + event.length};
  if (event.method != Method::kAppend) {
    value = event.method == Method::kPut ? KeyValue(written) : std::nullopt;
    return true;
  }
  if (value && value->content_id != event.content_id) return false;
  const uint64_t size = value ? value->size : 0;
  if (size == event.offset) value = written;
  return size == event.offset || size >= written.size;
}

bool matches_observation(const KeyValue& observation, const KeyValue& value) {
  if (!observation || !value) return observation == value;
  return observation->size == value->size &&
         (observation->content_id == 0 || observation->content_id == value->content_id);
}

bool has_same_effect(const HistoryEvent& left, const HistoryEvent& right) {
  return std::tie(left.method, left.content_id, left.offset, left.length) ==
         std::tie(right.method, right.content_id, right.offset, right.length);
}

// The result of one order of the operations so far.
struct Configuration {
  // Returns whether every continuation that is valid after `other` is valid after this.
  bool dominates(const Configuration& other) const {
    return value == other.value && applied_mutations == other.applied_mutations &&
           std::ranges::includes(applied_reads, other.applied_reads) &&
           std::ranges::includes(other.applied_attempts, applied_attempts);
  }

  KeyValue value;
  // The operations in flight that have taken effect.
  boost::container::flat_set<const KeyOperation*> applied_mutations;
  boost::container::flat_set<const KeyOperation*> applied_reads;
  boost::container::flat_multiset<size_t> applied_attempts;  // Indexes of AbandonedAttempts.
};

// Tracks every configuration that explains the responses so far.
class Linearizer {
 public:
  void add_abandoned_attempts(const HistoryEvent& event) {
    auto attempts = std::ranges::find_if(
        abandoned_, [&](const AbandonedAttempts& other) { return has_same_effect(*other.event, event); });
    if (attempts == abandoned_.end()) attempts = abandoned_.insert(attempts, {.event = &event});
    attempts->count += event.abandoned_attempt_count;
    const int64_t end_us = event.is_answered() ? event.last_attempt_start_us : event.end_us;
    attempts->deadline_us = std::max(attempts->deadline_us, end_us + kMaxLateEffectUs);
  }

  void start_operation(const KeyOperation& operation) { in_flight_.push_back(&operation); }

  std::optional<LinearizationFailure> end_operation(const KeyOperation& operation) {
    LinearizationFailure failure{.operation = operation};
    for (Configuration& configuration : take_reachable_configurations()) {
      if (configuration.applied_mutations.erase(&operation) + configuration.applied_reads.erase(&operation) > 0) {
        configurations_.push_back(std::move(configuration));
      } else if (std::ranges::count(failure.allowed_values, configuration.value) == 0) {
        failure.allowed_values.push_back(configuration.value);
      }
    }
    std::erase(in_flight_, &operation);
    if (operation.event->is_mutation())
      mutation_start_us_ = std::max(mutation_start_us_, operation.event->last_attempt_start_us);
    return configurations_.empty() ? std::optional(failure) : std::nullopt;
  }

 private:
  struct AbandonedAttempts {
    const HistoryEvent* event = nullptr;
    size_t count = 0;
    int64_t deadline_us = 0;
  };

  std::vector<Configuration> take_reachable_configurations() {
    std::vector<Configuration> reachable;
    while (!configurations_.empty()) {
      Configuration current = std::move(configurations_.back());
      configurations_.pop_back();
      apply_reads(current);
      if (std::ranges::any_of(reachable, [&](const auto& other) { return other.dominates(current); })) continue;
      std::erase_if(reachable, [&](const auto& other) { return current.dominates(other); });
      push_successors(current);
      reachable.push_back(std::move(current));
    }
    return reachable;
  }

  // A read changes nothing, so applying it as early as possible excludes no order.
  void apply_reads(Configuration& configuration) const {
    for (const KeyOperation* operation : in_flight_) {
      if (!operation->event->is_mutation() && matches_observation(operation->observation, configuration.value)) {
        configuration.applied_reads.insert(operation);
      }
    }
  }

  void push_successors(const Configuration& current) {
    int64_t mutation_start_us = mutation_start_us_;
    for (const KeyOperation* applied : current.applied_mutations)
      mutation_start_us = std::max(mutation_start_us, applied->event->last_attempt_start_us);
    for (size_t index = 0; index < abandoned_.size(); ++index) {
      if (abandoned_[index].deadline_us < mutation_start_us) continue;
      KeyValue value = current.value;
      apply_mutation(*abandoned_[index].event, value);
      if (value == current.value || current.applied_attempts.count(index) == abandoned_[index].count) continue;
      push_successor(current, value).applied_attempts.insert(index);
    }
    for (const KeyOperation* operation : in_flight_) {
      if (!operation->event->is_mutation() || current.applied_mutations.contains(operation)) continue;
      KeyValue value = current.value;
      if (apply_mutation(*operation->event, value)) push_successor(current, value).applied_mutations.insert(operation);
    }
  }

  Configuration& push_successor(const Configuration& current, const KeyValue& value) {
    Configuration& successor = configurations_.emplace_back(current);
    successor.value = value;
    return successor;
  }

  std::vector<Configuration> configurations_{1};
  std::vector<const KeyOperation*> in_flight_;
  std::vector<AbandonedAttempts> abandoned_;
  int64_t mutation_start_us_ = 0;  // The latest among the mutations that have ended.
};

enum class StepKind : uint8_t { kAbandon, kStart, kEnd };  // Equal times count as concurrent.

}  // namespace

std::optional<LinearizationFailure> find_linearization_failure(std::span<const KeyOperation> operations) {
  std::vector<std::tuple<int64_t, StepKind, const KeyOperation*>> steps;
  for (const KeyOperation& operation : operations) {
    const HistoryEvent& event = *operation.event;
    if (event.is_mutation() && event.abandoned_attempt_count > 0) {
      steps.emplace_back(event.start_us, StepKind::kAbandon, &operation);
    }
    if (event.is_success() || (event.is_not_found() && !event.is_mutation())) {
      steps.emplace_back(event.last_attempt_start_us, StepKind::kStart, &operation);
      steps.emplace_back(event.end_us, StepKind::kEnd, &operation);
    }
  }
  std::ranges::sort(steps);

  Linearizer linearizer;
  for (const auto& [time_us, kind, operation] : steps) {
    if (kind == StepKind::kAbandon) {
      linearizer.add_abandoned_attempts(*operation->event);
    } else if (kind == StepKind::kStart) {
      linearizer.start_operation(*operation);
    } else if (auto failure = linearizer.end_operation(*operation)) {
      return failure;
    }
  }
  return std::nullopt;
}

}  // namespace zonestore::bench
