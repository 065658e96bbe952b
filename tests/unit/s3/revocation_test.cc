#include <gtest/gtest.h>

#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "s3/auth/key_recorder.h"
#include "s3/auth/revocation_summary.h"
#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

class RevocationTest : public testing::Test, public FakeS3Environment {
 protected:
  RevocationTest() { runtime.run_for(1s); }

  Credentials issue_scoped(int64_t lifetime_s = 3600) {
    const int64_t expiration_unix_s = (runtime.get_unix_time_ms() / 1000) + lifetime_s;
    CredentialScope scope{.bucket = "bucket", .actions = kActionRead, .expiration_unix_s = expiration_unix_s};
    scope.revocation_generation = runtime.run_task(registry.read_revocation_generation()).value();
    return issue_credentials(root_key, scope).value();
  }

  Credentials revoke_new_credentials(int64_t lifetime_s = 3600) {
    Credentials credentials = issue_scoped(lifetime_s);
    EXPECT_TRUE(runtime.run_task(registry.revoke_credentials(credentials.access_key_id)));
    return credentials;
  }

  bool is_accepted(const Credentials& credentials) {
    return send_request(sign_request({}, credentials)).contains("NoSuchBucket");
  }

  void write_unlogged_change(const std::string& key) {
    ASSERT_TRUE(coordinator.get_state().commit_transaction({.writes = {{key, "1"}, {kAccessRevisionKey, "1"}}}));
  }

  void synchronize_records() {
    while (runtime.run_task(recorder_.request_synchronization()).value().is_in_progress()) continue;
  }

  KeyRecorder recorder_{runtime, registry, records, [this] { return service->get_latest_signing_time(); }};
};

TEST_F(RevocationTest, NewRevocationReadsNoEarlierOne) {
  revoke_new_credentials();
  synchronize_records();
  // A reader of all revocations would find this one, which no change has announced.
  const Credentials marker = issue_scoped();
  ASSERT_TRUE(coordinator.get_state().commit_transaction({.writes = {{kRevokedPrefix + marker.access_key_id, "1"}}}));
  const int list_count = records.list_counts[kRevokedPrefix];
  for (int index = 0; index < 300; ++index) {
    const Credentials credentials = revoke_new_credentials();
    runtime.run_for(600ms);
    ASSERT_FALSE(is_accepted(credentials));
    synchronize_records();
    ASSERT_TRUE(records.names.contains(kRevokedPrefix + credentials.access_key_id));
  }
  EXPECT_TRUE(is_accepted(marker));
  EXPECT_EQ(records.list_counts[kRevokedPrefix], list_count);
}

TEST_F(RevocationTest, BurstLongerThanTheChangeLogIsAppliedAndRecorded) {
  std::vector<Credentials> revoked;
  std::vector<Task<Result<void>>> commands;
  for (int index = 0; index < 260; ++index) {
    commands.push_back(registry.revoke_credentials(revoked.emplace_back(issue_scoped()).access_key_id));
  }
  for (const Result<void>& result : runtime.run_task(when_all(std::move(commands)))) ASSERT_TRUE(result);
  runtime.run_for(2s);
  for (const Credentials& credentials : revoked) ASSERT_FALSE(is_accepted(credentials));
  EXPECT_EQ(records.names.size(), revoked.size());
}

TEST_F(RevocationTest, SlowFailuresAreNotReportedAsProgress) {
  records.is_full = true;
  records.cluster_version = {};  // The synchronization then fails.
  records.write_delay = 6s;      // As in a range whose log is stalled.
  revoke_new_credentials();
  int progress_reply_count = 0;
  while (progress_reply_count < 40 && runtime.run_task(recorder_.request_synchronization())) ++progress_reply_count;
  EXPECT_EQ(progress_reply_count, 1);
}

TEST_F(RevocationTest, RestoreIsConfirmedBeforeSlowWritesEnd) {
  records.write_delay = 6s;
  revoke_new_credentials();
  pb::SynchronizeKeysRequest request;
  request.set_needs_only_restore(true);
  EXPECT_FALSE(runtime.run_task(recorder_.request_synchronization(request)).value().is_in_progress());
}

