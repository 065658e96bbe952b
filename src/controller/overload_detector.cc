#include "controller/overload_detector.h"

#include <algorithm>
#include <cmath>

namespace zonestore {
namespace {

constexpr double kSevereOverloadRatio = 2;
// A load that is averaged over a few seconds of Poisson arrivals has a standard deviation of half its square root.
constexpr double kNoiseFactor = 1.5;

// After an abrupt change of the load, the moving averages of the ranges that lost it are too high for this long.
constexpr Duration kSettlingTime = 4s;
constexpr int kSpareCapacityDurationFactor = 3;
constexpr double kUndelayedRoundCount = 3;
constexpr double kMaxRecentRoundCount = 11;
constexpr Duration kRoundLifetime = 5min;
constexpr Duration kPeakHalfLife = 5min;
constexpr double kNearPeakRatio = 0.9;

}  // namespace

bool OverloadDetector::detect_owner_change() {
  const size_t owner_count =
      std::ranges::count_if(state_.members, [&](const auto& entry) { return can_own_ranges(state_, entry.second); });
  if (std::exchange(owner_count_, owner_count) == owner_count) return false;
  recent_round_count_ = 0;
  return true;
}

std::vector<Overload> OverloadDetector::find_overloads(const LoadModel& model) {
  const Duration elapsed = std::min(state_.uptime - std::exchange(update_time_, state_.uptime), 2 * config_.interval);
  recent_round_count_ = std::max(0.0, recent_round_count_ - (to_seconds(elapsed) / to_seconds(kRoundLifetime)));
  peak_load_ = std::max(model.get_total_load() / static_cast<double>(model.get_threads().size()),
                        peak_load_ * std::exp2(-to_seconds(elapsed) / to_seconds(kPeakHalfLife)));
  std::erase_if(threads_, [&](const auto& entry) { return !state_.members.contains(entry.first); });

  std::set<MemberId> growing_threads;
  for (const auto& [range_id, range] : state_.ranges) {
    if (range.meter.has_ascending_keys()) growing_threads.insert(range.get_owner_id());
  }
  std::vector<Overload> overloads;
  for (const auto& [id, usage] : model.get_threads()) {
    const std::optional<Overload::Cause> cause = classify_thread(model, id, elapsed);
    const bool has_spare_capacity = state_.members.at(id).utilization == pb::THREAD_UTILIZATION_LOW;
    if (!is_urgent(cause) && growing_threads.contains(id) && is_overloaded(model, id)) {
      overloads.push_back({id, Overload::Cause::kAscendingKeys, has_spare_capacity});
    } else if (cause == Overload::Cause::kSaturation) {
      const double capacity = state_.members.at(id).capacity.load;
      const bool is_near_peak =
          capacity > kNearPeakRatio * peak_load_ && usage.load < config_.overload_ratio * model.get_mean().load;
      overloads.push_back({.thread = id, .cause = *cause, .is_near_peak = is_near_peak});
    } else if (cause) {
      overloads.push_back({id, *cause, has_spare_capacity});
    }
  }
  std::ranges::sort(overloads, std::greater(),
                    [&](const Overload& overload) { return model.get_scaled_load(overload.thread); });
  return overloads;
}

bool OverloadDetector::is_overloaded(const LoadModel& model, MemberId thread) const {
  const double load = model.get_threads().at(thread).load;
  const double fair_load = model.get_fair_load(thread);
  if (state_.members.at(thread).capacity.is_saturated) return load > config_.saturated_overload_ratio * fair_load;
  return load > std::max({config_.min_thread_load, config_.overload_ratio * fair_load,
                          fair_load + (kNoiseFactor * std::sqrt(fair_load))});
}

void OverloadDetector::record_round(const std::set<Overload::Cause>& causes) {
  if (causes.contains(Overload::Cause::kSevere)) {
    recent_round_count_ = 0;
    settled_time_ = state_.uptime + kSettlingTime;
  } else if (causes.contains(Overload::Cause::kPersistent)) {
    recent_round_count_ = std::min(recent_round_count_ + 1, kMaxRecentRoundCount);
  }
}

std::optional<Overload::Cause> OverloadDetector::classify_thread(const LoadModel& model, MemberId id,
                                                                 Duration elapsed) {
  ThreadState& thread = threads_[id];
  if (!is_overloaded(model, id)) {
    thread.overload_duration = {};
    thread.evidence_seconds = std::max(0.0, thread.evidence_seconds - to_seconds(elapsed));
    return std::nullopt;
  }
  const double ratio = model.get_scaled_load(id) / model.get_mean().load;
  thread.overload_duration += elapsed;
  thread.evidence_seconds += to_seconds(elapsed) * std::pow((ratio - 1) / (config_.overload_ratio - 1), 2);
  if (model.get_threads().at(id).load >= kSevereOverloadRatio * model.get_mean().load) return Overload::Cause::kSevere;
  if (state_.members.at(id).capacity.is_saturated) return Overload::Cause::kSaturation;
  if (state_.uptime < settled_time_) return std::nullopt;
  const double required_seconds =
      to_seconds(config_.overload_duration) * std::exp2(recent_round_count_ - kUndelayedRoundCount);
  const int duration_factor =
      state_.members.at(id).utilization == pb::THREAD_UTILIZATION_LOW ? kSpareCapacityDurationFactor : 1;
  if (thread.overload_duration < duration_factor * config_.overload_duration ||
      thread.evidence_seconds < required_seconds)
    return std::nullopt;
  return Overload::Cause::kPersistent;
}

}  // namespace zonestore
