#include "target/reconstruction_service.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

// A target that is up but silent delays one reconstruction per interval, instead of each.
constexpr Duration kAvoidanceDuration = 1s;
// A reader bounds the bytes of a request, so one with more rows has smaller records.
constexpr size_t kMaxCountedRowCount = 32;

}  // namespace

void ReconstructionService::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kReconstructRecords, [this](pb::ReconstructRecordsRequest request, const BufferChain&) {
    return reconstruct_records(std::move(request));
  });
}

Task<Result<WithPayload<ReadExtentsResponse>>> ReconstructionService::reconstruct_records(
    pb::ReconstructRecordsRequest request) {
  const pb::Segment& segment = request.segment();
  ZS_CO_TRY(check_members(segment));
  if (std::cmp_greater(request.record_numbers_size(), kMaxReconstructedRecordCount)) {
    co_return make_error(ErrorCode::kTooLarge, "reconstruction of record_count={} exceeds {}",
                         request.record_numbers_size(), kMaxReconstructedRecordCount);
  }
  std::vector<CodedRecord> records;
  std::vector<RowRead> reads;
  for (const uint32_t record_number : request.record_numbers()) {
    ZS_CO_ASSIGN(const CodedRecord record, locate_coded_record(segment, record_number));
    records.push_back(record);
    reads.push_back({record.row_index, record.decoded_members});
  }

  // After GC has released the segment, the reader must learn that without waiting for a silent member. If only this
  // member is gone, and the rest suffice without the record's own, then they include another parity member to ask.
  const bool is_absent = is_own_member_absent(segment);
  if (!is_absent) co_await decode_rows(request, reads);

  WithPayload<ReadExtentsResponse> reply;
  for (size_t index = 0; index < reads.size(); ++index) {
    const std::optional<MemberRecord> record = is_absent ? std::nullopt : reads[index].row[records[index].member_index];
    const Presence missing = is_absent ? Presence::kAbsent : Presence::kUnknown;
    reply.message.presences.push_back(record ? Presence::kPresent : missing);
    reply.message.records.add_record(record ? record->fields : RecordFields());
    if (!record) continue;
    ZS_PROBE("target.record_reconstructed");
    reply.payload.append(record->payload);
  }
  co_return reply;
}

Task<> ReconstructionService::decode_rows(const pb::ReconstructRecordsRequest& request, std::span<RowRead> reads) {
  Runtime& runtime = context_.runtime;
  const Semaphore::Permit permit = co_await input_slots_.acquire(std::min(reads.size(), kMaxCountedRowCount) *
                                                                 request.segment().coding().data_count());
  std::erase_if(avoidance_end_times_, [&](const auto& entry) { return entry.second <= runtime.get_time(); });
  PeerCaller peers(context_, transport_, view_);
  for (const auto& [target_id, end_time] : avoidance_end_times_) peers.mark_unresponsive(target_id);
  const std::set<uint32_t> avoided_ids = peers.get_failed_target_ids();
  RowDecoder decoder(runtime, peers, request.segment(), request.is_background());
  co_await decoder.decode_rows(reads);
  for (const uint32_t target_id : peers.get_failed_target_ids()) {
    if (!avoided_ids.contains(target_id)) avoidance_end_times_[target_id] = runtime.get_time() + kAvoidanceDuration;
  }
}

bool ReconstructionService::is_own_member_absent(const pb::Segment& segment) const {
  bool is_absent = false;
  for (const pb::Replica& member : segment.replicas()) {
    if (member.target_id() != context_.target_id) continue;
    if (directory_.prepare_read(member.drive_id(), member.replica_id(), 0).presence != Presence::kAbsent) return false;
    is_absent = true;
  }
  return is_absent;
}

}  // namespace zonestore
