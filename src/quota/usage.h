#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <string>

#include "format/log_record.h"
#include "index/object_index.h"
#include "protocol/quota.pb.h"

namespace zonestore {

// The fields of pb::Usage, or a change of them.
struct Usage {
  static constexpr int64_t kFreeMetadataBytes = 1 << 20;

  static Usage decode_message(const pb::Usage& message);
  pb::Usage encode_message() const;

  int64_t get_data_bytes() const { return object_bytes + part_bytes + kept_bytes + reserved_bytes; }
  // What one range's usage counts toward a quota. Metadata counts only instead of less data, so that a quota has room
  // for exactly its size in ordinary objects, but not for any number of empty ones.
  int64_t get_charged_bytes() const { return std::max(get_data_bytes(), metadata_bytes - kFreeMetadataBytes); }
  void add_usage(const Usage& other, int64_t factor = 1);
  bool operator==(const Usage&) const = default;

  int64_t object_count = 0;
  int64_t object_bytes = 0;
  int64_t part_bytes = 0;
  int64_t kept_bytes = 0;
  int64_t reserved_bytes = 0;
  int64_t metadata_bytes = 0;
};

// Identifies an index entry among those of its key: an upload, or else the object.
using UploadId = std::optional<StreamId>;

// Visits the changes of usage that applying `record` to `index` would make. An entry whose block is not loaded counts
// as absent, so the sum is then too high.
void visit_usage_changes(ObjectIndex& index, const LogRecord& record,
                         absl::FunctionRef<void(UploadId, const Usage&)> visit);

// A pass over the objects of an interval, and then over its uploads, while records change the index. A total is exact
// at the end if it has got the visits of advance_scan(), and each change of an entry for which is_counted() was true.
class UsageScan {
 public:
  explicit UsageScan(pb::KeyInterval interval) : interval_(std::move(interval)), next_key_(interval_.start()) {}

  bool is_complete() const { return phase_ == Phase::kComplete; }
  bool is_counted(std::string_view key, UploadId upload_id) const;
  // Passes at most `max_entry_count` entries, and returns their number. Requires: index.has_exact_usage().
  Result<size_t> advance_scan(ObjectIndex& index, size_t max_entry_count,
                              absl::FunctionRef<void(std::string_view key, const Usage&)> visit);

 private:
  enum class Phase : uint8_t { kObjects, kUploads, kComplete };

  pb::KeyInterval interval_;
  Phase phase_ = Phase::kObjects;
  std::string next_key_;
  StreamId next_upload_id_;
};

}  // namespace zonestore
