#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/crc.h"
#include "format/record_run.h"
#include "format/zone_header.h"
#include "format/zone_scanner.h"
#include "support/manual_runtime.h"
#include "support/random_bytes.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::Key;

// Builds the bytes of a zone. The parameter is the block size.
class ZoneFormatTest : public testing::TestWithParam<uint32_t> {
 public:
  ZoneFormatTest() {
    pb::ZoneHeader header;
    header.mutable_drive()->set_envelope_key(format.envelope_key);
    header.mutable_replica()->set_replica_id(format.replica_id);
    zone = encode_zone_header(header, format.block_size).value().view();
  }

  static RecordFields make_fields(uint32_t record_number, std::string_view payload) {
    return {.lsn = record_number + 100,
            .record_number = record_number,
            .metadata_length = 4,
            .payload_length = static_cast<uint32_t>(payload.size()),
            .payload_crc32c = compute_crc32c(payload)};
  }

  static std::string encode_record(const ZoneFormat& other_format, uint32_t record_number) {
    const RunFields run{.first_write_index = record_number};
    return std::string(encode_single_record(make_fields(record_number, ""), "meta", "", other_format, run).view());
  }

  // Appends one batch, whose envelopes state that all earlier batches are durable.
  void append_batch(const std::vector<std::string>& payloads) {
    const RunFields run{.first_write_index = summary.get_record_limit(), .durable_count = summary.get_record_limit()};
    std::vector<ZoneRecord> records;
    for (uint32_t offset = zone.size(); const std::string& payload : payloads) {
      const RecordFields fields = make_fields(summary.get_record_limit(), payload);
      records.push_back({fields, "meta", {payload}});
      summary.add_record({fields, offset, "meta"});
      offset += fields.get_record_size();
    }
    const size_t start = zone.size();
    zone.resize(start + get_run_size(records, format.block_size), 'x');
    EXPECT_EQ(zone.size() % format.block_size, 0);
    EXPECT_TRUE(encode_run(records, format, run, &zone[start]));
  }

  FooterInfo append_footer(const ZoneFormat& footer_format, uint64_t zone_capacity) {
    FooterEncoder encoder(summary, footer_format, summary.get_record_limit(), zone_capacity - zone.size());
    while (!encoder.is_complete()) {
      const BufferChain append = encoder.encode_next_append();
      EXPECT_LE(append.size(), kMaxRecordSize);
      zone += append.to_string();
    }
    return encoder.make_footer_info(zone.size());
  }
  FooterInfo append_footer() { return append_footer(format, UINT32_MAX); }

  Result<OffsetPage> load_page(const FooterInfo& footer, uint32_t page_index) {
    return runtime.run_task(
        read_offset_page(make_read_function(), format, footer.start_offset, footer.record_limit, page_index));
  }

  ZoneReadFunction make_read_function() {
    return [this](uint64_t offset, size_t length) { return read_bytes(offset, length); };
  }
  Task<Result<Buffer>> read_bytes(uint64_t offset, size_t length) {
    ++read_count;
    EXPECT_EQ((offset | length) % format.block_size, 0);
    EXPECT_LE(offset + length, zone.size());
    co_return Buffer::copy_from(std::string_view(zone).substr(offset, length));
  }

  ZoneScan run_scan() { return runtime.run_task(scan_zone(make_read_function(), format, zone.size())).value(); }

  Result<ZoneSummary> load_footer() {
    const auto footer = runtime.run_task(locate_footer(make_read_function(), format, zone.size())).value();
    if (!footer) return make_error(ErrorCode::kNotFound, "no footer");
    return runtime.run_task(read_footer(make_read_function(), format, *footer));
  }

  void flip_bit(size_t offset) { zone[offset] = static_cast<char>(zone[offset] ^ 1); }

  void expect_every_record(const ZoneSummary& actual) const {
    EXPECT_FALSE(actual.is_damaged || actual.has_torn_tail);
    EXPECT_TRUE(actual.records == summary.records);
  }

  const ZoneFormat format{.envelope_key = 0x5eed, .replica_id = 7, .block_size = GetParam()};
  ManualRuntime runtime;
  std::string zone;
  ZoneSummary summary;
  int read_count = 0;
};

INSTANTIATE_TEST_SUITE_P(BlockSizes, ZoneFormatTest, testing::Values(512, 4096));

TEST_P(ZoneFormatTest, DetectsAFlipInAnyHeaderByte) {
  const size_t header_size = get_zone_header_size(zone);
  ASSERT_GT(header_size, 20);
  for (size_t offset = 0; offset < header_size; ++offset) {
    EXPECT_FALSE(decode_zone_header(zone.substr(0, offset)));
    flip_bit(offset);
    EXPECT_TRUE(has_error(decode_zone_header(zone), ErrorCode::kCorruption)) << offset;
    flip_bit(offset);
  }
}

