#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "format/record_limits.h"
#include "protocol/events.pb.h"
#include "protocol/key_mark.h"
#include "protocol/object_fields.h"
#include "protocol/segment.pb.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

// Durable storage for index blocks of at most kMaxRecordPayloadSize bytes. Calls may be concurrent.
class BlockStore {
 public:
  virtual ~BlockStore() = default;
  virtual Task<Result<std::vector<RecordLocation>>> write_blocks(std::vector<Buffer> blocks) = 0;
  // The blocks are verified against their checksums. They may be slices of larger receive buffers.
  virtual Task<Result<std::vector<BufferChain>>> read_blocks(std::vector<RecordLocation> locations,
                                                             bool is_background) = 0;
};

// A chunk of an object's content, with links resolved.
struct ObjectChunk {
  uint64_t object_offset = 0;
  uint64_t stream = 0;
  uint64_t stream_offset = 0;
  RecordLocation location;
};

// The whole of `stream` is the object's content at `object_offset`.
struct StreamLink {
  uint64_t object_offset = 0;
  uint64_t stream = 0;
  uint64_t length = 0;
};

// The pair differs after each deletion of a key from all that the key had before. See mark_horizon.h.
struct MissingKeyHistory {
  uint64_t horizon_id = 0;
  int64_t mark_ms = 0;  // Of the key's last mark, also if it has expired. 0 unless it is above the horizon.
};

// At most one of `object`, `deleted_ms` and `removed_modified_ms` is set.
struct KeyState {
  std::optional<ObjectFields> object;
  std::string_view attributes;  // Valid until the caller suspends or changes the index.
  std::optional<int64_t> deleted_ms;
  uint64_t deleted_append_stamp = 0;
  std::optional<int64_t> removed_modified_ms;
  KeyMark mark;               // It may have expired.
  int64_t range_mark_ms = 0;  // Without an object: the key may have had a mark up to this time, which was discarded.
  MissingKeyHistory history;  // With an object, only `horizon_id` is set.
};

struct IndexCheckpoint {
  std::string state;                   // Names the runs. Its size is proportional to their number.
  std::vector<SegmentId> segment_ids;  // The segments that hold their blocks.
};

struct IndexSource {
  std::string state;
  pb::KeyInterval interval;  // Entries outside it are ignored.
};

struct SegmentUsage {
  uint64_t record_count = 0;
  uint64_t payload_bytes = 0;
};

struct IndexStatistics {
  uint64_t object_count = 0;  // Without entries with an empty object key. An estimate until has_exact_usage().
  uint64_t memory_bytes = 0;
  uint64_t run_count = 0;
  uint64_t deleted_trip_bytes = 0;  // Of their tombstones in the runs, estimated by the mean size of an entry.
};

// What a scan does with a stored upload entry, which may be dead. The parts and bodies of a multipart upload follow it,
// with the same version.
enum class UploadStep : uint8_t { kVisit, kSkipVersion, kStop };
using UploadSelector = absl::FunctionRef<UploadStep(std::string_view key, StreamId id)>;

// The first event that a scan has not visited.
struct EventPosition {
  std::string key;
  uint64_t sequence = 0;
};
using EventVisitor = absl::FunctionRef<void(std::string_view key, const pb::Event&)>;

// Which merges are due. Block relocations always are.
enum class MergeMode : uint8_t { kNone, kAmortized, kAllRuns };

// Tests reduce these values so that a small index has many blocks, tables and steps.
struct IndexOptions {
  size_t block_bytes = 65'280;           // A block ends at this size, so it usually fits a 64 KiB allocation.
  size_t table_bytes = size_t{8} << 20;  // A merge replaces its inputs in units of this size.
  size_t entries_per_step = 512;         // Background work yields after this many entries.
  size_t chunks_per_drop = 131'072;      // drop_stream() leaves the further chunks to background work.
};

// The committed objects, uploads and chunk locations of one range: an in-memory LSM tree whose runs have the same bytes
// in memory and in the BlockStore. Keys are index keys (protocol/keys.h).
class ObjectIndex {
 public:
  ObjectIndex(Runtime& runtime, BlockStore& store, pb::KeyInterval interval, IndexOptions options = {});
  ~ObjectIndex();

