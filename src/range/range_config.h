#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "index/object_index.h"
#include "protocol/replication.h"
#include "runtime/runtime.h"

namespace zonestore {

class Range;

struct RangeConfig {
  // A checkpoint starts when the log's tail reaches any of these bounds. They limit the work of a failover.
  uint64_t max_tail_records = 8192;
  size_t max_tail_segments = 48;
  Duration max_tail_age = 30s;

  // The longest time that a request waits for others to share its round, unless the BatchPacer batches.
  Duration max_round_interval = 5ms;

  Replication replication = Replication::kRelay;

  // The log yields between commits once they have dropped this many chunks, which takes about 4 ms.
  uint64_t dropped_chunks_per_yield = 131'072;

  // The log moves to a standby segment after this long without progress, or longer while rounds are slow.
  Duration min_hedge_delay = 25ms;

  // Appends to young and to old trips go to separate segments, whose data then expires at more similar times.
  // It costs an open segment and smaller rounds, so it needs a range of this size and a cluster that is 75% full.
  // It pauses while rounds are shared, because it would double their messages and their padding.
  size_t min_segments_to_separate_ages = 200;

  // See Allowance. It is 16 of a vehicle's appends. Tests reduce it.
  uint64_t min_allowance_bytes = uint64_t{1} << 20;

  IndexOptions index;
  // Called with the index key of each object that a committed record changes. It must not call the range.
  std::function<void(std::string_view)> on_object_changed;
  // Its task runs from the end of the recovery until the range stops, and provides the QuotaGuard.
  std::function<Task<>(Range&)> serve_quotas;
};

}  // namespace zonestore
