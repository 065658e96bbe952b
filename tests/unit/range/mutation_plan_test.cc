#include "range/mutation_plan.h"

#include <gtest/gtest.h>

#include "protocol/keys.h"
#include "protocol/object_attributes.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

struct MutationPlanTest : testing::Test {
  MutationPlanTest() {
    runtime.run_task(index.open_runs({})).value();
    runtime.run_task(index.load_all_blocks()).value();
    object.set_version(7);
    object.set_size(4);
  }

  Result<void> plan_write(WriteRequest write) {
    write.key = key;
    plan = {};
    return plan_mutation({.index = index, .first_lsn = 100}, {write, response}, plan);
  }

  ManualRuntime runtime;
  MemoryBlockStore store{runtime};
  ObjectIndex index{runtime, store, pb::KeyInterval()};
  const std::string key = make_index_key(1, std::string(1024, 'k'));
  pb::ObjectInfo object;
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

}  // namespace
}  // namespace zonestore
