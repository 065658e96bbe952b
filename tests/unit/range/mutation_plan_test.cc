#include "range/mutation_plan.h"

#include <gtest/gtest.h>

#include "policy/etag.h"
#include "protocol/keys.h"
#include "protocol/object_attributes.h"
#include "range/write_rules.h"
#include "s3/limits.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

constexpr int64_t kDayMs = 86'400'000;

struct MutationPlanTest : testing::Test {
  MutationPlanTest() {
    runtime.run_task(index.open_runs({})).value();
    runtime.run_task(index.load_all_blocks()).value();
    object.set_version(7);
    object.set_size(4);
  }

  Result<void> plan_write(WriteRequest write) {
    planned_write = std::move(write);
    planned_write.key = key;
    plan = {};
    return plan_mutation(context, {planned_write, response}, plan);
  }

  // Commits an empty PUT or append at `now_ms`, and returns the object as the index has it.
  ObjectFields commit_write(int64_t now_ms, const WriteRequest& write = {}) {
    context.now_ms = now_ms;
    plan_write(write).value();
    index.put_object(key, response.object.to_message({}));
    return index.find_key(key).value().object.value();
  }

  pb::LogRecord plan_delete(int64_t now_ms, const pb::WriteConditions& conditions = {}) {
    context.now_ms = context.min_now_ms = now_ms;
    pb::RangeRequest request;
    request.set_key(key);
    *request.mutable_delete_object() = conditions;
    pb::RangeResponse unused;
    plan = {};
    return plan_mutation(context, {request, unused}, plan) ? plan.writes.back().record.get_message() : pb::LogRecord();
  }

  pb::RangeResponse plan_request(int64_t now_ms, pb::RangeRequest request) {
    context.now_ms = context.min_now_ms = now_ms;
    request.set_key(key);
    pb::RangeResponse answer;
    plan = {};
    plan_mutation(context, {request, answer}, plan).value();
    return answer;
  }

  // Returns the request that completes the upload.
  pb::RangeRequest create_multipart(int64_t now_ms) {
    pb::RangeRequest request;
    request.mutable_create_multipart();
    const uint64_t multipart_id = plan_request(now_ms, request).upload().id().version();
    index.put_upload(key, plan.writes.back().record.get_message().put_upload());
    request.mutable_complete_multipart()->set_multipart_id(multipart_id);
    return request;
  }

  static WriteRequest make_first_append(uint32_t crc) {
    WriteRequest append;
    append.is_append = true;
    append.signed_s = 50;
    append.payload = Buffer::copy_from("a");
    append.chunk_count = 1;
    append.chunk_crc32cs[0] = crc;
    return append;
  }

