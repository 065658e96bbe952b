#include "segment/member_summaries.h"

#include <gmock/gmock.h>

#include <deque>

#include "format/record_envelope.h"
#include "protocol/target_methods.h"
#include "support/coded_rows.h"
#include "support/coded_segment.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

// A 3+2 segment of five rows. Record n has the LSN n + 1. A target answers with at most two headers.
class MemberSummariesTest : public testing::Test, protected SegmentServicesFixture {
 protected:
  static constexpr uint32_t kRowCount = 5;

  MemberSummariesTest() {
    std::array<MemberDigest, 5> digests;
    for (uint32_t row_index = 0; row_index < kRowCount; ++row_index) {
      Row row;
      for (uint32_t index = 0; index < 3; ++index)
        row.emplace_back(make_data_record(row_index, 20 + index, 100, (index * kRowCount) + row_index));
      EXPECT_TRUE(RowCodec(segment.segment_id(), segment.coding()).complete_row(row_index, row, 0b11000));
      for (uint32_t index = 0; index < row.size(); ++index) {
        const auto& [fields, metadata, payload] = *row[index];
        summaries.at(index)[row_index] = make_record_header(fields, metadata.view());
        digests.at(index).add_record(
            compute_record_checksum(1, index, row_index, hash_record_content(fields, metadata.view())));
      }
    }
    for (uint32_t index = 0; index < digests.size(); ++index) {
      segment.add_member_digests(digests.at(index).value);
      dispatchers.emplace_back(network.get_transport(view.add_target(index, 9).address))
          .register_handler(kReadSummary,
                            [this, index](pb::ReadSummaryRequest request) -> Task<Result<pb::ReadSummaryResponse>> {
                              co_return make_page(index, request.first_record_number());
                            });
    }
  }

  pb::ReadSummaryResponse make_page(uint32_t member_index, uint32_t first_row_index) const {
    pb::ReadSummaryResponse page;
    page.set_restarted(member_index == restarted_index);
    for (const auto& [row_index, header] : summaries.at(member_index)) {
      if (row_index < first_row_index || page.has_next_record_number()) continue;
      if (page.records_size() == 2) {
        page.set_next_record_number(row_index);
      } else {
        *page.add_records() = header;
      }
    }
    return page;
  }

  Result<std::set<uint32_t>> list_record_numbers() {
    std::set<uint32_t> record_numbers;
    for (MemberSummaryReader summary(monitor, segment); summary.has_next_page();) {
      ZS_ASSIGN(const pb::ReadSummaryResponse page, runtime.run_task(summary.read_next_page(3)));
      for (const pb::RecordHeader& header : page.records()) {
        EXPECT_EQ(header.lsn(), header.record_number() + 1);
        EXPECT_TRUE(record_numbers.insert(header.record_number()).second);
      }
    }
    return record_numbers;
  }

  Result<void> check_members() { return runtime.run_task(check_new_members(monitor, segment)); }

  pb::Segment segment = make_coded_segment(3, 2, kRowCount);
  std::array<std::map<uint32_t, pb::RecordHeader>, 5> summaries;  // By member index and row.
  std::optional<uint32_t> restarted_index;
  std::deque<RpcDispatcher> dispatchers;
};

TEST_F(MemberSummariesTest, ListsEveryRecordUnderItsNumberInTheSegment) {
  EXPECT_EQ(list_record_numbers().value().size(), 15);
  network.set_fault("target-2", MemoryNetwork::Fault::kRefuse);
  summaries[0].erase(1);
  summaries[2].erase(4);
  summaries[3].erase(0);
  EXPECT_EQ(list_record_numbers().value().size(), 15);
}

TEST_F(MemberSummariesTest, ListsTheRemainingRecordsOfAnUndecodableRow) {
  for (const int index : {0, 3, 4}) summaries.at(index).erase(2);
  const std::set<uint32_t> record_numbers = list_record_numbers().value();
  EXPECT_EQ(record_numbers.size(), 14);
  EXPECT_FALSE(record_numbers.contains(2));
}

TEST_F(MemberSummariesTest, RejectsAMemberWithAnotherRecordThanItsDigestCovers) {
  summaries[1][0].set_content_tag(1);
  EXPECT_TRUE(has_error(list_record_numbers(), ErrorCode::kCorruption));
}

TEST_F(MemberSummariesTest, NewSegmentNeedsEveryMemberCompleteAndOnItsFirstBoot) {
  EXPECT_TRUE(check_members());
  for (uint32_t index = 0; index < summaries.size(); ++index) {
    restarted_index = index;
    EXPECT_FALSE(check_members()) << index;
    restarted_index.reset();
    auto last_row = summaries.at(index).extract(kRowCount - 1);
    EXPECT_FALSE(check_members()) << index;
    summaries.at(index).insert(std::move(last_row));
  }
}

TEST_F(MemberSummariesTest, NewSegmentNeedsParityThatDecodes) {
  summaries[4][kRowCount - 1].mutable_metadata()->at(0) ^= 1;
  EXPECT_TRUE(has_error(check_members(), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace zonestore
