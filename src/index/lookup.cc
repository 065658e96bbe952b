#include "index/lookup.h"

#include "index/merging_cursor.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

constexpr size_t kScanReadaheadBlocks = 7;
constexpr size_t kSamplesPerLayer = 64;

// Visits the chunks or links of one stream from `start` until `visit` returns false.
template <typename Visitor>
void visit_sequence(MergingCursor& cursor, const EntryKey& start, Visitor visit) {
  for (cursor.seek_entry(start); const Entry* entry = cursor.get_entry(); cursor.move_next()) {
    if (!is_same_sequence(entry->key, start) || !visit(*entry)) return;
  }
}

StreamLink make_link(const Entry& entry) {
  return {.object_offset = entry.key.position.offset, .stream = entry.value.linked_stream, .length = entry.value.size};
}

}  // namespace

std::optional<EntryValue> Lookup::find_value(const EntryKey& key) {
  std::optional<EntryValue> value;
  for (const auto& layer : layers_) {
    if (key.position.kind == EntryKind::kObject && !layer->may_contain(key.name, 0)) continue;
    if (key.position.kind == EntryKind::kMark && !layer->has_marks()) continue;
    const auto cursor = layer->create_cursor(get_section(key.position.kind), missing_);
    cursor->seek_within_name(key);
    const Entry* entry = cursor->get_entry();
    if (entry == nullptr || entry->key != key) continue;
    if (value) {
      fold_object_values(*value, entry->value);
    } else {
      value = entry->value;
    }
    if (!value->is_partial()) break;
  }
  return value;
}

ChunkSearchResult Lookup::find_chunk(const EntryKey& key) {
  bool is_after_last_chunk = true;
  for (auto layer = layers_.begin(); layer != layers_.end(); ++layer) {
    if (!(*layer)->may_contain(key.name, key.position.id.version)) continue;
    const auto cursor = (*layer)->create_cursor(kContentSection, missing_);
    cursor->seek_within_name(key);
    while (cursor->get_entry() != nullptr && cursor->get_entry()->key < key) cursor->move_next();
    const Entry* entry = cursor->get_entry();
    if (entry == nullptr || !is_same_sequence(entry->key, key)) continue;
    is_after_last_chunk = false;
    if (entry->key.position != key.position) continue;
    // A tombstone is never older than a chunk that it covers.
    const auto drops_chunk = [&](const auto& newer) { return has_stream_tombstone(*newer, key.name, key.position.id); };
    if (std::any_of(layers_.begin(), layer + 1, drops_chunk)) return {};
    return {.location = entry->value.location};
  }
  return {.is_after_last_chunk = is_after_last_chunk};
}

bool Lookup::has_stream_tombstone(const Layer& layer, std::string_view name, StreamId id) {
  if (!layer.may_contain(name, id.version)) return false;
  const auto cursor = layer.create_cursor(kContentSection, missing_);
  const auto has_tombstone = [&](StreamId dropped_id) {
    const EntryKey key = make_entry_key(name, dropped_id, EntryKind::kStreamTombstone);
    cursor->seek_within_name(key);
    return cursor->get_entry() != nullptr && cursor->get_entry()->key == key;
  };
  return has_tombstone({.version = id.version}) || (id.stream != 0 && has_tombstone(id));
}

bool Lookup::is_stream_dropped(std::string_view name, StreamId id) {
  return std::ranges::any_of(layers_, [&](const auto& layer) { return has_stream_tombstone(*layer, name, id); });
}

Result<std::optional<pb::UploadInfo>> Lookup::parse_live_upload(const EntryKey& key, const EntryValue& value) {
  if (is_tombstone(value) || is_stream_dropped(key.name, key.position.id)) return std::nullopt;
  pb::UploadInfo upload;
  if (upload.ParseFromArray(value.data.data(), static_cast<int>(value.data.size()))) return upload;
  return make_error(ErrorCode::kCorruption, "malformed upload entry: version={} stream={}", key.position.id.version,
                    key.position.id.stream);
}

Result<std::optional<pb::UploadInfo>> Lookup::find_upload(std::string_view name, StreamId id) {
  const EntryKey key = make_entry_key(name, id, EntryKind::kUpload);
  const std::optional<EntryValue> value = find_value(key);
  if (!value) return std::nullopt;
  return parse_live_upload(key, *value);
}

std::vector<ObjectChunk> Lookup::list_chunks(std::string_view name, uint64_t version, uint64_t start_offset,
                                             uint64_t end_offset, size_t max_count) {
  std::vector<ObjectChunk> chunks;
  if (start_offset >= end_offset || max_count == 0) return chunks;
  MergingCursor cursor(layers_, name, version, missing_);
  std::vector<StreamLink> links;
  visit_sequence(cursor, make_entry_key(name, {.version = version}, EntryKind::kLink, start_offset),
                 [&](const Entry& entry) {
                   if (entry.key.position.offset >= end_offset) return false;
                   if (entry.value.size > 0) links.push_back(make_link(entry));
                   return links.size() < max_count;
                 });

  // Collects up to `max_count` chunks of stream 0 and as many of linked streams, then keeps the lowest offsets.
  size_t direct_count = 0;
  const auto append_chunks = [&](const StreamLink& link) {
    const uint64_t stream_offset = start_offset - std::min(start_offset, link.object_offset);
    const EntryKey start =
        make_entry_key(name, {.version = version, .stream = link.stream}, EntryKind::kChunk, stream_offset);
    visit_sequence(cursor, start, [&](const Entry& entry) {
      const uint64_t offset = entry.key.position.offset;
      if (link.object_offset + offset >= end_offset) return false;
      chunks.push_back({.object_offset = link.object_offset + offset,
                        .stream = link.stream,
                        .stream_offset = offset,
                        .location = entry.value.location});
      return chunks.size() - direct_count < max_count;
    });
  };
  append_chunks({});
  direct_count = chunks.size();
  for (const StreamLink& link : links) {
    if (chunks.size() - direct_count < max_count) append_chunks(link);
  }
  if (!links.empty()) std::ranges::sort(chunks, {}, &ObjectChunk::object_offset);
  chunks.resize(std::min(chunks.size(), max_count));
  return chunks;
}

