#include "range/key_generation.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "index/encoding.h"
#include "index/index.pb.h"
#include "protocol/keys.h"
#include "range/committed_state.h"
#include "range/late_request_guard.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

enum class Mutation : uint8_t { kPut, kAppend, kDelete, kExpire };

struct SteppedRuntime final : ManualRuntime {
  int64_t get_unix_time_ms() const override { return ManualRuntime::get_unix_time_ms() + offset_ms; }
  void step_unix_time(Duration step) { offset_ms += step / 1ms; }

  int64_t offset_ms = 0;
};

// The planner, the guard and the index of one range, with the log after its checkpoint.
struct KeyGenerationTest : testing::Test {
  KeyGenerationTest() { fail_over(); }

  ObjectIndex& get_index() { return state->get_index(); }

  void fail_over() {
    state.emplace(runtime, store, pb::KeyInterval(), IndexOptions());
    runtime.run_task(get_index().open_runs(sources)).value();
    for (const pb::LogRecord& record : log_tail) state->apply_record(record, {});
    runtime.run_task(get_index().load_all_blocks()).value();
  }

  void write_checkpoint() {
    get_index().freeze_mutations();
    sources = {{.state = runtime.run_task(get_index().write_checkpoint()).value().state}};
    log_tail.clear();
  }

  void merge_runs() {
    while (runtime.run_task(get_index().merge_runs(MergeMode::kAllRuns)).value()) {
    }
  }

  // Returns the generation in the response.
  uint64_t execute_mutation(const std::string& key, Mutation mutation) {
    WriteRequest write;
    write.key = key;
    write.is_append = mutation == Mutation::kAppend;
    WriteResponse write_response;
    pb::RangeRequest request;
    request.set_key(key);
    request.mutable_delete_object();
    if (mutation == Mutation::kExpire) request.set_expiration_settings_version(1);
    pb::RangeResponse response;
    RangeCall call = mutation >= Mutation::kDelete ? RangeCall(request, response) : RangeCall(write, write_response);
    uint64_t generation = 0;
    call.generation = &generation;
    call.origin.is_prompt = true;
    const LateRequestGuard::Request guarded{
        .call = call, .index = get_index(), .arrival_time = runtime.get_time(), .cluster_version = kNewClusterVersion};
    MutationPlan plan;
    Result<void> status = plan_mutation({get_index(), next_lsn++, runtime.get_unix_time_ms()}, call, plan);
    EXPECT_TRUE(guard.check_plan(guarded, plan, std::move(status)));
    guard.add_mark(guarded, plan);
    for (LogWrite& planned : plan.writes) {
      std::string metadata;
      encode_log_record(planned.record, {}, metadata);
      EXPECT_TRUE(log_tail.emplace_back().ParseFromString(metadata));
      state->apply_record(log_tail.back(), {});
    }
    return generation;
  }

  uint64_t get_generation(const std::string& key) {
    return compute_generation(key, get_index().find_key(key).value(), kNewClusterVersion);
  }

  SteppedRuntime runtime;
  MemoryBlockStore store{runtime};
  std::optional<CommittedState> state;
  LateRequestGuard guard{runtime};
  std::vector<IndexSource> sources;
  std::vector<pb::LogRecord> log_tail;
  uint64_t next_lsn = 1;
  const std::string first_key = make_index_key(1, "first");
};

TEST_F(KeyGenerationTest, NoGenerationReturnsAfterALaterMutation) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const std::array keys = {first_key, make_index_key(1, "second"), make_index_key(1, "third")};
  std::map<std::string, uint64_t> mutation_counts;
  std::map<uint64_t, uint64_t> count_by_generation;
  for (int step = 0; step < 30'000; ++step) {
    const std::string& key = keys[random() % keys.size()];
    const bool has_object = get_index().find_key(key).value().object.has_value();
    switch (random() % 12) {
      case 0:
      case 1:
        execute_mutation(key, has_object || key != first_key ? Mutation::kPut : Mutation::kAppend);
        ++mutation_counts[key];
        break;
      case 2:
      case 3:
      case 4:
        execute_mutation(key, has_object && random() % 2 == 0 ? Mutation::kExpire : Mutation::kDelete);
        ++mutation_counts[key];
        break;
      case 5:
        get_index().limit_marks(random() % 4 == 0 ? 0 : UINT64_MAX);
        write_checkpoint();
        break;
      case 6:
        merge_runs();
        break;
      case 7:
        fail_over();
        break;
      case 8:
        runtime.step_unix_time(std::array<Duration, 5>{-31min, -1ms, 1ms, 31min, 9 * 24h}[random() % 5]);
        break;
      case 9:
        runtime.step_unix_time(31min);
        break;
      default:
        break;
    }
    for (const std::string& checked_key : keys) {
      const uint64_t count = mutation_counts[checked_key];
      ASSERT_EQ(count_by_generation.try_emplace(get_generation(checked_key), count).first->second, count)
          << "step=" << step;
    }
  }
}

TEST_F(KeyGenerationTest, MissingKeyKeepsItsGenerationWhileNoMarkIsDiscarded) {
  const std::string other_key = make_index_key(1, "other");
  const uint64_t unused = get_generation(other_key);
  execute_mutation(first_key, Mutation::kPut);
  const uint64_t deleted = execute_mutation(first_key, Mutation::kDelete);
  for (int round = 0; round < 3; ++round) {
    fail_over();
    EXPECT_EQ(get_generation(first_key), deleted);
    EXPECT_EQ(get_generation(other_key), unused);
    runtime.step_unix_time(9min);
    write_checkpoint();
    merge_runs();
  }
}

TEST_F(KeyGenerationTest, ContinuousDeletionsChangeAnUnusedKeyOncePerMarkLifetime) {
  const std::string unused_key = make_index_key(1, "unused");
  std::set<uint64_t> generations;
  for (int minute = 0; minute < 180; ++minute) {
    execute_mutation(make_index_key(1, fmt::format("expired-{}", minute)), Mutation::kPut);
    if (minute >= 40) execute_mutation(make_index_key(1, fmt::format("expired-{}", minute - 40)), Mutation::kExpire);
    execute_mutation(make_index_key(1, fmt::format("deleted-{}", minute)), Mutation::kDelete);
    write_checkpoint();
    merge_runs();
    generations.insert(get_generation(unused_key));
    runtime.step_unix_time(1min);
  }
  EXPECT_LE(generations.size(), 1 + (180 / 30));
}

TEST_F(KeyGenerationTest, CheckpointOfAnEarlierReleaseReturnsNoGeneration) {
  const uint64_t unused = get_generation(first_key);
  execute_mutation(first_key, Mutation::kDelete);
  runtime.step_unix_time(31min);
  write_checkpoint();
  pb::IndexState stored;
  ASSERT_TRUE(stored.ParseFromString(std::string(lsm::verify_trailer(sources.front().state).value())));
  stored.clear_mark_horizon();
  sources.front().state = stored.SerializeAsString();
  lsm::append_trailer(sources.front().state);
  fail_over();
  EXPECT_NE(get_generation(first_key), unused);
}

}  // namespace
}  // namespace zonestore
