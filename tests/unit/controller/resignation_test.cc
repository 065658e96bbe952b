#include <deque>

#include "cluster/coordinator_keys.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

class ResignationTest : public ControllerFixture {
 protected:
  static bool is_node(const std::string& address) {
    return address.starts_with("gateway") || address.starts_with("target");
  }

  void kill_all_nodes() {
    for (int index = 0; index < shape_.gateway_count; ++index) kill_node(fmt::format("gateway-{}", index));
    for (int index = 0; index < shape_.target_count; ++index) kill_node(fmt::format("target-{}", index));
  }

  void start_all_nodes() {
    for (int index = 0; index < shape_.gateway_count; ++index) start_gateway(fmt::format("gateway-{}", index));
    for (int index = 0; index < shape_.target_count; ++index) start_target(fmt::format("target-{}", index));
  }

  void cut_power(const std::set<std::string>& names) {
    for (const std::string& name : names) {
      kill_node(name);
      network_.set_fault(name.starts_with("gateway") ? name + ":0" : name, Fault::kDropRequest);
    }
  }

  void partition_each_controller_from_a_target() {
    network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
      const bool is_cut = std::min(source, destination).starts_with("controller") &&
                          std::max(source, destination).starts_with("target") && source.back() == destination.back();
      return is_cut ? Fault::kDropRequest : Fault::kNone;
    };
  }

  void drop_large_requests(std::set<std::string> addresses) {
    network_.drops_large_requests = [addresses = std::move(addresses)](const std::string& source,
                                                                       const std::string& destination) {
      return addresses.contains(source) || addresses.contains(destination);
    };
  }

  int64_t get_term_revision() const { return coordinator_.get_entry(kTermKey).revision; }

  bool has_routes() { return get_view().find_route("") != nullptr; }
};

TEST_F(ResignationTest, ControllersThatNoNodeReachesResignAfterALongOutage) {
  start_cluster({.controller_count = 3});
  kill_all_nodes();
  runtime_.run_for(5min);
  ASSERT_TRUE(wait_until([&] { return !get_active_controller().empty(); }, 3s));
  const std::string connected = get_active_controller() == "controller-0" ? "controller-1" : "controller-0";
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    const auto is_isolated = [&](const std::string& name) {
      return name.starts_with("controller") && name != connected;
    };
    return is_isolated(source) || is_isolated(destination) ? Fault::kDropRequest : Fault::kNone;
  };
  start_all_nodes();
  EXPECT_TRUE(wait_until([&] { return has_routes(); }, 10s));
}

TEST_F(ResignationTest, ControllerThatHearsNoNodeRecordsNoTargetAsLost) {
  start_cluster({});
  partition_nodes("controller");
  runtime_.run_for(60s);
  for (const auto& [key, entry] : coordinator_.get_state().entries) {
    pb::NodeRecord record;
    if (key.starts_with(kNodeKeyPrefix) && record.ParseFromString(entry.value)) {
      EXPECT_FALSE(record.has_exceeded_grace_period()) << record.name();
    }
  }
}

TEST_F(ResignationTest, ControllerThatCannotOpenConnectionsResigns) {
  start_cluster({.controller_count = 3, .range_count = 3});
  const std::string controller = get_active_controller();
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    return source == controller && is_node(destination) ? Fault::kDropRequest : Fault::kNone;
  };
  kill_node("gateway-1");
  EXPECT_TRUE(wait_until(
      [&] { return gateways_["gateway-0:0"]->ranges.size() + gateways_["gateway-2:0"]->ranges.size() == 3; }, 8s));
}

