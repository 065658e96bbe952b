#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "format/record_limits.h"
#include "protocol/target.pb.h"

namespace zonestore {

inline constexpr size_t kMaxRecordSize = kRecordEnvelopeSize + kMaxRecordContentSize;
inline constexpr std::array<char, 3> kEnvelopeMagic{'\xd7', 'Z', 'R'};
// The replica id of the records in a superblock zone.
inline constexpr uint64_t kSuperblockReplicaId = 0;

pb::RecordHeader make_record_header(const RecordFields& fields, std::string_view metadata);
RecordFields get_record_fields(const pb::RecordHeader& header);

struct RecordEnvelope {
  static constexpr uint8_t kEndsAppend = 1;  // Padding follows the record, up to the next block.
  static constexpr uint8_t kFooterPart = 2;
  static constexpr uint8_t kOffsetPage = 4;      // Only together with kFooterPart.
  static constexpr uint8_t kHasOffsetPages = 8;  // Offset pages precede this part's footer.

  std::array<char, 3> magic = kEnvelopeMagic;
  uint8_t flags = 0;
  uint32_t metadata_crc32c = 0;
  uint64_t replica_id = 0;
  RecordFields fields;
  uint32_t write_index = 0;  // Counts the zone's records in submission order.
  // Every lower write_index was durable when this record was submitted. A scan that misses one has found damage.
  uint32_t durable_count = 0;
  uint64_t checksum = 0;  // XXH3 of the preceding bytes, seeded with the drive's envelope key.

  uint64_t compute_checksum(uint64_t envelope_key) const;
  bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
};
static_assert(sizeof(RecordEnvelope) == kRecordEnvelopeSize);

// What ties envelopes to one use of a zone. Clients cannot compute a checksum without the key, and stale bytes carry
// another replica id, so neither is mistaken for an envelope.
struct ZoneFormat {
  uint64_t envelope_key = 0;
  uint64_t replica_id = 0;
  uint32_t block_size = 0;
};

// Returns the envelope at the start of `bytes` if it is intact. It may belong to any replica of the drive.
std::optional<RecordEnvelope> decode_envelope(std::string_view bytes, uint64_t envelope_key);

struct RecordView {
  RecordEnvelope envelope;
  std::string_view metadata;
  std::string_view payload;

  bool has_intact_payload() const;
};

// Returns the record at the start of `bytes` if it belongs to the replica, is complete, and has an intact envelope and
// metadata. The payload is not verified.
std::optional<RecordView> decode_record(std::string_view bytes, const ZoneFormat& format);

}  // namespace zonestore
