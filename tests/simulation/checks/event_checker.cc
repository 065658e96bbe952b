#include "simulation/checks/event_checker.h"

#include <algorithm>

#include "protocol/events.h"

namespace zonestore::simulation {
namespace {

// What a key's events say about it, after one of them.
struct KeyState {
  std::optional<uint64_t> version;
  std::optional<bool> is_final;  // Unknown for a restored object.
};

bool is_closing(const pb::Event& event) { return kEventNames.at(event.type()).starts_with("ObjectClosed"); }
bool is_creation(const pb::Event& event) { return kEventNames.at(event.type()).starts_with("ObjectCreated"); }

std::string format_event(const std::string& key, const pb::Event& event) {
  return fmt::format("{} of key={:.40} with sequence={} version={} size={}", kEventNames.at(event.type()), key,
                     event.sequence(), event.version(), event.size());
}

bool may_cause_event(const Operation& operation, const pb::Event& event) {
  const Request& request = operation.request;
  const bool has_version = operation.observation.version.value_or(event.version()) == event.version();
  if (!has_version || (operation.outcome != Outcome::kSucceeded && operation.outcome != Outcome::kUnknown))
    return false;
  const bool has_size = request.append_offset + request.body.size() == event.size();
  switch (event.type()) {
    case pb::EVENT_TYPE_CREATED_BY_APPEND:
      return request.kind == RequestKind::kAppend && request.append_offset == 0 && has_size;
    case pb::EVENT_TYPE_CLOSED_BY_APPEND:
      return request.kind == RequestKind::kAppend && request.is_final && has_size;
    case pb::EVENT_TYPE_CREATED_BY_RESTORE:
      return request.kind == RequestKind::kRestore && request.if_size == event.size();
    case pb::EVENT_TYPE_REMOVED:
      return request.kind == RequestKind::kDelete;
    case pb::EVENT_TYPE_EXPIRED:
      return request.tags.matches_expiry_rule;
    case pb::EVENT_TYPE_CLOSED_BY_TIMEOUT:
      return request.kind == RequestKind::kAppend;
    default:
      return request.kind == RequestKind::kPut && has_size;
  }
}

// Returns nothing if the response says nothing about the key.
std::optional<KeyState> find_observed_state(const Operation& operation) {
  const Request& request = operation.request;
  if (operation.outcome == Outcome::kSucceeded && operation.observation.version) {
    const bool closes = request.is_final && request.body.empty();  // Other appends may repeat earlier bytes.
    return KeyState{operation.observation.version, closes ? true : operation.observation.is_final};
  }
  const bool is_absent = request.kind == RequestKind::kDelete
                             ? operation.outcome == Outcome::kSucceeded
                             : request.kind == RequestKind::kRead && operation.outcome == Outcome::kNotFound;
  return is_absent ? std::optional(KeyState()) : std::nullopt;
}

}  // namespace

void EventChecker::add_batch(const EventBatch& batch) {
  if (batch.bucket_name != bucket_) simulator_.report_violation("an event has bucket=" + batch.bucket_name);
  if (batch.dropped) dropped_.push_back(*batch.dropped);
  for (const EventBatch::Element& element : batch.elements)
    add_event(std::string(get_object_key(element.key)), element.event);
}

void EventChecker::add_event(const std::string& key, const pb::Event& event) {
  std::vector<pb::Event>& events = events_[key];
  const auto earlier = std::ranges::lower_bound(events, event.sequence(), {}, &pb::Event::sequence);
  if (earlier == events.end()) {
    events.push_back(event);
    if (!has_cause(key, event)) simulator_.report_violation("no request caused the event " + format_event(key, event));
  } else if (earlier->SerializeAsString() != event.SerializeAsString()) {
    simulator_.report_violation(
        fmt::format("the event {} arrived after {}", format_event(key, event), format_event(key, *earlier)));
  }
}

// Equal events need as many requests. One request can precede any number of restores and expirations.
bool EventChecker::has_cause(const std::string& key, const pb::Event& event) const {
  const auto operations = history_.get_keys().find(bucket_ + "/" + key);
  if (operations == history_.get_keys().end()) return false;
  const auto cause_count =
      std::ranges::count_if(operations->second, [&](const Operation& other) { return may_cause_event(other, event); });
  const auto is_equal = [&](const pb::Event& other) {
    return other.type() == event.type() && (other.type() == pb::EVENT_TYPE_REMOVED ||
                                            (other.version() == event.version() && other.size() == event.size()));
  };
  if (event.type() == pb::EVENT_TYPE_EXPIRED) return cause_count > 0;
  return cause_count >= std::ranges::count_if(events_.at(key), is_equal);
}

bool EventChecker::is_dropped(const std::string& key) const {
  return std::ranges::any_of(dropped_, [&](const pb::DroppedEvents& dropped) {
    return get_object_key(dropped.first_key()) <= key && key <= get_object_key(dropped.last_key());
  });
}

std::optional<std::string> EventChecker::find_missing_event() const {
  const std::string prefix = bucket_ + "/";
  for (const auto& [history_key, operations] : history_.get_keys()) {
    if (!history_key.starts_with(prefix) || history_key == prefix) continue;
    const std::string key = history_key.substr(prefix.size());
    if (is_dropped(key)) continue;
    if (std::optional<std::string> problem = explain_history(key, operations)) return problem;
  }
  return std::nullopt;
}

// Gives each response the earliest state that matches it, and that precedes the state of no earlier response.
std::optional<std::string> EventChecker::explain_history(const std::string& key, const KeyHistory& operations) const {
  std::vector<KeyState> states(1);
  if (const auto events = events_.find(key); events != events_.end()) {
    for (const pb::Event& event : events->second) {
      if (!is_creation(event) &&
          (states.back().version != event.version() || (is_closing(event) && states.back().is_final == true)))
        return "no event precedes " + format_event(key, event);
      KeyState& state = states.emplace_back();
      if (is_creation(event) || is_closing(event)) state.version = event.version();
      if (state.version && event.type() != pb::EVENT_TYPE_CREATED_BY_RESTORE) state.is_final = is_closing(event);
    }
  }
  std::vector<const Operation*> responses;
  for (const Operation& operation : operations) responses.push_back(&operation);
  std::ranges::sort(responses, {}, &Operation::invocation_index);
  std::vector<std::pair<uint64_t, size_t>> explained;  // A completion_index, and the index of a state.
  for (const Operation* operation : responses) {
    const std::optional<KeyState> observed = find_observed_state(*operation);
    if (!observed) continue;
    size_t index = 0;
    for (const auto [completion_index, state_index] : explained) {
      if (completion_index < operation->invocation_index) index = std::max(index, state_index);
    }
    const auto matches = [&](const KeyState& state) {
      return state.version == observed->version &&
             (!state.is_final || !observed->is_final || state.is_final == observed->is_final);
    };
    while (index < states.size() && !matches(states[index])) ++index;
    if (index == states.size()) return "no event explains " + format_operation(*operation);
    explained.emplace_back(operation->completion_index, index);
  }
  return std::nullopt;
}

}  // namespace zonestore::simulation
