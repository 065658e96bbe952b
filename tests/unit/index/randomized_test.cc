#include <gtest/gtest.h>

#include <set>

#include "protocol/keys.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"
#include "unit/index/random_mutator.h"

namespace zonestore {
namespace {

using Listing = std::vector<std::pair<std::string, std::string>>;

template <typename Message>
std::string serialize_optional(const std::optional<Message>& message) {
  return message ? message->SerializeAsString() : "absent";
}

// Compares ranges with the model while loads, checkpoints and merges run, fail and are cancelled concurrently.
class RandomizedIndexTest : public testing::TestWithParam<uint64_t> {
 protected:
  void run_scenario() {
    store_.error_percent = static_cast<uint32_t>(draw_below(2) * 3);
    for (uint64_t count = 2 + draw_below(80); count > 0; --count) model_[draw_key()];
    runtime_.run_task(run_operations());
  }

 private:
  struct Range {
    pb::KeyInterval interval;
    std::unique_ptr<ObjectIndex> index;
    TaskScope loader;
    TaskScope checkpointer;
    TaskScope merger;
  };

  uint64_t draw_below(uint64_t limit) { return runtime_.generate_random() % limit; }

  std::string draw_key() {
    std::string key = make_index_key(draw_below(2), "");
    const uint64_t symbol_count = draw_below(4) == 0 ? 256 : 3;
    for (uint64_t size = draw_below(draw_below(2) == 0 ? 4 : 70); size > 0; --size) {
      key.push_back(static_cast<char>(draw_below(symbol_count) - 1));
    }
    return key;
  }

  Task<> run_operations() {
    ranges_.push_back(co_await open_range({}, {}));
    for (uint64_t lsn = 1; lsn <= 3000 && !HasFailure(); ++lsn) {
      auto& entry = *std::next(model_.begin(), static_cast<ptrdiff_t>(draw_below(1 + draw_below(model_.size()))));
      Range& range = **std::ranges::find_if(
          ranges_, [&](const auto& candidate) { return contains_key(candidate->interval, entry.first); });
      RandomMutator(runtime_, *range.index, entry, lsn).apply_mutation();
      schedule_background_work(range);
      if (draw_below(4) == 0) co_await verify_key(*range.index, entry.first, entry.second);
      if (draw_below(30) == 0) co_await verify_scans(range, model_, make_interval(draw_key(), draw_key()));
      if (draw_below(30) == 0 && range.index->has_exact_usage()) {
        std::ignore = co_await range.index->load_all_blocks();  // It waits for pending drops.
        verify_usage(range, model_);
      }
      if (draw_below(150) == 0) co_await repartition_ranges();
      co_await runtime_.sleep_for(1ms * (draw_below(2) * draw_below(10)));
    }
    for (const auto& range : ranges_) co_await verify_range(*range, model_);
  }

  template <typename Function>
  auto retry_io_errors(Function function) -> decltype(function()) {
    auto result = co_await function();
    while (has_error(result, ErrorCode::kIoError)) result = co_await function();
    ZS_CHECK(result.has_value(), "{}", result.error().message);
    co_return result;
  }

  template <typename Function>
  auto run_lookup(ObjectIndex& index, Function lookup) -> Task<typename decltype(lookup())::value_type> {
    auto result = lookup();
    for (; has_error(result, ErrorCode::kUnavailable); result = lookup()) {
      co_await retry_io_errors([&] { return index.load_missing_blocks(); });
    }
    co_return std::move(result).value();
  }

  Task<std::unique_ptr<Range>> open_range(pb::KeyInterval interval, std::vector<IndexSource> sources) {
    const IndexOptions options{.block_bytes = 128U << draw_below(6),
                               .table_bytes = 1024U << draw_below(5),
                               .entries_per_step = 1 + draw_below(40),
                               .chunks_per_drop = GetParam() % 2 == 0 ? SIZE_MAX : GetParam() % 3};
    auto range = std::make_unique<Range>();
    range->interval = interval;
    range->index = std::make_unique<ObjectIndex>(runtime_, store_, interval, options);
    co_await retry_io_errors([&] { return range->index->open_runs(sources); });
    co_return range;
  }

