#include "cluster/controller_locator.h"

#include "cluster/coordinator_keys.h"
#include "cluster/jitter.h"
#include "cluster/thread_group.h"
#include "protocol/controller.pb.h"

namespace zonestore {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
// A node that has never reached a controller does not know the cluster's size, so its delay grows with each round.
constexpr Duration kRetryDelayStep = 20ms;
constexpr int64_t kMaxRetryDelayStepCount = 50;
constexpr Duration kReloadInterval = 3s;
// A slow etcd delays the controller, whose silence makes every node read etcd.
constexpr int kReloadDelayPerLatency = 10;

}  // namespace

Task<Result<std::string>> ControllerLocator::find_controller() {
  if (current_address_.empty() && group_ != nullptr) addresses_ = group_->get_controller_addresses();
  if (current_address_.empty() && failure_count_ >= addresses_.size()) {
    failure_count_ = 0;
    if (try_start_load()) scope_.spawn(load_addresses());
    co_await changed_.wait_for(environment_.runtime, draw_retry_delay());
  }
  if (current_address_.empty() && !addresses_.empty()) current_address_ = addresses_[next_index_++ % addresses_.size()];
  if (current_address_.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no controller address is known: {}", load_error_);
  }
  co_return current_address_;
}

Duration ControllerLocator::draw_retry_delay() {
  const Duration backoff = kRetryDelayStep * std::min(failed_round_count_++, kMaxRetryDelayStepCount);
  return kMinRetryDelay + draw_jitter(environment_.runtime, std::max(backoff, retry_delay_extension_));
}

void ControllerLocator::record_failure(const std::string& address) {
  if (address != current_address_) return;
  current_address_.clear();
  ++failure_count_;
}

Error ControllerLocator::add_cause(const std::string& address, Error error) {
  if (error.code != ErrorCode::kNotOwner) {
    last_cause_ = fmt::format("; controller at address={}: {}", address, error.message);
  } else {
    error.message += last_cause_;
  }
  return error;
}

void ControllerLocator::set_active_controller(const std::string& address) {
  last_cause_.clear();
  current_address_ = address;
  failure_count_ = 0;
  failed_round_count_ = 0;
  // An election normally ends, and its winner contacts this node, before the next load.
  if (!addresses_.empty() || group_ != nullptr)
    next_load_time_ = environment_.runtime.get_time() + kReloadInterval + retry_delay_extension_;
  changed_.notify_all();
}

bool ControllerLocator::try_start_load() {
  const TimePoint now = environment_.runtime.get_time();
  if (!scope_.empty() || now < next_load_time_) return false;
  if (addresses_.empty()) return true;
  next_load_time_ = now + kReloadInterval + retry_delay_extension_;
  return group_ == nullptr || group_->try_start_turn(ThreadGroup::Turn::kControllerLoad, now, next_load_time_);
}

Task<> ControllerLocator::load_addresses() {
  const TimePoint start_time = environment_.runtime.get_time();
  const auto entries = co_await environment_.coordinator.read_prefix(kControllerKeyPrefix);
  if (!entries || entries->empty()) {
    load_error_ = entries ? "no controller has registered in etcd" : entries.error().message;
    co_return;
  }
  // Starting with the leader saves a timeout for each controller that is down.
  if (addresses_.empty() && entries->size() > 1) {
    const Result<CoordinatorEntry> leader_entry = co_await environment_.coordinator.read_key(kLeaderKey);
    if (pb::LeaderRecord leader;
        current_address_.empty() && leader_entry && leader.ParseFromString(leader_entry->value))
      current_address_ = leader.address();
  }
  addresses_.clear();
  for (const CoordinatorEntry& entry : *entries) addresses_.push_back(entry.value);
  if (group_ != nullptr) group_->set_controller_addresses(addresses_);
  const TimePoint now = environment_.runtime.get_time();
  next_load_time_ =
      now + kReloadInterval + std::max(retry_delay_extension_, kReloadDelayPerLatency * (now - start_time));
  changed_.notify_all();
}

}  // namespace zonestore
