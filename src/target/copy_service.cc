#include "target/copy_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"
#include "target/coded_batch.h"

namespace zonestore {
namespace {

// One worker reads while the others write and flush. A job adds one whenever a read has to wait.
constexpr int kMaxWorkerCount = 3;
// Record sizes are unknown until they are read, so each batch is sized from the previous one.
constexpr size_t kBatchBytes = size_t{512} << 10;
constexpr size_t kMaxBatchRecordCount = 128;
// A batch whose source has stalled gives up its slot, so that it does not block the drive's other copies.
constexpr Duration kFetchStallTimeout = 300ms;
// Replica copies have on average one batch in flight for this many drives, in each direction.
constexpr double kDrivesPerBatch = 6;
// By priority, the replica copies that a target admits for each such batch. Each occupies an active zone.
constexpr std::array kCopiesPerBatch{4, 2, 1};

Result<void> check_priority(pb::CopyPriority priority) {
  if (pb::CopyPriority_IsValid(priority)) return {};
  return make_error(ErrorCode::kInvalidArgument, "priority={} is unknown", std::to_underlying(priority));
}

Result<void> rename_chunk(const pb::CopyChunksRequest::Chunk& chunk, ZoneRecord& record) {
  RecordFields& fields = record.fields;
  if (fields.content_tag != chunk.source_content_tag() || fields.payload_length != chunk.length()) {
    return make_error(ErrorCode::kCorruption, "the source of record_number={} has a wrong content tag or length",
                      fields.record_number);
  }
  fields.lsn = 0;  // It was a position in the log of the source's range.
  fields.content_tag = chunk.content_tag();
  fields.metadata_length = chunk.metadata().size();
  record.metadata = chunk.metadata();
  return {};
}

}  // namespace

void CopyService::register_handlers(RpcDispatcher& dispatcher) {
  const auto copy_unchanged = [this](const CopyRecordsRequest& request) { return copy_records(request, nullptr); };
  dispatcher.register_handler(kCopyRecords, copy_unchanged);
  dispatcher.register_handler(kCopyCodedRecords, copy_unchanged);
  dispatcher.register_handler(kRelayCopy, std::bind_front(&CopyService::relay_copy, this));
  dispatcher.register_handler(kCopyChunks, std::bind_front(&CopyService::copy_chunks, this));
  dispatcher.register_handler(kCopyReplica, std::bind_front(&CopyService::copy_replica, this));
  dispatcher.register_handler(kChargeCopyBatch, std::bind_front(&CopyService::charge_copy_batch, this));
}

Task<Result<SpaceResponse>> CopyService::copy_chunks(const pb::CopyChunksRequest& request) {
  CopyRecordsRequest copy;
  ZS_CO_TRY(copy.decode(Buffer::copy_from(request.copy_records())));
  if (std::cmp_not_equal(copy.records.size(), request.chunks_size())) {
    co_return make_error(ErrorCode::kInvalidArgument, "chunk_count={} differs from record_count={}",
                         request.chunks_size(), copy.records.size());
  }
  co_return co_await copy_records(copy, &request);
}

Task<Result<SpaceResponse>> CopyService::relay_copy(const pb::RelayCopyRequest& request) {
  CopyRecordsRequest copy;
  ZS_CO_TRY(copy.decode(Buffer::copy_from(request.copy_records())));
  const auto& destinations = request.additional_destinations();
  if (destinations.size() >= kReplicaCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "additional_destination_count={} exceeds {}", destinations.size(),
                         kReplicaCount - 1);
  }
  if (!copy.coded_segments.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "RelayCopy does not accept coded_segments");
  co_return co_await copy_records(copy, nullptr, std::span(destinations.data(), destinations.size()));
}

