#include "index/entry.h"

namespace zonestore::lsm {
namespace {

// The layout of EntryValue::flags for an object. It is stored.
constexpr uint64_t kIsAppended = 1;
constexpr uint64_t kIsFinal = 2;
constexpr uint64_t kHasChecksum = 4;
constexpr uint64_t kIsComposite = 8;
constexpr int kAlgorithmShift = 4;
constexpr uint64_t kAlgorithmMask = 0xff;
constexpr int kPartCountShift = 12;
constexpr uint64_t kReplacesTrip = uint64_t{1} << 44;

}  // namespace

void EntrySummary::add_entry(const Entry& entry) {
  max_version = std::max(max_version, entry.key.position.id.version);
  if (entry.value.type == ValueType::kChunk) {
    ++chunk_count;
  } else if (entry.value.type == ValueType::kObject) {
    ++object_count;
  } else if (is_tombstone(entry.value)) {
    ++tombstone_count;
  } else if (entry.value.type == ValueType::kDeletion) {
    ++timed_deletion_count;
    latest_deletion_ms = std::max(latest_deletion_ms, entry.value.time_ms);
  }
}

void EntrySummary::add_summary(const EntrySummary& other) {
  byte_count += other.byte_count;
  object_count += other.object_count;
  chunk_count += other.chunk_count;
  tombstone_count += other.tombstone_count;
  timed_deletion_count += other.timed_deletion_count;
  latest_deletion_ms = std::max(latest_deletion_ms, other.latest_deletion_ms);
  max_version = std::max(max_version, other.max_version);
}

bool is_tombstone(const EntryValue& value) {
  if (value.type == ValueType::kDeletion || value.type == ValueType::kUpload) return value.flags == 0;
  return value.is_partial() || value.type == ValueType::kStreamTombstone;
}

void fold_object_values(EntryValue& newer, const EntryValue& older) {
  if (older.type == newer.type) return;
  if (older.type == ValueType::kDeletion) {
    newer = older;
    return;
  }
  const std::string_view attributes = newer.type == ValueType::kObjectAttributes ? newer.data : older.data;
  if (newer.type == ValueType::kObjectAttributes) newer = older;
  newer.data = attributes;
  newer.type = ValueType::kObject;
}

EntryValue make_object_value(ValueType type, const pb::ObjectInfo& object) {
  const pb::Checksum& checksum = object.checksum();
  return {.type = type,
          .version = object.version(),
          .size = object.size(),
          .time_ms = object.modified_ms(),
          .flags = (object.is_appended() ? kIsAppended : 0) | (object.is_final() ? kIsFinal : 0) |
                   (object.has_checksum() ? kHasChecksum : 0) | (checksum.is_composite() ? kIsComposite : 0) |
                   ((static_cast<uint64_t>(checksum.algorithm()) & kAlgorithmMask) << kAlgorithmShift) |
                   (uint64_t{object.part_count()} << kPartCountShift) | (object.replaces_trip() ? kReplacesTrip : 0) |
                   (object.append_stamp() != 0 ? kHasAppendStamp : 0),
          .append_stamp = object.append_stamp(),
          .md5 = object.md5(),
          .checksum = checksum.value(),
          .data = type == ValueType::kObject ? std::string_view(object.attributes()) : std::string_view()};
}

void fill_object_info(const EntryValue& value, pb::ObjectInfo& object) {
  object.set_version(value.version);
  object.set_size(value.size);
  object.set_modified_ms(value.time_ms);
  object.set_part_count(static_cast<uint32_t>(value.flags >> kPartCountShift));
  object.set_is_appended((value.flags & kIsAppended) != 0);
  object.set_is_final((value.flags & kIsFinal) != 0);
  object.set_replaces_trip((value.flags & kReplacesTrip) != 0);
  object.set_append_stamp(value.append_stamp);
  if (!value.md5.empty()) object.set_md5(value.md5.data(), value.md5.size());
  if (!value.data.empty()) object.set_attributes(value.data.data(), value.data.size());
  if ((value.flags & kHasChecksum) == 0) return;
  pb::Checksum& checksum = *object.mutable_checksum();
  checksum.set_algorithm(static_cast<pb::ChecksumAlgorithm>((value.flags >> kAlgorithmShift) & kAlgorithmMask));
  checksum.set_is_composite((value.flags & kIsComposite) != 0);
  if (!value.checksum.empty()) checksum.set_value(value.checksum.data(), value.checksum.size());
}

}  // namespace zonestore::lsm
