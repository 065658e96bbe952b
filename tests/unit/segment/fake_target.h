#pragma once

#include <map>

#include "protocol/target_methods.h"
#include "support/static_cluster_view.h"

namespace zonestore {

// Serves allocations, bulk appends, reads and zone reports from memory.
struct FakeTarget {
  struct Replica {
    pb::ReportZonesResponse::Entry entry;
    std::map<uint32_t, WithPayload<pb::RecordHeader>> records;
  };

  explicit FakeTarget(RpcTransport& transport) : dispatcher(transport) {
    serve_method(kAllocateZone, &FakeTarget::allocate_zone);
    serve_method(kAppendBulkRecords, &FakeTarget::append_records);
    serve_method(kReadExtents, &FakeTarget::read_extents);
    serve_method(kReportZones, &FakeTarget::report_zones);
  }

  template <typename Request, typename Response, typename Handler>
  void serve_method(RpcMethod<Request, Response> method, Handler handler) {
    dispatcher.register_handler(
        method, [this, handler](Request request, BufferChain payload) -> Task<Result<WithPayload<Response>>> {
          co_return (this->*handler)({std::move(request), std::move(payload)});
        });
  }

  WithPayload<pb::AllocateZoneResponse> allocate_zone(const WithPayload<pb::AllocateZoneRequest>& request) {
    pb::AllocateZoneResponse response;
    for (const pb::ReplicaHeader& header : request.message.headers()) {
      auto& entry = replicas[header.replica_id()].entry;
      *entry.mutable_header() = header;
      entry.mutable_replica()->set_replica_id(header.replica_id());
      entry.mutable_replica()->set_target_id(request.message.target_id());
      auto& allocation = *response.add_allocations();
      *allocation.mutable_replica() = entry.replica();
      allocation.set_capacity_bytes(StaticClusterView::kZoneCapacityBytes);
      allocation.set_block_size(512);
    }
    return {response};
  }

  WithPayload<pb::AppendRecordsResponse> append_records(WithPayload<pb::AppendRecordsRequest> request) {
    for (const pb::RecordHeader& header : request.message.records()) {
      replicas.at(request.message.replica().replica_id()).records[header.record_number()] = {
          header, request.payload.take_prefix(header.payload_length())};
    }
    return {};
  }

  WithPayload<pb::ReadExtentsResponse> read_extents(const WithPayload<pb::ReadExtentsRequest>& request) const {
    WithPayload<pb::ReadExtentsResponse> reply;
    for (const auto& extent : request.message.extents()) {
      const auto replica = replicas.find(extent.replica_id());
      for (uint32_t index = 0; index < extent.record_count(); ++index) {
        pb::RecordHeader& header = *reply.message.add_records();
        reply.message.add_presences(replica == replicas.end() ? pb::PRESENCE_ABSENT : pb::PRESENCE_PRESENT);
        if (replica == replicas.end()) continue;
        const auto& record = replica->second.records.at(extent.first_record_number() + index);
        header = record.message;
        reply.payload.append(record.payload);
      }
    }
    return reply;
  }

  WithPayload<pb::ReportZonesResponse> report_zones(const WithPayload<pb::ReportZonesRequest>& request) const {
    pb::ReportZonesResponse response;
    for (const auto& [replica_id, replica] : replicas) {
      if (replica.entry.header().segment_id() == request.message.segment_id()) *response.add_entries() = replica.entry;
    }
    return {response};
  }

  std::map<uint64_t, Replica> replicas;
  RpcDispatcher dispatcher;
};

}  // namespace zonestore
