#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator.h"
#include "format/log_record.h"
#include "index/object_index.h"
#include "protocol/cluster_version.h"
#include "protocol/range.pb.h"
#include "protocol/target.pb.h"
#include "range/age_classifier.h"
#include "range/kept_trip_table.h"
#include "range/range_config.h"
#include "range/write_admission.h"

namespace zonestore {

class RetainedChunks;

class QuotaGuard;
class EventBacklog;
class RangeOperation;
class SegmentAllocator;
class TaskScope;
class WritableTime;
struct SegmentServices;

// One range during one epoch, on its owner's thread. It must outlive the tasks that its methods return. Any of those
// tasks may be cancelled. A commit fails with kNotOwner (no effect) or kUnknownOutcome only if the range is stopping.
class Range : public std::enable_shared_from_this<Range> {
 public:
  Range(SegmentServices& services, Coordinator& coordinator, WriteAdmission& admission, const RangeConfig& config,
        pb::RangeRoot root, int64_t revision);
  ~Range();
  // Drops the reference. If it is the last one, the index and the segment table are freed in steps.
  // Requires: the range has stopped.
  static Task<> release_in_steps(std::shared_ptr<Range> range);

  // Recovers the range and runs its background work. Ends when the range has stopped.
  Task<> run();
  // Resumes once the state is `state` or a later one.
  Task<> wait_for_state(pb::RangeState state);
  // Requires: the range is not recovering. See pb::CloseRangeRequest.
  Task<Result<pb::CloseRangeResponse>> close();
  void stop(std::string_view reason);

  // `operation` ends after this returns.
  void start_operation(RangeOperation& operation);
  Task<Result<pb::RangeResponse>> execute_request(const pb::RangeRequest& request);

  pb::RangeState get_state() const;
  // Whether the range is recovering, but answers queries. See ReadOnlyState.
  bool is_read_only() const;
  // The last root known to be stored.
  const pb::RangeRoot& get_root() const;
  // See RootStore::get_cluster_version().
  ClusterVersion get_cluster_version() const;
  // Without the fields about segments.
  pb::RangeReport make_report() const;
  std::vector<std::string> get_sampled_keys() const;

  // The rest is for maintenance, once the range serves.

  // For lookups and usage only: mutations go through the log.
  ObjectIndex& get_index();
  SegmentAllocator& get_allocator();
  // Entries may be added or removed whenever the caller suspends. A checkpoint removes unreferenced entries for which
  // this range is not the primary.
  const std::map<SegmentId, pb::Segment>& get_segments() const;
  bool is_primary(const pb::Segment& segment) const;
  // Whether a DeleteBucket has closed any generation of the bucket here.
  bool was_bucket_closed(uint64_t bucket_id) const;
  // See CommittedState for these five.
  const pb::BucketPolicy& get_bucket_policy(uint64_t bucket_id) const;
  const std::map<uint64_t, pb::BucketPolicy>& get_bucket_policies() const;
  EventBacklog& get_event_backlog();
  KeptTripTable& get_kept_trips();
  WritableTime& get_writable_time();
  // False if a write has been refused since `start_time`, or if one would be delayed for that long.
  bool has_accepted_writes(TimePoint start_time) const;
  // True for log and manifest segments that the root lists, or may soon list. They are neither collected nor repaired.
  bool is_in_root(SegmentId segment_id) const;
  // See SegmentTable::get_age_class().
  AgeClass get_age_class(SegmentId segment_id) const;
  // True if the index, a retained chunk, the root, the installed checkpoint or a pin refers to the segment, if a
  // rebuild of etcd may need it, or if usage is not yet exact. For an entry of the table, or a segment of an earlier
  // epoch, false is permanent unless the caller pins it again.
  bool is_referenced(SegmentId segment_id) const;
  // The records that an evacuation must copy: those of the index, and the retained chunks.
  SegmentUsage get_segment_usage(SegmentId segment_id) const;
  RetainedChunks& get_retained_chunks();
  // Whether a running reader may have locations in the segment. See ReadLeases.
  bool has_read_lease(SegmentId segment_id);
  bool has_reader_of_ended_version(SegmentId segment_id);
  // Stops writing to the segment and requests a checkpoint, after which neither the root nor the installed checkpoint
  // refers to it, except for index blocks that are still current (see ObjectIndex::request_block_relocation).
  void evict_segment(SegmentId segment_id);
  // Until then only etcd, and no zone, records where the previous epoch's log ends.
  bool is_epoch_recorded() const;
  // A checkpoint removes the filled log segments from the root.
  void request_checkpoint();
  // See Checkpointer::has_index_backlog().
  bool has_index_backlog() const;
  // See ReservedSpace.
  uint64_t get_unclaimed_bytes() const;

  // Returns the chunk in `record` if it is live or retained there. Requires: get_index().has_exact_usage().
  Result<std::optional<LiveChunk>> find_live_chunk(SegmentId segment_id, const pb::RecordHeader& record);
  // Adds or updates `destination`, and moves the chunks that have not changed. All commit together.
  Task<Result<void>> commit_moves(pb::Segment destination, std::vector<ChunkMove> moves);
  // Adds or updates `destination`, and makes its records the chunks of a staged body. Requires: `moves` is not empty,
  // and has one stream. Errors: also those of plan_staged_copies().
  Task<Result<void>> commit_copies(pb::Segment destination, uint64_t bucket_generation, std::vector<ChunkMove> moves);
  // Replaces the replicas of each entry whose replica_version is lower.
  Task<Result<void>> commit_segments(std::vector<pb::Segment> segments);
  // Removes events from the index. Like a deletion, it needs no admission. Requires: `delivered` fits in one record.
  Task<Result<void>> commit_delivery(pb::DeliveredEvents delivered);
  // Removes the entries. Fails with kConflict, and no effect, if any is referenced. With or without ids,
  // success proves that no later epoch had served when it was called. It needs no free zone.
  Task<Result<void>> commit_release(std::vector<SegmentId> segment_ids);

  // These are for RangeConfig::serve_quotas.

  const RangeConfig& get_config() const;
  uint64_t get_committed_lsn() const;
  void set_quota_guard(QuotaGuard* guard);
  // Whether the writes of any bucket need the guard's consent.
  bool has_quotas() const;
  // Makes that true for the bucket, also for every later owner of these keys.
  Task<Result<void>> enable_quotas(uint64_t bucket_id);

 private:
  struct Components;

  Task<Result<void>> recover_state(TaskScope* scope);
  Task<> recover_and_serve(TaskScope* scope);
  Task<Result<void>> write_closed_root();

  std::unique_ptr<Components> parts_;
};

}  // namespace zonestore