TEST_F(RevocationTest, RevocationByAnEarlierVersionApplies) {
  revoke_new_credentials();
  const Credentials credentials = issue_scoped();
  write_unlogged_change(kRevokedPrefix + credentials.access_key_id);
  runtime.run_for(2s);
  EXPECT_FALSE(is_accepted(credentials));
  EXPECT_TRUE(records.names.contains(kRevokedPrefix + credentials.access_key_id));
}

TEST_F(RevocationTest, EmptyEtcdChangesNothingOnARunningGateway) {
  const AccessKey added = runtime.run_task(registry.add_key()).value();
  ASSERT_TRUE(runtime.run_task(registry.remove_key(kExampleKeyId)));
  runtime.run_for(2s);
  records.is_halted = true;
  coordinator.get_state() = {};
  for (int index = 0; index < 30; ++index) {
    runtime.run_for(100ms);
    ASSERT_FALSE(is_accepted(root_credentials));
    ASSERT_TRUE(is_accepted({.access_key_id = added.access_key_id, .secret_access_key = added.secret_access_key}));
  }
}

TEST_F(RevocationTest, GatewayLoadsNoKeyUntilTheDrivesConfirmEtcd) {
  records.is_halted = true;
  KeyCache new_keys(get_clock());
  KeyCacheWriter new_writer(new_keys);
  const KeyLoader new_loader(runtime, registry, records, new_writer);
  runtime.run_for(5s);
  EXPECT_FALSE(new_keys.is_loaded());
  EXPECT_EQ(new_loader.get_stale_reason(), "the cluster is halted");
  service = S3Service::create(runtime, new_keys, objects, config);
  EXPECT_TRUE(send_request(sign_request({}, root_credentials)).contains("from etcd yet: the cluster is halted"));
  const Credentials forged{.access_key_id = kExampleKeyId, .secret_access_key = "another secret"};
  EXPECT_FALSE(send_request(sign_request({}, forged)).contains("halted"));
  records.is_halted = false;
  runtime.run_for(1s);
  EXPECT_TRUE(new_keys.is_loaded());
  EXPECT_EQ(new_loader.get_stale_reason(), "");
}

TEST_F(RevocationTest, RevocationAppliesAndRebuildDisablesKeysWithoutTheDrives) {
  records.is_halted = true;
  const Credentials credentials = revoke_new_credentials();
  runtime.run_for(1s);
  EXPECT_FALSE(is_accepted(credentials));
  EXPECT_TRUE(is_accepted(root_credentials));
  write_unlogged_change(kRebuildKey);
  runtime.run_for(1s);
  EXPECT_FALSE(is_accepted(root_credentials));
}

TEST_F(RevocationTest, RunningGatewayTakesSessionRevisionsFromTheRebuiltEtcd) {
  for (const uint64_t revision : {1, 2}) ASSERT_EQ(runtime.run_task(registry.revoke_session("vehicle")), revision);
  runtime.run_for(1s);
  CredentialScope scope{.session_name = "vehicle"};
  keys.set_revocation_fields(scope);
  EXPECT_EQ(scope.session_revision, 2);

  const std::string lost_key = kRevokedPrefix + make_session_revocation_id({.name = "vehicle", .revision = 2});
  ASSERT_TRUE(coordinator.get_state().commit_transaction({.writes = {{.key = lost_key}}}));
  write_unlogged_change(kRebuildKey);
  runtime.run_for(1s);
  keys.set_revocation_fields(scope);
  EXPECT_EQ(scope.session_revision, 1);
}

