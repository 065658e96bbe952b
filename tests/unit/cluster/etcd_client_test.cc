#include "cluster/etcd_client.h"

#include <array>

#include "cluster/etcd_member_identity.h"
#include "http/server.h"
#include "support/loopback_test.h"

namespace zonestore {
namespace {

constexpr const char* kCallPath = "/v3/kv/txn";

// Three mock members, whose status is always prompt.
class EtcdClientTest : public LoopbackTest {
 protected:
  struct Member {
    Duration latency{};
    int status = 200;
    std::string body = "{}";
    int call_count = 0;
    std::unique_ptr<HttpServer> server;
  };

  void start_client(EtcdClientOptions options = {}) {
    for (Member& member : members_) {
      member.server = require_value(HttpServer::create(
          loop, {}, [this, &member](HttpExchange& exchange) { return answer_request(member, exchange); }));
      options.endpoints.push_back("http://" + member.server->get_address());
    }
    client_ = require_value(EtcdClient::create(loop, std::move(options)));
  }

  Task<> answer_request(Member& member, HttpExchange& exchange) {
    if (exchange.get_request().target == kEtcdStatusPath) {
      std::ignore = co_await exchange.send_response(200, {}, Buffer::copy_from(R"({"header":{"cluster_id":"1"}})"));
      co_return;
    }
    if (exchange.get_request().target == kCallPath) ++member.call_count;
    co_await loop.sleep_for(member.latency);
    std::ignore = co_await exchange.send_response(member.status, {}, Buffer::copy_from(member.body));
  }

  Member& get_current_member() { return members_[client_->get_current_member_index()]; }

  Task<Result<EtcdReply>> send_call(bool is_repeatable = true) {
    return client_->call_any_member({.path = kCallPath, .body = "{}", .is_repeatable = is_repeatable});
  }

  std::array<Member, 3> members_;
  std::unique_ptr<EtcdClient> client_;
};

TEST_F(EtcdClientTest, CallsSucceedIfEveryMemberExceedsTheAttemptTimeout) {
  for (Member& member : members_) member.latency = 700ms;
  start_client({.attempt_timeout = 500ms});
  EXPECT_TRUE(await_value(send_call()).follows_unknown_outcome);
  EXPECT_FALSE(await_value(send_call(/*is_repeatable=*/false)).follows_unknown_outcome);
}

TEST_F(EtcdClientTest, LeavesAMemberThatAnswersWithinTheAttemptTimeout) {
  start_client({.attempt_timeout = kTestTimeout, .call_timeout = kTestTimeout});
  Member& slow_member = get_current_member();
  slow_member.latency = 1s;
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(await_value(send_call()).follows_unknown_outcome);
  EXPECT_EQ(slow_member.call_count, 1);
}

TEST_F(EtcdClientTest, SendsALateUnrepeatableCallOnce) {
  start_client({.attempt_timeout = 500ms});
  for (Member& member : members_) member.latency = kTestTimeout;
  EXPECT_EQ(await_error(send_call(/*is_repeatable=*/false)).code, ErrorCode::kUnknownOutcome);
  EXPECT_EQ(members_[0].call_count + members_[1].call_count + members_[2].call_count, 1);
}

TEST_F(EtcdClientTest, SkipsALearner) {
  start_client();
  for (const int status : {400, 503}) {
    Member& learner = get_current_member();
    learner.status = status;
    learner.body = R"({"code":9,"message":"etcdserver: rpc not supported for learner"})";
    const EtcdReply reply = await_value(send_call(/*is_repeatable=*/false));
    EXPECT_EQ(reply.body, "{}");
    EXPECT_FALSE(reply.follows_unknown_outcome);
  }
}

}  // namespace
}  // namespace zonestore
