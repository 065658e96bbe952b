#include "range/late_request_guard.h"

#include <gtest/gtest.h>

#include "policy/etag.h"
#include "range/committed_state.h"
#include "range/key_generation.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

enum class Verdict : uint8_t { kExecuted, kWaits, kRefused, kFailed };
using enum Verdict;

// How a request differs from a timely one on a new connection of a client with a correct clock.
struct Delivery {
  Duration clock_offset{};
  Duration delay{};
  Duration head_age{};  // The part of `delay` that followed its first byte.
  bool is_presigned = false;
  bool has_awaited_close = false;
  uint64_t connection_id = 0;
  uint32_t request_number = 0;
  std::optional<Duration> response_age;
  uint32_t bucket_created_s = 0;
  pb::WriteConditions conditions;
};

struct FakeSender final : MutationGuard {
  bool is_recent() const override { return true; }
  bool may_predate(TimePoint /*time*/) const override { return false; }
  std::optional<TimePoint> get_send_time() const override { return send_time; }
  bool may_be_abandoned() const override { return !has_awaited_close; }
  Task<Result<void>> confirm_mutation() override { co_return {}; }

  TimePoint send_time;
  bool has_awaited_close = false;
};

// The planner, the guard and the index of one range, without its log.
struct Owner {
  Owner() { open_index({}); }

  void open_index(std::vector<IndexSource> sources) {
    state.emplace(runtime, store, pb::KeyInterval(), IndexOptions());
    runtime.run_task(state->get_index().open_runs(std::move(sources))).value();
    runtime.run_task(state->get_index().load_all_blocks()).value();
    guard.emplace(runtime);
    queue_time = runtime.get_time();
  }

  void fail_over() {
    state->get_index().freeze_mutations();
    open_index({{.state = runtime.run_task(state->get_index().write_checkpoint()).value().state}});
  }

  RequestOrigin make_origin(const Delivery& delivery) const {
    const int64_t now_ms = runtime.get_unix_time_ms();
    const int64_t signed_s = (now_ms + ((delivery.clock_offset - delivery.delay) / 1ms)) / 1000;
    return {.connection_id = delivery.connection_id,
            .request_number = delivery.request_number,
            .signed_s = delivery.is_presigned ? 0 : static_cast<uint32_t>(signed_s),
            .head_age_ms = static_cast<uint32_t>(delivery.head_age / 1ms),
            .response_age_ms = delivery.response_age ? static_cast<uint32_t>(*delivery.response_age / 1ms)
                                                     : RequestOrigin::kUnknownAge,
            .bucket_created_s = delivery.bucket_created_s,
            .is_presigned = delivery.is_presigned,
            .appears_delayed = delivery.is_presigned || std::abs(now_ms - (signed_s * 1000)) >= 1100};
  }

  Verdict execute_call(RangeCall call, const Delivery& delivery) {
    call.origin = make_origin(delivery);
    call.generation = &generation;
    FakeSender sender;
    sender.send_time = runtime.get_time();
    sender.has_awaited_close = delivery.has_awaited_close;
    const LateRequestGuard::Request request{.call = call,
                                            .index = state->get_index(),
                                            .sender = &sender,
                                            .arrival_time = runtime.get_time(),
                                            .previous_queue_time = queue_time,
                                            .cluster_version = cluster_version};
    MutationPlan plan;
    Result<void> status = plan_mutation({state->get_index(), next_lsn, runtime.get_unix_time_ms()}, call, plan);
    status = guard->check_plan(request, plan, std::move(status));
    if (has_error(status, ErrorCode::kRecentlyChanged)) return kWaits;
    if (!status) return status.error().code == ErrorCode::kPossiblyLate ? kRefused : kFailed;
    queue_time = runtime.get_time();
    guard->add_mark(request, plan);
    for (LogWrite& write : plan.writes) {
      std::string metadata;
      encode_log_record(write.record, {}, metadata);
      pb::LogRecord stored;
      EXPECT_TRUE(stored.ParseFromString(metadata));
      state->apply_record(stored, {1, static_cast<uint32_t>(next_lsn++), 1});
    }
    return kExecuted;
  }

