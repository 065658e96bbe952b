#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/cluster_view.h"
#include "protocol/backing_extents.h"
#include "protocol/target_methods.h"
#include "target/peer_caller.h"
#include "target/replica_directory.h"

namespace zonestore {

// What a copy does about a record that no source supplies.
enum class MissingRecordAction : uint8_t {
  kFail,
  kSkip,        // The record is uncommitted.
  kWriteEmpty,  // The record is dead. Without its number, the copy would look short or rolled back.
};

struct CopySource {
  ReplicaName replica;
  uint32_t record_number = 0;
};

// One record that a copy operation writes.
struct CopyItem {
  bool needs_fetch() const { return !record && !sources.empty(); }

  // The copies that may exist. Each failed attempt removes one, so the last one, if any, supplied `record`.
  boost::container::small_vector<CopySource, kReplicaCount> sources;
  uint32_t destination_record_number = 0;
  MissingRecordAction if_missing = MissingRecordAction::kFail;
  std::optional<ZoneRecord> record;  // The output. Its payload is verified when it is written.
};

// The records that are fetched and written together. A worker reuses one for all its batches.
struct CopyBatch {
  void reserve(size_t record_count) {
    items.reserve(record_count);
    reads.reserve(record_count);
    buffers.reserve(record_count);
    records.reserve(record_count);
  }
  void clear() {
    items.clear();
    buffers.clear();
    replies.clear();
    records.clear();
  }
  // Returns the payloads of `records` without copying them. Requires: none was decoded.
  BufferChain share_payloads() const;

  int worker_index = 0;  // Workers with an even and an odd index prefer different peers.
  std::vector<CopyItem> items;
  std::vector<ZoneRecordRead> reads;  // Those of the current attempt that go to this target's drives.
  // The memory that the items' records refer to.
  std::vector<Buffer> buffers;
  std::vector<WithPayload<ReadExtentsResponse>> replies;
  std::vector<ZoneRecord> records;  // What is written.
};

// Reads records for one copy operation from this target's drives or from its peers.
class RecordFetcher {
 public:
  RecordFetcher(TargetContext& context, ReplicaDirectory& directory, RpcTransport& transport, ClusterView& view,
                WriteKind kind)
      : context_(context), directory_(directory), peers_(context, transport, view), kind_(kind) {}

  // Tries the sources of each record, a local one first, until one supplies it. Sends one request per target and round.
  // Sets `batch.records`. Errors: kUnavailable, if no source supplies a record that is required.
  ReadyOrTask<Result<void>> fetch_records(CopyBatch& batch);
  // Removes the records whose payload is corrupt, along with their sources, and has those sources verify them.
  // Returns whether there was any.
  Task<bool> reject_corrupt_records(CopyBatch& batch);

  PeerCaller& get_peers() { return peers_; }

 private:
  using ItemsByTarget = std::map<uint32_t, std::vector<CopyItem*>>;

  bool is_local(const CopySource& source) const { return peers_.is_local(source.replica.target_id); }
  void select_source(CopyItem& item, int worker_index) const;
  Task<Result<void>> await_attempt(CopyBatch& batch, ReadyOrTask<Result<void>> local_reads, ItemsByTarget remote_items);
  bool end_attempt(CopyBatch& batch) const;
  Task<> fetch_from_peer(CopyBatch& batch, uint32_t target_id, std::vector<CopyItem*> items);

  TargetContext& context_;
  ReplicaDirectory& directory_;
  PeerCaller peers_;
  WriteKind kind_;
};

}  // namespace zonestore
