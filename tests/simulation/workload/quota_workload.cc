#include "simulation/workload/quota_workload.h"

#include "cluster/coordinator_keys.h"
#include "gateway/quota_service.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr const char* kLimitedPrefix = "q/";
constexpr uint64_t kMaxBytes = 64 << 10;
constexpr uint64_t kMaxChunkBytes = 5000;
constexpr uint64_t kUnreachableBytes = uint64_t{1} << 50;
constexpr Duration kTimeout = 60s;

// Half of the prefixes of Workload's keys.
std::string make_counted_prefix(uint64_t index) { return fmt::format("v{}/", 2 * index); }
constexpr uint64_t kCountedPrefixCount = 5;

std::string format_usage(const pb::Usage& usage) {
  return fmt::format("object_count={} object_bytes={} part_bytes={} kept_bytes={}", usage.object_count(),
                     usage.object_bytes(), usage.part_bytes(), usage.kept_bytes());
}

// Runs on a gateway.
Task<Result<pb::Usage>> list_objects_and_parts(ObjectService& service, std::string prefix) {
  pb::Usage usage;
  for (ListQuery query{.bucket = kMainBucket, .prefix = prefix};;) {
    ZS_CO_ASSIGN(const ListPage page, co_await service.list_objects(query));
    for (const pb::ListEntry& entry : page.entries) {
      usage.set_object_count(usage.object_count() + 1);
      usage.set_object_bytes(usage.object_bytes() + entry.object().size());
      query.start_after = entry.key();
    }
    if (!page.is_truncated) break;
  }
  ZS_CO_ASSIGN(const ListPage page, co_await service.list_multipart_uploads({.bucket = kMainBucket, .prefix = prefix}));
  for (const pb::ListEntry& entry : page.entries) {
    ZS_CO_ASSIGN(const auto parts,
                 co_await service.list_parts({kMainBucket, entry.key()}, entry.upload().id().version()));
    for (const pb::UploadInfo& part : parts) usage.set_part_bytes(usage.part_bytes() + part.size());
  }
  co_return usage;
}

}  // namespace

Task<Result<pb::SetQuotaResponse>> set_quota(SimulatedCluster& cluster, std::string prefix,
                                             std::optional<uint64_t> max_bytes) {
  pb::SetQuotaRequest request;
  request.set_bucket(kMainBucket);
  request.set_prefix(std::move(prefix));
  if (max_bytes) request.set_max_bytes(*max_bytes);
  return cluster.call_gateway<pb::SetQuotaResponse>(
      [request](GatewayThread thread) { return thread.quotas.set_quota(request); });
}

Task<Result<pb::Usage>> get_usage(SimulatedCluster& cluster, std::string prefix) {
  pb::GetUsageRequest request;
  request.set_bucket(kMainBucket);
  if (!prefix.empty()) request.set_prefix(std::move(prefix));
  ZS_CO_ASSIGN(const auto response, co_await cluster.call_gateway<pb::GetUsageResponse>(
                                        [request](GatewayThread thread) { return thread.quotas.get_usage(request); }));
  if (response.is_in_progress()) co_return make_error(ErrorCode::kUnavailable, "the ranges are counting");
  co_return response.buckets(0).usage();
}

Task<> QuotaWorkload::run_clients(Duration duration) {
  const TimePoint deadline = process_.get_time() + duration;
  while (!has_quota_ && process_.get_time() < deadline) {
    has_quota_ = (co_await set_quota(harness_.cluster, kLimitedPrefix, kMaxBytes)).has_value();
    co_await process_.sleep_for(100ms);
  }
  if (!has_quota_) co_return;
  if (scope_.empty()) scope_.spawn(observe_owners());
  TaskScope scope;
  for (size_t index = 0; index < kTripCount; ++index) scope.spawn(run_vehicle(index, deadline));
  co_await run_administrator(deadline);
  co_await scope.join_tasks();
}

Task<> QuotaWorkload::run_administrator(TimePoint deadline) {
  while (process_.get_time() < deadline) {
    const std::string prefix = make_counted_prefix(random_.draw_integer(0, kCountedPrefixCount - 1));
    const auto max_bytes = random_.draw_boolean(0.8) ? std::optional(kUnreachableBytes) : std::nullopt;
    std::ignore = co_await set_quota(harness_.cluster, prefix, max_bytes);
    if (process_.get_time() < deadline) std::ignore = co_await get_usage(harness_.cluster, "");
    co_await process_.sleep_until(std::min(deadline, process_.get_time() + random_.draw_duration(20ms, 1s)));
  }
}

Task<> QuotaWorkload::run_vehicle(size_t trip_index, TimePoint deadline) {
  while (process_.get_time() < deadline) {
    co_await append_chunk(trip_index);
    co_await process_.sleep_until(std::min(deadline, process_.get_time() + random_.draw_duration(1ms, 1s)));
  }
}