std::vector<StreamLink> Lookup::list_links(std::string_view name, uint64_t version) {
  std::vector<StreamLink> links;
  MergingCursor cursor(layers_, name, version, missing_);
  visit_sequence(cursor, make_entry_key(name, {.version = version}, EntryKind::kLink), [&](const Entry& entry) {
    links.push_back(make_link(entry));
    return true;
  });
  return links;
}

void Lookup::scan_objects(const pb::KeyInterval& interval,
                          absl::FunctionRef<bool(std::string_view, const pb::ObjectInfo&)> visit,
                          absl::FunctionRef<bool(std::string_view)> visit_skipped) {
  missing_.readahead_count = kScanReadaheadBlocks;
  MergingCursor cursor(layers_, kContentSection, missing_);
  pb::ObjectInfo object;
  for (cursor.seek_entry({.name = interval.start()}); const Entry* entry = cursor.get_entry(); cursor.skip_name()) {
    if (!missing_.blocks.empty() || !is_before_end(entry->key.name, interval.end())) return;
    if (entry->value.type != ValueType::kObject) {
      if (!visit_skipped(entry->key.name)) return;
      continue;
    }
    object.Clear();
    get_object_fields(entry->value).fill_message(entry->value.data, object);
    if (!visit(entry->key.name, object)) return;
  }
}

Result<void> Lookup::scan_uploads(const pb::KeyInterval& interval,
                                  absl::FunctionRef<bool(std::string_view, const pb::UploadInfo&)> visit,
                                  UploadSelector select, StreamId first_id) {
  MergingCursor cursor(layers_, kUploadSection, missing_);
  cursor.seek_entry({.name = interval.start(), .position = {.id = first_id}});
  while (const Entry* entry = cursor.get_entry()) {
    if (!missing_.blocks.empty() || !is_before_end(entry->key.name, interval.end())) break;
    const UploadStep step = select(entry->key.name, entry->key.position.id);
    if (step == UploadStep::kStop) break;
    if (step == UploadStep::kSkipVersion) {
      const std::string name(entry->key.name);
      cursor.seek_entry({.name = name, .position = {.id = {.version = entry->key.position.id.version + 1}}});
      continue;
    }
    ZS_ASSIGN(const std::optional<pb::UploadInfo> upload, parse_live_upload(entry->key, entry->value));
    if (!missing_.blocks.empty() || (upload && !visit(entry->key.name, *upload))) break;
    cursor.move_next();
  }
  return {};
}

Result<bool> Lookup::scan_events(EventPosition& position, std::string_view end_key, size_t entry_count,
                                 EventVisitor visit) {
  missing_.readahead_count = kScanReadaheadBlocks;
  MergingCursor cursor(layers_, kEventSection, missing_);
  pb::Event event;
  for (cursor.seek_entry(make_entry_key(position.key, {}, EntryKind::kEvent, position.sequence));
       missing_.blocks.empty() && entry_count > 0; cursor.move_next(), --entry_count) {
    const Entry* entry = cursor.get_entry();
    if (entry == nullptr || !is_before_end(entry->key.name, end_key)) return true;
    if (const std::string_view data = entry->value.data; !data.empty()) {
      if (!event.ParseFromArray(data.data(), static_cast<int>(data.size())))
        return make_error(ErrorCode::kCorruption, "malformed event entry: sequence={}", entry->key.position.offset);
      visit(entry->key.name, event);
    }
    position.key = entry->key.name;
    position.sequence = entry->key.position.offset + 1;
  }
  return false;
}

std::optional<std::string> find_median_key(const LayerList& layers) {
  std::vector<KeySample> samples;
  for (const auto& layer : layers) layer->sample_keys(kSamplesPerLayer, samples);
  std::ranges::sort(samples, {}, &KeySample::name);
  uint64_t total_bytes = 0;
  for (const KeySample& sample : samples) total_bytes += sample.byte_count;

  std::optional<std::string> median;
  uint64_t lower_bytes = 0;
  uint64_t best_smaller_bytes = 0;
  for (size_t index = 1; index < samples.size(); ++index) {
    lower_bytes += samples[index - 1].byte_count;
    const uint64_t smaller_bytes = std::min(lower_bytes, total_bytes - lower_bytes);
    if (smaller_bytes <= best_smaller_bytes || samples[index].name == samples[index - 1].name) continue;
    best_smaller_bytes = smaller_bytes;
    median = samples[index].name;
  }
  return median;
}

}  // namespace zonestore::lsm
