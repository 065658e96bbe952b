#include "target/drive_admission.h"

#include <algorithm>
#include <set>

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

enum class Classification : uint8_t { kFailed, kEmpty, kCurrent, kAhead, kStale, kForeign, kWithheld };

struct Candidate {
  DriveStore* store = nullptr;
  DriveInventory inventory;
  Classification classification = Classification::kFailed;

  bool is_accepted() const {
    return store->get_scheduler().get_status() &&
           (classification == Classification::kEmpty || classification == Classification::kCurrent ||
            classification == Classification::kAhead);
  }
};

// One update of the target's pb::DriveGenerations. A drive stores a generation before etcd does, and confirms it
// afterwards, so a crash at any step makes it look neither stale nor ahead.
class DriveAdmission {
 public:
  DriveAdmission(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                 size_t attached_drive_count)
      : context_(context), coordinator_(coordinator), node_(node), attached_drive_count_(attached_drive_count) {}

  Task<Result<MountedDrives>> mount_drives(const std::vector<std::unique_ptr<ZonedDrive>>& drives) {
    ZS_CO_TRY(co_await read_record());
    MountedDrives mounted;
    for (const auto& drive : drives) {
      mounted.stores.push_back(std::make_unique<DriveStore>(context_, *drive));
      candidates_.push_back({.store = mounted.stores.back().get()});
    }
    co_await run_on_drives(&DriveAdmission::load_inventory);
    ZS_CO_TRY(co_await detect_lost_coordinator());
    for (Candidate& candidate : candidates_) apply_classification(candidate, classify_drive(candidate));
    ZS_CO_ASSIGN(mounted.replacements_revision, co_await register_replacements());
    ZS_CO_TRY(co_await admit_drives());
    mounted.is_halted = is_halted_;
    mounted.missing_drives = list_missing_drives();
    co_return mounted;
  }

  Task<Result<void>> reformat_drive(DriveStore& store) {
    ZS_CO_TRY(co_await read_record());
    if (is_halted_) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted");
    candidates_.push_back({.store = &store, .classification = Classification::kEmpty});
    co_return co_await admit_drives();
  }

  Task<Result<void>> mount_withheld_drives(const std::vector<std::unique_ptr<DriveStore>>& stores) {
    ZS_CO_TRY(co_await read_record());
    if (is_halted_) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted");
    for (const auto& store : stores) {
      if (store->get_state() == pb::DRIVE_STATE_WITHHELD) candidates_.push_back({.store = store.get()});
    }
    co_await run_on_drives(&DriveAdmission::load_inventory);
    for (Candidate& candidate : candidates_) apply_classification(candidate, classify_drive(candidate));
    co_return co_await admit_drives();
  }

 private:
  using Step = Task<Result<void>> (DriveAdmission::*)(Candidate&);

