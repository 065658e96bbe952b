#include "cli/local/etcd_members.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/local/process.h"

namespace zonestore {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kQuorumTimeout(30);
// Longer than an election.
constexpr std::chrono::seconds kQuorumProbeTimeout(5);

// A generation counts a member's starts and stops. One copy is inside its data directory and one is outside.
fs::path get_data_generation_path(const LocalNode& member) { return fs::path(member.data_directory) / "generation"; }
fs::path get_expected_generation_path(const LocalNode& member) { return member.data_directory + ".generation"; }
uint64_t read_generation(const fs::path& path) { return std::strtoull(read_text_file(path).c_str(), nullptr, 10); }

Result<void> write_next_generation(const LocalNode& member) {
  const std::string generation = std::to_string(read_generation(get_expected_generation_path(member)) + 1);
  ZS_TRY(write_private_file(get_data_generation_path(member), generation));
  return write_private_file(get_expected_generation_path(member), generation);
}

bool has_current_data(const LocalNode& member) {
  return fs::exists(fs::path(member.data_directory) / "member" / "wal") &&
         read_generation(get_data_generation_path(member)) >= read_generation(get_expected_generation_path(member));
}

struct MemberRecord {
  std::string id;
  bool is_learner = false;
};
using MemberList = std::map<std::string, MemberRecord>;  // By peer URL.

class EtcdMembers {
 public:
  explicit EtcdMembers(ClusterDirectory& directory) : directory_(directory), all_(directory.list_nodes("etcd")) {}

  Result<void> start_members(std::vector<LocalNode*> members) {
    if (std::ranges::none_of(
            all_, [&](const LocalNode* member) { return fs::exists(get_expected_generation_path(*member)); })) {
      for (LocalNode* member : all_) ZS_TRY(start_process(*member, "new"));
      return wait_for_quorum();
    }
    if (!has_running_majority() || !wait_for_quorum(kQuorumProbeTimeout)) {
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
    ZS_TRY(promote_running_learners());
    for (LocalNode* member : members) ZS_TRY(remove_member(*member));
    for (LocalNode* member : members) ZS_TRY(join_as_learner(*member));
    return {};
  }

 private:
  bool uses_tls() const { return directory_.get_shape().cluster_tls; }
  std::string get_peer_url(const LocalNode& member) const {
    return (uses_tls() ? "https://" : "http://") + member.address;
  }

  std::vector<std::string> list_running_urls() const {
    std::vector<std::string> urls;
    for (const LocalNode* member : all_) {
      if (member != learner_ && directory_.is_running(*member)) urls.push_back(member->client_url);
    }
    return urls;
  }

  bool has_running_majority() const { return list_running_urls().size() * 2 > all_.size(); }

  Result<std::string> run_etcdctl(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"etcdctl", "--command-timeout=2s", "--write-out=json",
                                         fmt::format("--endpoints={}", fmt::join(list_running_urls(), ","))});
    if (const Settings& settings = directory_.get_settings(); uses_tls()) {
      arguments.insert(arguments.end(),
                       {"--cacert=" + settings.cluster_ca_file, "--cert=" + settings.cluster_certificate_file,
                        "--key=" + settings.cluster_private_key_file});
    }
    return run_program(std::move(arguments));
  }

  Result<void> wait_for_quorum(std::chrono::seconds timeout = kQuorumTimeout) const {
    return retry_while_unavailable(timeout, [&]() -> Result<void> {
      if (!has_running_majority())
        return make_error(ErrorCode::kIoError, "etcd has exited: see {}/logs", directory_.get_path().string());
      ZS_TRY(run_etcdctl({"--command-timeout=300ms", "get", "health"}));
      return {};
    });
  }

  Result<MemberList> list_members() const {
    ZS_ASSIGN(const std::string output, run_etcdctl({"member", "list"}));
    const auto reply = nlohmann::json::parse(output.substr(output.rfind("{\"header\"")));
    MemberList members;
    for (const nlohmann::json& entry : reply.at("members")) {
      members[entry.at("peerURLs").at(0)] = {fmt::format("{:x}", entry.at("ID").get<uint64_t>()),
                                             entry.value("isLearner", false)};
    }
    return members;
  }

