#include "target/scrubber.h"

#include "base/log.h"
#include "format/zone_header.h"
#include "target/record_reader.h"

namespace zonestore {
namespace {

constexpr Duration kMaxFirstPassDelay = 3s;
constexpr uint64_t kBatchBytes = uint64_t{512} << 10;

Task<> limit_rate(TargetContext& context, uint64_t size) {
  context.metrics.scrubbed_bytes.Increment(static_cast<double>(size));
  co_await context.runtime.sleep_for(Duration(1s) * size /
                                     std::max<uint64_t>(context.config.scrub_bytes_per_second, 1));
}

Task<Result<void>> scrub_zone(TargetContext& context, std::shared_ptr<ReplicaZone> zone) {
  co_await limit_rate(context, kMaxZoneHeaderSize);
  {
    ZS_CO_ASSIGN(const Buffer bytes, co_await zone->read_bytes(0, kMaxZoneHeaderSize, IoPriority::kBackground));
    if (const auto header = decode_zone_header(bytes.view()); !header) zone->mark_damaged(header.error().message);
  }
  ZS_CO_ASSIGN(const auto summary, co_await zone->get_summary(IoPriority::kBackground));
  const uint32_t record_limit = summary->get_record_limit();
  for (uint32_t next_record_number = 0; next_record_number < record_limit && !zone->is_damaged();) {
    std::vector<ZoneRecordRead> reads;
    uint64_t size = 0;
    for (auto entry = summary->records.lower_bound(next_record_number);
         entry != summary->records.end() && size < kBatchBytes; ++entry) {
      reads.push_back({.zone = zone, .record_number = entry->first});
      size += entry->second.fields.get_record_size();
      next_record_number = entry->first + 1;
    }
    ZS_CO_TRY(co_await read_verified_records(reads, IoPriority::kBackground));
    if (reads.front().presence != pb::PRESENCE_PRESENT) break;  // The replica is damaged or was reset.
    reads.clear();
    co_await limit_rate(context, size);
  }
  co_return {};
}

}  // namespace

Task<> scrub_drive(TargetContext& context, DriveStore& store) {
  for (Duration delay = std::min(kMaxFirstPassDelay, context.config.scrub_interval);;
       delay = context.config.scrub_interval) {
    co_await store.get_scheduler().get_damage_condition().wait_for(context.runtime, delay);
    std::vector<std::weak_ptr<StoredReplica>> replicas;
    for (const auto& [replica_id, replica] : store.get_replicas()) replicas.emplace_back(replica);
    for (const std::weak_ptr<StoredReplica>& reference : replicas) {
      const std::shared_ptr<StoredReplica> replica = reference.lock();
      if (!store.is_healthy() || !replica || !replica->zone) continue;
      if (const Result<void> scrubbed = co_await scrub_zone(context, replica->zone); !scrubbed) {
        log_debug("cannot scrub replica_id={:016x}: {}", replica->header.replica_id(), scrubbed.error().message);
      }
    }
  }
}

}  // namespace zonestore
