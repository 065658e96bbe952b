#include "recovery/witness_rule.h"

#include <algorithm>

namespace zonestore {

WitnessStrength get_witness_strength(const SealedSegment& segment) {
  int reply_count = 0;
  int undamaged_count = 0;
  int failed_count = 0;
  int gone_count = 0;
  const bool has_clean_stop = std::ranges::any_of(segment.summaries, [](const auto& summary) {
    return summary && is_intact(summary) && summary->stopped_cleanly();
  });
  for (int index = 0; index < kReplicaCount; ++index) {
    const auto& summary = segment.summaries[index];
    if (summary ? summary->rolled_back() : segment.absences[index] == Absence::kGone) {
      ++gone_count;
    } else if (summary) {
      ++reply_count;
      if (!summary->damaged()) ++undamaged_count;
    } else if (segment.absences[index] == Absence::kFailed ||
               (segment.absences[index] == Absence::kReplaced && has_clean_stop)) {
      ++failed_count;
    }
  }
  if (reply_count == kReplicaCount) return WitnessStrength::kComplete;
  if (undamaged_count > 0 && reply_count + gone_count == kReplicaCount) return WitnessStrength::kComplete;
  if (std::ranges::any_of(segment.summaries, is_running_witness)) return WitnessStrength::kSufficient;
  if (segment.listing.has_last_lsn()) return WitnessStrength::kSufficient;
  if (undamaged_count == kReplicaCount - 1 && failed_count == 1) return WitnessStrength::kSufficient;
  return WitnessStrength::kInsufficient;
}

}  // namespace zonestore
