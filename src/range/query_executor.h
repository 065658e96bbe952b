#pragma once

#include "range/range_log.h"
#include "range/range_operation.h"
#include "range/read_only_state.h"
#include "segment/root_store.h"

namespace zonestore {

// Answers the reads and listings of a range from its index. Each answer passes the read barrier.
class QueryExecutor {
 public:
  QueryExecutor(Runtime& runtime, const pb::KeyInterval& interval, CommittedState& state, RangeLog& log,
                const RootStore& root_store)
      : runtime_(runtime), interval_(interval), state_(state), log_(log), root_store_(root_store) {}

  void start_query(RangeOperation& operation);

  // Unless it is null, queries use it instead of the constructor's `state`, and no mutation may be started.
  const std::shared_ptr<ReadOnlyState>& get_read_only_state() const { return read_only_state_; }
  // Returns the previous one.
  std::shared_ptr<ReadOnlyState> exchange_read_only_state(std::shared_ptr<ReadOnlyState> state) {
    return std::exchange(read_only_state_, std::move(state));
  }

 private:
  // Precedes execute_query() for a listing of parts, which visits all parts of its upload without yielding.
  Task<> pace_part_listing(RangeOperation& operation);
  // Precedes execute_query() for a LIST, so that a burst of them does not share one iteration of the event loop.
  Task<> pace_key_listing(RangeOperation& operation);
  void execute_query(RangeOperation& operation, Result<void> wait_status);
  // Loads the index blocks that execute_query() lacked, and calls it again.
  Task<> repeat_query(RangeOperation& operation);

  Runtime& runtime_;
  const pb::KeyInterval& interval_;
  CommittedState& state_;
  RangeLog& log_;
  const RootStore& root_store_;
  std::shared_ptr<ReadOnlyState> read_only_state_;
  Semaphore key_listing_lock_{1};
  Semaphore part_listing_lock_{1};
  TimePoint next_part_listing_time_;
};

}  // namespace zonestore
