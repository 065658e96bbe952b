#include "target/drive_mounter.h"

#include <algorithm>
#include <memory>
#include <optional>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "cluster/target_list.h"
#include "target/drive_classifier.h"

namespace zonestore {

pb::DescribeDrivesResponse DriveMounter::describe_drives() const {
  pb::DescribeDrivesResponse description;
  description.set_cluster_id(state_.cluster_id);
  description.mutable_drives()->Add(state_.identified_drives.begin(), state_.identified_drives.end());
  std::set<std::pair<uint64_t, std::string>> described_lists;
  for (pb::DescribeDrivesResponse::Drive& drive : *description.mutable_drives()) {
    for (const auto& store : stores_) {
      if (store->get_drive_id() != drive.drive_id() || store->get_state() == pb::DRIVE_STATE_FOREIGN) continue;
      const pb::Superblock& superblock = store->get_superblock_log().get_superblock();
      const pb::TargetList& list = superblock.membership().target_list();
      raise_cluster_version(drive, store->get_superblock_log().get_cluster_version());
      if (described_lists.emplace(get_last_rebuild_id(superblock), list.SerializeAsString()).second)
        *drive.mutable_target_list() = list;
    }
  }
  std::set<uint64_t> expected_ids;
  for (const auto& store : stores_) {
    if (!store->is_healthy()) continue;
    for (const auto& drive : store->get_superblock_log().get_superblock().membership().target_drives()) {
      if (drive.drive_id() != store->get_drive_id()) expected_ids.insert(drive.drive_id());
    }
  }
  description.mutable_expected_drive_ids()->Add(expected_ids.begin(), expected_ids.end());
  description.set_rehearsal(context_.config.rehearsal);
  for (const auto& store : stores_) {
    const pb::Superblock& superblock = store->get_superblock_log().get_superblock();
    if (is_rehearsed_copy(superblock, context_.config.rehearsal))
      description.add_refused_rehearsals(*superblock.membership().rehearsals().rbegin());
  }
  description.set_lacks_drives(!state_.absent_drive_ids.empty());
  description.set_has_complete_drive_list(state_.has_complete_drive_list);
  return description;
}

Task<Result<void>> DriveMounter::mount_drives() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  ZS_CO_TRY(co_await admit_all_drives(make_admission_context()));
  // The status names drives by id, and an operator must find their disks.
  for (const auto& store : stores_) {
    if (store->get_drive_id() != 0) log_info("drive={} has drive_id={:016x}", store->get_name(), store->get_drive_id());
  }
  co_return {};
}

Task<bool> DriveMounter::can_continue_mounting() {
  const bool awaits_cluster_id = state_.cluster_id == 0;
  const Result<CoordinatorEntry> entry = co_await coordinator_.read_key(awaits_cluster_id ? kClusterKey : kHaltKey);
  co_return entry && (entry->revision != 0) == awaits_cluster_id;
}

Task<Result<void>> DriveMounter::mount_withheld_drives() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_return co_await admit_withheld_drives(make_admission_context());
}

Task<Result<void>> DriveMounter::reformat_drive(DriveStore& store) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_return co_await admit_erased_drive(make_admission_context(), store);
}

Task<Result<void>> DriveMounter::readmit_drive(DriveStore& store) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_return co_await admit_stale_drive(make_admission_context(), store);
}

Task<Result<void>> DriveMounter::store_rebuild_id() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_return co_await admit_drives_after_rebuild(make_admission_context());
}

Task<Result<void>> DriveMounter::store_target_list(pb::TargetList list) {
  if (state_.is_halted) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted");
  for (const auto& store : stores_) {
    const pb::TargetList& stored = store->get_superblock_log().get_superblock().membership().target_list();
    if (!store->is_healthy() || stored.version() > list.version() || find_omitted_targets(stored, list).empty())
      continue;
    co_return make_error(ErrorCode::kConflict, "target_list_version={} omits targets that drive={} lists",
                         list.version(), store->get_name());
  }
  const auto has_list = [&](const std::unique_ptr<DriveStore>& store) {
    return store->is_healthy() &&
           store->get_superblock_log().get_superblock().membership().target_list().version() >= list.version();
  };
  // An earlier call may hold the mutex while it waits for a drive that hangs.
  if (std::ranges::any_of(stores_, has_list)) co_return {};
  const Semaphore::Permit permit = co_await mutex_.acquire();
  std::vector<Task<Result<void>>> writes;
  for (const auto& store : stores_) {
    if (!store->is_healthy() || has_list(store)) continue;
    // If it is not written now, the drive's next superblock has it.
    update_target_list(*store->get_superblock_log().get_next_superblock().mutable_membership(), list);
    if (store->get_scheduler().get_stall_duration() > Duration::zero()) continue;
    writes.push_back(await_write(write_superblock_with_retries(*store)));
  }
  const std::vector<Result<void>> results = co_await when_all(std::move(writes));
  if (std::ranges::any_of(stores_, has_list)) co_return {};
  const bool lacks_zone =
      std::ranges::any_of(results, [](const Result<void>& result) { return has_error(result, ErrorCode::kNoSpace); });
  co_return make_error(lacks_zone ? ErrorCode::kNoSpace : ErrorCode::kIoError,
                       "no drive has stored target_list_version={}", list.version());
}

