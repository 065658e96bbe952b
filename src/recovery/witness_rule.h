#pragma once

#include <array>
#include <optional>

#include "format/record_limits.h"
#include "protocol/target.pb.h"

// Decides when the summaries of a log segment are sure to list every record that committed in it.
//
// A committed record is on all three replicas. But a drive can return with older content without anyone noticing, so a
// replica whose target has restarted proves nothing by lacking a record.
namespace zonestore {

// Why a replica has no summary.
enum class Absence : uint8_t {
  kSilent,    // It may be booting, slow, partitioned or detached, none of which is a loss, however long it lasts.
  kFailed,    // Its target answers that the drive returns errors. It may yet return.
  kReplaced,  // Its target has an empty drive instead, as it does if the disk is not mounted yet.
  kGone,      // etcd records its drive as stale, or an operator has declared it lost.
};

// A log segment and the summaries of those replicas that have been sealed.
struct SealedSegment {
  pb::LogSegment listing;
  std::array<std::optional<pb::ReadSummaryResponse>, kReplicaCount> summaries;
  std::array<Absence, kReplicaCount> absences{};  // Of the other replicas.
};

// A torn tail may be damage to the last records.
inline bool is_intact(const std::optional<pb::ReadSummaryResponse>& summary) {
  return summary && !summary->damaged() && !summary->torn_tail();
}
inline bool is_running_witness(const std::optional<pb::ReadSummaryResponse>& summary) {
  return summary && is_intact(summary) && !summary->restarted();
}

enum class WitnessStrength : uint8_t {
  kInsufficient,
  // Any of these, although a further summary may spare recovery a rewrite:
  // - An intact replica has not restarted.
  // - The root fixes the segment's end, so plan_recovery() notices a missing record.
  // - Two replicas are undamaged and the third has failed. A missing record would take three failures.
  // - Two replicas are undamaged, one of their targets has stopped cleanly, and the third drive was replaced.
  kSufficient,
  // No further summary can arrive: all three replicas have answered, or one is undamaged and the silent ones are gone.
  kComplete,
};

// No passage of time makes restarted replicas sufficient. A summary of a readmitted drive counts as the stale drive
// did.
WitnessStrength get_witness_strength(const SealedSegment& segment);

}  // namespace zonestore
