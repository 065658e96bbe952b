#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

// The two halves of a split range continue from the same LSN, so their trips can have the same version.
struct EqualVersionService : EmptyObjectService {
  Task<Result<pb::ObjectInfo>> head_object(ObjectName /*name*/) override {
    pb::ObjectInfo object;
    object.set_version(7);
    object.set_size(3);
    object.set_is_appended(true);
    co_return object;
  }
};

class ObjectEtagTest : public testing::Test {
 protected:
  ObjectEtagTest() {
    environment_.service = S3Service::create(environment_.runtime, environment_.keys, objects_, environment_.config);
  }

  std::string request_etag(const std::string& path, const std::string& if_match = "*") {
    FakeRequest request{.target = path + "?attributes"};
    request.headers.emplace_back("x-amz-object-attributes", "ETag");
    request.headers.emplace_back("if-match", if_match);
    return environment_.send_request(environment_.sign_request(request, environment_.root_credentials));
  }

 private:
  EqualVersionService objects_;
  FakeS3Environment environment_;
};

TEST_F(ObjectEtagTest, TripsOfEqualVersionAndSizeHaveDistinctEtags) {
  const std::set responses = {request_etag("/bucket/a"), request_etag("/bucket/b"), request_etag("/other/a")};
  EXPECT_EQ(responses.size(), 3);
  EXPECT_THAT(responses, testing::Each(testing::HasSubstr("0000000000000003-1</ETag>")));
}

TEST_F(ObjectEtagTest, ConditionsAcceptTheEtagOfVersion020) {
  EXPECT_THAT(request_etag("/bucket/a", "00000000000000070000000000000003-1"), testing::HasSubstr("<ETag>"));
  EXPECT_THAT(request_etag("/bucket/a", "00000000000000080000000000000003-1"),
              testing::HasSubstr("PreconditionFailed"));
}

}  // namespace
}  // namespace zonestore
