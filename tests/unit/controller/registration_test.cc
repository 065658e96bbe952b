#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using RegistrationTest = ControllerFixture;

TEST_F(RegistrationTest, EverySpellingOfAFailureDomainCanBeRenamedOnce) {
  start_cluster({});
  const auto restart_target = [&](const std::string& name, const std::string& failure_domain) {
    if (targets_.contains(name)) kill_node(name);
    const FakeTarget& target = start_target(name, failure_domain);
    runtime_.run_for(2s);
    return !target.registration_error.has_value();
  };
  ASSERT_TRUE(restart_target("first", "Rack-A"));
  ASSERT_TRUE(restart_target("second", "rack-a"));
  EXPECT_TRUE(restart_target("first", "hall-1-rack-a"));
  kill_node("controller-0");
  start_controller("controller-0");
  EXPECT_TRUE(restart_target("second", "hall-2-rack-a"));
  EXPECT_FALSE(restart_target("second", "hall-3-rack-a"));
}

TEST_F(RegistrationTest, RemovedGatewayLearnsOfItsRemoval) {
  start_cluster({.controller_count = 3});
  const Membership& membership = gateways_["gateway-1:0"]->get_membership();
  partition_nodes("gateway-1");
  runtime_.run_for(5s);
  ASSERT_TRUE(runtime_.run_task(admin_.remove_node("gateway-1")));
  EXPECT_FALSE(membership.is_removed());
  network_.select_fault = nullptr;
  ASSERT_TRUE(wait_until([&] { return membership.is_removed(); }, 5s));
  EXPECT_FALSE(wait_until([&] { return !membership.is_removed(); }, 10s));
}

}  // namespace
}  // namespace zonestore
