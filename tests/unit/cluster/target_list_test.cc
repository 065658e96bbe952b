#include "cluster/target_list.h"

#include <gmock/gmock.h>

namespace zonestore {
namespace {

using testing::IsEmpty;

TargetNames make_names(const std::vector<std::string>& values) {
  TargetNames names;
  for (const std::string& name : values) add_target_name(names, name);
  return names;
}

TEST(OmittedTargetsTest, RemovalDoesNotCoverALaterRegistration) {
  const pb::TargetList first = make_next_target_list({}, make_names({"a", "b"}));
  const pb::TargetList snapshot = make_next_target_list(first, make_names({"a"}));
  const pb::TargetList stored = make_next_target_list(snapshot, make_names({"a", "b"}));
  const pb::TargetList restored = make_next_target_list(snapshot, make_names({"a", "spare"}));
  EXPECT_THAT(find_omitted_targets(first, restored), IsEmpty());
  EXPECT_EQ(find_omitted_targets(stored, restored), make_names({"b"}));
  EXPECT_THAT(find_omitted_targets(stored, make_next_target_list(stored, make_names({"a"}))), IsEmpty());
}

TEST(OmittedTargetsTest, ListFromBeforeTheOldestRemovalIsSuperseded) {
  std::vector<pb::TargetList> lists(1);
  for (int index = 0; index < 1000; ++index)
    lists.push_back(make_next_target_list(lists.back(), make_names({"target-" + std::to_string(index)})));
  for (const pb::TargetList& list : lists) ASSERT_THAT(find_omitted_targets(list, lists.back()), IsEmpty());
  EXPECT_LT(lists.back().ByteSizeLong(), 4 << 10);
}

}  // namespace
}  // namespace zonestore
