#include "index/live_counter.h"

#include "base/log.h"
#include "index/merging_cursor.h"
#include "protocol/keys.h"

namespace zonestore::lsm {

void LiveCounter::advance_scan(const LayerList& layers, size_t entry_count) {
  MissingBlocks missing;
  MergingCursor cursor(layers, kContentSection, missing);
  cursor.seek_entry(get_scan_key());
  while (cursor.get_entry() != nullptr && is_counted(cursor.get_entry()->key)) cursor.move_next();
  for (; cursor.get_entry() != nullptr && entry_count > 0; cursor.move_next(), --entry_count) {
    const auto& [key, value] = *cursor.get_entry();
    if (value.type == ValueType::kChunk) add_chunk(value.location);
    if (value.type == ValueType::kObject) add_object(key.name);
  }
  ZS_CHECK(missing.blocks.empty(), "the usage scan reached a block that is not resident");
  is_complete_ = cursor.get_entry() == nullptr;
  if (is_complete_) return;
  scan_name_ = cursor.get_entry()->key.name;
  scan_position_ = cursor.get_entry()->key.position;
}

void LiveCounter::add_chunk(RecordLocation location) {
  usage_.add_record(location);
  ++chunk_count_;
}

void LiveCounter::remove_chunk(RecordLocation location) {
  usage_.remove_record(location);
  --chunk_count_;
}

void LiveCounter::remove_stream(const LayerList& layers, const EntryKey& tombstone) {
  if (!is_counted(tombstone)) return;
  const StreamId id = tombstone.position.id;
  MissingBlocks missing;
  MergingCursor cursor(layers, tombstone.name, id.version, missing);
  for (cursor.seek_entry(tombstone); const Entry* entry = cursor.get_entry(); cursor.move_next()) {
    const StreamId entry_id = entry->key.position.id;
    const bool is_covered = id.stream == 0 ? entry_id.version == id.version : entry_id == id;
    if (!is_covered || entry->key.name != tombstone.name || !is_counted(entry->key)) return;
    if (entry->value.type == ValueType::kChunk) remove_chunk(entry->value.location);
  }
}

uint64_t& LiveCounter::get_object_counter(std::string_view name) {
  return name.size() == kBucketIdSize || get_bucket_id(name) == kCatalogBucketId ? bucket_count_ : object_count_;
}

}  // namespace zonestore::lsm