TEST_F(ResignationTest, ControllerWhoseLinkDropsLargePacketsResigns) {
  start_cluster({.controller_count = 3});
  const std::string controller = get_active_controller();
  drop_large_requests({controller});
  runtime_.run_for(6s);
  EXPECT_NE(get_active_controller(), controller);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(ResignationTest, ControllerKeepsItsTermIfNoStandbyDeliversMoreLargePackets) {
  start_cluster({.target_count = 3, .controller_count = 3});
  const int64_t term_revision = get_term_revision();
  for (const std::set<std::string>& addresses : std::vector<std::set<std::string>>{
           {"target-0"}, {"target-0", "target-1"}, {"controller-0", "controller-1", "controller-2"}}) {
    drop_large_requests(addresses);
    runtime_.run_for(30s);
  }
  EXPECT_EQ(get_term_revision(), term_revision);
}

// Only small requests and replies arrive.
class CoordinatorWithoutPrefixReads : public Coordinator {
 public:
  CoordinatorWithoutPrefixReads(Coordinator& inner, Runtime& runtime, Duration call_timeout)
      : inner_(inner), runtime_(runtime), call_timeout_(call_timeout) {}

  Task<Result<CoordinatorEntry>> read_key(std::string key) override { return inner_.read_key(std::move(key)); }
  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override {
    co_await runtime_.sleep_for(call_timeout_);
    co_return make_error(ErrorCode::kUnknownOutcome, "the reply for prefix={} was lost", prefix);
  }
  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override {
    return inner_.commit_transaction(std::move(transaction));
  }

 private:
  Coordinator& inner_;
  Runtime& runtime_;
  Duration call_timeout_;
};

TEST_F(ResignationTest, ControllerThatCannotLoadTheClusterResigns) {
  start_cluster({});
  kill_node("controller-0");
  const int64_t term_revision = get_term_revision();
  CoordinatorWithoutPrefixReads coordinator(coordinator_, runtime_, /*call_timeout=*/0s);
  config_.name = "faulty";
  const ControllerNode faulty({runtime_, network_.get_transport("faulty"), coordinator}, config_);
  ASSERT_TRUE(wait_until([&] { return get_term_revision() != term_revision; }, 5s));
  start_controller("controller-0");
  EXPECT_TRUE(wait_until([&] { return get_active_controller() == "controller-0"; }, 5s));
}

// The first controller's replacement may have taken 6 of the promised 10 s.
TEST_F(ResignationTest, SecondControllerWhoseLoadTimesOutResignsInTime) {
  start_cluster({});
  kill_node("controller-0");
  const int64_t term_revision = get_term_revision();
  CoordinatorWithoutPrefixReads coordinator(coordinator_, runtime_, /*call_timeout=*/5s);
  config_.name = "faulty";
  const ControllerNode faulty({runtime_, network_.get_transport("faulty"), coordinator}, config_);
  ASSERT_TRUE(wait_until([&] { return get_term_revision() != term_revision; }, 5s));
  start_controller("controller-0");
  EXPECT_TRUE(wait_until([&] { return get_active_controller() == "controller-0"; }, 4s));
}

// Each poll takes the next of `poll_delays`, if there is one.
class StallingCoordinator : public Coordinator {
 public:
  StallingCoordinator(Coordinator& inner, Runtime& runtime) : inner_(inner), runtime_(runtime) {}

  Task<Result<CoordinatorEntry>> poll_key(std::string key) override {
    if (!poll_delays.empty()) {
      const Duration delay = poll_delays.front();
      poll_delays.pop_front();
      co_await runtime_.sleep_for(delay);
    }
    co_return co_await read_key(std::move(key));
  }
  Task<Result<CoordinatorEntry>> read_key(std::string key) override { return inner_.read_key(std::move(key)); }
  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override {
    return inner_.read_prefix(std::move(prefix));
  }
  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override {
    return inner_.commit_transaction(std::move(transaction));
  }

  std::deque<Duration> poll_delays;

 private:
  Coordinator& inner_;
  Runtime& runtime_;
};

TEST_F(ResignationTest, ControllerKeepsItsTermDuringStallsOfEtcd) {
  start_cluster({});
  kill_node("controller-0");
  StallingCoordinator coordinator(coordinator_, runtime_);
  config_.name = "stalled";
  const ControllerNode stalled({runtime_, network_.get_transport("stalled"), coordinator}, config_);
  runtime_.run_for(5s);
  start_controller("controller-0");
  const int64_t term_revision = get_term_revision();
  runtime_.run_for(10s);
  ASSERT_EQ(get_term_revision(), term_revision);
  coordinator.poll_delays = {1700ms, 0ms, 1700ms, 200ms};
  runtime_.run_for(10s);
  EXPECT_EQ(get_term_revision(), term_revision);
}

TEST_F(ResignationTest, ControllerThatNoGatewayCanCallResigns) {
  start_cluster({.controller_count = 3, .range_count = 3});
  const std::string controller = get_active_controller();
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    return source.starts_with("gateway") && destination == controller ? Fault::kDropRequest : Fault::kNone;
  };
  runtime_.run_for(8s);
  EXPECT_NE(get_active_controller(), controller);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(ResignationTest, ControllerThatReachesOnlyTargetsResigns) {
  start_cluster({.gateway_count = 3, .target_count = 6, .controller_count = 3, .range_count = 3});
  const std::string controller = get_active_controller();
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    const std::string& peer = source == controller ? destination : source;
    const bool is_cut = (source == controller || destination == controller) &&
                        (peer.starts_with("gateway") || peer.starts_with("controller"));
    return is_cut ? Fault::kDropRequest : Fault::kNone;
  };
  kill_node("gateway-1");
  EXPECT_TRUE(wait_until(
      [&] { return gateways_["gateway-0:0"]->ranges.size() + gateways_["gateway-2:0"]->ranges.size() == 3; }, 8s));
}