  void schedule_background_work(Range& range) {
    ObjectIndex& index = *range.index;
    const auto schedule_task = [&](TaskScope& scope, uint64_t period, auto function) {
      if (draw_below(200) == 0) scope.cancel_tasks();
      if (!scope.empty() || draw_below(period) != 0) return;
      scope.spawn([this, function]() -> Task<> { co_await retry_io_errors(function); });
    };
    schedule_task(range.loader, 15, [&] { return index.load_all_blocks(); });
    schedule_task(range.merger, 3, [&] { return index.merge_runs(); });
    schedule_task(range.checkpointer, 10, [&] { return write_checkpoint(range); });
    if (draw_below(40) == 0) {
      store_.seal_segment();
      const SegmentId end_id =
          MemoryBlockStore::kFirstSegmentId + (store_.next_record_index / store_.records_per_segment);
      index.request_block_relocation(end_id - 1 - draw_below(5));
    }
  }

  // Sometimes verifies that the checkpoint holds exactly the mutations before the freeze.
  Task<Result<IndexCheckpoint>> write_checkpoint(Range& range) {
    const bool is_verified = draw_below(20) == 0;
    const IndexModel snapshot = is_verified ? model_ : IndexModel();
    range.index->freeze_mutations();
    ZS_CO_ASSIGN(const IndexCheckpoint checkpoint, co_await range.index->write_checkpoint());
    if (is_verified) {
      const auto copy = co_await open_range(range.interval, {{.state = checkpoint.state, .interval = range.interval}});
      co_await verify_range(*copy, snapshot);
      std::set<SegmentId> used_ids;
      for (const auto& [location, block] : store_.records) {
        if (copy->index->get_segment_usage(location.segment_id).record_count > 0) used_ids.insert(location.segment_id);
      }
      EXPECT_EQ(checkpoint.segment_ids, std::vector(used_ids.begin(), used_ids.end()));
    }
    co_return checkpoint;
  }

  // Reopens every range with new boundaries, which splits some and merges others.
  Task<> repartition_ranges() {
    std::vector<IndexSource> sources;
    for (const auto& range : ranges_) {
      range->checkpointer.cancel_tasks();
      const std::string state = (co_await retry_io_errors([&] { return write_checkpoint(*range); }))->state;
      const std::string split_key = draw_key();
      for (const pb::KeyInterval& half : {make_interval("", split_key), make_interval(split_key, "")}) {
        if (has_overlap(half, range->interval)) sources.push_back({state, intersect_intervals(half, range->interval)});
      }
    }
    ranges_.clear();
    std::set<std::string> boundaries;
    for (uint64_t count = draw_below(3); count > 0; --count) boundaries.insert(draw_key());
    std::string start;
    for (const std::string& end : boundaries) {
      ranges_.push_back(co_await open_range(make_interval(std::exchange(start, end), end), sources));
    }
    ranges_.push_back(co_await open_range(make_interval(start, ""), sources));
  }

  Task<> verify_range(Range& range, const IndexModel& model) {
    co_await verify_scans(range, model, {});
    for (const auto& [key, expected] : model) {
      if (contains_key(range.interval, key)) co_await verify_key(*range.index, key, expected);
    }
    co_await retry_io_errors([&] { return range.index->load_all_blocks(); });
    EXPECT_TRUE(range.index->has_exact_usage());
    verify_usage(range, model);
    if (const std::optional<std::string> median = range.index->find_median_key()) {
      EXPECT_TRUE(*median > range.interval.start() && contains_key(range.interval, *median));
    }
  }

  Task<> verify_key(ObjectIndex& index, const std::string& key, const KeyModel& expected) {
    EXPECT_EQ(serialize_optional(co_await run_lookup(index, [&] { return index.find_object(key); })),
              serialize_optional(expected.object));
    EXPECT_EQ((co_await run_lookup(index, [&] { return index.find_key(key); })).deleted_ms, expected.deleted_ms);
    for (const auto& [id, stream] : expected.streams) co_await verify_stream(index, key, expected, id);
    if (!expected.dropped_ids.empty()) {
      co_await verify_stream(index, key, expected, expected.dropped_ids.back());
      co_await verify_stream(index, key, expected, expected.dropped_ids[draw_below(expected.dropped_ids.size())]);
    }
  }

