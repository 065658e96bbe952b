#include "recovery/excused_replicas.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "protocol/log.pb.h"
#include "segment/summary_reader.h"

namespace zonestore {
namespace {

// A replica on a wiped drive never returns, and every update of the root writes the whole list.
constexpr size_t kMaxExcusedReplicaCount = 64;
constexpr Duration kVerificationInterval = 1s;
constexpr Duration kSummaryTimeout = 10s;

// Returns the highest LSN that the replica's records above last_lsn report as committed.
Task<Result<uint64_t>> read_committed_lsn(SegmentServices& services, const pb::ExcusedReplica& excused) {
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = excused.replica();
  request.set_seal(true);
  request.set_min_lsn(excused.last_lsn() + 1);
  ZS_CO_ASSIGN(const auto summary, co_await fetch_summary(services.targets, request, kSummaryTimeout));
  uint64_t committed_lsn = 0;
  for (const pb::RecordHeader& header : summary.records()) {
    pb::LogRecord record;
    if (record.ParseFromString(header.metadata())) committed_lsn = std::max(committed_lsn, record.committed_lsn());
  }
  co_return committed_lsn;
}

// Without `committed_lsn`, removes the replica from the root.
Task<Result<void>> store_outcome(RootStore& root_store, uint64_t replica_id, std::optional<uint64_t> committed_lsn) {
  return root_store.update_root([=](pb::RangeRoot& root) {
    for (pb::ExcusedReplica& excused : std::exchange(*root.mutable_excused_replicas(), {})) {
      if (excused.replica().replica_id() == replica_id) {
        if (!committed_lsn) continue;
        excused.set_committed_lsn(*committed_lsn);
      }
      *root.add_excused_replicas() = std::move(excused);
    }
  });
}

Task<Result<void>> verify_replica(SegmentServices& services, RootStore& root_store, pb::ExcusedReplica excused) {
  const pb::Replica& replica = excused.replica();
  const TargetInfo* target = services.view.find_target(replica.target_id());
  const ReplicaState state = services.view.get_replica_state(replica);
  if (excused.committed_lsn() > 0) {
    const bool is_dismissed = target == nullptr || target->is_draining || state == ReplicaState::kDraining;
    if (is_dismissed) co_return co_await store_outcome(root_store, replica.replica_id(), std::nullopt);
    co_return {};
  }
  if (state != ReplicaState::kHealthy && state != ReplicaState::kDraining) co_return {};
  ZS_CO_ASSIGN(const uint64_t committed_lsn, co_await read_committed_lsn(services, excused));
  if (committed_lsn <= excused.last_lsn()) {
    ZS_PROBE("recovery.excused_replica_verified");
    co_return co_await store_outcome(root_store, replica.replica_id(), std::nullopt);
  }
  ZS_PROBE("recovery.discarded_records_found");
  log_error(
      "range={:016x} has lost acknowledged writes: its log was cut at lsn={}, and replica_id={:016x} on "
      "drive_id={:016x} reports committed_lsn={}",
      root_store.get_root().range_id(), excused.last_lsn(), replica.replica_id(), replica.drive_id(), committed_lsn);
  co_return co_await store_outcome(root_store, replica.replica_id(), committed_lsn);
}

}  // namespace

void add_excused_replicas(pb::RangeRoot& root, std::span<const pb::ExcusedReplica> replicas) {
  std::vector<pb::ExcusedReplica> merged;
  std::ranges::copy_if(replicas, std::back_inserter(merged), [&](const pb::ExcusedReplica& excused) {
    return !is_excused_replica(root, excused.replica().replica_id());
  });
  for (const pb::ExcusedReplica& excused : root.excused_replicas())
    merged.insert(excused.committed_lsn() > 0 ? merged.begin() : merged.end(), excused);
  merged.resize(std::min(merged.size(), kMaxExcusedReplicaCount));
  root.mutable_excused_replicas()->Assign(merged.begin(), merged.end());
}

std::vector<pb::ExcusedReplica> list_excused_replicas(std::span<const SealedSegment> segments, uint64_t last_lsn) {
  std::vector<pb::ExcusedReplica> replicas;
  for (const SealedSegment& sealed : segments) {
    if (sealed.listing.has_last_lsn() || std::ranges::any_of(sealed.summaries, is_running_witness)) continue;
    for (int index = 0; index < kReplicaCount; ++index) {
      if (sealed.summaries[index]) continue;
      ZS_PROBE("recovery.replica_excused");
      pb::ExcusedReplica& excused = replicas.emplace_back();
      *excused.mutable_replica() = sealed.listing.segment().replicas(index);
      excused.set_start_key(sealed.listing.segment().interval().start());
      excused.set_last_lsn(last_lsn);
    }
  }
  return replicas;
}

bool is_excused_replica(const pb::RangeRoot& root, uint64_t replica_id) {
  return std::ranges::any_of(root.excused_replicas(), [&](const pb::ExcusedReplica& excused) {
    return excused.replica().replica_id() == replica_id;
  });
}

Task<> verify_excused_replicas(SegmentServices& services, RootStore& root_store) {
  // Only recovery adds to the list.
  while (!root_store.get_root().excused_replicas().empty()) {
    const auto replicas = root_store.get_root().excused_replicas();
    for (const pb::ExcusedReplica& excused : replicas)
      std::ignore = co_await verify_replica(services, root_store, excused);
    co_await services.runtime.sleep_for(kVerificationInterval);
  }
}

}  // namespace zonestore
