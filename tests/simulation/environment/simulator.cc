#include "simulation/environment/simulator.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/probe.h"
#include "simulation/environment/process.h"

namespace zonestore::simulation {
namespace {

class CallbackSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit CallbackSink(std::function<void(std::string_view)> callback) : callback_(std::move(callback)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    callback_({message.payload.data(), message.payload.size()});
  }
  void flush_() override {}

  std::function<void(std::string_view)> callback_;
};

}  // namespace

Simulator::Simulator(uint64_t seed, TraceLevel trace_level)
    : random_(seed), trace_level_(trace_level), previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>(
      "simulator", std::make_shared<CallbackSink>([this](std::string_view text) { print_line(text); }));
  logger->set_level(is_tracing(TraceLevel::kEvents) ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
  probe_observer = [this](std::string_view name) {
    update_trace_hash(name);
    write_trace(TraceLevel::kEvents, "probe {}", name);
    if (check_probe && current_process_ != nullptr) check_probe(*current_process_, name);
    if (on_probe && current_process_ != nullptr) on_probe(*current_process_, name);
  };
}

Simulator::~Simulator() {
  probe_observer = nullptr;
  spdlog::set_default_logger(previous_logger_);
}

void Simulator::schedule_event(Duration delay, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_action_indexes_.back()] = std::move(action);
  events_.push({now_ + delay, next_sequence_++, free_action_indexes_.back()});
  free_action_indexes_.pop_back();
}

bool Simulator::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const Duration deadline = now_ + timeout;
  while (!violation_) {
    if (is_done()) return true;
    if (events_.empty() || events_.top().time > deadline) {
      now_ = deadline;
      break;
    }
    run_next_event();
  }
  return false;
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Simulator::run_next_event() {
  const Event event = events_.top();
  events_.pop();
  Action action = std::exchange(actions_[event.action_index], nullptr);
  free_action_indexes_.push_back(event.action_index);
  now_ = event.time;
  ++event_count_;
  trace_hash_ = XXH3_64bits_withSeed(&now_, sizeof(now_), trace_hash_);
  action();
}

void Simulator::report_violation(std::string description) {
  if (violation_) return;
  write_trace(TraceLevel::kEvents, "violation: {}", description);
  violation_ = fmt::format("time={:.6f}s: {}", to_seconds(now_), std::move(description));
}

void Simulator::update_trace_hash(std::string_view bytes) {
  trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_hash_);
}

void Simulator::print_line(std::string_view text) const {
  const std::string_view name = current_process_ == nullptr ? std::string_view("-") : current_process_->get_name();
  fmt::print("{:11.6f} {:<12} {}\n", to_seconds(now_), name, text);
  static_cast<void>(std::fflush(stdout));  // The next event may abort the process.
}

}  // namespace zonestore::simulation
