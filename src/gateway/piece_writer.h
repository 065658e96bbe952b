#pragma once

#include <map>

#include "gateway/bucket_client.h"
#include "protocol/replication.h"
#include "segment/target_monitor.h"

namespace zonestore {

// Writes pieces of the large bodies that one thread receives straight to the targets, at locations that their owner
// assigns. One range then takes more bytes than its owner's thread and link can carry. See ChunkCopier.
class PieceWriter {
 public:
  PieceWriter(NodeEnvironment environment, TargetMonitor& targets, Replication replication)
      : environment_(environment), targets_(targets), replication_(replication) {}

  void register_handlers(RpcDispatcher& dispatcher);
  // Stages as many of the chunks of `piece` as the owner accepts, and removes them from it. After an error, the
  // remaining chunks may still become staged, so they must be sent with the same boundaries.
  // Requires: `piece` has WriteStep::kStageBody and its chunk checksums, and client.can_stage_pieces().
  Task<Result<void>> stage_chunks(BucketClient& client, std::string_view key, WriteRequest& piece);

 private:
  Task<Result<pb::WritePieceResponse>> write_piece(const pb::WritePieceRequest& request);

  NodeEnvironment environment_;
  TargetMonitor& targets_;
  const Replication replication_;
  std::map<uint64_t, const BufferChain*> payloads_;  // Of the StageCopies in progress, by piece id.
};

}  // namespace zonestore
