#include "target/replica_index.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <boost/icl/interval_map.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <map>
#include <queue>
#include <set>

#include "base/log.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

struct ReplicaKey {
  auto operator<=>(const ReplicaKey&) const = default;

  uint64_t replica_id = 0;
  uint64_t drive_id = 0;
};

using ReplicaKeys = absl::btree_set<ReplicaKey>;

// The replicas that have one key interval.
struct IntervalGroup {
  pb::KeyInterval interval;
  ReplicaKeys replicas;
  // Both omit repair copies.
  absl::btree_multiset<uint64_t> root_sequences;
  uint32_t this_boot_count = 0;
};

using BoundedInterval = boost::icl::right_open_interval<std::string>;

BoundedInterval make_bounded_interval(const pb::KeyInterval& interval) {
  // The prefix orders every key below the representation of an unbounded end.
  return {'0' + interval.start(), interval.end().empty() ? "1" : '0' + interval.end()};
}

}  // namespace

struct ReplicaIndex::State {
  using GroupSet = std::set<const IntervalGroup*>;

  std::map<std::pair<std::string, std::string>, IntervalGroup> groups;  // By start and end.
  boost::icl::interval_map<std::string, GroupSet, boost::icl::partial_absorber, std::less, boost::icl::inplace_plus,
                           boost::icl::inter_section, BoundedInterval>
      groups_by_key;
  absl::btree_map<std::pair<uint64_t, ReplicaKey>, IntervalGroup*> groups_by_segment;
};

ReplicaIndex::ReplicaIndex() : state_(std::make_unique<State>()) {}

ReplicaIndex::~ReplicaIndex() = default;

void ReplicaIndex::insert_replica(uint64_t drive_id, const pb::ReplicaHeader& header, bool is_of_this_boot) {
  const ReplicaKey key{header.replica_id(), drive_id};
  IntervalGroup& group = state_->groups[{header.interval().start(), header.interval().end()}];
  if (group.replicas.empty()) {
    group.interval = header.interval();
    state_->groups_by_key.add({make_bounded_interval(group.interval), {&group}});
  }
  ZS_CHECK(group.replicas.insert(key).second, "replica_id={:016x} is already indexed", key.replica_id);
  state_->groups_by_segment[{header.segment_id(), key}] = &group;
  if (header.is_repair_copy()) return;
  group.root_sequences.insert(header.root_sequence());
  if (is_of_this_boot) ++group.this_boot_count;
}

void ReplicaIndex::erase_replica(uint64_t drive_id, const pb::ReplicaHeader& header, bool is_of_this_boot) {
  const ReplicaKey key{header.replica_id(), drive_id};
  const std::pair bounds(header.interval().start(), header.interval().end());
  IntervalGroup& group = state_->groups[bounds];
  ZS_CHECK(group.replicas.erase(key) == 1, "replica_id={:016x} is not indexed", key.replica_id);
  state_->groups_by_segment.erase(std::pair(header.segment_id(), key));
  if (!header.is_repair_copy()) {
    group.root_sequences.erase(group.root_sequences.find(header.root_sequence()));
    if (is_of_this_boot) --group.this_boot_count;
  }
  if (!group.replicas.empty()) return;
  state_->groups_by_key.subtract({make_bounded_interval(group.interval), {&group}});
  state_->groups.erase(bounds);
}

void ReplicaIndex::change_root_sequence(uint64_t drive_id, const pb::ReplicaHeader& header, uint64_t root_sequence) {
  const ReplicaKey key{header.replica_id(), drive_id};
  auto& root_sequences = state_->groups_by_segment.at(std::pair(header.segment_id(), key))->root_sequences;
  root_sequences.erase(root_sequences.find(header.root_sequence()));
  root_sequences.insert(root_sequence);
}

void ReplicaIndex::visit_replicas(const pb::ReportZonesRequest& request, const Visitor& visit_replica) const {
  const ReplicaKey first_key{.replica_id = request.first_replica_id()};
  if (request.has_segment_id()) {
    for (auto entry = state_->groups_by_segment.lower_bound(std::pair(request.segment_id(), first_key));
         entry != state_->groups_by_segment.end() && entry->first.first == request.segment_id(); ++entry) {
      if (!contains_key(request.interval(), entry->second->interval.start())) continue;
      if (!visit_replica(entry->first.second.drive_id, entry->first.second.replica_id)) return;
    }
    return;
  }
  using Cursor = std::pair<ReplicaKeys::const_iterator, ReplicaKeys::const_iterator>;
  const auto is_later = [](const Cursor& left, const Cursor& right) { return *left.first > *right.first; };
  std::priority_queue<Cursor, std::vector<Cursor>, decltype(is_later)> cursors;
  for (auto entry = state_->groups.lower_bound({request.interval().start(), ""});
       entry != state_->groups.end() && is_before_end(entry->first.first, request.interval().end()); ++entry) {
    const ReplicaKeys& keys = entry->second.replicas;
    if (const auto first = keys.lower_bound(first_key); first != keys.end()) cursors.emplace(first, keys.end());
  }
  while (!cursors.empty()) {
    auto [next, end] = cursors.top();
    cursors.pop();
    if (!visit_replica(next->drive_id, next->replica_id)) return;
    if (++next != end) cursors.emplace(next, end);
  }
}

pb::GetRootSequenceResponse ReplicaIndex::get_root_sequence(const pb::KeyInterval& interval) const {
  pb::GetRootSequenceResponse response;
  const BoundedInterval bounds = make_bounded_interval(interval);
  if (boost::icl::is_empty(bounds)) return response;
  for (auto [entry, end] = state_->groups_by_key.equal_range(bounds); entry != end; ++entry) {
    for (const IntervalGroup* group : entry->second) {
      if (group->root_sequences.empty()) continue;
      response.set_root_sequence(std::max(response.root_sequence(), *group->root_sequences.rbegin()));
      if (group->this_boot_count > 0) response.set_has_replica_of_this_boot(true);
    }
  }
  return response;
}

}  // namespace zonestore
