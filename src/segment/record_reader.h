#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/buffer.h"
#include "cluster/cluster_view.h"
#include "segment/target_monitor.h"

namespace zonestore {

struct RecordRead {
  uint32_t segment_index = 0;  // In RecordBatch::segments.
  uint32_t record_number = 0;
  uint32_t length = 0;
  std::optional<uint64_t> content_tag;
};

struct RecordBatch {
  std::vector<pb::Segment> segments;  // Only their backing extents and copy_read_fields() are used.
  std::vector<RecordRead> records;
  bool is_background = false;
  // If the listed replicas fail, asks every target for other replicas of the segment. For replica lists that a repair
  // may have outdated.
  bool search_all_targets = false;
  // Fails a record that one replica lacks, instead of waiting for the replicas on silent targets. For a caller that can
  // ask whether GC has moved or deleted the record.
  bool fails_fast_if_absent = false;
};

// Reads records from targets for one gateway thread. It must outlive the tasks that it returns.
class RecordReader {
 public:
  RecordReader(Runtime& runtime, ClusterView& view, TargetMonitor& targets)
      : runtime_(runtime), view_(view), targets_(targets) {}

  // Returns the payloads of `batch.records`, in order, as slices of the receive buffers. Each is verified against its
  // CRC, length and content tag. A replica that fails or is slow is replaced by another. For a data member of a coded
  // segment, that is a reconstruction at a parity member. The caller bounds the size.
  //
  // Errors, once every replica of a record has failed: kNotFound if all lack it (GC may have moved it), kCorruption if
  // all replied and none had it intact, and otherwise kUnavailable.
  Task<Result<std::vector<BufferChain>>> read_records(RecordBatch batch);

 private:
  class BatchRead;

  static constexpr uint64_t kMaxHedgeBudgetBytes = uint64_t{16} << 20;

  Runtime& runtime_;
  ClusterView& view_;
  TargetMonitor& targets_;
  std::unordered_map<uint32_t, uint64_t> bytes_in_flight_;  // By target id.
  Duration mean_latency_{};                                 // A moving average over foreground requests.
  uint64_t hedge_budget_bytes_ = kMaxHedgeBudgetBytes;      // For reconstructions that replace a slow data member.
};

}  // namespace zonestore
