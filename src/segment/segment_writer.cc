#include "segment/segment_writer.h"

#include "base/crc.h"
#include "base/probe.h"
#include "protocol/committed_records.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxBatchBytes = uint64_t{512} * 1024;
constexpr uint64_t kMaxBytesInFlight = 4 * kMaxBatchBytes;
// Doubles with each failure of a batch, so that a cluster that is slow everywhere still makes progress.
constexpr Duration kFirstAppendTimeout = 400ms;
constexpr int kMaxFailureCount = 5;

uint64_t get_footprint(const RecordData& record, uint32_t block_size) {
  return get_record_footprint(record.metadata.size(), record.payload.size(), block_size);
}

}  // namespace

struct SegmentWriter::OpenSegment : AllocatedSegment {
  bool has_capacity(const RecordData& record) const {
    return used_bytes + get_footprint(record, segment.block_size()) <= segment.capacity_bytes();
  }

  RecordLocation add_record(const RecordData& record, RecordList& records) {
    used_bytes += get_footprint(record, segment.block_size());
    const RecordFields fields{.record_number = next_record_number++,
                              .payload_length = static_cast<uint32_t>(record.payload.size()),
                              .payload_crc32c = compute_crc32c(record.payload)};
    records.add_record(fields, record.metadata);
    return {segment.segment_id(), fields.record_number, fields.payload_length};
  }

  uint64_t used_bytes = 0;
  uint32_t next_record_number = 0;
  uint32_t sent_record_limit = 0;
  uint32_t pending_append_count = 0;
};

struct SegmentWriter::Call {
  std::vector<RecordData> records;
  std::vector<RecordLocation> locations;
  std::vector<SegmentPin> pins;
  Result<void> outcome;
};

SegmentWriter::SegmentWriter(SegmentServices& services, SegmentAllocator& allocator,
                             std::function<void(const pb::Segment&)> on_segment_written)
    : services_(services),
      allocator_(allocator),
      on_segment_written_(std::move(on_segment_written)),
      bytes_in_flight_(kMaxBytesInFlight) {}

Task<Result<std::vector<RecordLocation>>> SegmentWriter::write_records(std::vector<RecordData> records) {
  for (const RecordData& record : records) {
    if (record.metadata.size() + record.payload.size() > kMaxRecordContentSize) {
      co_return make_error(ErrorCode::kTooLarge, "metadata_size={} plus payload_size={} exceeds {}",
                           record.metadata.size(), record.payload.size(), kMaxRecordContentSize);
    }
  }
  Call call{.records = std::move(records)};
  call.locations.resize(call.records.size());
  TaskScope scope;
  for (size_t end_index = 0; end_index < call.records.size() && call.outcome;) {
    const size_t first_index = end_index;
    uint64_t byte_count = 0;
    while (end_index < call.records.size() && byte_count < kMaxBatchBytes) {
      byte_count += get_footprint(call.records[end_index++], /*block_size=*/512);
    }
    Semaphore::Permit permit = co_await bytes_in_flight_.acquire(byte_count);
    scope.spawn([this, &call, first_index, end_index, permit = std::move(permit)]() -> Task<> {
      Result<void> outcome = co_await write_batch(&call, first_index, end_index);
      if (!outcome) call.outcome = std::move(outcome);
    });
  }
  co_await scope.join_tasks();
  ZS_CO_TRY(call.outcome);
  co_return std::move(call.locations);
}

uint64_t SegmentWriter::get_free_bytes() const {
  return open_ == nullptr ? 0 : open_->segment.capacity_bytes() - open_->used_bytes;
}

void SegmentWriter::retire_segment(SegmentId segment_id) {
  if (open_ != nullptr && open_->segment.segment_id() == segment_id) retire_open_segment();
}

void SegmentWriter::retire_open_segment() {
  if (open_ == nullptr) return;
  if (open_->pending_append_count == 0) allocator_.seal_segment(open_->segment);
  open_.reset();
}