TEST_F(ResignationTest, ControllerThatReachesNoStandbyAndTooFewTargetsResigns) {
  start_cluster({.target_count = 3, .controller_count = 3, .range_count = 3});
  const std::string controller = get_active_controller();
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    const std::string& peer = source == controller ? destination : source;
    const bool is_cut =
        (source == controller || destination == controller) && (peer == "target-0" || peer.starts_with("controller"));
    return is_cut ? Fault::kDropRequest : Fault::kNone;
  };
  runtime_.run_for(8s);
  EXPECT_NE(get_active_controller(), controller);
  EXPECT_EQ(get_node_state("target-0"), "up");
}

TEST_F(ResignationTest, IsolatedStandbyGetsOnlyShortTerms) {
  start_cluster({.target_count = 4, .controller_count = 2, .range_count = 3});
  const std::string standby = get_active_controller() == "controller-0" ? "controller-1" : "controller-0";
  const std::set<std::string> isolated = {standby, "target-3"};
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    return isolated.contains(source) == isolated.contains(destination) ? Fault::kNone : Fault::kDropRequest;
  };
  kill_node("target-2");
  for (int count = 0; count < 100; ++count) {
    runtime_.run_for(1s);
    ASSERT_TRUE(wait_until([&] { return get_active_controller() != standby; }, 6s));
  }
}

TEST_F(ResignationTest, StandbyThatMissesOnlyTheThirdDomainGetsOnlyShortTerms) {
  start_cluster({.target_count = 3, .controller_count = 2, .range_count = 3});
  const std::string standby = get_active_controller() == "controller-0" ? "controller-1" : "controller-0";
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    const std::string& peer = source == standby ? destination : source;
    const bool is_cut =
        (source == standby || destination == standby) && (peer == "target-2" || peer.starts_with("controller"));
    return is_cut ? Fault::kDropRequest : Fault::kNone;
  };
  kill_node("target-2");
  for (int count = 0; count < 100; ++count) {
    runtime_.run_for(1s);
    ASSERT_TRUE(wait_until([&] { return get_active_controller() != standby; }, 6s));
  }
}

TEST_F(ResignationTest, TwoControllersWithoutAThirdDomainLeaveTheTermToTheThird) {
  start_cluster({.target_count = 3, .controller_count = 3, .range_count = 3});
  const std::string connected = get_active_controller() == "controller-2" ? "controller-1" : "controller-2";
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    const auto is_cut = [&](const std::string& controller, const std::string& peer) {
      return controller.starts_with("controller") && controller != connected &&
             (peer == connected || peer == "target-0");
    };
    return is_cut(source, destination) || is_cut(destination, source) ? Fault::kDropRequest : Fault::kNone;
  };
  ASSERT_TRUE(wait_until([&] { return get_active_controller() == connected; }, 10s));
  const uint64_t term = get_status().controller_term();
  runtime_.run_for(30s);
  EXPECT_EQ(get_status().controller_term(), term);
  EXPECT_EQ(get_node_state("target-0"), "up");
}

TEST_F(ResignationTest, ControllerKeepsItsTermIfAStandbyLosesPowerWithMostNodes) {
  start_cluster({.target_count = 3, .controller_count = 3, .range_count = 3});
  const uint64_t term = get_status().controller_term();
  const std::string standby = get_active_controller() == "controller-0" ? "controller-1" : "controller-0";
  cut_power({standby, "gateway-1", "gateway-2", "target-0", "target-1"});
  runtime_.run_for(60s);
  EXPECT_EQ(get_status().controller_term(), term);
}

// The parameter is whether the targets restart too, so that they cannot register.
class NewTermTest : public ResignationTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(RestartsTargets, NewTermTest, testing::Bool());

