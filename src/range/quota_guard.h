#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "format/log_record.h"
#include "runtime/task.h"

namespace zonestore {

struct LogWrite;

// Counts the usage of a serving range, and enforces its quotas. The directory quota/ implements it.
class QuotaGuard {
 public:
  virtual ~QuotaGuard() = default;

  // Called for each committed record, immediately before the index changes.
  virtual void count_record(const LogRecord& record) = 0;
  // Called immediately before the submission of a write to a bucket with quotas, whose first record gets `first_lsn`.
  // Requires: no earlier mutation of the key's object is uncommitted.
  // Returns nothing if the write is admitted. The task may outlive this object, and gives the error: kQuotaExceeded, or
  // kUnavailable if a repetition may succeed.
  virtual std::optional<Task<Error>> charge_write(std::string_view key, std::span<const LogWrite> writes,
                                                  uint64_t first_lsn) = 0;
};

}  // namespace zonestore
