#include <gtest/gtest.h>

#include <map>

#include "s3/auth/key_recorder.h"
#include "s3/xml.h"
#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

constexpr const char* kAccepted = "NoSuchBucket";

class AuthenticationTest : public testing::Test, public FakeS3Environment {
 protected:
  std::string get_error_code(const FakeRequest& request) {
    pugi::xml_document document;
    return parse_xml(document, send_request(request), "Error").value().child_value("Code");
  }

  std::string send_signed(const Credentials& credentials, FakeRequest request = {}) {
    return get_error_code(sign_request(std::move(request), credentials));
  }

  Credentials issue_scoped(uint32_t actions, std::string prefix = "") {
    return issue_credentials(root_key, {.bucket = "bucket",
                                        .prefix = std::move(prefix),
                                        .actions = actions,
                                        .expiration_unix_s = kExampleTimeSeconds + 600})
        .value();
  }
};

TEST_F(AuthenticationTest, RejectsAnyChangeToSignedRequest) {
  const FakeRequest original = sign_request({}, root_credentials);
  EXPECT_EQ(get_error_code(original), kAccepted);
  EXPECT_EQ(get_error_code({}), "AccessDenied");
  EXPECT_EQ(get_error_code({.method = "DELETE", .headers = original.headers}), "SignatureDoesNotMatch");
  EXPECT_EQ(get_error_code({.target = "/bucket/other", .headers = original.headers}), "SignatureDoesNotMatch");
  EXPECT_EQ(get_error_code({.target = "/bucket/key?tagging", .headers = original.headers}), "SignatureDoesNotMatch");
  FakeRequest extended = original;
  extended.headers.emplace_back("x-amz-copy-source", "bucket/other");
  EXPECT_EQ(get_error_code(extended), "AccessDenied");
  runtime.run_for(16min);
  EXPECT_EQ(get_error_code(original), "RequestTimeTooSkewed");
}

TEST_F(AuthenticationTest, AcceptsPublishedPresignedUrlUntilItExpires) {
  const FakeRequest request{.target =
                                "/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256"
                                "&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request"
                                "&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host"
                                "&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"};
  EXPECT_EQ(get_error_code(request), kAccepted);
  runtime.run_for(86402s);
  EXPECT_EQ(get_error_code(request), "AccessDenied");
}

TEST_F(AuthenticationTest, VerifiesPayloadHash) {
  EXPECT_EQ(get_error_code(sign_request({.method = "PUT"}, root_credentials, kEmptyPayloadHash)), kAccepted);
  EXPECT_EQ(get_error_code(sign_request({.method = "PUT", .body = "x"}, root_credentials, kEmptyPayloadHash)),
            "XAmzContentSHA256Mismatch");
}

TEST_F(AuthenticationTest, ScopedSecretIsBoundToIdAndToken) {
  const Credentials narrow = issue_scoped(kActionRead, "vehicle/");
  const Credentials wide = issue_scoped(kActionRead);
  EXPECT_EQ(send_signed(wide), kAccepted);
  EXPECT_EQ(send_signed(narrow), "AccessDenied");
  Credentials mixed = narrow;
  mixed.session_token = wide.session_token;
  EXPECT_EQ(send_signed(mixed), "SignatureDoesNotMatch");
  mixed.access_key_id = wide.access_key_id;
  EXPECT_EQ(send_signed(mixed), "SignatureDoesNotMatch");
  mixed = wide;
  mixed.session_token.clear();
  EXPECT_EQ(send_signed(mixed), "InvalidAccessKeyId");
}

TEST_F(AuthenticationTest, CachedCredentialsExpire) {
  const Credentials credentials = issue_scoped(kActionRead);
  EXPECT_EQ(send_signed(credentials), kAccepted);
  runtime.run_for(601s);
  EXPECT_EQ(send_signed(credentials), "ExpiredToken");
}

