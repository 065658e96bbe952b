#include "controller/control_plane/etcd_member.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <vector>

#include "cluster/etcd_member_identity.h"
#include "controller/status_problem.h"

namespace zonestore {
namespace {

using Json = nlohmann::json;
using Problem = pb::ClusterStatus::Problem;

constexpr double kMaxQuotaShare = 0.8;

// etcd omits fields with default values.
Json get_field(const Json& response, const char* path) {
  const Json::json_pointer pointer(path);
  return response.contains(pointer) ? response[pointer] : Json();
}

std::string get_string(const Json& response, const char* path) {
  const Json field = get_field(response, path);
  return field.is_string() ? field.get<std::string>() : "";
}

// Earlier versions can lose an acknowledged write or diverge in a crash, or refuse every read above the quota.
bool is_outdated(const std::string& version) {
  using Numbers = std::array<int, 3>;
  const std::vector<std::string> parts = absl::StrSplit(version, absl::ByAnyChar(".-+"));
  Numbers numbers{};
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (index >= parts.size() || !absl::SimpleAtoi(parts[index], &numbers[index])) return false;
  }
  return numbers < Numbers{3, 4, 21} || (numbers >= Numbers{3, 5, 0} && numbers < Numbers{3, 5, 7});
}

bool is_separate(std::span<const EtcdMember> members, size_t member_index) {
  std::vector<std::string> cluster_ids;
  for (const EtcdMember& member : members) cluster_ids.push_back(member.error ? "" : member.status.cluster_id);
  return is_separate_etcd_member(cluster_ids, member_index);
}

bool is_voting(const EtcdMember& member) {
  return !member.error && !member.status.leader_id.empty() && !member.status.is_learner;
}

}  // namespace

EtcdStatus parse_etcd_status(const std::string& response_body) {
  const Json response = Json::parse(response_body, nullptr, /*allow_exceptions=*/false);
  uint64_t commit_index = 0;
  if (!absl::SimpleAtoi(get_string(response, "/raftIndex"), &commit_index)) commit_index = 0;
  return {.cluster_id = parse_etcd_cluster_id(response_body),
          .member_id = get_string(response, "/header/member_id"),
          .leader_id = get_string(response, "/leader"),
          .raft_term = get_string(response, "/raftTerm"),
          .revision = get_string(response, "/header/revision"),
          .version = get_string(response, "/version"),
          .commit_index = commit_index,
          .is_learner = get_field(response, "/isLearner") == Json(true),
          .is_full = response_body.contains("NOSPACE")};
}

std::optional<EtcdLeaderTransfer> plan_etcd_leader_transfer(std::span<const EtcdMember> members) {
  for (size_t leader_index = 0; leader_index < members.size(); ++leader_index) {
    // A lossy leader may not have answered lately, so the followers say who leads.
    const EtcdStatus& leader = members[leader_index].status;
    std::vector<size_t> follower_indexes;
    for (size_t offset = 1; offset < members.size(); ++offset) {
      const size_t index = (leader_index + offset) % members.size();
      const EtcdStatus& status = members[index].status;
      if (is_voting(members[index]) && status.leader_id == leader.member_id && status.member_id != leader.member_id)
        follower_indexes.push_back(index);
    }
    const auto is_slow = [&](size_t index) { return members[index].is_slow(); };
    if (follower_indexes.empty() || !std::ranges::all_of(follower_indexes, is_slow)) continue;
    const auto get_commit_index = [&](size_t index) { return members[index].status.commit_index; };
    return EtcdLeaderTransfer{leader_index, std::ranges::max(follower_indexes, {}, get_commit_index)};
  }
  return std::nullopt;
}

std::optional<Problem> diagnose_etcd_member(std::span<const EtcdMember> members, size_t member_index) {
  const EtcdMember& member = members[member_index];
  const auto describe = [&](const std::string& finding) {
    return fmt::format("etcd member {} {}", member.url, finding);
  };
  if (member.error || member.status.leader_id.empty()) {
    return make_problem("etcd_member_down", describe("is down: " + member.error.value_or("it has no leader")),
                        "Start it or repair its network. If it was replaced, update etcd_endpoints.");
  }
  if (is_separate(members, member_index)) {
    return make_problem(
        "etcd_member_down", describe("is not in the same etcd cluster as most of the others"),
        "If it was reinstalled, stop it, erase its data directory, and start it with the "
        "ETCD_INITIAL_CLUSTER lines that `etcdctl member add` prints. Otherwise correct etcd_endpoints.");
  }
  if (member.status.is_learner) {
    return make_problem("etcd_member_down", describe("is a learner, which does not vote"),
                        "Run `etcdctl member promote` with its id.");
  }
  if (member.status.is_full) return make_etcd_full_problem(describe("is full and refuses writes"));
  if (member.quota_share > kMaxQuotaShare)
    return make_etcd_full_problem(describe(fmt::format("uses {:.0f}% of its quota", 100 * member.quota_share)));
  if (member.is_slow() &&
      std::ranges::any_of(members, [](const EtcdMember& other) { return is_voting(other) && !other.is_slow(); })) {
    return make_problem("etcd_member_slow", describe("answers reads far more slowly than another member"),
                        "Check its disk, its CPU and its links to the other members.");
  }
  if (!is_outdated(member.status.version)) return std::nullopt;
  return make_problem(
      kEtcdOutdatedCode,
      describe(fmt::format("has version {}, which has defects in a crash or above its quota", member.status.version)),
      "Upgrade it to 3.4.21 or a later 3.4, or to 3.5.7 or later.");
}

Problem make_etcd_full_problem(std::string description) {
  return make_problem("etcd_full", std::move(description),
                      "While all members run, run `etcdctl defrag --cluster`, then `etcdctl alarm disarm`. If it "
                      "recurs, remove other programs' keys, or raise --quota-backend-bytes.");
}

}  // namespace zonestore