  Verdict send_write(WriteRequest write, const Delivery& delivery) {
    write.key = key;
    write.conditions = delivery.conditions.SerializeAsString();
    WriteResponse response;
    return execute_call({write, response}, delivery);
  }

  Verdict put_object(std::string_view content, const Delivery& delivery = {}) {
    WriteRequest write;
    write.digests.md5 = Md5Digest(content);
    write.payload = Buffer::copy_from(content);
    write.chunk_count = content.empty() ? 0 : 1;
    return send_write(std::move(write), delivery);
  }

  Verdict append_byte(const Delivery& delivery = {}, std::optional<uint64_t> offset = {}) {
    WriteRequest write;
    write.is_append = true;
    write.append_offset = offset.value_or(find_key().object.value_or(ObjectFields()).size);
    write.signed_s = make_origin(delivery).signed_s;
    write.payload = Buffer::copy_from("a");
    write.chunk_count = 1;
    return send_write(std::move(write), delivery);
  }

  Verdict send_request(pb::RangeRequest request, const Delivery& delivery) {
    request.set_key(key);
    pb::RangeResponse response;
    return execute_call({request, response}, delivery);
  }

  Verdict delete_object(const Delivery& delivery = {}) {
    pb::RangeRequest request;
    *request.mutable_delete_object() = delivery.conditions;
    return send_request(std::move(request), delivery);
  }

  Verdict set_tags(const Delivery& delivery = {}) {
    pb::RangeRequest request;
    request.mutable_set_tags();
    return send_request(std::move(request), delivery);
  }

  KeyState find_key() { return state->get_index().find_key(key).value(); }

  Delivery name_etag() {
    Delivery delivery;
    delivery.conditions.add_if_match(format_etag(find_key().object.value()));
    return delivery;
  }

  Delivery name_generation() {
    Delivery delivery;
    delivery.conditions.set_if_generation(compute_generation(key, find_key(), cluster_version));
    return delivery;
  }

  ManualRuntime runtime;
  MemoryBlockStore store{runtime};
  std::optional<CommittedState> state;
  std::optional<LateRequestGuard> guard;
  ClusterVersion cluster_version = kNewClusterVersion;
  std::string key = make_index_key(1, "key");
  uint64_t next_lsn = 1;
  uint64_t generation = 0;
  TimePoint queue_time;
};

const Delivery kAfterWait{.has_awaited_close = true};

struct LateRequestGuardTest : testing::Test, Owner {};

struct LateHistory {
  Duration clock_offset;
  Duration later_clock_offset;
  Duration phase;
  Duration timeout;
  Duration lateness;  // From the later mutation to the arrival of the abandoned one.
};

