#include "range/committed_state.h"

#include <gtest/gtest.h>

#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

TEST(CommittedStateTest, ParentThatClosesNoTripsDiscardsNoTime) {
  ManualRuntime runtime;
  MemoryBlockStore store(runtime);
  CommittedState state(runtime, store, {}, {});
  pb::Manifest closing;
  closing.add_bucket_policies()->mutable_events()->set_close_after_ms(500);
  closing.mutable_writable_time()->add_start_ms(1000);
  closing.mutable_writable_time()->add_end_ms(2000);
  pb::Manifest other;
  state.load_tables(closing, {});
  state.load_tables(other, {});
  EXPECT_EQ(state.get_writable_time().find_cutoff_ms(500), 1500);
}

}  // namespace
}  // namespace zonestore
