#pragma once

#include "protocol/drive_description.pb.h"
#include "protocol/target_list.pb.h"
#include "protocol/target_messages.h"
#include "rpc/rpc.h"

namespace zonestore {

// A drive whose writes take this long is avoided, if there are faster ones.
inline constexpr Duration kSlowWriteLatency = 100ms;
// A drive or target is slow only if its alternatives are faster by this factor.
inline constexpr uint32_t kSlowLatencyRatio = 4;

// Values of Error::detail in the kUnavailable with which ReadSummary says that a drive does not serve.
inline constexpr uint64_t kDriveDetachedDetail = 0;  // Nothing is known about it.
inline constexpr uint64_t kDriveGoneDetail = 1;      // etcd records it as stale, or does not list it.
inline constexpr uint64_t kDriveFailedDetail = 2;    // It has failed, or an unusable drive is attached instead.
inline constexpr uint64_t kDriveReplacedDetail = 4;  // Another drive is attached instead. It may only be unmounted.
// The Error::detail of a copy whose reachable sources lack a record.
inline constexpr uint64_t kRecordMissingDetail = 3;

inline std::unexpected<Error> make_record_missing_error(ErrorCode code, std::string message) {
  return std::unexpected(Error{code, std::move(message), kRecordMissingDetail});
}

// The limits of one ReadExtents. A larger request fails with kTooLarge.
inline constexpr uint64_t kMaxReadRecordCount = 65536;
inline constexpr uint64_t kMaxReadExtentsBytes = uint64_t{64} << 20;
// The same for one ReconstructRecords.
inline constexpr size_t kMaxReconstructedRecordCount = 1024;

// Method ids: 100 to 199 for targets, 200 to 299 for gateways, 300 to 399 for controllers.
inline constexpr RpcMethod<pb::AllocateZoneRequest, pb::AllocateZoneResponse> kAllocateZone{100, RpcLane::kAppend};
inline constexpr RpcMethod<AppendRecordsRequest, SpaceResponse> kAppendRecords{101, RpcLane::kAppend};
// The same operation at background priority, for checkpoints.
inline constexpr RpcMethod<AppendRecordsRequest, SpaceResponse> kAppendBulkRecords{102, RpcLane::kBulk};
inline constexpr RpcMethod<ReadExtentsRequest, ReadExtentsResponse> kReadExtents{103, RpcLane::kBulk};
inline constexpr RpcMethod<pb::ReadSummaryRequest, pb::ReadSummaryResponse> kReadSummary{104, RpcLane::kBulk};
inline constexpr RpcMethod<pb::SealSegmentRequest, pb::SealSegmentResponse> kSealSegment{105, RpcLane::kAppend};
inline constexpr RpcMethod<CopyRecordsRequest, SpaceResponse> kCopyRecords{106, RpcLane::kAppend};
inline constexpr RpcMethod<pb::CopyReplicaRequest, pb::CopyReplicaResponse> kCopyReplica{107, RpcLane::kAppend};
inline constexpr RpcMethod<pb::ResetZoneRequest, pb::ResetZoneResponse> kResetZone{108, RpcLane::kAppend};
inline constexpr RpcMethod<pb::ReportZonesRequest, pb::ReportZonesResponse> kReportZones{109, RpcLane::kBulk};
inline constexpr RpcMethod<pb::VerifyRecordRequest, pb::VerifyRecordResponse> kVerifyRecord{110, RpcLane::kBulk};
inline constexpr RpcMethod<pb::GetRootSequenceRequest, pb::GetRootSequenceResponse> kGetRootSequence{111,
                                                                                                     RpcLane::kAppend};
inline constexpr RpcMethod<pb::ReserveZoneRequest, pb::ReserveZoneResponse> kReserveZone{112, RpcLane::kAppend};
inline constexpr RpcMethod<pb::DescribeDrivesRequest, pb::DescribeDrivesResponse> kDescribeDrives{113, RpcLane::kBulk};
inline constexpr RpcMethod<pb::ScrubReplicaRequest, pb::ScrubReplicaResponse> kScrubReplica{114, RpcLane::kBulk};
inline constexpr RpcMethod<pb::StoreTargetListRequest, pb::StoreTargetListResponse> kStoreTargetList{115,
                                                                                                     RpcLane::kControl};
inline constexpr RpcMethod<pb::ChargeCopyBatchRequest, pb::ChargeCopyBatchResponse> kChargeCopyBatch{120,
                                                                                                     RpcLane::kBulk};
// These two need Feature::kCodedSegments. The first is kCopyRecords for a request with coded_segments.
inline constexpr RpcMethod<CopyRecordsRequest, SpaceResponse> kCopyCodedRecords{121, RpcLane::kAppend};
inline constexpr RpcMethod<pb::ReconstructRecordsRequest, ReadExtentsResponse> kReconstructRecords{122, RpcLane::kBulk};

}  // namespace zonestore
