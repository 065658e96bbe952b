#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace zonestore {

// Removes the Do Not Retry, More and Command Retry Delay bits of an NVMe status.
inline constexpr int kNvmeStatusCodeMask = 0x7FF;

// The controller's three Command Retry Delay Times, in units of 100 ms.
using NvmeRetryDelays = std::array<uint16_t, 3>;

// Linux repeats block I/O after a transient status, but never a passthrough command. Returns how long to wait before
// repeating the command with `opcode`, or nothing if `status` is final. `status` is a completion's: negative for errno.
std::optional<Duration> get_nvme_retry_delay(uint8_t opcode, int status, int attempt_count,
                                             const NvmeRetryDelays& delays);

}  // namespace zonestore
