#include "unit/target/target_fixture.h"

#include <spdlog/spdlog.h>

#include "base/crc.h"
#include "cluster/node_id.h"
#include "controller/cluster_creation.h"
#include "drive/memory_drive.h"
#include "support/random_bytes.h"

namespace zonestore {

void TargetFixture::SetUp() {
  spdlog::set_level(spdlog::level::critical);
  ASSERT_THAT(runtime.run_task(create_cluster(runtime, coordinator)), is_successful());
  start_controller();
  for (size_t index = 0; index < kTargetCount; ++index) {
    while (media.at(index).size() < drive_count)
      media.at(index).emplace_back("drive", geometry, runtime.generate_random());
    start_target(index);
  }
  runtime.run_for(1s);
}

void TargetFixture::start_controller() {
  controller.reset();
  controller = std::make_unique<ControllerNode>(
      NodeEnvironment{runtime, network.get_transport("controller"), coordinator}, ControllerConfig());
}

void TargetFixture::launch_target(size_t index) {
  targets.at(index).reset();
  std::vector<std::unique_ptr<ZonedDrive>> drives;
  for (SimulatedMedia& drive_media : media.at(index))
    drives.push_back(uses_memory_drives ? create_memory_drive("drive", geometry).value()
                                        : drive_media.open_drive(runtime));
  config.name = config.failure_domain = get_target_name(index);
  targets.at(index) = std::make_unique<TargetNode>(
      NodeEnvironment{runtime, network.get_transport(config.name), coordinator}, config, std::move(drives));
}

void TargetFixture::start_target(size_t index) {
  launch_target(index);
  ASSERT_THAT(runtime.run_task(run_with_timeout(runtime, 2min, targets.at(index)->wait_until_ready())),
              is_successful());
}

size_t TargetFixture::get_target_index(const pb::Replica& replica) {
  size_t index = kTargetCount - 1;
  while (index > 0 && compute_node_id(get_target_name(index)) != replica.target_id()) --index;
  return index;
}

pb::ReplicaHeader TargetFixture::make_header(pb::SegmentKind kind, bool is_repair_copy) {
  pb::ReplicaHeader header;
  header.set_segment_id(runtime.generate_random());
  header.set_replica_id(runtime.generate_random());
  header.set_kind(kind);
  header.set_is_repair_copy(is_repair_copy);
  return header;
}

Result<pb::Replica> TargetFixture::allocate_replica(size_t index, const pb::ReplicaHeader& header,
                                                    pb::AllocateZoneRequest request) {
  request.set_target_id(compute_node_id(get_target_name(index)));
  *request.add_headers() = header;
  ZS_ASSIGN(const auto response, call_target(index, kAllocateZone, request));
  return response.allocations(0).replica();
}

WithPayload<AppendRecordsRequest> TargetFixture::make_append(const pb::Replica& replica,
                                                             const std::vector<uint32_t>& record_numbers) {
  WithPayload<AppendRecordsRequest> request;
  request.message.replica = replica;
  for (const uint32_t number : record_numbers) {
    const std::string payload = make_random_bytes(kPayloadSize, number);
    const RecordFields fields{.lsn = number + 1,
                              .content_tag = number,
                              .record_number = number,
                              .payload_length = kPayloadSize,
                              .payload_crc32c = compute_crc32c(payload)};
    request.message.records.add_record(fields, std::to_string(number));
    request.payload.append(Buffer::copy_from(payload));
  }
  return request;
}

Task<Result<void>> TargetFixture::start_append(pb::Replica replica, std::vector<uint32_t> record_numbers) {
  const auto [request, payload] = make_append(replica, record_numbers);
  ZS_CO_TRY(co_await start_call(get_target_index(replica), kAppendRecords, request, payload));
  co_return {};
}

pb::Replica TargetFixture::create_replica(size_t index, const std::vector<uint32_t>& record_numbers) {
  pb::Replica replica = allocate_replica(index, make_header()).value();
  for (const uint32_t number : record_numbers) EXPECT_THAT(append_records(replica, {number}), is_successful());
  return replica;
}

Result<pb::ReadSummaryResponse> TargetFixture::seal_replica(const pb::Replica& replica) {
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = replica;
  request.set_seal(true);
  return call_target(get_target_index(replica), kReadSummary, request);
}

std::vector<uint32_t> TargetFixture::list_records(const pb::Replica& replica) {
  const pb::ReadSummaryResponse summary = seal_replica(replica).value();
  std::vector<uint32_t> record_numbers;
  for (const pb::RecordHeader& record : summary.records()) {
    EXPECT_EQ(record.metadata(), std::to_string(record.content_tag()));
    record_numbers.push_back(record.record_number());
  }
  return record_numbers;
}

std::string TargetFixture::read_presences(const pb::Replica& replica, uint32_t record_count) {
  const ReadExtentsRequest request{.extents = {{replica.replica_id(), replica.drive_id(), 0, record_count}}};
  auto [response, payload] = runtime.run_task(start_call(get_target_index(replica), kReadExtents, request)).value();
  std::string presences;
  for (const auto [fields, metadata] : response.records) {
    presences += std::string_view("PAU").at(std::to_underlying(response.presences[presences.size()]));
    if (presences.back() != 'P') continue;
    const std::string expected = make_random_bytes(kPayloadSize, fields.content_tag);
    EXPECT_TRUE(payload.take_prefix(kPayloadSize).to_string() == expected) << "record_number=" << fields.record_number;
  }
  EXPECT_TRUE(payload.empty());
  return presences;
}

Result<pb::ResetZoneResponse> TargetFixture::reset_replica(const pb::Replica& replica) {
  pb::ResetZoneRequest request;
  *request.add_replicas() = replica;
  return call_target(get_target_index(replica), kResetZone, request);
}

TargetFixture::ZoneLocation TargetFixture::locate_zone(const pb::Replica& replica) {
  for (SimulatedMedia& drive_media : media.at(get_target_index(replica))) {
    for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
      const auto image = scan_zone_image(drive_media.read_durable_bytes(zone_id).view(), geometry.block_size);
      if (image && image->header.replica().replica_id() == replica.replica_id()) {
        return {&drive_media, zone_id, image->summary};
      }
    }
  }
  return {};
}

void TargetFixture::corrupt_payload(const pb::Replica& replica, uint32_t record_number) {
  const ZoneLocation zone = locate_zone(replica);
  ASSERT_TRUE(zone.media->corrupt_byte(zone.zone_id, zone.summary.records.at(record_number).offset + 1000));
}

}  // namespace zonestore
