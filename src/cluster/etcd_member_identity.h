#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

namespace zonestore {

inline constexpr const char* kEtcdStatusPath = "/v3/maintenance/status";

// Returns the id of the etcd cluster that sent `response_body`, or an empty string.
inline std::string parse_etcd_cluster_id(const std::string& response_body) {
  const auto fields = nlohmann::json::parse(response_body, nullptr, /*allow_exceptions=*/false);
  const nlohmann::json::json_pointer path("/header/cluster_id");
  return fields.contains(path) && fields[path].is_string() ? fields[path].get<std::string>() : "";
}

// Returns the name and the client URLs of etcd's only member, or an empty string if it has several. A second voter
// counts once it has started: until then etcd has no majority, so only some nodes would learn of it.
inline std::string describe_single_etcd_member(const std::string& member_list_body) {
  using Json = nlohmann::json;
  const Json response = Json::parse(member_list_body, nullptr, /*allow_exceptions=*/false);
  if (!response.contains("members")) return "";
  std::string description;
  for (const Json& member : response["members"]) {
    if (!member.contains("name") && !member.contains("isLearner")) continue;  // etcd omits empty and false fields.
    if (!description.empty()) return "";
    description = member.value("name", Json()).dump() + member.value("clientURLs", Json()).dump();
  }
  return description;
}

// `cluster_ids` has one entry for each endpoint, which is empty if the member has not answered. Returns whether the
// member at `member_index` has answered, and is not in the same etcd cluster as most of those that have.
inline bool is_separate_etcd_member(std::span<const std::string> cluster_ids, size_t member_index) {
  const std::string& cluster_id = cluster_ids[member_index];
  const auto answer_count = std::ssize(cluster_ids) - std::ranges::count(cluster_ids, "");
  return !cluster_id.empty() && 2 * std::ranges::count(cluster_ids, cluster_id) <= answer_count;
}

}  // namespace zonestore
