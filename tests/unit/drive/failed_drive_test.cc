#include "drive/failed_drive.h"

#include "unit/drive/drive_fixture.h"

namespace zonestore {
namespace {

using FailedDriveTest = DriveFixture;

// An I/O error in the flush that begins a mount would excuse the drive's replicas in a recovery.
TEST_F(FailedDriveTest, DriveThatCannotBeOpenedAnswersLikeADetachedOne) {
  drive = create_failed_drive("drive", geometry, {ErrorCode::kIoError, "Permission denied"});
  const Result<void> flushed = loop.run_task(drive->flush_writes());
  ASSERT_TRUE(has_error(flushed, ErrorCode::kNotFound));
  EXPECT_EQ(flushed.error().message, "Permission denied");
}

}  // namespace
}  // namespace zonestore
