#include "target/drive_admission.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "cluster/drive_replacements.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

// Absent drives stay listed, so that they can return, up to this count.
constexpr int kMaxListedDriveCount = 256;
constexpr int kMaxBootIdCount = 16;
constexpr int kMaxRebuildIdCount = 16;
// In DriveMembership::target_drives, it represents the previous drives of a target that has started without any.
constexpr uint64_t kUnknownDriveId = 0;

enum class Classification : uint8_t {
  kFailed,
  kWaiting,
  kEmpty,
  kCurrent,
  kAhead,
  kServing,  // An earlier call has mounted it.
  kStale,
  kForeign,
  kWithheld
};

struct Candidate {
  DriveStore* store = nullptr;
  DriveInventory inventory;
  Classification classification = Classification::kWaiting;

  bool is_accepted() const {
    return store->get_scheduler().get_status() &&
           (classification == Classification::kEmpty || classification == Classification::kCurrent ||
            classification == Classification::kAhead || classification == Classification::kServing);
  }

  uint64_t get_cluster_id() const {
    const uint64_t cluster_id = inventory.superblock.membership().cluster_id();
    return cluster_id != 0 ? cluster_id : store->get_superblock_log().get_identity().cluster_id();
  }

  bool has_served() const {
    return inventory.superblock.confirmed_generation() > 0 || !inventory.replica_zones.empty();
  }
};

}  // namespace

// One update of the target's pb::DriveGenerations. A drive stores a generation before etcd does, and confirms it
// afterwards, so a crash at any step makes it look neither stale nor ahead.
class DriveMounter::Admission {
 public:
  explicit Admission(DriveMounter& mounter)
      : context_(mounter.context_),
        coordinator_(mounter.coordinator_),
        node_(mounter.node_),
        stores_(mounter.stores_),
        state_(mounter.state_),
        attached_drive_count_(stores_.size()) {}

  Task<Result<void>> mount_drives() {
    ZS_CO_TRY(co_await classify_drives([](const DriveStore& /*store*/) { return true; }));
    if (!is_halted_) {
      ZS_CO_ASSIGN(state_.replacements_revision, co_await register_replacements());
      ZS_CO_TRY(co_await admit_drives());
    } else {
      for (Candidate& candidate : candidates_) {
        if (candidate.classification == Classification::kEmpty)
          apply_classification(candidate, Classification::kWaiting);
      }
    }
    record_state();
    co_await start_serving();
    state_.is_halted = is_halted_;
    co_return {};
  }

  Task<Result<void>> reformat_drive(DriveStore& store) {
    ZS_CO_TRY(co_await classify_drives([](const DriveStore& /*store*/) { return false; }));
    candidates_.push_back({.store = &store, .classification = Classification::kEmpty});
    co_return co_await add_drives();
  }

  Task<Result<void>> mount_withheld_drives() {
    ZS_CO_TRY(co_await classify_drives(
        [](const DriveStore& store) { return store.get_state() == pb::DRIVE_STATE_WITHHELD; }));
    co_return co_await add_drives();
  }

  Task<Result<void>> store_rebuild_id() {
    ZS_CO_TRY(co_await classify_drives([](const DriveStore& /*store*/) { return false; }));
    const auto has_id = [&](const Candidate& candidate) {
      return absl::c_linear_search(candidate.inventory.superblock.membership().rebuild_ids(), rebuild_id_);
    };
    if (!is_halted_ && (rebuild_id_ == 0 || std::ranges::all_of(candidates_, has_id))) co_return {};
    co_return co_await add_drives();
  }

 private:
  using DriveList = google::protobuf::RepeatedPtrField<pb::DriveGenerations::Drive>;
  using Step = Task<Result<void>> (Admission::*)(Candidate&);

  // The candidates are the drives that serve, and the others for which `is_selected` holds.
  Task<Result<void>> classify_drives(bool (*is_selected)(const DriveStore&)) {
    for (const auto& store : stores_) {
      if (store->is_healthy()) {
        candidates_.push_back({.store = store.get(),
                               .inventory = {.superblock = store->get_superblock_log().get_superblock()},
                               .classification = Classification::kServing});
      } else if (is_selected(*store)) {
        candidates_.push_back({.store = store.get()});
      }
    }
    ZS_CO_TRY(co_await read_record());
    co_await run_on_drives(&Admission::load_inventory);
    merge_drive_lists();
    for (Candidate& candidate : candidates_) apply_classification(candidate, classify_drive(candidate));
    co_return co_await halt_cluster_if_needed();
  }