  Task<> verify_stream(ObjectIndex& index, const std::string& key, const KeyModel& expected, StreamId id) {
    const KeyModel::Stream stream = expected.streams.contains(id) ? expected.streams.at(id) : KeyModel::Stream();
    EXPECT_EQ(serialize_optional(co_await run_lookup(index, [&] { return index.find_upload(key, id); })),
              serialize_optional(stream.upload));
    const uint64_t start = draw_below(2) * draw_below(stream.size + 70);
    const auto next = stream.chunks.lower_bound(start);
    for (const uint64_t offset : {start, next == stream.chunks.end() ? 0 : next->first}) {
      EXPECT_EQ(co_await run_lookup(index, [&] { return index.find_chunk(key, id, offset); }),
                stream.chunks.contains(offset) ? std::optional(stream.chunks.at(offset)) : std::nullopt);
    }
    const uint64_t end = draw_below(2) == 0 ? UINT64_MAX : start + draw_below(200);
    const size_t max_count = draw_below(2) == 0 ? SIZE_MAX : draw_below(6);
    const auto chunks =
        co_await run_lookup(index, [&] { return index.list_chunks(key, id.version, start, end, max_count); });
    std::vector<ChunkTuple> tuples;
    tuples.reserve(chunks.size());
    for (const ObjectChunk& chunk : chunks)
      tuples.emplace_back(chunk.object_offset, chunk.stream, chunk.stream_offset, chunk.location);
    EXPECT_EQ(tuples, expected.list_chunks(id.version, start, end, max_count));
    if (id.stream != 0) co_return;
    const auto links = co_await run_lookup(index, [&] { return index.list_links(key, id.version); });
    const auto get_fields = [](const StreamLink& link) {
      return std::tie(link.object_offset, link.stream, link.length);
    };
    EXPECT_TRUE(std::ranges::equal(links, stream.links, {}, get_fields, get_fields));
  }

  Task<> verify_scans(Range& range, const IndexModel& model, pb::KeyInterval interval) {
    Listing objects;
    Listing uploads;
    for (const auto& [key, expected] : model) {
      if (!contains_key(range.interval, key) || !contains_key(interval, key)) continue;
      if (expected.object) objects.emplace_back(key, serialize_optional(expected.object));
      for (const auto& [id, stream] : expected.streams) {
        if (stream.upload) uploads.emplace_back(key, serialize_optional(stream.upload));
      }
    }
    const auto scan_objects = [](ObjectIndex& index, const auto&... arguments) {
      return index.scan_objects(arguments...);
    };
    const auto scan_uploads = [](ObjectIndex& index, const auto&... arguments) {
      return index.scan_uploads(arguments...);
    };
    const auto collect_listing = [&](auto scan) -> Result<Listing> {
      Listing listing;
      ZS_TRY(std::invoke(scan, *range.index, interval, [&](std::string_view key, const auto& message) {
        listing.emplace_back(key, message.SerializeAsString());
        return true;
      }));
      return listing;
    };
    EXPECT_EQ(co_await run_lookup(*range.index, [&] { return collect_listing(scan_uploads); }), uploads);
    EXPECT_EQ(co_await run_lookup(*range.index, [&] { return collect_listing(scan_objects); }), objects);
  }

  void verify_usage(const Range& range, const IndexModel& model) {
    for (auto& [segment_id, usage] : expected_usage_) usage = {};
    uint64_t object_count = 0;
    for (const auto& [key, expected] : model) {
      if (!contains_key(range.interval, key)) continue;
      if (expected.object && !get_object_key(key).empty() && get_bucket_id(key) != kCatalogBucketId) ++object_count;
      for (const auto& [id, stream] : expected.streams) {
        for (const auto& [offset, location] : stream.chunks) {
          // The mutator repeats the lowest and the highest record numbers.
          if (location.record_number + 1 > 3) expected_liveness_[location] = true;
          ++expected_usage_[location.segment_id].record_count;
          expected_usage_[location.segment_id].payload_bytes += location.length;
        }
      }
    }
    EXPECT_EQ(range.index->get_statistics().object_count, object_count);
    for (const auto& [location, is_live] : expected_liveness_) EXPECT_EQ(range.index->is_chunk_live(location), is_live);
    std::erase_if(expected_liveness_, [](const auto& entry) { return !entry.second; });
    for (auto& [location, is_live] : expected_liveness_) is_live = false;
    for (const auto& [segment_id, usage] : expected_usage_) {
      EXPECT_EQ(range.index->get_segment_usage(segment_id).record_count, usage.record_count);
      EXPECT_EQ(range.index->get_segment_usage(segment_id).payload_bytes, usage.payload_bytes);
    }
  }

  ManualRuntime runtime_{GetParam()};
  MemoryBlockStore store_{runtime_};
  IndexModel model_;
  std::map<RecordLocation, bool> expected_liveness_;  // Includes the chunks that were live at the previous check.
  std::map<SegmentId, SegmentUsage> expected_usage_;  // Includes the segments that are no longer used.
  std::vector<std::unique_ptr<Range>> ranges_;
};

TEST_P(RandomizedIndexTest, MatchesModel) { run_scenario(); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomizedIndexTest, testing::Range<uint64_t>(0, 40));

}  // namespace
}  // namespace zonestore
