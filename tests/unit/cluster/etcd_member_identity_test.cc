#include "cluster/etcd_member_identity.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

std::string describe_members(const std::string& other_members) {
  return describe_single_etcd_member(R"({"members": [{"name": "a", "clientURLs": ["http://a"]})" + other_members +
                                     "]}");
}

TEST(EtcdMemberIdentityTest, VoterCountsOnlyOnceItHasStarted) {
  EXPECT_NE(describe_members(""), "");
  EXPECT_EQ(describe_members(R"(, {"peerURLs": ["http://b"]})"), describe_members(""));
  EXPECT_EQ(describe_members(R"(, {"peerURLs": ["http://b"], "name": "b"})"), "");
  EXPECT_EQ(describe_members(R"(, {"peerURLs": ["http://b"], "isLearner": true})"), "");
}

}  // namespace
}  // namespace zonestore
