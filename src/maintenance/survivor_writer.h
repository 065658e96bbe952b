#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "maintenance/output_key.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/survivor_list.h"
#include "maintenance/victim_score.h"
#include "runtime/task_scope.h"

namespace zonestore {

struct RangeResources {
  size_t segment_count = 0;
  double garbage_segment_count = 0;
  size_t active_segment_limit = 0;  // Its share of the drives' active zone slots.
  size_t main_triple_count = 0;
};

// Returns how many survivor segments a range may keep open.
size_t compute_output_limit(const RangeResources& resources);

// Copies the live chunks of GC victims into survivor segments. An output is an open survivor segment on the targets of
// its victims, so that each target copies from its own replica. Open segments are partly empty, so a range has few
// outputs; without a free one, a victim first fills up the cheapest output over the network.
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
  bool is_within_network_budget(const OutputKey& key) const;

  // Returns the free fraction of the output that victims with `key` would fill first, or 0 if they would open one.
  double get_free_fraction(const OutputKey& key) const;

  void set_main_triple_count(size_t count) { main_triple_count_ = count; }

  // Closes the outputs that are mostly dead or have lost the health of a replica, and keeps the others open.
  void close_unusable_outputs();
  void close_output(SegmentId segment_id);

 private:
  struct Output;
  struct Batch;
  struct Evacuation;

  Result<void> update_plan(Evacuation& evacuation) const;
  Result<void> pin_victims(Evacuation& evacuation) const;

  void finish_output(const Output& output) const;
  void send_keepalive(Output& output);
  bool has_suspected_target(const OutputKey& key) const;
  size_t get_output_limit() const;

  // Returns null if a new output may be opened.
  std::shared_ptr<Output> find_output(const OutputKey& key) const;
  Task<Result<std::shared_ptr<Output>>> open_output(OutputKey key);
  Task<Result<void>> acquire_output(Evacuation* evacuation);
  Batch prepare_batch(Evacuation& evacuation);
  Task<Result<void>> copy_to_replicas(Batch* batch);
  Task<Result<void>> copy_batch(Batch* batch, Evacuation* evacuation);
  void account_survivor(Output& output, const pb::Segment& victim, const Survivor& survivor);

  const MaintenanceContext& context_;
  const SegmentReleaser& releaser_;
  ClosedCallback on_segment_closed_;
  std::map<OutputKey, std::shared_ptr<Output>> outputs_;
  std::set<OutputKey> opening_keys_;
  Condition output_opened_;
  size_t main_triple_count_ = 0;
  double network_budget_ = 0;  // In segments.
  TaskScope keepalives_;
};

}  // namespace zonestore
