#include "target/drive_admission.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "cluster/drive_replacements.h"
#include "cluster/target_list.h"
#include "target/drive_classifier.h"

namespace zonestore {
namespace {

constexpr int kMaxBootIdCount = 16;
constexpr int kMaxRebuildIdCount = 16;
constexpr int kMaxDisplacedContentsCount = 4;

uint64_t find_lowest_log_epoch(const DriveInventory& inventory) {
  uint64_t epoch = UINT64_MAX;
  for (const auto& [zone_id, header] : inventory.replica_zones) {
    if (header.replica().kind() == pb::SEGMENT_KIND_LOG) epoch = std::min(epoch, header.replica().creator_epoch());
  }
  return epoch;
}

// One update of the target's pb::DriveGenerations. A drive stores a generation before etcd does, and confirms it
// afterwards, so a crash at any step makes it look neither stale nor ahead.
class Admission {
 public:
  explicit Admission(const AdmissionContext& context)
      : context_(context.target),
        coordinator_(context.coordinator),
        node_(context.node),
        stores_(context.stores),
        state_(context.state),
        attached_drive_count_(stores_.size()) {}

  Task<Result<void>> mount_drives() {
    ZS_CO_TRY(co_await classify_drives([](const DriveStore& /*store*/) { return true; }));
    if (!is_halted_) {
      if (record_.target_list.version() != 0 && !has_target(record_.target_list, node_.node_id))
        record_.generations.set_unlisted_cluster_revision(record_.cluster_revision);
      state_.unlisted_cluster_revision = record_.generations.unlisted_cluster_revision();
      for (DriveCandidate& candidate : candidates_) {
        if (!classifier_.is_displaced(candidate)) continue;
        ZS_PROBE("target.displaced_drive_returned");
        log_info("drive={} serves again: it was current before a readmission", candidate.store->get_name());
        candidate.classification = DriveClassification::kReadmitted;
        candidate.store->mark_displaced(record_.announced_version);
        list_unknown_drive(*candidate.store);
      }
      ZS_CO_ASSIGN(state_.replacements_revision, co_await register_replacements());
      ZS_CO_TRY(co_await admit_drives());
    } else {
      for (DriveCandidate& candidate : candidates_) {
        if (candidate.classification == DriveClassification::kEmpty)
          classifier_.apply_classification(candidate, DriveClassification::kWaiting);
      }
    }
    record_state();
    co_await start_serving();
    state_.is_halted = is_halted_;
    co_return {};
  }

  Task<Result<void>> reformat_drive(DriveStore& store) {
    ZS_CO_TRY(co_await classify_drives([](const DriveStore& /*store*/) { return false; }));
    candidates_.push_back({.store = &store, .classification = DriveClassification::kEmpty});
    co_return co_await add_drives();
  }

  Task<Result<void>> readmit_drive(DriveStore& store) {
    ZS_CO_TRY(co_await classify_drives([&](const DriveStore& other) { return &other == &store; }));
    const auto candidate = std::ranges::find(candidates_, &store, &DriveCandidate::store);
    // It is current if an earlier attempt has stored its generation.
    const bool is_eligible = candidate->classification == DriveClassification::kStale ||
                             candidate->classification == DriveClassification::kCurrent;
    if (!is_eligible || !classifier_.can_be_readmitted(*candidate)) co_return {};
    candidate->classification = DriveClassification::kReadmitted;
    store.mark_rolled_back(candidate->inventory.replica_zones, record_.announced_version);
    if (state_.absent_drive_ids.contains(store.get_drive_id())) list_unknown_drive(store);
    ZS_CO_TRY(co_await add_drives());
    if (state_.absent_drive_ids.erase(store.get_drive_id()) > 0) state_.absent_drive_ids.insert(kUnknownDriveId);
    co_return {};
  }

  Task<Result<void>> mount_withheld_drives() {
    ZS_CO_TRY(co_await classify_drives(
        [](const DriveStore& store) { return store.get_state() == pb::DRIVE_STATE_WITHHELD; }));
    co_return co_await add_drives();
  }