Task<Result<SpaceResponse>> CopyService::copy_records(const CopyRecordsRequest& request,
                                                      const pb::CopyChunksRequest* renaming,
                                                      std::span<const pb::Replica* const> additional_destinations) {
  ZS_CO_ASSIGN(const auto destination, directory_.find_writable_replica(request.destination, request.root_sequence));
  for (const pb::Segment& segment : request.coded_segments) ZS_CO_TRY(check_members(segment));
  for (const auto& [source, record_number] : request.records) {
    if (source.is_coded()) ZS_CO_TRY(locate_coded_record(request.coded_segments[source.first_index], record_number));
  }
  destination.replica->last_append_time = context_.runtime.get_time();
  CopyJob job = make_job(destination);
  job.item_count = request.records.size();
  job.freed_percent = request.freed_percent;
  job.additional_destinations = additional_destinations;
  job.root_sequence = request.root_sequence;
  job.make_item = [&](size_t index) {
    const auto& [source, record_number] = request.records[index];
    CopyItem item{.destination_record_number = static_cast<uint32_t>(request.first_record_number + index)};
    for (const ReplicaName& replica : request.get_replicas(source)) item.sources.push_back({replica, record_number});
    return item;
  };
  job.find_coded_record = [&](size_t index) -> std::optional<CodedRecord> {
    const auto& [source, record_number] = request.records[index];
    if (!source.is_coded()) return std::nullopt;
    return locate_coded_record(request.coded_segments[source.first_index], record_number).value();
  };
  if (renaming != nullptr) {
    job.rename_record = [&](ZoneRecord& record) {
      const auto index = static_cast<int>(record.fields.record_number - request.first_record_number);
      return rename_chunk(renaming->chunks(index), record);
    };
  }
  ZS_CO_TRY(co_await run_job(job));
  co_return SpaceResponse{directory_.get_space()};
}

Task<Result<pb::CopyReplicaResponse>> CopyService::copy_replica(pb::CopyReplicaRequest request) {
  ZS_CO_TRY(check_priority(request.priority()));
  const ReplicaDirectory::Entry destination = directory_.find_replica(request.destination());
  const auto reject = [&](std::string_view reason) {
    return make_error(ErrorCode::kFenced, "destination replica_id={:016x} {}", request.destination().replica_id(),
                      reason);
  };
  if (!destination.replica || request.destination().boot_id() != context_.boot_id) {
    co_return reject("was not allocated by this boot");
  }
  StoredReplica& replica = *destination.replica;
  const Semaphore::Permit permit = co_await replica.copy_mutex.acquire();
  if (!replica.is_copy_complete) {
    if (replica.is_sealed) co_return reject("is sealed");
    const int copy_count = request.has_freed_percent() ? 0 : 1;
    if (copy_count > 0 && replica_copy_count_ >= kCopiesPerBatch.at(request.priority()) * get_batch_concurrency()) {
      co_return make_error(ErrorCode::kOverloaded, "target={} has replica_copy_count={}", context_.config.name,
                           replica_copy_count_);
    }
    replica_copy_count_ += copy_count;
    const absl::Cleanup end_copy = [&] { replica_copy_count_ -= copy_count; };
    CopyJob job = make_job(destination);
    if (!request.has_freed_percent()) job.priority = request.priority();
    job.freed_percent = request.freed_percent();
    Task<Result<void>> copy = replica.header.has_coding() ? copy_rows(job, request) : copy_union(job, request);
    ZS_CO_TRY(co_await copy);
    ZS_PROBE("target.replica_copied");
    replica.is_copy_complete = true;
    destination.drive->seal_replica(destination.replica);
  }
  if (replica.is_removed) co_return reject("was reset");
  pb::CopyReplicaResponse response;
  *response.mutable_space() = directory_.get_space();
  response.mutable_member_digests()->Add(replica.copied_digests.begin(), replica.copied_digests.end());
  co_return response;
}

Task<Result<void>> CopyService::copy_union(CopyJob& job, const pb::CopyReplicaRequest& request) {
  ZS_CO_ASSIGN(const RepairPlan plan, co_await RepairPlan::create(context_.runtime, job.fetcher.get_peers(), request));
  job.item_count = plan.get_item_count();
  job.make_item = [&](size_t index) { return plan.make_item(index); };
  co_return co_await run_job(job);
}

Task<Result<void>> CopyService::copy_rows(CopyJob& job, const pb::CopyReplicaRequest& request) {
  StoredReplica& destination = *job.destination.replica;
  ZS_CO_ASSIGN(MemberPlan plan, MemberPlan::create(destination.header, request));
  job.item_count = plan.get_item_count();
  job.make_item = [](size_t index) { return CopyItem{.destination_record_number = static_cast<uint32_t>(index)}; };
  job.find_coded_record = [&](size_t index) { return plan.get_record(index); };
  job.member_plan = &plan;
  job.additional_destinations =
      std::span(request.additional_destinations().data(), request.additional_destinations_size());
  ZS_CO_TRY(co_await run_job(job));
  ZS_CO_ASSIGN(destination.copied_digests, plan.verify_digests());
  ZS_PROBE("target.member_written");
  co_return {};
}