Task<Response> QuotaWorkload::append_chunk(size_t trip_index) {
  uint64_t& trip_size = trip_sizes_.at(trip_index);
  const uint64_t size = random_.draw_log_uniform(200, kMaxChunkBytes);
  const uint64_t id = harness_.client.allocate_id();
  possible_bytes_ += size;
  const Response response = co_await harness_.client.execute_request(
      {kMainBucket, fmt::format("{}{}", kLimitedPrefix, trip_index)},
      {.kind = RequestKind::kAppend, .writer_id = id, .body = make_body(id, size), .append_offset = trip_size});
  // Each range may have reported one write in advance. A restore of a deleted trip adds no new bytes.
  if (response.has_error(ErrorCode::kQuotaExceeded) &&
      possible_bytes_ + ((std::min(epochs_.size(), kTripCount) - 1) * kMaxChunkBytes) <= kMaxBytes) {
    harness_.simulator.report_violation(
        fmt::format("an append was refused below the quota, at up to {} bytes", possible_bytes_));
  }
  if (response.outcome == Outcome::kSucceeded) {
    trip_size += size;
  } else if (response.outcome != Outcome::kUnknown) {
    possible_bytes_ -= size;
    if (response.is_definite()) trip_size = response.observation.size.value_or(0);
  }
  co_return response;
}

Task<> QuotaWorkload::observe_owners() {
  while (true) {
    pb::Bucket bucket;
    if (bucket.ParseFromString(harness_.cluster.get_coordinator_store().read_key(make_bucket_key(kMainBucket)).value)) {
      const pb::KeyInterval keys = get_prefix_interval(make_index_key(bucket.bucket_id(), kLimitedPrefix));
      for (const pb::RangeRoot& root : harness_.cluster.read_roots()) {
        if (root.has_owner() && has_overlap(root.interval(), keys)) epochs_.emplace(root.range_id(), root.epoch());
      }
    }
    co_await process_.sleep_for(50ms);
  }
}

Task<Result<pb::Usage>> QuotaWorkload::list_usage(std::string prefix) {
  ZS_CO_ASSIGN(pb::Usage usage, co_await harness_.cluster.call_gateway<pb::Usage>([prefix](GatewayThread thread) {
    return list_objects_and_parts(thread.service, prefix);
  }));
  ZS_CO_ASSIGN(const KeptWorkload::KeptObjects objects, co_await kept_.list_objects());
  for (const pb::KeptObjectSummary& object : objects) {
    if (object.key().starts_with(prefix)) usage.set_kept_bytes(usage.kept_bytes() + object.size());
  }
  co_return usage;
}

// The listings omit replaced parts, and do not tell which kept objects are recent trips.
Task<TestHarness::Problem> QuotaWorkload::compare_usage(std::string prefix) {
  const Result<pb::Usage> counted = co_await get_usage(harness_.cluster, prefix);
  if (has_error(counted, ErrorCode::kNoSuchKey) && prefix != kLimitedPrefix) co_return std::nullopt;
  if (!counted) co_return counted.error().message;
  const Result<pb::Usage> listed = co_await list_usage(prefix);
  if (!listed) co_return listed.error().message;
  const bool keeps_all_objects = kept_.get_keep_duration() == kPermanentKeepDuration;
  if (counted->object_count() == listed->object_count() && counted->object_bytes() == listed->object_bytes() &&
      counted->part_bytes() >= listed->part_bytes() && (listed->part_bytes() > 0 || counted->part_bytes() == 0) &&
      (keeps_all_objects ? counted->kept_bytes() == listed->kept_bytes()
                         : counted->kept_bytes() <= listed->kept_bytes()))
    co_return std::nullopt;
  co_return fmt::format("prefix={} has the usage {}, but lists {}", prefix, format_usage(*counted),
                        format_usage(*listed));
}

// Expirations and late requests may change the keys between a count and a listing, but not each time.
Task<> QuotaWorkload::check_quotas() {
  if (!has_quota_) co_return;
  std::vector<std::string> prefixes = {"", kLimitedPrefix};
  for (uint64_t index = 0; index < kCountedPrefixCount; ++index) prefixes.push_back(make_counted_prefix(index));
  for (const std::string& prefix : prefixes)
    co_await harness_.retry_until_success("count the usage", kTimeout, [&] { return compare_usage(prefix); });

  co_await harness_.retry_until_success("check a write's quota", kTimeout, [&]() -> Task<TestHarness::Problem> {
    const Response response = co_await append_chunk(0);
    const bool awaits_ledger = response.error && response.error->message.contains("cannot be checked");
    co_return awaits_ledger ? response.error->message : TestHarness::Problem();
  });
  const Result<pb::Usage> usage = co_await get_usage(harness_.cluster, kLimitedPrefix);
  const uint64_t max_bytes = kMaxBytes + (epochs_.size() * kAllowanceBytes);
  if (usage && usage->object_bytes() + usage->kept_bytes() > max_bytes) {
    harness_.simulator.report_violation(
        fmt::format("the quota is exceeded: {}, expected at most {} bytes for {} epochs", format_usage(*usage),
                    max_bytes, epochs_.size()));
  }
}

}  // namespace zonestore::simulation
