#include "s3/auth/key_loader.h"

#include <gtest/gtest.h>

#include "cluster/coordinator_keys.h"
#include "protocol/key_log_version_method.h"
#include "simulation/tests/known_issue.h"
#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

// One thread's connection to etcd.
class EtcdLink : public Coordinator {
 public:
  EtcdLink(Runtime& runtime, Coordinator& etcd) : runtime_(runtime), etcd_(etcd) {}

  Task<Result<CoordinatorEntry>> read_key(std::string key) override { return forward_call(etcd_.read_key(key)); }
  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override {
    return forward_call(etcd_.read_prefix(prefix));
  }
  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override {
    return forward_call(etcd_.commit_transaction(transaction));
  }

  bool is_connected = true;
  Duration latency = 1ms;

 private:
  template <typename T>
  Task<Result<T>> forward_call(Task<Result<T>> call) {
    co_await runtime_.sleep_for(is_connected ? latency : 5s);
    if (!is_connected) co_return make_error(ErrorCode::kTimeout, "etcd is unreachable");
    co_return co_await call;
  }

  Runtime& runtime_;
  Coordinator& etcd_;
};

// The gateway under test has its own link to etcd. Its peers are that of FakeS3Environment, and one that is down.
class KeyLoaderTest : public testing::Test, public FakeS3Environment {
 protected:
  KeyLoaderTest() {
    start_loader(first_thread_);
    service = S3Service::create(runtime, cache_, objects, config);
    runtime.run_for(1s);
  }
  ~KeyLoaderTest() override { service.reset(); }

  void start_loader(std::optional<KeyLoader>& loader) {
    const auto read_version = [this](std::string address, pb::ReadKeyLogRequest request) -> Task<Result<pb::KeyLog>> {
      ZS_CO_ASSIGN(pb::KeyLog log, co_await call_peer(address == "up" && reaches_peer_, request));
      co_return strip_log_value(std::move(log));
    };
    const auto read_log = [this](const std::string& address, const pb::ReadKeyLogRequest& request) {
      return call_peer(address == "up" && reaches_peer_ && !drops_large_packets_, request);
    };
    loader.emplace(runtime, KeyRegistry(link_, "cluster secret of the tests", {root_key}), records, writer_,
                   KeyLogPeers{.list_addresses = [] { return std::vector<std::string>{"down", "up"}; },
                               .requires_answer = [this] { return has_other_owner_; },
                               .read_version = read_version,
                               .read_log = read_log});
  }

  Task<Result<pb::KeyLog>> call_peer(bool is_reachable, pb::ReadKeyLogRequest request) {
    co_await runtime.sleep_for(is_reachable ? peer_latency_ : kReadKeyLogTimeout);
    if (!is_reachable) co_return make_error(ErrorCode::kTimeout, "the peer is down");
    co_return answer_key_log_request(frozen_peer_log_ ? frozen_peer_log_ : key_writer.get_log(), request);
  }

  Credentials revoke_new_credentials() {
    const CredentialScope scope{
        .bucket = "bucket", .actions = kActionRead, .expiration_unix_s = kExampleTimeSeconds + 3600};
    Credentials credentials = issue_credentials(root_key, scope).value();
    EXPECT_TRUE(runtime.run_task(registry.revoke_credentials(credentials.access_key_id)));
    return credentials;
  }

  std::string get_error_code(const Credentials& credentials) {
    const std::string body = send_request(sign_request({}, credentials));
    const size_t start = body.find("<Code>") + std::string_view("<Code>").size();
    return body.substr(start, body.find("</Code>") - start);
  }

  void expect_no_waits(Duration duration) {
    for (const TimePoint end_time = runtime.get_time() + duration; runtime.get_time() < end_time;) {
      ASSERT_TRUE(cache_.is_current());
      runtime.run_for(10ms);
    }
  }

  static constexpr const char* kAccepted = "NoSuchBucket";
  static constexpr const char* kRevoked = "InvalidAccessKeyId";
  static constexpr const char* kRetryable = "SlowDown";

