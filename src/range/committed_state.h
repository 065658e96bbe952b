#pragma once

#include <map>
#include <set>
#include <type_traits>

#include "format/log_record.h"
#include "index/object_index.h"
#include "protocol/keys.h"
#include "range/event_backlog.h"
#include "range/kept_trip_table.h"
#include "range/quota_guard.h"
#include "range/read_leases.h"
#include "range/retained_chunks.h"
#include "range/segment_table.h"
#include "range/writable_time.h"

namespace zonestore {

// Among the ranges that share a segment, only the primary repairs, collects or resets it.
inline bool is_primary_range(const pb::RangeRoot& root, const pb::Segment& segment) {
  return contains_key(root.interval(), segment.interval().start());
}

// The state machine of a range: the result of its committed records.
class CommittedState {
 public:
  CommittedState(Runtime& runtime, BlockStore& store, const pb::KeyInterval& interval, const IndexOptions& options)
      : index_(runtime, store, interval, options), retained_chunks_(runtime) {}

  // Changes to the segment table and the buckets are idempotent, so a manifest may be ahead of its LSN in them.
  void apply_record(const LogRecord& record, RecordLocation location) {
    if (quota_guard_ != nullptr) quota_guard_->count_record(record);
    apply_effects(record, record.message.get(), location);
  }
  void apply_record(const pb::LogRecord& stored, RecordLocation location) {
    apply_effects(LogRecord::extract_members(stored), &stored, location);
  }

  ObjectIndex& get_index() { return index_; }
  // See ObjectIndex::load_missing_blocks(). Errors: kUnavailable.
  Task<Result<void>> load_missing_blocks();
  // Returns the result of `lookup()`, loading the index blocks that it needs first.
  template <typename Lookup>
  Task<std::invoke_result_t<Lookup>> read_index(Lookup lookup) {
    while (true) {
      auto result = lookup();
      if (!has_error(result, ErrorCode::kUnavailable)) co_return result;
      ZS_CO_TRY(co_await load_missing_blocks());
    }
  }

  // These two are not a result of records, and in no checkpoint.
  ReadLeases& get_read_leases() { return read_leases_; }
  RetainedChunks& get_retained_chunks() { return retained_chunks_; }
  // The index's usage and that of the retained chunks.
  SegmentUsage get_segment_usage(SegmentId segment_id) const {
    const SegmentUsage live = index_.get_segment_usage(segment_id);
    const SegmentUsage retained = retained_chunks_.get_segment_usage(segment_id);
    return {.record_count = live.record_count + retained.record_count,
            .payload_bytes = live.payload_bytes + retained.payload_bytes};
  }

  EventBacklog& get_event_backlog() { return events_; }
  KeptTripTable& get_kept_trips() { return kept_trips_; }
  // Not a result of records, but in checkpoints.
  WritableTime& get_writable_time() { return writable_time_; }

  SegmentTable& get_segment_table() { return table_; }
  const std::map<SegmentId, pb::Segment>& get_segments() const { return table_.get_segments(); }
  Result<const pb::Segment*> find_segment(SegmentId segment_id) const { return table_.find_segment(segment_id); }
  // True if the index, a retained chunk, the root or a checkpoint refers to the segment, or if that is not yet known.
  bool is_referenced(SegmentId segment_id) const {
    return !index_.has_exact_usage() || get_segment_usage(segment_id).record_count > 0 ||
           table_.get_state(segment_id) != SegmentState::kClosed;
  }

  bool is_bucket_closed(uint64_t bucket_id, uint64_t generation) const;
  void close_bucket(const pb::ClosedBucket& bucket);
  // The result is empty if the bucket never had one.
  const pb::BucketPolicy& get_bucket_policy(uint64_t bucket_id) const;
  const std::map<uint64_t, pb::BucketPolicy>& get_bucket_policies() const { return bucket_policies_; }
  // In any bucket.
  bool has_notification_rules() const { return has_notification_rules_; }

  // The buckets that have, or once had, a quota on keys of this range.
  const std::set<uint64_t>& get_quota_bucket_ids() const { return quota_bucket_ids_; }
  // Null until the range serves, so it sees no replay.
  QuotaGuard* get_quota_guard() const { return quota_guard_; }
  void set_quota_guard(QuotaGuard* guard) { quota_guard_ = guard; }

  // Moves the segments out of `manifest`.
  void load_tables(pb::Manifest& manifest, const pb::KeyInterval& interval);
  void save_buckets(pb::Manifest& manifest) const;

 private:
  void apply_effects(const LogRecord& record, const pb::LogRecord* message, RecordLocation location);
  void apply_mark(const LogRecord& record, const pb::LogRecord& message);
  void apply_object_effects(std::string_view key, const pb::LogRecord& record);
  void put_bucket_policy(const pb::BucketPolicy& policy);

  ObjectIndex index_;
  SegmentTable table_;
  ReadLeases read_leases_;
  RetainedChunks retained_chunks_;
  std::map<uint64_t, uint64_t> closed_generations_;  // By bucket id.
  std::map<uint64_t, pb::BucketPolicy> bucket_policies_;
  bool has_notification_rules_ = false;
  EventBacklog events_{index_};
  KeptTripTable kept_trips_;
  WritableTime writable_time_;
  std::set<uint64_t> quota_bucket_ids_;
  QuotaGuard* quota_guard_ = nullptr;
};

}  // namespace zonestore
