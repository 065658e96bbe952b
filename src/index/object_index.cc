#include "index/object_index.h"

#include "base/log.h"
#include "base/probe.h"
#include "index/live_counter.h"
#include "index/lookup.h"
#include "index/memtable.h"
#include "index/run_set.h"
#include "index/table_builder.h"
#include "runtime/task_scope.h"

namespace zonestore {

using lsm::EntryKey;
using lsm::EntryKind;
using lsm::EntryValue;
using lsm::make_entry_key;
using lsm::ValueType;

// Backdates the deletion of a recent object, so that merges discard it one second after the object's modification.
constexpr int64_t kRecentDeletionOffsetMs = lsm::kDeletionRetentionMs - 1000;

struct ObjectIndex::Implementation {
  Implementation(Runtime& index_runtime, BlockStore& block_store, pb::KeyInterval interval, IndexOptions index_options)
      : runtime(index_runtime),
        options(index_options),
        store(runtime, block_store),
        runs(runtime, store, std::move(interval), options, [this] { rebuild_layers(); }) {}

  void rebuild_layers() {
    layers.assign(1, memtable);
    layers.insert(layers.end(), frozen_memtables.rbegin(), frozen_memtables.rend());
    layers.insert(layers.end(), runs.get_runs().rbegin(), runs.get_runs().rend());
  }

  lsm::Lookup begin_lookup() {
    missing = {};
    return {layers, missing};
  }

  template <typename T>
  Result<T> finish_lookup(Result<T> result) const {
    if (missing.blocks.empty()) return result;
    return make_error(ErrorCode::kUnavailable, "the lookup needs block_count={} index blocks that are not loaded",
                      missing.blocks.size());
  }

  std::optional<EntryValue> find_object_value(std::string_view key) {
    lsm::Lookup lookup = begin_lookup();
    const EntryValue* newest = memtable->find_object_value(key);
    if (newest != nullptr && !newest->is_partial()) return *newest;
    if (newest == nullptr && key == absent_key) return std::nullopt;
    const std::optional<EntryValue> value = lookup.find_value({.name = key});
    if (!missing.blocks.empty()) return std::nullopt;
    if (!value) absent_key = key;
    // Storing the folded value keeps the following appends out of the runs.
    if (value && newest != nullptr && !value->is_partial()) memtable->put_value({.name = key}, *value);
    return value;
  }

  // Continues the current lookup.
  std::string_view find_mark_entry(std::string_view key, uint32_t md5_hash) {
    const std::optional<EntryValue> value =
        lsm::Lookup(layers, missing).find_value(make_entry_key(key, {}, EntryKind::kMark, md5_hash));
    return value ? value->mark : "";
  }

  bool is_recent(int64_t mark_ms) const { return is_within_mark_lifetime(mark_ms, runtime.get_min_unix_time_ms()); }

  // `value` is an object or a deletion.
  void replace_object(std::string_view key, const EntryValue& value) {
    if (live.is_counted({.name = key})) {
      const std::optional<EntryValue> previous = find_object_value(key);
      if (previous && previous->type == ValueType::kObject) live.remove_object(key);
      if (value.type == ValueType::kObject) live.add_object(key);
    }
    memtable->put_value({.name = key}, value);
  }

  Task<> complete_pending_drops() {
    while (live.has_pending_drops()) {
      co_await runtime.wait_for_step();
      live.advance_pending_drop(options.entries_per_step);
    }
  }

  Runtime& runtime;
  IndexOptions options;
  lsm::TableStore store;
  lsm::RunSet runs;
  std::shared_ptr<lsm::Memtable> memtable = std::make_shared<lsm::Memtable>();
  std::vector<std::shared_ptr<lsm::Memtable>> frozen_memtables;  // Oldest first.
  lsm::LayerList layers{memtable};
  lsm::MissingBlocks missing;  // Of the latest lookup.
  // A key with no object entry below `memtable`. It saves put_object() the search that find_object() just made.
  std::optional<std::string> absent_key;
  // Direct-mapped. GC meets a closed trip in many victims, and a search of the runs decodes about 16 entries of each.
  struct FinalVersion {
    uint64_t hash = 0;
    int64_t modified_ms = 0;
  };
  std::array<FinalVersion, 4096> final_versions{};
  lsm::LiveCounter live;
  // LiveCounter::get_entry_count() at the latest freeze, and at the freeze of the newest run.
  std::optional<uint64_t> frozen_live_count;
  std::optional<uint64_t> stored_live_count;
  TaskScope drop_scope;
};

ObjectIndex::ObjectIndex(Runtime& runtime, BlockStore& store, pb::KeyInterval interval, IndexOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, store, std::move(interval), options)) {}

