#pragma once

#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "protocol/record_fields.h"
#include "protocol/target.pb.h"

// The messages that carry or name records; target.proto has the other requests to targets. Each is encoded as its
// fields in declaration order, as little-endian structs without padding. A list is preceded by its size in bytes
// (uint32). decode() fails with kCorruption or kInvalidArgument.
namespace zonestore {

// The fields of pb::Replica.
struct ReplicaName {
  ReplicaName() = default;
  ReplicaName(const pb::Replica& replica)  // NOLINT(google-explicit-constructor)
      : replica_id(replica.replica_id()),
        drive_id(replica.drive_id()),
        boot_id(replica.boot_id()),
        target_id(replica.target_id()) {}

  uint64_t replica_id = 0;
  uint64_t drive_id = 0;
  uint64_t boot_id = 0;
  uint32_t target_id = 0;
  uint32_t reserved = 0;
};

// Records without their payloads: the RecordFields of each, followed by its metadata. A received list is read in place.
class RecordList {
 public:
  struct Entry {
    RecordFields fields;
    std::string_view metadata;
  };

  class Iterator {
   public:
    explicit Iterator(const char* position) : position_(position) {}
    Entry operator*() const {
      RecordFields fields;
      std::memcpy(&fields, position_, sizeof(fields));
      return {fields, {position_ + sizeof(fields), fields.metadata_length}};
    }
    void operator++() { position_ = (**this).metadata.end(); }
    bool operator==(const Iterator&) const = default;

   private:
    const char* position_;
  };

  // Ignores `fields.metadata_length`. Requires: the list was not decoded.
  void add_record(RecordFields fields, std::string_view metadata = {});
  // Keeps the capacity. Requires: the list was not decoded.
  void clear();
  // The entries stay valid if the list is moved.
  Result<void> decode(Buffer bytes);

  size_t size() const { return record_count_; }
  std::string_view view() const { return decoded_bytes_.empty() ? added_bytes_ : decoded_bytes_.view(); }
  Iterator begin() const { return Iterator(view().begin()); }
  Iterator end() const { return Iterator(view().end()); }

 private:
  std::string added_bytes_;
  Buffer decoded_bytes_;
  size_t record_count_ = 0;
};

// The RPC payload is the records' payloads, concatenated. The reply means that every record is durable, and that the
// replica was unsealed when the request arrived. Without records it checks only the latter, with no drive I/O.
// Errors: kFenced (sealed, unknown replica or another boot_id), kZoneFull, kCorruption, kIoError.
struct AppendRecordsRequest {
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  ReplicaName replica;
  uint64_t root_sequence = 0;  // The last RangeRoot.sequence that the writer saw committed.
  RecordList records;          // In ascending order of record number.
};

struct SpaceResponse {
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  pb::TargetSpace space;
  int64_t unix_time_ms =
      0;  // The target's clock. It is encoded only if it is not 0, which needs Feature::kTargetTimes.
};

// Reads whole records. The reply's payload is the payloads of the present records, concatenated in request order.
// The caller verifies them against payload_crc32c.
struct ReadExtentsRequest {
  struct Extent {
    uint64_t replica_id = 0;
    uint64_t drive_id = 0;
    uint32_t first_record_number = 0;
    uint32_t record_count = 0;
  };

  // Extends the last extent if the record follows it.
  void add_record(const ReplicaName& replica, uint32_t record_number);
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  bool is_background = false;
  bool includes_metadata = false;
  std::vector<Extent> extents;
};

enum class Presence : uint8_t {
  kPresent,
  kAbsent,
  kUnknown,  // Damage, or a drive that is failed, stale or not the listed one.
};

struct ReadExtentsResponse {
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  // One element of each per requested record. A record that is not present has no payload.
  std::vector<Presence> presences;
  RecordList records;
};

// Makes the target copy records into its unsealed replica `destination`, from a local replica of the source if it has
// one and otherwise from a peer, verifying checksums and trying the other replicas for a damaged or missing record.
// Only record_number changes. The reply means that every record is durable.
struct CopyRecordsRequest {
  // The elements of `source_replicas` that belong to one segment, or else one element of `coded_segments`.
  struct Source {
    static constexpr uint32_t kCoded = UINT32_MAX;  // As replica_count.

    bool is_coded() const { return replica_count == kCoded; }

    uint32_t first_index = 0;
    uint32_t replica_count = 0;
  };
  struct Record {
    Source source;
    uint32_t record_number = 0;
  };

  template <typename Replicas>
  Source add_source(const Replicas& replicas) {
    const auto first_index = static_cast<uint32_t>(source_replicas.size());
    source_replicas.insert(source_replicas.end(), replicas.begin(), replicas.end());
    return {first_index, static_cast<uint32_t>(source_replicas.size() - first_index)};
  }
  Source add_segment(pb::Segment segment);
  // Empty for a coded source.
  std::span<const ReplicaName> get_replicas(Source source) const {
    if (source.is_coded()) return {};
    return std::span(source_replicas).subspan(source.first_index, source.replica_count);
  }
  Buffer encode() const;
  Result<void> decode(Buffer bytes);

  ReplicaName destination;
  uint64_t root_sequence = 0;
  uint32_t first_record_number = 0;
  // The space that the copy will free, in percent of its size, by which the target paces it. 0 if it is urgent.
  uint32_t freed_percent = 0;
  std::vector<ReplicaName> source_replicas;
  std::vector<Record> records;  // Element i becomes first_record_number + i.
  // Their ids, codings and replicas. A record that its data member does not supply is decoded from the others.
  // Unless there are none, they are encoded as a list of their sizes, and a list of their serialized bytes.
  std::vector<pb::Segment> coded_segments;
};

}  // namespace zonestore
