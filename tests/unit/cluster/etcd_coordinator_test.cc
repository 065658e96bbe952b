#include "cluster/etcd_coordinator.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "rpc/rpc.h"
#include "rpc/tcp_transport.h"
#include "support/loopback_test.h"
#include "support/test_certificate.h"

namespace zonestore {
namespace {

// Runs real etcd members on loopback.
class EtcdCoordinatorTest : public LoopbackTest {
 protected:
  void TearDown() override {
    for (const pid_t pid : pids_) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
    std::filesystem::remove_all(directory_);
  }

  // etcd cannot bind a port that reserve_address() holds, so this releases it.
  std::string allocate_address() {
    return require_value(Listener::listen(loop, "127.0.0.1:0", /*reuse_port=*/false, {}))->get_address();
  }

  void start_process(std::vector<std::string> arguments) {
    std::vector<char*> argv(arguments.size() + 1);
    std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });
    const pid_t pid = fork();
    ASSERT_GE(pid, 0);
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execvp(argv[0], argv.data());
      _exit(EXIT_FAILURE);
    }
    pids_.push_back(pid);
  }

  void start_etcd(size_t member_count, const std::vector<std::string>& extra_flags = {}) {
    std::vector<std::string> peer_urls;
    std::string initial_cluster;
    for (size_t index = 0; index < member_count; ++index) {
      options_.endpoints.push_back((options_.tls ? "https://" : "http://") + allocate_address());
      peer_urls.push_back("http://" + allocate_address());
      initial_cluster += fmt::format("{}{}={}", index == 0 ? "" : ",", index, peer_urls.back());
    }
    for (size_t index = 0; index < member_count; ++index) {
      std::vector<std::string> arguments = {"etcd",
                                            "--logger=zap",
                                            "--log-outputs=/dev/null",
                                            fmt::format("--name={}", index),
                                            fmt::format("--data-dir={}/{}", directory_, index),
                                            "--listen-client-urls=" + options_.endpoints[index],
                                            "--advertise-client-urls=" + options_.endpoints[index],
                                            "--listen-peer-urls=" + peer_urls[index],
                                            "--initial-advertise-peer-urls=" + peer_urls[index],
                                            "--initial-cluster=" + initial_cluster};
      arguments.insert(arguments.end(), extra_flags.begin(), extra_flags.end());
      start_process(std::move(arguments));
    }
    etcd_ = require_value(EtcdCoordinator::create(loop, options_));
    wait_for_quorum();
  }

  void wait_for_quorum() {
    wait_until([&] { return loop.run_task(etcd_->read_key("/key")).has_value(); });
  }

  std::string directory_ = fmt::format("{}zonestore-etcd-{}", testing::TempDir(), loop.generate_random());
  std::vector<pid_t> pids_;
  EtcdClientOptions options_;
  std::unique_ptr<EtcdCoordinator> etcd_;
};

TEST_F(EtcdCoordinatorTest, ReadsPresentAndAbsentKeysInTheGivenOrder) {
  start_etcd(1);
  const int64_t revision = await_value(etcd_->commit_transaction({.writes = {{"/a", "first"}, {"/c", "third"}}}));
  const auto entries = await_value(etcd_->read_keys({"/c", "/b", "/a"}));
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(std::tuple(entries[0].value, entries[0].revision), std::tuple("third", revision));
  EXPECT_EQ(std::tuple(entries[1].key, entries[1].revision), std::tuple("/b", 0));
  EXPECT_EQ(entries[2].value, "first");
}

TEST_F(EtcdCoordinatorTest, ReadsManyPagesAsOneSnapshot) {
  constexpr int kKeyCount = 1000;
  start_etcd(1);
  const auto make_key = [](int index) { return fmt::format("/a/{:04}", index); };
  for (int first = 0; first < kKeyCount; first += 100) {
    CoordinatorTransaction transaction;
    for (int index = first; index < first + 100; ++index) transaction.writes.push_back({make_key(index), "value"});
    await_value(etcd_->commit_transaction(transaction));
  }
  int write_count = 0;
  TaskScope writer;
  writer.spawn([&]() -> Task<> {
    while (co_await etcd_->commit_transaction({.writes = {{make_key(0), "new"}, {make_key(kKeyCount - 1), "new"}}}))
      ++write_count;
  });
  wait_until([&] { return write_count > 0; });
  const int initial_write_count = write_count;
  const auto entries = await_value(etcd_->read_prefix("/a/"));
  EXPECT_GT(write_count, initial_write_count);
  ASSERT_EQ(entries.size(), kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) EXPECT_EQ(entries[index].key, make_key(index));
  EXPECT_EQ(entries.front().revision, entries.back().revision);
}

