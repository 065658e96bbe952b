#include "rebuild/rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/admin_client.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "format/zone.pb.h"
#include "rebuild/bucket_selection.h"
#include "rebuild/target_access.h"
#include "rebuild/target_coverage.h"

namespace zonestore {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryInterval = 500ms;
// Gateways poll kAccessRevisionKey every second.
constexpr Duration kAccessKeyDelay = 2500ms;
// Epochs and sequences also advance without leaving a zone, and a missing target may hold higher ones.
constexpr uint64_t kEpochMargin = uint64_t{1} << 20;
constexpr uint64_t kSequenceMargin = uint64_t{1} << 32;

// Every write compares the revision of kHaltKey, which each attempt first advances. That fences concurrent attempts,
// and the transactions of earlier ones whose outcome is unknown.
class RebuildAttempt {
 public:
  RebuildAttempt(NodeEnvironment environment, const RebuildOptions& options)
      : environment_(environment), options_(options) {}

  Task<Result<RebuildReport>> rebuild_keys() {
    ZS_CO_TRY(co_await claim_halt_key());
    ZS_CO_TRY(co_await ensure_cluster_key());
    ZS_CO_TRY(co_await wait_for_targets());
    // A target that mounts its drives rewrites the key.
    ZS_CO_TRY(co_await claim_halt_key());
    // Read before sealing: if a root is unchanged when it is deleted, then its owner has no unsealed log segment.
    ZS_CO_ASSIGN(old_roots_, co_await environment_.coordinator.read_prefix(kRootKeyPrefix));
    ZS_CO_TRY(co_await read_zones());
    ZS_PROBE("rebuild.zones_read");
    ZS_CO_TRY(co_await commit_writes({.writes = {{kRebuildKey, std::to_string(find_catalog_version(ranges_))},
                                                 {kCatalogRevisionKey, "1"},
                                                 {kAccessRevisionKey, "1"}}}));
    const TimePoint access_key_time = environment_.runtime.get_time() + kAccessKeyDelay;
    ZS_CO_TRY(co_await replace_buckets());
    ZS_CO_TRY(co_await replace_roots());
    ZS_CO_TRY(co_await register_missing_targets());
    ZS_CO_TRY(co_await choose_cluster_id());
    co_await environment_.runtime.sleep_until(access_key_time);
    co_return report_;
  }

  // Also ends the controller's term, so that the next term loads the new keys even if this one never saw the halt.
  Task<Result<void>> end_halt() {
    pb::ClusterRecord cluster;
    cluster.set_cluster_id(report_.cluster_id);
    pb::LeaderRecord leader;
    leader.set_term(status_.controller_term() + 1);
    return commit_writes({.writes = {{kClusterKey, cluster.SerializeAsString()},
                                     {kLeaderKey, leader.SerializeAsString()},
                                     {kHaltKey, std::nullopt}}});
  }

