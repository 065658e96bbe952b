#pragma once

#include <map>

#include "protocol/target_methods.h"
#include "support/static_cluster_view.h"

namespace zonestore {

// Serves allocations, bulk appends, reads and zone reports from memory.
struct FakeTarget {
  struct Replica {
    pb::ReportZonesResponse::Entry entry;
    std::map<uint32_t, WithPayload<RecordFields>> records;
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

  WithPayload<SpaceResponse> append_records(WithPayload<AppendRecordsRequest> request) {
    for (const auto [fields, metadata] : request.message.records) {
      replicas.at(request.message.replica.replica_id).records[fields.record_number] = {
          fields, request.payload.take_prefix(fields.payload_length)};
    }
    SpaceResponse response;
    response.space.set_free_zone_count(UINT32_MAX);
    return {response};
  }

  WithPayload<ReadExtentsResponse> read_extents(const WithPayload<ReadExtentsRequest>& request) const {
    WithPayload<ReadExtentsResponse> reply;
    for (const auto& extent : request.message.extents) {
      const auto replica = replicas.find(extent.replica_id);
      for (uint32_t index = 0; index < extent.record_count; ++index) {
        const bool is_absent = replica == replicas.end();
        reply.message.presences.push_back(is_absent ? missing_presence : Presence::kPresent);
        const auto record =
            is_absent ? WithPayload<RecordFields>() : replica->second.records.at(extent.first_record_number + index);
        reply.message.records.add_record(record.message);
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
  Presence missing_presence = Presence::kAbsent;  // The answer for a replica that it lacks.
  RpcDispatcher dispatcher;
};

}  // namespace zonestore