TEST_P(NewTermTest, ControllerThatNoTargetCanCallResigns) {
  start_cluster({.controller_count = 2, .range_count = 3});
  const std::string active = get_active_controller();
  const std::string standby = active == "controller-0" ? "controller-1" : "controller-0";
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    return source.starts_with("target") && destination == standby ? Fault::kDropRequest : Fault::kNone;
  };
  kill_node(active);
  ASSERT_TRUE(wait_until([&] { return get_active_controller() == standby; }, 5s));
  start_controller(active);
  for (int index = 0; GetParam() && index < shape_.target_count; ++index) {
    kill_node(fmt::format("target-{}", index));
    start_target(fmt::format("target-{}", index));
  }
  runtime_.run_for(8s);
  EXPECT_EQ(get_active_controller(), active);
  EXPECT_EQ(get_node_state("target-0"), "up");
}

TEST_F(ResignationTest, TermsBecomeLongIfDisconnectedControllersCanBothWork) {
  start_cluster({.gateway_count = 6, .target_count = 4, .controller_count = 2, .range_count = 3});
  partition_nodes("controller-0", "controller-1");
  for (int index = 1; index < 6; ++index) kill_node(fmt::format("gateway-{}", index));
  kill_node("target-3");
  runtime_.run_for(5min);
  EXPECT_LT(get_status().controller_term(), 12);
}

TEST_F(ResignationTest, ControllerKeepsItsTermIfStandbysConfirmThatMostNodesHaveCrashed) {
  start_cluster({.gateway_count = 9, .target_count = 5, .controller_count = 3, .range_count = 20});
  const uint64_t term = get_status().controller_term();
  for (int index = 1; index < 9; ++index) kill_node(fmt::format("gateway-{}", index));
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-0") == 20; }, 8s));
  runtime_.run_for(30s);
  EXPECT_EQ(get_status().controller_term(), term);
}

TEST_F(ResignationTest, ControllerKeepsItsTermIfANodeIsReplacedAtItsAddress) {
  start_cluster({.controller_count = 3});
  const uint64_t term = get_status().controller_term();
  kill_node("gateway-1");
  const MembershipConfig config{.name = "replacement", .boot_id = runtime_.generate_random()};
  gateways_["gateway-1:0"] = std::make_unique<FakeGateway>(make_environment("gateway-1:0"), config, workload_);
  runtime_.run_for(30s);
  EXPECT_EQ(get_node_state("replacement"), "up");
  EXPECT_EQ(get_status().controller_term(), term);
  EXPECT_THAT(get_problem_codes(), testing::Not(testing::Contains("controller_unreachable")));
}

TEST_F(ResignationTest, LastRunningControllerKeepsItsTerm) {
  start_cluster({.gateway_count = 4, .target_count = 5, .controller_count = 3, .range_count = 4});
  const uint64_t term = get_status().controller_term();
  const std::string active = get_active_controller();
  const std::string standby = active == "controller-0" ? "controller-1" : "controller-0";
  cut_power({active, standby, "gateway-1", "gateway-2", "gateway-3", "target-0", "target-1"});
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-0") == 4; }, 6s));
  runtime_.run_for(30s);
  EXPECT_EQ(get_status().controller_term(), term + 1);
}

TEST_F(ResignationTest, EarlierResignationsDoNotDelayThatOfANewController) {
  start_cluster({.controller_count = 3, .range_count = 3});
  partition_each_controller_from_a_target();
  runtime_.run_for(45s);
  network_.select_fault = nullptr;
  runtime_.run_for(30s);

  kill_node(get_active_controller());
  ASSERT_TRUE(wait_until([&] { return !get_active_controller().empty(); }, 3s));
  const std::string isolated = get_active_controller();
  network_.select_fault = [=](const std::string& source, const std::string& destination, uint16_t) {
    const auto [controller, node] = std::minmax(source, destination);
    return controller == isolated && is_node(node) && node != "target-0" ? Fault::kDropRequest : Fault::kNone;
  };
  EXPECT_TRUE(wait_until([&] { return get_active_controller() != isolated; }, 3s));
}

TEST_F(ResignationTest, DoubledTermEndsWhenItsControllerLosesAllGateways) {
  start_cluster({.controller_count = 3});
  partition_each_controller_from_a_target();
  runtime_.run_for(80s);
  const std::string controller = get_active_controller();
  ASSERT_NE(controller, "");
  partition_nodes(controller, "gateway");
  EXPECT_TRUE(wait_until([&] { return get_active_controller() != controller; }, 6s));
}

TEST_F(ResignationTest, TermsBecomeLongIfEachControllerMissesATarget) {
  start_cluster({.controller_count = 3});
  partition_each_controller_from_a_target();
  runtime_.run_for(10min);
  EXPECT_LT(get_status().controller_term(), 12);
  EXPECT_THAT(get_problem_codes(), testing::Contains("controller_unreachable"));
}

}  // namespace
}  // namespace zonestore