  EtcdLink link_{runtime, coordinator};
  Duration peer_latency_ = 1ms;
  bool reaches_peer_ = true;
  bool drops_large_packets_ = false;
  bool has_other_owner_ = true;
  std::optional<pb::KeyLog> frozen_peer_log_;
  KeyCache cache_{get_clock()};
  KeyCacheWriter writer_{cache_};
  std::optional<KeyLoader> first_thread_;
  std::optional<KeyLoader> second_thread_;
};

TEST_F(KeyLoaderTest, GatewayWithoutEtcdLearnsRevocationsFromAPeer) {
  link_.is_connected = false;
  for (const Duration latency : {1ms, 450ms}) {
    peer_latency_ = latency;
    const Credentials revoked = revoke_new_credentials();
    expect_no_waits(1100ms + (2 * latency));
    EXPECT_EQ(get_error_code(revoked), kRevoked);
    EXPECT_EQ(get_error_code(root_credentials), kAccepted);
  }
}

TEST_F(KeyLoaderTest, SlowPeerCausesNoWaitWithoutARevocation) {
  link_.is_connected = false;
  peer_latency_ = 1100ms;
  runtime.run_for(10s);
  expect_no_waits(10s);
}

TEST_F(KeyLoaderTest, LogOfASlowPeerStillApplies) {
  link_.is_connected = false;
  peer_latency_ = 1900ms;
  const Credentials revoked = revoke_new_credentials();
  runtime.run_for(KeyCache::kMaxCheckAge);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  runtime.run_for(10s);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);  // It waits for the next answer.
}

// Otherwise the trips whose appends it refuses would count as idle.
TEST_F(KeyLoaderTest, GatewayWithoutARecentCheckDoesNotClaimToAcceptKeys) {
  ASSERT_TRUE(cache_.accepts_all_keys());
  link_.is_connected = reaches_peer_ = false;
  runtime.run_for(KeyCache::kMaxCheckAge + 1ms);
  EXPECT_FALSE(cache_.accepts_all_keys());
}

TEST_F(KeyLoaderTest, RoundWithoutAnAnswerIsNoCheck) {
  link_.is_connected = reaches_peer_ = false;
  const Credentials revoked = revoke_new_credentials();
  runtime.run_for(KeyCache::kMaxCheckAge + 1ms);
  EXPECT_EQ(get_error_code(revoked), kRetryable);
  reaches_peer_ = true;
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);
}

TEST_F(KeyLoaderTest, OwnerOfAllRangesServesWithoutEtcdAndControllers) {
  link_.is_connected = reaches_peer_ = has_other_owner_ = false;
  expect_no_waits(1min);
}

TEST_F(KeyLoaderTest, GatewayRefusesRequestsWhileAPeerHasANewerLogThatDoesNotArrive) {
  link_.is_connected = false;
  drops_large_packets_ = true;
  expect_no_waits(5s);
  const Credentials revoked = revoke_new_credentials();
  runtime.run_for(kKeyPollInterval + KeyCache::kMaxCheckAge);
  EXPECT_EQ(get_error_code(revoked), kRetryable);
  EXPECT_TRUE(service->get_unready_reason());
  drops_large_packets_ = false;
  runtime.run_for(kReadKeyLogTimeout);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);
}

TEST_F(KeyLoaderTest, GatewayThatWasPartitionedWithAPeerChecksBeforeItServes) {
  link_.is_connected = false;
  frozen_peer_log_ = key_writer.get_log();
  const Credentials revoked = revoke_new_credentials();
  runtime.run_for(10s);
  frozen_peer_log_.reset();
  const bool is_accepted = get_error_code(revoked) == kAccepted;
  EXPECT_KNOWN_ISSUE("partitioned-nodes-miss-a-revocation.md", EXPECT_FALSE(is_accepted), "is_accepted");
  runtime.run_for(1s);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
}

TEST_F(KeyLoaderTest, RevocationSpreadsAfterEtcdHasLostItsMajority) {
  const Credentials revoked = revoke_new_credentials();
  link_.is_connected = false;
  ASSERT_TRUE(runtime.run_task(key_loader.apply_change_log()));
  coordinator.set_available(false);
  expect_no_waits(1min);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);
}

