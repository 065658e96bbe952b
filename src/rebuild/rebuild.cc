#include "rebuild/rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "format/zone.pb.h"
#include "protocol/cluster_version.h"
#include "rebuild/bucket_selection.h"
#include "rebuild/cluster_selection.h"
#include "rebuild/drive_survey.h"
#include "rebuild/target_access.h"
#include "rebuild/target_coverage.h"

namespace zonestore {
namespace {

constexpr const char* kHaltReason = "`zonestore rebuild` is running or was interrupted";
constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryInterval = 500ms;
// Gateways poll kAccessRevisionKey every second.
constexpr Duration kAccessKeyDelay = 2500ms;
// See kEpochMargin.
constexpr uint64_t kSequenceMargin = uint64_t{1} << 32;

// Every write compares the revision of kHaltKey, which each attempt first advances. That fences concurrent attempts,
// and the transactions of earlier ones whose outcome is unknown.
class RebuildAttempt {
 public:
  RebuildAttempt(NodeEnvironment environment, const RebuildOptions& options)
      : environment_(environment), options_(options) {}

  Task<Result<RebuildReport>> rebuild_keys() {
    target_deadline_ = environment_.runtime.get_time() + options_.target_timeout;
    ZS_CO_TRY(co_await establish_cluster_id());
    ZS_CO_TRY(co_await claim_halt_key());
    ZS_CO_TRY(co_await wait_for_targets());
    ZS_CO_TRY(co_await check_cluster_id());
    // A node that has just detected the halt may have rewritten the key.
    ZS_CO_TRY(co_await claim_halt_key());
    // Read before sealing: if a root is unchanged when it is deleted, then its owner has no unsealed log segment.
    ZS_CO_ASSIGN(old_roots_, co_await environment_.coordinator.read_prefix(kRootKeyPrefix));
    ZS_CO_TRY(co_await read_zones());
    ZS_PROBE("rebuild.zones_read");
    finalize_rehearsal();
    ZS_CO_TRY(co_await commit_writes({.writes = {{kRebuildKey, std::to_string(find_catalog_version(ranges_))},
                                                 {kCatalogRevisionKey, "1"},
                                                 {kAccessRevisionKey, "1"}}}));
    const TimePoint access_key_time = environment_.runtime.get_time() + kAccessKeyDelay;
    ZS_CO_TRY(co_await replace_buckets());
    ZS_CO_TRY(co_await replace_roots());
    ZS_CO_TRY(co_await register_missing_targets());
    ZS_CO_TRY(co_await declare_omitted_targets_lost());
    co_await environment_.runtime.sleep_until(access_key_time);
    co_return report_;
  }

  // Also ends the controller's term, so that the next term loads the new keys even if this one never saw the halt.
  Task<Result<void>> end_halt() {
    pb::ClusterRecord cluster;
    cluster.set_cluster_id(report_.cluster_id);
    raise_cluster_version(cluster, cluster_version_);
    for (const RebuiltRange& range : ranges_) keep_newer_policy(coding_policy_, range.coding_policy);
    if (coding_policy_.version() > 0) *cluster.mutable_coding_policy() = coding_policy_;
    cluster.set_rebuild_id(environment_.runtime.generate_random() | 1);
    cluster.set_rebuild_epoch(ranges_.front().root.epoch());
    cluster.set_rebuild_sequence(ranges_.front().root.sequence());
    std::set<uint64_t> previous_ids;
    for (const auto& [node, drive] : list_surveyed_drives(survey_))
      previous_ids.insert(drive->rebuild_ids().begin(), drive->rebuild_ids().end());
    cluster.mutable_previous_rebuild_ids()->Add(previous_ids.begin(), previous_ids.end());
    pb::TargetListRecord list_record;
    // kSequenceMargin also exceeds the changes of the list since the previous rebuild.
    *list_record.mutable_list() = make_target_list(cluster.rebuild_sequence(), coverage_.targets);
    pb::RebuildTargets targets;
    *targets.mutable_target_ids() = list_record.list().target_ids();
    pb::LeaderRecord leader;
    leader.set_term(survey_.status.controller_term() + 1);
    return commit_writes({.writes = {{kClusterKey, encode_cluster_record(cluster)},
                                     {kLeaderKey, leader.SerializeAsString()},
                                     {kRebuildTargetsKey, targets.SerializeAsString()},
                                     {kTargetListKey, list_record.SerializeAsString()},
                                     {kHaltKey, std::nullopt}}});
  }

