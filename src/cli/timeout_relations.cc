// The relations between the timeouts of different modules. Those within one source file are asserted in that file.
// No data depends on them, but a violation causes needless failovers or errors.

#include "cluster/etcd_client.h"
#include "controller/cluster_state.h"
#include "gateway/incarnation.h"
#include "gateway/range_client.h"
#include "maintenance/write_queue.h"
#include "protocol/key_watch_methods.h"
#include "protocol/write_grant.h"
#include "range/read_leases.h"
#include "recovery/log_sealer.h"

namespace zonestore {
namespace {

constexpr Duration kPromisedRecoveryTime = 10s;  // P4 in docs/promises.md.

consteval Duration get_default(Duration ControllerConfig::* field) { return ControllerConfig().*field; }

constexpr Duration kGatewayFailureTimeout = get_default(&ControllerConfig::gateway_failure_timeout);
constexpr Duration kTargetFailureTimeout = get_default(&ControllerConfig::target_failure_timeout);
constexpr Duration kElectionTimeout = get_default(&ControllerConfig::election_timeout);
constexpr Duration kIsolationTimeout = get_default(&ControllerConfig::isolation_timeout);
constexpr Duration kStallTimeout = get_default(&ControllerConfig::stall_timeout);

// Two lost heartbeats or renewals are no failure.
static_assert(3 * get_default(&ControllerConfig::gateway_heartbeat_interval) + kTickInterval < kGatewayFailureTimeout);
static_assert(3 * get_default(&ControllerConfig::target_heartbeat_interval) + kTickInterval < kTargetFailureTimeout);
static_assert(3 * (get_default(&ControllerConfig::renewal_interval) + kMaxPromptEtcdLatency) < kElectionTimeout);

// A standby takes over before an isolated controller declares nodes down.
static_assert(kElectionTimeout < kIsolationTimeout);
// A paused gateway has ended its incarnation by the time that its ranges fail over.
static_assert(kMaxInterruption < kGatewayFailureTimeout);
// A request outlasts the detection of its owner's failure, and of the active controller's too.
static_assert(kElectionTimeout + kGatewayFailureTimeout < kRequestHoldTimeout);
// A recovery that awaits an optional summary counts neither as stalled nor against its gateway.
static_assert(kMaxOptionalSummaryWait < kStallTimeout / 2);
static_assert(kStallTimeout + kGatewayFailureTimeout < kPromisedRecoveryTime);

// The owner decides about a queued write before its sender gives up.
static_assert(kMaxQueueDelay + WriteQueue::kGrantTimeout < kRequestHoldTimeout);
// A sender that polls continuously keeps its tickets.
static_assert(2 * kMaxGrantPollWait < WriteQueue::kGrantTimeout);

// A lease or watch outlasts one lost renewal, and a lease also a failover.
static_assert(2 * kReadLeaseRenewalInterval + kRequestHoldTimeout < kReadLeaseDuration);
static_assert(2 * kWatchRenewalInterval < kWatchDuration);

}  // namespace
}  // namespace zonestore
