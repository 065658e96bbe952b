#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>
#include <utility>

#include "protocol/controller.pb.h"
#include "runtime/sync.h"

namespace zonestore {

// The cluster map as a compacted log: it keeps the latest entry of each target and range, ordered by version, so a
// delta costs time and space in proportion to what changed. Entries are encoded once, and not for each receiver.
class MapLog {
 public:
  explicit MapLog(uint64_t map_id) { version_.set_map_id(map_id); }

  // Does nothing if the map already has an equal entry.
  void publish_entry(pb::MapEntry entry);
  // Needs no tombstone, because the routes that replace the range overlap it.
  void remove_route(uint64_t range_id) { remove_entry({pb::MapEntry::kRoute, range_id}); }
  void remove_target(uint32_t target_id);

  // If the changes exceed `max_bytes`, returns the empty delta from the current version.
  pb::MapDelta make_delta(const pb::MapVersion& known, pb::NodeRole role, size_t max_bytes = SIZE_MAX) const;
  // Free space alone is not urgent.
  bool has_urgent_change(const pb::MapVersion& known, pb::NodeRole role) const;
  Condition& get_change_condition(pb::NodeRole role) {
    return role == pb::NODE_ROLE_TARGET ? topology_changed_ : topology_or_route_changed_;
  }

  const pb::MapVersion& get_version() const { return version_; }
  bool has_current_topology(const pb::MapVersion& known) const { return is_at_least(known, topology_version_); }

 private:
  using EntryId = std::pair<pb::MapEntry::ValueCase, uint64_t>;
  using Entries = absl::btree_map<uint64_t, std::string>;  // By version. Each is a pb::MapEntries with one element.

  bool is_at_least(const pb::MapVersion& known, uint64_t version) const {
    return known.map_id() == version_.map_id() && known.version() >= version;
  }
  Entries& get_entries(pb::MapEntry::ValueCase kind) {
    return kind == pb::MapEntry::kTarget ? target_entries_ : gateway_entries_;
  }
  void remove_entry(EntryId id);
  uint64_t advance_version(pb::MapEntry::ValueCase kind);

  pb::MapVersion version_;
  uint64_t topology_version_ = 0;
  uint64_t urgent_version_ = 0;
  uint64_t removal_version_ = 0;  // A node with an older map gets a complete one.
  Entries target_entries_;
  Entries gateway_entries_;  // Targets do not receive them.
  std::map<EntryId, uint64_t> entry_versions_;
  Condition topology_changed_;
  Condition topology_or_route_changed_;
};

}  // namespace zonestore
