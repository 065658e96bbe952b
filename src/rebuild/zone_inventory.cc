#include "rebuild/zone_inventory.h"

#include <algorithm>

#include "base/crc.h"
#include "base/probe.h"
#include "protocol/placeholder_replica.h"
#include "segment/summary_reader.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr size_t kConcurrency = 64;
constexpr size_t kReportConcurrency = 8;  // The report of a large target takes 40 MB.

Task<Result<ZoneReport>> seal_and_report(TargetMonitor& targets, uint32_t target_id) {
  ZS_CO_ASSIGN(ZoneReport report, co_await fetch_zone_report(targets, target_id, {}, kRequestTimeout));
  pb::SealSegmentRequest request;
  for (const pb::ReportZonesResponse::Entry& entry : report.entries) {
    if (!entry.sealed()) *request.add_replicas() = entry.replica();
  }
  if (request.replicas().empty()) co_return report;
  ZS_PROBE("rebuild.replicas_sealed");
  ZS_CO_TRY(co_await targets.call_target(target_id, kSealSegment, request, kRequestTimeout));
  co_return co_await fetch_zone_report(targets, target_id, {}, kRequestTimeout);
}

using AttributeMap = std::map<std::string, std::shared_ptr<const pb::Segment>>;  // By serialized value.

std::shared_ptr<const pb::Segment> intern_attributes(AttributeMap& attributes,
                                                     const pb::ReportZonesResponse::Entry& entry) {
  pb::Segment segment;
  segment.set_kind(entry.header().kind());
  segment.set_epoch(entry.header().segment_epoch());
  *segment.mutable_interval() = entry.header().interval();
  segment.set_capacity_bytes(entry.capacity_bytes());
  segment.set_block_size(entry.block_size());
  std::shared_ptr<const pb::Segment>& shared = attributes[segment.SerializeAsString()];
  if (!shared) shared = std::make_shared<const pb::Segment>(std::move(segment));
  return shared;
}

void add_report(ZoneInventory& inventory, AttributeMap& attributes, ZoneReport report) {
  inventory.drive_ids.merge(report.healthy_drive_ids);
  for (const pb::ReportZonesResponse::Entry& entry : report.entries) {
    inventory.highest_epoch = std::max(inventory.highest_epoch, entry.header().creator_epoch());
    inventory.highest_sequence = std::max(inventory.highest_sequence, entry.header().root_sequence());
    if (entry.record_limit() == 0) continue;
    uint64_t& written_epoch = inventory.highest_written_epochs[entry.replica().drive_id()];
    written_epoch = std::max(written_epoch, entry.header().creator_epoch());
    FoundSegment& segment = inventory.segments[entry.header().segment_id()];
    segment.segment_id = entry.header().segment_id();
    segment.replicas.reserve(kReplicaCount);
    segment.replicas.push_back(
        {entry.replica(), entry.lsn_limit(), entry.record_limit(), entry.damaged(), entry.header().is_repair_copy()});
    segment.replicas.back().name.set_member_index(entry.header().member_index());
    std::ranges::sort(segment.replicas, {}, [](const FoundReplica& replica) {
      return std::tuple(replica.is_damaged, ~replica.record_limit, replica.is_repair_copy, replica.name.replica_id());
    });
    if (segment.replicas.front().name.replica_id() == entry.replica().replica_id())
      segment.attributes = intern_attributes(attributes, entry);
  }
}

}  // namespace

bool FoundSegment::is_below_lsn(uint64_t lsn) const {
  return std::ranges::all_of(
      replicas, [&](const FoundReplica& replica) { return replica.lsn_limit > 0 && replica.lsn_limit <= lsn; });
}

pb::Segment FoundSegment::make_segment() const {
  pb::Segment segment = *attributes;
  segment.set_segment_id(segment_id);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    pb::Replica& replica = *segment.add_replicas() = replicas[index % replicas.size()].name;
    if (index < replicas.size()) continue;
    replica.set_replica_id(replica.replica_id() + index);
    replica.set_drive_id(kPlaceholderDriveId);
  }
  return segment;
}

Task<Result<ZoneInventory>> seal_and_list_zones(SegmentServices& services) {
  std::vector<uint32_t> target_ids;
  for (const auto& [target_id, target] : services.view.get_targets()) target_ids.push_back(target_id);
  ZoneInventory inventory;
  AttributeMap attributes;
  Semaphore report_slots(kReportConcurrency);
  const auto add_target = [&](size_t index) -> Task<Result<void>> {
    const Semaphore::Permit permit = co_await report_slots.acquire();
    ZS_CO_ASSIGN(ZoneReport report, co_await seal_and_report(services.targets, target_ids[index]));
    add_report(inventory, attributes, std::move(report));
    co_return {};
  };
  ZS_CO_TRY(co_await run_concurrently(target_ids.size(), add_target));
  co_return inventory;
}

Task<Result<SummaryMap>> read_summaries(SegmentServices& services, std::vector<const FoundSegment*> segments,
                                        uint64_t min_lsn) {
  std::vector<const pb::Replica*> replicas;
  for (const FoundSegment* segment : segments) {
    for (const FoundReplica& replica : segment->replicas) replicas.push_back(&replica.name);
  }
  SummaryMap summaries;
  const auto read_summary = [&](size_t index) -> Task<Result<void>> {
    pb::ReadSummaryRequest request;
    *request.mutable_replica() = *replicas[index];
    request.set_min_lsn(min_lsn);
    ZS_CO_ASSIGN(summaries[request.replica().replica_id()],
                 co_await fetch_summary(services.targets, request, kRequestTimeout));
    co_return {};
  };
  ZS_CO_TRY(co_await run_concurrently(replicas.size(), read_summary));
  co_return summaries;
}

Task<Result<void>> check_record_is_readable(SegmentServices& services, const ZoneInventory& inventory,
                                            RecordLocation location) {
  const auto found = inventory.segments.find(location.segment_id);
  const FoundSegment segment = found == inventory.segments.end() ? FoundSegment() : found->second;
  for (const FoundReplica& replica : segment.replicas) {
    ReadExtentsRequest request;
    request.add_record(replica.name, location.record_number);
    ZS_CO_ASSIGN(const auto reply, co_await services.targets.call_target(replica.name.target_id(), kReadExtents,
                                                                         request, kRequestTimeout));
    if (reply.message.presences == std::vector{Presence::kPresent} &&
        compute_crc32c(reply.payload) == (*reply.message.records.begin()).fields.payload_crc32c) {
      co_return {};
    }
  }
  co_return make_error(ErrorCode::kNotFound, "no target has an intact copy of record_number={} in segment_id={:016x}",
                       location.record_number, location.segment_id);
}

Task<Result<void>> run_concurrently(size_t count, std::function<Task<Result<void>>(size_t)> start_task) {
  size_t next_index = 0;
  Result<void> first_result;
  TaskScope scope;
  for (size_t worker_index = 0; worker_index < std::min(count, kConcurrency); ++worker_index) {
    scope.spawn([&]() -> Task<> {
      while (first_result && next_index < count) {
        Result<void> result = co_await start_task(next_index++);
        if (first_result) first_result = std::move(result);
      }
    });
  }
  co_await scope.join_tasks();
  co_return first_result;
}

}  // namespace zonestore
