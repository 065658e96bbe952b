#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/record_envelope.h"
#include "simulation/checks/history.h"
#include "simulation/checks/row_checker.h"
#include "simulation/cluster/simulated_cluster.h"

namespace zonestore::simulation {

// Follows what is flushed on each drive by parsing the media, and believes no node. It reports a violation if:
// - a write is acknowledged or read before each of its chunks is flushed in three failure domains of one segment;
// - a reset leaves a chunk that is certainly live in fewer than three failure domains;
// - a replica that has records is reset while a range root lists it;
// - RowChecker rejects a record of a coded segment.
// A copy that a fault destroyed still counts for these checks. For a chunk in a coded segment, the domain count is the
// smallest number of failure domains whose loss destroys it. It must exceed parity_count if no replica has the chunk.
class DurabilityChecker {
 public:
  DurabilityChecker(SimulatedCluster& cluster, History& history);
  DurabilityChecker(const DurabilityChecker&) = delete;
  DurabilityChecker& operator=(const DurabilityChecker&) = delete;

  // Call it before the zone is damaged.
  void declare_zone_damaged(const SimulatedMedia& media, ZoneId zone_id);
  // Runs `replace`, which changes the whole content of the drive.
  void replace_drive(const SimulatedMedia& media, const std::function<void()>& replace);
  // Call it when the coordinator is restored from a snapshot, whose roots list replicas that may be reset.
  void ignore_roots() { checks_roots_ = false; }

  // Describes a live chunk that is not intact in three failure domains now. `includes_all_records` adds index
  // blocks and other records that may be live, but may also be dead or uncommitted, and damaged replicas in a root.
  std::optional<std::string> find_under_replicated_chunk(bool includes_all_records = false) const;
  // The same for live chunks, if a copy in a damaged zone counts for as long as its drive is not replaced.
  std::optional<std::string> find_chunk_with_missing_copy() const;
  // The same, if the copies on `unusable_drives` do not count.
  std::optional<std::string> find_chunk_with_unusable_copy(
      const std::set<const SimulatedMedia*>& unusable_drives) const {
    return find_live_chunk_without_redundancy(/*ignores_media_errors=*/true, unusable_drives);
  }
  uint64_t get_replacement_count() const { return replacement_count_; }
  // Describes a zone in use that a store without objects and uploads does not need.
  std::optional<std::string> find_leaked_zone() const;
  // Writes a line to the trace for each segment that occupies a zone.
  void trace_segments() const;

 private:
  struct Replica {
    pb::ReplicaHeader header;
    ZoneFormat format;
    const Node* node = nullptr;
    size_t failure_domain = 0;  // When it was written. A test may move the node afterwards.
    uint32_t target_id = 0;
    std::set<ChunkDigest> chunks;
    std::set<uint32_t> row_indexes;  // Only in a member of a coded segment.
    bool is_damaged = false;
    bool has_media_error = false;  // Damage other than by a replacement of the drive.
    bool is_reset = false;
  };
  // What is intact on the drives.
  struct Contents {
    std::map<ChunkDigest, std::set<const Replica*>> chunk_holders;
    std::set<std::pair<const Replica*, uint32_t>> rows;
  };
  struct Redundancy {
    bool is_sufficient() const { return domain_count >= required_count; }

    size_t domain_count = 0;
    size_t required_count = 0;
  };
  using RowPredicate = std::function<bool(const Replica&, uint32_t row_index)>;
  struct Zone {
    Replica* replica = nullptr;
    std::string partial_record;  // The end of the last parsed write, which a packed run continues.
    size_t parsed_write_count = 0;
  };
  struct Drive {
    const Node* node = nullptr;
    const SimulatedMedia* media = nullptr;
    std::vector<Zone> zones;
    bool has_damaged_superblock = false;
    bool had_damaged_superblock = false;     // Before any replacement.
    std::set<uint64_t> reset_replica_ids{};  // Since the drive was last replaced.
  };

  Drive& get_drive(const SimulatedMedia& media);
  Replica* mark_zone_damaged(Drive& drive, ZoneId zone_id);
  void parse_header(Drive& drive, ZoneId zone_id);
  void parse_flushed_writes(Drive& drive);
  void check_visible_write(std::string_view event, const Operation& write);
  void parse_records(Zone& zone, std::string_view bytes);
  size_t count_domains_in_best_segment(const ChunkDigest& chunk);
  void check_reset(Drive& drive, ZoneId zone_id);
  // `holders` have the chunk whole.
  Redundancy measure_redundancy(const ChunkDigest& chunk, const std::set<const Replica*>& holders,
                                const RowPredicate& has_row, bool uses_current_domains) const;
  // Returns the replicas of the segment that must have the same records, including `replica`.
  std::vector<const Replica*> list_equal_replicas(const Replica& replica) const;
  std::set<uint64_t> list_root_replica_ids() const;
  static void add_intact_records(const Drive& drive, ZoneId zone_id, Contents& contents);
  // Without `segment_id`, it counts the copies in every segment.
  Contents list_intact_contents(std::optional<SegmentId> segment_id,
                                const std::set<const SimulatedMedia*>& unusable_drives = {}) const;
  Redundancy measure_redundancy(const ChunkDigest& chunk, Contents& contents) const;
  std::optional<std::string> find_live_chunk_without_redundancy(
      bool ignores_media_errors, const std::set<const SimulatedMedia*>& unusable_drives = {}) const;

  SimulatedCluster& cluster_;
  const History& history_;
  bool checks_roots_ = true;
  uint64_t replacement_count_ = 0;
  std::deque<Drive> drives_;
  RowChecker rows_;
  std::map<uint64_t, Replica> replicas_;
  std::map<SegmentId, std::vector<const Replica*>> replicas_by_segment_;
  std::map<ChunkDigest, std::vector<const Replica*>> replicas_by_chunk_;
  std::map<ChunkDigest, const Operation*> acknowledged_chunks_;
};

}  // namespace zonestore::simulation
