#include "target/copy_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

// One worker reads while the others write and flush.
constexpr int kWorkerCount = 3;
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

}  // namespace

void CopyService::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kCopyRecords, std::bind_front(&CopyService::copy_records, this));
  dispatcher.register_handler(kCopyReplica, std::bind_front(&CopyService::copy_replica, this));
  dispatcher.register_handler(kChargeCopyBatch, std::bind_front(&CopyService::charge_copy_batch, this));
}

Task<Result<pb::CopyRecordsResponse>> CopyService::copy_records(pb::CopyRecordsRequest request) {
  const uint64_t record_count = request.source_indexes_size();
  const auto is_valid_index = [&](uint32_t index) { return std::cmp_less(index, request.sources_size()); };
  if (request.source_record_numbers_size() != request.source_indexes_size() ||
      !std::ranges::all_of(request.source_indexes(), is_valid_index) ||
      request.first_record_number() + record_count > UINT32_MAX) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "inconsistent copy: {} source_indexes, {} source_record_numbers, {} sources, first_record_number={}",
        record_count, request.source_record_numbers_size(), request.sources_size(), request.first_record_number());
  }
  ZS_CO_ASSIGN(const auto destination,
               directory_.find_writable_replica(request.destination(), request.root_sequence()));
  destination.replica->last_append_time = context_.runtime.get_time();
  CopyJob job = make_job(destination);
  job.item_count = record_count;
  job.make_item = [&](size_t position) {
    const auto index = static_cast<int>(position);
    CopyItem item{.destination_record_number = request.first_record_number() + index};
    for (const pb::Replica& source : request.sources(static_cast<int>(request.source_indexes(index))).replicas()) {
      item.sources.push_back({&source, request.source_record_numbers(index)});
    }
    return item;
  };
  ZS_CO_TRY(co_await run_job(job));
  pb::CopyRecordsResponse response;
  *response.mutable_space() = directory_.get_space();
  co_return response;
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
    if (replica_copy_count_ >= kCopiesPerBatch.at(request.priority()) * get_batch_concurrency()) {
      co_return make_error(ErrorCode::kOverloaded, "target={} has replica_copy_count={}", context_.config.name,
                           replica_copy_count_);
    }
    ++replica_copy_count_;
    const absl::Cleanup end_copy = [this] { --replica_copy_count_; };
    CopyJob job = make_job(destination);
    job.priority = request.priority();
    ZS_CO_ASSIGN(const RepairPlan plan, co_await RepairPlan::create(context_.runtime, job.fetcher, request));
    job.item_count = plan.get_item_count();
    job.make_item = [&](size_t index) { return plan.make_item(index); };
    ZS_CO_TRY(co_await run_job(job));
    ZS_PROBE("target.replica_copied");
    replica.is_copy_complete = true;
    destination.drive->seal_replica(destination.replica);
  }
  if (replica.is_removed) co_return reject("was reset");
  pb::CopyReplicaResponse response;
  *response.mutable_space() = directory_.get_space();
  co_return response;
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
  TaskScope workers;
  for (int index = 0; index < kWorkerCount; ++index) {
    workers.spawn([&, index]() -> Task<> {
      const Result<void> copied = co_await copy_batches(job, index);
      if (job.status) job.status = copied;
    });
  }
  co_await workers.join_tasks();
  co_return job.status;
}

Task<Result<void>> CopyService::copy_batches(CopyJob& job, int worker_index) {
  size_t batch_record_count = kMinPackedRunLength;
  while (job.status && job.next_index < job.item_count) {
    std::vector<CopyItem> items;
    while (items.size() < batch_record_count && job.next_index < job.item_count) {
      items.push_back(job.make_item(job.next_index++));
    }
    Semaphore::Permit permit = co_await job.destination.drive->get_copy_batch_slots().acquire();
    co_await wait_for_turn();
    TaskScope stall_timer;
    stall_timer.spawn([&]() -> Task<> {
      co_await context_.runtime.sleep_for(kFetchStallTimeout);
      permit.reset();
    });
    const TimePoint start_time = context_.runtime.get_time();
    co_await job.fetcher.fetch_records(items, worker_index);
    stall_timer.cancel_tasks();
    TaskScope pauses;
    if (job.priority && items.front().record) {
      pauses.spawn(charge_source(job, items.front().sources.back().replica->target_id(), *job.priority,
                                 context_.runtime.get_time() - start_time));
    }

    std::vector<ZoneRecord> records;
    size_t size = 1;
    for (CopyItem& item : items) {
      if (!item.record && item.if_missing == MissingRecordAction::kWriteEmpty) item.record.emplace();
      if (item.record) {
        item.record->fields.record_number = item.destination_record_number;
        size += item.record->fields.get_record_size();
        records.push_back(*std::move(item.record));
      } else if (item.if_missing == MissingRecordAction::kFail) {
        co_return std::unexpected(
            Error{ErrorCode::kUnavailable,
                  fmt::format("no source supplies destination record_number={}", item.destination_record_number),
                  kRecordMissingDetail});
      }
    }
    const TimePoint write_time = context_.runtime.get_time();
    ZS_CO_TRY(co_await job.destination.drive->append_records(job.destination.replica, records));
    if (job.priority) {
      records.clear();
      permit.reset();
      const TimePoint now = context_.runtime.get_time();
      co_await context_.runtime.sleep_for(
          write_pacer_.charge_batch(now, *job.priority, now - write_time, get_batch_concurrency()));
      co_await pauses.join_tasks();
    }
    batch_record_count = std::clamp(kBatchBytes * items.size() / size, kMinPackedRunLength, kMaxBatchRecordCount);
  }
  co_return {};
}

// Resumes when the source allows the next read.
Task<> CopyService::charge_source(CopyJob& job, uint32_t target_id, pb::CopyPriority priority, Duration read_duration) {
  pb::ChargeCopyBatchRequest request;
  request.set_priority(priority);
  request.set_duration_us(read_duration / 1us);
  const auto reply = co_await job.fetcher.call_target(target_id, kChargeCopyBatch, request);
  if (reply) co_await context_.runtime.sleep_for(reply->message.pause_us() * 1us);
}

// Starts one batch per event loop iteration, so that the checksums and copies of many jobs do not delay log appends.
Task<> CopyService::wait_for_turn() {
  const Semaphore::Permit permit = co_await turn_mutex_.acquire();
  co_await context_.runtime.yield();
}

}  // namespace zonestore
