#include "cluster/thread_group.h"

#include <algorithm>

namespace zonestore {

void ThreadGroup::add_thread(uint32_t thread_index, std::string address) {
  const std::scoped_lock lock(mutex_);
  addresses_.at(thread_index) = std::move(address);
}

std::vector<std::string> ThreadGroup::get_addresses() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(addresses_, &std::string::empty) ? std::vector<std::string>() : addresses_;
}

void ThreadGroup::set_registration(Result<pb::RegisterNodeResponse> registration) {
  const std::scoped_lock lock(mutex_);
  registration_ = std::move(registration);
}

std::optional<Result<pb::RegisterNodeResponse>> ThreadGroup::get_registration() const {
  const std::scoped_lock lock(mutex_);
  return registration_;
}

ClusterMap ThreadGroup::get_map() const {
  const std::scoped_lock lock(mutex_);
  return map_;
}

void ThreadGroup::apply_delta(const pb::MapDelta& delta) {
  while (true) {
    const ClusterMap base = get_map();
    ClusterMap updated = base;
    updated.apply_delta(delta);
    const std::scoped_lock lock(mutex_);
    if (map_.get_change_count() != base.get_change_count()) continue;
    map_ = std::move(updated);
    return;
  }
}

bool ThreadGroup::try_start_round(uint64_t known_round, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (round_ != known_round) return false;
  ++round_;
  round_time_ = now;
  return true;
}

uint64_t ThreadGroup::get_round() const {
  const std::scoped_lock lock(mutex_);
  return round_;
}

TimePoint ThreadGroup::get_round_time() const {
  const std::scoped_lock lock(mutex_);
  return round_time_;
}

void ThreadGroup::set_late(uint32_t thread_index, bool is_late) {
  const std::scoped_lock lock(mutex_);
  is_late_.at(thread_index) = is_late;
}

bool ThreadGroup::is_late(uint32_t thread_index) const {
  const std::scoped_lock lock(mutex_);
  return is_late_.at(thread_index);
}

ThreadGroup::LinkCheck ThreadGroup::share_link_check(const LinkCheck& check, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (link_check_.thread_index == check.thread_index || now >= link_check_.expiry_time) link_check_ = check;
  return link_check_;
}

void ThreadGroup::set_controller_addresses(std::vector<std::string> addresses) {
  const std::scoped_lock lock(mutex_);
  controller_addresses_ = std::move(addresses);
}

std::vector<std::string> ThreadGroup::get_controller_addresses() const {
  const std::scoped_lock lock(mutex_);
  return controller_addresses_;
}

bool ThreadGroup::try_start_turn(Turn turn, TimePoint now, TimePoint end_time) {
  const std::scoped_lock lock(mutex_);
  if (now < turn_end_times_[turn]) return false;
  turn_end_times_[turn] = end_time;
  return true;
}

void ThreadGroup::end_turn(Turn turn) {
  const std::scoped_lock lock(mutex_);
  turn_end_times_.erase(turn);
}

}  // namespace zonestore
