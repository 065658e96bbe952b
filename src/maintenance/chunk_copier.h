#pragma once

#include <memory>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "protocol/chunk_copy_methods.h"

namespace zonestore {

// Serves StageCopies for one range. The chunks are written to a survivor segment, and a log record then names their
// locations, as in GC. Three targets copy stored chunks, and the gateway thread that has received a piece of a body
// writes it. The sender's remedy for every error is to send the bytes through the log (journal/large-bodies.md).
class ChunkCopier {
 public:
  ChunkCopier(const MaintenanceContext& context, WriteAdmission& admission, RpcTransport& transport)
      : context_(context), admission_(admission), transport_(transport) {}

  // Destruction cancels the copy.
  void start_copy(pb::StageCopiesRequest request, RpcResponder responder);

 private:
  static constexpr uint64_t kMaxBytesInFlight = uint64_t{32} << 20;

  // A segment that receives batches. They are written concurrently, but succeed only in the order of their record
  // numbers, so the committed numbers have no gap.
  struct Output : AllocatedSegment {
    uint64_t used_bytes = 0;
    TimePoint use_time{};
    uint32_t pending_batch_count = 0;
    Semaphore completion_order{1};
    bool is_open = true;
    bool has_written_batch = false;
    bool has_failed = false;
  };
  // The chunks of one request that fit in its output.
  struct Batch {
    AllocatedSegment destination;  // Its records end with these chunks.
    std::vector<ChunkMove> moves;
    std::vector<std::string> metadata;  // By chunk.
    uint64_t payload_bytes = 0;
  };

  Task<Result<pb::StageCopiesResponse>> stage_copies(const pb::StageCopiesRequest& request);
  uint64_t get_max_output_count() const;
  // Counts a piece, and returns whether it should bypass the log.
  bool add_piece_load(uint64_t byte_count);
  Task<Result<std::shared_ptr<Output>>> select_output();
  // Reserves capacity and record numbers.
  Batch prepare_batch(const pb::StageCopiesRequest& request, Output& output);
  // Runs write_batch(), and succeeds if the output's earlier batches have too.
  Task<Result<void>> write_in_order(const pb::StageCopiesRequest& request, const Batch& batch, Output& output);
  Task<Result<void>> write_batch(const pb::StageCopiesRequest& request, const Batch& batch);
  Task<Result<void>> copy_stored_chunks(const pb::ChunkPage& page, const Batch& batch);
  Task<Result<void>> request_piece_write(const pb::BufferedPiece& piece, const Batch& batch);
  void remove_open_output(Output& output);
  void close_output(const Output& output);
  Task<> seal_idle_outputs();

  const MaintenanceContext& context_;
  WriteAdmission& admission_;
  RpcTransport& transport_;
  Semaphore bytes_in_flight_{kMaxBytesInFlight};
  size_t request_count_ = 0;
  double piece_load_bytes_ = 0;  // A leaky bucket.
  TimePoint piece_load_time_;
  std::vector<std::shared_ptr<Output>> open_outputs_;  // They have room for any chunk.
  uint64_t output_count_ = 0;  // From the start of the allocation to close_output(). Each occupies active zones.
  Condition outputs_changed_;
  TaskScope sealing_scope_;
  TaskScope scope_;
};

}  // namespace zonestore