  Task<Result<void>> store_rebuild_id() {
    ZS_CO_TRY(co_await classify_drives([](const DriveStore& /*store*/) { return false; }));
    const auto has_id = [&](const DriveCandidate& candidate) {
      return absl::c_linear_search(candidate.inventory.superblock.membership().rebuild_ids(), record_.rebuild_id);
    };
    if (!is_halted_ && (record_.rebuild_id == 0 || std::ranges::all_of(candidates_, has_id))) co_return {};
    co_return co_await add_drives();
  }

 private:
  using Step = Task<Result<void>> (Admission::*)(DriveCandidate&);

  // The candidates are the drives that serve, and the others for which `is_selected` holds.
  Task<Result<void>> classify_drives(std::function<bool(const DriveStore&)> is_selected) {
    for (const auto& store : stores_) {
      if (store->is_healthy()) {
        candidates_.push_back({.store = store.get(),
                               .inventory = {.superblock = store->get_superblock_log().get_superblock()},
                               .classification = DriveClassification::kServing});
      } else if (is_selected(*store)) {
        candidates_.push_back({.store = store.get()});
      }
    }
    ZS_CO_TRY(co_await read_record());
    co_await run_on_drives(&Admission::load_inventory);
    merge_drive_lists();
    for (DriveCandidate& candidate : candidates_)
      classifier_.apply_classification(candidate, classifier_.classify_drive(candidate));
    co_return co_await halt_cluster_if_needed();
  }

  Task<Result<void>> add_drives() {
    if (is_halted_) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted");
    ZS_CO_TRY(co_await admit_drives());
    for (const DriveCandidate& candidate : candidates_) {
      if (!candidate.is_accepted()) continue;
      std::erase_if(state_.identified_drives,
                    [&](const auto& drive) { return drive.drive_id() == candidate.store->get_drive_id(); });
      state_.identified_drives.push_back(describe_drive(candidate));
    }
    co_await start_serving();
    co_return {};
  }

  Task<Result<void>> read_record() {
    ZS_CO_TRY(co_await record_.read_keys(coordinator_, context_.config.name));
    if (state_.cluster_id != 0 && record_.cluster_id != state_.cluster_id) {
      co_return make_error(ErrorCode::kUnavailable, "etcd no longer has cluster_id={:016x}; restart this target",
                           state_.cluster_id);
    }
    is_halted_ = record_.has_halt_key || record_.cluster_id == 0;
    state_.has_registered_without_cluster |= node_.cluster_id == 0;
    if (!is_halted_ && state_.has_registered_without_cluster && record_.rebuild_id == 0 &&
        record_.generations.drives().empty()) {
      // This process registered before `zonestore init`. A snapshot of an earlier cluster would lack its boot id.
      ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(make_node_key(node_.node_id)));
      pb::NodeRecord registration;
      record_.is_certainly_new_target |=
          registration.ParseFromString(entry.value) && registration.boot_id() == context_.boot_id;
    }
    co_return {};
  }

  // The timeout restarts whenever a command completes, because the work grows with the zone count. It is counted in
  // ticks, so that a pause of the process or a jump of its clock fails no drive.
  Task<Result<void>> run_step(Step step, DriveCandidate* candidate) {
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
    for (DriveCandidate& candidate : candidates_) {
      scope.spawn([this, step, &candidate]() -> Task<> {
        const Result<void> result = co_await run_step(step, &candidate);
        if (!result) candidate.store->get_scheduler().fail_drive(result.error());
      });
    }
    co_await scope.join_tasks();
  }

  // NOLINTNEXTLINE(readability-convert-member-functions-to-static): it is a Step.
  Task<Result<void>> load_inventory(DriveCandidate& candidate) {
    if (candidate.classification == DriveClassification::kServing) {
      if (state_.is_halted) candidate.lowest_log_epoch = state_.lowest_log_epochs.at(candidate.store);
      co_return {};
    }
    ZS_CO_TRY(candidate.store->get_scheduler().get_status());
    ZS_CO_ASSIGN(candidate.inventory, co_await read_drive_inventory(candidate.store->get_scheduler()));
    candidate.store->get_superblock_log().load_inventory(candidate.inventory);
    candidate.lowest_log_epoch = state_.lowest_log_epochs[candidate.store] = find_lowest_log_epoch(candidate.inventory);
    co_return {};
  }