std::vector<LateHistory> list_late_histories() {
  const std::vector<Duration> offsets = {-300s, -5s, 0s, 5s, 300s};
  std::vector<LateHistory> histories;
  for (const Duration offset : offsets) {
    for (const Duration later_offset : offsets) {
      for (const Duration phase : {50ms, 500ms, 950ms}) {
        for (const Duration timeout : {500ms, 3000ms, 60'000ms}) {
          for (const Duration lateness : {100ms, 1500ms, 4000ms, 30'000ms, 240'000ms, 297'000ms})
            histories.push_back({offset, later_offset, phase, timeout, lateness});
        }
      }
    }
  }
  return histories;
}

// A request that waits is stopped by a close that trails it. Only a refusal stops one whose close is withheld.
TEST(LateRequestModelTest, NoLateRequestExecutesAtOnceAndOnlyAHiddenDelayIsNotRefused) {
  int unrefused_count = 0;
  for (const auto& [offset, later_offset, phase, timeout, lateness] : list_late_histories()) {
    Owner owner;
    owner.runtime.run_for(phase + timeout);
    ASSERT_EQ(owner.delete_object({.clock_offset = later_offset, .connection_id = 1}), kExecuted);
    owner.runtime.run_for(lateness);
    owner.fail_over();
    const Duration delay = timeout + lateness;
    ASSERT_EQ(owner.put_object("late", {.is_presigned = true, .connection_id = 2}), kWaits);
    const Verdict verdict = owner.put_object("late", {.clock_offset = offset, .delay = delay, .connection_id = 2});
    if (verdict == kRefused) continue;
    ASSERT_EQ(verdict, kWaits);
    ++unrefused_count;
    EXPECT_TRUE(std::chrono::abs(delay - offset) <= 2500ms ||
                std::chrono::abs(delay - (offset - later_offset)) <= 2500ms || (timeout < offset && offset <= delay))
        << offset / 1s << " " << later_offset / 1s << " " << delay / 1ms;
  }
  RecordProperty("unrefused_count", unrefused_count);
}

TEST_F(LateRequestGuardTest, NewKeysOldObjectsAndAppendsDoNotWaitWithAnyClock) {
  for (const Duration offset : {-800s, -5s, 0s, 800s}) {
    const Delivery delivery{.clock_offset = offset};
    key += "+";
    EXPECT_EQ(put_object("new", delivery), kExecuted);
    EXPECT_EQ(append_byte(delivery), kExecuted);
    runtime.run_for(31min);
    EXPECT_EQ(put_object("other", delivery), kExecuted);
    key += "+";
    for (int count = 0; count < 3; ++count) EXPECT_EQ(append_byte(delivery), kExecuted);
  }
}

TEST_F(LateRequestGuardTest, PresignedRequestWaitsBeforeItChangesAnObjectOfAnyAge) {
  ASSERT_EQ(put_object("new", {.is_presigned = true}), kExecuted);
  runtime.run_for(24h);
  EXPECT_EQ(delete_object({.is_presigned = true}), kWaits);
}

TEST_F(LateRequestGuardTest, WrongClockPassesAtItsRetryAndThenNeedsNone) {
  ASSERT_EQ(put_object("first"), kExecuted);
  Delivery slow{.clock_offset = -60s};
  EXPECT_EQ(put_object("second", slow), kRefused);
  EXPECT_EQ(put_object("second", slow), kRefused);
  runtime.run_for(1500ms);
  EXPECT_EQ(put_object("second", slow), kWaits);
  slow.has_awaited_close = true;
  EXPECT_EQ(put_object("second", slow), kExecuted);
  runtime.run_for(20s);
  EXPECT_EQ(put_object("third", slow), kExecuted);
}

TEST_F(LateRequestGuardTest, WrongClockThatRetriesSlowlyPassesAtItsThirdAttempt) {
  ASSERT_EQ(put_object("first"), kExecuted);
  for (const Verdict expected : {kRefused, kRefused, kWaits}) {
    EXPECT_EQ(delete_object({.clock_offset = 5s}), expected);
    runtime.run_for(1min);
  }
}

TEST_F(LateRequestGuardTest, OnlyTheSameRequestIsARetry) {
  ASSERT_EQ(put_object("first"), kExecuted);
  const Delivery late{.delay = 60s};
  EXPECT_EQ(put_object("second", late), kRefused);
  runtime.run_for(1500ms);
  EXPECT_EQ(put_object("third", late), kRefused);
  EXPECT_EQ(delete_object(late), kRefused);
  EXPECT_EQ(put_object("second", late), kWaits);
}

TEST_F(LateRequestGuardTest, OvertakenRequestIsRefusedDespiteEveryEarlierProof) {
  ASSERT_EQ(put_object("later", {.connection_id = 7}), kExecuted);
  fail_over();
  runtime.run_for(1s);
  EXPECT_EQ(delete_object({.delay = 3s, .head_age = 3s, .is_presigned = true, .has_awaited_close = true}), kRefused);
  EXPECT_EQ(delete_object({.delay = 3s, .head_age = 3s, .connection_id = 7, .request_number = 1}), kRefused);
  EXPECT_EQ(delete_object({.delay = 1900ms, .head_age = 1900ms, .has_awaited_close = true}), kExecuted);
}

TEST_F(LateRequestGuardTest, RetryIsRefusedIfItIsOvertakenToo) {
  const Delivery slow{.delay = 3s, .head_age = 3s, .has_awaited_close = true};
  for (int attempt = 0; attempt < 3; ++attempt) {
    ASSERT_EQ(put_object("later", kAfterWait), kExecuted);
    EXPECT_EQ(put_object("slow", slow), kRefused);
    runtime.run_for(4500ms);
  }
  EXPECT_EQ(put_object("slow", slow), kExecuted);
}

TEST_F(LateRequestGuardTest, BucketThatIsDatedInTheFutureRefusesNoSlowWriter) {
  const auto created_s = static_cast<uint32_t>(runtime.get_unix_time_ms() / 1000) + 240;
  const Delivery slow{
      .delay = 2s, .head_age = 2s, .is_presigned = true, .has_awaited_close = true, .bucket_created_s = created_s};
  ASSERT_EQ(append_byte(slow), kExecuted);
  for (int count = 0; count < 3; ++count) {
    runtime.run_for(3s);
    EXPECT_EQ(append_byte({.delay = 2s, .head_age = 2s, .has_awaited_close = true, .bucket_created_s = created_s}),
              kExecuted);
  }
}

TEST_F(LateRequestGuardTest, SlowPresignedRequestOnlyWaitsUntilTheUpgradeIsFinalized) {
  cluster_version = {.number = 2};
  ASSERT_EQ(put_object("first", {.delay = 3s, .head_age = 3s, .is_presigned = true}), kExecuted);
  EXPECT_EQ(put_object("second", {.delay = 3s, .head_age = 3s, .is_presigned = true}), kWaits);
}

TEST_F(LateRequestGuardTest, SlowWriterOvertakesNoneAndHidesNoEarlierOne) {
  ASSERT_EQ(append_byte(), kExecuted);
  ASSERT_EQ(append_byte({.head_age = 20s}), kExecuted);
  EXPECT_EQ(delete_object({.delay = 10s, .head_age = 10s}), kRefused);

  runtime.run_for(1min);
  ASSERT_EQ(put_object("first", {.delay = 20s, .head_age = 20s, .has_awaited_close = true}), kExecuted);
  fail_over();
  EXPECT_EQ(put_object("second", {.delay = 20s, .head_age = 20s, .has_awaited_close = true}), kExecuted);
}

TEST_F(LateRequestGuardTest, LateAppendIsNoProofForTheNextRequestOfItsConnection) {
  ASSERT_EQ(append_byte({.connection_id = 1}), kExecuted);
  ASSERT_EQ(append_byte({.delay = 12s, .connection_id = 2}), kExecuted);
  EXPECT_EQ(delete_object({.delay = 7s, .connection_id = 2, .request_number = 1}), kRefused);
}

TEST_F(LateRequestGuardTest, RepeatedAppendCountsAsAChange) {
  ASSERT_EQ(append_byte({.connection_id = 1}), kExecuted);
  ASSERT_EQ(append_byte({.connection_id = 1}), kExecuted);
  ASSERT_EQ(append_byte({.connection_id = 2}, /*offset=*/1), kExecuted);
  fail_over();
  EXPECT_EQ(delete_object({.connection_id = 1, .request_number = 1}), kWaits);
  EXPECT_EQ(delete_object(name_etag()), kWaits);
  runtime.run_for(1h);
  ASSERT_EQ(append_byte({}, /*offset=*/0), kExecuted);
  EXPECT_EQ(delete_object({.delay = 5s}), kRefused);
}

TEST_F(LateRequestGuardTest, OnlyALaterRequestOfTheWritersConnectionIsProven) {
  ASSERT_EQ(put_object("first", {.connection_id = 7, .request_number = 5}), kExecuted);
  fail_over();
  EXPECT_EQ(delete_object({.connection_id = 8, .request_number = 6}), kWaits);
  EXPECT_EQ(delete_object({.connection_id = 7, .request_number = 5}), kWaits);
  EXPECT_EQ(delete_object({.clock_offset = -60s, .connection_id = 7, .request_number = 6}), kExecuted);
}

TEST_F(LateRequestGuardTest, ResponseAfterTheChangeIsAProofUntilAFailover) {
  ASSERT_EQ(put_object("first"), kExecuted);
  runtime.run_for(10s);
  EXPECT_EQ(set_tags({.response_age = 11s}), kWaits);
  EXPECT_EQ(set_tags({.response_age = 9s}), kExecuted);
  runtime.run_for(10s);
  fail_over();
  EXPECT_EQ(set_tags({.response_age = 9s}), kWaits);
}

TEST_F(LateRequestGuardTest, EtagIsAProofOnlyIfTheLastChangeAssignedItForTheFirstTime) {
  ASSERT_EQ(put_object("a"), kExecuted);
  EXPECT_EQ(put_object("b", name_etag()), kExecuted);
  EXPECT_EQ(put_object("a", name_etag()), kExecuted);
  EXPECT_EQ(delete_object(name_etag()), kWaits);

  ASSERT_EQ(put_object("c", kAfterWait), kExecuted);
  ASSERT_EQ(set_tags(kAfterWait), kExecuted);
  EXPECT_EQ(delete_object(name_etag()), kWaits);

  ASSERT_EQ(append_byte(), kExecuted);
  EXPECT_EQ(put_object("c", name_etag()), kExecuted);
  EXPECT_EQ(delete_object(name_etag()), kWaits);
}

TEST_F(LateRequestGuardTest, FormerEtagsSurviveAFailoverForTheMarkLifetime) {
  ASSERT_EQ(put_object("plain"), kExecuted);
  ASSERT_EQ(put_object("0", kAfterWait), kExecuted);
  for (int number = 1; number < 1000; ++number) {
    if (number % 100 == 0) fail_over();
    ASSERT_EQ(put_object(std::to_string(number), number % 2 == 0 ? kAfterWait : name_etag()), kExecuted);
  }
  for (const char* content : {"plain", "0", "1", "998"}) {
    ASSERT_EQ(put_object(content, kAfterWait), kExecuted);
    EXPECT_EQ(delete_object(name_etag()), kWaits) << content;
  }
  runtime.run_for(31min);
  ASSERT_EQ(put_object("1"), kExecuted);
  EXPECT_EQ(put_object("2", name_etag()), kExecuted);
  state->get_index().limit_marks(0);
  state->get_index().freeze_mutations();
  runtime.run_task(state->get_index().write_checkpoint()).value();
  EXPECT_EQ(delete_object(name_etag()), kWaits);
  fail_over();
  EXPECT_EQ(delete_object(name_etag()), kWaits);
}

TEST_F(LateRequestGuardTest, GenerationIsAProofOfTheChangeThatAssignedIt) {
  ASSERT_EQ(delete_object(), kExecuted);
  const Delivery missing = name_generation();
  EXPECT_EQ(generation, missing.conditions.if_generation());
  fail_over();
  EXPECT_EQ(append_byte(missing), kExecuted);
  const Delivery created = name_generation();
  EXPECT_EQ(generation, created.conditions.if_generation());
  EXPECT_EQ(append_byte(missing), kFailed);
  EXPECT_EQ(append_byte(created), kExecuted);
  EXPECT_EQ(delete_object(created), kFailed);
  ASSERT_EQ(delete_object(kAfterWait), kExecuted);
  EXPECT_EQ(append_byte(missing), kFailed);

  const Delivery deleted = name_generation();
  runtime.run_for(1h);
  fail_over();
  EXPECT_EQ(append_byte(deleted), kExecuted);
}

TEST_F(LateRequestGuardTest, GenerationOfAnAppendOrOfTagsIsAProof) {
  for (const bool sets_tags : {false, true}) {
    key = make_index_key(1, sets_tags ? "tagged" : "appended");
    ASSERT_EQ(append_byte(), kExecuted);
    ASSERT_EQ(sets_tags ? set_tags(kAfterWait) : append_byte(), kExecuted);
    Delivery delivery = name_generation();
    delivery.clock_offset = -200s;
    EXPECT_EQ(delete_object(delivery), kExecuted);
  }
}

TEST_F(LateRequestGuardTest, AppendThatAppearsDelayedWaitsAfterAReplacementOrAnEmptyPut) {
  ASSERT_EQ(put_object(""), kExecuted);
  EXPECT_EQ(append_byte({.delay = 5s}), kWaits);
  ASSERT_EQ(put_object("second", kAfterWait), kExecuted);
  EXPECT_EQ(append_byte({.delay = 5s}), kWaits);
  EXPECT_EQ(append_byte(), kExecuted);
}

TEST_F(LateRequestGuardTest, RangeMarkProtectsAKeyWhoseMarkWasDiscarded) {
  const Delivery never_created = name_generation();
  ASSERT_EQ(put_object("first"), kExecuted);
  ASSERT_EQ(delete_object(kAfterWait), kExecuted);
  state->get_index().limit_marks(0);
  fail_over();
  EXPECT_EQ(find_key().mark.changed_ms, 0);
  EXPECT_EQ(put_object("late", {.delay = 5s}), kRefused);
  EXPECT_EQ(put_object("late"), kWaits);
  EXPECT_EQ(put_object("late", never_created), kFailed);
  runtime.run_for(31min);
  EXPECT_EQ(put_object("new"), kExecuted);
}

TEST_F(LateRequestGuardTest, RecreatedBucketRefusesEarlierRequestsAndDelaysNoTimelyOne) {
  const auto created_s = static_cast<uint32_t>(runtime.get_unix_time_ms() / 1000);
  cluster_version.finalization_time_ms = runtime.get_unix_time_ms();
  runtime.run_for(2s);
  EXPECT_EQ(put_object("late", {.delay = 5s, .bucket_created_s = created_s}), kRefused);
  EXPECT_EQ(put_object("late", {.is_presigned = true, .response_age = 1s, .bucket_created_s = created_s}), kWaits);
  EXPECT_EQ(put_object("new", {.bucket_created_s = created_s}), kExecuted);
  EXPECT_EQ(append_byte({.delay = 3s, .bucket_created_s = created_s}), kRefused);
  EXPECT_EQ(append_byte({.bucket_created_s = created_s}), kExecuted);
}

TEST_F(LateRequestGuardTest, ChangesBeforeTheFinalizationCauseWaitsWithoutMarks) {
  cluster_version = {};
  EXPECT_EQ(put_object("first"), kExecuted);
  EXPECT_EQ(append_byte(), kExecuted);
  EXPECT_EQ(delete_object(), kWaits);
  key += "+";
  ASSERT_EQ(delete_object(), kExecuted);
  EXPECT_EQ(put_object("late"), kWaits);
  EXPECT_EQ(find_key().mark.changed_ms, 0);
  EXPECT_EQ(generation, 0);

  cluster_version = {.number = kMaxClusterVersion, .finalization_time_ms = runtime.get_unix_time_ms()};
  runtime.run_for(14min);
  EXPECT_EQ(put_object("late"), kWaits);
  key += "+";
  EXPECT_EQ(put_object("new"), kExecuted);
  key += "+";
  runtime.run_for(15min);
  EXPECT_EQ(put_object("late", {.delay = 5s}), kWaits);
  runtime.run_for(2min);
  EXPECT_EQ(put_object("new", {.delay = 5s}), kExecuted);
}

TEST(KeyMarkTest, EncodingKeepsExtremeValues) {
  const KeyMark mark{.changed_ms = INT64_MAX,
                     .connection_id = kConnectionIdMask,
                     .request_number = UINT32_MAX,
                     .signed_s = 1,
                     .max_signed_s = UINT32_MAX,
                     .clock_offset_ms = INT32_MIN,
                     .replaced_s = 1U << 31,
                     .md5_entry_s = 7,
                     .md5_filter_s = 3U << 30,
                     .md5_filter = UINT64_MAX,
                     .start_lag_ms = kMarkLifetimeMs,
                     .assigns_etag = true};
  const EncodedMark bytes = encode_mark(mark);
  EXPECT_EQ(decode_mark(bytes.view()), mark);
  EXPECT_EQ(decode_mark(keep_only_mark_time(bytes.view())), KeyMark{.changed_ms = INT64_MAX});
  EXPECT_EQ(decode_mark(""), KeyMark());
}

}  // namespace
}  // namespace zonestore
