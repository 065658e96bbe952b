#pragma once

#include <list>
#include <set>

#include "gateway/bucket_client.h"
#include "gateway/chunk_cache.h"
#include "gateway/object_service.h"
#include "gateway/read_window.h"

namespace zonestore {

// For the saved pages of all readers of one thread.
inline constexpr uint64_t kSavedPageBudgetBytes = uint64_t{64} << 20;

// What the readers of one thread share.
struct ReadServices {
  Runtime& runtime;
  ReadWindow& window;
  ChunkCache& cache;
  Semaphore& read_ahead_bytes;
  Semaphore& saved_page_bytes;
};

// Reads an object's chunks straight from the targets, and asks the owner only for their locations.
class ChunkReader final : public ObjectReader {
 public:
  // If `read` names a version and the key has another, fails with kObjectChanged.
  static Task<Result<std::unique_ptr<ObjectReader>>> open_object(ReadServices services, BucketClient client,
                                                                 std::string key, pb::ReadOperation read);

  ChunkReader(ReadServices services, BucketClient client, std::string key)
      : services_(services), client_(std::move(client)), key_(std::move(key)) {}

  const pb::ObjectInfo& get_object() const override { return object_; }
  uint64_t get_start_offset() const override { return start_offset_; }
  uint64_t get_end_offset() const override { return end_offset_; }
  Task<Result<BufferChain>> read_next() override;
  // Saves all remaining locations, and renews the lease on their segments. See RetainedChunks and ReadLeases. From then
  // on, a caller that stalls loses its read-ahead.
  void retain_version() override;
  uint64_t estimate_chunk_bytes() const override;
  Task<Result<pb::ChunkPage>> locate_chunks(uint64_t offset) override;
  Task<Result<std::unique_ptr<ObjectReader>>> open_range(uint64_t start_offset, uint64_t end_offset) override;

 private:
  struct Batch {
    uint64_t start_offset = 0;
    Semaphore::Permit memory;
    std::vector<BufferChain> chunks;  // Those in `uncached` are empty until they are read.
    RecordBatch uncached;
    uint64_t replica_id_sum = 0;  // Identifies the locations in `uncached`.
    bool has_ended = false;
    Result<void> outcome;
  };

  struct SavedPage {
    uint64_t end_offset = 0;
    std::string serialized_page;  // A pb::ChunkPage, which is several times larger when it is parsed.
    Semaphore::Permit memory;
  };

  void add_leased_segments(const pb::ChunkPage& page);
  Task<> renew_lease();
  bool save_page(const pb::ChunkPage& page, std::list<SavedPage>& pages);
  Task<Result<void>> save_pages(uint64_t offset, std::list<SavedPage>* pages);
  Task<> maintain_saved_pages(uint64_t offset);
  bool restore_page(uint64_t offset);
  void discard_batches();
  void release_read_ahead();
  Task<Batch> read_next_batch();
  Task<> schedule_batches();
  Task<Result<void>> fetch_page(uint64_t offset);
  Batch take_batch(uint64_t max_bytes, uint64_t& offset);
  Task<> read_batch(Batch* batch);
  Task<Result<void>> read_uncached_chunks(Batch& batch);

  ReadServices services_;
  BucketClient client_;
  std::string key_;
  pb::ObjectInfo object_;
  uint64_t reader_id_ = 0;  // 0 until retain_version().
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t position_ = 0;                 // Of the next byte to return.
  uint64_t slow_start_offset_ = 0;        // The read-ahead grows with the bytes that were returned from here on.
  std::optional<TimePoint> return_time_;  // While the caller handles the bytes that read_next() has returned.

  pb::ChunkPage page_;
  std::optional<uint64_t> refetch_position_;  // The last one at which a read failed.
  bool has_deleted_version_ = false;          // According to the owner's last answer.
  int next_chunk_index_ = 0;
  std::list<Batch> batches_;
  Semaphore::Permit returned_memory_;  // The caller holds the previous batch until its next call.
  bool is_scheduling_ = false;
  Condition batch_ended_;
  Condition batch_returned_;
  Condition chunks_retained_;  // A renewal has found that the version has ended, and that the owner has its chunks.
  std::list<SavedPage> saved_pages_;       // By ascending offset.
  std::set<uint64_t> leased_segment_ids_;  // Each renewal lists them, because the owner may have changed.
  TaskScope scope_;
  TaskScope retention_scope_;  // Runs renew_lease() and maintain_saved_pages(), which a failed batch must not cancel.
};

}  // namespace zonestore
