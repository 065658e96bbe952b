#include "cli/local/etcd_members.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/local/process.h"

namespace zonestore {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kQuorumTimeout(30);

// A stamp counts a member's starts. One copy is inside its data directory and one is outside.
fs::path get_data_stamp_path(const LocalNode& member) { return fs::path(member.data_directory) / "start-count"; }
fs::path get_expected_stamp_path(const LocalNode& member) { return member.data_directory + ".start-count"; }
uint64_t read_stamp(const fs::path& path) { return std::strtoull(read_text_file(path).c_str(), nullptr, 10); }

class EtcdMembers {
 public:
  explicit EtcdMembers(ClusterDirectory& directory) : directory_(directory), all_(directory.list_nodes("etcd")) {}

  Result<void> start_members(std::vector<LocalNode*> members) {
    if (std::ranges::none_of(all_,
                             [&](const LocalNode* member) { return fs::exists(get_expected_stamp_path(*member)); })) {
      for (LocalNode* member : all_) ZS_TRY(start_process(*member, "new"));
      return wait_for_quorum();
    }
    if (!has_running_majority()) {
      const auto current =
          std::ranges::partition(members, [&](const LocalNode* member) { return !has_current_data(*member); });
      for (LocalNode* member : current) ZS_TRY(start_process(*member, "existing"));
      members.erase(current.begin(), current.end());
    }
    if (!has_running_majority()) {
      if (members.empty()) return {};
      return make_error(ErrorCode::kUnavailable,
                        "{} has an empty or old data directory, so it must not vote. Start a majority of the other "
                        "members first, or see `zonestore rebuild` if their data is lost too",
                        members.front()->name);
    }
    ZS_TRY(wait_for_quorum());
    for (LocalNode* member : members) ZS_TRY(remove_member(*member));
    for (LocalNode* member : members) ZS_TRY(join_as_learner(*member));
    return {};
  }

 private:
  static std::string get_peer_url(const LocalNode& member) { return "http://" + member.address; }

  bool has_current_data(const LocalNode& member) const {
    return fs::exists(fs::path(member.data_directory) / "member" / "wal") &&
           read_stamp(get_data_stamp_path(member)) >= read_stamp(get_expected_stamp_path(member));
  }

  std::vector<std::string> list_running_urls() const {
    std::vector<std::string> urls;
    for (const LocalNode* member : all_) {
      if (member != learner_ && directory_.is_running(*member)) urls.push_back(member->get_metrics_origin());
    }
    return urls;
  }

  bool has_running_majority() const { return list_running_urls().size() * 2 > all_.size(); }

  Result<std::string> run_etcdctl(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"etcdctl", "--command-timeout=2s", "--write-out=json",
                                         fmt::format("--endpoints={}", fmt::join(list_running_urls(), ","))});
    return run_program(std::move(arguments));
  }

  Result<void> retry_etcdctl(const std::vector<std::string>& arguments) const {
    return retry_while_unavailable(kQuorumTimeout, [&]() -> Result<void> {
      if (!has_running_majority())
        return make_error(ErrorCode::kIoError, "etcd has exited: see {}/logs", directory_.get_path().string());
      ZS_TRY(run_etcdctl(arguments));
      return {};
    });
  }

  Result<void> wait_for_quorum() const { return retry_etcdctl({"--command-timeout=300ms", "get", "health"}); }

  // Returns the ids of etcd's members by peer URL.
  Result<std::map<std::string, std::string>> list_member_ids() const {
    ZS_ASSIGN(const std::string output, run_etcdctl({"member", "list"}));
    const auto reply = nlohmann::json::parse(output.substr(output.rfind("{\"header\"")));
    std::map<std::string, std::string> ids;
    for (const nlohmann::json& entry : reply.at("members"))
      ids[entry.at("peerURLs").at(0)] = fmt::format("{:x}", entry.at("ID").get<uint64_t>());
    return ids;
  }

  Result<void> remove_member(const LocalNode& member) {
    return retry_while_unavailable(kQuorumTimeout, [&]() -> Result<void> {
      ZS_ASSIGN(auto ids, list_member_ids());
      if (ids.contains(get_peer_url(member))) ZS_TRY(run_etcdctl({"member", "remove", ids[get_peer_url(member)]}));
      fs::remove_all(member.data_directory);
      return {};
    });
  }

  Result<void> join_as_learner(LocalNode& member) {
    std::map<std::string, std::string> ids;
    ZS_TRY(retry_while_unavailable(kQuorumTimeout, [&]() -> Result<void> {
      ZS_ASSIGN(ids, list_member_ids());
      if (ids.contains(get_peer_url(member))) return {};
      ZS_TRY(run_etcdctl({"member", "add", member.name, "--learner", "--peer-urls=" + get_peer_url(member)}));
      return make_error(ErrorCode::kUnavailable, "etcd does not list the new member {}", member.name);
    }));
    learner_ = &member;
    ZS_TRY(start_process(member, "existing", &ids));
    ZS_TRY(retry_etcdctl({"member", "promote", ids[get_peer_url(member)]}));
    learner_ = nullptr;
    return {};
  }

  Result<void> start_process(LocalNode& member, const std::string& cluster_state,
                             const std::map<std::string, std::string>* member_ids = nullptr) {
    fs::create_directories(member.data_directory);
    fs::permissions(member.data_directory, fs::perms::owner_all);
    const std::string stamp = std::to_string(read_stamp(get_expected_stamp_path(member)) + 1);
    ZS_TRY(write_private_file(get_data_stamp_path(member), stamp));
    std::vector<std::string> peers;
    for (const LocalNode* peer : all_) {
      if (member_ids == nullptr || member_ids->contains(get_peer_url(*peer)))
        peers.push_back(peer->name + '=' + get_peer_url(*peer));
    }
    const Result<int> pid = start_daemon(
        {"etcd", "--name", member.name, "--data-dir", member.data_directory,
         "--listen-client-urls=" + member.get_metrics_origin(),
         "--advertise-client-urls=" + member.get_metrics_origin(), "--listen-peer-urls=" + get_peer_url(member),
         "--initial-advertise-peer-urls=" + get_peer_url(member),
         fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + cluster_state,
         "--auto-compaction-retention=1m", "--snapshot-count=10000", "--pre-vote", "--logger=zap", "--log-level=warn",
         // Removing a stopped member and adding a learner cannot cost the quorum.
         "--strict-reconfig-check=false"},
        directory_.get_log_path(member));
    if (pid || cluster_state != "new") ZS_TRY(write_private_file(get_expected_stamp_path(member), stamp));
    ZS_ASSIGN(member.pid, pid);
    return directory_.save_description();
  }

  ClusterDirectory& directory_;
  const std::vector<LocalNode*> all_;
  const LocalNode* learner_ = nullptr;
};

}  // namespace

Result<void> start_etcd_members(ClusterDirectory& directory, const std::vector<LocalNode*>& members) {
  return EtcdMembers(directory).start_members(members);
}

void erase_etcd_members(ClusterDirectory& directory) {
  for (const LocalNode* member : directory.list_nodes("etcd")) {
    fs::remove_all(member->data_directory);
    fs::remove(get_expected_stamp_path(*member));
  }
}

}  // namespace zonestore