  // Reads only the block directories of the runs. `sources` are disjoint and ordered; a new range has none.
  Task<Result<void>> open_runs(std::vector<IndexSource> sources);
  // Loads every block, then counts the usage of each segment, in short steps, and waits for pending drops.
  // After an error, call it again.
  Task<Result<void>> load_all_blocks();

  // Mutations need no block, so that replay never waits. The caller has validated them.

  // Replaces the object. The chunks of the previous version stay until drop_stream().
  void put_object(std::string_view key, const pb::ObjectInfo& object);
  // Replaces every field of an existing object but `attributes`. The version is unchanged.
  void update_object(std::string_view key, const ObjectFields& object);
  void set_attributes(std::string_view key, std::string_view attributes);
  // With `deleted_ms`, find_key() reports the last two arguments for at least 8 days or until the next put_object().
  void remove_object(std::string_view key, std::optional<int64_t> deleted_ms, uint64_t append_stamp = 0);
  // find_key() reports `modified_ms` at least until its second has passed, or until the next put_object().
  void remove_recent_object(std::string_view key, int64_t modified_ms);
  // Adds an EncodedMark to the entry that the previous call has written: an object, or a deletion with `deleted_ms`.
  // The next change of that entry removes it, and so does a merge after kMarkLifetimeMs.
  void set_entry_mark(std::string_view key, std::string_view mark);
  // Stores the EncodedMark of a key that has no object, where no scan visits it.
  void put_missing_key_mark(std::string_view key, std::string_view mark);
  // Stores `hash`, which is not 0, beside those marks, and for as long as it would store `mark`.
  void put_former_md5(std::string_view key, uint32_t hash, std::string_view mark);
  // Precedes the submission of a deletion without a mark, whose object has a mark of `time_ms`, or none if that is 0.
  void record_discarded_mark(int64_t time_ms);
  // Follows the remove_object() or remove_recent_object() of such a deletion.
  void record_unmarked_deletion();
  // If the entries of put_missing_key_mark() and put_former_md5() exceed `max_bytes`, merges replace all of them by
  // KeyState::range_mark_ms.
  void limit_marks(uint64_t max_bytes);
  // Each is called at most once for a key and a sequence. An event that is removed before a checkpoint leaves no entry.
  void put_event(std::string_view key, const pb::Event& event);
  void remove_event(std::string_view key, uint64_t sequence);
  // Ends the retention of the bucket's deletion times. An IndexCheckpoint does not store that.
  void add_deleted_bucket(uint64_t bucket_id);
  bool is_bucket_deleted(uint64_t bucket_id) const;
  // Adds a chunk, or changes the location of the chunk at `offset`. It may precede the put_object() of its version.
  // `earlier_location`, if not null, is one that the chunk has had. If it is still live, it saves a search.
  void put_chunk(std::string_view key, StreamId id, uint64_t offset, RecordLocation location,
                 const RecordLocation* earlier_location = nullptr);
  void put_link(std::string_view key, uint64_t version, StreamLink link);
  void put_upload(std::string_view key, const pb::UploadInfo& upload);
  // Removes the upload entry and keeps its chunks.
  void remove_upload(std::string_view key, StreamId id);
  // Removes the stream's chunks, links and upload entry; for stream 0, those of every stream of the version. Nothing is
  // added to a dropped stream afterwards. Lookups see that at once. The drop of a very large stream then stays pending,
  // while background steps subtract its chunks from the usage.
  void drop_stream(std::string_view key, StreamId id);
  bool is_drop_pending(std::string_view key, StreamId id) const;
  // The chunks that get_segment_usage() counts so far. drop_stream() takes time for each one that it removes.
  uint64_t get_live_chunk_count() const;

  // Lookups are synchronous. One that needs a block that is not in memory fails with kUnavailable: await
  // load_missing_blocks() with no suspension in between, then repeat the lookup. Blocks are never evicted.