Task<Result<pb::ChargeCopyBatchResponse>> CopyService::charge_copy_batch(pb::ChargeCopyBatchRequest request) {
  ZS_CO_TRY(check_priority(request.priority()));
  const Duration pause = read_pacer_.charge_batch(context_.runtime.get_time(), request.priority(),
                                                  request.duration_us() * 1us, get_batch_concurrency());
  pb::ChargeCopyBatchResponse response;
  response.set_pause_us(pause / 1us);
  co_return response;
}

double CopyService::get_batch_concurrency() const {
  return std::max(1.0, static_cast<double>(directory_.get_drives().size()) / kDrivesPerBatch);
}

CopyService::CopyJob CopyService::make_job(const ReplicaDirectory::Entry& destination) {
  return {.destination = destination,
          .fetcher = {context_, directory_, transport_, view_, get_write_kind(destination.replica->header)}};
}

Task<Result<void>> CopyService::run_job(CopyJob& job) {
  const Semaphore::Permit permit = copy_slots_.try_acquire();
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "target={} has copy_count={}", context_.config.name,
                         kMaxConcurrentCopyCount);
  }
  add_worker(job);
  co_await job.workers.join_tasks();
  co_return job.status;
}

void CopyService::add_worker(CopyJob& job) {
  if (job.worker_count == kMaxWorkerCount || job.next_index == job.item_count) return;
  job.workers.spawn([this, &job, index = job.worker_count++]() -> Task<> {
    const Result<void> copied = co_await copy_batches(job, index);
    if (job.status) job.status = copied;
  });
}

Task<Result<void>> CopyService::copy_batches(CopyJob& job, int worker_index) {
  const auto& [drive, replica] = job.destination;
  CopyBatch batch{.worker_index = worker_index};
  CodedBatch coded(context_, job.fetcher, batch, get_write_kind(replica->header));
  size_t batch_record_count = kMinPackedRunLength;
  while (job.status && job.next_index < job.item_count) {
    batch.reserve(batch_record_count);
    for (; batch.items.size() < batch_record_count && job.next_index < job.item_count; ++job.next_index) {
      batch.items.push_back(job.make_item(job.next_index));
      if (const auto record = job.find_coded_record ? job.find_coded_record(job.next_index) : std::nullopt)
        coded.set_last_item(*record);
    }
    Semaphore::Permit permit = drive->get_copy_batch_slots().try_acquire();
    if (!permit) permit = co_await drive->get_copy_batch_slots().acquire();
    co_await wait_for_turn();
    TaskScope pauses;
    const TimePoint start_time = context_.runtime.get_time();
    TimePoint write_time;
    Result<void> written;
    do {
      const TimePoint read_time = context_.runtime.get_time();
      ReadyOrTask<Result<void>> fetch = coded.fetch_records();
      if (!fetch.is_ready()) {
        add_worker(job);
        fetch = await_fetch(std::move(fetch), permit);
      }
      ZS_CO_TRY(co_await fetch);
      if (job.rename_record) {
        for (ZoneRecord& record : batch.records) ZS_CO_TRY(job.rename_record(record));
      }
      write_time = context_.runtime.get_time();
      if (job.priority) {
        for (const uint32_t target_id : coded.list_source_targets())
          pauses.spawn(charge_source(job, target_id, *job.priority, write_time - read_time));
      }
      if (job.additional_destinations.empty()) {
        written = co_await drive->append_records(replica, batch.records);
      } else {
        written = co_await write_to_all_destinations(job, batch, coded.get_rows());
      }
    } while (has_error(written, ErrorCode::kCorruption) && co_await job.fetcher.reject_corrupt_records(batch));
    ZS_CO_TRY(std::move(written));
    if (job.member_plan != nullptr) job.member_plan->add_batch(batch.records, coded.get_rows());
    const uint64_t size = get_run_size(batch.records, /*block_size=*/1) + 1;
    batch_record_count = std::clamp(kBatchBytes * batch.items.size() / size, kMinPackedRunLength, kMaxBatchRecordCount);
    batch.clear();
    coded.clear();
    permit.reset();
    const TimePoint now = context_.runtime.get_time();
    if (job.priority) {
      co_await context_.runtime.sleep_for(
          write_pacer_.charge_batch(now, *job.priority, now - write_time, get_batch_concurrency()));
      co_await pauses.join_tasks();
    } else if (job.freed_percent > 0) {
      const Duration pause = collection_pacer_.charge_batch(now, {size * job.freed_percent / 100, now - start_time},
                                                            context_.log_bytes, get_batch_concurrency());
      if (pause > 0s) co_await context_.runtime.sleep_for(pause);
    }
  }
  co_return {};
}

