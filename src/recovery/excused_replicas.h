#pragma once

#include <span>

#include "recovery/witness_rule.h"
#include "segment/root_store.h"
#include "segment/segment_services.h"

// After three failures, or a mistaken declaration of loss, recovery may fix the end of a log below committed records.
// These functions keep such a loss from being silent, and keep the records. See pb::ExcusedReplica.
namespace zonestore {

// The root keeps a bounded number: the oldest that have not returned are dropped first.
void add_excused_replicas(pb::RangeRoot& root, std::span<const pb::ExcusedReplica> replicas);

// Returns the replicas of `segments` whose summaries could disprove that the log ends at `last_lsn`.
std::vector<pb::ExcusedReplica> list_excused_replicas(std::span<const SealedSegment> segments, uint64_t last_lsn);

// If so, its zone must not be reset.
bool is_excused_replica(const pb::RangeRoot& root, uint64_t replica_id);

// Reads each excused replica that returns. It leaves the root unless it reports a discarded record as committed; then
// it stays until an operator drains its drive. Returns when none is left.
Task<> verify_excused_replicas(SegmentServices& services, RootStore& root_store);

}  // namespace zonestore
