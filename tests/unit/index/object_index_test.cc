#include "index/object_index.h"

#include <gtest/gtest.h>

#include "index/encoding.h"
#include "protocol/keys.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

constexpr SegmentId kDataSegmentId = 77;

std::string make_key(uint32_t number) { return make_index_key(1, fmt::format("{:08}/object-name", number)); }

struct ObjectIndexTest : testing::Test {
  ObjectIndexTest() {
    reopen_index({});
    load_all_blocks().value();
  }

  void reopen_index(std::vector<IndexSource> sources) { try_reopen_index(std::move(sources)).value(); }

  Result<void> try_reopen_index(std::vector<IndexSource> sources) {
    index = std::make_unique<ObjectIndex>(runtime, store, pb::KeyInterval(),
                                          IndexOptions{.block_bytes = 2048, .table_bytes = 16'384});
    store.read_call_count = 0;
    return runtime.run_task(index->open_runs(std::move(sources)));
  }

  Result<void> load_all_blocks() { return runtime.run_task(index->load_all_blocks()); }

  void put_objects(uint32_t first_number, uint32_t end_number, uint32_t stride = 1) const {
    for (uint32_t number = first_number; number < end_number; number += stride) {
      pb::ObjectInfo object;
      object.set_version(number + 1);
      index->put_chunk(make_key(number), {number + 1, 0}, 0, {kDataSegmentId, number, 100});
      index->put_object(make_key(number), object);
    }
  }

  IndexCheckpoint write_checkpoint() {
    index->freeze_mutations();
    return runtime.run_task(index->write_checkpoint()).value();
  }

  IndexCheckpoint compact_index() {
    write_checkpoint();
    while (runtime.run_task(index->merge_runs()).value()) {
    }
    return write_checkpoint();
  }

  ManualRuntime runtime;
  MemoryBlockStore store{runtime};
  std::unique_ptr<ObjectIndex> index;
};

TEST_F(ObjectIndexTest, EstimatedModificationTimeFollowsAppendsAndNewVersions) {
  const std::string key = make_key(0);
  EXPECT_EQ(index->estimate_modified_ms(key, 1), INT64_MAX);
  pb::ObjectInfo object;
  for (const auto& [version, is_final] : {std::pair(1, false), {1, false}, {1, true}, {2, true}}) {
    object.set_version(version);
    object.set_is_final(is_final);
    object.set_modified_ms(object.modified_ms() + 1000);
    index->put_object(key, object);
    EXPECT_EQ(index->estimate_modified_ms(key, version), object.modified_ms());
    EXPECT_EQ(index->estimate_modified_ms(key, version), object.modified_ms());
  }
}

TEST_F(ObjectIndexTest, OpensInOneReadAndSharesOneReadAmongColdLookups) {
  for (uint32_t run = 0; run < 4; ++run) {
    put_objects(run, 8000, 4);
    write_checkpoint();
  }
  reopen_index({{.state = write_checkpoint().state}});
  EXPECT_EQ(store.read_call_count, 1);
  const auto find_version = [&]() -> Task<uint64_t> {
    EXPECT_TRUE(has_error(index->find_object(make_key(4000)), ErrorCode::kUnavailable));
    EXPECT_TRUE((co_await index->load_missing_blocks()).has_value());
    co_return index->find_object(make_key(4000)).value().value_or(pb::ObjectInfo()).version();
  };
  std::vector<Task<uint64_t>> lookups;
  lookups.push_back(find_version());
  lookups.push_back(find_version());
  EXPECT_EQ(runtime.run_task(when_all(std::move(lookups))), std::vector<uint64_t>(2, 4001));
  EXPECT_EQ(store.read_call_count, 2);
}

TEST_F(ObjectIndexTest, SplitAtMedianKeyHalvesMemory) {
  put_objects(0, 10'000);
  const IndexCheckpoint checkpoint = write_checkpoint();
  const uint64_t parent_bytes = index->get_statistics().memory_bytes;
  reopen_index({{checkpoint.state, make_interval(index->find_median_key().value_or(""), "")}});
  ASSERT_TRUE(load_all_blocks().has_value());
  EXPECT_NEAR(static_cast<double>(index->get_statistics().object_count), 5000, 500);
  EXPECT_LT(index->get_statistics().memory_bytes, parent_bytes * 6 / 10);
}

TEST_F(ObjectIndexTest, DropOfALargeObjectContinuesInSteps) {
  constexpr uint32_t kChunkCount = 300'000;
  constexpr uint64_t kMaxChunksPerEvent = 131'072;  // IndexOptions::chunks_per_drop.
  const std::string key = make_key(0);
  for (uint32_t offset = 0; offset < kChunkCount; ++offset)
    index->put_chunk(key, {1, 0}, offset, {kDataSegmentId, offset, 1});
  write_checkpoint();
  ASSERT_EQ(index->get_live_chunk_count(), kChunkCount);
  index->drop_stream(key, {1, 0});
  const uint64_t visited_chunk_count = kChunkCount - index->get_live_chunk_count();
  EXPECT_LE(visited_chunk_count, kMaxChunksPerEvent);
  EXPECT_TRUE(index->is_drop_pending(key, {1, 7}));
  EXPECT_FALSE(index->is_drop_pending(key, {2, 0}));
  EXPECT_EQ(index->find_chunk(key, {1, 0}, kChunkCount - 1).value(), std::nullopt);

  compact_index();
  load_all_blocks().value();
  EXPECT_FALSE(index->is_drop_pending(key, {1, 0}));
  EXPECT_EQ(index->get_segment_usage(kDataSegmentId).record_count, 0);
}

TEST_F(ObjectIndexTest, MedianKeyNeedsTwoKeys) {
  put_objects(0, 1);
  EXPECT_EQ(index->find_median_key(), std::nullopt);
  put_objects(1, 2);
  EXPECT_EQ(index->find_median_key(), make_key(1));
  write_checkpoint();
  EXPECT_EQ(index->find_median_key(), make_key(1));
}

TEST_F(ObjectIndexTest, RunCountAndCheckpointTrafficAreLogarithmic) {
  for (uint32_t round = 0; round < 256; ++round) {
    put_objects(round, 25'600, 256);
    compact_index();
    ASSERT_LE(index->get_statistics().run_count, 7);
  }
  EXPECT_LT(store.written_bytes, 16 * index->get_statistics().memory_bytes);
}

TEST_F(ObjectIndexTest, MergeReleasesInputsIncrementally) {
  put_objects(0, 20'000, 2);
  write_checkpoint();
  put_objects(1, 20'000, 2);
  write_checkpoint();
  const uint64_t initial_bytes = index->get_statistics().memory_bytes;
  int step_count = 0;
  for (; runtime.run_task(index->merge_runs()).value(); ++step_count) {
    EXPECT_LT(index->get_statistics().memory_bytes, initial_bytes * 11 / 10);
  }
  EXPECT_GT(step_count, 10);
  EXPECT_EQ(index->get_statistics().run_count, 1);
}

TEST_F(ObjectIndexTest, ReclaimsDeletedChunksAtOnceAndDeletionTimesAfterEightDays) {
  put_objects(0, 1);
  for (uint32_t number = 1; number < 50'000; ++number) {
    index->put_chunk(make_key(0), {1, 0}, uint64_t{number} * 100, {kDataSegmentId, number, 100});
  }
  compact_index();
  const int64_t deleted_ms = runtime.get_unix_time_ms();
  index->remove_object(make_key(0), deleted_ms, /*append_stamp=*/UINT64_MAX - 1);
  index->drop_stream(make_key(0), {1, 0});
  EXPECT_EQ(index->get_segment_usage(kDataSegmentId).record_count, 0);
  runtime.run_for(8 * 24h);
  compact_index();
  EXPECT_LT(index->get_statistics().memory_bytes, 200);
  EXPECT_EQ(index->find_key(make_key(0)).value().deleted_ms, deleted_ms);
  EXPECT_EQ(index->find_key(make_key(0)).value().deleted_append_stamp, UINT64_MAX - 1);
  runtime.run_for(2h);
  EXPECT_TRUE(compact_index().segment_ids.empty());
  EXPECT_EQ(index->get_statistics().memory_bytes, 0);
}

TEST_F(ObjectIndexTest, RelocationReleasesSegment) {
  put_objects(0, 5000);
  const SegmentId victim_id = compact_index().segment_ids.front();
  index->request_block_relocation(victim_id);
  const IndexCheckpoint checkpoint = compact_index();
  EXPECT_EQ(index->get_segment_usage(victim_id).record_count, 0);
  std::erase_if(store.records, [&](const auto& record) { return record.first.segment_id == victim_id; });
  reopen_index({{.state = checkpoint.state}});
  ASSERT_TRUE(load_all_blocks().has_value());
  EXPECT_EQ(index->get_statistics().object_count, 5000);
}

TEST_F(ObjectIndexTest, StoresAttributesLargerThanOneRecord) {
  const std::string attributes(kMaxRecordContentSize, 'a');
  put_objects(0, 3);
  index->set_attributes(make_key(1), attributes);
  reopen_index({{.state = write_checkpoint().state}});
  ASSERT_TRUE(load_all_blocks().has_value());
  EXPECT_EQ(index->find_object(make_key(1)).value().value_or(pb::ObjectInfo()).attributes(), attributes);
}

TEST_F(ObjectIndexTest, ScanStopsWhenVisitorReturnsFalse) {
  put_objects(0, 10);
  int visit_count = 0;
  EXPECT_TRUE(
      index->scan_objects({}, [&](std::string_view, const pb::ObjectInfo&) { return ++visit_count < 3; }).has_value());
  EXPECT_EQ(visit_count, 3);
}

struct IndexCorruptionTest : ObjectIndexTest {
  IndexCorruptionTest() {
    put_objects(0, 20);
    index->put_link(make_key(3), 4, {.object_offset = 100, .stream = 9, .length = 5});
    index->put_upload(make_key(3), {});
    index->remove_object(make_key(4), runtime.get_unix_time_ms());
    state = write_checkpoint().state;
  }

  Result<void> read_index() {
    ZS_TRY(try_reopen_index({{.state = state}}));
    ZS_TRY(load_all_blocks());
    const auto accept_entry = [](std::string_view, const auto&) { return true; };
    ZS_TRY(index->list_chunks(make_key(3), 4, 0, UINT64_MAX, 10));
    ZS_TRY(index->scan_uploads({}, accept_entry));
    return index->scan_objects({}, accept_entry);
  }

  // Flips each stored bit in turn, and returns the fraction of flips that cause an error.
  double measure_detection_rate(bool recomputes_trailer) {
    double flip_count = 0;
    double error_count = 0;
    for (auto& [location, record] : store.records) {
      const Buffer original = record;
      for (size_t bit = 0; bit < original.size() * 8; ++bit, ++flip_count) {
        std::string bytes(original.view());
        bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
        if (recomputes_trailer) {
          bytes.resize(lsm::verify_trailer(original.view())->size());
          lsm::append_trailer(bytes);
        }
        record = Buffer::copy_from(bytes);
        const Result<void> result = read_index();
        // A modified directory may name a record that the store does not have.
        EXPECT_TRUE(result || has_error(result, ErrorCode::kCorruption) ||
                    (recomputes_trailer && has_error(result, ErrorCode::kNotFound)));
        if (!result) ++error_count;
      }
      record = original;
    }
    return error_count / flip_count;
  }

  std::string state;
};

TEST_F(IndexCorruptionTest, DetectsEveryBitFlip) {
  ASSERT_TRUE(read_index().has_value());
  EXPECT_EQ(measure_detection_rate(/*recomputes_trailer=*/false), 1);
}

// The other flips give well-formed blocks with different values. Sanitizers check that none is read out of bounds.
TEST_F(IndexCorruptionTest, RejectsMalformedBlocksWithValidChecksums) {
  EXPECT_GT(measure_detection_rate(/*recomputes_trailer=*/true), 0.25);
}

TEST_F(IndexCorruptionTest, RejectsTruncatedState) {
  while (!state.empty()) {
    state.pop_back();
    EXPECT_TRUE(has_error(read_index(), ErrorCode::kCorruption));
  }
}

}  // namespace
}  // namespace zonestore
