#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "format/record_limits.h"
#include "protocol/target.pb.h"

namespace zonestore {

inline constexpr size_t kMaxRecordSize = kRecordEnvelopeSize + kMaxRecordContentSize;
inline constexpr std::array<char, 3> kEnvelopeMagic{'\xd7', 'Z', 'R'};
// The replica id of the records in a superblock zone.
inline constexpr uint64_t kSuperblockReplicaId = 0;

// The fixed-size fields of pb::RecordHeader, as stored in envelopes and footers.
struct RecordFields {
  uint64_t lsn = 0;
  uint64_t content_tag = 0;
  uint32_t record_number = 0;
  uint32_t metadata_length = 0;
  uint32_t payload_length = 0;
  uint32_t payload_crc32c = 0;

  // The size of the envelope, the metadata and the payload.
  uint64_t get_record_size() const { return kRecordEnvelopeSize + metadata_length + payload_length; }
  bool operator==(const RecordFields&) const = default;
};

RecordFields make_record_fields(const pb::RecordHeader& header);
pb::RecordHeader make_record_header(const RecordFields& fields, std::string_view metadata);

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

enum class RecordLayout : uint8_t {
  kPadded,  // No record spans two appends, so they may be written concurrently.
  kPacked,  // Only the last append has padding, so they must be contiguous in the zone.
};

// Puts records, in order, into zone appends of at most `max_append_bytes`. Payloads are not copied.
class AppendBuilder {
 public:
  struct Position {
    uint32_t append_index = 0;
    uint32_t offset = 0;  // From the start of that append.
  };

  AppendBuilder(const ZoneFormat& format, uint32_t durable_count, RecordLayout layout = RecordLayout::kPadded,
                size_t max_append_bytes = kMaxRecordSize)
      : format_(format),
        durable_count_(durable_count),
        layout_(layout),
        max_append_bytes_(max_append_bytes - (max_append_bytes % format.block_size)) {}

  // Requires: `fields` describes `metadata` and `payload`, and the record size is at most kMaxRecordSize.
  Position add_record(const RecordFields& fields, std::string_view metadata, BufferChain payload, uint32_t write_index,
                      uint8_t flags = 0);
  std::vector<BufferChain> take_appends();

 private:
  void complete_last_record(bool ends_append);

  ZoneFormat format_;
  uint32_t durable_count_;
  RecordLayout layout_;
  size_t max_append_bytes_;
  std::vector<BufferChain> appends_;
  // The last envelope is stored once it is known whether its record ends an append.
  RecordEnvelope last_envelope_;
  char* last_envelope_bytes_ = nullptr;
};

}  // namespace zonestore