  // Completes the work of an interrupted command. etcd admits only one learner at a time.
  Result<void> promote_running_learners() const {
    return retry_while_unavailable(kQuorumTimeout, [&]() -> Result<void> {
      ZS_ASSIGN(MemberList members, list_members());
      for (const LocalNode* member : all_) {
        const MemberRecord& record = members[get_peer_url(*member)];
        if (record.is_learner && directory_.is_running(*member)) ZS_TRY(run_etcdctl({"member", "promote", record.id}));
      }
      return {};
    });
  }

  Result<void> remove_member(const LocalNode& member) const {
    return retry_while_unavailable(kQuorumTimeout, [&]() -> Result<void> {
      ZS_ASSIGN(MemberList members, list_members());
      const std::string id = members[get_peer_url(member)].id;
      if (!id.empty()) ZS_TRY(run_etcdctl({"member", "remove", id}));
      fs::remove_all(member.data_directory);
      return {};
    });
  }

  // Each attempt performs the next missing step. A learner exits if the peer that it asks has not yet heard of it.
  Result<void> join_as_learner(LocalNode& member) {
    learner_ = &member;
    member.pid = 0;
    Result<void> result = retry_while_unavailable(kQuorumTimeout, [&]() -> Result<void> {
      ZS_ASSIGN(const MemberList members, list_members());
      const auto record = members.find(get_peer_url(member));
      const bool is_running = directory_.is_running(member) || is_process_exiting(member.pid);
      if (record == members.end()) {
        ZS_TRY(run_etcdctl({"member", "add", member.name, "--learner", "--peer-urls=" + get_peer_url(member)}));
      } else if (is_running) {
        if (record->second.is_learner) ZS_TRY(run_etcdctl({"member", "promote", record->second.id}));
        return {};
      } else if (record->second.is_learner) {
        ZS_TRY(start_process(member, "existing", &members));
      }
      return make_error(ErrorCode::kUnavailable, "{} has not joined etcd: see {}", member.name,
                        directory_.get_log_path(member).string());
    });
    learner_ = nullptr;
    return result;
  }

  std::vector<std::string> make_command(const LocalNode& member, const std::string& cluster_state,
                                        const MemberList* members) const {
    std::vector<std::string> peers;
    for (const LocalNode* peer : all_) {
      if (members == nullptr || members->contains(get_peer_url(*peer))) {
        peers.push_back(peer->name + '=' + get_peer_url(*peer));
      }
    }
    std::vector<std::string> command = {
        "etcd", "--name", member.name, "--data-dir", member.data_directory, "--listen-client-urls=" + member.client_url,
        "--advertise-client-urls=" + member.client_url, "--listen-metrics-urls=" + member.get_metrics_origin(),
        "--listen-peer-urls=" + get_peer_url(member), "--initial-advertise-peer-urls=" + get_peer_url(member),
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + cluster_state,
        "--auto-compaction-retention=1m", "--snapshot-count=10000", "--pre-vote", "--logger=zap", "--log-level=warn",
        // Removing a stopped member and adding a learner cannot cost the quorum.
        "--strict-reconfig-check=false"};
    if (!uses_tls()) return command;
    const Settings& settings = directory_.get_settings();
    for (const std::string prefix : {"--", "--peer-"}) {
      command.insert(command.end(),
                     {prefix + "cert-file=" + settings.cluster_certificate_file,
                      prefix + "key-file=" + settings.cluster_private_key_file,
                      prefix + "trusted-ca-file=" + settings.cluster_ca_file, prefix + "client-cert-auth"});
    }
    return command;
  }

  Result<void> start_process(LocalNode& member, const std::string& cluster_state, const MemberList* members = nullptr) {
    fs::create_directories(member.data_directory);
    fs::permissions(member.data_directory, fs::perms::owner_all);
    ZS_TRY(write_next_generation(member));
    const Result<int> pid = start_daemon(make_command(member, cluster_state, members), directory_.get_log_path(member));
    if (!pid && cluster_state == "new") fs::remove(get_expected_generation_path(member));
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

Result<void> advance_etcd_generation(const LocalNode& member) {
  return has_current_data(member) ? write_next_generation(member) : Result<void>();
}

void erase_etcd_members(ClusterDirectory& directory) {
  for (const LocalNode* member : directory.list_nodes("etcd")) {
    fs::remove_all(member->data_directory);
    fs::remove(get_expected_generation_path(*member));
  }
}

}  // namespace zonestore
