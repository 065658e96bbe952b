#include "target/replica_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/keys.h"

namespace zonestore {
namespace {

class ReplicaIndexTest : public testing::Test {
 protected:
  static constexpr uint64_t kDriveId = 7;

  static bool is_of_this_boot(const pb::ReplicaHeader& header) { return header.replica_id() % 16 == 0; }

  pb::KeyInterval draw_interval() {
    const auto start = static_cast<char>('a' + (random_() % 20));
    const auto end = static_cast<char>(start + 1 + (random_() % 4));
    return make_interval(start == 'a' ? "" : std::string(1, start), end > 't' ? "" : std::string(1, end));
  }

  void toggle_replica(uint64_t replica_id) {
    if (const auto erased = headers_.extract(replica_id)) {
      index_.erase_replica(kDriveId, erased.mapped(), is_of_this_boot(erased.mapped()));
      return;
    }
    pb::ReplicaHeader& header = headers_[replica_id];
    header.set_replica_id(replica_id);
    header.set_segment_id(random_() % 10);
    header.set_root_sequence(random_() % 50);
    header.set_is_repair_copy(random_() % 4 == 0);
    *header.mutable_interval() = draw_interval();
    index_.insert_replica(kDriveId, header, is_of_this_boot(header));
  }

  void check_report() {
    pb::ReportZonesRequest request;
    if (random_() % 2 == 0) *request.mutable_interval() = draw_interval();
    if (random_() % 2 == 0) request.set_segment_id(random_() % 10);
    request.set_first_replica_id(random_() % 30);
    const size_t max_count = 1 + (random_() % 30);
    std::vector<uint64_t> expected_ids;
    for (const auto& [replica_id, header] : headers_) {
      if (replica_id >= request.first_replica_id() && contains_key(request.interval(), header.interval().start()) &&
          (!request.has_segment_id() || request.segment_id() == header.segment_id()) &&
          expected_ids.size() < max_count) {
        expected_ids.push_back(replica_id);
      }
    }
    std::vector<uint64_t> visited_ids;
    index_.visit_replicas(request, [&](uint64_t drive_id, uint64_t replica_id) {
      EXPECT_EQ(drive_id, kDriveId);
      visited_ids.push_back(replica_id);
      return visited_ids.size() < max_count;
    });
    EXPECT_EQ(visited_ids, expected_ids);
  }

  void check_root_sequence() {
    const pb::KeyInterval interval = draw_interval();
    pb::GetRootSequenceResponse expected;
    for (const auto& [replica_id, header] : headers_) {
      if (header.is_repair_copy() || !has_overlap(header.interval(), interval)) continue;
      expected.set_root_sequence(std::max(expected.root_sequence(), header.root_sequence()));
      if (is_of_this_boot(header)) expected.set_has_replica_of_this_boot(true);
    }
    EXPECT_EQ(index_.get_root_sequence(interval).SerializeAsString(), expected.SerializeAsString());
  }

  std::mt19937_64 random_{1};
  std::map<uint64_t, pb::ReplicaHeader> headers_;
  ReplicaIndex index_;
};

TEST_F(ReplicaIndexTest, AgreesWithAScanOfAllReplicas) {
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    toggle_replica(random_() % 60);
    check_report();
    check_root_sequence();
  }
}

}  // namespace
}  // namespace zonestore
