#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

// The bucket is deleted as soon as its only object is.
struct SingleObjectService : EmptyObjectService {
  Task<Result<void>> delete_object(ObjectName /*name*/, pb::WriteConditions /*conditions*/) override {
    if (std::exchange(has_object, false)) co_return {};
    co_return error;
  }

  bool has_object = true;
  Result<void> error = make_error(ErrorCode::kNoSuchBucket, "the bucket does not exist");
};

std::string delete_two_objects(SingleObjectService& objects) {
  FakeS3Environment environment;
  environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
  const FakeRequest request =
      environment.sign_request({.method = "POST",
                                .target = "/bucket?delete",
                                .body = "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"},
                               environment.root_credentials);
  return environment.send_request(request);
}

TEST(DeleteObjectsTest, FailsForMissingBucketOnlyIfNothingWasDeleted) {
  SingleObjectService objects;
  EXPECT_THAT(delete_two_objects(objects), testing::HasSubstr("<Deleted><Key>a</Key></Deleted>"));
  EXPECT_THAT(delete_two_objects(objects), testing::HasSubstr("<Error><Code>NoSuchBucket</Code>"));
}

TEST(DeleteObjectsTest, RetryableErrorOfOneKeyFailsTheRequestWithAnUnknownOutcome) {
  SingleObjectService objects;
  objects.error = make_error(ErrorCode::kOverloaded, "the owner is overloaded");
  const std::string response = delete_two_objects(objects);
  EXPECT_THAT(response, testing::HasSubstr("<Error><Code>SlowDown</Code>"));
  EXPECT_THAT(response, testing::Not(testing::HasSubstr("overloaded")));
}

}  // namespace
}  // namespace zonestore