 private:
  Task<Result<void>> claim_halt_key() {
    ZS_CO_ASSIGN(CoordinatorEntry halt, co_await environment_.coordinator.read_key(kHaltKey));
    if (halt.revision == 0 && !options_.halts_cluster) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "the cluster is not halted, so nothing was changed. If etcd is empty, first start the "
                           "controllers and targets; if it was restored from a snapshot, pass --halt");
    }
    if (halt.revision == 0) halt.value = "`zonestore rebuild` is running or was interrupted";
    ZS_CO_ASSIGN(halt_revision_,
                 co_await environment_.coordinator.compare_and_swap(kHaltKey, halt.revision, halt.value));
    co_return {};
  }

  Task<Result<void>> commit_writes(CoordinatorTransaction transaction) {
    transaction.comparisons.push_back({kHaltKey, halt_revision_});
    const Result<int64_t> revision = co_await environment_.coordinator.commit_transaction(std::move(transaction));
    if (has_error(revision, ErrorCode::kConflict)) {
      co_return make_error(
          ErrorCode::kConflict,
          "another rebuild, or a node that has run since before the loss of etcd, keeps changing etcd. "
          "Stop all controllers, gateways and targets, and start them again");
    }
    ZS_CO_TRY(revision);
    co_return {};
  }

  // A controller creates no cluster in a halted etcd, and registers no target without one. A new term loads the key.
  Task<Result<void>> ensure_cluster_key() {
    ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await environment_.coordinator.read_key(kClusterKey));
    if (entry.revision != 0) co_return {};
    pb::ClusterRecord cluster;
    cluster.set_cluster_id(environment_.runtime.generate_random() | 1);
    co_return co_await commit_writes({.writes = {{kClusterKey, cluster.SerializeAsString()}, {kLeaderKey, ""}}});
  }

  Task<Result<void>> wait_for_targets() {
    AdminClient admin(environment_);
    const TimePoint deadline = environment_.runtime.get_time() + options_.target_timeout;
    while (true) {
      ZS_CO_ASSIGN(status_, co_await admin.get_status());
      const size_t running_count = std::ranges::count_if(status_.nodes(), is_running_target);
      if (running_count >= options_.target_count || environment_.runtime.get_time() >= deadline) co_return {};
      co_await environment_.runtime.sleep_for(kRetryInterval);
    }
  }

  // A restarted target reports a drive's zones only after it has scanned the active ones.
  Task<Result<void>> wait_for_inspection(TargetMonitor& targets) {
    const TimePoint deadline = environment_.runtime.get_time() + options_.target_timeout;
    pb::ReportZonesRequest request;
    request.set_segment_id(0);  // No replica matches.
    for (const pb::ClusterStatus::Node& node : status_.nodes()) {
      while (is_running_target(node) && environment_.runtime.get_time() < deadline) {
        ZS_CO_ASSIGN(const auto reply,
                     co_await targets.call_target(node.node_id(), kReportZones, request, options_.target_timeout));
        if (reply.message.healthy_drive_ids_size() >= std::ranges::count_if(node.drives(), is_readable_drive)) break;
        co_await environment_.runtime.sleep_for(kRetryInterval);
      }
    }
    co_return {};
  }

  Task<Result<void>> read_zones() {
    TargetAccess access(environment_, status_);
    SegmentServices& services = access.get_services();
    ZS_CO_TRY(co_await wait_for_inspection(services.targets));
    ZS_CO_ASSIGN(inventory_, co_await seal_and_list_zones(services));
    ZS_CO_TRY(check_drives_are_listed());
    ZS_CO_TRY(check_coverage());
    ZS_CO_ASSIGN(ranges_, co_await replay_ranges(services, inventory_));
    report_.range_count = ranges_.size();
    report_.segment_count = inventory_.segments.size();
    co_return check_coverage();
  }

  Result<void> check_drives_are_listed() const {
    for (const pb::ClusterStatus::Node& node : status_.nodes()) {
      for (const pb::ClusterStatus::Drive& drive : node.drives()) {
        if (!is_running_target(node) || !is_readable_drive(drive) || inventory_.drive_ids.contains(drive.drive_id()))
          continue;
        return make_error(ErrorCode::kUnavailable, "target={} is still inspecting drive_id={:016x}; try again later",
                          node.name(), drive.drive_id());
      }
    }
    return {};
  }

  // Every committed record is in three failure domains, so it is found unless all three are incomplete.
  Result<void> check_coverage() {
    std::map<uint64_t, uint32_t> required_drives;
    for (const RebuiltRange& range : ranges_) required_drives.insert(range.target_ids.begin(), range.target_ids.end());
    coverage_ = compute_target_coverage(status_, options_.target_count, inventory_.drive_ids, required_drives);
    report_.incomplete_domains = coverage_.incomplete_domains;
    if (coverage_.incomplete_domains.size() < kReplicaCount || options_.ignores_missing_targets) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "targets or drives are missing in up to {} failure domains ({}), and may hold the only copies of "
                      "acknowledged writes. Start them, or pass --ignore-missing-targets if they are in at most two "
                      "failure domains or will never return",
                      coverage_.incomplete_domains.size(), fmt::join(coverage_.incomplete_domains, "; "));
  }

  Task<Result<void>> replace_buckets() {
    ZS_CO_ASSIGN(const auto old_buckets, co_await environment_.coordinator.read_prefix(kBucketKeyPrefix));
    std::map<std::string, std::optional<std::string>> values;
    for (const CoordinatorEntry& entry : old_buckets) values[entry.key] = std::nullopt;
    for (const pb::Bucket& bucket : select_buckets(ranges_)) {
      values[make_bucket_key(bucket.name())] = bucket.SerializeAsString();
      report_.bucket_names.push_back(bucket.name());
    }
    for (const auto& [key, value] : values) ZS_CO_TRY(co_await commit_writes({.writes = {{key, value}}}));
    ZS_PROBE("rebuild.buckets_written");
    co_return {};
  }

  Task<Result<void>> replace_roots() {
    uint64_t epoch = inventory_.highest_epoch + kEpochMargin;
    uint64_t sequence = inventory_.highest_sequence + kSequenceMargin;
    for (const CoordinatorEntry& entry : old_roots_) {
      if (pb::RangeRoot root; root.ParseFromString(entry.value)) {
        epoch = std::max(epoch, root.epoch() + 1);
        sequence = std::max(sequence, root.sequence() + 1);
      }
      ZS_CO_TRY(co_await commit_writes({.comparisons = {{entry.key, entry.revision}}, .writes = {{.key = entry.key}}}));
      ZS_PROBE("rebuild.root_deleted");
    }
    for (RebuiltRange& range : ranges_) {
      pb::RangeRoot& root = range.root;
      root.set_range_id(environment_.runtime.generate_random());
      root.set_epoch(epoch);
      root.set_recovered_epoch(epoch);
      root.set_sequence(sequence);
      ZS_CO_TRY(co_await commit_writes({.writes = {{make_root_key(root.range_id()), root.SerializeAsString()}}}));
      ZS_PROBE("rebuild.root_written");
    }
    co_return {};
  }

  // The controller declares only registered targets lost, and repair waits for that.
  Task<Result<void>> register_missing_targets() {
    for (const uint32_t target_id : coverage_.unregistered_target_ids) {
      pb::NodeRecord node;
      node.set_name(make_unknown_node_name(target_id));
      node.set_role(pb::NODE_ROLE_TARGET);
      node.set_failure_domain(node.name());
      node.add_addresses(node.name());  // Without a port, every request to it fails at once.
      const std::string key = make_node_key(target_id);
      ZS_CO_ASSIGN(const CoordinatorEntry existing, co_await environment_.coordinator.read_key(key));
      if (existing.revision != 0) continue;
      ZS_CO_TRY(co_await commit_writes({.comparisons = {{key, 0}}, .writes = {{key, node.SerializeAsString()}}}));
      ZS_PROBE("rebuild.missing_target_registered");
    }
    co_return {};
  }

  // Returns to the id on most targets' drives, in place of the one that a controller drew for the empty etcd.
  Task<Result<void>> choose_cluster_id() {
    ZS_CO_ASSIGN(const auto entries, co_await environment_.coordinator.read_prefix(kDriveGenerationsKeyPrefix));
    std::map<uint64_t, size_t> target_counts = {{status_.cluster_id(), 0}};
    for (const CoordinatorEntry& entry : entries) {
      pb::DriveGenerations record;
      if (record.ParseFromString(entry.value) && record.adopted_cluster_id() != 0)
        ++target_counts[record.adopted_cluster_id()];
    }
    report_.cluster_id =
        std::ranges::max_element(target_counts, {}, [](const auto& entry) { return entry.second; })->first;
    co_return {};
  }

  NodeEnvironment environment_;
  const RebuildOptions options_;
  int64_t halt_revision_ = 0;
  pb::ClusterStatus status_;
  std::vector<CoordinatorEntry> old_roots_;
  ZoneInventory inventory_;
  std::vector<RebuiltRange> ranges_;
  TargetCoverage coverage_;
  RebuildReport report_;
};

bool is_final_error(const Error& error) {
  return error.code == ErrorCode::kAlreadyExists || error.code == ErrorCode::kInvalidArgument ||
         error.code == ErrorCode::kCorruption;
}

}  // namespace

Task<Result<RebuildReport>> rebuild_coordinator(NodeEnvironment environment, RebuildOptions options) {
  std::optional<RebuildReport> unconfirmed_report;
  for (int attempt_count = 1;; ++attempt_count) {
    RebuildAttempt attempt(environment, options);
    Result<RebuildReport> report = co_await attempt.rebuild_keys();
    if (unconfirmed_report && has_error(report, ErrorCode::kAlreadyExists)) co_return *unconfirmed_report;
    if (report) {
      const Result<void> ended = co_await attempt.end_halt();
      if (ended) co_return report;
      unconfirmed_report = *std::exchange(report, std::unexpected(ended.error()));
      options.halts_cluster = false;
    }
    if (is_final_error(report.error()) || attempt_count == kMaxAttemptCount) co_return report;
    ZS_PROBE("rebuild.retried");
    log_warning("rebuild attempt={} failed: {}", attempt_count, report.error().message);
    co_await environment.runtime.sleep_for(kRetryInterval * attempt_count);
  }
}

}  // namespace zonestore