  Task<Result<void>> add_drives() {
    if (is_halted_) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted");
    ZS_CO_TRY(co_await admit_drives());
    for (const Candidate& candidate : candidates_) {
      if (!candidate.is_accepted()) continue;
      std::erase_if(state_.identified_drives,
                    [&](const auto& drive) { return drive.drive_id() == candidate.store->get_drive_id(); });
      state_.identified_drives.push_back(describe_drive(candidate));
    }
    co_await start_serving();
    co_return {};
  }

  Task<Result<void>> read_record() {
    ZS_CO_ASSIGN(const CoordinatorEntry cluster_entry, co_await coordinator_.read_key(kClusterKey));
    ZS_CO_ASSIGN(entry_, co_await coordinator_.read_key(get_key()));
    ZS_CO_ASSIGN(const CoordinatorEntry halt, co_await coordinator_.read_key(kHaltKey));
    ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator_.read_key(kRebuildKey));
    if (rebuild.revision != 0) {
      ZS_CO_ASSIGN(const CoordinatorEntry targets, co_await coordinator_.read_key(kRebuildTargetsKey));
      if (!rebuild_targets_.ParseFromString(targets.value))
        co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", kRebuildTargetsKey);
    }
    ZS_CO_ASSIGN(const CoordinatorEntry later_cluster_entry, co_await coordinator_.read_key(kClusterKey));
    if (later_cluster_entry.revision != cluster_entry.revision)
      co_return make_error(ErrorCode::kConflict, "etcd key={} has just changed", kClusterKey);
    pb::ClusterRecord cluster;
    if (!record_.ParseFromString(entry_.value) || !cluster.ParseFromString(cluster_entry.value))
      co_return make_error(ErrorCode::kCorruption, "etcd key={} or key={} is malformed", get_key(), kClusterKey);
    cluster_id_ = cluster.cluster_id();
    if (state_.cluster_id != 0 && cluster_id_ != state_.cluster_id) {
      co_return make_error(ErrorCode::kUnavailable, "etcd no longer has cluster_id={:016x}; restart this target",
                           state_.cluster_id);
    }
    cluster_revision_ = cluster_entry.revision;
    // A rebuild by version 0.2.0 has no id.
    rebuild_id_ = cluster.rebuild_id() != 0 ? cluster.rebuild_id() : rebuild.revision;
    known_rebuild_ids_.insert(cluster.previous_rebuild_ids().begin(), cluster.previous_rebuild_ids().end());
    if (cluster.rebuild_id() != 0) known_rebuild_ids_.insert(cluster.rebuild_id());
    rebuild_epoch_ = cluster.rebuild_epoch();
    rebuild_sequence_ = cluster.rebuild_sequence();
    has_halt_key_ = halt.revision != 0;
    is_halted_ = has_halt_key_ || cluster_id_ == 0;
    if (rebuild_id_ == 0 && record_.drives().empty()) {
      // A restored snapshot may predate this target. The controller's restart then has begun a further term.
      ZS_CO_ASSIGN(const CoordinatorEntry leader_entry, co_await coordinator_.read_key(kLeaderKey));
      pb::LeaderRecord leader;
      is_certainly_new_target_ = leader.ParseFromString(leader_entry.value) && leader.term() <= 1;
    }
    co_return {};
  }

  std::string get_key() const { return kDriveGenerationsKeyPrefix + context_.config.name; }

  // The timeout restarts whenever a command completes, because the work grows with the zone count. It is counted in
  // ticks, so that a pause of the process or a jump of its clock fails no drive.
  Task<Result<void>> run_step(Step step, Candidate* candidate) {
    constexpr int kTickCount = 30;
    const Duration timeout = context_.config.drive_timeout;
    Result<void> result =
        make_error(ErrorCode::kTimeout, "no command completed within timeout={}s", to_seconds(timeout));
    Condition ended;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      result = co_await (this->*step)(*candidate);
      ended.notify_all();
    });
    const DriveScheduler& scheduler = candidate->store->get_scheduler();
    for (int idle_tick_count = 0; idle_tick_count < kTickCount && !scope.empty();) {
      const uint64_t command_count = scheduler.get_completed_command_count();
      co_await ended.wait_for(context_.runtime, timeout / kTickCount);
      idle_tick_count = scheduler.get_completed_command_count() == command_count ? idle_tick_count + 1 : 0;
    }
    co_return result;
  }

  // A drive whose step fails or times out is failed; the others continue.
  Task<> run_on_drives(Step step) {
    TaskScope scope;
    for (Candidate& candidate : candidates_) {
      scope.spawn([this, step, &candidate]() -> Task<> {
        const Result<void> result = co_await run_step(step, &candidate);
        if (!result) candidate.store->get_scheduler().fail_drive(result.error());
      });
    }
    co_await scope.join_tasks();
  }

  // NOLINTNEXTLINE(readability-convert-member-functions-to-static): it is a Step.
  Task<Result<void>> load_inventory(Candidate& candidate) {
    if (candidate.classification == Classification::kServing) co_return {};
    ZS_CO_TRY(candidate.store->get_scheduler().get_status());
    ZS_CO_ASSIGN(candidate.inventory, co_await read_drive_inventory(candidate.store->get_scheduler()));
    candidate.store->get_superblock_log().load_inventory(candidate.inventory);
    co_return {};
  }

  bool has_own_name(const Candidate& candidate) const {
    return candidate.store->get_superblock_log().get_identity().target_name() == context_.config.name &&
           !candidate.inventory.has_foreign_content;
  }

  // Version 0.2.0 gave a temporary cluster id to the drives that it formatted in a halt, so a listed one also counts.
  bool is_of_cluster(const Candidate& candidate) const {
    return candidate.get_cluster_id() == cluster_id_ ||
           find_listed_drive(candidate.store->get_drive_id()) != record_.drives().end();
  }

  // Collects the drives that etcd or any of the target's drives knows to have served with it. A rebuilt or restored
  // etcd lacks some of them.
  void merge_drive_lists() {
    uint64_t last_generation = record_.generation();
    bool has_list = false;
    state_.has_complete_drive_list = false;
    for (const Candidate& candidate : candidates_) {
      if (!has_own_name(candidate) || (cluster_id_ != 0 && !is_of_cluster(candidate))) continue;
      has_list |= candidate.has_served();
      const pb::Superblock& superblock = candidate.inventory.superblock;
      last_generation = std::max(last_generation, superblock.confirmed_generation());
      for (const auto& drive : superblock.membership().target_drives())
        add_target_drive(drive.drive_id(), drive.generation());
      if (superblock.membership().target_drives().empty() || superblock.confirmed_generation() <= list_generation_)
        continue;
      list_generation_ = superblock.confirmed_generation();
      state_.has_complete_drive_list = superblock.membership().attached_drive_count() >= attached_drive_count_;
    }
    for (const pb::DriveGenerations::Drive& listed : record_.drives()) {
      if (listed.generation() >= last_generation && listed.generation() > list_generation_)
        add_target_drive(listed.drive_id(), listed.generation());
    }
    if (state_.is_halted && !has_list && !is_certainly_new_target_) add_target_drive(kUnknownDriveId, 0);
    if (!state_.is_halted) {
      for (const uint64_t drive_id : state_.absent_drive_ids) add_target_drive(drive_id, 0);
    }
    for (const auto& [drive_id, generation] : target_drives_) {
      if (drive_id == kUnknownDriveId) continue;
      pb::DriveGenerations::Drive& listed = get_listed_drive(drive_id);
      listed.set_generation(std::max(listed.generation(), generation));
    }
  }

  void add_target_drive(uint64_t drive_id, uint64_t generation) {
    target_drives_[drive_id] = std::max(target_drives_[drive_id], generation);
  }

  Task<Result<void>> halt_cluster_if_needed() {
    if (halt_reason_.empty() || has_halt_key_) co_return {};
    ZS_CO_TRY(co_await coordinator_.commit_transaction(
        {.comparisons = {{kClusterKey, cluster_revision_}, {kHaltKey, 0}, {get_key(), entry_.revision}},
         .writes = {{kHaltKey, halt_reason_}}}));
    is_halted_ = true;
    co_return {};
  }

  void record_state() {
    const bool is_first_mount = std::exchange(state_.cluster_id, cluster_id_) == 0;
    state_.missing_drives = list_missing_drives();
    state_.identified_drives.clear();
    if (is_first_mount) state_.absent_drive_ids.clear();
    // A drive that fails later has served in this run, so the controller's directive may not account for it.
    for (const auto& [drive_id, generation] : target_drives_) {
      if (is_first_mount || drive_id == kUnknownDriveId) state_.absent_drive_ids.insert(drive_id);
    }
    for (const Candidate& candidate : candidates_) {
      const bool awaits_cluster_id =
          cluster_id_ == 0 && candidate.classification == Classification::kWaiting && candidate.has_served();
      if (!candidate.is_accepted() && !awaits_cluster_id) continue;
      state_.absent_drive_ids.erase(candidate.store->get_drive_id());
      state_.identified_drives.push_back(describe_drive(candidate));
    }
  }

  pb::DescribeDrivesResponse::Drive describe_drive(const Candidate& candidate) const {
    const pb::DriveMembership& membership = candidate.store->get_superblock_log().get_superblock().membership();
    pb::DescribeDrivesResponse::Drive drive;
    drive.set_drive_id(candidate.store->get_drive_id());
    drive.set_cluster_id(is_halted_ ? candidate.get_cluster_id() : cluster_id_);
    drive.set_name(candidate.store->get_name());
    *drive.mutable_rebuild_ids() = membership.rebuild_ids();
    drive.set_rebuild_epoch(membership.rebuild_epoch());
    drive.set_rebuild_sequence(membership.rebuild_sequence());
    if (!is_halted_ || membership.cluster_id() != 0) return drive;
    drive.set_lowest_epoch(UINT64_MAX);
    for (const auto& [zone_id, header] : candidate.inventory.replica_zones) {
      drive.add_segment_ids(header.replica().segment_id());
      drive.set_lowest_epoch(std::min(drive.lowest_epoch(), header.replica().segment_epoch()));
    }
    return drive;
  }

  // Withholds the drives that replace absent ones, unless DriveReplacements admits this target. Returns the
  // revision of that record.
  Task<Result<int64_t>> register_replacements() {
    ZS_CO_ASSIGN(DriveReplacements replacements, co_await DriveReplacements::read_record(coordinator_));
    const std::string& name = context_.config.name;
    if (std::ranges::any_of(candidates_, std::bind_front(&Admission::is_replacement, this))) {
      replacements.add_target(name, context_.config.failure_domain);
    } else if (!replacements.erase_targets(
                   [&](const auto& target) { return target.name() == name && target.is_withheld(); })) {
      co_return replacements.get_revision();
    }
    ZS_CO_TRY(co_await replacements.store_record(coordinator_));
    for (Candidate& candidate : candidates_) {
      if (replacements.is_withheld(name) && is_replacement(candidate))
        apply_classification(candidate, Classification::kWithheld);
    }
    co_return replacements.get_revision();
  }

  // etcd keeps listing a drive that the superblocks omit because no segment needs it.
  bool is_repaired(const pb::DriveGenerations::Drive& listed) const {
    return listed.generation() <= list_generation_ && !target_drives_.contains(listed.drive_id()) &&
           !target_drives_.contains(kUnknownDriveId);
  }

  // Whether an absent drive has served since this one last did. A file that an earlier start created under a mount
  // point is not empty.
  bool is_replacement(const Candidate& candidate) const {
    if (candidate.classification != Classification::kEmpty && candidate.classification != Classification::kCurrent)
      return false;
    const uint64_t generation =
        candidate.classification == Classification::kEmpty ? 0 : candidate.inventory.superblock.generation();
    return std::ranges::any_of(record_.drives(), [&](const pb::DriveGenerations::Drive& listed) {
      return listed.generation() > generation && !is_repaired(listed) &&
             std::ranges::none_of(
                 candidates_, [&](const Candidate& other) { return other.store->get_drive_id() == listed.drive_id(); });
    });
  }

  DriveList::const_iterator find_listed_drive(uint64_t drive_id) const {
    return std::ranges::find(record_.drives(), drive_id, &pb::DriveGenerations::Drive::drive_id);
  }

  void unlist_drive(uint64_t drive_id) {
    const auto listed = find_listed_drive(drive_id);
    if (listed != record_.drives().end()) record_.mutable_drives()->erase(listed);
  }

  Classification classify_drive(const Candidate& candidate) const {
    const DriveInventory& inventory = candidate.inventory;
    if (!candidate.store->get_scheduler().get_status()) return Classification::kFailed;
    if (candidate.classification == Classification::kServing) return Classification::kServing;
    if (inventory.has_foreign_content) return Classification::kForeign;
    if (!inventory.identity) return Classification::kEmpty;
    if (!has_own_name(candidate) || is_duplicate(candidate)) return Classification::kForeign;
    if (cluster_id_ == 0) return Classification::kWaiting;

    const auto listed = find_listed_drive(inventory.identity->drive_id());
    const bool is_listed = listed != record_.drives().end();
    if (!is_of_cluster(candidate)) return Classification::kForeign;
    if (!is_listed && !candidate.has_served()) return Classification::kEmpty;
    if (is_behind_report(candidate) || (is_listed && is_behind(inventory.superblock, *listed)))
      return Classification::kStale;
    if (is_ahead(inventory.superblock)) return Classification::kAhead;
    if (has_other_history(inventory.superblock) || has_omitted_log(candidate)) return Classification::kForeign;
    return Classification::kCurrent;
  }

  // Whether the last rebuild was unaware of this target, and the drive has an older log replica. It may hold
  // acknowledged writes, and would be reset as an orphan.
  bool has_omitted_log(const Candidate& candidate) const {
    const auto& target_ids = rebuild_targets_.target_ids();
    if (target_ids.empty() || absl::c_linear_search(target_ids, node_.node_id)) return false;
    return std::ranges::any_of(candidate.inventory.replica_zones, [&](const auto& zone) {
      const auto& [zone_id, header] = zone;
      return header.replica().kind() == pb::SEGMENT_KIND_LOG && header.replica().creator_epoch() < rebuild_epoch_;
    });
  }

  // Whether the drive has served after a rebuild that this cluster never had, as a copy does in a rehearsal.
  bool has_other_history(const pb::Superblock& superblock) const {
    const uint64_t last_id = get_last_rebuild_id(superblock);
    return last_id != 0 && !known_rebuild_ids_.empty() && !known_rebuild_ids_.contains(last_id);
  }

  // A rebuild does not restore the generations, so only those from the same period between rebuilds are comparable.
  bool is_ahead(const pb::Superblock& superblock) const {
    const auto& rebuild_ids = superblock.membership().rebuild_ids();
    if (get_last_rebuild_id(superblock) == rebuild_id_) return superblock.confirmed_generation() > record_.generation();
    return rebuild_id_ == 0 || absl::c_linear_search(rebuild_ids, rebuild_id_);
  }

  static uint64_t get_last_rebuild_id(const pb::Superblock& superblock) {
    const auto& rebuild_ids = superblock.membership().rebuild_ids();
    return rebuild_ids.empty() ? 0 : *rebuild_ids.rbegin();
  }

  // A copy has the id of its original, so staleness is a property of the contents, and not of the id.
  static bool is_behind(const pb::Superblock& superblock, const pb::DriveGenerations::Drive& listed) {
    // Version 0.2.0 listed a stale drive with that drive's own generation.
    const bool is_listed_copy =
        listed.is_stale() && !listed.has_min_write_count() && superblock.generation() == listed.generation();
    const bool lacks_rebuild =
        listed.rebuild_id() != 0 && !absl::c_linear_search(superblock.membership().rebuild_ids(), listed.rebuild_id());
    return is_listed_copy || lacks_rebuild ||
           std::pair(superblock.generation(), superblock.write_count()) <
               std::pair(listed.generation(), listed.min_write_count());
  }

  bool is_behind_report(const Candidate& candidate) const {
    const pb::Superblock& superblock = candidate.inventory.superblock;
    const auto report = node_.reported_drives.find(candidate.store->get_drive_id());
    return report != node_.reported_drives.end() &&
           std::pair(superblock.generation(), superblock.write_count()) <
               std::pair(report->second.generation(), report->second.write_count());
  }

  // Keeps what the contents had to reach, because the controller may forget its report.
  void list_stale_drive(const Candidate& candidate) {
    pb::DriveGenerations::Drive& listed = get_listed_drive(candidate.store->get_drive_id());
    std::pair required(listed.generation() + (listed.is_stale() && !listed.has_min_write_count() ? 1 : 0),
                       listed.min_write_count());
    if (const auto report = node_.reported_drives.find(listed.drive_id()); report != node_.reported_drives.end())
      required = std::max(required, std::pair(report->second.generation(), report->second.write_count()));
    listed.set_is_stale(true);
    listed.set_generation(required.first);
    listed.set_min_write_count(required.second);
  }

  // Of several copies of one drive, only the first with the highest write count is not a duplicate.
  bool is_duplicate(const Candidate& candidate) const {
    return std::ranges::any_of(candidates_, [&](const Candidate& other) {
      return other.store->get_drive_id() == candidate.store->get_drive_id() &&
             std::pair(other.inventory.superblock.write_count(), &candidate) >
                 std::pair(candidate.inventory.superblock.write_count(), &other);
    });
  }

  void apply_classification(Candidate& candidate, Classification classification) {
    candidate.classification = classification;
    DriveStore& store = *candidate.store;
    const pb::DriveIdentity& identity = store.get_superblock_log().get_identity();
    if (classification == Classification::kForeign) {
      ZS_PROBE("target.foreign_drive");
      if (identity.drive_id() != 0 && identity.target_name() != context_.config.name) {
        log_error(
            "drive={} is refused: it belongs to target={} of cluster_id={:016x}, and may hold needed data; if that "
            "was this target's name, set it as name in [target], or omit name",
            store.get_name(), identity.target_name(), candidate.get_cluster_id());
      } else if (is_of_cluster(candidate) && has_omitted_log(candidate)) {
        log_error(
            "drive={} is refused: the last rebuild of etcd omitted this target, and the drive may hold acknowledged "
            "writes; see \"Rebuild etcd\" in docs/runbook.md",
            store.get_name());
      } else {
        log_error(
            "drive={} is refused: it holds unknown data, duplicates another drive, was rebuilt elsewhere, or "
            "belongs to another cluster (it has cluster_id={:016x}); check the drive paths and etcd_endpoints",
            store.get_name(), candidate.get_cluster_id());
      }
      store.refuse_drive(pb::DRIVE_STATE_FOREIGN);
    } else if (classification == Classification::kWithheld) {
      ZS_PROBE("target.drive_withheld");
      log_error(
          "drive={} is withheld, because targets in three failure domains lack their previous drives; mount the "
          "disks and restart, or run `zonestore admit {}`",
          store.get_name(), context_.config.name);
      store.refuse_drive(pb::DRIVE_STATE_WITHHELD);
    } else if (classification == Classification::kStale) {
      ZS_PROBE("target.stale_drive");
      log_warning("drive={} is stale at generation={} write_count={}; it is erased once no segment needs it",
                  store.get_name(), candidate.inventory.superblock.generation(),
                  candidate.inventory.superblock.write_count());
      store.refuse_drive(pb::DRIVE_STATE_STALE);
      list_stale_drive(candidate);
    } else if (classification == Classification::kWaiting) {
      store.refuse_drive(pb::DRIVE_STATE_WAITING);
    }
    if (classification == Classification::kAhead ||
        (classification == Classification::kWaiting && cluster_id_ == 0 && candidate.has_served())) {
      ZS_PROBE("target.drive_ahead_of_coordinator");
      halt_reason_ = fmt::format(
          "etcd was lost or restored from a snapshot: drive={} of target={} has cluster_id={:016x} "
          "generation={}, and etcd has {}",
          store.get_name(), context_.config.name, candidate.get_cluster_id(),
          candidate.inventory.superblock.generation(),
          cluster_id_ == 0 ? "no cluster" : fmt::format("generation={}", record_.generation()));
      log_error("{}", halt_reason_);
    }
  }

  // Lists the drive if it is not listed.
  pb::DriveGenerations::Drive& get_listed_drive(uint64_t drive_id) {
    const auto index = static_cast<int>(find_listed_drive(drive_id) - record_.drives().begin());
    if (index < record_.drives_size()) return *record_.mutable_drives(index);
    if (record_.drives_size() >= kMaxListedDriveCount) unlist_drive(record_.drives(0).drive_id());
    pb::DriveGenerations::Drive& listed = *record_.add_drives();
    listed.set_drive_id(drive_id);
    return listed;
  }

  void list_accepted_drive(DriveStore& store) {
    const pb::Superblock& superblock = store.get_superblock_log().get_superblock();
    unlist_drive(store.get_drive_id());
    pb::DriveGenerations::Drive& listed = get_listed_drive(store.get_drive_id());
    listed.set_generation(superblock.generation());
    listed.set_rebuild_id(get_last_rebuild_id(superblock));
    listed.set_attached_drive_count(attached_drive_count_);
    target_drives_[store.get_drive_id()] = superblock.generation();
  }

  // An empty drive does not show that the previous one is lost: it may be a new file beneath a mount point.
  std::map<uint64_t, uint64_t> list_missing_drives() const {
    std::set<uint64_t> identified_ids;
    size_t failed_count = 0;
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_accepted() || candidate.classification == Classification::kStale) {
        identified_ids.insert(candidate.store->get_drive_id());
      } else if (!candidate.store->get_scheduler().get_status()) {
        ++failed_count;
      }
    }
    const bool has_new_drive = std::ranges::count(candidates_, Classification::kEmpty, &Candidate::classification) > 0;
    std::map<uint64_t, uint64_t> missing_drives;
    for (const pb::DriveGenerations::Drive& listed : record_.drives()) {
      if (listed.is_stale() || identified_ids.contains(listed.drive_id())) continue;
      const size_t previous_count =
          listed.attached_drive_count() > 0 ? listed.attached_drive_count() : attached_drive_count_;
      uint64_t& detail = missing_drives[listed.drive_id()] = kDriveDetachedDetail;
      if (identified_ids.size() + failed_count < previous_count) continue;
      detail = has_new_drive || identified_ids.size() >= previous_count ? kDriveReplacedDetail : kDriveFailedDetail;
    }
    return missing_drives;
  }

  Task<Result<void>> admit_drives() {
    uint64_t generation = record_.generation();
    for (const pb::DriveGenerations::Drive& listed : record_.drives())
      generation = std::max(generation, listed.generation());
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_accepted()) generation = std::max(generation, candidate.inventory.superblock.generation());
    }
    record_.set_generation(generation + 1);
    co_await run_on_drives(&Admission::store_generation);
    ZS_PROBE("target.generation_stored");
    ZS_CO_TRY(co_await commit_record());
    ZS_PROBE("target.generation_committed");
    co_await run_on_drives(&Admission::confirm_generation);
    co_return {};
  }

  Task<> start_serving() {
    for (Candidate& candidate : candidates_) {
      if (candidate.is_accepted() && candidate.classification != Classification::kServing)
        co_await candidate.store->start_serving(std::move(candidate.inventory.replica_zones));
    }
  }

  Task<Result<void>> store_generation(Candidate& candidate) {
    if (!candidate.is_accepted()) co_return {};
    if (candidate.classification == Classification::kEmpty)
      ZS_CO_TRY(co_await candidate.store->format_drive(cluster_id_));
    pb::Superblock& superblock = candidate.store->get_superblock_log().get_next_superblock();
    superblock.set_generation(record_.generation());
    pb::DriveMembership& membership = *superblock.mutable_membership();
    membership.set_cluster_id(cluster_id_);
    membership.set_rebuild_epoch(std::max(membership.rebuild_epoch(), rebuild_epoch_));
    membership.set_rebuild_sequence(std::max(membership.rebuild_sequence(), rebuild_sequence_));
    if (get_last_rebuild_id(superblock) != rebuild_id_) {
      auto& rebuild_ids = *membership.mutable_rebuild_ids();
      if (rebuild_ids.size() >= kMaxRebuildIdCount) rebuild_ids.erase(rebuild_ids.begin());
      rebuild_ids.Add(rebuild_id_);
    }
    if (superblock.unidentified_loss() != pb::REPLICA_LOSS_NONE &&
        !absl::c_linear_search(superblock.boot_ids_after_loss(), context_.boot_id)) {
      auto& boot_ids = *superblock.mutable_boot_ids_after_loss();
      if (boot_ids.size() >= kMaxBootIdCount) boot_ids.erase(boot_ids.begin());
      boot_ids.Add(context_.boot_id);
    }
    co_return co_await write_superblock(candidate);
  }

  Task<Result<void>> confirm_generation(Candidate& candidate) {
    if (!candidate.is_accepted()) co_return {};
    pb::Superblock& superblock = candidate.store->get_superblock_log().get_next_superblock();
    superblock.set_confirmed_generation(record_.generation());
    superblock.mutable_membership()->clear_target_drives();
    superblock.mutable_membership()->set_attached_drive_count(attached_drive_count_);
    for (const auto& [drive_id, generation] : target_drives_) {
      if (state_.removed_drive_ids.contains(drive_id)) continue;
      pb::DriveMembership::Drive& drive = *superblock.mutable_membership()->add_target_drives();
      drive.set_drive_id(drive_id);
      drive.set_generation(generation);
    }
    co_return co_await write_superblock(candidate);
  }

  // A drive with data must serve even if it has no zone for the superblock. It then stays listed at its old generation.
  static Task<Result<void>> write_superblock(const Candidate& candidate) {
    constexpr int kMaxAttemptCount = 64;
    Result<void> written;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      written = co_await candidate.store->get_superblock_log().write_superblock();
      if (written) co_return {};
    }
    if (candidate.classification == Classification::kEmpty) co_return written;
    log_warning("cannot write the superblock of drive={}: {}", candidate.store->get_name(), written.error().message);
    co_return {};
  }

  Task<Result<int64_t>> commit_record() {
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_accepted()) list_accepted_drive(*candidate.store);
    }
    return coordinator_.commit_transaction(
        {.comparisons = {{get_key(), entry_.revision}, {kClusterKey, cluster_revision_}, {kHaltKey, 0}},
         .writes = {{get_key(), record_.SerializeAsString()}}});
  }

  TargetContext& context_;
  Coordinator& coordinator_;
  const NodeIdentity& node_;
  const Stores& stores_;
  State& state_;
  size_t attached_drive_count_;
  CoordinatorEntry entry_;
  pb::DriveGenerations record_;
  std::vector<Candidate> candidates_;
  std::map<uint64_t, uint64_t> target_drives_;  // The next DriveMembership::target_drives: generations by drive id.
  uint64_t list_generation_ = 0;                // Of the newest superblock that has such a list.
  uint64_t cluster_id_ = 0;
  int64_t cluster_revision_ = 0;
  uint64_t rebuild_id_ = 0;
  std::set<uint64_t> known_rebuild_ids_;  // Empty unless a rebuild with an id has completed in this etcd.
  pb::RebuildTargets rebuild_targets_;
  uint64_t rebuild_epoch_ = 0;
  uint64_t rebuild_sequence_ = 0;
  bool has_halt_key_ = false;
  bool is_halted_ = false;
  bool is_certainly_new_target_ = false;
  std::string halt_reason_;
};

