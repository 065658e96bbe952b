#include "index/live_counter.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "index/memtable.h"
#include "index/merging_cursor.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

bool covers_stream(StreamId dropped_id, StreamId id) {
  return dropped_id.stream == 0 ? id.version == dropped_id.version : id == dropped_id;
}

}  // namespace

bool LiveCounter::DropInterval::contains_position(const Position& position) const {
  return covers_stream(id, position.id) && (!end || position < *end);
}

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

void LiveCounter::remove_stream(const LayerList& layers, size_t memtable_count, const EntryKey& tombstone,
                                size_t max_chunk_count) {
  if (!is_counted(tombstone)) return;
  DropInterval interval{.id = tombstone.position.id, .start = tombstone.position};
  if (!is_complete_ && tombstone.name == scan_name_) interval.end = scan_position_;
  if (remove_chunks(layers, tombstone.name, interval, max_chunk_count)) return;

  ZS_PROBE("index.drop_deferred");
  const auto first_run = layers.begin() + static_cast<std::ptrdiff_t>(memtable_count);
  LayerList snapshot{copy_interval(LayerList(layers.begin(), first_run), tombstone.name, interval)};
  snapshot.insert(snapshot.end(), first_run, layers.end());
  pending_drops_.push_back({std::string(tombstone.name), interval, std::move(snapshot)});
}

void LiveCounter::advance_pending_drop(size_t max_chunk_count) {
  PendingDrop& drop = pending_drops_.front();
  if (remove_chunks(drop.layers, drop.name, drop.interval, max_chunk_count)) pending_drops_.pop_front();
}

bool LiveCounter::is_drop_pending(std::string_view name, StreamId id) const {
  return std::ranges::any_of(pending_drops_, [&](const PendingDrop& drop) {
    return covers_stream(drop.interval.id, id) && drop.name == name;
  });
}

bool LiveCounter::remove_chunks(const LayerList& layers, std::string_view name, DropInterval& interval,
                                size_t max_chunk_count) {
  MissingBlocks missing;
  MergingCursor cursor(layers, name, interval.id.version, missing);
  for (cursor.seek_entry({name, interval.start}); const Entry* entry = cursor.get_entry(); cursor.move_next()) {
    if (entry->key.name != name || !interval.contains_position(entry->key.position)) break;
    if (entry->value.type != ValueType::kChunk) continue;
    if (max_chunk_count-- == 0) {
      interval.start = entry->key.position;
      return false;
    }
    remove_chunk(entry->value.location);
  }
  return true;
}

// Copies the entries that hide chunks of older layers: chunks, and the tombstones of single streams.
std::shared_ptr<const Layer> LiveCounter::copy_interval(const LayerList& layers, std::string_view name,
                                                        const DropInterval& interval) {
  const auto copy = std::make_shared<Memtable>();
  MissingBlocks missing;
  MergingCursor cursor(layers, name, interval.id.version, missing);
  for (cursor.seek_entry({name, interval.start}); const Entry* entry = cursor.get_entry(); cursor.move_next()) {
    if (entry->key.name != name || !interval.contains_position(entry->key.position)) break;
    if (entry->value.type == ValueType::kChunk) copy->put_chunk(entry->key, entry->value.location, /*is_last=*/false);
    if (entry->value.type == ValueType::kStreamTombstone) copy->put_value(entry->key, entry->value);
  }
  return copy;
}

uint64_t& LiveCounter::get_object_counter(std::string_view name) {
  return name.size() == kBucketIdSize || get_bucket_id(name) == kCatalogBucketId ? bucket_count_ : object_count_;
}

}  // namespace zonestore::lsm
