#include <gtest/gtest.h>

#include "index/discarded_marks.h"
#include "index/object_index.h"
#include "protocol/keys.h"
#include "simulation/tests/known_issue.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

std::string make_key(uint32_t number) { return make_index_key(1, fmt::format("{:08}/object-name", number)); }

struct IndexMarkTest : testing::Test {
  IndexMarkTest() { open_index({}); }

  void open_index(std::vector<IndexSource> sources, pb::KeyInterval interval = {}) {
    index.emplace(runtime, store, std::move(interval), IndexOptions{.block_bytes = 2048, .table_bytes = 16'384});
    runtime.run_task(index->open_runs(std::move(sources))).value();
    runtime.run_task(index->load_all_blocks()).value();
  }

  std::string write_checkpoint() {
    index->freeze_mutations();
    return runtime.run_task(index->write_checkpoint()).value().state;
  }

  std::string compact_index(MergeMode mode = MergeMode::kAmortized) {
    write_checkpoint();
    while (runtime.run_task(index->merge_runs(mode)).value()) {
    }
    return write_checkpoint();
  }

  KeyMark make_mark(uint32_t number) const {
    return {.changed_ms = change_time_ms, .connection_id = kConnectionIdMask, .request_number = number};
  }

  void put_objects(uint32_t count) {
    for (uint32_t number = 0; number < count; ++number) {
      pb::ObjectInfo object;
      object.set_version(number + 1);
      index->put_object(make_key(number), object);
      index->set_entry_mark(make_key(number), encode_mark(make_mark(number)).view());
    }
  }

  void delete_objects(uint32_t first_number, uint32_t end_number) {
    for (uint32_t number = first_number; number < end_number; ++number) {
      index->remove_object(make_key(number), std::nullopt);
      index->put_missing_key_mark(make_key(number), encode_mark(make_mark(number)).view());
    }
  }

  KeyMark find_mark(uint32_t number) { return index->find_key(make_key(number)).value().mark; }
  uint64_t get_memory_bytes() const { return index->get_statistics().memory_bytes; }

  ManualRuntime runtime;
  MemoryBlockStore store{runtime};
  int64_t change_time_ms = runtime.get_unix_time_ms();
  std::optional<ObjectIndex> index;
};

TEST_F(IndexMarkTest, MarksSurviveMergesAndASplit) {
  put_objects(4000);
  write_checkpoint();
  delete_objects(1000, 3000);
  const std::string state = compact_index();
  open_index({{.state = state}}, make_interval(make_key(2000), ""));
  for (uint32_t number = 2000; number < 4000; ++number) ASSERT_EQ(find_mark(number), make_mark(number));
  EXPECT_EQ(find_mark(4000), KeyMark());
}

TEST_F(IndexMarkTest, PartialChangeReplacesTheMark) {
  put_objects(2);
  write_checkpoint();
  index->set_attributes(make_key(0), "attributes");
  index->set_entry_mark(make_key(0), encode_mark(make_mark(9)).view());
  index->update_object(make_key(1), ObjectFields());
  for (int merge_count = 0; merge_count < 2; ++merge_count) {
    open_index({{.state = merge_count == 0 ? write_checkpoint() : compact_index(MergeMode::kAllRuns)}});
    EXPECT_EQ(find_mark(0), make_mark(9));
    EXPECT_EQ(find_mark(1), KeyMark());
  }
}

TEST_F(IndexMarkTest, ScanVisitsNoMarkOfADeletedKey) {
  put_objects(10'000);
  write_checkpoint();
  delete_objects(0, 10'000);
  compact_index();
  size_t visit_count = 0;
  ASSERT_TRUE(index->scan_objects(
      {}, [](std::string_view, const pb::ObjectInfo&) { return false; },
      [&](std::string_view) { return ++visit_count > 0; }));
  EXPECT_EQ(visit_count, 0);
  EXPECT_EQ(find_mark(5000), make_mark(5000));
}

TEST_F(IndexMarkTest, ExpiredMarksTakeNoSpace) {
  put_objects(4000);
  delete_objects(2000, 4000);
  compact_index();
  const uint64_t marked_bytes = get_memory_bytes();
  runtime.run_for(31min);
  EXPECT_EQ(find_mark(3000), KeyMark());
  compact_index();
  EXPECT_EQ(find_mark(0), KeyMark());
  EXPECT_LT(get_memory_bytes(), marked_bytes / 3);
}

TEST_F(IndexMarkTest, RangeMarkBoundsTheSpaceOfMarks) {
  constexpr uint64_t kMaxBytes = 100'000;
  std::string state;
  for (uint32_t number = 0; number < 50'000; number += 500) {
    change_time_ms += 10;
    delete_objects(number, number + 500);
    index->limit_marks(kMaxBytes);
    state = compact_index();
    // The filters of the discarded marks take 4 bytes per key, and double in size.
    ASSERT_LT(get_memory_bytes(), (kMaxBytes * 3 / 2) + (uint64_t{8} * number));
    ObjectIndex reopened(runtime, store, {});
    runtime.run_task(reopened.open_runs({{.state = state}})).value();
    runtime.run_task(reopened.load_all_blocks()).value();
    ASSERT_LT(reopened.get_statistics().memory_bytes, kMaxBytes * 3 / 2);
  }
  open_index({{.state = state}}, make_interval("", make_key(1)));
  const KeyState first = index->find_key(make_key(0)).value();
  EXPECT_EQ(first.mark, KeyMark());
  EXPECT_GT(first.range_mark_ms, change_time_ms - 200);
}

TEST_F(IndexMarkTest, DiscardedMarksAffectOnlyTheirKeys) {
  constexpr uint32_t kDeletionCount = 50'000;
  for (uint32_t number = 0; number < kDeletionCount; number += 500) {
    change_time_ms += 10;
    delete_objects(number, number + 500);
    index->limit_marks(100'000);
    compact_index();
  }
  uint32_t affected_count = 0;
  for (uint32_t number = 0; number < kDeletionCount; ++number) {
    const KeyState deleted = index->find_key(make_key(number)).value();
    ASSERT_GE(std::max(deleted.mark.changed_ms, deleted.range_mark_ms),
              change_time_ms - (int64_t{10} * ((kDeletionCount - 1 - number) / 500)));
    affected_count += index->find_key(make_key(kDeletionCount + number)).value().range_mark_ms != 0 ? 1 : 0;
  }
  EXPECT_LT(affected_count, kDeletionCount / 200);
}

TEST_F(IndexMarkTest, NewOwnerKnowsWhichMarksWereDiscarded) {
  delete_objects(0, 1000);
  index->limit_marks(0);
  open_index({{.state = compact_index()}});
  EXPECT_GE(index->find_key(make_key(0)).value().range_mark_ms, change_time_ms);
  const int64_t unused_key_mark_ms = index->find_key(make_key(1000)).value().range_mark_ms;
  EXPECT_KNOWN_ISSUE("overflowing-marks-delay-new-keys.md", EXPECT_EQ(unused_key_mark_ms, 0), "unused_key_mark_ms");
}

TEST(DiscardedMarksTest, KeysBeyondTheLimitCountForEveryKey) {
  constexpr size_t kMaxBytes = 65'536;
  lsm::DiscardedMarks marks(kMaxBytes);
  for (uint32_t number = 1; number <= 100'000; ++number) marks.add_key(make_key(number), number);
  EXPECT_LE(marks.get_memory_bytes(), kMaxBytes);
  for (uint32_t number = 1; number <= 100'000; ++number) ASSERT_GE(marks.find_latest_time_ms(make_key(number)), number);
  marks.remove_expired_filters(100'000 + kMarkLifetimeMs);
  EXPECT_EQ(marks.get_memory_bytes(), 0);
  EXPECT_EQ(marks.find_latest_time_ms(make_key(0)), 100'000);
}

}  // namespace
}  // namespace zonestore