TEST_P(ZoneFormatTest, DistinguishesANewerVersionFromCorruption) {
  const std::string message = zone.substr(20, get_zone_header_size(zone) - 20);
  zone[8] = kZoneFormatVersion + 1;
  const uint32_t crc32c = compute_crc32c(zone.substr(0, 16) + message);
  std::memcpy(&zone[16], &crc32c, sizeof(crc32c));
  EXPECT_TRUE(has_error(decode_zone_header(zone), ErrorCode::kNotImplemented));
}

TEST(ZoneHeaderTest, MemberOfACodedSegmentHasVersion3) {
  pb::ZoneHeader header;
  header.mutable_replica()->set_kind(pb::SEGMENT_KIND_SURVIVOR);
  EXPECT_EQ(encode_zone_header(header, 512).value().view()[8], 2);
  header.mutable_replica()->mutable_coding()->set_data_count(9);
  const Buffer member = encode_zone_header(header, 512).value();
  EXPECT_EQ(member.view()[8], 3);
  EXPECT_EQ(decode_zone_header(member.view()).value().replica().coding().data_count(), 9);
}

TEST_P(ZoneFormatTest, FindsTheFooterAfterAPackedRunInAFullZone) {
  constexpr size_t kRecordCount = 60;
  const size_t header_size = zone.size();
  append_batch(std::vector(kRecordCount, std::string(65536, 'x')));
  EXPECT_LT(zone.size() - header_size, (kRecordCount * (kRecordEnvelopeSize + 4 + 65536)) + format.block_size);
  expect_every_record(run_scan().summary);
  append_footer();
  zone.resize(size_t{16} << 20);
  expect_every_record(load_footer().value());
}

