#include "segment/replicated_append.h"

#include "support/static_cluster_view.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Fault = MemoryNetwork::Fault;

// A gateway's side of relayed appends, against real targets. The parameter is the position of the target that fails:
// the relay is 0.
class ReplicatedAppendTest : public TargetFixture,
                             public testing::WithParamInterface<int>,
                             private ReplicatedAppend::Listener {
 protected:
  ReplicatedAppendTest() { config.max_relayed_bytes = 4 * kPayloadSize; }

  void SetUp() override {
    TargetFixture::SetUp();
    for (size_t index = 0; index < kTargetCount; ++index) {
      const pb::Replica& replica = *segment.add_replicas() = create_replica(index);
      view.edit_target(replica.target_id()) = {
          .target_id = replica.target_id(), .address = get_target_name(index), .is_up = true};
      if (replica.replica_id() < segment.replicas(relay_index).replica_id()) relay_index = static_cast<int>(index);
    }
    network.select_fault = [this](const std::string& source, const std::string& destination, uint16_t method_id) {
      if (source == "gateway" && (method_id == kAppendRecords.id || method_id == kRelayAppend.id)) ++copy_count;
      return source == get_target_name(relay_index) && destination == get_failed_name() ? link_fault : Fault::kNone;
    };
    EXPECT_EQ(send_append(), 3) << "the links are not tested yet";
    ASSERT_EQ(send_append(), 1);
    ASSERT_EQ(append->count_successes(), 3);
  }

  int get_failed_index() const { return (relay_index + GetParam()) % kReplicaCount; }
  std::string get_failed_name() const { return get_target_name(get_failed_index()); }

  // Returns how many copies the gateway has sent after 5 ms.
  int send_append(uint32_t record_count = 1) {
    std::vector<uint32_t> record_numbers;
    while (record_numbers.size() < record_count) record_numbers.push_back(next_record_number++);
    const auto [request, payload] = make_append(segment.replicas(0), record_numbers);
    copy_count = 0;
    has_ended = false;
    failed_indexes.clear();
    append.emplace(monitor, segment, static_cast<Listener&>(*this));
    append->start(request, payload, get_default_relay_index(segment), next_record_number);
    runtime.run_for(5ms);
    return copy_count;
  }

  void hedge_append() {
    append->request_status(/*min_age=*/5ms);
    runtime.run_for(5ms);
    append->suspect_late_targets();
  }

  std::vector<int> list_suspected_indexes() const {
    std::vector<int> indexes;
    for (int index = 0; index < kReplicaCount; ++index) {
      if (monitor.is_suspected(segment.replicas(index).target_id())) indexes.push_back(index);
    }
    return indexes;
  }

  StaticClusterView view;
  TargetMonitor monitor{runtime, network.get_transport("gateway"), view};
  pb::Segment segment;
  std::optional<ReplicatedAppend> append;
  int relay_index = 0;
  uint32_t next_record_number = 0;
  Fault link_fault = Fault::kNone;  // From the relay to the failed target.
  int copy_count = 0;
  bool has_ended = false;
  std::vector<int> failed_indexes;

 private:
  void handle_reply(int replica_index, const ReplicatedAppend::Reply& reply) override {
    if (!reply) failed_indexes.push_back(replica_index);
  }
  void handle_end() override { EXPECT_FALSE(std::exchange(has_ended, true)); }
};

TEST_P(ReplicatedAppendTest, SuspectsOnlyTheSilentTarget) {
  network.set_fault(get_failed_name(), Fault::kDropRequest);
  send_append();
  hedge_append();
  EXPECT_THAT(list_suspected_indexes(), ElementsAre(get_failed_index()));
  EXPECT_FALSE(has_ended);
  runtime.run_for(3s);
  EXPECT_TRUE(has_ended);
  EXPECT_THAT(failed_indexes, ElementsAre(get_failed_index()));
  EXPECT_THAT(list_suspected_indexes(), ElementsAre(get_failed_index()));
}

TEST_P(ReplicatedAppendTest, SuspectsOnlyTheTargetWhoseDriveIsSlow) {
  media.at(get_failed_index()).front().get_faults().is_paused = true;
  send_append();
  hedge_append();
  EXPECT_THAT(list_suspected_indexes(), ElementsAre(get_failed_index()));
}

TEST_P(ReplicatedAppendTest, FailsOnlyTheDeadTarget) {
  network.set_fault(get_failed_name(), Fault::kRefuse);
  send_append();
  EXPECT_TRUE(has_ended);
  EXPECT_THAT(failed_indexes, ElementsAre(get_failed_index()));
  EXPECT_THAT(list_suspected_indexes(), ElementsAre(get_failed_index()));
}

TEST_P(ReplicatedAppendTest, FailsOnlyTheSealedReplica) {
  ASSERT_THAT(seal_replica(segment.replicas(get_failed_index())), is_successful());
  EXPECT_EQ(send_append(), 1);
  EXPECT_THAT(failed_indexes, ElementsAre(get_failed_index()));
  EXPECT_EQ(append->count_successes(), 2);
}

INSTANTIATE_TEST_SUITE_P(Positions, ReplicatedAppendTest, testing::Values(0, 1, 2));

class RelayLinkTest : public ReplicatedAppendTest {};

TEST_P(RelayLinkTest, SendsDirectlyWhatTheRelayCannotSend) {
  link_fault = Fault::kRefuse;
  EXPECT_EQ(send_append(), 2);
  EXPECT_EQ(append->count_successes(), 3);
  EXPECT_THAT(list_suspected_indexes(), IsEmpty());
  EXPECT_EQ(send_append(), 3);
}

TEST_P(RelayLinkTest, SendsDirectlyUntilASilentLinkWorksAgain) {
  link_fault = Fault::kDropRequest;
  send_append();
  hedge_append();
  for (int count = 0; count < 20; ++count) {
    runtime.run_for(250ms);
    ASSERT_EQ(send_append(), 3);
    ASSERT_EQ(append->count_successes(), 3);
  }
  EXPECT_THAT(list_suspected_indexes(), IsEmpty());

  link_fault = Fault::kNone;
  runtime.run_for(8s);
  send_append();
  EXPECT_EQ(send_append(), 1);
}

TEST_P(RelayLinkTest, SendsDirectlyWhatExceedsTheRelaysMemory) {
  EXPECT_EQ(send_append(/*record_count=*/5), 4);
  EXPECT_EQ(append->count_successes(), 3);
}

// The append and the status request wait in the same queue, and arrive together.
TEST_P(RelayLinkTest, DelayBeforeTheRelayMakesNoOtherTargetSuspect) {
  network.set_extra_delay(get_target_name(relay_index), 20ms);
  network.set_extra_delay(get_failed_name(), 2ms);
  send_append();
  network.set_extra_delay(get_target_name(relay_index), 16ms);
  hedge_append();
  runtime.run_for(15ms);
  EXPECT_EQ(append->count_successes(), 3);
  EXPECT_THAT(list_suspected_indexes(), ElementsAre(relay_index));
  EXPECT_TRUE(monitor.get_relay_links().check_relay_link(segment.replicas(relay_index).target_id(),
                                                         segment.replicas(get_failed_index()).target_id()));
}

INSTANTIATE_TEST_SUITE_P(Positions, RelayLinkTest, testing::Values(1, 2));

}  // namespace
}  // namespace zonestore
