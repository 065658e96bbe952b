#include "protocol/origins.h"

#include <algorithm>
#include <bit>

namespace zonestore {
namespace {

constexpr uint32_t kWordBitCount = 64;
// These bound the time of a lookup, and the bytes that one record adds.
constexpr int kMaxWordCount = 64;
constexpr int kMaxAddedWordCount = 4;

uint32_t get_last_source_record_number(const pb::Origin& origin) {
  return origin.first_source_record_number() + (kWordBitCount * (origin.source_bitmap_size() - 1)) +
         std::bit_width(*origin.source_bitmap().rbegin()) - 1;
}

bool can_extend(const pb::Origin& origin, RecordCopy copy) {
  const uint32_t word_limit = std::min(kMaxWordCount, origin.source_bitmap_size() + kMaxAddedWordCount);
  return origin.source().replica_id() == copy.replica->replica_id() &&
         copy.record_number > get_last_source_record_number(origin) &&
         copy.record_number - origin.first_source_record_number() < word_limit * kWordBitCount;
}

}  // namespace

const pb::Origin* find_origin(const Origins& origins, uint32_t record_number) {
  const auto found = std::ranges::find_if(origins, [&](const pb::Origin& origin) {
    return record_number >= origin.first_record_number() &&
           record_number - origin.first_record_number() < origin.record_count();
  });
  return found == origins.end() ? nullptr : &*found;
}

RecordCopy locate_copy(const Origins& origins, const pb::Replica& replica, uint32_t record_number) {
  if (const pb::Origin* origin = is_deferred(replica) ? find_origin(origins, record_number) : nullptr) {
    uint32_t rank = record_number - origin->first_record_number();
    uint32_t word_start = origin->first_source_record_number();
    for (uint64_t word : origin->source_bitmap()) {
      if (const uint32_t bit_count = std::popcount(word); rank >= bit_count) {
        rank -= bit_count;
        word_start += kWordBitCount;
        continue;
      }
      for (; rank > 0; --rank) word &= word - 1;
      return {&origin->source(), word_start + std::countr_zero(word)};
    }
  }
  return {&replica, record_number};
}

void append_origin(pb::Segment& destination, const pb::Segment& victim, const pb::Replica& replica,
                   uint32_t record_number) {
  const RecordCopy copy = locate_copy(victim.origins(), replica, record_number);
  pb::Origin* origin = destination.origins().empty() ? nullptr : &*destination.mutable_origins()->rbegin();
  if (origin == nullptr || !can_extend(*origin, copy)) {
    const uint32_t next_record_number = origin == nullptr ? 0 : origin->first_record_number() + origin->record_count();
    origin = destination.add_origins();
    origin->set_first_record_number(next_record_number);
    origin->set_source_segment_id(copy.replica == &replica
                                      ? victim.segment_id()
                                      : find_origin(victim.origins(), record_number)->source_segment_id());
    *origin->mutable_source() = *copy.replica;
    origin->set_first_source_record_number(copy.record_number);
  }
  const uint32_t bit_index = copy.record_number - origin->first_source_record_number();
  auto& bitmap = *origin->mutable_source_bitmap();
  bitmap.Resize(static_cast<int>(bit_index / kWordBitCount) + 1, 0);
  *bitmap.rbegin() |= uint64_t{1} << (bit_index % kWordBitCount);
  origin->set_record_count(origin->record_count() + 1);
}

}  // namespace zonestore
