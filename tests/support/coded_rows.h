#pragma once

#include "base/crc.h"
#include "format/row_codec.h"
#include "support/random_bytes.h"

namespace zonestore {

// The content of a data record follows from `seed`.
inline MemberRecord make_data_record(uint32_t row_index, size_t metadata_size, size_t payload_size, uint64_t seed) {
  MemberRecord record{.metadata = Buffer::copy_from(make_random_bytes(metadata_size, 2 * seed)),
                      .payload = Buffer::copy_from(make_random_bytes(payload_size, (2 * seed) + 1))};
  record.fields = {.lsn = seed + 1,
                   .content_tag = ~seed,
                   .record_number = row_index,
                   .metadata_length = static_cast<uint32_t>(metadata_size),
                   .payload_length = static_cast<uint32_t>(payload_size),
                   .payload_crc32c = compute_crc32c(record.payload.view())};
  return record;
}

inline bool operator==(const MemberRecord& left, const MemberRecord& right) {
  return left.fields == right.fields && left.metadata.view() == right.metadata.view() &&
         left.payload.view() == right.payload.view();
}

}  // namespace zonestore
