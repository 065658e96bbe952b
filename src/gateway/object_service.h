#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "gateway/caller.h"
#include "protocol/cluster_version.h"
#include "protocol/list_entries.h"
#include "protocol/range_call.h"
#include "runtime/ready_or_task.h"

namespace zonestore {

class ObjectReader;

// A request body.
class BodySource {
 public:
  virtual ~BodySource() = default;
  // Except in an append, it may be a lower bound while more than kMaxRequestPayloadSize bytes of it are unread.
  virtual uint64_t get_size() const = 0;
  // Returns exactly the next `length` bytes.
  virtual ReadyOrTask<Result<BufferChain>> read_bytes(size_t length) = 0;
  // Called once, after the last byte. Verifies the body; nothing becomes visible unless it succeeds.
  virtual ReadyOrTask<Result<BodyDigests>> finish_body() = 0;

  // The stored bytes that the body consists of, if any. If targets copy them, skip_bytes() replaces all read_bytes().
  virtual ObjectReader* get_stored_source() const { return nullptr; }
  virtual Task<Result<void>> skip_bytes() { co_return {}; }
};

// Streams one byte range of one version at one size, reading ahead within a memory budget.
class ObjectReader {
 public:
  virtual ~ObjectReader() = default;
  virtual const pb::ObjectInfo& get_object() const = 0;
  // The requested range, clamped to the object's size.
  virtual uint64_t get_start_offset() const = 0;
  virtual uint64_t get_end_offset() const = 0;
  // Returns verified bytes, or an empty chain at the end. No target is read before the first call.
  virtual Task<Result<BufferChain>> read_next() = 0;
  // Calls read_next() until `pending` has `size` bytes. Requires: that many remain.
  Task<Result<void>> read_at_least(size_t size, BufferChain& pending) {
    while (pending.size() < size) {
      ZS_CO_ASSIGN(BufferChain bytes, co_await read_next());
      if (bytes.empty()) co_return make_error(ErrorCode::kInternal, "the reader ended before size={}", size);
      pending.append(std::move(bytes));
    }
    co_return {};
  }
  // Lets the read continue after an overwrite or a delete, as far as memory and free zones permit. Call it at most
  // once, before read_next(). A copy must not: if it is part of a move, its success would delete the newer version.
  virtual void retain_version() {}
  // A paced reader reads only one small batch ahead.
  void set_paced(bool is_paced) { is_paced_ = is_paced; }

  // The mean length of the first chunks. Requires: read_next() has not been called.
  virtual uint64_t estimate_chunk_bytes() const = 0;
  // These two concern the same version, and do not affect read_next(). Errors: also kObjectChanged.
  // Returns the current locations of one or more chunks of the range, from the one that contains `offset`.
  virtual Task<Result<pb::ChunkPage>> locate_chunks(uint64_t offset) = 0;
  virtual Task<Result<std::unique_ptr<ObjectReader>>> open_range(uint64_t start_offset, uint64_t end_offset) = 0;

 protected:
  bool is_paced_ = false;
};

// Observes one version while it grows, across changes of its owner. It holds no bytes between calls.
class ObjectFollower {
 public:
  virtual ~ObjectFollower() = default;
  // As of the follower's creation.
  virtual const pb::ObjectInfo& get_object() const = 0;
  // The latest committed state that this thread knows. Once it is closed, the size is final.
  virtual uint64_t get_size() const = 0;
  virtual bool is_closed() const = 0;
  // Errors: kObjectChanged once it is known that the version was deleted or replaced.
  virtual Result<void> check_version() const = 0;
  // Resumes when that state changes, or after `timeout`. Errors: those of check_version().
  virtual Task<Result<void>> wait_for_change(Duration timeout) = 0;
  // Returns at most `max_bytes` verified bytes, and none if they are unavailable for now. Requires: `offset` is below
  // get_size(). Errors: kObjectChanged, kCorruption.
  virtual Task<Result<BufferChain>> read_bytes(uint64_t offset, uint64_t max_bytes) = 0;
};

struct ObjectName {
  std::string bucket;
  std::string key;                 // Not empty.
  const Caller* caller = nullptr;  // Who names the object. It outlives the call. Without it, a mutation is not fenced.
  // If not null, it receives the key's generation from each answer of the owner. It also outlives an ObjectReader.
  uint64_t* generation = nullptr;

  bool operator==(const ObjectName& other) const { return bucket == other.bucket && key == other.key; }
};

struct ByteRange {
  uint64_t start_offset = 0;
  uint64_t end_offset = std::numeric_limits<uint64_t>::max();
  uint64_t suffix_length = 0;  // If not 0, the range is the object's last bytes.
};

struct ListQuery {
  std::string bucket;
  std::string prefix;
  std::string delimiter;
  std::string start_after;          // A key, or a common prefix from the previous page.
  uint64_t start_after_upload = 0;  // If not 0, uploads of the key `start_after` with higher ids are included.
  uint32_t max_count = 1000;
  // If set, it is awaited before each range request but the first. Its error ends the listing.
  std::function<Task<Result<void>>()> report_progress;
};

struct ListPage {
  ListEntries entries;  // A common prefix has no value.
  bool is_truncated = false;
};

// The linearizable operations of the store, for any key, on one gateway thread. The S3 layer and the simulator's
// clients call it.
//
// While a range has no owner a call waits, for up to 4 s, then fails with kUnavailable or kOverloaded. A mutation that
// fails has no effect unless Error::is_outcome_unknown(). A full cluster refuses writes with kNoSpace.
// A mutation fails with kFenced if its caller may have given up on it; see Incarnation.
class ObjectService {
 public:
  virtual ~ObjectService() = default;