 private:
  Task<Result<void>> claim_halt_key() {
    ZS_CO_ASSIGN(CoordinatorEntry halt, co_await environment_.coordinator.read_key(kHaltKey));
    if (halt.revision == 0 && !options_.halts_cluster) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "the cluster is not halted, so nothing was changed. If etcd was restored from a snapshot, "
                           "pass --halt. If `zonestore init` was run by mistake, start again with an empty etcd");
    }
    if (halt.revision == 0) halt.value = kHaltReason;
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

  // Gives an empty etcd the cluster id of the drives. Until then, the targets write nothing to them.
  Task<Result<void>> establish_cluster_id() {
    ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await environment_.coordinator.read_key(kClusterKey));
    ZS_CO_ASSIGN(pb::ClusterRecord cluster, decode_cluster_record(entry.value));
    cluster_version_ = get_announced_version(cluster);
    coding_policy_ = cluster.coding_policy();
    if (entry.revision == 0) {
      ZS_CO_TRY(co_await wait_for_targets());
      ZS_CO_ASSIGN(const uint64_t cluster_id, find_cluster_id(survey_));
      ZS_CO_TRY(check_coverage(list_identified_drive_ids(survey_), /*has_segment_tables=*/false));
      cluster.set_cluster_id(cluster_id);
      raise_cluster_version(cluster, cluster_version_);
      ZS_CO_ASSIGN(const CoordinatorEntry halt, co_await environment_.coordinator.read_key(kHaltKey));
      halt_revision_ = halt.revision;
      ZS_CO_TRY(co_await list_drives_with_temporary_ids(cluster_id));
      ZS_CO_TRY(co_await commit_writes({.comparisons = {{kClusterKey, 0}},
                                        .writes = {{kClusterKey, encode_cluster_record(cluster)},
                                                   {kHaltKey, halt.revision != 0 ? halt.value : kHaltReason}}}));
      ZS_PROBE("rebuild.cluster_id_established");
    }
    report_.cluster_id = cluster.cluster_id();
    co_return {};
  }

  // A target accepts a drive with another cluster id only if etcd lists it.
  Task<Result<void>> list_drives_with_temporary_ids(uint64_t cluster_id) {
    std::map<std::string, pb::DriveGenerations> records;
    for (const auto& [node, drive] : list_surveyed_drives(survey_)) {
      if (drive->cluster_id() != cluster_id && !drive->segment_ids().empty())
        records[kDriveGenerationsKeyPrefix + node->name()].add_drives()->set_drive_id(drive->drive_id());
    }
    for (const auto& [key, record] : records) {
      ZS_CO_TRY(
          co_await commit_writes({.comparisons = {{kClusterKey, 0}}, .writes = {{key, record.SerializeAsString()}}}));
    }
    co_return {};
  }

  // Versions before 0.3.0 gave an empty etcd a temporary cluster id, and listed any drive in it, even a foreign one.
  Task<Result<void>> check_cluster_id() {
    const auto has_other_id = [&](const SurveyedDrive& entry) {
      return entry.drive->cluster_id() != report_.cluster_id;
    };
    if (std::ranges::none_of(list_surveyed_drives(survey_), has_other_id)) co_return {};
    if (find_cluster_id(survey_).value_or(0) == report_.cluster_id) co_return {};
    co_return make_error(ErrorCode::kInvalidArgument,
                         "etcd has cluster_id={:016x}, which is not that of all drives: a version before 0.3.0 has "
                         "halted the cluster with a temporary id. Stop all nodes, start them again with an empty etcd, "
                         "and repeat this command",
                         report_.cluster_id);
  }