ObjectIndex::~ObjectIndex() = default;

Task<Result<void>> ObjectIndex::open_runs(std::vector<IndexSource> sources) {
  return implementation_->runs.open_runs(std::move(sources));
}

Task<Result<void>> ObjectIndex::load_all_blocks() {
  Implementation& state = *implementation_;
  if (!has_exact_usage()) {
    ZS_CO_TRY(co_await state.runs.load_all_blocks());
    state.missing = {};
  }
  while (!has_exact_usage()) {
    state.live.advance_scan(state.layers, state.options.entries_per_step);
    if (!has_exact_usage()) co_await state.runtime.wait_for_step();
  }
  co_await state.drop_scope.join_tasks();
  co_return {};
}

void ObjectIndex::put_object(std::string_view key, const pb::ObjectInfo& object) {
  implementation_->replace_object(key, lsm::make_object_value(ValueType::kObject, object, object.attributes()));
}

void ObjectIndex::update_object(std::string_view key, const ObjectFields& object) {
  implementation_->memtable->put_value({.name = key}, lsm::make_object_value(ValueType::kObjectFields, object, {}));
}

void ObjectIndex::set_attributes(std::string_view key, std::string_view attributes) {
  implementation_->memtable->put_value({.name = key}, {.type = ValueType::kObjectAttributes, .data = attributes});
}

void ObjectIndex::remove_object(std::string_view key, std::optional<int64_t> deleted_ms, uint64_t append_stamp) {
  EntryValue value{.type = ValueType::kDeletion};
  if (deleted_ms) {
    value.time_ms = *deleted_ms;
    value.flags = 1 | (append_stamp != 0 ? lsm::kHasAppendStamp : 0);
    value.append_stamp = append_stamp;
  }
  implementation_->replace_object(key, value);
}

void ObjectIndex::remove_recent_object(std::string_view key, int64_t modified_ms) {
  implementation_->replace_object(key, {.type = ValueType::kDeletion,
                                        .time_ms = modified_ms - kRecentDeletionOffsetMs,
                                        .flags = lsm::kHasModificationTime});
}

void ObjectIndex::set_entry_mark(std::string_view key, std::string_view mark) {
  implementation_->runs.get_mark_horizon().record_new_mark(decode_mark_time_ms(mark));
  implementation_->memtable->set_object_mark(key, mark);
}

void ObjectIndex::put_missing_key_mark(std::string_view key, std::string_view mark) {
  implementation_->runs.get_mark_horizon().record_new_mark(decode_mark_time_ms(mark));
  implementation_->memtable->put_mark(make_entry_key(key, {}, EntryKind::kMark), mark);
}

void ObjectIndex::put_former_md5(std::string_view key, uint32_t hash, std::string_view mark) {
  implementation_->memtable->put_mark(make_entry_key(key, {}, EntryKind::kMark, hash), keep_only_mark_time(mark));
}

void ObjectIndex::record_discarded_mark(int64_t time_ms) {
  implementation_->runs.get_mark_horizon().record_discarded_mark(time_ms);
}

void ObjectIndex::record_unmarked_deletion() { implementation_->runs.get_mark_horizon().record_unmarked_deletion(); }

void ObjectIndex::limit_marks(uint64_t max_bytes) {
  Implementation& state = *implementation_;
  lsm::EntrySummary unstored = state.memtable->get_mark_summary();
  for (const auto& memtable : state.frozen_memtables) unstored.add_summary(memtable->get_mark_summary());
  state.runs.limit_marks(max_bytes, unstored);
}

void ObjectIndex::put_event(std::string_view key, const pb::Event& event) {
  const std::string data = event.SerializeAsString();
  implementation_->memtable->put_value(make_entry_key(key, {}, EntryKind::kEvent, event.sequence()),
                                       {.type = ValueType::kEvent, .data = data});
}

