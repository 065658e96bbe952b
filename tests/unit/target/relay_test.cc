#include "protocol/relay_messages.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RelayTest : public TargetFixture {
 protected:
  RelayTest() { config.max_relayed_bytes = 4 * kPayloadSize; }

  void SetUp() override {
    TargetFixture::SetUp();
    for (size_t index = 0; index < kTargetCount; ++index) replicas[index] = create_replica(index);
  }

  WithPayload<RelayAppendRequest> make_request(const std::vector<uint32_t>& record_numbers) {
    auto [append, payload] = make_append(replicas[0], record_numbers);
    return {{{replicas[0], replicas[1], replicas[2]}, record_numbers.front(), 1s, append.encode()}, payload};
  }

  // Returns the error code of each replica, "ok" or "pending".
  static std::vector<std::string> list_outcomes(const Result<RelayAppendResponse>& response) {
    if (!response) return {response.error().message};
    std::vector<std::string> outcomes;
    for (const auto& reply : response->replies) {
      if (reply && *reply) {
        outcomes.emplace_back(SpaceResponse().decode(**reply) ? "ok" : "malformed");
      } else {
        outcomes.push_back(reply ? format_code(reply->error().code) : "pending");
      }
    }
    return outcomes;
  }
  static std::string format_code(ErrorCode code) { return std::to_string(std::to_underlying(code)); }

  Result<RelayAppendResponse> relay_records(const std::vector<uint32_t>& record_numbers) {
    const auto [request, payload] = make_request(record_numbers);
    return call_target(0, kRelayAppend, request, payload);
  }

  std::array<pb::Replica, kTargetCount> replicas;
};

TEST_F(RelayTest, StoresTheRecordsOnThreeTargets) {
  EXPECT_THAT(list_outcomes(relay_records({0, 1})), ElementsAre("ok", "ok", "ok"));
  for (const pb::Replica& replica : replicas) EXPECT_EQ(read_presences(replica, 3), "PPA");
}

TEST_F(RelayTest, EachReplicaChecksItsOwnSeal) {
  const std::string fenced = format_code(ErrorCode::kFenced);
  ASSERT_THAT(seal_replica(replicas[2]), is_successful());
  EXPECT_THAT(list_outcomes(relay_records({0})), ElementsAre("ok", "ok", fenced));
  ASSERT_THAT(seal_replica(replicas[0]), is_successful());
  EXPECT_THAT(list_outcomes(relay_records({1})), ElementsAre(fenced, "ok", fenced));
  EXPECT_THAT(list_records(replicas[0]), ElementsAre(0));
  EXPECT_THAT(list_records(replicas[2]), IsEmpty());
}

TEST_F(RelayTest, EachReplicaChecksThePayload) {
  const auto reply = call_target(0, kRelayAppend, make_request({0}).message, make_request({1}).payload);
  EXPECT_THAT(list_outcomes(reply), testing::Each(format_code(ErrorCode::kCorruption)));
}

TEST_F(RelayTest, RefusesBytesBeyondItsLimitUntilTheSilentReplicaTimesOut) {
  network.get_transport(get_target_name(1)).set_dispatcher(nullptr);
  RpcDispatcher silent_dispatcher(network.get_transport(get_target_name(1)));
  std::vector<RpcResponder> responders;
  silent_dispatcher.register_handler(kAppendRecords, [&](AppendRecordsRequest, BufferChain, RpcResponder responder) {
    responders.push_back(std::move(responder));
  });
  TaskScope scope;
  std::vector<std::string> outcomes;
  scope.spawn([&]() -> Task<> {
    const auto [request, payload] = make_request({7, 8, 9});
    const auto reply = co_await start_call(0, kRelayAppend, request, payload);
    outcomes = list_outcomes(reply.value().message);
  });
  runtime.run_for(10ms);

  const TimePoint start_time = runtime.get_time();
  const auto status = call_target(0, kGetRelayStatus, {replicas[0].replica_id(), 7, /*min_age_us=*/100'000});
  EXPECT_THAT(list_outcomes(status), ElementsAre("ok", "pending", "ok"));
  EXPECT_GE(runtime.get_time() - start_time, 80ms);
  EXPECT_THAT(relay_records({10, 11}), fails_with(ErrorCode::kOverloaded));
  EXPECT_EQ(responders.size(), 1);

  runtime.run_for(1s);
  const std::string timeout = format_code(ErrorCode::kTimeout);
  EXPECT_THAT(outcomes, ElementsAre("ok", timeout, "ok"));
  EXPECT_THAT(call_target(0, kGetRelayStatus, {replicas[0].replica_id(), 7, 0}), fails_with(ErrorCode::kNotFound));
  EXPECT_THAT(list_outcomes(relay_records({10, 11})), ElementsAre("ok", timeout, "ok"));
}

TEST_F(RelayTest, RejectsTruncatedMessages) {
  const Buffer request = make_request({0}).message.encode();
  EXPECT_FALSE(RelayAppendRequest().decode(request.slice(0, 130)));
  const Buffer response = relay_records({0}).value().encode();
  for (size_t size = 0; size < response.size(); ++size)
    EXPECT_FALSE(RelayAppendResponse().decode(response.slice(0, size)));
}

}  // namespace
}  // namespace zonestore