// Each destination verifies the checksums. After a local kCorruption, the caller repeats the batch for all of them.
Task<Result<void>> CopyService::write_to_all_destinations(CopyJob& job, const CopyBatch& batch,
                                                          std::span<const RowRead> rows) {
  Result<void> outcome;
  TaskScope scope;
  for (const pb::Replica* destination : job.additional_destinations) {
    scope.spawn([&, destination]() -> Task<> {
      if (const Result<void> written = co_await write_to_peer(job, destination, batch, rows); !written)
        outcome = written;
    });
  }
  if (job.member_plan == nullptr) ZS_PROBE("target.copy_relayed");
  ZS_CO_TRY(co_await job.destination.drive->append_records(job.destination.replica, batch.records));
  co_await scope.join_tasks();
  co_return outcome;
}

// A replica gets the records of `batch`, and a member gets its own records of `rows`.
Task<Result<void>> CopyService::write_to_peer(CopyJob& job, const pb::Replica* destination, const CopyBatch& batch,
                                              std::span<const RowRead> rows) {
  AppendRecordsRequest append{.replica = *destination, .root_sequence = job.root_sequence};
  BufferChain payloads;
  if (job.member_plan == nullptr) {
    for (const ZoneRecord& record : batch.records) append.records.add_record(record.fields, record.metadata);
    payloads = batch.share_payloads();
  }
  for (const RowRead& read : rows) {
    const MemberRecord& record = read.get_record(destination->member_index());
    append.records.add_record(record.fields, record.metadata.view());
    payloads.append(record.payload);
  }
  context_.metrics.count_copied_bytes(WriteKind::kSurvivor, /*is_local=*/false, payloads.size());
  const uint32_t target_id = destination->target_id();
  const auto reply = co_await job.fetcher.get_peers().call_target(target_id, kAppendBulkRecords, std::move(append),
                                                                  std::move(payloads));
  if (reply) co_return {};
  // With the code of a transport error, the gateway would suspect this target.
  const ErrorCode code = has_error(reply, ErrorCode::kFenced) ? ErrorCode::kFenced : ErrorCode::kUnavailable;
  co_return make_error(code, "target_id={}: {}", target_id, reply.error().message);
}

Task<Result<void>> CopyService::await_fetch(ReadyOrTask<Result<void>> fetch, Semaphore::Permit& batch_slot) {
  TaskScope stall_timer;
  stall_timer.spawn([&]() -> Task<> {
    co_await context_.runtime.sleep_for(kFetchStallTimeout);
    batch_slot.reset();
  });
  co_return co_await fetch;
}

// Resumes when the source allows the next read.
Task<> CopyService::charge_source(CopyJob& job, uint32_t target_id, pb::CopyPriority priority, Duration read_duration) {
  pb::ChargeCopyBatchRequest request;
  request.set_priority(priority);
  request.set_duration_us(read_duration / 1us);
  const auto reply = co_await job.fetcher.get_peers().call_target(target_id, kChargeCopyBatch, request);
  if (reply) co_await context_.runtime.sleep_for(reply->message.pause_us() * 1us);
}

// Starts one batch per event loop iteration, so that the checksums and copies of many jobs do not delay log appends.
Task<> CopyService::wait_for_turn() {
  const Semaphore::Permit permit = co_await turn_mutex_.acquire();
  co_await context_.runtime.yield();
}

}  // namespace zonestore
