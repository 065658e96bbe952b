#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "policy/kept_objects.h"

namespace zonestore {

// A range's entries with KEEP_REASON_RECENT_TRIP, in the order of their deletion. It follows the committed records, so
// it is exact once KeptTripEvictor has added the entries of the checkpoint. Each change is idempotent.
class KeptTripTable {
 public:
  struct Trip {
    std::string_view key;  // Valid until the table changes.
    uint64_t version = 0;
    uint64_t commit_lsn = 0;
    KeptCohort cohort;
  };

  // Ignores other kinds of entries.
  void add_entry(std::string_view key, const pb::UploadInfo& entry);
  void remove_version(std::string_view key, uint64_t version);
  void remove_bucket(uint64_t bucket_id);

  size_t get_trip_count() const { return trips_.size(); }
  uint64_t get_byte_count() const { return byte_count_; }
  // Visits the trips, oldest first, until `visit` returns false.
  template <typename Visitor>
  void visit_trips(Visitor visit) const {
    for (const auto& [position, trip] : trips_) {
      if (!visit(trip)) return;
    }
  }
  const pb::KeptCohorts& get_cohorts() const;

  // For a destruction in steps. The table must not be used afterwards.
  auto take_positions() { return std::move(positions_); }

 private:
  using Position = std::pair<int64_t, uint64_t>;  // The deletion time, and a unique number.
  using PositionMap = std::map<std::pair<std::string, uint64_t>, Position>;

  PositionMap::iterator remove_trip(PositionMap::iterator entry);

  PositionMap positions_;  // By key and version.
  absl::btree_map<Position, Trip> trips_;
  uint64_t byte_count_ = 0;
  uint64_t added_count_ = 0;
  mutable std::optional<pb::KeptCohorts> cohorts_;  // Absent after a change.
};

}  // namespace zonestore
