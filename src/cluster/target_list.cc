#include "cluster/target_list.h"

#include <ranges>

#include "cluster/node_id.h"

namespace zonestore {
namespace {

// Every superblock write repeats the list, which must fit in one record beside 64 KiB of damaged replica ids.
constexpr size_t kMaxNameBytes = size_t{8} << 10;
constexpr size_t kMaxTargetCount = 10'000;

}  // namespace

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
  size_t name_bytes = 0;
  for (const auto& [target_id, name] : names | std::views::take(kMaxTargetCount)) {
    list.add_target_ids(target_id);
    name_bytes += name.size();
    if (name_bytes <= kMaxNameBytes) list.add_names(name);
  }
  return list;
}

}  // namespace zonestore