  Task<Result<void>> read_record() {
    ZS_CO_ASSIGN(entry_, co_await coordinator_.read_key(get_key()));
    if (!record_.ParseFromString(entry_.value)) {
      co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", get_key());
    }
    ZS_CO_ASSIGN(const CoordinatorEntry halt, co_await coordinator_.read_key(kHaltKey));
    is_halted_ = halt.revision != 0;
    ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator_.read_key(kRebuildKey));
    rebuild_revision_ = rebuild.revision;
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
    ZS_CO_ASSIGN(candidate.inventory, co_await read_drive_inventory(candidate.store->get_scheduler()));
    candidate.store->get_superblock_log().load_inventory(candidate.inventory);
    co_return {};
  }

  // An empty etcd gets a new cluster id. A drive with this target's name and another cluster id therefore means that
  // etcd was lost, unless this target has already served in this cluster, or the cluster may hold data of its own.
  Task<Result<void>> detect_lost_coordinator() {
    const bool has_other_cluster_id = std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
      return candidate.inventory.identity && candidate.inventory.identity->cluster_id() != node_.cluster_id;
    });
    if (entry_.revision != 0 || !has_other_cluster_id) co_return {};
    ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(kDriveGenerationsKeyPrefix));
    const bool has_adopted_peer = std::ranges::any_of(entries, [](const CoordinatorEntry& entry) {
      pb::DriveGenerations record;
      return record.ParseFromString(entry.value) && record.adopted_cluster_id() != 0;
    });
    is_coordinator_lost_ =
        is_halted_ || (rebuild_revision_ == 0 && (has_adopted_peer || std::ssize(entries) < kReplicaCount));
    if (is_coordinator_lost_ || rebuild_revision_ != 0) co_return {};
    // Targets with empty drives may have started first.
    ZS_CO_ASSIGN(const CoordinatorEntry catalog, co_await coordinator_.read_key(kCatalogRevisionKey));
    is_coordinator_lost_ = catalog.revision == 0;
    co_return {};
  }

  // Withholds the drives that replace absent ones, unless DriveReplacements admits this target. Returns the
  // revision of that record.
  Task<Result<int64_t>> register_replacements() {
    ZS_CO_ASSIGN(DriveReplacements replacements, co_await DriveReplacements::read_record(coordinator_));
    const std::string& name = context_.config.name;
    if (std::ranges::any_of(candidates_, std::bind_front(&DriveAdmission::is_replacement, this))) {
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

  // Whether an absent drive has served since this one last did. A file that an earlier start created under a mount
  // point is not empty.
  bool is_replacement(const Candidate& candidate) const {
    if (candidate.classification != Classification::kEmpty && candidate.classification != Classification::kCurrent)
      return false;
    const uint64_t generation =
        candidate.classification == Classification::kEmpty ? 0 : candidate.inventory.superblock.generation();
    return std::ranges::any_of(record_.drives(), [&](const pb::DriveGenerations::Drive& listed) {
      return listed.generation() > generation && std::ranges::none_of(candidates_, [&](const Candidate& other) {
               return other.store->get_drive_id() == listed.drive_id();
             });
    });
  }

  auto find_listed_drive(uint64_t drive_id) const {
    return std::ranges::find(record_.drives(), drive_id, &pb::DriveGenerations::Drive::drive_id);
  }

  void unlist_drive(uint64_t drive_id) {
    const auto listed = find_listed_drive(drive_id);
    if (listed != record_.drives().end()) record_.mutable_drives()->erase(listed);
  }

  Classification classify_drive(const Candidate& candidate) const {
    const DriveInventory& inventory = candidate.inventory;
    if (!candidate.store->get_scheduler().get_status()) return Classification::kFailed;
    if (inventory.has_foreign_content) return Classification::kForeign;
    if (!inventory.identity) return Classification::kEmpty;

    const pb::Superblock& superblock = inventory.superblock;
    const auto listed = find_listed_drive(inventory.identity->drive_id());
    const bool is_listed = listed != record_.drives().end();
    if (inventory.identity->target_name() != context_.config.name || is_duplicate(candidate))
      return Classification::kForeign;
    if (inventory.identity->cluster_id() != node_.cluster_id && !is_listed) {
      return is_coordinator_lost_ ? Classification::kAhead : Classification::kForeign;
    }
    if (superblock.confirmed_generation() > record_.generation()) {
      // A rebuild does not restore this record. It stays outdated until the target's first start afterwards.
      return entry_.revision < rebuild_revision_ ? Classification::kCurrent : Classification::kAhead;
    }
    if (!is_listed) {
      const bool has_served = superblock.confirmed_generation() > 0 || !inventory.replica_zones.empty();
      return has_served ? Classification::kStale : Classification::kEmpty;
    }
    const auto report = node_.reported_drives.find(listed->drive_id());
    const bool is_behind_report =
        report != node_.reported_drives.end() && superblock.write_count() < report->second.write_count();
    const bool is_stale = listed->is_stale() || superblock.generation() < listed->generation() || is_behind_report;
    return is_stale ? Classification::kStale : Classification::kCurrent;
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
            store.get_name(), identity.target_name(), identity.cluster_id());
      } else {
        log_error(
            "drive={} is refused: it holds unknown data, duplicates another drive, or belongs to another cluster "
            "(it has cluster_id={:016x}); check the drive paths and etcd_endpoints",
            store.get_name(), identity.cluster_id());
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
      list_drive(store).set_is_stale(true);
    } else if (classification == Classification::kAhead) {
      ZS_PROBE("target.drive_ahead_of_coordinator");
      halt_reason_ = fmt::format(
          "etcd was lost or restored from a snapshot: drive={} of target={} has cluster_id={:016x} "
          "generation={}, and etcd has cluster_id={:016x} generation={}",
          store.get_name(), context_.config.name, identity.cluster_id(), candidate.inventory.superblock.generation(),
          node_.cluster_id, record_.generation());
      log_error("{}", halt_reason_);
      if (identity.cluster_id() != node_.cluster_id) record_.set_adopted_cluster_id(identity.cluster_id());
    }
  }

  pb::DriveGenerations::Drive& list_drive(DriveStore& store) {
    unlist_drive(store.get_drive_id());
    if (record_.drives_size() >= kMaxListedDriveCount) unlist_drive(record_.drives(0).drive_id());
    pb::DriveGenerations::Drive& listed = *record_.add_drives();
    listed.set_drive_id(store.get_drive_id());
    listed.set_generation(store.get_superblock_log().get_superblock().generation());
    listed.set_attached_drive_count(attached_drive_count_);
    return listed;
  }

  // A drive counts as replaced once the target has as many identified drives without it as it had drives with it.
  std::map<uint64_t, uint64_t> list_missing_drives() const {
    std::set<uint64_t> identified_ids;
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_accepted() || candidate.classification == Classification::kStale)
        identified_ids.insert(candidate.store->get_drive_id());
    }
    std::map<uint64_t, uint64_t> missing_drives;
    for (const pb::DriveGenerations::Drive& listed : record_.drives()) {
      const size_t previous_count =
          listed.attached_drive_count() > 0 ? listed.attached_drive_count() : attached_drive_count_;
      if (listed.is_stale() || identified_ids.contains(listed.drive_id()) || identified_ids.size() >= previous_count)
        continue;
      missing_drives[listed.drive_id()] =
          attached_drive_count_ >= previous_count ? kDriveFailedDetail : kDriveDetachedDetail;
    }
    return missing_drives;
  }

  Task<Result<void>> admit_drives() {
    uint64_t generation = record_.generation();
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_accepted()) generation = std::max(generation, candidate.inventory.superblock.generation());
    }
    record_.set_generation(generation + 1);
    co_await run_on_drives(&DriveAdmission::store_generation);
    ZS_PROBE("target.generation_stored");
    ZS_CO_TRY(co_await commit_record());
    ZS_PROBE("target.generation_committed");
    co_await run_on_drives(&DriveAdmission::confirm_generation);
    for (Candidate& candidate : candidates_) {
      if (candidate.is_accepted())
        co_await candidate.store->start_serving(std::move(candidate.inventory.replica_zones));
    }
    co_return {};
  }

  Task<Result<void>> store_generation(Candidate& candidate) {
    if (!candidate.is_accepted()) co_return {};
    if (candidate.classification == Classification::kEmpty)
      ZS_CO_TRY(co_await candidate.store->format_drive(node_.cluster_id));
    pb::Superblock& superblock = candidate.store->get_superblock_log().get_next_superblock();
    superblock.set_generation(record_.generation());
    if (superblock.unidentified_loss() != pb::REPLICA_LOSS_NONE) {
      auto& boot_ids = *superblock.mutable_boot_ids_after_loss();
      if (boot_ids.size() >= kMaxBootIdCount) boot_ids.erase(boot_ids.begin());
      boot_ids.Add(context_.boot_id);
    }
    co_return co_await write_superblock(candidate);
  }

  Task<Result<void>> confirm_generation(Candidate& candidate) {
    if (!candidate.is_accepted()) co_return {};
    candidate.store->get_superblock_log().get_next_superblock().set_confirmed_generation(record_.generation());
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

  // The halt key is part of the transaction, because afterwards the drives no longer look ahead of etcd.
  Task<Result<int64_t>> commit_record() {
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_accepted()) list_drive(*candidate.store);
    }
    CoordinatorTransaction transaction{.comparisons = {{get_key(), entry_.revision}},
                                       .writes = {{get_key(), record_.SerializeAsString()}}};
    if (!halt_reason_.empty()) {
      transaction.writes.push_back({kHaltKey, halt_reason_});
      is_halted_ = true;
    }
    return coordinator_.commit_transaction(std::move(transaction));
  }

  TargetContext& context_;
  Coordinator& coordinator_;
  const NodeIdentity& node_;
  size_t attached_drive_count_;
  CoordinatorEntry entry_;
  pb::DriveGenerations record_;
  std::vector<Candidate> candidates_;
  int64_t rebuild_revision_ = 0;
  bool is_halted_ = false;
  bool is_coordinator_lost_ = false;
  std::string halt_reason_;
};

}  // namespace

Task<Result<MountedDrives>> mount_drives(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                                         const std::vector<std::unique_ptr<ZonedDrive>>& drives) {
  DriveAdmission admission(context, coordinator, node, drives.size());
  co_return co_await admission.mount_drives(drives);
}

Task<Result<void>> mount_withheld_drives(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                                         const std::vector<std::unique_ptr<DriveStore>>& stores) {
  DriveAdmission admission(context, coordinator, node, stores.size());
  co_return co_await admission.mount_withheld_drives(stores);
}

Task<Result<void>> reformat_drive(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                                  DriveStore& store, size_t attached_drive_count) {
  DriveAdmission admission(context, coordinator, node, attached_drive_count);
  co_return co_await admission.reformat_drive(store);
}

}  // namespace zonestore
