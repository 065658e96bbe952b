#include "recovery/recovery_plan.h"

#include <gmock/gmock.h>

#include "recovery/excused_replicas.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

using testing::ElementsAre;

struct StoredRecord {
  uint64_t lsn = 0;
  uint64_t committed_lsn = 0;
  bool continues = false;
};
using Reply = std::optional<std::vector<StoredRecord>>;
const Reply kSilent;
const Reply kEmpty = std::vector<StoredRecord>();

Result<std::vector<RecoveredRecord>> plan_recovery(const pb::RangeRoot& root, std::span<const SealedSegment> segments) {
  ManualRuntime runtime;
  ZS_ASSIGN(RecoveryPlan plan, runtime.run_task(zonestore::plan_recovery(runtime, root, segments)));
  return std::move(plan.records);
}

Reply make_reply(std::initializer_list<StoredRecord> records) { return records; }

SealedSegment make_segment(SegmentId segment_id, const std::array<Reply, kReplicaCount>& replies) {
  SealedSegment sealed;
  sealed.listing.mutable_segment()->set_segment_id(segment_id);
  for (int index = 0; index < kReplicaCount; ++index) {
    sealed.listing.mutable_segment()->add_replicas()->set_target_id(index);
    const Reply& reply = replies[index];
    if (!reply) continue;
    pb::ReadSummaryResponse& summary = sealed.summaries[index].emplace();
    for (const StoredRecord& stored : *reply) {
      pb::LogRecord record;
      record.set_committed_lsn(stored.committed_lsn);
      record.set_continues(stored.continues);
      pb::RecordHeader& header = *summary.add_records();
      header.set_lsn(stored.lsn);
      header.set_record_number(stored.lsn);
      header.set_metadata(record.SerializeAsString());
    }
  }
  return sealed;
}

constexpr SegmentId kRewritten = 0;

// Returns the segment in which each recovered record stays.
std::vector<SegmentId> plan_locations(const std::vector<SealedSegment>& segments) {
  std::vector<SegmentId> locations;
  const std::vector<RecoveredRecord> records = plan_recovery({}, segments).value();
  locations.reserve(records.size());
  for (const RecoveredRecord& record : records)
    locations.push_back(record.rewrite_sources.empty() ? record.location.segment_id : kRewritten);
  return locations;
}

TEST(RecoveryPlanTest, KeepsTheGapFreePrefixAndRewritesPartialRecords) {
  auto segment = make_segment(7, {make_reply({{1}, {2}, {4}}), make_reply({{1}, {4}}), make_reply({{1}, {4}})});
  for (auto& summary : segment.summaries) {
    if (summary) summary->set_restarted(true);
  }
  EXPECT_THAT(plan_locations({segment}), ElementsAre(7, kRewritten));
}

TEST(RecoveryPlanTest, DropsARecordOnlyIfEachOfItsSegmentsHasARunningReplicaWithoutIt) {
  const auto first =
      make_segment(7, {make_reply({{1}, {2}, {3}}), make_reply({{1}, {3}}), make_reply({{1}, {2}, {3}})});
  EXPECT_THAT(plan_locations({first}), ElementsAre(7));
  const auto second = make_segment(8, {make_reply({{2}}), kSilent, kSilent});
  EXPECT_THAT(plan_locations({first, second}), ElementsAre(7, kRewritten, 7));
}

TEST(RecoveryPlanTest, MarksOnlyReportedOrFullyReplicatedGroupsAsCommitted) {
  const auto count_committed = [](const std::vector<SealedSegment>& segments, const pb::RangeRoot& root = {}) {
    return std::ranges::count_if(plan_recovery(root, segments).value(), &RecoveredRecord::is_committed);
  };
  const Reply reported = make_reply({{1}, {2}, {3, 1}});
  EXPECT_EQ(count_committed({make_segment(7, {reported, reported, kSilent})}), 1);
  EXPECT_EQ(count_committed({make_segment(7, {reported, reported, reported})}), 3);
  pb::RangeRoot rebuilt_root;
  rebuilt_root.set_committed_lsn(3);
  EXPECT_EQ(count_committed({make_segment(7, {reported, reported, kSilent})}, rebuilt_root), 1);

  const Reply complete = make_reply({{1}, {.lsn = 2, .continues = true}, {4}});
  const Reply partial = make_reply({{3}});
  EXPECT_EQ(
      count_committed({make_segment(7, {complete, complete, complete}), make_segment(8, {partial, partial, kSilent})}),
      1);
}

