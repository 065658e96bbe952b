#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/cluster_version.h"
#include "target/drive_inventory.h"
#include "target/zone_allocator.h"

namespace zonestore {

// A drive's identity and superblock. A zoned drive has no block to overwrite, so versions are appended to one zone,
// which is replaced by any free zone when it fills.
class SuperblockLog {
 public:
  SuperblockLog(DriveScheduler& scheduler, ZoneAllocator& allocator) : scheduler_(scheduler), allocator_(allocator) {}

  void load_inventory(const DriveInventory& inventory);

  const pb::DriveIdentity& get_identity() const { return identity_; }
  // Its write count and generations are durable.
  const pb::Superblock& get_superblock() const { return stored_; }
  // What the next write stores.
  pb::Superblock& get_next_superblock() { return next_; }
  const pb::Superblock& get_next_superblock() const { return next_; }
  ClusterVersion get_cluster_version() const { return decode_cluster_version(stored_.membership().cluster_version()); }
  // Makes the next write store `version`, in a new zone whose header states it. Returns false, and changes nothing, if
  // the drive has no free zone.
  bool request_cluster_version(const ClusterVersion& version);
  FooterHints& get_footer_hints() { return footer_hints_; }
  // Copies DriveScheduler::get_damaged_replica_ids() to the next superblock, and returns whether that added an id.
  // Requires: no write is in flight.
  bool update_damaged_replicas();
  // Later writes record these replicas as lost, and their offline zones as retired. The next mount cannot read such a
  // zone's header, and would otherwise have to count every missing replica as damaged.
  void set_offline_replicas(std::map<ZoneId, uint64_t> replica_ids) { offline_replica_ids_ = std::move(replica_ids); }
  // Whether the scrub position, the damaged replicas or the footer hints have changed.
  bool has_unsaved_changes() const;

  // Increments the write count. After an error the previous version remains valid. Overlapping calls take turns.
  Task<Result<void>> write_superblock();
  // Also replaces a zone that the next mount would skip. Otherwise, the lack of a free zone is not an error.
  Task<Result<void>> rewrite_superblock();

 private:
  Task<> abandon_zone(ZoneId zone_id);
  Task<Result<ZoneId>> prepare_zone(size_t append_bytes, uint32_t cluster_version);

  DriveScheduler& scheduler_;
  ZoneAllocator& allocator_;
  pb::DriveIdentity identity_;
  pb::Superblock stored_;
  pb::Superblock next_;
  FooterHints footer_hints_;
  Semaphore write_mutex_{1};
  std::optional<ZoneId> zone_id_;
  uint32_t zone_cluster_version_ = 0;  // In the header of `zone_id_`.
  bool has_replica_header_ = false;    // In the zone of `stored_`, after a misdirected write.
  std::vector<ZoneId> obsolete_zone_ids_;
  std::map<ZoneId, uint64_t> offline_replica_ids_;
};

}  // namespace zonestore
