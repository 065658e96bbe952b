#include "index/entry.h"

#include "protocol/key_mark.h"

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
constexpr uint64_t kSharesModifiedSecond = uint64_t{1} << 45;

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
  } else if (entry.value.type == ValueType::kMark) {
    ++mark_count;
    latest_mark_ms = std::max(latest_mark_ms, decode_mark_time_ms(entry.value.mark));
  } else if (entry.value.type == ValueType::kEvent) {
    ++event_count;
  }
}

void EntrySummary::add_summary(const EntrySummary& other) {
  byte_count += other.byte_count;
  object_count += other.object_count;
  chunk_count += other.chunk_count;
  tombstone_count += other.tombstone_count;
  timed_deletion_count += other.timed_deletion_count;
  latest_deletion_ms = std::max(latest_deletion_ms, other.latest_deletion_ms);
  mark_count += other.mark_count;
  event_count += other.event_count;
  latest_mark_ms = std::max(latest_mark_ms, other.latest_mark_ms);
  max_version = std::max(max_version, other.max_version);
}

bool is_tombstone(const EntryValue& value) {
  if (value.type == ValueType::kDeletion || value.type == ValueType::kUpload) return value.flags == 0;
  if (value.type == ValueType::kEvent) return value.data.empty();
  return value.is_partial() || value.type == ValueType::kStreamTombstone;
}

void fold_object_values(EntryValue& newer, const EntryValue& older) {
  if (older.type == newer.type) return;
  if (older.type == ValueType::kDeletion) {
    newer = older;
    return;
  }
  const std::string_view attributes = newer.type == ValueType::kObjectAttributes ? newer.data : older.data;
  const std::string_view mark = newer.mark;
  if (newer.type == ValueType::kObjectAttributes) newer = older;
  newer.mark = mark;
  newer.data = attributes;
  newer.type = ValueType::kObject;
}

EntryValue make_object_value(ValueType type, const ObjectFields& object, std::string_view attributes) {
  const Checksum& checksum = object.checksum;
  return {.type = type,
          .date_lag_s = object.date_lag_s,
          .version = object.version,
          .size = object.size,
          .time_ms = object.modified_ms,
          .flags = (object.is_appended ? kIsAppended : 0) | (object.is_final ? kIsFinal : 0) |
                   (checksum.has_algorithm() ? kHasChecksum : 0) | (checksum.is_composite ? kIsComposite : 0) |
                   (uint64_t{checksum.algorithm_number} << kAlgorithmShift) |
                   (uint64_t{object.part_count} << kPartCountShift) | (object.replaces_trip ? kReplacesTrip : 0) |
                   (object.shares_modified_second ? kSharesModifiedSecond : 0) |
                   (object.date_lag_s != 0 ? kHasDateLag : 0) | (object.append_stamp != 0 ? kHasAppendStamp : 0) |
                   (object.small_append_count != 0 ? kHasSmallAppends : 0),
          .append_stamp = object.append_stamp,
          .small_append_count = object.small_append_count,
          .md5 = object.md5.view(),
          .checksum = checksum.value.view(),
          .data = attributes};
}

ObjectFields get_object_fields(const EntryValue& value) {
  ObjectFields object;
  object.version = value.version;
  object.size = value.size;
  object.modified_ms = value.time_ms;
  object.date_lag_s = value.date_lag_s;
  object.append_stamp = value.append_stamp;
  object.small_append_count = value.small_append_count;
  object.part_count = static_cast<uint32_t>(value.flags >> kPartCountShift);
  object.is_appended = (value.flags & kIsAppended) != 0;
  object.is_final = (value.flags & kIsFinal) != 0;
  object.replaces_trip = (value.flags & kReplacesTrip) != 0;
  object.shares_modified_second = (value.flags & kSharesModifiedSecond) != 0;
  object.checksum = {static_cast<pb::ChecksumAlgorithm>((value.flags >> kAlgorithmShift) & kAlgorithmMask),
                     value.checksum};
  object.checksum.is_composite = (value.flags & kIsComposite) != 0;
  object.md5 = Md5Digest(value.md5);
  return object;
}

}  // namespace zonestore::lsm
