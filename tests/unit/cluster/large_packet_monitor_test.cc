#include "cluster/large_packet_monitor.h"

#include <gtest/gtest.h>

#include <list>

#include "protocol/controller_methods.h"
#include "support/manual_runtime.h"
#include "support/memory_coordinator.h"
#include "support/memory_network.h"

namespace zonestore {
namespace {

class LargePacketMonitorTest : public testing::Test {
 protected:
  using Fault = MemoryNetwork::Fault;

  // The nodes answer kEchoPayload with kNotImplemented, like version 0.2.0.
  LargePacketMonitorTest() {
    for (const std::string address : {"owner", "target-0", "target-1", "target-2"}) {
      dispatchers_.emplace_back(network_.get_transport(address))
          .register_handler(kProbeNode, [](const pb::ProbeNodeRequest&) { return Result<pb::ProbeNodeResponse>(); });
      if (address != "owner") targets_.push_back({.address = address, .is_up = true});
    }
  }

  void drop_echoes(const std::set<std::string>& addresses) {
    network_.select_fault = [addresses](const std::string&, const std::string& destination, uint16_t method_id) {
      return method_id == kEchoPayload.id && addresses.contains(destination) ? Fault::kDropRequest : Fault::kNone;
    };
  }

  void suspect_owner(Duration duration) {
    for (const TimePoint end_time = runtime_.get_time() + duration; runtime_.get_time() < end_time;) {
      monitor_.suspect_peer("owner");
      runtime_.run_for(100ms);
    }
  }

  ManualRuntime runtime_;
  MemoryNetwork network_{runtime_};
  MemoryCoordinator coordinator_{runtime_};
  std::list<RpcDispatcher> dispatchers_;
  std::vector<TargetInfo> targets_;
  int report_count_ = 0;
  LargePacketMonitor monitor_{{runtime_, network_.get_transport("sender"), coordinator_},
                              [this] { return targets_; },
                              [this] { ++report_count_; }};
};

TEST_F(LargePacketMonitorTest, ReportsOwnerWhileItsLinkDropsEchoes) {
  drop_echoes({"owner", "target-0"});
  suspect_owner(4s);
  EXPECT_EQ(report_count_, 1);
  suspect_owner(30s);
  EXPECT_EQ(report_count_, 1);
  EXPECT_EQ(monitor_.get_unresponsive_addresses(), std::vector<std::string>{"owner"});
  drop_echoes({});
  suspect_owner(2s);
  EXPECT_TRUE(monitor_.get_unresponsive_addresses().empty());
}

TEST_F(LargePacketMonitorTest, ReportsNothingIfItsOwnLinkDropsEchoes) {
  drop_echoes({"owner", "target-0", "target-1"});  // target-2 shares the sender's host.
  suspect_owner(30s);
  EXPECT_EQ(report_count_, 0);
}

// The connection to the owner resumes only at TCP's next retransmission, up to 2 s after the repair.
TEST_F(LargePacketMonitorTest, ReportsNothingAfterItsOwnLinkIsRepaired) {
  for (Duration fault_duration = 100ms; fault_duration < 8s; fault_duration += 100ms) {
    drop_echoes({"owner", "target-0", "target-1", "target-2"});
    suspect_owner(fault_duration);
    drop_echoes({"owner"});
    suspect_owner(std::min<Duration>(fault_duration, 2s));
    drop_echoes({});
    runtime_.run_for(10s);
  }
  EXPECT_EQ(report_count_, 0);
}

TEST_F(LargePacketMonitorTest, DoesNotReportOverloadedOwner) {
  for (const Duration delay : {500ms, 700ms, 0ms, 5000ms}) {
    network_.set_extra_delay("owner", delay);
    suspect_owner(30s);
  }
  EXPECT_EQ(report_count_, 0);
}

TEST_F(LargePacketMonitorTest, DoesNotReportBriefStallOfBulkLane) {
  drop_echoes({"owner"});
  suspect_owner(1500ms);
  drop_echoes({});
  suspect_owner(10s);
  EXPECT_EQ(report_count_, 0);
}

}  // namespace
}  // namespace zonestore