pb::DescribeDrivesResponse DriveMounter::describe_drives() const {
  pb::DescribeDrivesResponse description;
  description.set_cluster_id(state_.cluster_id);
  description.mutable_drives()->Add(state_.identified_drives.begin(), state_.identified_drives.end());
  description.set_lacks_drives(!state_.absent_drive_ids.empty());
  description.set_has_complete_drive_list(state_.has_complete_drive_list);
  return description;
}

Task<Result<void>> DriveMounter::mount_drives() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  Admission admission(*this);
  co_return co_await admission.mount_drives();
}

Task<bool> DriveMounter::can_continue_mounting() {
  const bool awaits_cluster_id = state_.cluster_id == 0;
  const Result<CoordinatorEntry> entry = co_await coordinator_.read_key(awaits_cluster_id ? kClusterKey : kHaltKey);
  co_return entry && (entry->revision != 0) == awaits_cluster_id;
}

Task<Result<void>> DriveMounter::mount_withheld_drives() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  Admission admission(*this);
  co_return co_await admission.mount_withheld_drives();
}

Task<Result<void>> DriveMounter::reformat_drive(DriveStore& store) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  Admission admission(*this);
  co_return co_await admission.reformat_drive(store);
}

Task<Result<void>> DriveMounter::store_rebuild_id() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  Admission admission(*this);
  co_return co_await admission.store_rebuild_id();
}

