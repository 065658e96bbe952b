#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "maintenance/victim_score.h"

namespace zonestore {

struct Survivor {
  LiveChunk chunk;
  size_t metadata_size = 0;
  int64_t modified_ms = 0;  // Of its object.

  // Objects that were last modified at about the same time tend to be deleted at about the same time.
  bool operator<(const Survivor& other) const {
    return std::tie(modified_ms, chunk) < std::tie(other.modified_ms, other.chunk);
  }

  uint64_t get_footprint(uint32_t block_size) const {
    return get_packed_footprint(metadata_size, chunk.location.length, block_size);
  }
};

// Where the survivors of a victim belong.
struct StreamKey {
  TargetTriple target_ids{};  // Of the victim, in ascending order.
  // Set if the survivors get two copies: the victim has only two, and there is no space to repair it.
  std::optional<uint32_t> lost_target_id;

  auto operator<=>(const StreamKey&) const = default;
};

StreamKey make_stream_key(const MaintenanceContext& context, const pb::Segment& victim);

// Copies the live chunks of GC victims into survivor segments. A stream is an open survivor segment on the targets of
// its victims, so that each target copies from its own replica. Open segments are partly empty, so a range has few
// streams; without a free one, a victim first fills up the cheapest stream over the network.
class SurvivorWriter {
 public:
  using ClosedCallback = std::function<void(SegmentId, const SegmentLayout&)>;

  SurvivorWriter(const MaintenanceContext& context, ClosedCallback on_segment_closed)
      : context_(context), on_segment_closed_(std::move(on_segment_closed)) {}

  // Copies `survivors` in order, in small batches, and commits the moves of each batch. Calls may be concurrent.
  // They go to the targets of the first victim. If those run out of spare zones, only that victim is completed.
  Task<Result<void>> copy_survivors(std::vector<pb::Segment> victims, std::vector<Survivor> survivors);

  // False if collecting `victim` now would exceed the share of GC bytes that may cross the network.
  bool is_within_network_budget(const pb::Segment& victim) const;

  // Returns the free fraction of the stream that victims with `key` would fill first, or 0 if they would open one.
  double get_free_fraction(const StreamKey& key) const;

  // Closes the streams that are mostly dead or have lost the health of a replica.
  void close_unusable_streams();
  void close_stream(SegmentId segment_id);
  bool is_two_copy_stream(SegmentId segment_id) const;

 private:
  struct Stream;
  struct Batch;

  bool has_suspected_target(const StreamKey& key) const;
  size_t get_stream_limit() const;

  // Returns null if a new stream may be opened.
  std::shared_ptr<Stream> find_stream(const StreamKey& key) const;
  Task<Result<std::shared_ptr<Stream>>> acquire_stream(StreamKey key, const Survivor* first_survivor);
  Batch prepare_batch(const std::shared_ptr<Stream>& stream, std::span<const pb::Segment> victims,
                      std::span<Survivor> survivors);
  Task<Result<void>> copy_batch(Batch* batch);
  void account_survivor(Stream& stream, const pb::Segment& victim, const Survivor& survivor);

  const MaintenanceContext& context_;
  ClosedCallback on_segment_closed_;
  std::map<StreamKey, std::shared_ptr<Stream>> streams_;
  Semaphore allocation_lock_{1};
  double network_budget_ = 0;  // In segments.
};

}  // namespace zonestore
