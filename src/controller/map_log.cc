#include "controller/map_log.h"

namespace zonestore {
namespace {

uint64_t get_subject_id(const pb::MapEntry& entry) {
  if (entry.has_route()) return entry.route().range_id();
  if (entry.has_revoked_incarnation()) return entry.revoked_incarnation().member_id();
  return entry.has_target() ? entry.target().target_id() : entry.free_space().target_id();
}

}  // namespace

void MapLog::publish_entry(pb::MapEntry entry) {
  const pb::MapEntry::ValueCase kind = entry.value_case();
  uint64_t& version = entry_versions_[{kind, get_subject_id(entry)}];
  pb::MapEntries list;
  *list.add_entries() = std::move(entry);
  std::string bytes = list.SerializeAsString();
  Entries& entries = get_entries(kind);
  if (version != 0 && entries.at(version) == bytes) return;
  entries.erase(version);
  version = advance_version(kind);
  entries[version] = std::move(bytes);
}

void MapLog::remove_target(uint32_t target_id) {
  remove_entry({pb::MapEntry::kTarget, target_id});
  remove_entry({pb::MapEntry::kFreeSpace, target_id});
  removal_version_ = advance_version(pb::MapEntry::kTarget);
}

pb::MapDelta MapLog::make_delta(const pb::MapVersion& known, pb::NodeRole role, size_t max_bytes) const {
  pb::MapDelta delta;
  *delta.mutable_version() = version_;
  delta.set_is_complete(!is_at_least(known, removal_version_));
  delta.set_base_version(delta.is_complete() ? 0 : known.version());
  std::string& bytes = *delta.mutable_entries();
  const auto append_changes = [&](const Entries& entries) {
    for (auto entry = entries.upper_bound(delta.base_version()); entry != entries.end() && bytes.size() <= max_bytes;
         ++entry)
      bytes += entry->second;
  };
  append_changes(target_entries_);
  if (role == pb::NODE_ROLE_GATEWAY) append_changes(gateway_entries_);
  if (bytes.size() <= max_bytes) return delta;
  delta.clear_entries();
  delta.clear_is_complete();
  delta.set_base_version(version_.version());
  return delta;
}

bool MapLog::has_urgent_change(const pb::MapVersion& known, pb::NodeRole role) const {
  return !is_at_least(known, role == pb::NODE_ROLE_TARGET ? topology_version_ : urgent_version_);
}

void MapLog::remove_entry(EntryId id) {
  if (const auto removed = entry_versions_.extract(id)) get_entries(id.first).erase(removed.mapped());
}

uint64_t MapLog::advance_version(pb::MapEntry::ValueCase kind) {
  version_.set_version(version_.version() + 1);
  if (kind == pb::MapEntry::kTarget) {
    topology_version_ = version_.version();
    topology_changed_.notify_all();
  }
  if (kind != pb::MapEntry::kFreeSpace) {
    urgent_version_ = version_.version();
    topology_or_route_changed_.notify_all();
  }
  return version_.version();
}

}  // namespace zonestore
