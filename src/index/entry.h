#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string_view>

#include "index/object_index.h"

namespace zonestore::lsm {

enum class EntryKind : uint8_t { kObject, kStreamTombstone, kLink, kChunk, kUpload, kMark, kEvent };

// Each section is sorted and stored apart, so that a listing of uploads reads no object, and a listing of objects
// reads no mark of a missing key.
enum Section : uint8_t { kContentSection, kUploadSection, kMarkSection, kEventSection, kSectionCount };

inline Section get_section(EntryKind kind) {
  if (kind == EntryKind::kMark) return kMarkSection;
  if (kind == EntryKind::kEvent) return kEventSection;
  return kind == EntryKind::kUpload ? kUploadSection : kContentSection;
}

// Orders the entries of one index key. The default value is the lowest, and is that of the object entry.
struct Position {
  StreamId id;
  EntryKind kind = EntryKind::kObject;
  uint64_t offset = 0;  // Of a mark: 0, or the hash of a former MD5. Of an event: its sequence.

  auto operator<=>(const Position&) const = default;
};

struct EntryKey {
  std::string_view name;  // The index key.
  Position position;

  auto operator<=>(const EntryKey&) const = default;
};

// True if the keys differ at most in their offsets.
inline bool is_same_sequence(const EntryKey& left, const EntryKey& right) {
  return left.position.id == right.position.id && left.position.kind == right.position.kind && left.name == right.name;
}

// The numeric values are stored, except the last two. The first four belong to EntryKind::kObject.
enum class ValueType : uint8_t {
  kObject,
  kObjectFields,      // Partial: everything but the attributes.
  kObjectAttributes,  // Partial: only the attributes.
  kDeletion,
  kStreamTombstone,
  kLink,
  kChunk,
  kUpload,
  kMark,
  kEvent,
};

// In the stored flags of an object or a deletion.
inline constexpr uint64_t kHasAppendStamp = uint64_t{1} << 47;
// In the stored flags of an object.
inline constexpr uint64_t kHasDateLag = uint64_t{1} << 46;
inline constexpr uint64_t kHasSmallAppends = uint64_t{1} << 48;
// In the stored flags of a deletion whose time is derived from the object's modification time.
inline constexpr uint64_t kHasModificationTime = 4;

// Only the fields of `type` are meaningful. The strings refer to the memory of a block or a memtable.
struct EntryValue {
  ValueType type = ValueType::kObject;
  uint32_t date_lag_s = 0;     // Object. It is 0 unless `flags` has kHasDateLag.
  RecordLocation location;     // Chunk.
  uint64_t version = 0;        // Object.
  uint64_t linked_stream = 0;  // Link.
  uint64_t size = 0;           // Object, link.
  int64_t time_ms = 0;         // Object, deletion.
  uint64_t flags = 0;          // Object: its small fields. Deletion: 0 without a time. Upload: 0 if removed.
  uint64_t append_stamp = 0;   // Object, deletion. It is 0 unless `flags` has kHasAppendStamp.
  // Object. It is 0 unless `flags` has kHasSmallAppends.
  uint64_t small_append_count = 0;
  std::string_view md5;
  std::string_view checksum;
  // Object: the attributes. Upload: a serialized pb::UploadInfo. Event: a serialized pb::Event, or empty if removed.
  std::string_view data;
  std::string_view mark;  // Object, deletion, mark: an EncodedMark, or empty.

  bool is_partial() const { return type == ValueType::kObjectFields || type == ValueType::kObjectAttributes; }
};

struct Entry {
  EntryKey key;
  EntryValue value;

  bool has_mark() const {
    return (key.position.kind == EntryKind::kObject || key.position.kind == EntryKind::kMark) && !value.mark.empty();
  }

  // Returns the entry's position, with the offset of the last byte for a chunk or a link.
  Position get_last_position() const {
    Position last = key.position;
    if (value.type == ValueType::kChunk) last.offset += std::max(value.location.length, 1U) - 1;
    if (value.type == ValueType::kLink) last.offset += std::max<uint64_t>(value.size, 1) - 1;
    return last;
  }

  // The predicate of every seek, which therefore stops at the chunk or link that contains the offset of `target`.
  bool is_before(const EntryKey& target) const {
    const int order = key.name.compare(target.name);
    return order != 0 ? order < 0 : get_last_position() < target.position;
  }
};

// Totals over the entries of a block, a table or a run.
struct EntrySummary {
  uint64_t byte_count = 0;
  uint64_t object_count = 0;
  uint64_t chunk_count = 0;
  uint64_t tombstone_count = 0;  // See is_tombstone().
  uint64_t timed_deletion_count = 0;
  int64_t latest_deletion_ms = 0;
  uint64_t mark_count = 0;  // In the mark section.
  int64_t latest_mark_ms = 0;
  uint64_t event_count = 0;
  uint64_t max_version = 0;  // Of the entries' positions.

  void add_entry(const Entry& entry);
  void add_summary(const EntrySummary& other);
};

// True if the value only hides or amends older entries, and so has no effect in the oldest run.
bool is_tombstone(const EntryValue& value);

// Completes the partial value `newer` from the next older value of the same object. It keeps its own mark.
void fold_object_values(EntryValue& newer, const EntryValue& older);

// The result refers to `object` and `attributes`.
EntryValue make_object_value(ValueType type, const ObjectFields& object, std::string_view attributes);
ObjectFields get_object_fields(const EntryValue& value);

}  // namespace zonestore::lsm
