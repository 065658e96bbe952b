#include "segment/target_triples.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/log.h"

namespace zonestore {
namespace {

uint64_t hash_target_pair(uint32_t first_id, uint32_t second_id, uint32_t layer_index) {
  const std::array ids{first_id, second_id};
  return XXH3_64bits_withSeed(ids.data(), sizeof(ids), layer_index);
}

bool shares_domain(std::span<const TripleMember> members, std::span<const size_t> group, size_t index) {
  return std::ranges::any_of(group,
                             [&](size_t other) { return members[other].domain_index == members[index].domain_index; });
}

// Returns the index of the member outside the domains of `group` with the lowest rendezvous hash, unassigned if
// possible.
size_t find_partner(std::span<const TripleMember> members, const std::vector<bool>& is_assigned,
                    std::span<const size_t> group, uint32_t layer_index) {
  size_t best_index = members.size();
  std::pair<bool, uint64_t> best_rank{true, UINT64_MAX};
  for (size_t index = 0; index < members.size(); ++index) {
    if (is_assigned[index] && !best_rank.first) continue;
    if (shares_domain(members, group, index)) continue;
    const std::pair<bool, uint64_t> rank{
        is_assigned[index], hash_target_pair(members[group[0]].target_id, members[index].target_id, layer_index)};
    if (rank <= best_rank) {
      best_rank = rank;
      best_index = index;
    }
  }
  ZS_CHECK(best_index < members.size(), "member_count={} spans fewer than three failure domains", members.size());
  return best_index;
}

TargetTriple make_triple(std::span<const TripleMember> members, std::span<const size_t> group) {
  TargetTriple triple{};
  std::ranges::transform(group, triple.begin(), [&](size_t index) { return members[index].target_id; });
  std::ranges::sort(triple);
  return triple;
}

// Appends the triples that complete `leftover` with each rotation of the group `host`.
void append_rotations(std::span<const TripleMember> members, const std::vector<size_t>& leftover,
                      std::span<const size_t> host, std::vector<TargetTriple>& triples) {
  for (size_t rotation = 0; rotation < host.size(); ++rotation) {
    std::vector<size_t> group = leftover;
    for (size_t step = 0; step < host.size() && group.size() < kReplicaCount; ++step) {
      const size_t index = host[(rotation + step) % host.size()];
      if (!shares_domain(members, group, index)) group.push_back(index);
    }
    triples.push_back(make_triple(members, group));
  }
}

}  // namespace

uint32_t get_layer_count(size_t target_count) { return std::clamp<uint32_t>(target_count / 8, 6, 32); }

std::vector<TargetTriple> build_triple_layer(std::span<const TripleMember> members, uint32_t layer_index) {
  std::vector<size_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) {
    return hash_target_pair(members[index].target_id, members[index].target_id, layer_index);
  });

  std::vector<TargetTriple> triples(members.size());
  std::vector<bool> is_assigned(members.size());
  std::vector<std::vector<size_t>> groups(members.size());
  for (const size_t first_index : order) {
    if (is_assigned[first_index]) continue;
    std::vector<size_t> group{first_index};
    while (group.size() < kReplicaCount) group.push_back(find_partner(members, is_assigned, group, layer_index));
    std::vector<size_t> leftover;
    for (const size_t index : group) {
      if (is_assigned[index]) continue;
      is_assigned[index] = true;
      groups[index] = group;
      triples[index] = make_triple(members, group);
      leftover.push_back(index);
    }
    if (leftover.size() < kReplicaCount) append_rotations(members, leftover, groups[group.back()], triples);
  }
  return triples;
}

}  // namespace zonestore