  // Collects the drives that etcd or any of the target's drives knows to have served with it. A rebuilt or restored
  // etcd lacks some of them.
  void merge_drive_lists() {
    uint64_t last_generation = record_.generations.generation();
    bool has_list = false;
    state_.has_complete_drive_list = false;
    for (const DriveCandidate& candidate : candidates_) {
      if (!classifier_.has_own_name(candidate) || (record_.cluster_id != 0 && !classifier_.is_of_cluster(candidate)))
        continue;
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
    for (const pb::DriveGenerations::Drive& listed : record_.generations.drives()) {
      if (listed.generation() >= last_generation && listed.generation() > list_generation_)
        add_target_drive(listed.drive_id(), listed.generation());
    }
    if (state_.is_halted && !has_list && !record_.is_certainly_new_target) {
      add_target_drive(kUnknownDriveId, 0);
      record_.generations.clear_unlisted_cluster_revision();
    }
    if (!state_.is_halted) {
      for (const uint64_t drive_id : state_.absent_drive_ids) add_target_drive(drive_id, 0);
    }
    for (const auto& [drive_id, generation] : target_drives_) {
      if (drive_id == kUnknownDriveId) continue;
      pb::DriveGenerations::Drive& listed = record_.get_listed_drive(drive_id);
      listed.set_generation(std::max(listed.generation(), generation));
    }
  }

  void add_target_drive(uint64_t drive_id, uint64_t generation) {
    target_drives_[drive_id] = std::max(target_drives_[drive_id], generation);
  }

  // Until repair has replaced the contents that a readmitted drive lacks, a rebuild must count those as an absent
  // drive.
  void list_unknown_drive(DriveStore& store) {
    add_target_drive(kUnknownDriveId, 0);
    pb::DriveMembership& membership = *store.get_superblock_log().get_next_superblock().mutable_membership();
    membership.add_target_drives()->set_drive_id(kUnknownDriveId);
  }

  Task<Result<void>> halt_cluster_if_needed() {
    if (classifier_.get_halt_reason().empty() || record_.has_halt_key) co_return {};
    ZS_CO_TRY(co_await coordinator_.commit_transaction(
        {.comparisons = {{kClusterKey, record_.cluster_revision}, {kHaltKey, 0}, {record_.key, record_.revision}},
         .writes = {{kHaltKey, classifier_.get_halt_reason()}}}));
    is_halted_ = true;
    co_return {};
  }

  void record_state() {
    const bool is_first_mount = std::exchange(state_.cluster_id, record_.cluster_id) == 0;
    state_.missing_drives = classifier_.list_missing_drives(attached_drive_count_);
    state_.identified_drives.clear();
    if (is_first_mount) state_.absent_drive_ids.clear();
    // A drive that fails later has served in this run, so the controller's directive may not account for it.
    for (const auto& [drive_id, generation] : target_drives_) {
      if (is_first_mount || drive_id == kUnknownDriveId) state_.absent_drive_ids.insert(drive_id);
    }
    for (const DriveCandidate& candidate : candidates_) {
      const bool awaits_cluster_id = record_.cluster_id == 0 &&
                                     candidate.classification == DriveClassification::kWaiting &&
                                     candidate.has_served();
      if (!candidate.is_accepted() && !awaits_cluster_id) continue;
      state_.absent_drive_ids.erase(candidate.store->get_drive_id());
      state_.identified_drives.push_back(describe_drive(candidate));
    }
  }

  pb::DescribeDrivesResponse::Drive describe_drive(const DriveCandidate& candidate) const {
    const pb::DriveMembership& membership = candidate.store->get_superblock_log().get_superblock().membership();
    pb::DescribeDrivesResponse::Drive drive;
    drive.set_drive_id(candidate.store->get_drive_id());
    drive.set_cluster_id(is_halted_ ? candidate.get_cluster_id() : record_.cluster_id);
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
    for (DriveCandidate& candidate : candidates_) {
      if (replacements.is_withheld(name) && is_replacement(candidate))
        classifier_.apply_classification(candidate, DriveClassification::kWithheld);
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
  bool is_replacement(const DriveCandidate& candidate) const {
    if (candidate.classification != DriveClassification::kEmpty &&
        candidate.classification != DriveClassification::kCurrent)
      return false;
    const uint64_t generation =
        candidate.classification == DriveClassification::kEmpty ? 0 : candidate.inventory.superblock.generation();
    return std::ranges::any_of(record_.generations.drives(), [&](const pb::DriveGenerations::Drive& listed) {
      return listed.generation() > generation && !is_repaired(listed) &&
             std::ranges::none_of(candidates_, [&](const DriveCandidate& other) {
               return other.store->get_drive_id() == listed.drive_id();
             });
    });
  }

  void list_accepted_drive(const DriveCandidate& candidate) {
    DriveStore& store = *candidate.store;
    const pb::Superblock& superblock = store.get_superblock_log().get_superblock();
    pb::DriveGenerations::Drive previous;
    if (const auto entry = record_.find_listed_drive(store.get_drive_id()); entry != record_.generations.drives().end())
      previous = *entry;
    record_.unlist_drive(store.get_drive_id());
    pb::DriveGenerations::Drive& listed = record_.get_listed_drive(store.get_drive_id());
    auto& displaced = *listed.mutable_displaced_contents() = previous.displaced_contents();
    if (candidate.classification == DriveClassification::kReadmitted && previous.is_stale()) {
      if (displaced.size() >= kMaxDisplacedContentsCount) displaced.erase(displaced.begin());
      pb::DriveGenerations::Contents& contents = *displaced.Add();
      contents.set_generation(previous.generation());
      contents.set_min_write_count(previous.min_write_count());
    }
    listed.set_generation(superblock.generation());
    listed.set_rebuild_id(get_last_rebuild_id(superblock));
    listed.set_attached_drive_count(attached_drive_count_);
    target_drives_[store.get_drive_id()] = superblock.generation();
  }

  Task<Result<void>> admit_drives() {
    uint64_t generation = record_.generations.generation();
    for (const pb::DriveGenerations::Drive& listed : record_.generations.drives())
      generation = std::max(generation, listed.generation());
    for (const DriveCandidate& candidate : candidates_) {
      if (candidate.is_accepted()) generation = std::max(generation, candidate.inventory.superblock.generation());
    }
    record_.generations.set_generation(generation + 1);
    co_await run_on_drives(&Admission::store_generation);
    ZS_PROBE("target.generation_stored");
    ZS_CO_TRY(co_await commit_record());
    ZS_PROBE("target.generation_committed");
    co_await run_on_drives(&Admission::confirm_generation);
    co_return {};
  }

  Task<> start_serving() {
    for (DriveCandidate& candidate : candidates_) {
      if (candidate.is_accepted() && candidate.classification != DriveClassification::kServing)
        co_await candidate.store->start_serving(std::move(candidate.inventory.replica_zones));
    }
  }

  Task<Result<void>> store_generation(DriveCandidate& candidate) {
    if (!candidate.is_accepted()) co_return {};
    if (candidate.classification == DriveClassification::kEmpty)
      ZS_CO_TRY(co_await candidate.store->format_drive(record_.cluster_id));
    pb::Superblock& superblock = candidate.store->get_superblock_log().get_next_superblock();
    superblock.set_generation(record_.generations.generation());
    pb::DriveMembership& membership = *superblock.mutable_membership();
    membership.set_cluster_id(record_.cluster_id);
    membership.set_rebuild_epoch(std::max(membership.rebuild_epoch(), record_.rebuild_epoch));
    membership.set_rebuild_sequence(std::max(membership.rebuild_sequence(), record_.rebuild_sequence));
    if (get_last_rebuild_id(superblock) != record_.rebuild_id) {
      auto& rebuild_ids = *membership.mutable_rebuild_ids();
      if (rebuild_ids.size() >= kMaxRebuildIdCount) rebuild_ids.erase(rebuild_ids.begin());
      rebuild_ids.Add(record_.rebuild_id);
      membership.clear_target_list();
    }
    update_target_list(membership, record_.target_list);
    candidate.store->get_superblock_log().request_cluster_version(record_.announced_version);
    if (const std::string& rehearsal = context_.config.rehearsal;
        !rehearsal.empty() && is_feature_enabled(record_.announced_version, Feature::kRehearsals) &&
        !absl::c_linear_search(membership.rehearsals(), rehearsal))
      membership.add_rehearsals(rehearsal);
    // Also without a loss, for mark_displaced().
    if (!absl::c_linear_search(superblock.boot_ids_after_loss(), context_.boot_id)) {
      auto& boot_ids = *superblock.mutable_boot_ids_after_loss();
      if (boot_ids.size() >= kMaxBootIdCount) boot_ids.erase(boot_ids.begin());
      boot_ids.Add(context_.boot_id);
    }
    co_return co_await write_superblock(candidate);
  }

  Task<Result<void>> confirm_generation(DriveCandidate& candidate) {
    if (!candidate.is_accepted()) co_return {};
    pb::Superblock& superblock = candidate.store->get_superblock_log().get_next_superblock();
    superblock.set_confirmed_generation(record_.generations.generation());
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
  static Task<Result<void>> write_superblock(const DriveCandidate& candidate) {
    const Result<void> written = co_await write_superblock_with_retries(*candidate.store);
    const bool is_required = candidate.classification == DriveClassification::kEmpty ||
                             candidate.classification == DriveClassification::kReadmitted;
    co_return is_required ? written : Result<void>();
  }

  Task<Result<int64_t>> commit_record() {
    for (const DriveCandidate& candidate : candidates_) {
      if (candidate.is_accepted()) list_accepted_drive(candidate);
    }
    return coordinator_.commit_transaction(
        {.comparisons = {{record_.key, record_.revision}, {kClusterKey, record_.cluster_revision}, {kHaltKey, 0}},
         .writes = {{record_.key, record_.generations.SerializeAsString()}}});
  }

  TargetContext& context_;
  Coordinator& coordinator_;
  const NodeIdentity& node_;
  const DriveStores& stores_;
  MountState& state_;
  size_t attached_drive_count_;
  AdmissionRecord record_;
  std::vector<DriveCandidate> candidates_;
  DriveClassifier classifier_{context_.config, node_, candidates_, record_};
  std::map<uint64_t, uint64_t> target_drives_;  // The next DriveMembership::target_drives: generations by drive id.
  uint64_t list_generation_ = 0;                // Of the newest superblock that has such a list.
  bool is_halted_ = false;
};

}  // namespace

Task<Result<void>> admit_all_drives(AdmissionContext context) { co_return co_await Admission(context).mount_drives(); }

Task<Result<void>> admit_withheld_drives(AdmissionContext context) {
  co_return co_await Admission(context).mount_withheld_drives();
}

Task<Result<void>> admit_erased_drive(AdmissionContext context, DriveStore& store) {
  co_return co_await Admission(context).reformat_drive(store);
}

Task<Result<void>> admit_stale_drive(AdmissionContext context, DriveStore& store) {
  co_return co_await Admission(context).readmit_drive(store);
}

Task<Result<void>> admit_drives_after_rebuild(AdmissionContext context) {
  co_return co_await Admission(context).store_rebuild_id();
}

void update_target_list(pb::DriveMembership& membership, const pb::TargetList& list) {
  if (list.version() > membership.target_list().version()) *membership.mutable_target_list() = list;
}

Task<Result<void>> write_superblock_with_retries(DriveStore& store) {
  constexpr int kMaxAttemptCount = 64;
  for (int attempt = 1;; ++attempt) {
    const Result<void> written = co_await store.get_superblock_log().write_superblock();
    if (written) co_return {};
    if (attempt < kMaxAttemptCount) continue;
    log_warning("cannot write the superblock of drive={}: {}", store.get_name(), written.error().message);
    co_return written;
  }
}

}  // namespace zonestore