class EtcdBucketCacheTest : public EtcdCoordinatorTest {
 protected:
  static constexpr int kBucketCount = 2500;

  void SetUp() override {
    start_etcd(1);
    write_buckets(0, kBucketCount, "first");
    expect_current_buckets();
  }

  // No value deletes them.
  void write_buckets(int first_index, int count, const std::optional<std::string>& value,
                     const char* revision_key = kCatalogRevisionKey) {
    for (int index = first_index; index < first_index + count;) {
      CoordinatorTransaction transaction{.writes = {{revision_key, "1"}}};
      for (; index < first_index + count && transaction.writes.size() < 100; ++index)
        transaction.writes.push_back({make_bucket_key(std::to_string(index)), value});
      await_value(etcd_->commit_transaction(transaction));
    }
  }

  void expect_current_buckets() {
    const auto get_fields = [](const CoordinatorEntry& entry) {
      return std::tie(entry.key, entry.value, entry.revision);
    };
    const auto buckets = await_value(etcd_->read_buckets());
    const auto expected = await_value(etcd_->read_prefix(kBucketKeyPrefix));
    EXPECT_TRUE(std::ranges::equal(buckets, expected, {}, get_fields, get_fields));
  }

  double read_sent_bytes() {
    constexpr std::string_view kMetric = "\netcd_network_client_grpc_sent_bytes_total ";
    const auto client =
        HttpClient::create(loop, {.address = require_value(parse_http_endpoint(options_.endpoints[0])).address});
    const std::string text =
        await_value(client->send_request({.method = "GET", .target = "/metrics"})).body.to_string();
    return std::stod(text.substr(text.find(kMetric) + kMetric.size()));
  }
};

TEST_F(EtcdBucketCacheTest, OneChangeTransfersNoOtherBucket) {
  write_buckets(7, 1, "second");
  const double initial_bytes = read_sent_bytes();
  EXPECT_EQ(await_value(etcd_->read_buckets()).size(), kBucketCount);
  EXPECT_LT(read_sent_bytes() - initial_bytes, kBucketCount);
  expect_current_buckets();
}

TEST_F(EtcdBucketCacheTest, FollowsCreationsAndDeletions) {
  write_buckets(0, 1, std::nullopt);
  write_buckets(kBucketCount, 1, "first");
  expect_current_buckets();
  write_buckets(0, 1500, "second");
  write_buckets(kBucketCount - 500, 501, std::nullopt);
  expect_current_buckets();
  write_buckets(0, kBucketCount, std::nullopt);
  expect_current_buckets();
}

TEST_F(EtcdBucketCacheTest, ReturnsASnapshotDuringChanges) {
  TaskScope writer;
  writer.spawn([&]() -> Task<> {
    for (int index = 0; index < kBucketCount; ++index) {
      co_await etcd_->commit_transaction({.writes = {{kCatalogRevisionKey, "1"},
                                                     {make_bucket_key(std::to_string(index)), std::nullopt},
                                                     {make_bucket_key(fmt::format("new-{}", index)), "first"}}});
    }
  });
  const auto new_reader = require_value(EtcdCoordinator::create(loop, options_));
  for (int count = 0; count < 5; ++count) EXPECT_EQ(await_value(new_reader->read_buckets()).size(), kBucketCount);
}

// A rebuild changes the catalog's revision before it writes the buckets.
TEST_F(EtcdBucketCacheTest, FollowsARebuild) {
  await_value(etcd_->commit_transaction({.writes = {{kHaltKey, "1"}, {kRebuildKey, "1"}, {kCatalogRevisionKey, "1"}}}));
  expect_current_buckets();
  write_buckets(0, 10, "rebuilt", /*revision_key=*/kHaltKey);
  await_value(etcd_->commit_transaction({.writes = {{kHaltKey, std::nullopt}}}));
  expect_current_buckets();
}

TEST_F(EtcdCoordinatorTest, ComparesRevisionsAndWritesAtomically) {
  start_etcd(1);
  EXPECT_EQ(await_value(etcd_->read_key("/a/1")).revision, 0);
  const std::string binary("\0\xff\"\n", 4);
  const int64_t revision = await_value(etcd_->commit_transaction(
      {.comparisons = {{"/a/1", 0}}, .writes = {{"/a/2", ""}, {"/a/1", binary}, {"/a0", "outside"}}}));
  EXPECT_EQ(await_error(etcd_->compare_and_swap("/a/1", 0, "other")).code, ErrorCode::kConflict);

  const auto entries = await_value(etcd_->read_prefix("/a/"));
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].value, binary);
  EXPECT_EQ(entries[1].key, "/a/2");
  EXPECT_EQ(entries[1].revision, revision);

  EXPECT_GT(await_value(etcd_->compare_and_swap("/a/1", revision, std::nullopt)), revision);
  EXPECT_EQ(await_value(etcd_->read_key("/a/1")).revision, 0);
}

