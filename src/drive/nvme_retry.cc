#include "drive/nvme_retry.h"

#include <nvme/types.h>

#include <algorithm>

namespace zonestore {
namespace {

constexpr int kMaxAttemptCount = 6;  // Linux's default for block I/O is five retries.
constexpr int kRetryDelayShift = 11;
constexpr Duration kDelayUnit = 100ms;

// These statuses say nothing about the media or the cache. After any other, such as a write fault or a controller
// reset, a repeated Flush could succeed although the cached writes are lost.
bool is_transient(int status_code) {
  return status_code == NVME_SC_ABORT_REQ || status_code == NVME_SC_CMD_INTERRUPTED ||
         status_code == NVME_SC_TRAN_TPORT_ERROR || status_code == NVME_SC_NS_NOT_READY;
}

}  // namespace

std::optional<Duration> get_nvme_retry_delay(uint8_t opcode, int status, int attempt_count,
                                             const NvmeRetryDelays& delays) {
  // A failed append may have advanced the write pointer, and its caller continues in another zone.
  if (opcode == nvme_zns_cmd_append || attempt_count >= kMaxAttemptCount) return std::nullopt;
  if (status <= 0 || (status & NVME_SC_DNR) != 0 || !is_transient(status & kNvmeStatusCodeMask)) return std::nullopt;
  const int delay_number = (status & NVME_SC_CRD) >> kRetryDelayShift;
  return kDelayUnit * std::max<int>(delay_number == 0 ? 0 : delays.at(delay_number - 1), 1);
}

}  // namespace zonestore