TEST_F(RevocationTest, RestoredRevocationsPrecedeTheEnabledKey) {
  std::vector<Credentials> revoked;
  for (int index = 0; index < 250; ++index) {
    records.names.insert(kRevokedPrefix + revoked.emplace_back(issue_scoped()).access_key_id);
  }
  write_unlogged_change(kRebuildKey);
  synchronize_records();
  ASSERT_TRUE(runtime.run_task(registry.enable_key(kExampleKeyId)));
  runtime.run_for(1s);
  EXPECT_TRUE(is_accepted(issue_scoped()));
  for (const Credentials& credentials : revoked) ASSERT_FALSE(is_accepted(credentials));
}

TEST_F(RevocationTest, EnabledKeyEndsWithItsRemovalFromTheConfiguration) {
  write_unlogged_change(kRebuildKey);
  ASSERT_TRUE(runtime.run_task(registry.enable_key(kExampleKeyId)));
  synchronize_records();
  EXPECT_TRUE(runtime.run_task(registry.read_keys()).value().secrets.contains(kExampleKeyId));
  KeyRegistry unconfigured_registry(coordinator, "cluster secret of the tests", {});
  const KeySet keys = runtime.run_task(unconfigured_registry.read_keys()).value();
  EXPECT_TRUE(keys.secrets.empty());
  EXPECT_TRUE(keys.undecryptable_ids.empty());
}

TEST_F(RevocationTest, UnknownKeyGetsADerivedSecretOnlyOnRequest) {
  const std::string id = generate_access_key().access_key_id;
  const Credentials derived{.access_key_id = id,
                            .secret_access_key = derive_stored_key_secret("cluster secret of the tests", id)};
  write_unlogged_change(kRebuildKey);
  EXPECT_TRUE(has_error(runtime.run_task(registry.enable_key(id)), ErrorCode::kNotFound));
  runtime.run_for(2s);
  EXPECT_FALSE(is_accepted(derived));
  ASSERT_TRUE(runtime.run_task(registry.enable_key(id, {.derives_secret = true})));
  runtime.run_for(2s);
  EXPECT_TRUE(is_accepted(derived));
}

TEST_F(RevocationTest, FullClusterRestoresRevocationsAlthoughItCannotRecord) {
  const Credentials revoked = issue_scoped();
  records.names.insert(kRevokedPrefix + revoked.access_key_id);
  records.is_full = true;
  records.cluster_version = {};
  write_unlogged_change(kRebuildKey);
  ASSERT_TRUE(runtime.run_task(registry.add_key()));

  pb::SynchronizeKeysRequest request;
  EXPECT_TRUE(has_error(runtime.run_task(recorder_.request_synchronization(request)), ErrorCode::kNoSpace));
  EXPECT_NE(coordinator.get_entry(kRevokedPrefix + revoked.access_key_id).revision, 0);
  request.set_needs_only_restore(true);
  EXPECT_TRUE(runtime.run_task(recorder_.request_synchronization(request)));
  records.is_halted = true;
  EXPECT_FALSE(runtime.run_task(recorder_.request_synchronization(request)));
}

TEST_F(RevocationTest, ClusterThatRefusesWritesAsOverloadedRecordsRevocations) {
  records.is_overloaded = true;
  const Credentials revoked = revoke_new_credentials();
  EXPECT_TRUE(runtime.run_task(recorder_.request_synchronization()));
  EXPECT_TRUE(records.names.contains(kRevokedPrefix + revoked.access_key_id));
}

// The cluster is full, and so is the share of its reserve for records.
class RevocationSummaryTest : public RevocationTest {
 protected:
  RevocationSummaryTest() { records.is_full = true; }

  // The gateway starts again, because its cache would remember the revocations.
  void rebuild_etcd() {
    coordinator.get_state() = {};
    pb::ClusterRecord cluster;
    raise_cluster_version(cluster, kNewClusterVersion);
    cluster.set_rebuild_id(++rebuild_count_);
    ASSERT_TRUE(
        coordinator.get_state().commit_transaction({.writes = {{kClusterKey, encode_cluster_record(cluster)}}}));
    write_unlogged_change(kRebuildKey);
    synchronize_records();
    service.reset();
    loader_.reset();
    loader_.emplace(runtime, registry, records, writer_.emplace(cache_.emplace(get_clock())));
    service = S3Service::create(runtime, *cache_, objects, config);
  }