Task<> DriveMounter::forget_absent_drives() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_await update_drive_lists(state_.absent_drive_ids, {});
  ZS_PROBE("target.absent_drives_forgotten");
  state_.absent_drive_ids.clear();
}

Task<> DriveMounter::set_removed_drives(std::set<uint64_t> drive_ids) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  std::set<uint64_t> added_ids = state_.removed_drive_ids;
  for (const uint64_t drive_id : drive_ids) added_ids.erase(drive_id);
  state_.removed_drive_ids.insert(drive_ids.begin(), drive_ids.end());
  co_await update_drive_lists(drive_ids, std::move(added_ids));
  state_.removed_drive_ids = std::move(drive_ids);
}

Task<> DriveMounter::update_drive_lists(std::set<uint64_t> erased_ids, std::set<uint64_t> added_ids) {
  for (const auto& store : stores_) {
    if (!store->is_healthy()) continue;
    auto& drives = *store->get_superblock_log().get_next_superblock().mutable_membership()->mutable_target_drives();
    const auto is_erased = [&](const auto& drive) { return erased_ids.contains(drive.drive_id()); };
    // NOLINTNEXTLINE(modernize-use-ranges): not a C++20 range.
    drives.erase(std::remove_if(drives.begin(), drives.end(), is_erased), drives.end());
    for (const uint64_t drive_id : added_ids) drives.Add()->set_drive_id(drive_id);
    // After an error, the drive's next superblock has the change.
    std::ignore = co_await run_with_timeout(context_.runtime, context_.config.drive_timeout,
                                            store->get_superblock_log().write_superblock());
  }
}

}  // namespace zonestore
