#include "drive/nvme_retry.h"

#include <gtest/gtest.h>
#include <nvme/types.h>

#include <cerrno>

namespace zonestore {
namespace {

constexpr NvmeRetryDelays kDelays = {2, 0, 30};

std::optional<Duration> get_flush_delay(int status, int attempt_count = 1) {
  return get_nvme_retry_delay(nvme_cmd_flush, status, attempt_count, kDelays);
}

TEST(NvmeRetryTest, TransientStatusIsRepeatedAfterTheDelayThatItSelects) {
  EXPECT_EQ(get_flush_delay(NVME_SC_NS_NOT_READY), 100ms);
  EXPECT_EQ(get_flush_delay(NVME_SC_CMD_INTERRUPTED | 0x0800), 200ms);
  EXPECT_EQ(get_flush_delay(NVME_SC_CMD_INTERRUPTED | 0x1000), 100ms);
  EXPECT_EQ(get_flush_delay(NVME_SC_CMD_INTERRUPTED | 0x1800 | NVME_SC_MORE), 3s);
  EXPECT_EQ(get_nvme_retry_delay(nvme_cmd_read, NVME_SC_ABORT_REQ, 1, kDelays), 100ms);
}

TEST(NvmeRetryTest, RetriesAreLimited) {
  EXPECT_TRUE(get_flush_delay(NVME_SC_NS_NOT_READY, 5));
  EXPECT_FALSE(get_flush_delay(NVME_SC_NS_NOT_READY, 6));
  EXPECT_FALSE(get_flush_delay(NVME_SC_NS_NOT_READY | NVME_SC_DNR));
}

TEST(NvmeRetryTest, FlushThatMayHaveLostWritesIsNotRepeated) {
  EXPECT_FALSE(get_flush_delay(-EINTR));  // The kernel cancels the commands of a controller that it resets.
  EXPECT_FALSE(get_flush_delay(NVME_SC_ABORT_QUEUE));
  EXPECT_FALSE(get_flush_delay(NVME_SC_POWER_LOSS));
  EXPECT_FALSE(get_flush_delay(NVME_SC_INTERNAL));
  // Guard Check Error has the code of Namespace Not Ready, and another type.
  for (const int code : {NVME_SC_WRITE_FAULT, NVME_SC_READ_ERROR, NVME_SC_GUARD_CHECK})
    EXPECT_FALSE(get_flush_delay(NVME_SCT_MEDIA << NVME_SCT_SHIFT | code));
}

TEST(NvmeRetryTest, NeitherASuccessNorAnAppendIsRepeated) {
  EXPECT_FALSE(get_flush_delay(NVME_SC_SUCCESS));
  EXPECT_FALSE(get_nvme_retry_delay(nvme_zns_cmd_append, NVME_SC_CMD_INTERRUPTED, 1, kDelays));
}

}  // namespace
}  // namespace zonestore