TEST_F(EtcdCoordinatorTest, OrdersReadsInTheRaftLogWithoutANewRevision) {
  start_etcd(1);
  const auto client =
      HttpClient::create(loop, {.address = require_value(parse_http_endpoint(options_.endpoints[0])).address});
  const auto read_raft_index = [&] {
    const HttpClientResponse response = await_value(
        client->send_request({.method = "POST", .target = "/v3/maintenance/status", .body = Buffer::copy_from("{}")}));
    return std::stoll(nlohmann::json::parse(response.body.to_string()).at("raftIndex").get<std::string>());
  };
  const int64_t revision = await_value(etcd_->compare_and_swap("/key", 0, "value"));
  const int64_t raft_index = read_raft_index();
  EXPECT_EQ(await_value(etcd_->poll_key("/key")).value, "value");
  EXPECT_EQ(read_raft_index(), raft_index);

  EXPECT_EQ(await_value(etcd_->read_key("/key")).revision, revision);
  EXPECT_EQ(await_value(etcd_->read_prefix("/")).size(), 1);
  EXPECT_EQ(await_value(etcd_->commit_transaction({.comparisons = {{"/key", revision}}})), revision);
  EXPECT_EQ(read_raft_index(), raft_index + 3);

  // Only the first page of a prefix needs a commit.
  CoordinatorTransaction transaction;
  for (int index = 0; index < 100; ++index) transaction.writes.push_back({fmt::format("/a/{}", index), "value"});
  await_value(etcd_->commit_transaction(transaction));
  EXPECT_EQ(await_value(etcd_->read_prefix("/a/")).size(), 100);
  EXPECT_EQ(read_raft_index(), raft_index + 5);
}