  void rebuild_and_enable_key() {
    rebuild_etcd();
    ASSERT_TRUE(runtime.run_task(registry.enable_key(kExampleKeyId)));
    runtime.run_for(2s);
  }

  ~RevocationSummaryTest() override { service.reset(); }

 private:
  uint64_t rebuild_count_ = 0;
  std::optional<KeyCache> cache_;
  std::optional<KeyCacheWriter> writer_;
  std::optional<KeyLoader> loader_;
};

TEST_F(RevocationSummaryTest, OnlyARebuildInvalidatesOtherCredentials) {
  const Credentials earlier = issue_scoped(600);
  const Credentials later = issue_scoped(7200);
  const std::array revoked = {revoke_new_credentials(3600), revoke_new_credentials(1200)};
  EXPECT_TRUE(runtime.run_task(recorder_.request_synchronization()).value().is_summarized());
  runtime.run_for(5s);
  EXPECT_TRUE(is_accepted(earlier));
  // The repeated attempts to record write nothing.
  EXPECT_EQ(records.values.begin()->second.version, 1);

  rebuild_and_enable_key();
  for (const Credentials& credentials : {revoked[0], revoked[1], earlier}) EXPECT_FALSE(is_accepted(credentials));
  EXPECT_TRUE(is_accepted(later));
  EXPECT_TRUE(is_accepted(issue_scoped(600)));
}

TEST_F(RevocationSummaryTest, LostRevocationOfASessionInvalidatesAllEarlierCredentials) {
  const Credentials earlier = issue_scoped(int64_t{365} * 86400);
  ASSERT_TRUE(runtime.run_task(registry.revoke_session("vehicle")));
  synchronize_records();
  rebuild_and_enable_key();
  EXPECT_FALSE(is_accepted(earlier));
  EXPECT_TRUE(is_accepted(issue_scoped()));
}

TEST_F(RevocationSummaryTest, RevocationsSurviveRepeatedRebuilds) {
  const Credentials first = revoke_new_credentials(7200);
  synchronize_records();
  rebuild_and_enable_key();
  const Credentials second = revoke_new_credentials(600);
  synchronize_records();
  for (const bool is_full : {true, true, false, false}) {
    records.is_full = is_full;
    rebuild_and_enable_key();
    EXPECT_FALSE(is_accepted(first));
    EXPECT_FALSE(is_accepted(second));
    EXPECT_TRUE(is_accepted(issue_scoped(600)));
  }
}

TEST_F(RevocationSummaryTest, RecordsReplaceTheSummaryOnceThereIsSpace) {
  const Credentials earlier = issue_scoped(600);
  const Credentials revoked = revoke_new_credentials();
  synchronize_records();
  records.is_full = false;
  runtime.run_for(2s);
  rebuild_and_enable_key();
  EXPECT_FALSE(is_accepted(revoked));
  EXPECT_TRUE(is_accepted(earlier));
}

TEST_F(RevocationSummaryTest, SlowSynchronizationKeepsTheSummaryOfALaterRevocation) {
  revoke_new_credentials(600);
  synchronize_records();
  RevocationSummary slow_summary(registry, records);
  ASSERT_TRUE(runtime.run_task(slow_summary.load_summary()));
  const uint64_t position = runtime.run_task(registry.read_change_log()).value().position;
  const Credentials revoked = revoke_new_credentials();
  synchronize_records();
  EXPECT_TRUE(has_error(runtime.run_task(slow_summary.store_summary({}, position)), ErrorCode::kConflict));
  rebuild_and_enable_key();
  EXPECT_FALSE(is_accepted(revoked));
}

TEST_F(RevocationSummaryTest, SummaryAdvancesTheCatalogVersion) {
  const int64_t revision = coordinator.get_entry(kCatalogRevisionKey).revision;
  revoke_new_credentials();
  synchronize_records();
  EXPECT_GT(coordinator.get_entry(kCatalogRevisionKey).revision, revision);
}

