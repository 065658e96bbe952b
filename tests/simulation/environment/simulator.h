#pragma once

#include <fmt/core.h>
#include <spdlog/fwd.h>

#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "simulation/environment/random.h"

namespace zonestore::simulation {

class Process;

enum class TraceLevel : uint8_t {
  kNone,
  kEvents,    // Faults, client operations, probes and the nodes' logs.
  kMessages,  // Also every RPC and coordinator request.
};

// The virtual clock and its event queue. A thread has at most one simulator at a time.
class Simulator {
 public:
  using Action = std::move_only_function<void()>;

  explicit Simulator(uint64_t seed, TraceLevel trace_level = TraceLevel::kNone);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // The true time since the start of the run. Processes have their own clocks.
  Duration get_time() const { return now_; }
  Random& get_random() { return random_; }

  // Events with equal times run in scheduling order.
  void schedule_event(Duration delay, Action action);
  // Runs events until `is_done()` (true), or until `timeout` or a violation (false). Not callable from an event.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);

  // Keeps the first violation, which ends the run.
  void report_violation(std::string description);
  const std::optional<std::string>& get_violation() const { return violation_; }

  // The hash covers the time of every event, every probe and every message header.
  void update_trace_hash(std::string_view bytes);
  uint64_t get_trace_hash() const { return trace_hash_; }
  uint64_t get_event_count() const { return event_count_; }

  bool is_tracing(TraceLevel level) const { return trace_level_ >= level; }
  template <typename... Args>
  void write_trace(TraceLevel level, fmt::format_string<const Args&...> format, const Args&... args) const {
    if (is_tracing(level)) print_line(fmt::vformat(format, fmt::make_format_args(args...)));
  }

  // Called after each ZS_PROBE, with the process that executed it.
  std::function<void(Process&, std::string_view)> on_probe;
  // The same, before on_probe, for a checker that lasts for the whole run.
  std::function<void(Process&, std::string_view)> check_probe;

 private:
  friend class Process;

  struct Event {
    Duration time;
    uint64_t sequence;
    size_t action_index;

    auto operator<=>(const Event&) const = default;
  };

  void run_next_event();
  void print_line(std::string_view text) const;

  Random random_;
  TraceLevel trace_level_;
  Duration now_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;
  std::vector<size_t> free_action_indexes_;
  Process* current_process_ = nullptr;
  std::optional<std::string> violation_;
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace zonestore::simulation
