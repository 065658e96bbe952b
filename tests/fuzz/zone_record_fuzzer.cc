// The input is the content of a zone. The checksum of everything that starts like an envelope is made valid, so the
// decoders see arbitrary field values.
#include <xxhash.h>

#include <cstring>

#include "base/crc.h"
#include "format/zone_header.h"
#include "format/zone_scanner.h"
#include "fuzz/fuzz_target.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

constexpr ZoneFormat kFormat{.envelope_key = 1, .replica_id = 1, .block_size = 512};

void repair_checksums(std::string& zone) {
  const std::string_view magic(kEnvelopeMagic.data(), kEnvelopeMagic.size());
  for (size_t offset = zone.find(magic); offset <= zone.size() - kRecordEnvelopeSize;
       offset = zone.find(magic, offset + kRecordEnvelopeSize)) {
    RecordEnvelope envelope;
    std::memcpy(&envelope, &zone[offset], sizeof(envelope));
    const std::string_view content = std::string_view(zone).substr(offset + sizeof(envelope));
    const std::string_view metadata = content.substr(0, envelope.fields.metadata_length);
    envelope.metadata_crc32c = compute_crc32c(metadata);
    envelope.fields.payload_crc32c = compute_crc32c(content.substr(metadata.size(), envelope.fields.payload_length));
    envelope.checksum = XXH3_64bits_withSeed(&envelope, offsetof(RecordEnvelope, checksum), kFormat.envelope_key);
    std::memcpy(&zone[offset], &envelope, sizeof(envelope));
  }
}

}  // namespace

void fuzz_input(std::string_view input) {
  std::ignore = decode_zone_header(input);
  std::string zone(input);
  zone.resize(((zone.size() / kFormat.block_size) + 1) * kFormat.block_size);
  repair_checksums(zone);
  const ZoneReadFunction read = [&](uint64_t offset, size_t length) -> Task<Result<Buffer>> {
    if (offset > zone.size() || length > zone.size() - offset)
      co_return make_error(ErrorCode::kIoError, "out of range");
    co_return Buffer::copy_from(std::string_view(zone).substr(offset, length));
  };
  static ManualRuntime runtime;
  const Result<ZoneScan> scan = runtime.run_task(scan_zone(read, kFormat, zone.size()));
  ZS_CHECK(scan.has_value());
  for (const auto& [record_number, entry] : scan->summary.records) {
    ZS_CHECK(entry.offset + entry.fields.get_record_size() <= zone.size());
  }
  std::ignore = runtime.run_task(locate_footer(read, kFormat, zone.size()));
  if (const std::optional<FooterInfo>& footer = scan->footer) {
    std::ignore = runtime.run_task(read_footer(read, kFormat, *footer));
    if (footer->record_limit == 0) return;
    if (const auto page =
            runtime.run_task(read_offset_page(read, kFormat, footer->start_offset, footer->record_limit, 0)))
      std::ignore = runtime.run_task(read_footer(read, kFormat, *footer, page->entry_position));
  }
}

}  // namespace zonestore