  Task<Result<void>> load_missing_blocks();
  Result<std::optional<pb::ObjectInfo>> find_object(std::string_view key);
  Result<KeyState> find_key(std::string_view key);
  // Whether put_former_md5() has stored `hash` within kMarkLifetimeMs, or limit_marks() may have discarded it.
  Result<bool> may_have_former_md5(std::string_view key, uint32_t hash);
  // Returns the modification time of the key's object, or INT64_MAX if there is none. Once `version` has been found
  // final, its time may be returned without a search, even after its deletion.
  Result<int64_t> estimate_modified_ms(std::string_view key, uint64_t version);
  Result<std::optional<pb::UploadInfo>> find_upload(std::string_view key, StreamId id);
  Result<std::optional<RecordLocation>> find_chunk(std::string_view key, StreamId id, uint64_t offset);
  // Returns the first `max_count` chunks that overlap [start_offset, end_offset), in order.
  Result<std::vector<ObjectChunk>> list_chunks(std::string_view key, uint64_t version, uint64_t start_offset,
                                               uint64_t end_offset, size_t max_count);
  Result<std::vector<StreamLink>> list_links(std::string_view key, uint64_t version);
  // Both visit entries in order (uploads by key, then id) until `visit` returns false. `visit` must not use the index.
  // kUnavailable may follow some visits; the repeated scan visits those entries again.
  // `visit_skipped` gets the keys that have entries but no object, such as deleted ones, and can also end the scan.
  Result<void> scan_objects(
      const pb::KeyInterval& interval, absl::FunctionRef<bool(std::string_view, const pb::ObjectInfo&)> visit,
      absl::FunctionRef<bool(std::string_view)> visit_skipped = [](std::string_view) { return true; });
  // The scan starts at `first_id` of the interval's first key.
  Result<void> scan_uploads(
      const pb::KeyInterval& interval, absl::FunctionRef<bool(std::string_view, const pb::UploadInfo&)> visit,
      UploadSelector select = [](std::string_view, StreamId) { return UploadStep::kVisit; }, StreamId first_id = {});
  // Visits the events among the next `entry_count` entries, by key and sequence, and advances `position` past them,
  // also before kUnavailable. Returns whether it has reached `end_key`.
  Result<bool> scan_events(EventPosition& position, std::string_view end_key, size_t entry_count, EventVisitor visit);

  // Fixes the contents of the next checkpoint: every mutation so far, and no later one.
  void freeze_mutations();
  // Writes the frozen mutations as a run. One call at a time. After an error they stay frozen for the next call.
  Task<Result<IndexCheckpoint>> write_checkpoint();
  // Performs one merge if any is due, in short steps, and returns whether it did. One call at a time; it may overlap
  // write_checkpoint(). The next checkpoint names the merged run. A large merge takes several calls, and none is due
  // before has_exact_usage(). `max_table_bytes` lowers IndexOptions::table_bytes for this call.
  Task<Result<bool>> merge_runs(MergeMode mode = MergeMode::kAmortized, size_t max_table_bytes = SIZE_MAX);
  // Returns about how many bytes a merge of all runs would free.
  uint64_t estimate_garbage_bytes() const;
  // Returns the size of all runs but the oldest. It bounds the bytes that are stored twice. 0 until
  // has_exact_usage().
  uint64_t count_unmerged_bytes() const;
  // Makes merge_runs() move the blocks that are stored in the segment.
  void request_block_relocation(SegmentId segment_id);
  void cancel_block_relocations();

  // True once load_all_blocks() has succeeded. From then on get_segment_usage() is exact, except that a pending
  // drop still counts some chunks and index blocks.
  bool has_exact_usage() const;
  // Counts live chunks, and the blocks of current runs and of runs being written.
  SegmentUsage get_segment_usage(SegmentId segment_id) const;
  // Whether the index locates a chunk there, without a search. It may also be true for a chunk of a pending drop.
  // Requires: has_exact_usage().
  bool is_chunk_live(RecordLocation location) const;
  IndexStatistics get_statistics() const;
  // Returns a key, above the interval's start, that divides the index's memory about evenly.
  std::optional<std::string> find_median_key() const;
  // Returns references that keep the blocks alive, so that the caller can free them gradually after the index.
  std::vector<std::shared_ptr<const void>> retain_tables() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zonestore
