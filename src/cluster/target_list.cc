#include "cluster/target_list.h"

#include <absl/algorithm/container.h>

#include <ranges>

#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"

namespace zonestore {
namespace {

// Every superblock write repeats the list, which must fit in one record beside 64 KiB of damaged replica ids.
constexpr size_t kMaxNameBytes = size_t{8} << 10;
constexpr size_t kMaxTargetCount = 10'000;
constexpr int kMaxRemovalCount = 256;

// Returns 0 if `list` records no removal of the target.
uint64_t find_last_removal_version(const pb::TargetList& list, uint32_t target_id) {
  uint64_t version = 0;
  for (const pb::TargetList::Removal& removal : list.removals()) {
    if (removal.target_id() == target_id) version = removal.version();
  }
  return version;
}

}  // namespace

Task<Result<StoredTargetList>> read_target_list(Coordinator& coordinator) {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kTargetListKey));
  pb::TargetListRecord record;
  if (!record.ParseFromString(entry.value))
    co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", kTargetListKey);
  co_return StoredTargetList{std::move(record), entry.revision};
}

bool has_target(const pb::TargetList& list, uint32_t target_id) {
  return absl::c_binary_search(list.target_ids(), target_id);
}

void add_target_name(TargetNames& names, const std::string& name) {
  const auto [entry, is_new] = names.try_emplace(compute_node_id(name), name);
  if (!is_unknown_node_name(name)) entry->second = name;
}

void add_listed_targets(TargetNames& names, const pb::TargetList& list) {
  for (const uint32_t target_id : list.target_ids()) add_target_name(names, make_unknown_node_name(target_id));
  for (const std::string& name : list.names()) add_target_name(names, name);
}

pb::TargetList make_target_list(uint64_t version, const TargetNames& names) {
  pb::TargetList list;
  list.set_version(version);
  list.set_min_comparable_version(version);
  size_t name_bytes = 0;
  for (const auto& [target_id, name] : names | std::views::take(kMaxTargetCount)) {
    list.add_target_ids(target_id);
    name_bytes += name.size();
    if (name_bytes <= kMaxNameBytes) list.add_names(name);
  }
  return list;
}

pb::TargetList make_next_target_list(const pb::TargetList& previous, const TargetNames& names) {
  pb::TargetList list = make_target_list(previous.version() + 1, names);
  list.set_min_comparable_version(previous.min_comparable_version());
  *list.mutable_removals() = previous.removals();
  for (const uint32_t target_id : previous.target_ids()) {
    if (has_target(list, target_id)) continue;
    if (list.removals_size() >= kMaxRemovalCount) {
      list.set_min_comparable_version(list.removals(0).version());
      list.mutable_removals()->DeleteSubrange(0, 1);
    }
    pb::TargetList::Removal& removal = *list.add_removals();
    removal.set_target_id(target_id);
    removal.set_version(list.version());
  }
  return list;
}

TargetNames find_omitted_targets(const pb::TargetList& list, const pb::TargetList& reference) {
  if (list.version() < reference.min_comparable_version()) return {};
  const auto is_known = [&](uint32_t target_id) {
    return has_target(reference, target_id) ||
           find_last_removal_version(reference, target_id) > find_last_removal_version(list, target_id);
  };
  if (absl::c_all_of(list.target_ids(), is_known)) return {};
  TargetNames names;
  add_listed_targets(names, list);
  std::erase_if(names, [&](const auto& target) { return is_known(target.first); });
  return names;
}

}  // namespace zonestore