void ObjectIndex::remove_event(std::string_view key, uint64_t sequence) {
  const EntryKey entry_key = make_entry_key(key, {}, EntryKind::kEvent, sequence);
  lsm::Memtable& memtable = *implementation_->memtable;
  if (!memtable.erase_event(entry_key)) memtable.put_value(entry_key, {.type = ValueType::kEvent});
}

void ObjectIndex::add_deleted_bucket(uint64_t bucket_id) { implementation_->runs.add_deleted_bucket(bucket_id); }

bool ObjectIndex::is_bucket_deleted(uint64_t bucket_id) const {
  return implementation_->runs.is_bucket_deleted(bucket_id);
}

void ObjectIndex::put_chunk(std::string_view key, StreamId id, uint64_t offset, RecordLocation location,
                            const RecordLocation* earlier_location) {
  Implementation& state = *implementation_;
  const EntryKey chunk_key = make_entry_key(key, id, EntryKind::kChunk, offset);
  lsm::ChunkSearchResult previous;
  if (state.live.is_counted(chunk_key)) {
    if (earlier_location != nullptr && state.live.contains_chunk(*earlier_location)) {
      previous.location = *earlier_location;
    } else {
      previous.is_after_last_chunk = state.memtable->is_after_last_chunk(chunk_key);
      if (!previous.is_after_last_chunk) previous = state.begin_lookup().find_chunk(chunk_key);
    }
    if (previous.location) state.live.remove_chunk(*previous.location);
    state.live.add_chunk(location);
  }
  state.memtable->put_chunk(chunk_key, location, previous.is_after_last_chunk);
}

void ObjectIndex::put_link(std::string_view key, uint64_t version, StreamLink link) {
  implementation_->memtable->put_value(make_entry_key(key, {.version = version}, EntryKind::kLink, link.object_offset),
                                       {.type = ValueType::kLink, .linked_stream = link.stream, .size = link.length});
}

void ObjectIndex::put_upload(std::string_view key, const pb::UploadInfo& upload) {
  const StreamId id{.version = upload.id().version(), .stream = upload.id().stream()};
  const std::string data = upload.SerializeAsString();
  implementation_->memtable->put_value(make_entry_key(key, id, EntryKind::kUpload),
                                       {.type = ValueType::kUpload, .flags = 1, .data = data});
}

void ObjectIndex::remove_upload(std::string_view key, StreamId id) {
  implementation_->memtable->put_value(make_entry_key(key, id, EntryKind::kUpload), {.type = ValueType::kUpload});
}

void ObjectIndex::drop_stream(std::string_view key, StreamId id) {
  Implementation& state = *implementation_;
  const EntryKey tombstone = make_entry_key(key, id, EntryKind::kStreamTombstone);
  state.live.remove_stream(state.layers, 1 + state.frozen_memtables.size(), tombstone, state.options.chunks_per_drop);
  state.memtable->put_value(tombstone, {.type = ValueType::kStreamTombstone});
  if (state.live.has_pending_drops() && state.drop_scope.empty())
    state.drop_scope.spawn(state.complete_pending_drops());
}

bool ObjectIndex::is_drop_pending(std::string_view key, StreamId id) const {
  return implementation_->live.is_drop_pending(key, id);
}

uint64_t ObjectIndex::get_live_chunk_count() const { return implementation_->live.get_chunk_count(); }

Task<Result<void>> ObjectIndex::load_missing_blocks() {
  ZS_PROBE("index.blocks_loaded_on_demand");
  return implementation_->store.load_blocks(std::exchange(implementation_->missing.blocks, {}),
                                            /*is_background=*/false);
}

Result<std::optional<pb::ObjectInfo>> ObjectIndex::find_object(std::string_view key) {
  ZS_ASSIGN(const KeyState& state, find_key(key));
  std::optional<pb::ObjectInfo> object;
  if (state.object) state.object->fill_message(state.attributes, object.emplace());
  return object;
}

