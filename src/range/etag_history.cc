#include "range/etag_history.h"

#include <xxhash.h>

namespace zonestore {
namespace {

constexpr int kFilterBitsPerMd5 = 4;

// The values of these two functions are stored.
uint32_t hash_md5(std::string_view md5) { return static_cast<uint32_t>(XXH3_64bits(md5.data(), md5.size())) | 1; }

uint64_t get_filter_bits(uint32_t hash) {
  uint64_t bits = 0;
  for (int index = 0; index < kFilterBitsPerMd5; ++index) bits |= uint64_t{1} << ((hash >> (1 + (6 * index))) % 64);
  return bits;
}

}  // namespace

void record_former_md5(std::string_view md5, bool names_etag, KeyMark& mark, LogRecord& record) {
  const auto time_s = static_cast<uint32_t>(mark.changed_ms / 1000);
  if (!names_etag && mark.md5_entry_s == 0) {
    mark.md5_filter |= get_filter_bits(hash_md5(md5));
    mark.md5_filter_s = time_s;
    return;
  }
  // Plain overwrites do not renew it, so their entries end kMarkLifetimeMs after the last conditional write.
  if (names_etag) mark.md5_entry_s = time_s;
  record.get_or_create_message().set_former_md5_hash(hash_md5(md5));
}

Result<bool> may_be_former_md5(ObjectIndex& index, std::string_view key, const KeyMark& mark, std::string_view md5) {
  const uint32_t hash = hash_md5(md5);
  if (const uint64_t bits = get_filter_bits(hash); (mark.md5_filter & bits) == bits) return true;
  return mark.replaced_s == 0 ? false : index.may_have_former_md5(key, hash);
}

}  // namespace zonestore