  bool has_all_targets(const DriveSurvey& survey) const {
    const auto is_running = [&](const auto& target) { return survey.descriptions.contains(target.first); };
    return survey.descriptions.size() >= options_.target_count &&
           std::ranges::all_of(survey.listed_targets, is_running);
  }

  Task<Result<void>> wait_for_targets() {
    const TimePoint mount_deadline = environment_.runtime.get_time() + options_.target_timeout;
    while (true) {
      Result<DriveSurvey> survey = co_await survey_drives(environment_, report_.cluster_id);
      const TimePoint now = environment_.runtime.get_time();
      if (!survey && (now >= mount_deadline || has_error(survey, ErrorCode::kInvalidArgument)))
        co_return std::unexpected(survey.error());
      if (survey) ZS_CO_TRY(check_rehearsed_drives(*survey));
      if (survey && (has_all_targets(*survey) || now >= target_deadline_)) {
        survey_ = *std::move(survey);
        for (const auto& [node, drive] : list_surveyed_drives(survey_))
          cluster_version_ = std::max(cluster_version_, decode_cluster_version(drive->cluster_version()));
        co_return {};
      }
      co_await environment_.runtime.sleep_for(kRetryInterval);
    }
  }

  // A restarted target reports a drive's zones only after it has scanned the active ones.
  Task<Result<void>> wait_for_inspection(TargetMonitor& targets) {
    const TimePoint deadline = environment_.runtime.get_time() + options_.target_timeout;
    pb::ReportZonesRequest request;
    request.set_segment_id(0);  // No replica matches.
    for (const pb::ClusterStatus::Node& node : survey_.status.nodes()) {
      while (is_running_target(node) && environment_.runtime.get_time() < deadline) {
        ZS_CO_ASSIGN(const auto reply,
                     co_await targets.call_target(node.node_id(), kReportZones, request, options_.target_timeout));
        if (reply.message.healthy_drive_ids_size() >= survey_.descriptions.at(node.node_id()).drives_size()) break;
        co_await environment_.runtime.sleep_for(kRetryInterval);
      }
    }
    co_return {};
  }

  Task<Result<void>> read_zones() {
    TargetAccess access(environment_, survey_.status);
    SegmentServices& services = access.get_services();
    ZS_CO_TRY(co_await wait_for_inspection(services.targets));
    ZS_CO_ASSIGN(inventory_, co_await seal_and_list_zones(services));
    ZS_CO_TRY(check_drives_are_listed());
    ZS_CO_TRY(check_coverage(inventory_.drive_ids, /*has_segment_tables=*/false));
    if (!options_.accepts_old_drives) {
      ZS_CO_TRY(check_rebuild_ids(survey_, inventory_));
      ZS_CO_TRY(check_target_lists(survey_));
    }
    Result<std::vector<RebuiltRange>> ranges = co_await replay_ranges(services, inventory_);
    // Missing drives are the likelier cause, and have a remedy.
    if (has_error(ranges, ErrorCode::kCorruption))
      ZS_CO_TRY(check_coverage(inventory_.drive_ids, /*has_segment_tables=*/true));
    ZS_CO_ASSIGN(ranges_, std::move(ranges));
    report_.range_count = ranges_.size();
    report_.segment_count = inventory_.segments.size();
    for (const RebuiltRange& range : ranges_) report_.undecodable_segment_count += range.undecodable_segment_count;
    co_return check_coverage(inventory_.drive_ids, /*has_segment_tables=*/true);
  }

  Result<void> check_drives_are_listed() const {
    for (const pb::ClusterStatus::Node& node : survey_.status.nodes()) {
      for (const pb::ClusterStatus::Drive& drive : node.drives()) {
        if (!is_running_target(node) || !is_readable_drive(drive) || inventory_.drive_ids.contains(drive.drive_id()))
          continue;
        return make_error(ErrorCode::kUnavailable, "target={} is still inspecting drive_id={:016x}; try again later",
                          node.name(), drive.drive_id());
      }
    }
    return {};
  }