TEST_F(EtcdCoordinatorTest, ReadsAboveTheSpaceQuota) {
  start_etcd(1, {"--quota-backend-bytes=100000"});
  EXPECT_FALSE(loop.run_task(etcd_->compare_and_swap("/key", 0, std::string(200'000, 'x'))));
  EXPECT_FALSE(loop.run_task(etcd_->compare_and_swap("/key", 0, "value")));
  EXPECT_EQ(await_value(etcd_->read_key("/key")).revision, 0);
}

TEST_F(EtcdCoordinatorTest, AcceptsLargestTransaction) {
  start_etcd(1);
  CoordinatorTransaction transaction;
  for (int index = 0; index < 128; ++index) {
    transaction.comparisons.push_back({fmt::format("/{}", index), 0});
    transaction.writes.push_back({fmt::format("/{}", index), "value"});
  }
  await_value(etcd_->commit_transaction(transaction));
  EXPECT_EQ(await_value(etcd_->read_prefix("/")).size(), 128);
}

TEST_F(EtcdCoordinatorTest, FailsOverPastEachPausedMember) {
  start_etcd(3);
  const int64_t revision = await_value(etcd_->compare_and_swap("/key", 0, "value"));
  for (const pid_t pid : pids_) {
    kill(pid, SIGSTOP);
    wait_for_quorum();
    EXPECT_EQ(await_value(etcd_->read_key("/key")).revision, revision);
    kill(pid, SIGCONT);
  }
}

TEST_F(EtcdCoordinatorTest, AvoidsMemberThatFormsItsOwnCluster) {
  start_etcd(1);
  const std::string separate_endpoint = std::exchange(options_.endpoints, {}).front();
  const std::string parent_directory = std::exchange(directory_, directory_ + "/majority");
  start_etcd(2);
  directory_ = parent_directory;
  await_value(etcd_->commit_transaction({.writes = {{"/key", "value"}}}));
  options_.endpoints.push_back(separate_endpoint);
  // Each coordinator starts with a random member.
  for (int start_count = 0; start_count < 40; ++start_count) {
    etcd_ = require_value(EtcdCoordinator::create(loop, options_));
    ASSERT_EQ(await_value(etcd_->read_key("/key")).value, "value");
  }
}

class EtcdIdentityTest : public EtcdCoordinatorTest {
 protected:
  struct Node {
    std::shared_ptr<EtcdIdentity> identity = std::make_shared<EtcdIdentity>();
    std::unique_ptr<EtcdCoordinator> coordinator;
    std::unique_ptr<RpcTransport> transport;
  };

  void SetUp() override { start_etcd(1); }

  Node start_node() {
    Node node;
    node.coordinator = require_value(EtcdCoordinator::create(loop, {.endpoints = options_.endpoints}, node.identity));
    await_value(node.coordinator->read_key("/key"));
    node.transport = require_value(TcpTransport::create(loop, {.listen_address = "127.0.0.1:0",
                                                               .cluster_secret = "secret",
                                                               .etcd_identity = node.identity,
                                                               .use_in_process_calls = false}));
    return node;
  }

  // A learner changes the member list, but not the quorum.
  void add_learner() {
    const auto client =
        HttpClient::create(loop, {.address = require_value(parse_http_endpoint(options_.endpoints[0])).address});
    const nlohmann::json member = {{"peerURLs", {"http://" + reserve_address()}}, {"isLearner", true}};
    const HttpClientResponse response = await_value(client->send_request(
        {.method = "POST", .target = "/v3/cluster/member/add", .body = Buffer::copy_from(member.dump())}));
    ASSERT_EQ(response.head.status, 200) << response.body.to_string();
  }

  // Only a request that has passed the handshake reaches the dispatcher, which has no handler.
  void expect_connection(const Node& client, const Node& server) {
    const RpcDispatcher dispatcher(*server.transport);
    const Error error = await_error(
        client.transport->send_request(server.transport->get_address(), {.method_id = 1, .timeout = kTestTimeout}, {}));
    EXPECT_EQ(error.code, ErrorCode::kNotImplemented) << error.message;
  }
};

TEST_F(EtcdIdentityTest, NodesThatHavePolledAMemberAdditionConnectWithoutEtcd) {
  const Node earlier_node = start_node();
  add_learner();
  const Node later_node = start_node();
  wait_until([&] { return earlier_node.identity->etcd_id == later_node.identity->etcd_id; });
  kill(pids_[0], SIGKILL);
  expect_connection(earlier_node, later_node);
  expect_connection(later_node, earlier_node);
}

TEST_F(EtcdCoordinatorTest, MemberWithoutQuorumRefusesReads) {
  start_etcd(3);
  kill(pids_[0], SIGKILL);
  kill(pids_[1], SIGKILL);
  options_.call_timeout = 300ms;
  const auto etcd = require_value(EtcdCoordinator::create(loop, options_));
  // A member that waited for a leader instead would cause kUnknownOutcome.
  wait_until([&] { return has_error(loop.run_task(etcd->read_key("/key")), ErrorCode::kUnavailable); });
  EXPECT_FALSE(loop.run_task(etcd->compare_and_swap("/key", 0, "value")));
}

TEST_F(EtcdCoordinatorTest, AppliedTransactionWithLostReplyIsNotConflict) {
  start_etcd(1);
  const int64_t revision = await_value(etcd_->compare_and_swap("/key", 0, "old"));
  const std::string etcd_address = require_value(parse_http_endpoint(options_.endpoints[0])).address;
  const auto etcd = require_value(EtcdCoordinator::create(loop, {.endpoints = {"http://" + start_listener()}}));
  Result<int64_t> result;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { result = co_await etcd->compare_and_swap("/key", revision, "new"); });

  for (const bool forwards_reply : {false, true}) {
    const std::unique_ptr<Stream> client = accept_stream();
    const std::unique_ptr<Stream> server = open_stream(etcd_address);
    write_text(*server, read_text(*client, "]}"));
    const std::string reply = read_text(*server, "}");
    if (forwards_reply) write_text(*client, reply);
  }
  loop.run_task(scope.join_tasks());
  EXPECT_TRUE(has_error(result, ErrorCode::kUnknownOutcome));
  EXPECT_EQ(await_value(etcd_->read_key("/key")).value, "new");
}

TEST_F(EtcdCoordinatorTest, ConnectsWithMutualTls) {
  const TestCertificate certificate;
  const std::string path = directory_ + "/certificate.pem";
  std::filesystem::create_directory(directory_);
  std::filesystem::copy_file(certificate.get_path(), path);
  // etcd parses every PEM block of its CA file as a certificate.
  const std::string ca_path = directory_ + "/ca.pem";
  std::string pem;
  std::getline(std::ifstream(path), pem, '\0');
  std::ofstream(ca_path) << pem.substr(0, pem.rfind("-----BEGIN"));
  options_.tls = certificate.create_context();
  start_etcd(1, {"--cert-file=" + path, "--key-file=" + path, "--trusted-ca-file=" + ca_path, "--client-cert-auth"});
  EXPECT_GT(await_value(etcd_->compare_and_swap("/key", 0, "value")), 0);
}

TEST_F(EtcdCoordinatorTest, RejectsInvalidEndpoints) {
  EXPECT_FALSE(EtcdCoordinator::create(loop, {}));
  EXPECT_FALSE(EtcdCoordinator::create(loop, {.endpoints = {"127.0.0.1:1"}}));
  EXPECT_FALSE(EtcdCoordinator::create(loop, {.endpoints = {"https://127.0.0.1:1"}}));
}

}  // namespace
}  // namespace zonestore
