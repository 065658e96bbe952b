#include "controller/exclusions.h"

#include <gmock/gmock.h>

#include <array>
#include <bit>

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNodeCount = 6;
constexpr std::array<std::string_view, 8> kDomains{"a", "b", "c", "d", "e", "f", "g", "h"};

// The first ids are those of the gateways. Each target has its own failure domain, and every link works.
LinkGraph make_graph(uint32_t gateway_count, uint32_t target_count) {
  LinkGraph graph;
  for (uint32_t id = 0; id < gateway_count + target_count; ++id) {
    if (id < gateway_count) {
      graph.nodes[id] = {};
    } else {
      graph.nodes[id] = {.is_target = true, .failure_domain = kDomains.at(id - gateway_count)};
    }
    for (uint32_t gateway_id = 0; gateway_id < std::min(id, gateway_count); ++gateway_id)
      graph.links.push_back({gateway_id, id});
  }
  return graph;
}

void fail_links(LinkGraph& graph, uint32_t node_id, const std::set<uint32_t>& peer_ids, double loss = 1) {
  for (GraphLink& link : graph.links) {
    if ((link.first_id == node_id && peer_ids.contains(link.second_id)) ||
        (link.second_id == node_id && peer_ids.contains(link.first_id)))
      link = {link.first_id, link.second_id, loss, /*is_failed=*/true};
  }
}

std::set<uint32_t> list_failed_peers(const LinkGraph& graph, uint32_t node_id, const std::set<uint32_t>& ignored_ids) {
  std::set<uint32_t> peer_ids;
  for (const GraphLink& link : graph.links) {
    if (link.is_failed && (link.first_id == node_id || link.second_id == node_id))
      peer_ids.insert(link.first_id + link.second_id - node_id);
  }
  for (const uint32_t id : ignored_ids) peer_ids.erase(id);
  return peer_ids;
}

// By exhaustive search.
size_t count_minimum_cover(const LinkGraph& graph) {
  int minimum = kNodeCount;
  for (uint32_t mask = 0; mask < (1U << kNodeCount); ++mask) {
    const auto is_covered = [&](const GraphLink& link) {
      return !link.is_failed || (mask & ((1U << link.first_id) | (1U << link.second_id))) != 0;
    };
    if (std::ranges::all_of(graph.links, is_covered)) minimum = std::min(minimum, std::popcount(mask));
  }
  return minimum;
}

void check_exclusions(LinkGraph graph, uint32_t gateway_count) {
  const auto [excluded_ids, faulty_ids] = select_exclusions(graph);
  ASSERT_THAT(excluded_ids, testing::IsSubsetOf(faulty_ids));
  const auto count_included = [&](uint32_t first_id, uint32_t end_id) {
    return end_id - first_id - std::distance(faulty_ids.lower_bound(first_id), faulty_ids.lower_bound(end_id));
  };
  ASSERT_GT(count_included(0, gateway_count), 0);
  for (const auto& [id, node] : graph.nodes) {
    const std::set<uint32_t> peer_ids = list_failed_peers(graph, id, faulty_ids);
    if (faulty_ids.contains(id)) {
      ASSERT_THAT(peer_ids, testing::Not(IsEmpty())) << "id=" << id << " is excluded needlessly";
    } else if (node.is_target) {
      ASSERT_LE(2 * std::ssize(peer_ids), count_included(0, gateway_count)) << "most gateways miss id=" << id;
    } else {
      ASSERT_EQ(peer_ids.lower_bound(gateway_count), peer_ids.begin()) << "id=" << id << " misses a gateway";
      ASSERT_LT(peer_ids.size(), 3) << "id=" << id << " may miss every replica of a chunk";
    }
  }
  if (gateway_count == kNodeCount) {
    ASSERT_LE(excluded_ids.size(), count_minimum_cover(graph) + 1);
  }
  // Each decision is an input of the next one.
  std::set<uint32_t> previous_ids;
  std::set<uint32_t> current_ids = excluded_ids;
  for (int count = 0; count < 3 && current_ids != previous_ids; ++count) {
    for (auto& [id, node] : graph.nodes) node.was_excluded = current_ids.contains(id);
    previous_ids = std::exchange(current_ids, select_exclusions(graph).excluded_ids);
  }
  ASSERT_EQ(current_ids, previous_ids) << "the decision oscillates";
}

TEST(ExclusionsTest, IncludedNodesCanServeInEveryGraphOfSixNodes) {
  for (uint32_t gateway_count = 1; gateway_count <= kNodeCount; ++gateway_count) {
    LinkGraph graph = make_graph(gateway_count, kNodeCount - gateway_count);
    for (uint32_t mask = 0; mask < (1U << graph.links.size()); ++mask) {
      for (uint32_t bits = mask; GraphLink & link : graph.links) {
        link.is_failed = (std::exchange(bits, bits >> 1) & 1) != 0;
        link.loss = link.is_failed ? 1 : 0;
      }
      ASSERT_NO_FATAL_FAILURE(check_exclusions(graph, gateway_count))
          << "gateway_count=" << gateway_count << " mask=" << mask;
    }
  }
}

TEST(ExclusionsTest, OneConnectedGatewayNeedsNoMajority) {
  LinkGraph graph = make_graph(3, 3);
  for (const uint32_t id : {1, 2}) fail_links(graph, id, {0, 3, 4, 5});
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(1, 2));
}

