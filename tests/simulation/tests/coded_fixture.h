#pragma once

#include "format/zone_header.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {

inline constexpr CodingPolicy kPolicy{.data_count = 4, .parity_count = 2};

inline ClusterConfig make_coded_config(const std::function<void(ClusterConfig&)>& change) {
  ClusterConfig config{.target_count = 9, .failure_domain_count = 9};
  config.coding_policy = kPolicy;
  config.gateway.range.max_tail_age = 2s;
  config.controller.restart_grace_period = 5s;
  change(config);
  return config;
}

// Nine targets with the code 4+2. A zone holds three chunks, so twelve fill a coded segment.
class CodedSegmentTest : public RebuildTest {
 protected:
  static constexpr int kChunkCount = 30;

  struct Member {
    Node* target = nullptr;
    ZoneId zone_id = 0;
  };
  using Members = std::map<uint32_t, Member>;  // By member index.

  explicit CodedSegmentTest(const std::function<void(ClusterConfig&)>& change_config = [](ClusterConfig&) {})
      : RebuildTest(make_coded_config(change_config)) {
    simulator.check_probe = [this, check = simulator.check_probe](Process& process, std::string_view name) {
      ++probe_counts[std::string(name)];
      if (check) check(process, name);
    };
  }

  // Reads the zone headers of the running targets.
  std::map<SegmentId, Members> list_coded_segments() {
    std::map<SegmentId, Members> segments;
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      const SimulatedMedia& drive = target->drives.front();
      for (ZoneId zone_id = 0; zone_id < drive.get_state().zones.size() && target->process.is_running(); ++zone_id) {
        const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
        if (header && header->replica().has_coding())
          segments[header->replica().segment_id()][header->replica().member_index()] = {target, zone_id};
      }
    }
    return segments;
  }

  // Returns the members of one segment. No replica has its chunks any more.
  Members convert_trip() {
    append_chunks(kChunkCount);
    simulator.run_for(20s);
    const auto segments = list_coded_segments();
    EXPECT_EQ(segments.size(), 2);
    return segments.empty() ? Members() : segments.begin()->second;
  }

  size_t count_written_zones() {
    size_t count = 0;
    for (const Node* target : cluster.get_nodes(Role::kTarget)) count += RebuildTest::count_written_zones(*target);
    return count;
  }

  std::map<std::string, int> probe_counts;
};

}  // namespace zonestore::simulation
