#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/stream_key.h"
#include "maintenance/survey.h"
#include "maintenance/victim_score.h"

namespace zonestore {

// Copies the live chunks of GC victims into survivor segments. A stream is an open survivor segment on the targets of
// its victims, so that each target copies from its own replica. Open segments are partly empty, so a range has few
// streams; without a free one, a victim first fills up the cheapest stream over the network.
class SurvivorWriter {
 public:
  using ClosedCallback = std::function<void(SegmentId, const SegmentLayout&)>;

  SurvivorWriter(const MaintenanceContext& context, const SegmentReleaser& releaser, ClosedCallback on_segment_closed)
      : context_(context), releaser_(releaser), on_segment_closed_(std::move(on_segment_closed)) {}

  // Copies `survivors` in order, in small batches, and commits the moves of each batch. Calls may be concurrent.
  // They go to `target_ids`. Once those have no zone of ZONE_CLASS_OVERFLOW, only the first victim is completed, in a
  // borrowed segment.
  Task<Result<void>> copy_survivors(std::vector<pb::Segment> victims, std::vector<Survivor> survivors,
                                    TargetTriple target_ids, bool may_defer = true);

  // False if collecting a victim with `key` now would exceed the share of GC bytes that may cross the network.
  bool is_within_network_budget(const StreamKey& key) const;

  // Returns the free fraction of the stream that victims with `key` would fill first, or 0 if they would open one.
  double get_free_fraction(const StreamKey& key) const;

  void set_main_triple_count(size_t count) { main_triple_count_ = count; }

  // Closes the streams that are mostly dead or have lost the health of a replica.
  void close_unusable_streams();
  void close_stream(SegmentId segment_id);

 private:
  struct Stream;
  struct Batch;
  struct Evacuation;

  Result<void> update_plan(Evacuation& evacuation) const;
  Result<void> pin_victims(Evacuation& evacuation) const;

  void finish_stream(const Stream& stream) const;
  bool has_suspected_target(const StreamKey& key) const;
  size_t get_stream_limit() const;

  // Returns null if a new stream may be opened.
  std::shared_ptr<Stream> find_stream(const StreamKey& key) const;
  Task<Result<std::shared_ptr<Stream>>> open_stream(StreamKey key);
  Task<Result<void>> acquire_stream(Evacuation* evacuation);
  Batch prepare_batch(Evacuation& evacuation);
  Task<Result<void>> copy_to_replicas(Batch* batch);
  Task<Result<void>> copy_batch(Batch* batch, Evacuation* evacuation);
  void account_survivor(Stream& stream, const pb::Segment& victim, const Survivor& survivor);

  const MaintenanceContext& context_;
  const SegmentReleaser& releaser_;
  ClosedCallback on_segment_closed_;
  std::map<StreamKey, std::shared_ptr<Stream>> streams_;
  std::set<StreamKey> opening_keys_;
  Condition stream_opened_;
  size_t main_triple_count_ = 0;
  double network_budget_ = 0;  // In segments.
};

}  // namespace zonestore