Task<Result<void>> SegmentWriter::write_batch(Call* call, size_t first_index, size_t end_index) {
  int failure_count = 0;
  while (first_index < end_index) {
    ZS_CO_ASSIGN(const std::shared_ptr<OpenSegment> open, co_await open_segment(&call->records[first_index]));
    call->pins.push_back(open->pin);
    AppendRecordsRequest request;
    BufferChain payload;
    size_t index = first_index;
    for (; index < end_index && open->has_capacity(call->records[index]); ++index) {
      call->locations[index] = open->add_record(call->records[index], request.records);
      payload.append(call->records[index].payload);
    }
    const Result<void> outcome = co_await append_records(open, std::move(request), std::move(payload),
                                                         kFirstAppendTimeout * (1 << failure_count));
    if (outcome) {
      first_index = index;
    } else if (++failure_count == kMaxFailureCount || zone_class_ < pb::ZONE_CLASS_OVERFLOW) {
      co_return outcome;
    }
  }
  co_return {};
}

// Returns a segment that has capacity for `first_record`.
Task<Result<std::shared_ptr<SegmentWriter::OpenSegment>>> SegmentWriter::open_segment(const RecordData* first_record) {
  const Semaphore::Permit lock = co_await allocation_lock_.acquire();
  if (open_ != nullptr) {
    if (count_healthy_replicas(services_.view, open_->segment) == kReplicaCount && open_->has_capacity(*first_record))
      co_return open_;
    retire_open_segment();
  }
  const PlacementHint hint{.zone_class = zone_class_, .avoided_targets = failed_targets_};
  ZS_CO_ASSIGN(AllocatedSegment allocated, co_await allocator_.allocate_segment(pb::SEGMENT_KIND_CHECKPOINT, hint));
  open_ = std::make_shared<OpenSegment>(OpenSegment{std::move(allocated)});
  if (!open_->has_capacity(*first_record)) {
    co_return make_error(ErrorCode::kTooLarge, "a record with payload_size={} does not fit in capacity_bytes={}",
                         first_record->payload.size(), open_->segment.capacity_bytes());
  }
  co_return open_;
}

Task<Result<void>> SegmentWriter::append_records(std::shared_ptr<OpenSegment> open, AppendRecordsRequest request,
                                                 BufferChain payload, Duration timeout) {
  pb::Segment& segment = open->segment;
  const uint32_t record_limit = open->next_record_number;
  const uint32_t first_record_number = std::exchange(open->sent_record_limit, record_limit);
  request.root_sequence = allocator_.get_root_sequence();
  std::vector<Task<Result<WithPayload<SpaceResponse>>>> calls;
  for (const pb::Replica& replica : segment.replicas()) {
    request.replica = replica;
    TargetMonitor& targets = services_.targets;
    // Requests wait for a closing range's checkpoint, so the first attempt leaves a silent target early.
    calls.push_back(
        timeout == kFirstAppendTimeout
            ? targets.call_responsive_target(replica, kAppendBulkRecords, request, timeout, payload, &is_urgent_)
            : targets.call_target(replica.target_id(), kAppendBulkRecords, request, timeout, payload));
  }
  ++open->pending_append_count;
  const auto replies = co_await when_all(std::move(calls));
  if (--open->pending_append_count == 0 && open != open_) allocator_.seal_segment(segment);

  Result<void> outcome;
  for (int index = 0; index < segment.replicas_size(); ++index) {
    if (replies[index]) continue;
    outcome = std::unexpected(replies[index].error());
    add_avoided_target(failed_targets_, segment.replicas(index).target_id());
  }
  if (outcome) {
    failed_targets_.clear();
    add_committed_records(segment, first_record_number, record_limit);
  } else {
    ZS_PROBE("segment_writer.append_failed");
    retire_segment(segment.segment_id());
  }
  on_segment_written_(segment);
  co_return outcome;
}

}  // namespace zonestore
