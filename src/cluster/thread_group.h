#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/cluster_map.h"

namespace zonestore {

// What the Memberships of one gateway process share: one registration, one map, and the turns of periodic work.
// Thread-safe. No method holds the lock for longer than a copy, so a stuck thread blocks no other.
class ThreadGroup {
 public:
  // The state of the thread that tests the links while no controller decides. See Readiness.
  struct LinkCheck {
    uint32_t thread_index = 0;
    TimePoint expiry_time = TimePoint::min();
    bool is_isolated = false;
    bool misses_owners = false;
  };

  // Work that one thread does for all.
  enum class Turn : uint8_t { kControllerLoad, kMapFetch };

  explicit ThreadGroup(size_t thread_count) : addresses_(thread_count), is_late_(thread_count) {}

  void add_thread(uint32_t thread_index, std::string address);
  // By thread index. Empty until every thread has been added.
  std::vector<std::string> get_addresses() const;

  void set_registration(Result<pb::RegisterNodeResponse> registration);
  std::optional<Result<pb::RegisterNodeResponse>> get_registration() const;

  ClusterMap get_map() const;
  void apply_delta(const pb::MapDelta& delta);

  // In a round, one thread collects the heartbeats of the others and sends them together. A round starts only if
  // `known_round` is the latest, so of several threads whose heartbeats are due, one succeeds.
  bool try_start_round(uint64_t known_round, TimePoint now);
  uint64_t get_round() const;
  TimePoint get_round_time() const;
  // A thread that has not answered in time is left out of the rounds until it has sent a heartbeat by itself.
  void set_late(uint32_t thread_index, bool is_late);
  bool is_late(uint32_t thread_index) const;

  // Stores `check`, unless that of another thread has not expired. Returns the stored one.
  LinkCheck share_link_check(const LinkCheck& check, TimePoint now);

  void set_controller_addresses(std::vector<std::string> addresses);
  std::vector<std::string> get_controller_addresses() const;

  // Succeeds for one thread, and then for none until `end_time` or end_turn().
  bool try_start_turn(Turn turn, TimePoint now, TimePoint end_time);
  void end_turn(Turn turn);

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> addresses_;
  std::vector<bool> is_late_;
  std::optional<Result<pb::RegisterNodeResponse>> registration_;
  ClusterMap map_;
  uint64_t round_ = 0;
  TimePoint round_time_;
  LinkCheck link_check_;
  std::vector<std::string> controller_addresses_;
  std::map<Turn, TimePoint> turn_end_times_;
};

}  // namespace zonestore
