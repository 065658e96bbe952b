#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "format/record_limits.h"
#include "segment/segment_allocator.h"

namespace zonestore {

struct RecordData {
  std::string metadata;
  BufferChain payload;
};

// Writes the checkpoint segments of one range. It must outlive the tasks that it returns.
class SegmentWriter {
 public:
  // `on_segment_written` receives a segment, with its current record_limit, after each append, even a failed one.
  SegmentWriter(SegmentServices& services, SegmentAllocator& allocator,
                std::function<void(const pb::Segment&)> on_segment_written);

  // Returns the location of each record once all are durable on three replicas. Continues in a new segment when one is
  // full, fails or is slow. Calls may be concurrent. The open segment is pinned, and so is every segment that an
  // unfinished call has written to.
  Task<Result<std::vector<RecordLocation>>> write_records(std::vector<RecordData> records);

  // If the segment is open, later records go to another, and it is sealed and unpinned once its appends have ended.
  void retire_segment(SegmentId segment_id);
  void retire_open_segment();
  // The unused capacity of the open segment, or 0 if there is none.
  uint64_t get_free_bytes() const;
  // Applies to later segments. Below ZONE_CLASS_OVERFLOW, a failed append fails its call, so that the caller can
  // return the segment before it takes another.
  void set_zone_class(pb::ZoneClass zone_class) { zone_class_ = zone_class; }
  // While it is set, writes leave a silent target sooner, at the risk of wasting zones. That includes writes in flight.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

 private:
  struct OpenSegment;
  struct Call;

  Task<Result<void>> write_batch(Call* call, size_t first_index, size_t end_index);
  Task<Result<std::shared_ptr<OpenSegment>>> open_segment(const RecordData* first_record);
  Task<Result<void>> append_records(std::shared_ptr<OpenSegment> open, AppendRecordsRequest request,
                                    BufferChain payload, Duration timeout);

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  std::function<void(const pb::Segment&)> on_segment_written_;
  Semaphore bytes_in_flight_;
  Semaphore allocation_lock_{1};
  std::shared_ptr<OpenSegment> open_;
  bool is_urgent_ = false;
  pb::ZoneClass zone_class_ = pb::ZONE_CLASS_OVERFLOW;
  std::vector<uint32_t> failed_targets_;  // Since the last successful append, latest first.
};

}  // namespace zonestore