  // A trip is created at 120,000 ms. Returns whether a first append with the same signing time is refused.
  bool is_recreation_refused(int64_t deleted_ms, int64_t now_ms, uint32_t crc) {
    index.remove_object(key, std::nullopt);
    commit_write(120'000, make_first_append(/*crc=*/1));
    index.remove_object(key, deleted_ms, plan_delete(deleted_ms).removed_append_stamp());
    context.now_ms = context.min_now_ms = now_ms;
    plan_write(make_first_append(crc)).value();
    return plan.matches_deleted_trip;
  }

  ManualRuntime runtime;
  MemoryBlockStore store{runtime};
  ObjectIndex index{runtime, store, pb::KeyInterval()};
  MutationContext context{.index = index, .first_lsn = 100};
  const std::string key = make_index_key(1, std::string(1024, 'k'));
  pb::ObjectInfo object;
  WriteRequest planned_write;  // `plan` refers to it.
  WriteResponse response;
  MutationPlan plan;
};

TEST_F(MutationPlanTest, SelfCopyFailsOnceItsSourceIsClosedOrDeleted) {
  pb::WriteConditions conditions;
  *conditions.mutable_if_unchanged() = object;
  WriteRequest copy;
  copy.is_self_copy = true;
  copy.conditions = conditions.SerializeAsString();
  index.put_object(key, object);
  EXPECT_TRUE(plan_write(copy));

  object.set_is_final(true);
  index.update_object(key, object);
  EXPECT_TRUE(has_error(plan_write(copy), ErrorCode::kPreconditionFailed));

  index.remove_object(key, std::nullopt);
  EXPECT_TRUE(has_error(plan_write(copy), ErrorCode::kPreconditionFailed));
}

TEST_F(MutationPlanTest, SelfCopiedPartWithoutAFingerprintIsInvalid) {
  index.put_object(key, object);
  pb::UploadInfo part;
  part.set_is_self_copy(true);
  const std::array<const pb::UploadInfo*, 1> parts{&part};
  EXPECT_TRUE(has_error(check_self_copied_parts({}, parts, {}, index.find_key(key).value()), ErrorCode::kInvalidPart));
}

TEST_F(MutationPlanTest, FullChunkWithHoldFitsInRecordsBesideTheLargestAttributes) {
  // 8 KiB of headers, 10 tags of 384 four-byte characters, and 8 KiB of part checksums.
  pb::ObjectAttributes attributes;
  attributes.add_headers()->set_value(std::string(8192 + (10 * 384 * 4) + 8192, 'a'));
  object.set_attributes(attributes.SerializeAsString());
  index.put_object(key, object);

  pb::ObjectAttributes hold;
  set_legal_hold(hold, true);
  WriteRequest append;
  append.is_append = true;
  append.append_offset = object.size();
  append.attributes = hold.SerializeAsString();
  append.payload = Buffer::copy_from(std::string(kMaxRecordPayloadSize, 'b'));
  append.chunk_count = 1;
  ASSERT_TRUE(plan_write(append));
  EXPECT_TRUE(has_legal_hold(plan.writes.back().record.get_message().set_attributes()));
  for (LogWrite& write : plan.writes) {
    std::string metadata;
    encode_log_record(write.record, {}, metadata);
    EXPECT_LE(metadata.size() + write.payload.size(), kMaxRecordContentSize);
  }
}

TEST_F(MutationPlanTest, DateOfAnEarlierStateNeverCountsAsUnmodified) {
  WriteRequest close;
  close.is_append = close.is_final = true;
  EXPECT_FALSE(commit_write(120'100).is_modified_since(120));
  EXPECT_TRUE(commit_write(120'900).is_modified_since(120));
  EXPECT_TRUE(commit_write(3'000).is_modified_since(120)) << "after the clock was corrected";
  EXPECT_TRUE(commit_write(121'000).is_identified_by_time(121));
  const ObjectFields closed = commit_write(121'500, close);
  EXPECT_TRUE(closed.is_modified_since(121));
  EXPECT_FALSE(closed.is_modified_since(122));

  pb::WriteConditions conditions;
  conditions.set_if_modified_s(121);
  EXPECT_FALSE(plan_delete(130'000, conditions).has_remove_object());
}

TEST_F(MutationPlanTest, UploadIsDatedByItsStartButModifiedUntilItsCompletion) {
  const ObjectFields uploaded = plan_request(130'000, create_multipart(120'500)).object();
  EXPECT_EQ(uploaded.get_last_modified_s(), 120);
  EXPECT_EQ(uploaded.modified_ms, 130'000) << "which lifecycle rules use";
  EXPECT_TRUE(uploaded.is_identified_by_time(120));
  EXPECT_FALSE(uploaded.is_modified_since(120));
  EXPECT_TRUE(uploaded.is_modified_since(129));
  EXPECT_FALSE(uploaded.is_modified_since(130));

  index.put_object(key, uploaded.to_message({}));
  EXPECT_EQ(commit_write(140'000, make_first_append(/*crc=*/1)).get_last_modified_s(), 140);
}

TEST_F(MutationPlanTest, OnlySmallAppendsAtClusterVersionThreeAreCounted) {
  WriteRequest append = make_first_append(/*crc=*/1);
  const auto commit_append = [&](size_t length) {
    append.payload = Buffer::copy_from(std::string(length, 'a'));
    append.chunk_count = length == 0 ? 0 : 1;
    const ObjectFields appended = commit_write(120'000, append);
    append.append_offset = appended.size;
    return appended.small_append_count;
  };
  context.cluster_version = {.number = 2};
  EXPECT_EQ(commit_append(1), 0);
  EXPECT_EQ(commit_append(1), 0);
  context.cluster_version = kNewClusterVersion;
  EXPECT_EQ(commit_append(20 << 10), 0);
  EXPECT_EQ(commit_append(1), 1);
  EXPECT_EQ(commit_append(20 << 10), 1);
  EXPECT_EQ(commit_append(0), 1);
  EXPECT_EQ(commit_append(1000), 2);
  EXPECT_EQ(commit_write(120'000).small_append_count, 0) << "a PUT replaces the chunks";
}

TEST_F(MutationPlanTest, DateCorrectionChangesOnlyTheNamedVersionOrUpload) {
  pb::RangeRequest correction;
  correction.set_correct_date(commit_write(120'000).version);
  correction.set_received_s(150);
  plan_request(120'000, correction);
  ASSERT_EQ(plan.writes.size(), 1);
  EXPECT_EQ(plan.writes[0].record.updated_object.value_or(ObjectFields()).modified_ms, 150'000);

  ++context.first_lsn;
  correction.set_correct_date(create_multipart(120'000).complete_multipart().multipart_id());
  plan_request(120'000, correction);
  ASSERT_EQ(plan.writes.size(), 1);
  EXPECT_EQ(plan.writes[0].record.get_message().put_upload().created_ms(), 150'000);

  correction.set_correct_date(correction.correct_date() + 1);
  plan_request(120'000, correction);
  EXPECT_TRUE(plan.writes.empty());
}

TEST_F(MutationPlanTest, UploadIsNotDatedBeforeAWriteThatOvertookIt) {
  const pb::RangeRequest completion = create_multipart(120'500);
  commit_write(125'000);
  const ObjectFields uploaded = plan_request(130'000, completion).object();
  EXPECT_EQ(uploaded.get_last_modified_s(), 125);
  EXPECT_TRUE(uploaded.is_modified_since(125));
}

TEST_F(MutationPlanTest, UploadSharesItsSecondWithAnObjectThatWasDeletedDuringIt) {
  commit_write(120'100);
  const pb::RangeRequest completion = create_multipart(120'500);
  index.remove_object(key, std::nullopt);
  EXPECT_TRUE(ObjectFields(plan_request(130'000, completion).object()).is_modified_since(120));
}

TEST_F(MutationPlanTest, UploadThatOutlastsTheMarksMayShareItsSecond) {
  const pb::RangeRequest completion = create_multipart(120'500);
  EXPECT_FALSE(ObjectFields(plan_request(120'499 + kMarkLifetimeMs, completion).object()).is_modified_since(120));
  const ObjectFields uploaded = plan_request(120'500 + kMarkLifetimeMs, completion).object();
  EXPECT_EQ(uploaded.get_last_modified_s(), 120);
  EXPECT_TRUE(uploaded.is_modified_since(120));
}

TEST_F(MutationPlanTest, SlowPutIsDatedByItsStartOnlyAfterTheUpgrade) {
  WriteRequest put;
  put.transfer_ms = 5'000;
  EXPECT_EQ(commit_write(120'000, put).get_last_modified_s(), 115);
  context.cluster_version = {};
  EXPECT_EQ(commit_write(130'000, put).get_last_modified_s(), 130);
}

TEST_F(MutationPlanTest, PipelinedPutFollowsTheDateOfItsPredecessor) {
  context.uncommitted_version = 99;
  context.uncommitted_modified_ms = 120'000;
  EXPECT_TRUE(commit_write(3'000).is_modified_since(120));
}

TEST_F(MutationPlanTest, DateOfADeletedObjectIsKeptUntilItsSecondHasPassed) {
  commit_write(120'100);
  EXPECT_EQ(plan_delete(121'000).removed_modified_ms(), 0);
  index.remove_recent_object(key, plan_delete(120'999).removed_modified_ms());
  const ObjectFields successor = commit_write(3'000);
  EXPECT_TRUE(successor.is_modified_since(120));
  EXPECT_FALSE(successor.replaces_trip);
}

TEST_F(MutationPlanTest, OtherBytesRecreateATripOnlyWhileTheSecondOfTheirSignatureMayLast) {
  EXPECT_TRUE(is_recreation_refused(120'400, 120'900, /*crc=*/1));
  EXPECT_FALSE(is_recreation_refused(120'400, 120'900, /*crc=*/2));
  EXPECT_TRUE(is_recreation_refused(121'000, 121'001, /*crc=*/2));
  EXPECT_TRUE(is_recreation_refused(120'001, 121'001, /*crc=*/2));
}

TEST_F(MutationPlanTest, TombstoneKeepsTheFingerprintForThePreviousVersion) {
  const auto fingerprint = static_cast<uint32_t>(commit_write(120'000, make_first_append(/*crc=*/1)).append_stamp);
  EXPECT_EQ(static_cast<uint32_t>(plan_delete(130'000).removed_append_stamp()), fingerprint);
}

TEST_F(MutationPlanTest, DeletionOutlastsEveryEarlierSignature) {
  constexpr int64_t kMaxSignatureLifetimeMs = (kMaxPresignedLifetimeSeconds + kMaxClockSkewSeconds) * 1000;
  EXPECT_TRUE(is_recreation_refused(121'000, 121'000 + kMaxSignatureLifetimeMs, /*crc=*/1));
}

TEST_F(MutationPlanTest, AppendOnlyCredentialRecreatesATripAfterADay) {
  index.remove_object(key, 120'000);
  WriteRequest append = make_first_append(/*crc=*/1);
  append.forbids_recreation = true;
  context.now_ms = context.min_now_ms = 119'999 + kDayMs;
  EXPECT_TRUE(has_error(plan_write(append), ErrorCode::kPermissionDenied));
  context.now_ms = context.min_now_ms = 120'000 + kDayMs;
  EXPECT_TRUE(plan_write(append));
}

TEST_F(MutationPlanTest, UploadThatWasOnlyClosedLeavesATombstone) {
  object.set_is_final(true);
  index.put_object(key, object);
  EXPECT_EQ(plan_delete(120'000).remove_object(), 120'000);
}

TEST_F(MutationPlanTest, Md5DoesNotMatchTheAppendsOfASuccessorAfterEightDays) {
  index.remove_object(key, 120'000);
  WriteRequest put;
  put.digests.md5 = Md5Digest("0123456789abcdef");
  context.min_now_ms = 120'000 + (8 * kDayMs);
  const std::string etag = format_etag(commit_write(context.min_now_ms, put));
  const ObjectFields successor = commit_write(context.min_now_ms, make_first_append(/*crc=*/1));
  EXPECT_FALSE(matches_current_or_earlier_etag(successor.to_message({}), etag, /*start_offset=*/0));
}

}  // namespace
}  // namespace zonestore
