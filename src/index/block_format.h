#pragma once

#include <cstddef>
#include <cstdint>

#include "index/object_index.h"

// What the block encoder and decoder share. See docs/on-disk-format.md.
namespace zonestore::lsm {

// The header byte of an entry.
inline constexpr uint8_t kValueTypeMask = 0x07;
inline constexpr uint8_t kNewNameFlag = 0x08;
inline constexpr uint8_t kNewLayoutFlag = 0x10;
inline constexpr uint8_t kNewAttributesFlag = 0x20;
inline constexpr uint8_t kNarrowSymbolsFlag = 0x40;
// A deletion has neither a layout nor attributes, so its type with one of those flags has another meaning.
inline constexpr uint8_t kMarkPrefixHeader = 0x03 | kNewAttributesFlag;  // The next entry's mark follows.
inline constexpr uint8_t kMarkEntryHeader = 0x03 | kNewLayoutFlag;       // An entry of the mark section.
// The same holds for an upload.
inline constexpr uint8_t kEventEntryHeader = 0x07 | kNewLayoutFlag;

// The header byte of a location. On its own, a location is the chunk that follows the previous entry.
inline constexpr uint8_t kLocationFlag = 0x80;
inline constexpr uint8_t kNewLengthFlag = 0x40;
inline constexpr uint8_t kNextRecordFlag = 0x20;
inline constexpr uint8_t kSegmentDeltaMask = 0x1f;  // All ones: a varint holds the delta.

// A segment code is a segment id in which a dictionary index replaces all but these low bits.
inline constexpr int kSegmentSuffixBits = 16;
inline constexpr uint64_t kSegmentSuffixMask = (uint64_t{1} << kSegmentSuffixBits) - 1;

// A packed key suffix consists of indexes into the block's alphabet.
inline constexpr size_t kAlphabetSize = 64;
inline constexpr size_t kNarrowAlphabetSize = 32;

inline size_t get_symbol_bits(uint8_t header) { return (header & kNarrowSymbolsFlag) != 0 ? 5 : 6; }

// An entry at which decoding can start.
struct RestartPoint {
  uint16_t entry_offset;
  uint16_t name_index;  // In the string dictionary.
};

// The fields that neighbouring objects usually share.
struct ObjectLayout {
  uint64_t flags = 0;
  uint64_t md5_size = 0;
  uint64_t checksum_size = 0;

  bool operator==(const ObjectLayout&) const = default;
};

// The values against which the next entry is coded. A restart point resets them.
struct DeltaState {
  StreamId id;
  uint64_t next_offset = 0;
  uint64_t segment_code = 0;
  uint32_t record_number = 0;
  uint32_t length = 0;
  uint64_t time_ms = 0;
  ObjectLayout layout;
  uint64_t attributes_index = 0;  // String 0 is empty.

  // Predicts that the object's content is one chunk.
  void begin_object(uint64_t version, uint64_t size) {
    id = {.version = version};
    next_offset = 0;
    length = static_cast<uint32_t>(size);
  }
};

}  // namespace zonestore::lsm
