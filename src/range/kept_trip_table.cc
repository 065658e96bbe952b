#include "range/kept_trip_table.h"

#include "format/record_limits.h"
#include "protocol/keys.h"

namespace zonestore {

void KeptTripTable::add_entry(std::string_view key, const pb::UploadInfo& entry) {
  if (entry.kind() != pb::UPLOAD_KIND_KEPT || entry.keep_reason() != pb::KEEP_REASON_RECENT_TRIP) return;
  const uint64_t version = entry.id().version();
  const auto [position, is_new] =
      positions_.try_emplace({std::string(key), version}, entry.created_ms(), ++added_count_);
  if (!is_new) return;
  const uint64_t byte_count = kReplicaCount * (entry.kept_object().size() + key.size() + entry.ByteSizeLong());
  trips_[position->second] = {position->first.first, version, entry.commit_lsn(), {entry.created_ms(), byte_count}};
  byte_count_ += byte_count;
  cohorts_.reset();
}

void KeptTripTable::remove_version(std::string_view key, uint64_t version) {
  if (positions_.empty()) return;
  if (const auto entry = positions_.find({std::string(key), version}); entry != positions_.end()) remove_trip(entry);
}

void KeptTripTable::remove_bucket(uint64_t bucket_id) {
  auto entry = positions_.lower_bound({make_index_key(bucket_id, ""), 0});
  while (entry != positions_.end() && get_bucket_id(entry->first.first) == bucket_id) entry = remove_trip(entry);
}

KeptTripTable::PositionMap::iterator KeptTripTable::remove_trip(PositionMap::iterator entry) {
  byte_count_ -= trips_.extract(entry->second).mapped().cohort.bytes;
  cohorts_.reset();
  return positions_.erase(entry);
}

const pb::KeptCohorts& KeptTripTable::get_cohorts() const {
  if (cohorts_) return *cohorts_;
  std::vector<KeptCohort> cohorts;
  cohorts.reserve(trips_.size());
  for (const auto& [position, trip] : trips_) cohorts.push_back(trip.cohort);
  return cohorts_.emplace(encode_kept_cohorts(cohorts));
}

}  // namespace zonestore
