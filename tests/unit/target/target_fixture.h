#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "controller/controller_node.h"
#include "drive/simulated_drive.h"
#include "format/zone_scanner.h"
#include "protocol/target_methods.h"
#include "support/manual_runtime.h"
#include "support/memory_coordinator.h"
#include "support/memory_network.h"
#include "target/target_node.h"

namespace zonestore {

MATCHER_P(fails_with, code, "") {
  *result_listener << (arg ? "succeeded" : arg.error().message);
  return has_error(arg, code);
}

MATCHER(is_successful, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

// Three targets on simulated drives, with a real controller. Every method runs to completion on the virtual clock.
class TargetFixture : public testing::Test {
 public:
  static constexpr size_t kTargetCount = 3;
  static constexpr size_t kPayloadSize = 3000;

  struct ZoneLocation {
    SimulatedMedia* media = nullptr;
    ZoneId zone_id = 0;
    ZoneSummary summary;  // Of its flushed bytes.
  };

  void SetUp() override;

  void start_controller();
  // Both restart the target if it is running. The first does not wait until it is ready.
  void launch_target(size_t index);
  void start_target(size_t index);
  pb::DriveReport get_drive_report(size_t index) const { return targets.at(index)->make_report().drives(0); }
  static std::string get_target_name(size_t index) { return fmt::format("target-{}", index); }
  static size_t get_target_index(const pb::Replica& replica);

  template <typename Request, typename Response>
  Task<Result<WithPayload<Response>>> start_call(size_t index, RpcMethod<Request, Response> method,
                                                 const Request& request, BufferChain payload = {}) {
    return call_rpc(network.get_transport("client"), get_target_name(index), method, request, 20s, std::move(payload));
  }
  template <typename Request, typename Response>
  Result<Response> call_target(size_t index, RpcMethod<Request, Response> method, const Request& request,
                               BufferChain payload = {}) {
    ZS_ASSIGN(auto reply, runtime.run_task(start_call(index, method, request, std::move(payload))));
    return reply.message;
  }

  pb::ReplicaHeader make_header(pb::SegmentKind kind = pb::SEGMENT_KIND_LOG, bool is_repair_copy = false);
  Result<pb::Replica> allocate_replica(size_t index, const pb::ReplicaHeader& header,
                                       pb::AllocateZoneRequest request = {});
  // The content of a record follows from its number.
  static WithPayload<AppendRecordsRequest> make_append(const pb::Replica& replica,
                                                       const std::vector<uint32_t>& record_numbers);
  Task<Result<void>> start_append(pb::Replica replica, std::vector<uint32_t> record_numbers);
  Result<void> append_records(const pb::Replica& replica, const std::vector<uint32_t>& record_numbers) {
    return runtime.run_task(start_append(replica, record_numbers));
  }
  // Allocates a log replica and appends each record in a request of its own.
  pb::Replica create_replica(size_t index, const std::vector<uint32_t>& record_numbers = {});

  Result<pb::ReadSummaryResponse> seal_replica(const pb::Replica& replica);
  std::vector<uint32_t> list_records(const pb::Replica& replica);
  // Reads the records below `record_count`, and verifies the payloads. Returns P(resent), A(bsent) or U(nknown) for
  // each.
  std::string read_presences(const pb::Replica& replica, uint32_t record_count);
  Result<pb::ResetZoneResponse> reset_replica(const pb::Replica& replica);
  pb::ReportZonesResponse report_zones(size_t index) { return call_target(index, kReportZones, {}).value(); }

  // The default Replica message names the superblock zone of target 0.
  ZoneLocation locate_zone(const pb::Replica& replica);
  void corrupt_payload(const pb::Replica& replica, uint32_t record_number);

  // A constructor may change the first four.
  bool uses_memory_drives = false;  // In place of `media`. Their commands complete inline.
  DriveGeometry geometry{.zone_count = 24, .zone_capacity_bytes = 256 << 10};
  size_t drive_count = 1;
  TargetConfig config;
  ManualRuntime runtime;
  MemoryCoordinator coordinator{runtime};
  MemoryNetwork network{runtime};
  std::array<std::deque<SimulatedMedia>, kTargetCount> media;
  std::unique_ptr<ControllerNode> controller;
  std::array<std::unique_ptr<TargetNode>, kTargetCount> targets;
};

}  // namespace zonestore
