#include "controller/coding_switch.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/cluster_summary.h"
#include "format/redundancy_scheme.h"
#include "policy/fill_ceiling.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

// After the loss of any two failure domains, each segment can be repaired at its full width.
constexpr uint32_t kSpareDomainCount = kReplicaCount - 1;
// It leaves room below kFillCeiling for the writes during the rewrite.
constexpr double kMaxRewrittenFill = 0.85;

Result<void> check_code(CodingPolicy policy, const ClusterSummary& summary) {
  pb::Coding coding;
  coding.set_data_count(policy.data_count);
  coding.set_parity_count(policy.parity_count);
  coding.set_row_count(1);
  if (!check_coding(coding)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid code {}: expected K+M with {} <= M <= K and K + M <= {}",
                      format_coding_policy(policy), kMinParityCount, kMaxMemberCount);
  }
  const size_t required_count = policy.get_member_count() + kSpareDomainCount;
  if (summary.domain_capacity_bytes.size() >= required_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the code {} needs {} failure domains, one for each member and {} for repairs, and the cluster has "
                    "{} with a writable drive. Choose a narrower code, or start or add targets",
                    format_coding_policy(policy), required_count, kSpareDomainCount,
                    summary.domain_capacity_bytes.size());
}

// GC rewrites the segments that `policy` does not permit, and they may then take more space.
Result<void> check_rewritten_fill(const ClusterState& state, CodingPolicy policy, const ClusterSummary& summary) {
  const CodingPolicy current = decode_coding_policy(state.coding_policy);
  if (get_zones_per_data_zone(policy) <= get_zones_per_data_zone(current)) return {};
  if (!summary.is_complete || !summary.has_exact_live_bytes) {
    auto refusal = make_error(ErrorCode::kInvalidArgument,
                              "not every range has counted its data; wait until the status shows them serving");
    refusal.error().detail = kAwaitsReportsDetail;
    return refusal;
  }
  const double required_bytes = get_zones_per_data_zone(policy) * static_cast<double>(summary.data_bytes);
  const uint64_t usable_bytes = get_usable_bytes(make_cluster_space(state, summary));
  if (required_bytes <= kMaxRewrittenFill * static_cast<double>(usable_bytes)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "with coding {}, the data would take required_bytes={:.0f}, which is over {:.0f}% of "
                    "usable_bytes={}. Delete data or add drives first",
                    format_coding_policy(policy), required_bytes, 100 * kMaxRewrittenFill, usable_bytes);
}

Result<void> check_policy(const ClusterState& state, CodingPolicy policy) {
  ZS_TRY(check_feature_enabled(state.cluster_version, Feature::kCodedSegments));
  const ClusterSummary summary = summarize_cluster(state);
  if (summary.has_unknown_target) return make_error(ErrorCode::kUnavailable, "not every target has reported yet");
  if (policy != CodingPolicy()) ZS_TRY(check_code(policy, summary));
  return check_rewritten_fill(state, policy, summary);
}

}  // namespace

Task<Result<pb::SetCodingPolicyResponse>> set_coding_policy(ClusterState& state,
                                                            CoordinatorTransaction::Comparison term_comparison,
                                                            CodingPolicy policy) {
  if (!state.halt_reason.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "the cluster is halted: {}", state.halt_reason);
  Coordinator& coordinator = state.environment.coordinator;
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kClusterKey));
  ZS_CO_ASSIGN(pb::ClusterRecord cluster, decode_cluster_record(entry.value));
  if (cluster.cluster_id() != state.cluster_id)
    co_return make_error(ErrorCode::kConflict, "etcd no longer has cluster_id={:016x}", state.cluster_id);
  keep_newer_policy(state.coding_policy, cluster.coding_policy());  // An earlier attempt may have been applied.
  if (policy != decode_coding_policy(cluster.coding_policy())) {
    ZS_CO_TRY(check_policy(state, policy));
    *cluster.mutable_coding_policy() = encode_coding_policy(policy, state.coding_policy.version() + 1);
    ZS_CO_TRY(co_await coordinator.commit_transaction(
        {.comparisons = {{kClusterKey, entry.revision}, {kHaltKey, 0}, term_comparison},
         .writes = {{kClusterKey, encode_cluster_record(cluster)}}}));
    keep_newer_policy(state.coding_policy, cluster.coding_policy());
    ZS_PROBE("coding.policy_changed");
    log_info("coding={} version={}", format_coding_policy(policy), cluster.coding_policy().version());
  }
  pb::SetCodingPolicyResponse response;
  response.set_is_on_drives(std::ranges::any_of(state.ranges, [&](const auto& range) {
    return range.second.report.coding_policy_version() >= cluster.coding_policy().version();
  }));
  co_return response;
}

}  // namespace zonestore
