#include "target/record_reader.h"

#include <algorithm>

#include "format/binary_layout.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

// Reading a gap of this size costs less than another command.
constexpr uint64_t kMaxMergedGap = uint64_t{16} << 10;
constexpr uint64_t kMaxMergedLength = uint64_t{1} << 20;
constexpr size_t kCacheLineSize = 64;
constexpr size_t kPrefetchedBytes = 320;  // An envelope and typical metadata.

struct LocatedRead {
  ZoneRecordRead* read = nullptr;
  uint64_t replica_id = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  Buffer bytes = {};  // Empty unless the read has succeeded.
};

void decode_read(ZoneRecordRead& read, const Buffer& bytes) {
  const std::optional<RecordView> record = decode_record(bytes.view(), read.zone->get_format());
  if (!record || record->envelope.fields.record_number != read.record_number) {
    read.zone->mark_damaged(fmt::format("record_number={} has a bad envelope or metadata", read.record_number));
    return;
  }
  read.presence = pb::PRESENCE_PRESENT;
  read.record = {record->envelope.fields, record->metadata,
                 bytes.slice(kRecordEnvelopeSize + record->metadata.size(), record->payload.size()), bytes};
}

Task<> read_run(std::span<LocatedRead> run, IoPriority priority) {
  ReplicaZone& zone = *run.front().read->zone;
  const uint32_t block_size = zone.get_format().block_size;
  const uint64_t start = align_down(run.front().start, block_size);
  const Result<Buffer> bytes = co_await zone.read_bytes(start, align_up(run.back().end, block_size) - start, priority);
  if (!bytes) co_return;
  for (LocatedRead& located : run) {
    located.bytes = bytes->slice(located.start - start, located.end - located.start);
    // No cache has a drive's bytes. Decoding follows all reads, so that their misses overlap.
    for (size_t offset = 0; offset < std::min(kPrefetchedBytes, located.bytes.size()); offset += kCacheLineSize)
      __builtin_prefetch(located.bytes.data() + offset);
  }
}

size_t get_run_length(std::span<const LocatedRead> reads) {
  size_t length = 1;
  while (length < reads.size() && reads[length].read->zone == reads.front().read->zone &&
         reads[length].start <= reads[length - 1].end + kMaxMergedGap &&
         reads[length].end - reads.front().start <= kMaxMergedLength) {
    ++length;
  }
  return length;
}

// Sets each missing element of `spans`, unless the zone is unreadable. Requires: `reads` have one zone.
Task<> load_spans(std::span<const ZoneRecordRead> reads, std::span<std::optional<RecordSpan>> spans,
                  IoPriority priority) {
  for (size_t index = 0; index < reads.size(); ++index) {
    if (spans[index]) continue;
    const Result<RecordSpan> span = co_await reads[index].zone->find_record(reads[index].record_number, priority);
    if (!span) co_return;
    spans[index] = *span;
  }
}

// Runs load_spans() for each run of reads of one zone, concurrently.
Task<> load_missing_spans(std::span<const ZoneRecordRead> reads, std::span<std::optional<RecordSpan>> spans,
                          IoPriority priority) {
  TaskScope scope;
  for (size_t first = 0, count = 1; first < reads.size(); first += std::exchange(count, 1)) {
    if (!reads[first].zone || spans[first]) continue;
    while (first + count < reads.size() && reads[first + count].zone == reads[first].zone) ++count;
    scope.spawn(load_spans(reads.subspan(first, count), spans.subspan(first, count), priority));
  }
  co_await scope.join_tasks();
}

}  // namespace

Task<Result<void>> read_records(std::span<ZoneRecordRead> reads, IoPriority priority) {
  std::vector<std::optional<RecordSpan>> spans;
  spans.reserve(reads.size());
  for (const ZoneRecordRead& read : reads)
    spans.push_back(read.zone ? read.zone->find_cached_record(read.record_number) : std::nullopt);
  if (!std::ranges::all_of(spans, &std::optional<RecordSpan>::has_value))
    co_await load_missing_spans(reads, spans, priority);

  std::vector<LocatedRead> located;
  located.reserve(reads.size());
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < reads.size(); ++index) {
    ZoneRecordRead& read = reads[index];
    const std::optional<RecordSpan> span = spans[index];
    if (!span) continue;
    if (span->length > 0) {
      located.push_back(
          {&read, read.zone->get_format().replica_id, span->offset, uint64_t{span->offset} + span->length});
      total_bytes += span->length;
    } else if (read.zone->is_summary_complete()) {
      read.presence = pb::PRESENCE_ABSENT;
    }
  }
  if (total_bytes > kMaxReadExtentsBytes) {
    co_return make_error(ErrorCode::kTooLarge, "read of size={} exceeds {}", total_bytes, kMaxReadExtentsBytes);
  }
  std::ranges::sort(located, {}, [](const LocatedRead& read) { return std::pair(read.replica_id, read.start); });

  TaskScope scope;
  for (std::span<LocatedRead> remaining = located; !remaining.empty();) {
    const size_t length = get_run_length(remaining);
    scope.start_task(read_run(remaining.first(length), priority));
    remaining = remaining.subspan(length);
  }
  if (!scope.empty()) co_await scope.join_tasks();
  for (const LocatedRead& read : located) {
    if (!read.bytes.empty()) decode_read(*read.read, read.bytes);
  }
  co_return {};
}

Task<Result<void>> read_verified_records(std::span<ZoneRecordRead> reads, IoPriority priority) {
  ZS_CO_TRY(co_await read_records(reads, priority));
  for (ZoneRecordRead& read : reads) {
    if (read.presence != pb::PRESENCE_PRESENT || read.record.has_intact_payload()) continue;
    read.presence = pb::PRESENCE_UNKNOWN;
    read.zone->mark_damaged(fmt::format("record_number={} has a bad payload", read.record_number));
  }
  co_return {};
}

}  // namespace zonestore
