#pragma once

#include <compare>
#include <cstdint>

#include "base/result.h"
#include "protocol/cluster_version.pb.h"

// Nodes of two releases can serve one cluster, because the newer ones write and send only what the cluster version
// permits. `zonestore upgrade finalize` raises it once every node has the newer release. It never decreases.
// Readers accept every format at any time. A writer or sender of a new format asks is_feature_enabled() first.
namespace zonestore {

inline constexpr uint32_t kMinClusterVersion = 1;  // Release 0.3.0, and the data of earlier ones.
inline constexpr uint32_t kMaxClusterVersion = 3;  // Release 0.5.0. Release 0.4.0 has 2.

enum class Feature : uint8_t {
  kKeyMarks,
  kKeptObjects,
  kInitiationDates,
  kUnrecordedRevocations,
  kRehearsals,
  kChunkCopies,
  kProcessMembers,
  kCodedSegments,
  kFollowing,
  kTargetTimes,
  kRelayedAppends,
  kSessions,
  kQuotas,
  kDriveReadmission,
  kEvents,
  kPeerRevocations,
  kEncryptedWebhookSecrets,
  kTripRefusals,
  kPredecessorBacklogs,
  kSmallAppendCounts,
  kBufferedPieces,
  kRetainedReplicas,
  kCleanStops,
  kChangeGenerations,
  kCopyRecords,
  kRequestStartTimes,
  kRetryDates,
};

constexpr uint32_t get_required_version(Feature feature) {
  switch (feature) {
    case Feature::kKeyMarks:
    case Feature::kKeptObjects:
    case Feature::kInitiationDates:
    case Feature::kUnrecordedRevocations:
    case Feature::kRehearsals:
    case Feature::kChunkCopies:
    case Feature::kProcessMembers:
    case Feature::kCodedSegments:
    case Feature::kFollowing:
    case Feature::kTargetTimes:
    case Feature::kRelayedAppends:
    case Feature::kSessions:
    case Feature::kQuotas:
    case Feature::kDriveReadmission:
    case Feature::kEvents:
      return 2;
    case Feature::kPeerRevocations:
    case Feature::kEncryptedWebhookSecrets:
    case Feature::kCopyRecords:
    case Feature::kTripRefusals:
    case Feature::kPredecessorBacklogs:
    case Feature::kSmallAppendCounts:
    case Feature::kBufferedPieces:
    case Feature::kRetainedReplicas:
    case Feature::kCleanStops:
    case Feature::kChangeGenerations:
    case Feature::kRequestStartTimes:
    case Feature::kRetryDates:
      return 3;
  }
}

// Each thread learns of a finalization at its own time, usually within a second. So an owner may receive a new request
// before its range has the version, and must then answer with an error that the sender retries.
struct ClusterVersion {
  auto operator<=>(const ClusterVersion&) const = default;

  uint32_t number = kMinClusterVersion;
  // The Unix time at which the cluster left version 1, or 0 if it was created with a later one. For a range's version,
  // it is the later time at which that range left it.
  int64_t finalization_time_ms = 0;
};

inline constexpr ClusterVersion kNewClusterVersion{.number = kMaxClusterVersion};

constexpr bool is_feature_enabled(const ClusterVersion& version, Feature feature) {
  return version.number >= get_required_version(feature);
}

// For a command or request that needs `feature`. Errors: kNotImplemented (HTTP 501), which names the remedy.
Result<void> check_feature_enabled(const ClusterVersion& version, Feature feature);

ClusterVersion decode_cluster_version(const pb::ClusterVersion& message);
pb::ClusterVersion encode_cluster_version(const ClusterVersion& version);

// Raises the field `cluster_version` of `message`, which stays absent at version 1.
template <typename Message>
void raise_cluster_version(Message& message, const ClusterVersion& version) {
  if (version > decode_cluster_version(message.cluster_version()))
    *message.mutable_cluster_version() = encode_cluster_version(version);
}

// Of this binary.
pb::SoftwareVersion get_software_version();

}  // namespace zonestore