  // Errors: kAlreadyExists.
  virtual Task<Result<void>> create_bucket(std::string name, pb::BucketSettings settings, const Caller* caller) = 0;
  // Errors: kNoSuchBucket (from every operation below), kBucketNotEmpty.
  virtual Task<Result<void>> delete_bucket(std::string name, const Caller* caller) = 0;
  virtual Task<Result<std::vector<std::shared_ptr<const pb::Bucket>>>> list_buckets() = 0;
  virtual Task<Result<std::shared_ptr<const pb::Bucket>>> get_bucket(std::string name) = 0;
  // Returns the definition, or null, as of a few seconds ago. It sends no request, so unsigned requests may use it.
  virtual std::shared_ptr<const pb::Bucket> find_cached_bucket(std::string_view name) const = 0;
  virtual Task<Result<void>> update_bucket(std::string name, std::function<void(pb::BucketSettings&)> modify,
                                           const Caller* caller) = 0;

  // PUT, APPEND or UploadPart. The caller sets all of `write` but its key, body and digests. A retried append returns
  // the object as of the original append. Only a final append may be empty. `body` may be left partly read.
  virtual Task<Result<WriteResponse>> write_object(const ObjectName& name, WriteRequest& write, BodySource& body) = 0;
  virtual Task<Result<pb::ObjectInfo>> head_object(ObjectName name) = 0;
  virtual Task<Result<std::unique_ptr<ObjectReader>>> open_object(ObjectName name, ByteRange range) = 0;
  // Requires: Feature::kFollowing.
  virtual Task<Result<std::unique_ptr<ObjectFollower>>> follow_object(ObjectName name) = 0;
  // Returns the sizes of the `part_count` parts that a multipart upload made the version from. Errors: kObjectChanged.
  virtual Task<Result<std::vector<uint64_t>>> list_object_parts(ObjectName name, uint64_t version) = 0;
  // Succeeds for a missing key.
  virtual Task<Result<void>> delete_object(ObjectName name, pb::WriteConditions conditions) = 0;
  virtual Task<Result<void>> set_tags(ObjectName name, pb::ObjectAttributes tags, pb::WriteConditions conditions) = 0;
  // While an object is held, deleting or replacing it fails with kPermissionDenied.
  virtual Task<Result<void>> set_legal_hold(ObjectName name, bool is_held, pb::WriteConditions conditions) = 0;
  // After this, a deletion keeps the object if it has bytes beyond `extent`. See policy/copy_records.h.
  // Errors: kNoSuchKey; before Feature::kCopyRecords, kPreconditionFailed if the object has changed.
  virtual Task<Result<void>> record_moved_size(ObjectName name, pb::CopiedExtent extent, bool may_use_reserve) = 0;
  virtual Task<Result<ListPage>> list_objects(ListQuery query) = 0;

  // The caller sets the `attributes` and `checksum` of `upload`. Returns the upload's id.
  virtual Task<Result<uint64_t>> create_multipart(ObjectName name, pb::UploadInfo upload) = 0;
  virtual Task<Result<pb::UploadInfo>> get_multipart(ObjectName name, uint64_t multipart_id) = 0;
  // Returns the upload, then all its parts by part number.
  virtual Task<Result<std::vector<pb::UploadInfo>>> list_parts(ObjectName name, uint64_t multipart_id) = 0;
  // The object's version is the upload's id, by which the caller recognizes a retry after kNoSuchUpload.
  virtual Task<Result<pb::ObjectInfo>> complete_multipart(ObjectName name,
                                                          pb::CompleteMultipartOperation operation) = 0;
  virtual Task<Result<void>> abort_multipart(ObjectName name, uint64_t multipart_id) = 0;
  virtual Task<Result<ListPage>> list_multipart_uploads(ListQuery query) = 0;

  virtual Task<Result<pb::ObjectPlacement>> locate_object(ObjectName name) = 0;
  // Returns the S3 HOST:PORT of the key's owner from cached state, or an empty string.
  virtual std::string_view find_owner_endpoint(const ObjectName& name) const = 0;
  // Returns why this thread should not receive requests, or nothing if it should.
  virtual std::optional<std::string> get_unready_reason() const = 0;
  // Whether the service is unready because of a partition.
  virtual bool is_isolated() const { return false; }
  // See ClusterView.
  virtual ClusterVersion get_cluster_version() const = 0;
};

}  // namespace zonestore
