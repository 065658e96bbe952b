#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "protocol/backing_extents.h"
#include "protocol/target_methods.h"
#include "target/replica_directory.h"

namespace zonestore {

// What a copy does about a record that no source supplies.
enum class MissingRecordAction : uint8_t {
  kFail,
  kSkip,        // The record is uncommitted.
  kWriteEmpty,  // The record is dead. Without its number, the copy would look short or rolled back.
};

// One record that a copy operation writes.
struct CopyItem {
  // The copies that may exist. Each failed attempt removes one, so the last one supplied `record`.
  boost::container::small_vector<RecordCopy, kReplicaCount> sources;
  uint32_t destination_record_number = 0;
  MissingRecordAction if_missing = MissingRecordAction::kFail;
  std::optional<ZoneRecord> record;  // The output, with verified checksums.
};

// Reads records for one copy operation from this target's drives or from its peers.
class RecordFetcher {
 public:
  RecordFetcher(TargetContext& context, ReplicaDirectory& directory, RpcTransport& transport, ClusterView& view,
                WriteKind kind)
      : context_(context), directory_(directory), transport_(transport), view_(view), kind_(kind) {}

  // Tries the sources of each record, a local one first, until one supplies it. Sends one request per target and round.
  // Workers with an even and an odd `worker_index` prefer different peers.
  Task<> fetch_records(std::span<CopyItem> items, int worker_index);

  // Sends `request` to a target, which may be this one.
  template <typename Request, typename Response>
  Task<Result<WithPayload<Response>>> call_target(uint32_t target_id, RpcMethod<Request, Response> method,
                                                  Request request) {
    ZS_CO_ASSIGN(std::string address, resolve_address(target_id));
    auto reply = co_await call_rpc(transport_, std::move(address), method, request, kPeerTimeout);
    if (!reply) mark_unresponsive(target_id);
    co_return reply;
  }

  const ClusterView& get_view() const { return view_; }
  bool is_responsive(uint32_t target_id) const;
  // Makes the target the last choice among sources.
  void mark_unresponsive(uint32_t target_id) { failed_target_ids_.insert(target_id); }

 private:
  static constexpr Duration kPeerTimeout = 3s;

  Result<std::string> resolve_address(uint32_t target_id);
  int get_source_cost(const pb::Replica& source) const;
  Task<> fetch_from_drives(std::vector<CopyItem*> items);
  Task<> fetch_from_peer(uint32_t target_id, std::vector<CopyItem*> items);
  Task<> report_corruption(const CopyItem& item);

  TargetContext& context_;
  ReplicaDirectory& directory_;
  RpcTransport& transport_;
  ClusterView& view_;
  WriteKind kind_;
  std::set<uint32_t> failed_target_ids_;
};

}  // namespace zonestore
