#include "simulation/environment/process.h"

#include <utility>

#include "base/log.h"
#include "runtime/thread_cpu_time.h"

namespace zonestore::simulation {
namespace {

constexpr int64_t kStartUnixTimeMs = 1'800'000'000'000;
// The duration of one event loop iteration. It makes time advance while a task yields in a loop.
constexpr Duration kMinTimerDelay = 20us;

}  // namespace

Process::Process(Simulator& simulator, std::string name)
    : simulator_(simulator), name_(std::move(name)), clock_origin_(simulator.get_random().draw_duration(1s, 1000h)) {}

void Process::start_process() {
  if (is_running_) return;
  is_running_ = true;
  ++incarnation_;
  simulator_.write_trace(TraceLevel::kEvents, "start {}", name_);
  deliver_input([this] {
    if (create_program_) program_ = create_program_();
  });
}

void Process::crash_process(Action after_destruction) {
  if (is_running_) {
    simulator_.write_trace(TraceLevel::kEvents, "crash {}", name_);
    ++incarnation_;
  }
  is_running_ = false;
  is_paused_ = false;
  if (after_destruction) after_destruction_ = std::move(after_destruction);
  if (simulator_.current_process_ != this) destroy_program();
}

void Process::destroy_program() {
  program_.reset();
  held_actions_.clear();
  queued_inputs_.clear();
  busy_core_count_ = 0;
  is_wakeup_queued_ = false;
  ZS_CHECK(!timers_.get_next_deadline(), "a task of process={} outlived its program", name_);
  if (after_destruction_) std::exchange(after_destruction_, nullptr)();
}

void Process::pause_process() {
  if (!is_running_ || is_paused_) return;
  simulator_.write_trace(TraceLevel::kEvents, "pause {}", name_);
  is_paused_ = true;
}

void Process::resume_process() {
  if (!is_paused_) return;
  simulator_.write_trace(TraceLevel::kEvents, "resume {}", name_);
  is_paused_ = false;
  // Expired timers and queued messages are processed in any order.
  for (Action& action : std::exchange(held_actions_, {})) {
    simulator_.schedule_event(simulator_.get_random().draw_duration(1us, 100us), std::move(action));
  }
}

void Process::stop_clock() {
  stopped_time_ = get_time();
  was_clock_ever_stopped_ = true;
}

void Process::restart_clock() {
  clock_origin_ = get_time() - simulator_.get_time();
  stopped_time_.reset();
  schedule_wakeup();
}

void Process::advance_clock(Duration jump) {
  clock_origin_ += jump;
  schedule_wakeup();
}

void Process::deliver_input(Action action) {
  if (!is_running_) return;
  if (is_paused_) {
    held_actions_.emplace_back([this, incarnation = incarnation_, action = std::move(action)]() mutable {
      if (incarnation == incarnation_) deliver_input(std::move(action));
    });
    return;
  }
  if (!cpu_model_) {
    run_event(action);
  } else if (busy_core_count_ < cpu_model_->core_count) {
    run_event_on_core(std::move(action), *cpu_model_);
  } else {
    queued_inputs_.push_back(std::move(action));
  }
}

void Process::run_event_on_core(Action action, const CpuModel& model) {
  const uint64_t incarnation = incarnation_;
  ++busy_core_count_;
  auto& outputs = pending_outputs_.emplace();
  Duration cost = model.event_cost;
  if (model.adds_measured_time) cost -= read_thread_cpu_time();
  run_event(action);
  if (model.adds_measured_time) cost += read_thread_cpu_time();
  cpu_statistics_.busy_time += cost;
  cpu_statistics_.longest_event_time = std::max(cpu_statistics_.longest_event_time, cost);
  for (auto& [delay, output] : outputs) simulator_.schedule_event(cost + delay, std::move(output));
  pending_outputs_.reset();
  simulator_.schedule_event(cost, [this, incarnation] {
    if (incarnation != incarnation_) return;
    const size_t busy_core_count = --busy_core_count_;
    // A paused process takes every input without using a core.
    while (!queued_inputs_.empty() && busy_core_count_ == busy_core_count) {
      Action input = std::move(queued_inputs_.front());
      queued_inputs_.pop_front();
      deliver_input(std::move(input));
    }
  });
}

void Process::run_event(Action& action) {
  ZS_CHECK(simulator_.current_process_ == nullptr && !has_ready_tasks(), "process={} was entered by a task", name_);
  simulator_.current_process_ = this;
  action();
  run_ready_tasks();
  if (!is_running_) destroy_program();
  simulator_.current_process_ = nullptr;
  schedule_wakeup();
}

void Process::emit_output(Duration delay, Action action) {
  if (is_paused_) {
    held_actions_.emplace_back(
        [this, delay, action = std::move(action)]() mutable { simulator_.schedule_event(delay, std::move(action)); });
  } else if (is_running_ && pending_outputs_) {
    pending_outputs_->emplace_back(delay, std::move(action));
  } else if (is_running_) {
    simulator_.schedule_event(delay, std::move(action));
  }
}

TimePoint Process::get_time() const { return stopped_time_.value_or(clock_origin_ + simulator_.get_time()); }

int64_t Process::get_unix_time_ms() const {
  return kStartUnixTimeMs + ((simulator_.get_time() + wall_clock_offset_) / 1ms);
}

void Process::add_timer(Timer& timer) { timers_.add_timer(timer); }

void Process::schedule_wakeup() {
  const std::optional<TimePoint> deadline = timers_.get_next_deadline();
  if (!deadline || is_wakeup_queued_ || (stopped_time_ && *deadline > *stopped_time_)) return;
  const TimePoint now = get_time();
  const Duration delay = std::clamp<TimePoint>(*deadline, now + kMinTimerDelay, now + 1h) - now;
  const Duration wakeup_time = simulator_.get_time() + delay;
  if (!wakeup_times_.empty() && wakeup_times_.back() <= wakeup_time) return;
  wakeup_times_.push_back(wakeup_time);
  simulator_.schedule_event(delay, [this] {
    wakeup_times_.pop_back();
    is_wakeup_queued_ = is_running_ && cpu_model_;
    deliver_input([this] {
      is_wakeup_queued_ = false;
      timers_.expire_timers(get_time());
    });
  });
}

}  // namespace zonestore::simulation
