#include "target/peer_caller.h"

#include "base/log.h"

namespace zonestore {

Task<> PeerCaller::report_corruption(ReplicaName replica, uint32_t record_number) {
  if (failed_target_ids_.contains(replica.target_id)) co_return;
  pb::VerifyRecordRequest request;
  request.mutable_replica()->set_replica_id(replica.replica_id);
  request.mutable_replica()->set_drive_id(replica.drive_id);
  request.set_record_number(record_number);
  const auto reply = co_await call_target(replica.target_id, kVerifyRecord, std::move(request));
  if (!reply) log_debug("cannot report damage of replica_id={:016x}: {}", replica.replica_id, reply.error().message);
}

bool PeerCaller::is_responsive(uint32_t target_id) const {
  const TargetInfo* target = view_.find_target(target_id);
  return target != nullptr && target->is_up && !failed_target_ids_.contains(target_id);
}

Result<std::string> PeerCaller::resolve_address(uint32_t target_id) {
  if (is_local(target_id)) return transport_.get_address();
  if (const TargetInfo* target = view_.find_target(target_id)) return target->address;
  view_.request_refresh();
  return make_error(ErrorCode::kUnreachable, "target_id={} is not in the cluster map", target_id);
}

}  // namespace zonestore
