#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

// The bucket is deleted as soon as its only object is.
struct SingleObjectService : EmptyObjectService {
  Task<Result<void>> delete_object(ObjectName /*name*/, pb::WriteConditions /*conditions*/) override {
    if (std::exchange(has_object, false)) co_return {};
    co_return make_error(ErrorCode::kNoSuchBucket, "the bucket does not exist");
  }

  bool has_object = true;
};

TEST(DeleteObjectsTest, FailsForMissingBucketOnlyIfNothingWasDeleted) {
  SingleObjectService objects;
  FakeS3Environment environment;
  environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
  const FakeRequest request =
      environment.sign_request({.method = "POST",
                                .target = "/bucket?delete",
                                .body = "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"},
                               environment.root_credentials);
  EXPECT_THAT(environment.send_request(request), testing::HasSubstr("<Deleted><Key>a</Key></Deleted>"));
  EXPECT_THAT(environment.send_request(request), testing::HasSubstr("<Error><Code>NoSuchBucket</Code>"));
}

}  // namespace
}  // namespace zonestore