  // Every committed record was in three failure domains. But every target has restarted, and without etcd nothing shows
  // that all its drives are old, so only the operator may give up a missing drive.
  Result<void> check_coverage(const std::set<uint64_t>& read_drive_ids, bool has_segment_tables) {
    std::map<uint64_t, uint32_t> required_drives;
    for (const RebuiltRange& range : ranges_) required_drives.insert(range.target_ids.begin(), range.target_ids.end());
    // The provisional checks assume a single history, so that check_rebuild_ids() names the drives that contradict it.
    const TargetNames listed_targets =
        merge_target_lists(survey_, /*has_single_history=*/!has_segment_tables || options_.accepts_old_drives);
    coverage_ = compute_target_coverage(survey_, listed_targets, options_.target_count, read_drive_ids,
                                        has_segment_tables ? &required_drives : nullptr);
    for (const RebuiltRange& range : ranges_) {
      while (coverage_.incomplete_domains.size() < range.missing_replica_count)
        coverage_.incomplete_domains.emplace_back("a log replica on an unknown target, which --targets may omit");
    }
    report_.incomplete_domains = coverage_.incomplete_domains;
    const size_t domain_count = coverage_.incomplete_domains.size();
    const bool is_tolerable = domain_count < kReplicaCount;
    if (domain_count == 0 || (is_tolerable && options_.declares_loss) || options_.ignores_missing_targets) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "targets or drives are missing in up to {} failure domains ({}), and may hold the only copies of "
        "acknowledged writes. Mount their disks, start or restart those targets, and repeat this command. {}",
        domain_count, fmt::join(coverage_.incomplete_domains, "; "),
        is_tolerable ? "Pass --declare-lost only if their data will not return"
                     : "A target that has not registered counts as a domain of its own, so start lost ones with empty "
                       "drives and their previous name and failure_domain. Pass --ignore-missing-targets only if they "
                       "will never return");
  }

  // The drives record a rehearsal only at a cluster version whose nodes all refuse such drives. No node of an earlier
  // release can be in a rehearsal, so the copy of a cluster that is not yet finalized can be finalized at once.
  void finalize_rehearsal() {
    const auto is_rehearsing = [](const auto& target) { return !target.second.rehearsal().empty(); };
    if (is_feature_enabled(cluster_version_, Feature::kRehearsals) ||
        std::ranges::none_of(survey_.descriptions, is_rehearsing))
      return;
    cluster_version_ = {.number = get_required_version(Feature::kRehearsals),
                        .finalization_time_ms = environment_.runtime.get_unix_time_ms()};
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
    // The only zones that were written after an earlier rebuild may be on missing drives.
    for (const auto& [node, drive] : list_surveyed_drives(survey_)) {
      epoch = std::max(epoch, drive->rebuild_epoch() + kEpochMargin);
      sequence = std::max(sequence, drive->rebuild_sequence() + kSequenceMargin);
    }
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
      raise_cluster_version(root, cluster_version_);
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

  // The new roots name no replica on them, and they get none before they have reported, which revokes this. Each
  // recovery would otherwise await them.
  Task<Result<void>> declare_omitted_targets_lost() {
    for (const pb::ClusterStatus::Node& node : survey_.status.nodes()) {
      if (node.role() != "target" || is_running_target(node) || coverage_.targets.contains(node.node_id())) continue;
      const std::string key = make_node_key(node.node_id());
      ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await environment_.coordinator.read_key(key));
      pb::NodeRecord record;
      if (entry.revision == 0 || !record.ParseFromString(entry.value)) continue;
      record.set_is_declared_lost(true);
      ZS_CO_TRY(co_await commit_writes(
          {.comparisons = {{key, entry.revision}}, .writes = {{key, record.SerializeAsString()}}}));
    }
    co_return {};
  }

  NodeEnvironment environment_;
  const RebuildOptions options_;
  int64_t halt_revision_ = 0;
  ClusterVersion cluster_version_;  // The highest in etcd and on the drives.
  pb::CodingPolicy coding_policy_;  // Likewise.
  TimePoint target_deadline_;
  DriveSurvey survey_;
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