Result<KeyState> ObjectIndex::find_key(std::string_view key) {
  const std::optional<EntryValue> value = implementation_->find_object_value(key);
  const bool has_object = value && value->type == ValueType::kObject;
  const std::string_view later_mark = has_object ? "" : implementation_->find_mark_entry(key, /*md5_hash=*/0);
  Result<KeyState> state = implementation_->finish_lookup<KeyState>({});
  if (!state) return state;
  if (value) state->mark = decode_mark(value->mark);
  const lsm::MarkHorizon& horizon = implementation_->runs.get_mark_horizon();
  state->history.horizon_id = horizon.get_id();
  if (has_object) {
    state->object = lsm::get_object_fields(*value);
    state->attributes = value->data;
    return state;
  }
  state->range_mark_ms = implementation_->runs.get_discarded_marks().find_latest_time_ms(key);
  const int64_t mark_ms = std::max(state->mark.changed_ms, decode_mark_time_ms(later_mark));
  if (mark_ms > horizon.get_time_ms()) state->history.mark_ms = mark_ms;
  if (mark_ms > state->mark.changed_ms && implementation_->is_recent(mark_ms)) state->mark = decode_mark(later_mark);
  if (!value || value->type != ValueType::kDeletion) return state;
  if (value->flags == lsm::kHasModificationTime) {
    state->removed_modified_ms = value->time_ms + kRecentDeletionOffsetMs;
  } else if ((value->flags & 1) != 0) {
    state->deleted_ms = value->time_ms;
    state->deleted_append_stamp = value->append_stamp;
  }
  return state;
}

Result<bool> ObjectIndex::may_have_former_md5(std::string_view key, uint32_t hash) {
  Implementation& state = *implementation_;
  if (state.is_recent(state.runs.get_discarded_marks().find_latest_time_ms(key))) return true;
  state.missing = {};
  return state.finish_lookup<bool>(state.is_recent(decode_mark_time_ms(state.find_mark_entry(key, hash))));
}

Result<int64_t> ObjectIndex::estimate_modified_ms(std::string_view key, uint64_t version) {
  const uint64_t hash = KeyHash()(key) + version;
  auto& cached = implementation_->final_versions[hash % implementation_->final_versions.size()];
  if (cached.hash == hash) return cached.modified_ms;
  ZS_ASSIGN(const KeyState& state, find_key(key));
  if (!state.object) return INT64_MAX;
  if (state.object->is_final && state.object->version == version) cached = {hash, state.object->modified_ms};
  return state.object->modified_ms;
}

Result<std::optional<pb::UploadInfo>> ObjectIndex::find_upload(std::string_view key, StreamId id) {
  return implementation_->finish_lookup(implementation_->begin_lookup().find_upload(key, id));
}

Result<std::optional<RecordLocation>> ObjectIndex::find_chunk(std::string_view key, StreamId id, uint64_t offset) {
  return implementation_->finish_lookup<std::optional<RecordLocation>>(
      implementation_->begin_lookup().find_chunk(make_entry_key(key, id, EntryKind::kChunk, offset)).location);
}

Result<std::vector<ObjectChunk>> ObjectIndex::list_chunks(std::string_view key, uint64_t version, uint64_t start_offset,
                                                          uint64_t end_offset, size_t max_count) {
  return implementation_->finish_lookup<std::vector<ObjectChunk>>(
      implementation_->begin_lookup().list_chunks(key, version, start_offset, end_offset, max_count));
}

Result<std::vector<StreamLink>> ObjectIndex::list_links(std::string_view key, uint64_t version) {
  return implementation_->finish_lookup<std::vector<StreamLink>>(
      implementation_->begin_lookup().list_links(key, version));
}

Result<void> ObjectIndex::scan_objects(const pb::KeyInterval& interval,
                                       absl::FunctionRef<bool(std::string_view, const pb::ObjectInfo&)> visit,
                                       absl::FunctionRef<bool(std::string_view)> visit_skipped) {
  implementation_->begin_lookup().scan_objects(interval, visit, visit_skipped);
  return implementation_->finish_lookup<void>({});
}

Result<void> ObjectIndex::scan_uploads(const pb::KeyInterval& interval,
                                       absl::FunctionRef<bool(std::string_view, const pb::UploadInfo&)> visit,
                                       UploadSelector select, StreamId first_id) {
  return implementation_->finish_lookup(
      implementation_->begin_lookup().scan_uploads(interval, visit, select, first_id));
}

Result<bool> ObjectIndex::scan_events(EventPosition& position, std::string_view end_key, size_t entry_count,
                                      EventVisitor visit) {
  return implementation_->finish_lookup(
      implementation_->begin_lookup().scan_events(position, end_key, entry_count, visit));
}

