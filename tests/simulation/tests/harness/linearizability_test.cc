#include "simulation/checks/linearizability.h"

#include <gtest/gtest.h>

namespace zonestore::simulation {
namespace {

class LinearizabilityTest : public testing::Test {
 protected:
  Operation& begin_put(std::string_view body, Tags tags = {}) {
    return history.begin_operation(
        "key", {.kind = RequestKind::kPut, .writer_id = ++writer_id, .body = Buffer::copy_from(body), .tags = tags});
  }
  Operation& begin_append(uint64_t offset, std::string_view body) {
    return history.begin_operation(
        "key", {.kind = RequestKind::kAppend, .body = Buffer::copy_from(body), .append_offset = offset});
  }
  Operation& begin_delete() { return history.begin_operation("key", {.kind = RequestKind::kDelete}); }
  void acknowledge_operation(Operation& operation) { history.complete_operation(operation, Outcome::kSucceeded); }

  void record_get(std::string_view content) {
    history.record_read("key", history.take_timestamp(), Outcome::kSucceeded,
                        {.size = content.size(), .bytes = Buffer::copy_from(content)});
  }
  void record_not_found() { history.record_read("key", history.take_timestamp(), Outcome::kNotFound); }

  bool is_linearizable(std::optional<Duration> min_expiry_age = {}) const {
    return !find_linearizability_violation(history.get_keys().at("key"), min_expiry_age);
  }

  Simulator simulator{1};
  History history{simulator};
  uint64_t writer_id = 0;
};

TEST_F(LinearizabilityTest, RejectsStaleRead) {
  acknowledge_operation(begin_put("old"));
  acknowledge_operation(begin_put("new"));
  record_get("new");
  EXPECT_TRUE(is_linearizable());
  record_get("old");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, AcceptsOneOrderOfConcurrentWritesButNotBoth) {
  Operation& first = begin_put("one");
  acknowledge_operation(begin_put("two"));
  acknowledge_operation(first);
  record_get("two");
  EXPECT_TRUE(is_linearizable());
  record_get("one");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsOneWrongByte) {
  acknowledge_operation(begin_append(0, "abc"));
  acknowledge_operation(begin_append(3, "def"));
  record_get("abcdeF");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsObjectThatReturnsAfterDelete) {
  acknowledge_operation(begin_put("old"));
  acknowledge_operation(begin_delete());
  record_get("old");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsDuplicatedRetry) {
  acknowledge_operation(begin_append(0, "abc"));
  acknowledge_operation(begin_append(0, "abc"));
  record_get("abc");
  EXPECT_TRUE(is_linearizable());
  record_get("abcabc");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsTwoAppendsAtOneOffset) {
  acknowledge_operation(begin_append(0, "abc"));
  acknowledge_operation(begin_append(0, "xyz"));
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, UnknownOutcomeTakesEffectLateButOnlyOnce) {
  history.complete_operation(begin_put("late"), Outcome::kUnknown);
  record_not_found();
  record_get("late");
  acknowledge_operation(begin_delete());
  EXPECT_TRUE(is_linearizable());
  record_get("late");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsEffectOfRefusedWrite) {
  history.complete_operation(begin_put("refused"), Outcome::kNoEffect);
  record_get("refused");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsIgnoredPrecondition) {
  acknowledge_operation(begin_put("first"));
  Operation& conditional = begin_put("second");
  conditional.request.if_absent = true;
  history.complete_operation(conditional, Outcome::kPreconditionFailed);
  EXPECT_TRUE(is_linearizable());
  acknowledge_operation(conditional);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsEarlyExpiry) {
  acknowledge_operation(begin_put("trip", {.id = 1, .matches_expiry_rule = true}));
  simulator.run_for(5s);
  record_not_found();
  EXPECT_TRUE(is_linearizable(5s));
  EXPECT_FALSE(is_linearizable(6s));
}

TEST_F(LinearizabilityTest, RejectsExpiryOfHeldObject) {
  acknowledge_operation(begin_put("trip", {.id = 1, .matches_expiry_rule = true, .has_hold = true}));
  record_not_found();
  EXPECT_FALSE(is_linearizable(0s));
}

TEST_F(LinearizabilityTest, RejectsDeletionUntilHoldIsLifted) {
  acknowledge_operation(begin_put("trip", {.id = 1, .has_hold = true}));
  acknowledge_operation(history.begin_operation("key", {.kind = RequestKind::kLiftHold}));
  acknowledge_operation(begin_put("trip", {.id = 2, .has_hold = true}));
  acknowledge_operation(history.begin_operation("key", {.kind = RequestKind::kSetTags}));
  EXPECT_TRUE(is_linearizable());
  acknowledge_operation(begin_delete());
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, HandlesManyUnknownOutcomes) {
  for (int index = 0; index < 40; ++index) {
    begin_put(std::to_string(index));
    begin_delete();
  }
  for (int index = 0; index < 40; ++index) {
    record_get(std::to_string(index));
    record_not_found();
  }
  acknowledge_operation(begin_put("last"));
  EXPECT_TRUE(is_linearizable());
  record_not_found();
  EXPECT_FALSE(is_linearizable());
}

}  // namespace
}  // namespace zonestore::simulation
