#include "bench/history/checker.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "bench/history/linearizability.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kChunkBytes = 10;
constexpr int64_t kMaxWaitUs = 1000;

// Each added event starts after the previous one has ended.
class CheckerTest : public testing::Test {
 protected:
  HistoryEvent& add_event(HistoryEvent event) {
    if (event.key.empty()) event.key = "vehicle/trip";
    if (event.status == 0) event.status = 200;
    event.start_us = event.last_attempt_start_us = ++time_us_;
    event.end_us = ++time_us_;
    return events_.emplace_back(std::move(event));
  }

  HistoryEvent& add_append(uint64_t offset) {
    return add_event({.method = Method::kAppend,
                      .content_id = 1,
                      .offset = offset,
                      .length = kChunkBytes,
                      .object_size = offset + kChunkBytes});
  }
  HistoryEvent& add_put(uint64_t content_id) {
    return add_event({.method = Method::kPut, .content_id = content_id, .length = kChunkBytes});
  }
  HistoryEvent& add_delete() { return add_event({.method = Method::kDelete}); }
  HistoryEvent& add_get(uint64_t size, uint64_t content_id = 1) {
    return add_event({.content_id = content_id, .object_size = size});
  }
  HistoryEvent& add_not_found() { return add_event({.status = 404}); }
  HistoryEvent& add_list(std::vector<ListedObject> listing) {
    return add_event({.method = Method::kList, .key = "vehicle/", .listing = std::move(listing)});
  }

  std::string get_failed_checks() const {
    std::string checks;
    for (const Violation& violation : check_history(events_, kMaxWaitUs).violations) checks += violation.check;
    return checks;
  }

  std::vector<HistoryEvent> events_;
  int64_t time_us_ = 0;
};

TEST_F(CheckerTest, AcceptsSequentialHistory) {
  add_not_found();
  add_append(0);
  add_append(10);
  add_append(0);
  add_get(20);
  add_list({{.key = "vehicle/trip", .size = 20}});
  add_delete();
  add_not_found();
  add_list({});
  EXPECT_EQ(get_failed_checks(), "");
}

TEST_F(CheckerTest, RejectsAbandonedAttemptAfterMuchLaterMutation) {
  add_put(1).abandoned_attempt_count = 1;
  time_us_ += kMaxLateEffectUs;
  add_delete();
  add_get(10);
  EXPECT_EQ(get_failed_checks(), "read_after_delete");
}

TEST_F(CheckerTest, RejectsLostAppend) {
  add_append(0);
  add_append(10);
  add_get(10);
  EXPECT_EQ(get_failed_checks(), "stale_read");
}

TEST_F(CheckerTest, RejectsDuplicatedAppend) {
  add_append(0).abandoned_attempt_count = 1;
  add_event({.method = Method::kHead, .object_size = 20});
  EXPECT_EQ(get_failed_checks(), "stale_read");
}

TEST_F(CheckerTest, RejectsLostObject) {
  add_put(1);
  add_not_found();
  EXPECT_EQ(get_failed_checks(), "lost_object");
}

TEST_F(CheckerTest, RejectsAcknowledgedGap) {
  add_append(0);
  add_append(20);
  EXPECT_EQ(get_failed_checks(), "append_order");
}

TEST_F(CheckerTest, RejectsWrongAcknowledgedSize) {
  add_append(0).object_size = 20;
  EXPECT_EQ(get_failed_checks(), "append_size");
}

TEST_F(CheckerTest, RejectsNonRetryableError) {
  add_append(0).status = 404;
  EXPECT_EQ(get_failed_checks(), "unexpected_status");
}

TEST_F(CheckerTest, RejectsCorruptBytes) {
  add_append(0);
  add_get(10).is_corrupt = true;
  EXPECT_EQ(get_failed_checks(), "corrupt_response");
}

TEST_F(CheckerTest, AcceptsConcurrentAppendInEitherOrderButNotBoth) {
  add_append(0);
  add_append(10).end_us = 100;
  add_get(10);
  add_get(20);
  EXPECT_EQ(get_failed_checks(), "");
  add_get(10);
  EXPECT_EQ(get_failed_checks(), "stale_read");
}

TEST_F(CheckerTest, AcceptsRecreatedKeyOnlyAfterAbandonedFirstAppend) {
  add_append(0);
  add_append(10).abandoned_attempt_count = 1;
  add_append(20);
  add_delete();
  add_get(20);
  EXPECT_EQ(get_failed_checks(), "read_after_delete");
  events_.front().abandoned_attempt_count = 1;
  EXPECT_EQ(get_failed_checks(), "");
  add_get(30);
  EXPECT_EQ(get_failed_checks(), "read_after_delete");
}

TEST_F(CheckerTest, AppliesAbandonedPutAtMostOnce) {
  add_put(1).abandoned_attempt_count = 1;
  add_put(2);
  add_get(10, 1);
  EXPECT_EQ(get_failed_checks(), "");
  add_put(3);
  add_get(10, 1);
  EXPECT_EQ(get_failed_checks(), "stale_read");
}

TEST_F(CheckerTest, AcceptsLongTripWithEveryAppendRetried) {
  for (uint64_t index = 0; index < 300; ++index) add_append(index * kChunkBytes).abandoned_attempt_count = 2;
  add_delete().abandoned_attempt_count = 2;
  add_not_found();
  EXPECT_EQ(get_failed_checks(), "");
}

TEST_F(CheckerTest, RejectsKeyMissingFromListUnlessBeyondPage) {
  add_put(1).key = "vehicle/event";
  add_append(0);
  add_list({{.key = "vehicle/event", .size = 10}});
  EXPECT_EQ(get_failed_checks(), "lost_object");
  events_.back().is_truncated = true;
  EXPECT_EQ(get_failed_checks(), "");
}

TEST_F(CheckerTest, RejectsListedKeyThatWasNeverWritten) {
  add_list({{.key = "vehicle/other", .size = 10}});
  EXPECT_EQ(get_failed_checks(), "stale_read");
}

TEST_F(CheckerTest, RejectsRepeatedListEntry) {
  add_append(0);
  add_list({{.key = "vehicle/trip", .size = 10}, {.key = "vehicle/trip", .size = 10}});
  EXPECT_EQ(get_failed_checks(), "list_order");
}

TEST_F(CheckerTest, RejectsLongWaitAndUnansweredRequest) {
  add_append(0).wait_us = kMaxWaitUs + 1;
  EXPECT_EQ(get_failed_checks(), "unavailable");
  events_.clear();
  add_append(0).status = 0;
  EXPECT_EQ(get_failed_checks(), "unavailable");
}

TEST_F(CheckerTest, ReadsWrittenHistory) {
  const std::string path = fmt::format("{}history-{}.jsonl", testing::TempDir(), getpid());
  const auto writer = HistoryWriter::create_file(path).value();
  writer->write_event(add_put(UINT64_MAX));
  ASSERT_TRUE(writer->close_file());
  const auto events = read_history(path).value();
  std::filesystem::remove(path);
  EXPECT_EQ(events.at(0).content_id, UINT64_MAX);
  EXPECT_FALSE(read_history(path));
}

}  // namespace
}  // namespace zonestore::bench