TEST(RecoveryPlanTest, SegmentIsSupersededOnlyOnceEachOfItsRecordsIsRewritten) {
  std::vector segments{make_segment(7, {make_reply({{1}, {2}}), make_reply({{1}, {2}}), kSilent}),
                       make_segment(8, {make_reply({{1}}), kSilent, kSilent})};
  std::vector<RecoveredRecord> records = plan_recovery({}, segments).value();
  EXPECT_FALSE(is_superseded(segments[1], /*root=*/{}, records));

  records[0] = {.location{.segment_id = 9}, .is_rewritten = true};
  EXPECT_FALSE(is_superseded(segments[0], /*root=*/{}, records));
  EXPECT_TRUE(is_superseded(segments[1], /*root=*/{}, records));
  segments[1].listing.set_last_lsn(2);
  EXPECT_FALSE(is_superseded(segments[1], /*root=*/{}, records));
  records[1] = records[0];
  EXPECT_TRUE(is_superseded(segments[1], /*root=*/{}, records));
  segments[1].summaries[0].emplace().set_damaged(true);
  EXPECT_FALSE(is_superseded(segments[1], /*root=*/{}, records));
}

TEST(RecoveryPlanTest, RewriteOfAWholeSegmentSupersedesIt) {
  const Reply complete = make_reply({{3}});
  const std::vector segments{make_segment(7, {make_reply({{1}, {2, 1}}), kSilent, kSilent}),
                             make_segment(8, {complete, complete, complete})};
  ASSERT_THAT(plan_locations(segments), ElementsAre(7, kRewritten, 8));
  std::vector<RecoveredRecord> records = plan_recovery({}, segments).value();
  EXPECT_THAT(plan_segment_rewrite(segments[1], segments, /*root=*/{}, records), ElementsAre());

  for (RecoveredRecord* record : plan_segment_rewrite(segments[0], segments, /*root=*/{}, records)) {
    EXPECT_EQ(record->rewrite_sources.size(), 1);
    *record = {.location{.segment_id = 9}, .is_rewritten = true};
  }
  EXPECT_TRUE(is_superseded(segments[0], /*root=*/{}, records));
  EXPECT_EQ(records[2].location.segment_id, 8);
}

TEST(RecoveryPlanTest, OnlyARewriteSupersedesACopyOfAChunk) {
  const Reply reply = make_reply({{1}});
  std::vector segments{make_segment(7, {reply, kSilent, kSilent}), make_segment(8, {reply, reply, reply})};
  segments[1].listing.mutable_segment()->set_epoch(2);
  const auto is_first_superseded = [&](uint64_t recovered_epoch) {
    pb::RangeRoot root;
    root.set_recovered_epoch(recovered_epoch);
    std::vector<RecoveredRecord> records = plan_recovery(root, segments).value();
    records[0].location.length = 100;
    return is_superseded(segments[0], root, records);
  };
  EXPECT_TRUE(is_first_superseded(1));
  EXPECT_FALSE(is_first_superseded(2));
}

TEST(RecoveryPlanTest, DoesNotRepeatARewriteForASilentReplica) {
  const auto plan_after_rewrite = [](const Reply& third_reply) {
    SealedSegment rewrite = make_segment(8, {make_reply({{1}}), kSilent, third_reply});
    rewrite.listing.mutable_segment()->set_epoch(2);
    rewrite.listing.mutable_segment()->set_record_limit(2);
    return plan_locations({make_segment(7, {make_reply({{1}}), make_reply({{1}}), kSilent}), rewrite});
  };
  EXPECT_THAT(plan_after_rewrite(kSilent), ElementsAre(8));
  EXPECT_THAT(plan_after_rewrite(kEmpty), ElementsAre(kRewritten));
}

TEST(RecoveryPlanTest, TrustsSilentReplicasOnlyForCommittedRecords) {
  EXPECT_THAT(plan_locations({make_segment(7, {make_reply({{1}, {2, 1}}), kSilent, kSilent})}),
              ElementsAre(7, kRewritten));
}

