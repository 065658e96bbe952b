#include "target/scrubber.h"

#include <cmath>
#include <utility>

#include "base/log.h"
#include "format/zone_header.h"
#include "target/record_reader.h"

namespace zonestore {
namespace {

constexpr Duration kMaxFirstPassDelay = 3s;
constexpr uint64_t kBatchBytes = uint64_t{512} << 10;
constexpr double kMaxRateJitter = 0.1;
constexpr Duration kPositionInterval = 1min;  // Storing the position costs a superblock write.

// Spaces the starts of reads, so that their duration does not lower the rate.
class ScrubPacer {
 public:
  ScrubPacer(TargetContext& context, const DriveGeometry& geometry)
      : context_(context), bytes_per_second_(compute_scrub_rate(context.config, geometry)) {
    // At equal rates, all drives of a target would load the summaries of their next zones at the same time.
    bytes_per_second_ *= 1 + (kMaxRateJitter * std::ldexp(context.runtime.generate_random(), -64));
  }

  Task<> record_read(uint64_t size) {
    constexpr Duration kMaxLag = 100ms;
    context_.metrics.scrubbed_bytes.Increment(static_cast<double>(size));
    next_time_ = std::max(next_time_, context_.runtime.get_time() - kMaxLag) +
                 std::chrono::ceil<Duration>(static_cast<double>(size) / bytes_per_second_ * 1s);
    co_await context_.runtime.sleep_until(next_time_);
  }

 private:
  TargetContext& context_;
  double bytes_per_second_;
  TimePoint next_time_ = context_.runtime.get_time();
};

// Verifies about kBatchBytes of the records from `*next_record_number`, advances that, and returns their size.
Task<Result<uint64_t>> verify_batch(std::shared_ptr<ReplicaZone> zone, const ZoneSummary& summary,
                                    uint32_t* next_record_number) {
  std::vector<ZoneRecordRead> reads;
  uint64_t size = 0;
  for (auto entry = summary.records.lower_bound(*next_record_number);
       entry != summary.records.end() && size < kBatchBytes; ++entry) {
    reads.push_back({.zone = zone, .record_number = entry->first});
    size += entry->second.fields.get_record_size();
    *next_record_number = entry->first + 1;
  }
  ZS_CO_TRY(co_await read_verified_records(reads, IoPriority::kBackground));
  for (const ZoneRecordRead& read : reads) {
    if (read.presence != Presence::kPresent)
      co_return make_error(ErrorCode::kUnavailable, "record_number={} is damaged or was reset", read.record_number);
  }
  co_return size;
}

// Without its own header, the replica is readable only until the target restarts.
Task<Result<void>> verify_header(std::shared_ptr<ReplicaZone> zone) {
  ZS_CO_ASSIGN(const Buffer bytes, co_await zone->read_bytes(0, kMaxZoneHeaderSize, IoPriority::kBackground));
  Result<pb::ZoneHeader> header = decode_zone_header(bytes.view());
  if (header && header->replica().replica_id() != zone->get_format().replica_id)
    header = make_error(ErrorCode::kCorruption, "zone header has replica_id={:016x}", header->replica().replica_id());
  if (header) co_return {};
  zone->mark_damaged(header.error().message);
  co_return std::unexpected(header.error());
}

Task<Result<void>> scrub_zone(ScrubPacer& pacer, std::shared_ptr<ReplicaZone> zone) {
  co_await pacer.record_read(kMaxZoneHeaderSize);
  ZS_CO_TRY(co_await verify_header(zone));
  ZS_CO_ASSIGN(const auto summary, co_await zone->get_summary(IoPriority::kBackground));
  const uint32_t record_limit = summary->get_record_limit();
  for (uint32_t next_record_number = 0; next_record_number < record_limit && !zone->has_damaged_data();) {
    ZS_CO_ASSIGN(const uint64_t size, co_await verify_batch(zone, *summary, &next_record_number));
    co_await pacer.record_read(size);
  }
  co_return {};
}

// Scrubs the replicas after the stored position, in the order of their ids.
Task<> finish_pass(TargetContext& context, DriveStore& store) {
  pb::Superblock& superblock = store.get_superblock_log().get_next_superblock();
  if (superblock.scrubbed_replica_id() != 0) {
    log_info("the scrub of drive={} resumes after replica_id={:016x}", store.get_name(),
             superblock.scrubbed_replica_id());
  }
  ScrubPacer pacer(context, store.get_geometry());
  TimePoint position_time = context.runtime.get_time();
  for (uint64_t replica_id = superblock.scrubbed_replica_id(); store.is_healthy();) {
    const auto entry = store.get_replicas().upper_bound(replica_id);
    if (entry == store.get_replicas().end()) break;
    replica_id = entry->first;
    if (!entry->second->zone) continue;
    if (const Result<void> scrubbed = co_await scrub_zone(pacer, entry->second->zone); !scrubbed)
      log_debug("cannot scrub replica_id={:016x}: {}", replica_id, scrubbed.error().message);
    if (context.runtime.get_time() - position_time < kPositionInterval) continue;
    position_time = context.runtime.get_time();
    superblock.set_scrubbed_replica_id(replica_id);
  }
  superblock.clear_scrubbed_replica_id();
}

}  // namespace

double compute_scrub_rate(const TargetConfig& config, const DriveGeometry& geometry) {
  return std::max(static_cast<double>(config.min_scrub_bytes_per_second),
                  static_cast<double>(geometry.get_capacity_bytes()) / to_seconds(config.max_scrub_duration));
}

Task<Result<pb::ScrubReplicaResponse>> continue_scrub(std::shared_ptr<StoredReplica> replica, uint64_t scrub_id) {
  constexpr int kBatchesPerRequest = 8;
  const std::shared_ptr<ReplicaZone> zone = replica->zone;
  if (std::exchange(replica->scrub_id, scrub_id) != scrub_id) {
    replica->scrubbed_record_limit = 0;
    zone->evict_cached_footer();
  }
  uint32_t next_record_number = replica->scrubbed_record_limit;
  const Result<void> header = co_await verify_header(zone);
  if (!header && !zone->has_damaged_data()) co_return std::unexpected(header.error());
  ZS_CO_ASSIGN(const auto summary, co_await zone->get_summary(IoPriority::kBackground));
  const auto is_complete = [&] {
    return zone->has_damaged_data() || next_record_number >= summary->get_record_limit();
  };
  for (int batch_index = 0; batch_index < kBatchesPerRequest && !is_complete(); ++batch_index) {
    const Result<uint64_t> size = co_await verify_batch(zone, *summary, &next_record_number);
    if (!size && !zone->has_damaged_data()) co_return std::unexpected(size.error());
    replica->scrub_id = scrub_id;
    replica->scrubbed_record_limit = next_record_number;
  }
  pb::ScrubReplicaResponse response;
  response.set_is_complete(is_complete());
  response.set_damaged(zone->has_damaged_data());
  response.set_has_damaged_footer(zone->has_damaged_footer());
  response.set_has_damaged_header(!header);
  co_return response;
}

Task<> scrub_drive(TargetContext& context, DriveStore& store) {
  for (Duration delay = std::min(kMaxFirstPassDelay, context.config.scrub_interval);;
       delay = context.config.scrub_interval) {
    co_await store.get_scheduler().get_damage_condition().wait_for(context.runtime, delay);
    if (store.is_healthy()) {
      if (const Result<void> repaired = co_await store.get_scheduler().repair_metadata(); !repaired)
        log_warning("cannot repair the metadata of drive={}: {}", store.get_name(), repaired.error().message);
    }
    co_await finish_pass(context, store);
  }
}

}  // namespace zonestore
