#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "runtime/runtime.h"

namespace zonestore::simulation {

struct Tags {
  uint64_t id = 0;
  bool matches_expiry_rule = false;
  bool has_hold = false;

  bool permits_expiry() const { return matches_expiry_rule && !has_hold; }
  auto operator<=>(const Tags&) const = default;
};

// An ETag, and the state that it stands for.
struct ObjectIdentity {
  uint64_t writer_id = 0;
  uint64_t size = 0;
  std::string etag;

  bool operator==(const ObjectIdentity&) const = default;
};

enum class RequestKind : uint8_t { kRead, kPut, kAppend, kDelete, kSetTags, kLiftHold, kRestore };

// A request for one key. GET, HEAD and each key that a LIST covers are kRead; a multipart completion is kPut.
// kRestore has the `writer_id` of the version that it restores, and its listed size in `if_size`.
struct Request {
  RequestKind kind = RequestKind::kRead;
  uint64_t writer_id = 0;  // Unique to a request that may create a version, and stored in that version's attributes.
  BufferChain body;        // One buffer for each part.
  uint64_t append_offset = 0;
  bool is_final = false;
  Tags tags;
  bool if_absent = false;
  std::optional<ObjectIdentity> if_match;
  std::optional<uint64_t> if_size;  // A trip that is deleted with it is not kept, so its chunks are dead at once.
  bool forbids_recreation = false;
};

enum class Outcome : uint8_t {
  kUnknown,  // It may take effect at any time after its invocation, or never.
  kNoEffect,
  kSucceeded,
  kNotFound,
  kPreconditionFailed,
  kAppendRejected,  // A wrong offset, or a final object.
  kHeld,            // A legal hold prevents the deletion or replacement.
};

// What a response reveals about the object, as of the end of its request.
struct Observation {
  std::optional<uint64_t> version;
  std::optional<uint64_t> size;
  std::optional<uint64_t> writer_id;
  std::optional<Tags> tags;
  std::optional<bool> is_final;
  bool is_bucket_missing = false;
  std::string etag;
  uint64_t bytes_offset = 0;
  BufferChain bytes;
};

struct Operation {
  std::string key;
  Request request;
  Outcome outcome = Outcome::kUnknown;
  Observation observation;
  // Indexes in the total order of invocations and completions.
  uint64_t invocation_index = 0;
  uint64_t completion_index = UINT64_MAX;
  Duration invocation_time{};
  Duration completion_time{};
};

std::string format_operation(const Operation& operation);
// Returns whether the requests have the same effect in every state.
bool are_interchangeable(const Request& left, const Request& right);

struct DeletedVersion {
  auto operator<=>(const DeletedVersion&) const = default;

  uint64_t size = 0;
  Tags tags;
  bool is_final = false;
  std::vector<const Operation*> writes;
};

// By writer_id: every state in which any model of the key has deleted that version. It has entries only for the
// versions that are restored. If each model had its own, their product over all versions would be the number of states.
using DeletedVersions = std::map<uint64_t, std::set<DeletedVersion>>;

// The sequential specification of one key. It refers to the operations that were applied to it.
class ObjectModel {
 public:
  explicit ObjectModel(DeletedVersions* deleted_versions = nullptr) : deleted_versions_(deleted_versions) {}

  void remove_object();
  // A restore has one variant for each state in which its version may have been deleted.
  size_t count_variants(const Operation& operation) const;
  // Returns false, and leaves the model unspecified, if the operation's response is impossible in this state.
  bool apply_operation(const Operation& operation, size_t variant_index = 0);
  // Returns whether a lifecycle rule may delete the object if it was last written at or before `cutoff_time`.
  bool can_expire(Duration cutoff_time) const;
  std::string format_state() const;

  auto operator<=>(const ObjectModel&) const = default;

 private:
  bool exists() const { return !writes_.empty(); }
  Outcome execute_request(const Operation& operation);
  Outcome execute_append(const Operation& operation);
  Outcome execute_restore(const Operation& operation, size_t variant_index);
  bool has_identity(const ObjectIdentity& identity) const;
  void add_write(const Operation& operation);
  bool matches_observation(const Observation& observation);
  bool contains_bytes(uint64_t offset, const BufferChain& bytes) const;

  uint64_t size_ = 0;
  uint64_t version_ = 0;  // The store chooses it, so it is 0 until a response reveals it.
  Tags tags_;
  bool is_held_ = false;
  bool is_final_ = false;
  std::vector<const Operation*> writes_;  // Their bodies, concatenated, are the content.
  DeletedVersions* deleted_versions_;
};

}  // namespace zonestore::simulation
