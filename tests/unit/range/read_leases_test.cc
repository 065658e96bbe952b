#include "range/read_leases.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

constexpr SegmentId kSegmentId = 7;
constexpr TimePoint kStartTime;

void record_first_page(ReadLeases& leases, uint64_t version, uint32_t size) {
  pb::ReadOperation read;
  read.set_end_offset(size);
  pb::RangeResponse response;
  response.mutable_object()->set_version(version);
  response.mutable_object()->set_size(size);
  response.mutable_chunks()->add_lengths(size);
  response.mutable_chunks()->add_segments()->set_segment_id(kSegmentId);
  leases.record_read(read, response, kStartTime);
}

TEST(ReadLeasesTest, SingleBatchTakesNoLease) {
  ReadLeases leases;
  record_first_page(leases, 1, kSingleBatchBytes);
  EXPECT_FALSE(leases.is_leased(kSegmentId, kStartTime));
}

TEST(ReadLeasesTest, SegmentIsLeasedUntilItsLastLeaseExpires) {
  ReadLeases leases;
  record_first_page(leases, 1, kSingleBatchBytes + 1);
  record_first_page(leases, 2, kSingleBatchBytes + 1);
  pb::ReadOperation renewal;
  renewal.set_version(1);
  leases.record_read(renewal, {}, kStartTime + 1s);
  EXPECT_TRUE(leases.is_leased(kSegmentId, kStartTime + kReadLeaseDuration));
  EXPECT_FALSE(leases.is_leased(kSegmentId, kStartTime + kReadLeaseDuration + 1s));
}

TEST(ReadLeasesTest, VersionHasEndedOnceItsRenewalFails) {
  ReadLeases leases;
  record_first_page(leases, 1, kSingleBatchBytes + 1);
  pb::ReadOperation renewal;
  renewal.set_version(1);
  pb::RangeResponse response;
  response.mutable_object()->set_version(1);
  leases.record_read(renewal, response, kStartTime);
  EXPECT_FALSE(leases.has_reader_of_ended_version(kSegmentId, kStartTime));
  leases.record_read(renewal, {}, kStartTime);
  EXPECT_TRUE(leases.has_reader_of_ended_version(kSegmentId, kStartTime));
  EXPECT_FALSE(leases.has_reader_of_ended_version(kSegmentId, kStartTime + kReadLeaseDuration));
}

TEST(ReadLeasesTest, OnlyARenewedLeaseHasAReaderOfItsEndedVersion) {
  ReadLeases leases;
  record_first_page(leases, 1, kSingleBatchBytes + 1);
  leases.end_version(1);
  EXPECT_FALSE(leases.has_reader_of_ended_version(kSegmentId, kStartTime));

  pb::ReadOperation renewal;
  renewal.set_version(2);
  renewal.add_leased_segment_ids(kSegmentId);
  pb::RangeResponse response;
  response.mutable_object()->set_version(2);
  leases.record_read(renewal, response, kStartTime);
  leases.end_version(2);
  EXPECT_TRUE(leases.has_reader_of_ended_version(kSegmentId, kStartTime));
}

TEST(ReadLeasesTest, NewOwnerLearnsLeasesDuringItsGracePeriod) {
  ReadLeases leases;
  leases.start_grace_period(kStartTime);
  EXPECT_TRUE(leases.is_leased(kSegmentId, kStartTime));
  pb::ReadOperation renewal;
  renewal.set_version(1);
  renewal.add_leased_segment_ids(kSegmentId);
  leases.record_read(renewal, {}, kStartTime + 1s);
  EXPECT_TRUE(leases.is_leased(kSegmentId, kStartTime + kReadLeaseDuration));
  EXPECT_FALSE(leases.is_leased(kSegmentId + 1, kStartTime + kReadLeaseDuration));
}

}  // namespace
}  // namespace zonestore