ClusterVersion DriveMounter::get_stored_version() const {
  ClusterVersion version;
  for (const auto& store : stores_) {
    if (store->is_healthy() || store->get_state() == pb::DRIVE_STATE_WAITING)
      version = std::max(version, store->get_superblock_log().get_cluster_version());
  }
  return version;
}

Task<> DriveMounter::store_cluster_version(ClusterVersion version) {
  const auto lacks_version = [&](const std::unique_ptr<DriveStore>& store) {
    return store->is_healthy() && store->get_superblock_log().get_cluster_version().number < version.number;
  };
  if (std::ranges::none_of(stores_, lacks_version)) co_return;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  for (const auto& store : stores_) {
    if (!lacks_version(store) || store->get_scheduler().get_stall_duration() > Duration::zero()) continue;
    if (!store->get_superblock_log().request_cluster_version(version)) continue;
    // After an error, the next call repeats the write.
    std::ignore = co_await await_write(store->get_superblock_log().write_superblock());
  }
}

Task<> DriveMounter::forget_absent_drives() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_await update_drive_lists(state_.absent_drive_ids, {});
  ZS_PROBE("target.absent_drives_forgotten");
  state_.absent_drive_ids.clear();
}

Task<> DriveMounter::confirm_new_target() {
  AdmissionRecord record;
  if (!co_await record.read_keys(coordinator_, context_.config.name)) co_return;
  // A rebuild lists targets that have not joined.
  if (record.cluster_revision != state_.unlisted_cluster_revision || !state_.absent_drive_ids.contains(kUnknownDriveId))
    state_.unlisted_cluster_revision = 0;
  if (state_.unlisted_cluster_revision == 0 || record.has_halt_key || !record.has_joined) co_return;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  co_await update_drive_lists(std::set{kUnknownDriveId}, {});
  state_.absent_drive_ids.erase(kUnknownDriveId);
  state_.unlisted_cluster_revision = 0;
}

Task<> DriveMounter::set_removed_drives(std::set<uint64_t> drive_ids) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  std::set<uint64_t> added_ids = state_.removed_drive_ids;
  for (const uint64_t drive_id : drive_ids) added_ids.erase(drive_id);
  state_.removed_drive_ids.insert(drive_ids.begin(), drive_ids.end());
  co_await update_drive_lists(drive_ids, std::move(added_ids));
  state_.removed_drive_ids = std::move(drive_ids);
}

Task<> DriveMounter::store_clean_stop() {
  constexpr int kMaxStoppedBootCount = 16;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  std::vector<Task<Result<void>>> writes;
  for (const auto& store : stores_) {
    SuperblockLog& log = store->get_superblock_log();
    if (!store->is_healthy() || !is_feature_enabled(log.get_cluster_version(), Feature::kCleanStops)) continue;
    auto& boot_ids = *log.get_next_superblock().mutable_stopped_boot_ids();
    if (boot_ids.size() >= kMaxStoppedBootCount) boot_ids.erase(boot_ids.begin());
    boot_ids.Add(context_.boot_id);
    writes.push_back(await_write(log.write_superblock()));
  }
  // After an error, the stop counts as a crash.
  const std::vector<Result<void>> results = co_await when_all(std::move(writes));
  if (std::cmp_equal(std::ranges::count_if(results, [](const auto& result) { return result.has_value(); }),
                     stores_.size()))
    ZS_PROBE("target.clean_stop_stored");
}

Task<Result<void>> DriveMounter::await_write(Task<Result<void>> write) {
  struct Completion {
    std::optional<Result<void>> result;
    Condition ended;
  };
  const auto completion = std::make_shared<Completion>();
  write_scope_.spawn([](Task<Result<void>> task, std::shared_ptr<Completion> output) -> Task<> {
    output->result.emplace(co_await task);
    output->ended.notify_all();
  }(std::move(write), completion));
  co_await completion->ended.wait_for(context_.runtime, context_.config.drive_timeout);
  co_return completion->result.value_or(make_error(ErrorCode::kTimeout, "a superblock write exceeds drive_timeout={}s",
                                                   to_seconds(context_.config.drive_timeout)));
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
    std::ignore = co_await await_write(store->get_superblock_log().write_superblock());
  }
}

}  // namespace zonestore
