#include "s3/sts/session_policy.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "s3/s3_error.h"

namespace zonestore {
namespace {

using testing::HasSubstr;

constexpr const char* kRead = "{'Effect':'Allow','Action':'s3:GetObject','Resource':'arn:aws:s3:::trips/a/*'}";

// Returns BUCKET/PREFIX:ACTIONS or the error's message. The text uses ' for ".
std::string describe_policy(std::string text) {
  std::ranges::replace(text, '\'', '"');
  const Result<CredentialScope> scope = parse_session_policy(text);
  if (scope) return fmt::format("{}/{}:{}", scope->bucket, scope->prefix, scope->actions);
  EXPECT_EQ(to_s3_error(scope.error()), S3Error::kMalformedPolicyDocument);
  return "error: " + scope.error().message;
}

std::string describe_statements(const std::string& statements) {
  return describe_policy("{'Version':'2012-10-17','Statement':[" + statements + "]}");
}

std::string make_statement(std::string_view actions, std::string_view resources, std::string_view suffix = "") {
  return fmt::format("{{'Effect':'Allow','Action':[{}],'Resource':[{}]{}}}", actions, resources, suffix);
}

std::string make_listing(std::string_view patterns, std::string_view actions = "'s3:ListBucket'") {
  return make_statement(actions, "'arn:aws:s3:::trips'",
                        fmt::format(",'Condition':{{'StringLike':{{'s3:prefix':{}}}}}", patterns));
}

TEST(SessionPolicyTest, EachActionSelectsOneScopedAction) {
  for (const auto& [name, action] : {std::pair{"'zonestore:AppendObject'", kActionAppend},
                                     {"'S3:getobject'", kActionRead},
                                     {"'s3:PutObject'", kActionWrite},
                                     {"'s3:DeleteObject'", kActionDelete},
                                     {"'s3:PutObjectLegalHold'", kActionHold}}) {
    EXPECT_EQ(describe_statements(make_statement(name, "'arn:aws:s3:::trips/a/b/*'")),
              fmt::format("trips/a/b/:{}", action));
  }
}

TEST(SessionPolicyTest, OnlyABucketResourceAllowsListings) {
  EXPECT_EQ(describe_statements(make_listing("'a/b/*'")), fmt::format("trips/a/b/:{}", uint32_t{kActionList}));
  const std::string resource = "'arn:aws:s3:::trips/a/*'";
  const std::string both_actions = make_statement("'s3:GetObject','s3:ListBucket'", resource);
  for (const std::string& statement :
       {both_actions, make_statement("'s3:ListBucket'", "'arn:aws:s3:::trips/*'"),
        make_statement("'s3:ListBucket'", resource, ",'Condition':{'StringLike':{'s3:prefix':'a/*'}}")}) {
    EXPECT_THAT(describe_statements(statement), HasSubstr("s3:ListBucket needs the Resource")) << statement;
  }
  EXPECT_EQ(describe_statements(both_actions + "," + make_listing("'a/*'")), "trips/a/:3");
}

TEST(SessionPolicyTest, AcceptsUsualFormsOfOneScope) {
  EXPECT_EQ(describe_policy(fmt::format("\xef\xbb\xbf{{'Id':'x','Statement':\r\n{}}}", kRead)), "trips/a/:1");
  for (const char* patterns : {"'a/*'", "['a/','a/*']"})
    EXPECT_EQ(describe_statements(make_listing(patterns) + "," + kRead), "trips/a/:3");
  EXPECT_EQ(describe_statements(
                make_statement("'s3:GetObject','s3:ListBucket'", "'arn:aws:s3:::trips','arn:aws:s3:::trips/*'")),
            "trips/:3");
}

TEST(SessionPolicyTest, RefusesWhatAScopeCannotExpress) {
  const std::string resource = "'arn:aws:s3:::trips/a/*'";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{'Effect':'Deny','Action':'s3:GetObject','Resource':" + resource + "}", "must be Allow"},
      {"{'Effect':'Allow','NotAction':'s3:GetObject','Resource':" + resource + "}", "'NotAction' is not supported"},
      {make_statement("'s3:GetObject'", resource, ",'Effect':'Allow'"), "repeats 'Effect'"},
      {make_statement("'s3:GetObject'", resource, ",'Condition':{'IpAddress':{}}"), "'IpAddress' is not supported"},
      {make_statement("'s3:*'", resource), "is not one of"},
      {make_statement("", resource), "Action is missing or empty"},
      {make_statement("1", resource), "must be a string"},
      {make_statement("'s3:GetObject'", "'*'"), "must be arn:aws:s3:::BUCKET/PREFIX*"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::*/a/*'"), "must be arn:aws:s3:::BUCKET/PREFIX*"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::trips'"), "need a Resource"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::trips/'"), "key pattern"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::trips/a/'"), "key pattern"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::trips/a*'"), "key pattern"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::trips/*/a/*'"), "key pattern"},
      {make_statement("'s3:GetObject'", "'arn:aws:s3:::trips/${aws:username}/*'"), "key pattern"},
      {make_statement("'s3:PutObject'", "'arn:aws:s3:::trips/a/b/*'"), "one bucket and prefix"},
      {make_statement("'s3:PutObject'", "'arn:aws:s3:::other/a/*'"), "one bucket and prefix"},
      {make_statement("'s3:ListBucket'", "'arn:aws:s3:::trips'"), "one bucket and prefix"},
      {make_listing("'a/b/*'"), "one bucket and prefix"},
      {make_listing("['','a/*']"), "have one prefix"},
      {make_listing("'a/*'", "'s3:ListBucket','s3:PutObject'"), "can have a Condition"},
      {"[]", "must be a JSON object"}};
  for (const auto& [statement, message] : cases)
    EXPECT_THAT(describe_statements(statement + "," + kRead), HasSubstr(message)) << statement;
}

TEST(SessionPolicyTest, RefusesMalformedDocuments) {
  const std::string valid = fmt::format("{{'Statement':{}}}", kRead);
  for (const std::string& text : {std::string(), std::string(10'000, '[') + std::string(10'000, ']'), valid + "x",
                                  valid + std::string(1, '\0') + "x", std::string("{'Statement':[]}"),
                                  std::string("{'Statement':1e999}"), "{'Version':1," + valid.substr(1)}) {
    EXPECT_THAT(describe_policy(text), testing::StartsWith("error: "));
  }
}

}  // namespace
}  // namespace zonestore
