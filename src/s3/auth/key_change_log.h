#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/key_log.h"
#include "s3/auth/session_token.pb.h"

namespace zonestore {

struct KeyChanges {
  std::vector<std::string> revoked_ids;
  bool has_key_change = false;  // A key was added, enabled or encrypted again.
  bool has_gap = false;         // Other changes may have preceded these, so the reader must read the whole registry.
};

// The latest changes of the KeyRegistry, stored as the value of kAccessRevisionKey. It makes the cost of a change
// independent of the number of revocations. A writer that logs nothing stores kUnloggedChange, which readers see as a
// gap: a rebuild, a bulk restore of revocations, and versions before 0.3.0.
class KeyChangeLog {
 public:
  static constexpr const char* kUnloggedChange = "1";

  explicit KeyChangeLog(const CoordinatorEntry& entry);
  explicit KeyChangeLog(const pb::KeyLog& log)
      : KeyChangeLog(CoordinatorEntry{.value = log.value(), .revision = log.revision()}) {}

  KeyChanges list_changes_since(std::optional<uint64_t> earlier_position) const;
  // Returns the value to store by compare-and-swap. `revoked_id` is empty for a key change.
  std::string encode_with_change(const std::string& revoked_id) const;

  int64_t revision;
  // Identifies the state of the registry. Unlike `revision`, a restored etcd does not reuse it for another state.
  uint64_t position;

 private:
  pb::KeyChangeList list_;
};

}  // namespace zonestore
