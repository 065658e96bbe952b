#pragma once

#include <boost/container/small_vector.hpp>

#include "index/object_index.h"
#include "protocol/cluster_version.h"
#include "protocol/range_call.h"
#include "range/keep_policy.h"
#include "range/range_log.h"

namespace zonestore {

// The records that carry out a request. A request that changes nothing has none.
struct MutationPlan {
  boost::container::small_vector<LogWrite, 1> writes;
  bool matches_deleted_trip = false;  // The request may be a delayed copy of one of its appends.
  uint64_t recent_trip_size = 0;      // If not 0, for TripAdmission::count_deleted_trip().
  std::optional<KeyState> key_state;  // The committed one, if the request depends on it. It is set after an error too.
};

struct MutationContext {
  ObjectIndex& index;
  uint64_t first_lsn = 0;  // The LSN that the first record will get.
  int64_t now_ms = 0;
  uint64_t uncommitted_version = 0;     // If not 0, the request is an unconditional PUT and replaces this version.
  int64_t min_now_ms = now_ms;          // A lower bound on the time, whereas `now_ms` is an upper bound.
  int64_t uncommitted_modified_ms = 0;  // Of `uncommitted_version`.
  ClusterVersion cluster_version = kNewClusterVersion;  // Of the range.
  KeepPolicy keep_policy{};
  int64_t confirmation_start_ms = 0;  // The sender of a write with an earlier date may have failed to correct it.
};

// Validates a mutation of one key against the committed state. Fills in the empty `plan`, and the response that `call`
// gets once the records have committed. It is a lookup in the sense of CommittedState::read_index().
// Requires: the caller holds the key's lock.
Result<void> plan_mutation(const MutationContext& context, const RangeCall& call, MutationPlan& plan);

}  // namespace zonestore