void ObjectIndex::freeze_mutations() {
  Implementation& state = *implementation_;
  if (has_exact_usage()) state.frozen_live_count = state.live.get_entry_count();
  if (state.memtable->empty()) return;
  state.frozen_memtables.push_back(std::exchange(state.memtable, std::make_shared<lsm::Memtable>()));
  state.absent_key.reset();
  state.rebuild_layers();
}

Task<Result<IndexCheckpoint>> ObjectIndex::write_checkpoint() {
  Implementation& state = *implementation_;
  const auto memtables = state.frozen_memtables;
  const std::optional<uint64_t> live_count = state.frozen_live_count;
  if (!memtables.empty()) ZS_CO_TRY(co_await state.runs.add_run({memtables.rbegin(), memtables.rend()}));
  state.frozen_memtables.erase(state.frozen_memtables.begin(), state.frozen_memtables.begin() + std::ssize(memtables));
  state.rebuild_layers();
  state.stored_live_count = live_count;
  for (const auto& memtable : memtables) {
    while (!memtable->empty()) {
      memtable->discard_entries(state.options.entries_per_step);
      if (!memtable->empty()) co_await state.runtime.wait_for_step();
    }
  }
  co_return state.runs.create_checkpoint();
}

Task<Result<bool>> ObjectIndex::merge_runs(MergeMode mode, size_t max_table_bytes) {
  Implementation& state = *implementation_;
  if (!has_exact_usage()) co_return false;
  if (state.memtable->empty() && state.frozen_memtables.empty()) state.stored_live_count = state.live.get_entry_count();
  co_return co_await state.runs.rewrite_next_table(state.stored_live_count, mode, max_table_bytes);
}

uint64_t ObjectIndex::estimate_garbage_bytes() const {
  const Implementation& state = *implementation_;
  return state.stored_live_count ? state.runs.estimate_garbage_bytes(*state.stored_live_count) : 0;
}

uint64_t ObjectIndex::count_unmerged_bytes() const {
  return has_exact_usage() ? implementation_->runs.count_unmerged_bytes() : 0;
}

void ObjectIndex::request_block_relocation(SegmentId segment_id) {
  implementation_->runs.request_relocation(segment_id);
}

void ObjectIndex::cancel_block_relocations() { implementation_->runs.cancel_relocations(); }

bool ObjectIndex::has_exact_usage() const { return implementation_->live.is_complete(); }

SegmentUsage ObjectIndex::get_segment_usage(SegmentId segment_id) const {
  const SegmentUsage chunks = implementation_->live.get_usage(segment_id);
  const SegmentUsage blocks = implementation_->store.get_usage(segment_id);
  return {.record_count = chunks.record_count + blocks.record_count,
          .payload_bytes = chunks.payload_bytes + blocks.payload_bytes};
}

bool ObjectIndex::is_chunk_live(RecordLocation location) const {
  ZS_CHECK(has_exact_usage());
  return implementation_->live.contains_chunk(location);
}

IndexStatistics ObjectIndex::get_statistics() const {
  const Implementation& state = *implementation_;
  const lsm::EntrySummary summary = state.runs.get_summary();
  IndexStatistics statistics{.object_count = summary.object_count + state.memtable->get_key_count(),
                             .memory_bytes = summary.byte_count + state.memtable->get_memory_bytes() +
                                             state.runs.get_discarded_marks().get_memory_bytes(),
                             .run_count = state.runs.get_runs().size()};
  for (const auto& memtable : state.frozen_memtables) {
    statistics.object_count += memtable->get_key_count();
    statistics.memory_bytes += memtable->get_memory_bytes();
  }
  const uint64_t entry_count = summary.object_count + summary.chunk_count + summary.tombstone_count +
                               summary.timed_deletion_count + summary.mark_count + summary.event_count;
  statistics.deleted_trip_bytes =
      summary.byte_count / std::max<uint64_t>(entry_count, 1) * summary.timed_deletion_count;
  if (has_exact_usage()) statistics.object_count = state.live.get_object_count();
  return statistics;
}

std::vector<std::shared_ptr<const void>> ObjectIndex::retain_tables() const {
  std::vector<std::shared_ptr<const void>> tables;
  for (const auto& run : implementation_->runs.get_runs())
    tables.insert(tables.end(), run->get_tables().begin(), run->get_tables().end());
  return tables;
}

std::optional<std::string> ObjectIndex::find_median_key() const {
  return lsm::find_median_key(implementation_->layers);
}

}  // namespace zonestore