TEST_P(ZoneFormatTest, ScansTheRecordsAfterATruncatedPackedRun) {
  const size_t header_size = zone.size();
  append_batch(std::vector(2, std::string(90'000, 'x')));
  zone.resize(header_size + kMaxRecordSize);
  append_batch({"next"});
  EXPECT_THAT(run_scan().summary.records, ElementsAre(Key(0), Key(2)));
}

TEST_P(ZoneFormatTest, ScansRecordsOfEverySizeAcrossReads) {
  for (size_t size = 0; size < kMaxRecordContentSize - 300; size += 2999)
    append_batch({"a", make_random_bytes(size), ""});
  append_batch({make_random_bytes(kMaxRecordContentSize - 4)});
  expect_every_record(run_scan().summary);
  expect_every_record(scan_zone_image(zone, format.block_size).value().summary);
}

TEST_P(ZoneFormatTest, ReportsAFlipInAnyByteOfADurableRecordAsDamage) {
  append_batch({"first", "second", "third"});
  append_batch({"fourth"});
  for (size_t offset = summary.records[1].offset; offset < summary.records[2].offset; ++offset) {
    flip_bit(offset);
    const ZoneSummary scanned = run_scan().summary;
    EXPECT_TRUE(scanned.is_damaged) << offset;
    EXPECT_THAT(scanned.records, ElementsAre(Key(0), Key(2), Key(3)));
    flip_bit(offset);
  }
}

TEST_P(ZoneFormatTest, ReportsAHoleThatNoRecordProvesDurableAsATornTail) {
  append_batch({"first"});
  append_batch({"second", "third"});
  flip_bit(summary.records[1].offset);
  const ZoneSummary scanned = run_scan().summary;
  EXPECT_FALSE(scanned.is_damaged);
  EXPECT_TRUE(scanned.has_torn_tail);
  EXPECT_THAT(scanned.records, ElementsAre(Key(0), Key(2)));
}

TEST_P(ZoneFormatTest, IgnoresAnEnvelopeInsideAPayload) {
  append_batch({encode_record({.envelope_key = 0, .replica_id = format.replica_id, .block_size = 512}, 9), "next"});
  flip_bit(summary.records[0].offset);
  EXPECT_THAT(run_scan().summary.records, ElementsAre(Key(1)));
}

TEST_P(ZoneFormatTest, IgnoresRecordsAndFootersOfAnEarlierUse) {
  append_batch({"current"});
  const ZoneFormat earlier_format{format.envelope_key, 6, format.block_size};
  zone += encode_record(earlier_format, 1);
  append_footer(earlier_format, UINT32_MAX);
  const ZoneScan scan = run_scan();
  EXPECT_THAT(scan.summary.records, ElementsAre(Key(0)));
  EXPECT_THAT(scan.other_replica_ids, ElementsAre(6));
  EXPECT_TRUE(has_error(load_footer(), ErrorCode::kNotFound));
}

TEST_P(ZoneFormatTest, LocatesTheFooterOfAFullZoneAtAnyFillInFewReads) {
  constexpr size_t kZoneCapacity = size_t{8} << 20;
  while (zone.size() + 200'000 < kZoneCapacity) {
    append_batch({std::string(120'000, 'x')});
    const size_t data_size = zone.size();
    append_footer();
    zone.resize(kZoneCapacity);
    read_count = 0;
    expect_every_record(load_footer().value());
    EXPECT_LE(read_count, 10);
    zone.resize(data_size);
  }
}

TEST_P(ZoneFormatTest, LocatesAFooterInFrontOfRecordsThatACrashDiscarded) {
  append_batch({"kept"});
  append_footer();
  while (zone.size() < 700'000) zone += encode_record(format, 1);
  zone.resize(size_t{2} << 20);
  expect_every_record(load_footer().value());
}

TEST_P(ZoneFormatTest, FitsAFooterOfSeveralPartsAtTheReplicaCapacity) {
  const uint64_t zone_capacity = uint64_t{8192} * format.block_size;
  const uint64_t record_count =
      get_replica_capacity(zone_capacity, format.block_size) / get_record_footprint(4, 1, format.block_size);
  for (uint64_t index = 0; index < record_count; ++index) append_batch({"x"});
  const FooterInfo footer = append_footer(format, zone_capacity);
  ASSERT_GT(footer.get_last_part_offset(), footer.start_offset);
  EXPECT_TRUE(footer.has_offset_pages);
  EXPECT_LE(zone.size(), zone_capacity);
  expect_every_record(load_footer().value());
}

TEST_P(ZoneFormatTest, OneOffsetPageLocatesARecordAndItsFooterEntry) {
  for (int index = 0; index < 17; ++index) append_batch(std::vector<std::string>(1000, "x"));
  for (const uint32_t record_number : {0U, kRecordsPerOffsetPage, 9999U}) summary.records.erase(record_number);
  const FooterInfo written = append_footer();
  const FooterInfo footer = runtime.run_task(probe_footer(make_read_function(), format, written.get_last_part_offset()))
                                .value()
                                .value_or(FooterInfo());
  ASSERT_TRUE(footer.has_offset_pages);
  EXPECT_EQ(footer.lsn_limit, 17'100);
  for (uint32_t first = 0; first < footer.record_limit; first += kRecordsPerOffsetPage) {
    read_count = 0;
    const OffsetPage page = load_page(footer, first / kRecordsPerOffsetPage).value();
    const ZoneSummary partial = runtime
                                    .run_task(read_footer(make_read_function(), format, footer, page.entry_position,
                                                          first + kRecordsPerOffsetPage))
                                    .value();
    EXPECT_LE(read_count, 3);
    for (uint32_t number = first; const RecordSpan span : page.spans) {
      const auto expected = summary.records.find(number++);
      ASSERT_EQ(span, expected == summary.records.end() ? RecordSpan() : make_record_span(expected->second));
      ASSERT_TRUE(expected == summary.records.end() || partial.records.at(expected->first) == expected->second);
    }
  }
}

TEST_P(ZoneFormatTest, DetectsAFlipInAnyByteOfAnOffsetPage) {
  append_batch(std::vector<std::string>(600, "x"));
  const size_t page_offset = zone.size();
  const FooterInfo footer = append_footer();
  expect_every_record(run_scan().summary);
  for (size_t offset = page_offset; offset < page_offset + kOffsetPageSize; ++offset) {
    flip_bit(offset);
    ASSERT_TRUE(has_error(load_page(footer, 0), ErrorCode::kCorruption)) << offset;
    flip_bit(offset);
  }
}

TEST_P(ZoneFormatTest, OmitsOffsetPagesThatDoNotFit) {
  append_batch(std::vector<std::string>(600, "x"));
  const size_t zone_capacity = zone.size() + (size_t{24} << 10);
  EXPECT_FALSE(append_footer(format, zone_capacity).has_offset_pages);
  EXPECT_LE(zone.size(), zone_capacity);
  expect_every_record(load_footer().value());
}

TEST_P(ZoneFormatTest, RecoversTheSummaryOfADamagedFooterByScanning) {
  append_batch({"first", "second"});
  const size_t footer_offset = zone.size();
  append_footer();
  flip_bit(footer_offset + kRecordEnvelopeSize);
  EXPECT_TRUE(has_error(load_footer(), ErrorCode::kCorruption));
  expect_every_record(run_scan().summary);
  flip_bit(summary.records[1].offset);
  EXPECT_TRUE(run_scan().summary.is_damaged);
}

}  // namespace
}  // namespace zonestore