TEST(RecoveryPlanTest, RewritesAHedgedRecordWhoseCompleteSegmentIsUnknown) {
  const auto first = make_segment(7, {make_reply({{1}}), kSilent, kSilent});
  const auto second = make_segment(8, {make_reply({{1}, {2, 1}}), kSilent, kSilent});
  EXPECT_THAT(plan_locations({first, second}), ElementsAre(kRewritten, kRewritten));
}

TEST(RecoveryPlanTest, RewritesARecordWhoseEarlierRewriteMayBeSilent) {
  const auto partial = make_segment(7, {make_reply({{1}}), kSilent, kSilent});
  auto rewrite = make_segment(8, {kSilent, kSilent, kSilent});
  rewrite.listing.set_last_lsn(1);
  const Reply reply = make_reply({{2, 1}});
  EXPECT_THAT(plan_locations({partial, rewrite, make_segment(9, {reply, reply, reply})}), ElementsAre(kRewritten, 9));
}

TEST(RecoveryPlanTest, IgnoresRecordsAboveTheLastLsnOfTheirSegment) {
  const Reply reply = make_reply({{1}, {2}});
  auto segment = make_segment(7, {reply, reply, reply});
  segment.listing.set_last_lsn(1);
  EXPECT_THAT(plan_locations({segment}), ElementsAre(7));
}

TEST(RecoveryPlanTest, DropsAnIncompleteGroup) {
  const Reply reply = make_reply({{1, 0, true}, {2}, {3, 0, true}});
  EXPECT_THAT(plan_locations({make_segment(7, {reply, reply, reply})}), ElementsAre(7, 7));
}

TEST(RecoveryPlanTest, RefusesAGapBelowACommittedLsn) {
  const std::vector segments = {make_segment(7, {make_reply({{1}, {3, 2}}), kEmpty, kEmpty})};
  EXPECT_TRUE(has_error(plan_recovery({}, segments), ErrorCode::kCorruption));
}

TEST(RecoveryPlanTest, ExcusedReplicaMayReportADroppedEpochStartAsCommitted) {
  std::array segments{make_segment(1, {make_reply({{1}, {2}}), make_reply({{1}}), kSilent})};
  pb::LogRecord record;
  record.mutable_epoch_start();
  for (auto& summary : segments[0].summaries) {
    if (!summary) continue;
    summary->set_restarted(true);
    if (summary->records_size() == 2) summary->mutable_records(1)->set_metadata(record.SerializeAsString());
  }
  ManualRuntime runtime;
  const RecoveryPlan plan = runtime.run_task(zonestore::plan_recovery(runtime, {}, segments)).value();
  ASSERT_EQ(plan.records.size(), 1);
  EXPECT_THAT(list_excused_replicas(segments, plan.get_last_possibly_committed_lsn(/*checkpoint_lsn=*/0)),
              ElementsAre(testing::Property(&pb::ExcusedReplica::last_lsn, 2)));
}

TEST(CommittedReleasesTest, RequireALaterRecordOfTheSameEpochThatReportsTheCommit) {
  constexpr uint64_t kCheckpointLsn = 10;
  std::vector<RecoveredRecord> records;
  // Each record releases the segment whose id is its LSN.
  const auto append_release = [&](uint64_t epoch, uint64_t committed_lsn) {
    pb::LogRecord& record = records.emplace_back().record;
    record.set_epoch(epoch);
    record.set_committed_lsn(committed_lsn);
    record.add_released_segments(kCheckpointLsn + records.size());
    return list_committed_releases(kCheckpointLsn, records);
  };
  EXPECT_THAT(append_release(/*epoch=*/1, /*committed_lsn=*/10), ElementsAre());
  EXPECT_THAT(append_release(/*epoch=*/1, /*committed_lsn=*/10), ElementsAre());
  EXPECT_THAT(append_release(/*epoch=*/1, /*committed_lsn=*/11), ElementsAre(11));
  EXPECT_THAT(append_release(/*epoch=*/2, /*committed_lsn=*/13), ElementsAre(11));
  EXPECT_THAT(append_release(/*epoch=*/2, /*committed_lsn=*/14), ElementsAre(11, 14));
  records.back().record.add_put_segments()->set_segment_id(11);
  EXPECT_THAT(list_committed_releases(kCheckpointLsn, records), ElementsAre(14));
}

}  // namespace
}  // namespace zonestore
