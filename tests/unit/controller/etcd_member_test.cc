#include "controller/control_plane/etcd_member.h"

#include <gtest/gtest.h>

#include <vector>

namespace zonestore {
namespace {

// Three prompt members, of which the first leads.
class EtcdMemberTest : public testing::Test {
 protected:
  EtcdMemberTest() {
    for (const char* id : {"1", "2", "3"})
      members_.push_back({.status = {.cluster_id = "9", .member_id = id, .leader_id = "1", .version = "3.4.23"}});
  }

  void make_slow(std::initializer_list<size_t> member_indexes) {
    for (const size_t index : member_indexes) members_[index].late_probes = 0b10101;
  }

  std::string get_problem_code(size_t member_index) const {
    return diagnose_etcd_member(members_, member_index).value_or(pb::ClusterStatus::Problem()).code();
  }

  std::vector<EtcdMember> members_;
};

TEST_F(EtcdMemberTest, KeepsTheLeaderWhileOneFollowerIsPrompt) {
  EXPECT_EQ(plan_etcd_leader_transfer(members_), std::nullopt);
  make_slow({0, 1});
  members_[2].late_probes = 0b00011;
  EXPECT_EQ(plan_etcd_leader_transfer(members_), std::nullopt);
}

TEST_F(EtcdMemberTest, RepeatedTransfersVisitEveryMember) {
  make_slow({0, 1, 2});
  for (size_t index = 0; index < members_.size(); ++index) {
    for (EtcdMember& member : members_) member.status.leader_id = members_[index].status.member_id;
    EXPECT_EQ(plan_etcd_leader_transfer(members_), (EtcdLeaderTransfer{index, (index + 1) % 3}));
  }
}

TEST_F(EtcdMemberTest, SuccessorHasCommittedMost) {
  make_slow({1, 2});
  members_[1].status.commit_index = parse_etcd_status(R"({"raftIndex":"99"})").commit_index;
  members_[2].status.commit_index = parse_etcd_status(R"({"raftIndex":"100"})").commit_index;
  EXPECT_EQ(plan_etcd_leader_transfer(members_), (EtcdLeaderTransfer{0, 2}));
}

TEST_F(EtcdMemberTest, ReplacesALeaderWhoseOwnStatusIsLate) {
  make_slow({1, 2});
  members_[0].error = "timeout";
  EXPECT_EQ(plan_etcd_leader_transfer(members_), (EtcdLeaderTransfer{0, 1}));
}

TEST_F(EtcdMemberTest, SuccessorIsARunningVoterOfTheSameLeader) {
  make_slow({2});
  const EtcdMember follower = members_[1];
  members_[1].error = "refused";
  EXPECT_EQ(plan_etcd_leader_transfer(members_), (EtcdLeaderTransfer{0, 2}));
  members_[1] = follower;
  members_[1].status.is_learner = true;
  EXPECT_EQ(plan_etcd_leader_transfer(members_), (EtcdLeaderTransfer{0, 2}));
  members_[1] = follower;
  members_[1].status.leader_id = members_[1].status.member_id;
  EXPECT_EQ(plan_etcd_leader_transfer(members_), (EtcdLeaderTransfer{0, 2}));
  members_[2].error = "refused";
  EXPECT_EQ(plan_etcd_leader_transfer(members_), std::nullopt);
}

TEST_F(EtcdMemberTest, NamesASlowMemberOnlyIfAnotherIsPrompt) {
  make_slow({1});
  EXPECT_EQ(get_problem_code(0), "");
  EXPECT_EQ(get_problem_code(1), "etcd_member_slow");
  make_slow({0, 2});
  EXPECT_EQ(get_problem_code(1), "");
}

TEST_F(EtcdMemberTest, NamesOutdatedVersions) {
  for (const char* version : {"3.3.27", "3.4.3", "3.4.20", "3.5.0-rc.1", "3.5.6"}) {
    members_[0].status.version = version;
    EXPECT_EQ(get_problem_code(0), "etcd_outdated") << version;
  }
  for (const char* version : {"3.4.21", "3.4.100", "3.5.7", "3.6.0", "3.10.1", "4.0.0", "", "custom"}) {
    members_[0].status.version = version;
    EXPECT_EQ(get_problem_code(0), "") << version;
  }
}

TEST(EtcdStatusTest, ParsesPresentAndOmittedFields) {
  const EtcdStatus status = parse_etcd_status(
      R"({"header":{"cluster_id":"9","member_id":"2","revision":"7"},"version":"3.5.6","leader":"1","raftTerm":"4",)"
      R"("isLearner":true,"errors":["memberID:2 alarm:NOSPACE "]})");
  EXPECT_EQ(std::tie(status.cluster_id, status.member_id, status.revision), std::tuple("9", "2", "7"));
  EXPECT_EQ(std::tie(status.version, status.leader_id, status.raft_term), std::tuple("3.5.6", "1", "4"));
  EXPECT_TRUE(status.is_learner && status.is_full);
  for (const char* body : {"{}", "[]", "not JSON", R"({"header":1,"leader":1})"})
    EXPECT_EQ(parse_etcd_status(body).leader_id, "") << body;
}

}  // namespace
}  // namespace zonestore
