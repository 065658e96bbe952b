#pragma once

#include <string>

#include "simulation/checks/event_checker.h"
#include "simulation/runner/test_harness.h"

namespace zonestore::simulation {

// Subscribes to all events of one bucket, and receives them. Its tasks run in the cluster's client process.
class EventWorkload {
 public:
  EventWorkload(TestHarness& harness, std::string bucket)
      : harness_(harness), bucket_(std::move(bucket)), checker_(harness.simulator, harness.history, bucket_) {}

  // Requires: the bucket has had no write. `settings` gets one rule for all events.
  Task<> subscribe(pb::EventSettings settings = {});
  // The probability that a request starts an outage of the receiver, and also that its response is lost.
  void set_failure_probability(double probability) { failure_probability_ = probability; }
  void start_outage(Duration duration) { outage_end_time_ = harness_.simulator.get_time() + duration; }
  // Ends the failures. It is a violation unless every change then gets its event, and the backlog becomes empty.
  Task<> wait_for_all_events();

  const EventChecker& get_checker() const { return checker_; }

 private:
  std::optional<Result<void>> receive_batch(const EventBatch& batch);

  TestHarness& harness_;
  const std::string bucket_;
  EventChecker checker_;
  double failure_probability_ = 0;
  Duration outage_end_time_{};
};

}  // namespace zonestore::simulation