TEST_F(AuthenticationTest, FormIsRefusedOnceItsCredentialsExpireOrAreRevoked) {
  const Credentials credentials = issue_scoped(kActionWrite);
  const std::string scope = "20130524/us-east-1/s3/aws4_request";
  std::map<std::string, std::string> fields = {{"bucket", "bucket"},
                                               {"key", "key"},
                                               {"x-amz-algorithm", "AWS4-HMAC-SHA256"},
                                               {"x-amz-credential", credentials.access_key_id + "/" + scope},
                                               {"x-amz-date", "20130524T000000Z"},
                                               {"x-amz-security-token", credentials.session_token}};
  std::string conditions;
  for (const auto& [name, value] : fields) conditions += fmt::format(R"(,{{"{}":"{}"}})", name, value);
  fields["policy"] =
      encode_base64(fmt::format(R"({{"expiration":"2014-01-01T00:00:00Z","conditions":[{}]}})", conditions.substr(1)));
  fields["x-amz-signature"] =
      encode_hex(derive_signing_key(credentials.secret_access_key, scope).sign_message(fields["policy"]).view());
  FakeRequest request{
      .method = "POST", .target = "/bucket", .headers = {{"content-type", "multipart/form-data; boundary=b"}}};
  constexpr std::string_view kPart = "--b\r\nContent-Disposition: form-data; name={}\r\n\r\n{}\r\n";
  for (const auto& [name, value] : fields) request.body += fmt::format(kPart, name, value);
  request.body += fmt::format(kPart, "file", "content") + "--b--";

  EXPECT_EQ(get_error_code(request), kAccepted);
  runtime.run_for(601s);
  EXPECT_EQ(get_error_code(request), "ExpiredToken");
  ASSERT_TRUE(runtime.run_task(registry.revoke_credentials(credentials.access_key_id)));
  runtime.run_for(2s);
  EXPECT_EQ(get_error_code(request), "InvalidAccessKeyId");
}

TEST_F(AuthenticationTest, RevocationAffectsOneCredentialAndIsPrunedAfterExpiration) {
  const Credentials revoked = issue_scoped(kActionRead);
  const Credentials other = issue_scoped(kActionRead);
  EXPECT_EQ(send_signed(revoked), kAccepted);
  ASSERT_TRUE(runtime.run_task(registry.revoke_credentials(revoked.access_key_id)));
  runtime.run_for(2s);
  EXPECT_EQ(send_signed(revoked), "InvalidAccessKeyId");
  EXPECT_EQ(send_signed(other), kAccepted);
  const KeyRecorder recorder(runtime, registry, records, [this] { return runtime.get_unix_time_ms() / 1000; });
  runtime.run_for(31h);
  EXPECT_EQ(std::ranges::count(runtime.run_task(registry.list_revocations()).value(), revoked.access_key_id), 0);
}

TEST_F(AuthenticationTest, RotationInvalidatesOldKeyAndItsCredentials) {
  EXPECT_TRUE(has_error(runtime.run_task(registry.remove_key(kExampleKeyId)), ErrorCode::kInvalidArgument));
  const AccessKey added = runtime.run_task(registry.add_key()).value();
  ASSERT_TRUE(runtime.run_task(registry.remove_key(kExampleKeyId)));
  runtime.run_for(2s);
  EXPECT_EQ(send_signed({.access_key_id = added.access_key_id, .secret_access_key = added.secret_access_key}),
            kAccepted);
  EXPECT_EQ(send_signed(root_credentials), "InvalidAccessKeyId");
  EXPECT_EQ(send_signed(issue_scoped(kActionRead)), "InvalidAccessKeyId");
  const auto entries = runtime.run_task(coordinator.read_prefix("/")).value();
  for (const CoordinatorEntry& entry : entries)
    EXPECT_FALSE((entry.key + entry.value).contains(added.secret_access_key));
}

TEST_F(AuthenticationTest, CoordinatorOutageStopsOnlyGatewayWithoutKeys) {
  runtime.run_for(1s);
  coordinator.set_available(false);
  runtime.run_for(10s);
  EXPECT_EQ(send_signed(root_credentials), kAccepted);
  KeyCache new_keys(get_clock());
  KeyCacheWriter new_writer(new_keys);
  const KeyLoader new_loader(runtime, registry, records, new_writer);
  service = S3Service::create(runtime, new_keys, objects, config);
  EXPECT_EQ(send_signed(root_credentials), "SlowDown");
  EXPECT_TRUE(service->get_unready_reason());
}

TEST_F(AuthenticationTest, UnreadyGatewayRefusesAFollowerBeforeTheResponseHead) {
  FakeRequest request;
  request.headers.emplace_back("x-zonestore-follow", "true");
  EXPECT_EQ(send_signed(root_credentials, request), kAccepted);
  objects.unready_reason = "the gateway is isolated";
  EXPECT_EQ(send_signed(root_credentials, request), "SlowDown");
}

TEST(CredentialsTest, ValidatesScopesAndKeys) {
  const AccessKey key = generate_access_key();
  EXPECT_TRUE(validate_access_key(key));
  EXPECT_FALSE(validate_access_key({.access_key_id = "a/b", .secret_access_key = key.secret_access_key}));
  EXPECT_FALSE(validate_access_key({.access_key_id = "id", .secret_access_key = "short"}));
  EXPECT_FALSE(
      issue_credentials(key, {.bucket = "bucket", .prefix = "no-slash", .actions = 1, .expiration_unix_s = 1}));
  EXPECT_EQ(parse_actions("append, list").value(), kActionAppend | kActionList);
  EXPECT_FALSE(parse_actions("read,admin"));
}

}  // namespace
}  // namespace zonestore