TEST(ExclusionsTest, LossToTargetsOrEtcdDecidesBetweenTwoGateways) {
  LinkGraph graph = make_graph(2, 3);
  fail_links(graph, 0, {1});
  graph.nodes[1].owns_ranges = true;
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(0));
  graph.nodes[0].was_excluded = true;
  graph.nodes[1].lacks_coordinator = true;
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(1));
  graph.nodes[1].lacks_coordinator = false;
  fail_links(graph, 1, {2, 3}, /*loss=*/0.4);
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(1));
}

TEST(ExclusionsTest, OneFailedLinkToATargetExcludesNobody) {
  LinkGraph graph = make_graph(2, 4);
  fail_links(graph, 0, {2});
  EXPECT_THAT(select_exclusions(graph).faulty_ids, IsEmpty());
  std::erase_if(graph.links, [](const GraphLink& link) { return link.first_id == 1; });  // It has no results yet.
  EXPECT_THAT(select_exclusions(graph).faulty_ids, IsEmpty());
}

TEST(ExclusionsTest, FailureDomainIsExcludedAlthoughItOutnumbersTheGateways) {
  LinkGraph graph = make_graph(2, 7);
  for (const uint32_t id : {2, 3, 4, 5}) {
    graph.nodes[id].failure_domain = kDomains[0];
    fail_links(graph, id, {0, 1});
  }
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(2, 3, 4, 5));
}

TEST(ExclusionsTest, LossyTargetStaysIfWritesNeedIt) {
  for (const uint32_t target_count : {3, 4}) {
    LinkGraph graph = make_graph(2, target_count);
    fail_links(graph, 2, {0, 1}, /*loss=*/0.5);
    EXPECT_THAT(select_exclusions(graph).faulty_ids, ElementsAre(2));
    EXPECT_EQ(select_exclusions(graph).excluded_ids.contains(2), target_count > 3);
  }
}

TEST(ExclusionsTest, LossOnEveryLinkExcludesOnlyANodeThatIsFarWorse) {
  LinkGraph graph = make_graph(3, 4);
  for (GraphLink& link : graph.links) link = {link.first_id, link.second_id, /*loss=*/0.25, /*is_failed=*/true};
  fail_links(graph, 0, {1, 3}, /*loss=*/0.625);
  EXPECT_THAT(select_exclusions(graph).faulty_ids, IsEmpty());
  fail_links(graph, 0, {1, 2, 3, 4, 5, 6});
  EXPECT_THAT(select_exclusions(graph).faulty_ids, ElementsAre(0));
}

TEST(ExclusionsTest, StallOfOneLinkExcludesNobodyIfEveryLinkHadLoss) {
  LinkGraph graph = make_graph(3, 3);
  fail_links(graph, 0, {1});
  EXPECT_EQ(select_exclusions(graph).excluded_ids.size(), 1);
  for (GraphLink& link : graph.links) link.had_loss = true;
  EXPECT_THAT(select_exclusions(graph).faulty_ids, IsEmpty());
}

// Both graphs were recorded on real TCP with loss on all links. The best gateway and target show hardly any.
TEST(ExclusionsTest, LossThatTheSuspectDoesNotExplainExcludesNobody) {
  LinkGraph graph = make_graph(3, 5);
  const auto set_lossy_links = [&](const std::vector<GraphLink>& lossy_links) {
    graph = make_graph(3, 5);
    for (GraphLink& link : graph.links) {
      for (const GraphLink& lossy : lossy_links) {
        if (lossy.first_id == link.first_id && lossy.second_id == link.second_id) link = lossy;
      }
      link.had_loss = link.loss > 0;
    }
  };
  set_lossy_links({{0, 4, 0.86, true},
                   {0, 1, 0.75},
                   {0, 6, 0.33},
                   {0, 2, 1},
                   {1, 3, 0.5},
                   {2, 3, 0.25},
                   {1, 4, 0.25},
                   {2, 6, 0.86, true}});
  EXPECT_THAT(select_exclusions(graph).faulty_ids, IsEmpty());
  set_lossy_links({{0, 3, 0.43}, {0, 4, 0.17}, {0, 6, 1, true}, {2, 3, 0.17}, {1, 4, 0.17}});
  EXPECT_THAT(select_exclusions(graph).faulty_ids, IsEmpty());

  set_lossy_links({{0, 3, 0.43}, {0, 4, 0.17}, {0, 6, 1, true}});
  EXPECT_THAT(select_exclusions(graph).faulty_ids, ElementsAre(0));
  set_lossy_links({{0, 1, 1, true}, {0, 6, 0.17}, {2, 3, 0.17}, {1, 4, 0.17}});
  EXPECT_EQ(select_exclusions(graph).faulty_ids.size(), 1);
}

TEST(ExclusionsTest, HeldGatewayReturnsIfTheOtherOneIsFaulty) {
  LinkGraph graph = make_graph(2, 3);
  graph.nodes[0] = {.was_excluded = true, .is_held = true};
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(0));
  fail_links(graph, 1, {2, 3, 4});
  EXPECT_THAT(select_exclusions(graph).excluded_ids, ElementsAre(1));
}

}  // namespace
}  // namespace zonestore
