#include "target/target_context.h"

namespace zonestore {
namespace {

prometheus::Counter* get_written_counter(const char* kind) {
  return &get_counter("zonestore_drive_written_bytes_total", "Bytes appended to drives, padding included.",
                      {{"kind", kind}});
}

prometheus::Counter& get_read_counter(const char* priority) {
  return get_counter("zonestore_drive_read_bytes_total", "Bytes read from drives.", {{"priority", priority}});
}

prometheus::Counter* get_copied_counter(const char* purpose, const char* source) {
  return &get_counter("zonestore_copy_bytes_total", "Payload bytes fetched for CopyRecords and CopyReplica.",
                      {{"purpose", purpose}, {"source", source}});
}

}  // namespace

WriteKind get_write_kind(const pb::ReplicaHeader& header) {
  if (header.is_repair_copy()) return WriteKind::kRepair;
  if (header.kind() == pb::SEGMENT_KIND_LOG) return WriteKind::kLog;
  return header.kind() == pb::SEGMENT_KIND_CHECKPOINT ? WriteKind::kCheckpoint : WriteKind::kSurvivor;
}

TargetMetrics::TargetMetrics()
    : foreground_read_bytes(get_read_counter("foreground")),
      background_read_bytes(get_read_counter("background")),
      scrubbed_bytes(get_counter("zonestore_scrubbed_bytes_total", "Record bytes verified by the scrubber.")),
      fenced_appends(get_counter("zonestore_fenced_appends_total", "Appends and read barriers rejected as fenced.")),
      damaged_replicas(get_counter("zonestore_damaged_replicas_total", "Replicas found to be damaged.")),
      evicted_replicas(get_counter("zonestore_evicted_replicas_total", "Replicas sealed to free an active zone slot.")),
      zone_resets(get_counter("zonestore_zone_resets_total", "Zones reset.")),
      drive_errors(get_counter("zonestore_drive_errors_total", "Drive commands that failed with an I/O error.")),
      flush_seconds(get_latency_histogram("zonestore_drive_flush_seconds",
                                          "Duration of drive flushes and of appends that need none.")),
      free_zones(get_gauge("zonestore_target_free_zones", "Empty zones of the healthy drives.")),
      total_zones(get_gauge("zonestore_target_zones", "Usable zones of the healthy drives.")),
      unhealthy_drives(get_gauge("zonestore_target_unhealthy_drives", "Drives that are failed, stale or foreign.")),
      written_bytes{get_written_counter("log"), get_written_counter("checkpoint"), get_written_counter("survivor"),
                    get_written_counter("repair"), get_written_counter("metadata")},
      copied_bytes{{{get_copied_counter("gc", "remote"), get_copied_counter("gc", "local")},
                    {get_copied_counter("repair", "remote"), get_copied_counter("repair", "local")}}} {}

void TargetMetrics::count_written_bytes(WriteKind kind, size_t size) const {
  written_bytes.at(std::to_underlying(kind))->Increment(static_cast<double>(size));
}

void TargetMetrics::count_copied_bytes(WriteKind kind, bool is_local, size_t size) const {
  copied_bytes.at(kind == WriteKind::kRepair ? 1 : 0).at(is_local ? 1 : 0)->Increment(static_cast<double>(size));
}

}  // namespace zonestore
