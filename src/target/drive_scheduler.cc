#include "target/drive_scheduler.h"

#include "base/log.h"
#include "base/probe.h"

namespace zonestore {
namespace {

// A command starts while the bytes in flight, of all priorities, are within the limit of its priority. The low limit
// for background work bounds what a log append can find ahead of it in the device's queue.
constexpr std::array<size_t, 3> kMaxInFlightBytes{size_t{4} << 20, size_t{3} << 20, size_t{1} << 20};
// The minimum share: a priority with fewer bytes in flight may always start a command.
constexpr size_t kGuaranteedBytes = size_t{256} << 10;
constexpr size_t kMaxQueuedReadBytes = size_t{256} << 20;
constexpr int kMaxAttemptCount = 4;
constexpr int kRecentErrorSampleCount = 3;

void count_written_bytes(TargetContext& context, WriteKind kind, size_t size) {
  context.metrics.count_written_bytes(kind, size);
  if (kind == WriteKind::kLog) context.log_bytes += size;
}

void count_read_bytes(const TargetMetrics& metrics, IoPriority priority, size_t length) {
  auto& counter = priority == IoPriority::kBackground ? metrics.background_read_bytes : metrics.foreground_read_bytes;
  counter.Increment(static_cast<double>(length));
}

}  // namespace

template <typename Function>
std::invoke_result_t<Function> DriveScheduler::run_command(int max_attempt_count, Function start_command) {
  for (int attempt = 1;; ++attempt) {
    ZS_CO_TRY(status_);
    ++in_flight_command_count_;
    auto result = co_await start_command();
    --in_flight_command_count_;
    ++completed_command_count_;
    is_stalled_since_sample_ = false;
    stall_duration_ = {};
    if (!has_error(result, ErrorCode::kIoError)) co_return result;
    context_.metrics.drive_errors.Increment();
    error_sample_count_ = kRecentErrorSampleCount;
    ++change_count_;
    if (attempt == max_attempt_count) co_return result;
  }
}

Task<Result<uint64_t>> DriveScheduler::append_to_zone(ZoneId zone_id, BufferChain data, WriteKind kind) {
  // Log appends wait for headers, and for the footers that free active zone slots.
  const bool is_urgent = kind == WriteKind::kLog || kind == WriteKind::kMetadata;
  const IoPriority priority = is_urgent ? IoPriority::kLog : IoPriority::kBackground;
  const size_t size = data.size();
  if (!try_skip_queue(priority, size)) co_await wait_in_queue(priority, size);
  const TimePoint start_time = context_.runtime.get_time();
  write_latency_.start_command(start_time);
  Result<uint64_t> offset = co_await run_command(1, [&] { return drive_.append_to_zone(zone_id, std::move(data)); });
  write_latency_.end_command(start_time, context_.runtime.get_time());
  if (!drive_.has_volatile_write_cache()) observe_durable_write(start_time);
  release_bytes(priority, size);
  ++change_count_;
  if (offset) count_written_bytes(context_, kind, size);
  co_return offset;
}

std::optional<uint64_t> DriveScheduler::try_append_inline(ZoneId zone_id, const Buffer& data, WriteKind kind) {
  const std::optional<uint64_t> offset = status_ ? drive_.try_append_inline(zone_id, data) : std::nullopt;
  if (!offset) return offset;
  ++change_count_;
  ++completed_command_count_;
  count_written_bytes(context_, kind, data.size());
  return offset;
}

Buffer DriveScheduler::try_read_inline(ZoneId zone_id, uint64_t offset, size_t length, IoPriority priority) {
  Buffer bytes = status_ ? drive_.try_read_inline(zone_id, offset, length) : Buffer();
  if (bytes.empty()) return bytes;
  ++completed_command_count_;
  count_read_bytes(context_.metrics, priority, length);
  return bytes;
}

bool DriveScheduler::try_defer_zone_header(ZoneId zone_id, const Buffer& header) {
  if (!status_ || !drive_.try_defer_first_append(zone_id, header)) return false;
  context_.metrics.count_written_bytes(WriteKind::kMetadata, header.size());
  return true;
}

Task<Result<Buffer>> DriveScheduler::read_from_zone(ZoneId zone_id, uint64_t offset, size_t length,
                                                    IoPriority priority) {
  if (get_queue(priority).queued_bytes > kMaxQueuedReadBytes) {
    co_return make_error(ErrorCode::kOverloaded, "drive={} has queued_read_bytes={}", drive_.get_name(),
                         get_queue(priority).queued_bytes);
  }
  if (!try_skip_queue(priority, length)) co_await wait_in_queue(priority, length);
  Result<Buffer> bytes =
      co_await run_command(kMaxAttemptCount, [&] { return drive_.read_from_zone(zone_id, offset, length); });
  release_bytes(priority, length);
  if (bytes) count_read_bytes(context_.metrics, priority, length);
  co_return bytes;
}

Task<Result<void>> DriveScheduler::flush_writes() {
  if (!needs_flush()) co_return {};
  // A flush that is already running does not cover the caller's writes.
  const uint64_t required_flush_count = started_flush_count_ + 1;
  while (status_ && completed_flush_count_ < required_flush_count) {
    if (started_flush_count_ > completed_flush_count_) {
      co_await flush_completed_.wait();
      continue;
    }
    ++started_flush_count_;
    const TimePoint start_time = context_.runtime.get_time();
    write_latency_.start_command(start_time);
    const Result<void> flushed = co_await run_command(1, [&] { return drive_.flush_writes(); });
    write_latency_.end_command(start_time, context_.runtime.get_time());
    if (!flushed) fail_drive(flushed.error());
    observe_durable_write(start_time);
    ++completed_flush_count_;
    flush_completed_.notify_all();
  }
  co_return status_;
}

Task<Result<void>> DriveScheduler::manage_zone(Task<Result<void>> (ZonedDrive::*command)(ZoneId), ZoneId zone_id) {
  Result<void> result = co_await run_command(kMaxAttemptCount, [&] { return (drive_.*command)(zone_id); });
  ++change_count_;
  if (has_error(result, ErrorCode::kIoError)) fail_drive(result.error());
  co_return result;
}

Task<Result<void>> DriveScheduler::repair_metadata() {
  return run_command(1, [this] { return drive_.repair_metadata(); });
}

void DriveScheduler::observe_durable_write(TimePoint start_time) const {
  const Duration duration = context_.runtime.get_time() - start_time;
  // A memory drive's commands complete before the clock advances.
  if (duration > Duration::zero()) context_.metrics.flush_seconds.Observe(to_seconds(duration));
}

void DriveScheduler::fail_drive(const Error& cause) {
  if (!status_) return;
  ZS_PROBE("target.drive_failed");
  is_failure_unconfirmed_ = cause.code == ErrorCode::kTimeout || cause.code == ErrorCode::kNotFound;
  status_ = make_error(ErrorCode::kIoError, "drive={} has failed: {}", drive_.get_name(), cause.message);
  log_error("{}", status_.error().message);
}

void DriveScheduler::sample_health(Duration interval) {
  if (is_stalled_since_sample_) stall_duration_ += interval;
  is_stalled_since_sample_ = in_flight_command_count_ > 0;
  if (error_sample_count_ > 0) --error_sample_count_;
}

bool DriveScheduler::try_admit_bytes(IoPriority priority, size_t size) {
  PriorityQueue& queue = get_queue(priority);
  if (queue.in_flight_bytes >= kGuaranteedBytes &&
      in_flight_bytes_ + size > kMaxInFlightBytes.at(std::to_underlying(priority))) {
    return false;
  }
  queue.in_flight_bytes += size;
  in_flight_bytes_ += size;
  return true;
}

Task<> DriveScheduler::wait_in_queue(IoPriority priority, size_t size) {
  PriorityQueue& queue = get_queue(priority);
  QueuedCommand command;
  command.size = size;
  queue.commands.push_back(command);
  queue.queued_bytes += size;
  co_await command.admitted.wait();
}

void DriveScheduler::release_bytes(IoPriority priority, size_t size) {
  get_queue(priority).in_flight_bytes -= size;
  in_flight_bytes_ -= size;
  for (const IoPriority candidate : {IoPriority::kLog, IoPriority::kRead, IoPriority::kBackground}) {
    PriorityQueue& queue = get_queue(candidate);
    while (!queue.commands.empty() && try_admit_bytes(candidate, queue.commands.front().size)) {
      queue.queued_bytes -= queue.commands.front().size;
      queue.commands.front().admitted.notify_all();
      queue.commands.pop_front();
    }
  }
}

}  // namespace zonestore
