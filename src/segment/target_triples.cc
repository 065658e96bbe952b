#include "segment/target_triples.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "base/log.h"

namespace zonestore {
namespace {

using Group = std::vector<size_t>;  // Indexes of members in different failure domains.

uint64_t hash_target_pair(uint32_t first_id, uint32_t second_id, uint32_t layer_index) {
  const std::array ids{first_id, second_id};
  return XXH3_64bits_withSeed(ids.data(), sizeof(ids), layer_index);
}

bool shares_domain(std::span<const TripleMember> members, std::span<const size_t> group, size_t index) {
  return std::ranges::any_of(group,
                             [&](size_t other) { return members[other].domain_index == members[index].domain_index; });
}

// Adds the unassigned members with the lowest rendezvous hashes, each from another domain, as far as there are any.
void add_partners(std::span<const TripleMember> members, std::vector<size_t>& unassigned, Group& group,
                  uint32_t layer_index) {
  std::vector<std::pair<uint64_t, size_t>> ranks;
  ranks.reserve(unassigned.size());
  for (const size_t index : unassigned)
    ranks.emplace_back(hash_target_pair(members[group[0]].target_id, members[index].target_id, layer_index), index);
  while (group.size() < kReplicaCount) {
    std::optional<std::pair<uint64_t, size_t>> best;
    for (const auto& rank : ranks) {
      if ((!best || rank < *best) && !shares_domain(members, group, rank.second)) best = rank;
    }
    if (!best) return;
    std::erase(unassigned, group.emplace_back(best->second));
  }
}

// Adds a member of one of the complete `groups`, if an unassigned member can replace it there.
bool add_exchanged_partner(std::span<const TripleMember> members, std::vector<size_t>& unassigned, Group& group,
                           std::vector<Group>& groups) {
  for (const size_t index : unassigned) {
    for (Group& other : groups) {
      if (shares_domain(members, other, index)) continue;
      size_t& partner = *std::ranges::find_if(other, [&](size_t own) { return !shares_domain(members, group, own); });
      group.push_back(std::exchange(partner, index));
      std::erase(unassigned, index);
      return true;
    }
  }
  return false;
}

TargetTriple make_triple(std::span<const TripleMember> members, std::span<const size_t> group) {
  TargetTriple triple{};
  std::ranges::transform(group, triple.begin(), [&](size_t index) { return members[index].target_id; });
  std::ranges::sort(triple);
  return triple;
}

// Appends the triples that complete `leftover` with each rotation of the group `host`.
void append_rotations(std::span<const TripleMember> members, const Group& leftover, std::span<const size_t> host,
                      std::vector<TargetTriple>& triples) {
  for (size_t rotation = 0; rotation < host.size(); ++rotation) {
    Group group = leftover;
    for (size_t step = 0; step < host.size() && group.size() < kReplicaCount; ++step) {
      const size_t index = host[(rotation + step) % host.size()];
      if (!shares_domain(members, group, index)) group.push_back(index);
    }
    triples.push_back(make_triple(members, group));
  }
}

}  // namespace

uint32_t get_layer_count(size_t target_count) { return std::clamp<uint32_t>(target_count / 2, 6, 160); }

std::vector<TargetTriple> build_triple_layer(std::span<const TripleMember> members, uint32_t layer_index) {
  std::vector<size_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<size_t> unassigned = order;
  std::ranges::sort(order, {}, [&](size_t index) {
    return hash_target_pair(members[index].target_id, members[index].target_id, layer_index);
  });

  std::vector<Group> groups;
  std::vector<Group> leftovers;
  for (const size_t first_index : order) {
    if (std::erase(unassigned, first_index) == 0) continue;
    Group group{first_index};
    do {
      add_partners(members, unassigned, group, layer_index);
    } while (group.size() < kReplicaCount && add_exchanged_partner(members, unassigned, group, groups));
    (group.size() == kReplicaCount ? groups : leftovers).push_back(std::move(group));
  }
  ZS_CHECK(!groups.empty(), "member_count={} spans fewer than three failure domains", members.size());

  std::vector<TargetTriple> triples(members.size());
  for (const Group& group : groups) {
    for (const size_t index : group) triples[index] = make_triple(members, group);
  }
  for (size_t position = 0; position < leftovers.size(); ++position) {
    append_rotations(members, leftovers[position], groups[position % groups.size()], triples);
    for (const size_t index : leftovers[position]) triples[index] = triples.back();
  }
  return triples;
}

}  // namespace zonestore
