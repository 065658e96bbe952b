#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "events/event_sender.h"
#include "simulation/checks/history.h"

namespace zonestore::simulation {

// Compares the delivered events of one bucket, which has sent all its events since before its first write, with the
// history of its clients.
class EventChecker {
 public:
  EventChecker(Simulator& simulator, const History& history, std::string bucket)
      : simulator_(simulator), history_(history), bucket_(std::move(bucket)) {}

  // Reports a violation for an event that is out of order, that differs from its earlier delivery, or that no request
  // can have caused.
  void add_batch(const EventBatch& batch);
  // Returns a change that a response has shown, and that neither an event nor a summary of dropped ones covers.
  std::optional<std::string> find_missing_event() const;

  // By object key, without repetitions.
  const std::map<std::string, std::vector<pb::Event>>& get_events() const { return events_; }
  const std::vector<pb::DroppedEvents>& get_dropped_events() const { return dropped_; }

 private:
  void add_event(const std::string& key, const pb::Event& event);
  bool has_cause(const std::string& key, const pb::Event& event) const;
  bool is_dropped(const std::string& key) const;
  std::optional<std::string> explain_history(const std::string& key, const KeyHistory& operations) const;

  Simulator& simulator_;
  const History& history_;
  const std::string bucket_;
  std::map<std::string, std::vector<pb::Event>> events_;
  std::vector<pb::DroppedEvents> dropped_;
};

}  // namespace zonestore::simulation
