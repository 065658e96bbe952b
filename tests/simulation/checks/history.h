#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "simulation/checks/object_model.h"
#include "simulation/environment/simulator.h"

namespace zonestore::simulation {

// The operations on one key, in invocation order.
using KeyHistory = std::deque<Operation>;

// Everything that clients sent and received. References to operations stay valid.
class History {
 public:
  struct Timestamp {
    uint64_t index = 0;
    Duration time{};
  };

  explicit History(Simulator& simulator) : simulator_(simulator) {}

  Timestamp take_timestamp() { return {next_index_++, simulator_.get_time()}; }
  // The outcome is unknown until complete_operation().
  Operation& begin_operation(const std::string& key, Request request);
  void complete_operation(Operation& operation, Outcome outcome, Observation observation = {});
  // Records a read that began at `invocation` and ends now.
  void record_read(const std::string& key, Timestamp invocation, Outcome outcome, Observation observation = {});

  const std::map<std::string, KeyHistory>& get_keys() const { return keys_; }
  // Returns whether `write` was acknowledged, and no request so far can have removed its bytes.
  bool is_certainly_live(const Operation& write) const;

  // Called at the acknowledgement of each request that has a body.
  std::function<void(const Operation&)> on_write_acknowledged;
  // Called with each write of unknown outcome whose first bytes a GET has just returned.
  std::function<void(const Operation&)> on_write_observed;

 private:
  void report_observed_writes(const Operation& read) const;

  Simulator& simulator_;
  uint64_t next_index_ = 0;
  std::map<std::string, KeyHistory> keys_;
};

}  // namespace zonestore::simulation
