#pragma once

#include <optional>
#include <string>

#include "gateway/system_records.h"
#include "protocol/key_check_methods.h"
#include "runtime/task_scope.h"
#include "s3/auth/key_cache.h"
#include "s3/auth/key_registry.h"

namespace zonestore {

// Keeps a KeyCache up to date. While the coordinator is unreachable, the cache keeps its contents.
//
// A revocation applies as soon as a poll finds it in the change log. A key becomes valid only once all earlier
// revocations are loaded, and the drives have confirmed that etcd is neither empty nor restored.
class KeyLoader {
 public:
  KeyLoader(Runtime& runtime, KeyRegistry registry, RecordStore& records, KeyCache& cache);

  // Returns why the cache is not loaded or has been out of date for several seconds, or an empty string.
  std::string get_stale_reason() const;
  // Applies the latest revocations, without waiting for the next poll.
  Task<Result<void>> apply_change_log();
  // The same, and then waits for up to kKeyCheckTimeout until the keys are loaded.
  Task<Result<void>> apply_key_changes();

 private:
  Task<> poll_changes();
  Task<> reload_changed_keys();
  Task<Result<void>> load_keys();
  Task<Result<void>> load_all_revocations();
  void record_result(const Result<void>& result, std::string& last_error);

  Runtime& runtime_;
  KeyRegistry registry_;
  RecordStore& records_;
  KeyCache& cache_;

  Semaphore log_mutex_{1};
  std::optional<uint64_t> log_position_;  // Up to which the change log is applied.
  int64_t log_revision_ = 0;
  // How often the log has lacked `log_position_`, and the count at the start of the last complete
  // load_all_revocations().
  uint64_t gap_count_ = 0;
  uint64_t closed_gap_count_ = 0;
  // Likewise for all changes that need load_keys().
  uint64_t key_change_count_ = 0;
  uint64_t loaded_key_change_count_ = 0;
  Condition keys_changed_;
  Condition keys_loaded_;
  int64_t rebuild_revision_ = 0;  // As of the secrets in the cache.

  TimePoint up_to_date_time_;
  std::string poll_error_;
  std::string load_error_;
  TaskScope tasks_;
};

}  // namespace zonestore
