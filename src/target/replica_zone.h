#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "format/record_run.h"
#include "format/zone_footer.h"
#include "runtime/ready_or_task.h"
#include "target/drive_scheduler.h"

namespace zonestore {

// A pass over a larger summary is a background step.
inline constexpr size_t kRecordsPerStep = 512;

// The records of one replica in its zone. The summary is in memory until the footer is durable; afterwards it is read
// on demand and cached.
class ReplicaZone {
 public:
  enum class Creator : uint8_t { kThisBoot, kEarlierBoot };

  ReplicaZone(TargetContext& context, DriveScheduler& scheduler, ZoneId zone_id, const ZoneFormat& format,
              Creator creator);

  ZoneId get_zone_id() const { return zone_id_; }
  const ZoneFormat& get_format() const { return format_; }

  // Returns once every record is durable. A record that is stored or in flight is not written again.
  // Errors: kZoneFull and kCorruption (a payload does not match its CRC), which store nothing; kInvalidArgument (the
  // record numbers do not ascend, or one has other content); kIoError.
  // Requires: the zone is from this boot, write_footer() was not called, and `kind` is the same in every call.
  ReadyOrTask<Result<void>> write_records(std::span<const ZoneRecord> records, WriteKind kind);
  // Does nothing if the zone has a footer. Requires: no write is in flight.
  Task<Result<void>> write_footer();

  // Locates the footer of a zone from an earlier boot, or scans the zone. The next two are valid afterwards.
  Task<Result<void>> inspect_zone(IoPriority priority);
  uint32_t get_record_limit() const;
  // Whether a record that the summary lacks is certainly absent.
  bool is_summary_complete() const;
  const std::optional<FooterInfo>& get_footer() const { return footer_; }
  // Makes inspect_zone() look for the footer's last part at `offset` first. A wrong value costs one read.
  void set_footer_hint(uint32_t offset) { footer_hint_ = offset; }

  // The summary of an unsealed replica changes when the caller suspends.
  Task<Result<std::shared_ptr<const ZoneSummary>>> get_summary(IoPriority priority);
  // The result has at least the records from `first_record_number` to `first_record_number + record_count`, and
  // lacks none between those and its own record limit.
  Task<Result<std::shared_ptr<const ZoneSummary>>> get_partial_summary(uint32_t first_record_number,
                                                                       uint32_t record_count);
  // Omits the records that are no longer intact, and is then marked as damaged. Requires: no append is in flight.
  Task<Result<std::shared_ptr<const ZoneSummary>>> get_verified_summary();
  // Makes the next lookups read the footer and the offset pages from the drive.
  void evict_cached_footer() {
    cached_summary_.evict_value();
    cached_offsets_.evict_value();
  }
  // Returns no value if the lookup needs find_record(), which may read from the drive.
  std::optional<RecordSpan> find_cached_record(uint32_t record_number);
  Task<Result<RecordSpan>> find_record(uint32_t record_number, IoPriority priority);
  // Returns an empty buffer if the read needs read_bytes().
  Buffer try_read_inline(RecordSpan span, IoPriority priority) {
    return is_removed_ ? Buffer() : scheduler_.try_read_inline(zone_id_, span.offset, span.length, priority);
  }
  // A media error marks the replica as damaged.
  Task<Result<Buffer>> read_bytes(uint64_t offset, size_t length, IoPriority priority);

  // Whether any part of the zone is known to be unreadable, so that the replica must be replaced.
  bool is_damaged() const { return has_damaged_footer_ || has_damaged_data(); }
  // The header or a record may be unreadable.
  bool has_damaged_data() const;
  bool is_offline() const;
  // The footer or an offset page is corrupt, as after a torn append. A scan of the records replaces them.
  bool has_damaged_footer() const { return has_damaged_footer_; }
  // Whether a record below the record limit is missing. It is known once the summary has been read, as the scrubber
  // does.
  bool has_gap() const { return has_gap_; }
  // See ZoneSummary::has_recovered_gap. Requires: the zone is inspected.
  bool has_recovered_gap() const {
    return summary_ ? summary_->has_recovered_gap : footer_ && footer_->has_recovered_gap;
  }
  // The next superblock write makes the mark durable.
  void mark_damaged(std::string_view reason);
  // Call it before the zone is reset. Reads in flight and later reads fail.
  void mark_removed() { is_removed_ = true; }

 private:
  struct Run {
    std::span<const ZoneRecord> records;
    Buffer bytes;
    uint64_t offset = 0;  // Set once it is written.
  };
  using Runs = boost::container::small_vector<Run, 1>;

  Result<uint64_t> compute_used_capacity(std::span<const ZoneRecord> records, WriteKind kind) const;
  Result<void> encode_runs(std::span<const ZoneRecord> records, WriteKind kind, Runs& runs);
  Task<Result<void>> write_runs(Runs runs, uint32_t first_write_index, WriteKind kind);
  Task<Result<void>> write_run(Run& run, WriteKind kind);
  void add_to_summary(std::span<const ZoneRecord> records, uint64_t offset);
  Task<Result<void>> write_with_duplicates(std::span<const ZoneRecord> records, WriteKind kind);
  bool has_record(uint32_t record_number) const;
  bool is_in_flight(uint32_t record_number) const;
  uint32_t get_durable_count() const;
  size_t get_max_append_bytes() const;

  Result<void> check_not_removed() const;
  void mark_footer_damaged(std::string_view reason);
  void report_damage(std::string_view reason);
  ZoneReadFunction make_read_function(IoPriority priority);
  // Its reads return zeroes for a few unreadable blocks, which thus count as corrupt ones.
  ZoneReadFunction make_scan_function(IoPriority priority);
  Task<Result<Buffer>> read_around_errors(uint64_t offset, size_t length, IoPriority priority,
                                          std::shared_ptr<std::set<uint64_t>> unreadable_offsets);
  Task<Result<void>> rebuild_summary(IoPriority priority);
  Task<Result<std::shared_ptr<const ZoneSummary>>> load_summary(IoPriority priority);
  Task<Result<std::optional<OffsetPage>>> load_offset_page(uint32_t record_number, IoPriority priority);
  void cache_offset_table(const std::shared_ptr<OffsetTable>& table);

  TargetContext& context_;
  DriveScheduler& scheduler_;
  ZoneId zone_id_;
  ZoneFormat format_;
  bool is_damaged_ = false;
  bool has_damaged_footer_ = false;
  bool has_gap_ = false;
  bool is_removed_ = false;

  std::shared_ptr<ZoneSummary> summary_;  // Null if the zone has an intact footer or is not yet inspected.
  std::optional<FooterInfo> footer_;
  uint32_t footer_hint_ = 0;
  LruCache<OffsetTable>::Slot cached_offsets_;
  LruCache<const ZoneSummary>::Slot cached_summary_;
  Semaphore load_mutex_{1};

  Semaphore append_units_;
  uint64_t used_capacity_bytes_ = 0;
  uint32_t next_write_index_ = 0;
  // The records of each batch in flight, by first write index. A failed batch stays, without records.
  boost::container::flat_map<uint32_t, std::span<const ZoneRecord>> unsettled_batches_;
  uint32_t submitted_record_limit_ = 0;
  uint64_t submitted_end_offset_;  // The write pointer once every encoded run is written.
  Condition batch_ended_;
};

}  // namespace zonestore
