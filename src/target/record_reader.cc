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

// A read that waits for its drive.
struct PendingRead {
  ZoneRecordRead* read = nullptr;
  uint64_t replica_id = 0;
  uint64_t start = 0;
  uint64_t end = 0;
};

// No cache has a drive's bytes. Decoding follows all reads, so that their misses overlap.
void set_bytes(ZoneRecordRead& read, Buffer bytes) {
  for (size_t offset = 0; offset < std::min(kPrefetchedBytes, bytes.size()); offset += kCacheLineSize)
    __builtin_prefetch(bytes.data() + offset);
  read.bytes = std::move(bytes);
}

void decode_reads(std::span<ZoneRecordRead> reads) {
  for (ZoneRecordRead& read : reads) {
    if (read.bytes.empty()) continue;
    const std::optional<RecordView> record = decode_record(read.bytes.view(), read.zone->get_format());
    if (record && record->envelope.fields.record_number == read.record_number &&
        record->envelope.fields.get_record_size() == read.bytes.size()) {
      read.presence = Presence::kPresent;
      read.fields = record->envelope.fields;
    } else {
      read.bytes = {};
      read.zone->mark_damaged(fmt::format("record_number={} has a bad envelope or metadata", read.record_number));
    }
  }
}

Task<> read_run(std::span<const PendingRead> run, IoPriority priority) {
  ReplicaZone& zone = *run.front().read->zone;
  const uint32_t block_size = zone.get_format().block_size;
  const uint64_t start = align_down(run.front().start, block_size);
  const Result<Buffer> bytes = co_await zone.read_bytes(start, align_up(run.back().end, block_size) - start, priority);
  if (!bytes) co_return;
  for (const PendingRead& pending : run)
    set_bytes(*pending.read, bytes->slice(pending.start - start, pending.end - pending.start));
}

size_t get_run_length(std::span<const PendingRead> reads) {
  size_t length = 1;
  while (length < reads.size() && reads[length].read->zone == reads.front().read->zone &&
         reads[length].start <= reads[length - 1].end + kMaxMergedGap &&
         reads[length].end - reads.front().start <= kMaxMergedLength) {
    ++length;
  }
  return length;
}

Task<Result<void>> await_drives(std::span<ZoneRecordRead> reads, std::vector<PendingRead> pending_reads,
                                IoPriority priority) {
  std::ranges::sort(pending_reads, {}, [](const PendingRead& read) { return std::pair(read.replica_id, read.start); });
  TaskScope scope;
  for (std::span<const PendingRead> remaining = pending_reads; !remaining.empty();) {
    const size_t length = get_run_length(remaining);
    scope.start_task(read_run(remaining.first(length), priority));
    remaining = remaining.subspan(length);
  }
  co_await scope.join_tasks();
  decode_reads(reads);
  co_return {};
}

// Skips the reads that have no span.
ReadyOrTask<Result<void>> read_spans(std::span<ZoneRecordRead> reads, IoPriority priority) {
  std::vector<PendingRead> pending_reads;
  uint64_t total_bytes = 0;
  for (ZoneRecordRead& read : reads) {
    if (!read.span) continue;
    const auto [offset, length] = *read.span;
    total_bytes += length;
    if (length == 0) {
      if (read.zone->is_summary_complete()) read.presence = Presence::kAbsent;
    } else if (Buffer bytes = read.zone->try_read_inline({offset, length}, priority); !bytes.empty()) {
      set_bytes(read, std::move(bytes));
    } else {
      pending_reads.push_back({&read, read.zone->get_format().replica_id, offset, uint64_t{offset} + length});
    }
  }
  if (total_bytes > kMaxReadExtentsBytes)
    return make_error(ErrorCode::kTooLarge, "read of size={} exceeds {}", total_bytes, kMaxReadExtentsBytes);
  if (!pending_reads.empty()) return await_drives(reads, std::move(pending_reads), priority);
  decode_reads(reads);
  return {};
}

// Sets each missing span, unless the zone is unreadable. Requires: `reads` have one zone.
Task<> load_spans(std::span<ZoneRecordRead> reads, IoPriority priority) {
  for (ZoneRecordRead& read : reads) {
    if (read.span) continue;
    const Result<RecordSpan> span = co_await read.zone->find_record(read.record_number, priority);
    if (!span) co_return;
    read.span = *span;
  }
}

// Runs load_spans() concurrently for each run of reads of one zone.
Task<Result<void>> load_and_read_spans(std::span<ZoneRecordRead> reads, IoPriority priority) {
  TaskScope scope;
  for (size_t first = 0, count = 1; first < reads.size(); first += std::exchange(count, 1)) {
    if (!reads[first].zone || reads[first].span) continue;
    while (first + count < reads.size() && reads[first + count].zone == reads[first].zone) ++count;
    scope.spawn(load_spans(reads.subspan(first, count), priority));
  }
  co_await scope.join_tasks();
  co_return co_await read_spans(reads, priority);
}

}  // namespace

ReadyOrTask<Result<void>> read_records(std::span<ZoneRecordRead> reads, IoPriority priority) {
  bool has_every_span = true;
  for (ZoneRecordRead& read : reads) {
    if (!read.zone) continue;
    read.span = read.zone->find_cached_record(read.record_number);
    has_every_span &= read.span.has_value();
  }
  if (has_every_span) return read_spans(reads, priority);
  return load_and_read_spans(reads, priority);
}

Task<Result<void>> read_verified_records(std::span<ZoneRecordRead> reads, IoPriority priority) {
  ZS_CO_TRY(co_await read_records(reads, priority));
  for (ZoneRecordRead& read : reads) {
    if (read.presence != Presence::kPresent || read.get_record().has_intact_payload()) continue;
    read.presence = Presence::kUnknown;
    read.zone->mark_damaged(fmt::format("record_number={} has a bad payload", read.record_number));
  }
  co_return {};
}

}  // namespace zonestore
