#include "target/record_reader.h"

#include <algorithm>

#include "format/binary_layout.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

// Reading a gap of this size costs less than another command.
constexpr uint64_t kMaxMergedGap = uint64_t{16} << 10;
constexpr uint64_t kMaxMergedLength = uint64_t{1} << 20;

struct LocatedRead {
  ZoneRecordRead* read = nullptr;
  uint64_t replica_id = 0;
  uint64_t start = 0;
  uint64_t end = 0;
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

Task<> read_run(std::span<const LocatedRead> run, IoPriority priority) {
  ReplicaZone& zone = *run.front().read->zone;
  const uint32_t block_size = zone.get_format().block_size;
  const uint64_t start = align_down(run.front().start, block_size);
  const Result<Buffer> bytes = co_await zone.read_bytes(start, align_up(run.back().end, block_size) - start, priority);
  if (!bytes) co_return;
  for (const LocatedRead& located : run) {
    decode_read(*located.read, bytes->slice(located.start - start, located.end - located.start));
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

}  // namespace

Task<Result<void>> read_records(std::span<ZoneRecordRead> reads, IoPriority priority) {
  std::vector<LocatedRead> located;
  located.reserve(reads.size());
  uint64_t total_bytes = 0;
  const ReplicaZone* unreadable_zone = nullptr;
  for (ZoneRecordRead& read : reads) {
    if (!read.zone || read.zone.get() == unreadable_zone) continue;
    Result<std::optional<RecordSpan>> found;
    if (const auto offsets = read.zone->get_cached_offsets()) {
      found = offsets->find_record(read.record_number);
    } else {
      found = co_await read.zone->find_record(read.record_number, priority);
    }
    if (!found) {
      unreadable_zone = read.zone.get();
    } else if (const std::optional<RecordSpan>& span = *found) {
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
  for (std::span<const LocatedRead> remaining = located; !remaining.empty();) {
    const size_t length = get_run_length(remaining);
    Task<> task = read_run(remaining.first(length), priority);
    remaining = remaining.subspan(length);
    if (remaining.empty()) {
      co_await task;
    } else {
      scope.spawn(std::move(task));
    }
  }
  co_await scope.join_tasks();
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
