#pragma once

namespace zonestore {

// The RangeReport.stall_reason of a log that must borrow a zone, and cannot. The controller compares it.
inline constexpr const char* kZoneShortageReason = "fewer than three responsive failure domains have free zones";
// Replaces it during a step of a merge, which the borrowing checkpoint awaits.
inline constexpr const char* kIndexRewriteReason = "the index is being rewritten to free zones";

}  // namespace zonestore
