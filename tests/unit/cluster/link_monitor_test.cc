#include "cluster/link_monitor.h"

#include <gmock/gmock.h>

#include "protocol/controller_methods.h"
#include "support/manual_runtime.h"
#include "support/memory_coordinator.h"
#include "support/memory_network.h"

namespace zonestore {
namespace {

class LinkMonitorTest : public testing::Test {
 protected:
  using Fault = MemoryNetwork::Fault;

  LinkMonitorTest() {
    network_.select_fault = [this](const std::string&, const std::string&, uint16_t) {
      ++probe_count_;
      return Fault::kNone;
    };
  }

  void drop_large_requests(bool is_dropped) {
    network_.drops_large_requests = [=](const std::string&, const std::string&) { return is_dropped; };
  }

  void suspect_peer(Duration duration) {
    for (const TimePoint end_time = runtime_.get_time() + duration; runtime_.get_time() < end_time;) {
      monitor_.suspect_link("peer");
      runtime_.run_for(100ms);
    }
  }

  ManualRuntime runtime_;
  MemoryNetwork network_{runtime_};
  MemoryCoordinator coordinator_{runtime_};
  RpcDispatcher peer_{network_.get_transport("peer")};  // It answers every request with kNotImplemented.
  int probe_count_ = 0;
  int report_count_ = 0;
  LinkMonitor monitor_{{runtime_, network_.get_transport("sender"), coordinator_},
                       {.on_failure = [this] { ++report_count_; }}};
};

TEST_F(LinkMonitorTest, ErrorIsAnAnswerAndHealthyLinkGetsFewProbes) {
  suspect_peer(6s);
  EXPECT_EQ(report_count_, 0);
  EXPECT_TRUE(monitor_.get_report("peer").has_answered());
  runtime_.run_for(10s);
  EXPECT_LE(probe_count_, 11);
  EXPECT_EQ(monitor_.get_report("peer").probe_count(), 0);
}

TEST_F(LinkMonitorTest, ReportsLinkWhileItDropsLargeMessages) {
  drop_large_requests(true);
  suspect_peer(800ms);
  EXPECT_EQ(report_count_, 1);
  suspect_peer(30s);
  EXPECT_EQ(report_count_, 1);
  EXPECT_THAT(monitor_.list_failing_addresses(), testing::ElementsAre("peer"));
  drop_large_requests(false);
  runtime_.run_for(700ms);
  EXPECT_THAT(monitor_.list_failing_addresses(), testing::IsEmpty());
  EXPECT_TRUE(monitor_.get_report("peer").is_failed());
  runtime_.run_for(1200ms);
  EXPECT_FALSE(monitor_.get_report("peer").is_failed());
}

TEST_F(LinkMonitorTest, RefusedConnectionIsReportedAtOnceAndForgottenLater) {
  network_.set_fault("peer", Fault::kRefuse);
  monitor_.suspect_link("peer");
  runtime_.run_for(1ms);
  EXPECT_EQ(report_count_, 1);
  runtime_.run_for(6s);
  EXPECT_THAT(monitor_.list_failing_addresses(), testing::IsEmpty());
}

TEST_F(LinkMonitorTest, ProbeThatNeedsARetransmissionFails) {
  suspect_peer(1s);
  network_.set_extra_delay("peer", 205ms);
  suspect_peer(2s);
  EXPECT_EQ(report_count_, 1);
}

TEST_F(LinkMonitorTest, DiscardsProbesDuringWhichItsOwnThreadWasPaused) {
  network_.set_extra_delay("peer", 50ms);
  suspect_peer(1s);
  for (int count = 0; count < 20; ++count) {
    monitor_.suspect_link("peer");
    runtime_.run_for(10ms);
    runtime_.skip_time(700ms);
  }
  EXPECT_GT(probe_count_, 10);
  EXPECT_EQ(report_count_, 0);
}

TEST_F(LinkMonitorTest, DoesNotReportDistantPeerOrBriefStall) {
  network_.set_extra_delay("peer", 250ms);
  suspect_peer(30s);
  for (int count = 0; count < 10; ++count) {
    drop_large_requests(true);
    suspect_peer(400ms);
    drop_large_requests(false);
    suspect_peer(3s);
  }
  EXPECT_EQ(report_count_, 0);
}

}  // namespace
}  // namespace zonestore
