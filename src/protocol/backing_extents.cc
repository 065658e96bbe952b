#include "protocol/backing_extents.h"

#include <algorithm>
#include <bit>

#include "base/log.h"

namespace zonestore {
namespace {

constexpr uint32_t kWordBitCount = 64;
// These bound the time of a lookup, and the bytes that one record adds.
constexpr int kMaxWordCount = 64;
constexpr int kMaxAddedWordCount = 4;

uint32_t get_last_source_record_number(const pb::BackingExtent& extent) {
  return extent.first_source_record_number() + (kWordBitCount * (extent.source_bitmap_size() - 1)) +
         std::bit_width(*extent.source_bitmap().rbegin()) - 1;
}

bool can_extend(const pb::BackingExtent& extent, RecordCopy copy) {
  const uint32_t word_limit = std::min(kMaxWordCount, extent.source_bitmap_size() + kMaxAddedWordCount);
  return extent.source().replica_id() == copy.replica->replica_id() &&
         copy.record_number > get_last_source_record_number(extent) &&
         copy.record_number - extent.first_source_record_number() < word_limit * kWordBitCount;
}

}  // namespace

const pb::BackingExtent* find_backing_extent(const BackingExtents& extents, uint32_t record_number) {
  const auto found = std::ranges::find_if(extents, [&](const pb::BackingExtent& extent) {
    return record_number >= extent.first_record_number() &&
           record_number - extent.first_record_number() < extent.record_count();
  });
  return found == extents.end() ? nullptr : &*found;
}

RecordCopy locate_copy(const BackingExtents& extents, const pb::Replica& replica, uint32_t record_number) {
  if (const pb::BackingExtent* extent = is_deferred(replica) ? find_backing_extent(extents, record_number) : nullptr) {
    uint32_t rank = record_number - extent->first_record_number();
    uint32_t word_start = extent->first_source_record_number();
    for (uint64_t word : extent->source_bitmap()) {
      if (const uint32_t bit_count = std::popcount(word); rank >= bit_count) {
        rank -= bit_count;
        word_start += kWordBitCount;
        continue;
      }
      for (; rank > 0; --rank) word &= word - 1;
      return {&extent->source(), word_start + std::countr_zero(word)};
    }
  }
  return {&replica, record_number};
}

void append_backing_record(pb::Segment& destination, const pb::Segment& victim, const pb::Replica& replica,
                           uint32_t record_number) {
  ZS_CHECK(can_back_survivors(victim) && !destination.has_coding(), "victim segment_id={:016x}", victim.segment_id());
  const RecordCopy copy = locate_copy(victim.backing_extents(), replica, record_number);
  pb::BackingExtent* extent =
      destination.backing_extents().empty() ? nullptr : &*destination.mutable_backing_extents()->rbegin();
  if (extent == nullptr || !can_extend(*extent, copy)) {
    const uint32_t next_record_number = extent == nullptr ? 0 : extent->first_record_number() + extent->record_count();
    extent = destination.add_backing_extents();
    extent->set_first_record_number(next_record_number);
    extent->set_source_segment_id(
        copy.replica == &replica ? victim.segment_id()
                                 : find_backing_extent(victim.backing_extents(), record_number)->source_segment_id());
    *extent->mutable_source() = *copy.replica;
    extent->set_first_source_record_number(copy.record_number);
  }
  const uint32_t bit_index = copy.record_number - extent->first_source_record_number();
  auto& bitmap = *extent->mutable_source_bitmap();
  bitmap.Resize(static_cast<int>(bit_index / kWordBitCount) + 1, 0);
  *bitmap.rbegin() |= uint64_t{1} << (bit_index % kWordBitCount);
  extent->set_record_count(extent->record_count() + 1);
}

}  // namespace zonestore