TEST_F(RevocationSummaryTest, LostRemovalMakesEnablingNeedAConfirmation) {
  ASSERT_TRUE(runtime.run_task(registry.add_key()));
  ASSERT_TRUE(runtime.run_task(registry.remove_key(kExampleKeyId)));
  synchronize_records();
  for (const bool is_full : {true, false, false}) {
    records.is_full = is_full;
    rebuild_etcd();
    EXPECT_TRUE(has_error(runtime.run_task(registry.enable_key(kExampleKeyId)), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(runtime.run_task(registry.enable_key(kExampleKeyId, {.is_confirmed_unremoved = true})));
}

TEST_F(RevocationSummaryTest, ClusterBeforeItsFinalizationReportsTheFailure) {
  records.cluster_version = {};
  revoke_new_credentials();
  EXPECT_TRUE(has_error(runtime.run_task(recorder_.request_synchronization()), ErrorCode::kNoSpace));
  EXPECT_EQ(records.values.begin()->second.version, 0);
}

TEST_F(RevocationTest, PrunedCredentialsStayInvalidWhenTheClockGoesBack) {
  const Credentials pruned = revoke_new_credentials();
  const Credentials valid = issue_scoped(int64_t{30} * 86400);
  runtime.run_for(26h);
  ASSERT_TRUE(is_accepted(valid));
  runtime.run_for(5h);
  EXPECT_FALSE(records.names.contains(kRevokedPrefix + pruned.access_key_id));
  EXPECT_EQ(coordinator.get_entry(kRevokedPrefix + pruned.access_key_id).revision, 0);

  runtime.start_time += 31h;
  EXPECT_FALSE(is_accepted(pruned));
  KeyCache new_keys(get_clock());
  KeyCacheWriter new_writer(new_keys);
  const KeyLoader new_loader(runtime, registry, records, new_writer);
  service = S3Service::create(runtime, new_keys, objects, config);
  EXPECT_FALSE(is_accepted(pruned));
  EXPECT_TRUE(is_accepted(valid));
}

TEST_F(RevocationTest, OneClockThatIsAheadPrunesNothing) {
  const Credentials revoked = revoke_new_credentials();
  runtime.reference_time.record_reading(runtime.get_unix_time_ms(), runtime.get_time());
  runtime.start_time -= 24h * 7;
  ASSERT_TRUE(is_accepted(issue_scoped()));
  ASSERT_TRUE(runtime.run_task(registry.clear_recorded_position()));
  synchronize_records();
  EXPECT_EQ(runtime.run_task(registry.list_revocations()).value(), std::vector{revoked.access_key_id});
}

TEST_F(RevocationTest, ClusterWhoseClocksAreAheadOfItsClientsInvalidatesNoCredentials) {
  const Credentials revoked = revoke_new_credentials();
  const Credentials valid = issue_scoped(/*lifetime_s=*/600);
  ASSERT_TRUE(is_accepted(valid));
  runtime.start_time -= 24h * 7;
  ASSERT_TRUE(runtime.run_task(registry.clear_recorded_position()));
  synchronize_records();
  runtime.start_time += 24h * 7;
  runtime.run_for(2s);
  EXPECT_TRUE(is_accepted(valid));
  EXPECT_FALSE(is_accepted(revoked));
}

TEST_F(RevocationTest, LoaderReportsKeysThatItCannotRefresh) {
  coordinator.set_available(false);
  runtime.run_for(5s);
  EXPECT_EQ(key_loader.get_stale_reason(), "");
  runtime.run_for(6s);
  EXPECT_EQ(key_loader.get_stale_reason(), "the coordinator has no quorum");
  coordinator.set_available(true);
  runtime.run_for(1s);
  EXPECT_EQ(key_loader.get_stale_reason(), "");
}

}  // namespace
}  // namespace zonestore
