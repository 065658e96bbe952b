#include "simulation/checks/row_checker.h"

#include <gmock/gmock.h>

#include "support/coded_rows.h"
#include "support/coded_segment.h"

namespace zonestore::simulation {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Row 0 of a 3+2 segment, as RowCodec writes it.
class RowCheckerTest : public testing::Test {
 protected:
  RowCheckerTest() {
    header.set_segment_id(1);
    *header.mutable_coding() = make_coding(3, 2, 1);
    for (const size_t size : {300, 100, 200}) row.emplace_back(make_data_record(0, size / 10, size, size));
    EXPECT_TRUE(RowCodec(1, header.coding()).complete_row(0, row, 0b11000));
  }

  std::optional<std::string> add_record(uint32_t member_index, const std::optional<MemberRecord>& record) {
    header.set_member_index(member_index);
    return checker.add_record(header, {{.fields = record->fields}, record->metadata.view(), record->payload.view()});
  }
  void add_members(std::initializer_list<uint32_t> member_indexes) {
    for (const uint32_t index : member_indexes) EXPECT_EQ(add_record(index, row[index]), std::nullopt) << index;
  }

  pb::ReplicaHeader header;
  Row row;
  RowChecker checker;
};

TEST_F(RowCheckerTest, VerifiesParityOnceItsDataIsKnown) {
  add_members({3, 0, 1});
  EXPECT_FALSE(checker.is_verified({1, 0}, 3));
  add_members({2, 4, 4, 0});
  EXPECT_TRUE(checker.is_verified({1, 0}, 3) && checker.is_verified({1, 0}, 4));
  EXPECT_EQ(checker.list_rows({row[1]->fields.payload_crc32c, 100}).size(), 1);
}

TEST_F(RowCheckerTest, ReportsParityOfAnotherMember) {
  add_members({0, 1, 2});
  EXPECT_THAT(add_record(3, row[4]), Optional(HasSubstr("does not decode")));
  EXPECT_FALSE(checker.is_verified({1, 0}, 3));
}

// Member 4 is decoded in the position of member 1, whose record is the shortest.
TEST_F(RowCheckerTest, ReportsAWrongLastByteInEitherCell) {
  for (Buffer MemberRecord::* part : {&MemberRecord::metadata, &MemberRecord::payload}) {
    checker = {};
    add_members({0, 1, 2});
    MemberRecord parity = *row[4];
    std::string bytes((parity.*part).view());
    bytes.back() ^= 1;
    parity.*part = Buffer::copy_from(bytes);
    EXPECT_THAT(add_record(4, parity), Optional(HasSubstr("does not decode")));
  }
}

TEST_F(RowCheckerTest, ReportsAMemberThatChanges) {
  add_members({0});
  EXPECT_THAT(add_record(0, row[1]), Optional(HasSubstr("differs between two replicas")));
}

// The chunk is in member 0, and so in domain 0.
TEST(FatalDomainCountTest, CountsDistinctMembersInDistinctDomains) {
  const auto count = [](std::set<size_t> domains, std::set<std::pair<uint32_t, size_t>> members_and_domains) {
    return count_fatal_domains(std::move(domains), std::array{RowHolders{3, std::move(members_and_domains)}});
  };
  EXPECT_EQ(count({0}, {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 4}}), 3);
  EXPECT_EQ(count({0}, {{0, 0}, {1, 1}, {2, 2}, {3, 3}}), 2);
  EXPECT_EQ(count({0}, {{0, 0}, {1, 1}}), 1);
  EXPECT_EQ(count({}, {{1, 1}, {2, 2}, {3, 3}, {4, 4}}), 2);
  EXPECT_EQ(count({}, {{1, 1}, {2, 2}}), 0);
  EXPECT_EQ(count({0}, {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 3}}), 2);
  EXPECT_EQ(count({0}, {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {3, 4}}), 2);
  // A replica adds nothing in a domain whose loss the row must already survive.
  EXPECT_EQ(count({0, 1}, {{0, 0}, {1, 1}, {2, 2}, {3, 3}}), 2);
  EXPECT_EQ(count({0, 9}, {{0, 0}, {1, 1}, {2, 2}, {3, 3}}), 3);
}

}  // namespace
}  // namespace zonestore::simulation
