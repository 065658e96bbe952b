#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "format/record_envelope.h"
#include "protocol/target_messages.h"

// A run is a sequence of records with no padding between them, padded to whole blocks. It is contiguous in its zone.
namespace zonestore {

// A record on its way to a drive. It owns no bytes, and its payload is not yet verified.
struct ZoneRecord {
  RecordFields fields;
  std::string_view metadata;
  boost::container::small_vector<std::string_view, 2> payload_parts;

  bool has_intact_payload() const;
};

// Appends the records of a message to `records`. They refer to `list` and to `payloads`, their concatenated payloads.
// Errors: kInvalidArgument.
Result<void> parse_records(const RecordList& list, const BufferChain& payloads, std::vector<ZoneRecord>& records);

// The fields that the envelopes of a run have besides those of their records.
struct RunFields {
  uint32_t first_write_index = 0;
  uint32_t durable_count = 0;
  uint8_t flags = 0;
};

uint64_t get_run_size(std::span<const ZoneRecord> records, uint32_t block_size);

// Stores get_run_size() bytes at `destination`, and verifies each payload in the pass that copies it.
// Requires: the lengths in each record's fields are those of its metadata and payload. Errors: kCorruption.
Result<void> encode_run(std::span<const ZoneRecord> records, const ZoneFormat& format, RunFields run,
                        char* destination);

// Returns a run of one record. Ignores the lengths and the CRC in `fields`.
Buffer encode_single_record(RecordFields fields, std::string_view metadata, std::string_view payload,
                            const ZoneFormat& format, RunFields run = {});

}  // namespace zonestore
