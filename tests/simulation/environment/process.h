#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/environment/simulator.h"

namespace zonestore::simulation {

// The virtual time for which each event occupies a process. Inputs wait for any free core, in arrival order.
struct CpuModel {
  Duration event_cost{};  // Stands for the kernel and the transport, which are not simulated.
  // Adds the CPU time that the event really took. A seed then no longer determines the run.
  bool adds_measured_time = false;
  size_t core_count = 1;
};

struct CpuStatistics {
  Duration busy_time{};
  Duration longest_event_time{};
};

// One simulated process and its clocks. The object outlives crashes; the program that it runs does not.
//
// Each event runs the tasks of one process until all are suspended. Processes interact only through events.
class Process : public Runtime {
 public:
  using Action = Simulator::Action;
  // Constructs the state of one incarnation. A crash destroys it.
  using ProgramFactory = std::function<std::shared_ptr<void>()>;

  Process(Simulator& simulator, std::string name);

  Simulator& get_simulator() const { return simulator_; }
  const std::string& get_name() const { return name_; }
  bool is_running() const { return is_running_; }
  bool is_paused() const { return is_paused_; }
  // Changes at each start and crash.
  uint64_t get_incarnation() const { return incarnation_; }

  void set_program(ProgramFactory create_program) { create_program_ = std::move(create_program); }
  // Each of these four does nothing if the process is already in that state.
  void start_process();
  // When called from a probe of this process, its later outputs are dropped and it is destroyed after the event.
  // `after_destruction` runs once the program no longer exists.
  void crash_process(Action after_destruction = nullptr);
  // When called from a probe of this process, its later outputs are held until it resumes.
  void pause_process();
  void resume_process();

  // Without a model, events take no time.
  void set_cpu_model(std::optional<CpuModel> model) { cpu_model_ = model; }
  // Covers the events since the previous call.
  CpuStatistics take_cpu_statistics() { return std::exchange(cpu_statistics_, {}); }

  void stop_clock();
  bool was_clock_ever_stopped() const { return was_clock_ever_stopped_; }
  void restart_clock();
  void advance_clock(Duration jump);
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

  // Runs `action` and the tasks that it wakes in this process: now, on resumption or on a free core, or never if
  // the process is down. Not callable from a process.
  void deliver_input(Action action);
  // Schedules an effect of this process on the outside. A pause postpones it; a crashed process has no effects.
  void emit_output(Duration delay, Action action);

  TimePoint get_time() const override;
  int64_t get_unix_time_ms() const override;
  uint64_t generate_random() override { return simulator_.get_random().draw_bits(); }
  void add_timer(Timer& timer) override;

 private:
  void destroy_program();
  void run_event(Action& action);
  void run_event_on_core(Action action, const CpuModel& model);
  void schedule_wakeup();

  Simulator& simulator_;
  std::string name_;
  ProgramFactory create_program_;
  bool is_running_ = false;
  bool is_paused_ = false;
  uint64_t incarnation_ = 0;
  std::vector<Action> held_actions_;
  Action after_destruction_;

  std::optional<CpuModel> cpu_model_;
  CpuStatistics cpu_statistics_;
  size_t busy_core_count_ = 0;
  std::deque<Action> queued_inputs_;
  // Those of the running event, with their delays. They leave when its core is free again.
  std::optional<std::vector<std::pair<Duration, Action>>> pending_outputs_;
  bool is_wakeup_queued_ = false;

  TimePoint clock_origin_;
  std::optional<TimePoint> stopped_time_;
  bool was_clock_ever_stopped_ = false;
  Duration wall_clock_offset_{};
  TimerQueue timers_;
  // The true times of the pending wakeup events, latest first.
  std::vector<Duration> wakeup_times_;

  std::shared_ptr<void> program_;
};

}  // namespace zonestore::simulation
