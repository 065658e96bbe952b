#include "lifecycle/lifecycle_rules.h"

#include <gmock/gmock.h>

#include "protocol/object_attributes.h"
#include "runtime/thread_cpu_time.h"

namespace zonestore {
namespace {

pb::NameValue make_tag(std::string_view name, std::string_view value) {
  pb::NameValue tag;
  tag.set_name(std::string(name));
  tag.set_value(std::string(value));
  return tag;
}

class LifecycleRulesTest : public testing::Test {
 protected:
  LifecycleRulesTest() { object.set_modified_ms(1000); }

  pb::LifecycleRule& add_rule(const std::string& prefix) {
    pb::LifecycleRule& added = *settings.add_lifecycle_rules();
    added.set_is_enabled(true);
    added.set_prefix(prefix);
    added.set_expiration_days(2);
    return added;
  }

  void set_object_tag(std::string_view name, std::string_view value) {
    pb::ObjectAttributes attributes;
    *attributes.add_tags() = make_tag(name, value);
    object.set_attributes(attributes.SerializeAsString());
  }

  bool is_expired(int64_t now_ms = 9000, std::string_view key = "trips/a") const {
    return is_object_expired(settings, key, object, {.now_ms = now_ms, .day_length = 1s});
  }

  pb::BucketSettings settings;
  pb::LifecycleRule& rule = add_rule("trips/");
  pb::ObjectInfo object;
};

TEST_F(LifecycleRulesTest, ExpiresByAgeAndPrefixWhileEnabled) {
  EXPECT_FALSE(is_expired(2999));
  EXPECT_TRUE(is_expired(3000));
  EXPECT_FALSE(is_expired(3000, "logs/a"));
  rule.set_is_enabled(false);
  EXPECT_FALSE(is_expired(3000));
}

TEST_F(LifecycleRulesTest, ExpiresByDate) {
  rule.clear_expiration_days();
  EXPECT_FALSE(is_expired());
  rule.set_expiration_date_ms(1500);
  EXPECT_FALSE(is_expired(1499));
  EXPECT_TRUE(is_expired(1500));
}

TEST_F(LifecycleRulesTest, HoldTagBlocksExpiry) {
  set_object_tag(kHoldTagName, "");
  EXPECT_FALSE(is_expired());
}

TEST_F(LifecycleRulesTest, BucketDefinitionNeverExpires) {
  rule.clear_prefix();
  EXPECT_FALSE(is_expired(9000, ""));
}

TEST_F(LifecycleRulesTest, RequiresMatchingTagAndSize) {
  *rule.add_tags() = make_tag("class", "raw");
  set_object_tag("class", "incident");
  EXPECT_FALSE(is_expired());
  set_object_tag("class", "raw");
  EXPECT_TRUE(is_expired());
  object.set_size(10);
  rule.set_size_greater_than(10);
  EXPECT_FALSE(is_expired());
}

TEST_F(LifecycleRulesTest, MetadataDoesNotMultiplyTheCostOfRules) {
  constexpr int kRuleCount = 300;
  pb::ObjectAttributes attributes;
  for (int index = 0; index < 400; ++index) *attributes.add_headers() = make_tag(std::to_string(index), "value");
  object.set_attributes(attributes.SerializeAsString());
  *rule.add_tags() = make_tag("class", "absent");
  const auto measure_cpu_time = [&] {
    const Duration start_time = read_thread_cpu_time();
    for (int count = 0; count < 200; ++count) EXPECT_FALSE(is_expired());
    return read_thread_cpu_time() - start_time;
  };
  const Duration one_rule_time = measure_cpu_time();
  while (settings.lifecycle_rules_size() < kRuleCount) *settings.add_lifecycle_rules() = rule;
  EXPECT_LT(measure_cpu_time() / one_rule_time, kRuleCount / 10);
}

TEST_F(LifecycleRulesTest, AbortsUploadsOnlyWithAbortAction) {
  EXPECT_FALSE(is_multipart_upload_expired(settings, "trips/a", {}, {9000, 1s}));
  rule.set_abort_upload_days(9);
  EXPECT_FALSE(is_multipart_upload_expired(settings, "trips/a", {}, {8999, 1s}));
  EXPECT_TRUE(is_multipart_upload_expired(settings, "trips/a", {}, {9000, 1s}));
}

TEST_F(LifecycleRulesTest, ListsOnlyOutermostEnabledPrefixes) {
  add_rule("trips/old/");
  add_rule("logs/");
  add_rule("").set_is_enabled(false);
  EXPECT_THAT(list_expiration_prefixes(settings), testing::ElementsAre("logs/", "trips/"));
}

}  // namespace
}  // namespace zonestore