TEST_F(KeyLoaderTest, GatewayRefusesRequestsWhileItLacksRevocationsThatHaveLeftTheLog) {
  link_.is_connected = false;
  frozen_peer_log_ = key_writer.get_log();
  const Credentials revoked = revoke_new_credentials();
  for (int index = 0; index < 130; ++index) revoke_new_credentials();
  frozen_peer_log_.reset();
  runtime.run_for(2s);
  EXPECT_EQ(get_error_code(revoked), kRetryable);
  EXPECT_TRUE(service->get_unready_reason());
  link_.is_connected = true;
  runtime.run_for(6s);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);
}

TEST_F(KeyLoaderTest, KeyThatOnlyPeersHaveLoadedGetsARetryableError) {
  link_.is_connected = false;
  const AccessKey added = runtime.run_task(registry.add_key()).value();
  runtime.run_for(2s);
  EXPECT_EQ(get_error_code({.access_key_id = added.access_key_id, .secret_access_key = added.secret_access_key}),
            kRetryable);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);
}

TEST_F(KeyLoaderTest, OlderPeerChangesNothing) {
  for (int index = 0; index < 10; ++index) revoke_new_credentials();
  runtime.run_for(1s);
  frozen_peer_log_ = key_writer.get_log();
  // A rebuilt etcd starts again at low revisions.
  coordinator.get_state() = {};
  ASSERT_TRUE(coordinator.get_state().commit_transaction({.writes = {{kRebuildKey, "7"}, {kAccessRevisionKey, "1"}}}));
  ASSERT_TRUE(runtime.run_task(registry.enable_key(kExampleKeyId)));
  runtime.run_for(1s);
  ASSERT_GT(frozen_peer_log_.value_or(pb::KeyLog()).revision(), coordinator.get_entry(kAccessRevisionKey).revision);
  link_.is_connected = false;
  expect_no_waits(10s);
}

TEST_F(KeyLoaderTest, ResumedGatewayChecksBeforeItServes) {
  frozen_peer_log_ = key_writer.get_log();  // The peer was paused too.
  link_.latency = 600ms;
  runtime.run_for(3s);
  for (int index = 0; index < 20; ++index) {
    const Credentials revoked = revoke_new_credentials();
    runtime.skip_time(KeyCache::kMaxCheckAge);
    ASSERT_EQ(get_error_code(revoked), kRevoked) << index;
    runtime.run_for(3s + (index * 50ms));
  }
}

TEST_F(KeyLoaderTest, ResumedGatewayWithoutEtcdAsksItsPeersAndServes) {
  link_.is_connected = false;
  const Credentials revoked = revoke_new_credentials();
  ASSERT_TRUE(runtime.run_task(key_loader.apply_change_log()));
  runtime.skip_time(10s);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  EXPECT_EQ(get_error_code(root_credentials), kAccepted);
}

TEST_F(KeyLoaderTest, AnotherThreadTakesOverFromAStuckOne) {
  start_loader(second_thread_);
  runtime.run_for(1s);
  first_thread_.reset();
  const Credentials revoked = revoke_new_credentials();
  const AccessKey added = runtime.run_task(registry.add_key()).value();
  expect_no_waits(1300ms);
  EXPECT_EQ(get_error_code(revoked), kRevoked);
  EXPECT_EQ(get_error_code({.access_key_id = added.access_key_id, .secret_access_key = added.secret_access_key}),
            kAccepted);
}

TEST_F(KeyLoaderTest, ThreadThatWasStuckCannotStoreOldKeys) {
  first_thread_.reset();
  runtime.run_for(KeyCacheWriter::kTurnTimeout);
  KeyCacheWriter::Load load;
  ASSERT_TRUE(writer_.renew_turn(load.term, runtime.get_time()));
  const KeySet old_keys = runtime.run_task(registry.read_enabled_keys()).value();
  start_loader(second_thread_);
  ASSERT_TRUE(coordinator.get_state().commit_transaction({.writes = {{kRebuildKey, "7"}, {kAccessRevisionKey, "1"}}}));
  runtime.run_for(2s);
  EXPECT_TRUE(has_error(writer_.set_confirmed_keys(load, old_keys), ErrorCode::kFenced));
  EXPECT_EQ(get_error_code(root_credentials), kRevoked);
}

}  // namespace
}  // namespace zonestore
