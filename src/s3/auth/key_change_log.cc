#include "s3/auth/key_change_log.h"

#include <algorithm>

namespace zonestore {
namespace {

// About 6 KB. A reader that falls further behind reads the whole registry.
constexpr int kMaxChangeCount = 128;

}  // namespace

KeyChangeLog::KeyChangeLog(const CoordinatorEntry& entry)
    : revision(entry.revision), position(compute_log_position(entry.value, entry.revision)) {
  if (entry.value == kUnloggedChange || !list_.ParseFromString(entry.value)) list_.Clear();
}

KeyChanges KeyChangeLog::list_changes_since(std::optional<uint64_t> earlier_position) const {
  if (earlier_position == position) return {};
  const auto& logged = list_.changes();
  const auto first = std::ranges::find_if(
      logged, [&](const pb::KeyChangeList::Change& change) { return change.previous_position() == earlier_position; });
  KeyChanges changes{.has_gap = first == logged.end()};
  for (auto change = changes.has_gap ? logged.begin() : first; change != logged.end(); ++change) {
    if (change->revoked_id().empty()) {
      changes.has_key_change = true;
    } else {
      changes.revoked_ids.push_back(change->revoked_id());
    }
  }
  return changes;
}

std::string KeyChangeLog::encode_with_change(const std::string& revoked_id) const {
  pb::KeyChangeList list = list_;
  if (list.changes_size() >= kMaxChangeCount) list.mutable_changes()->DeleteSubrange(0, 1);
  pb::KeyChangeList::Change& change = *list.add_changes();
  change.set_previous_position(position);
  change.set_revoked_id(revoked_id);
  return list.SerializeAsString();
}

}  // namespace zonestore
