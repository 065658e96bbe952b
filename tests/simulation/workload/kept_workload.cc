#include "simulation/workload/kept_workload.h"

#include "gateway/kept_object_service.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kTimeout = 60s;

}  // namespace

Task<> KeptWorkload::set_keep_duration(Duration duration) {
  keep_duration_ = duration;
  pb::SetBucketRequest request;
  request.set_bucket(bucket_);
  request.set_keep_deleted_ms(duration / 1ms);
  co_await harness_.retry_until_success("set the bucket", kTimeout, [&]() -> Task<TestHarness::Problem> {
    const auto result = co_await harness_.cluster.call_gateway<pb::SetBucketResponse>(
        [request](GatewayThread thread) { return thread.kept_objects.set_bucket(request); });
    co_return result ? TestHarness::Problem() : result.error().message;
  });
}

Task<> KeptWorkload::run_administrator(Duration duration) {
  Process& process = harness_.cluster.get_client_process();
  for (const TimePoint deadline = process.get_time() + duration; process.get_time() < deadline;) {
    co_await process.sleep_until(std::min(deadline, process.get_time() + random_.draw_duration(20ms, 1s)));
    const Result<KeptObjects> objects = co_await list_objects();
    if (!objects || objects->empty() || process.get_time() >= deadline) continue;
    const pb::KeptObjectSummary object = random_.draw_element(*objects);
    // Both may race, and then only one may take effect.
    TaskScope scope;
    const bool purges = random_.draw_boolean(0.3);
    if (purges) scope.spawn([&]() -> Task<> { std::ignore = co_await purge_objects({object}); });
    if (!purges || random_.draw_boolean()) co_await restore_and_read(object, random_.draw_boolean(0.7));
    co_await scope.join_tasks();
  }
}

Task<> KeptWorkload::check_kept_objects() {
  std::set<KeyVersion> missing_versions;
  const std::string prefix = make_history_key({bucket_, ""});
  for (const auto& [key, operations] : harness_.history.get_keys()) {
    if (keep_duration_ != kPermanentKeepDuration || !key.starts_with(prefix)) continue;
    for (const Operation& operation : operations) {
      if (operation.observation.version)
        missing_versions.emplace(key.substr(prefix.size()), *operation.observation.version);
    }
  }
  const KeptObjects objects = co_await list_objects_with_retries();
  for (const pb::KeptObjectSummary& object : objects) missing_versions.erase({object.key(), object.version()});
  for (const KeyVersion& version : missing_versions) {
    if (!possibly_purged_.contains(version)) co_await check_version_exists(version);
  }
  for (size_t count = std::min<size_t>(objects.size(), 4); count > 0; --count)
    co_await restore_and_read(random_.draw_element(objects), /*replaces_object=*/true);
}

// A late request or a lifecycle rule may move the version between the key and the kept objects at any time.
Task<> KeptWorkload::check_version_exists(KeyVersion version) {
  const auto is_current = [&]() -> Task<bool> {
    const Response response = co_await harness_.retry_until_definite(
        "read a key", kTimeout, [&] { return harness_.client.execute_request({bucket_, version.first}, {}); });
    co_return response.observation.version == version.second;
  };
  if (co_await is_current()) co_return;
  for (const pb::KeptObjectSummary& object : co_await list_objects_with_retries()) {
    if (KeyVersion(object.key(), object.version()) == version) co_return;
  }
  if (co_await is_current()) co_return;
  harness_.simulator.report_violation(
      fmt::format("version={} of key={:.40} was deleted or replaced, but is not kept", version.second, version.first));
}

Task<> KeptWorkload::purge_all_objects() {
  co_await harness_.retry_until_success("purge the kept objects", kTimeout, [&]() -> Task<TestHarness::Problem> {
    const Result<void> result = co_await purge_objects(co_await list_objects_with_retries());
    co_return result ? TestHarness::Problem() : result.error().message;
  });
}

Task<Result<KeptWorkload::KeptObjects>> KeptWorkload::list_objects() {
  const uint64_t invocation_index = harness_.history.take_timestamp().index;
  pb::ListKeptObjectsRequest request;
  request.set_bucket(bucket_);
  KeptObjects objects;
  while (true) {
    ZS_CO_ASSIGN(const auto page,
                 co_await harness_.cluster.call_gateway<pb::ListKeptObjectsResponse>(
                     [request](GatewayThread thread) { return thread.kept_objects.list_objects(request); }));
    objects.insert(objects.end(), page.objects().begin(), page.objects().end());
    if (!page.has_next()) break;
    *request.mutable_start() = page.next();
  }
  for (const pb::KeptObjectSummary& object : objects) {
    const auto purge = purge_indexes_.find({object.key(), object.commit_lsn()});
    if (purge != purge_indexes_.end() && purge->second < invocation_index)
      harness_.simulator.report_violation(fmt::format("a purged object of key={:.40} is listed", object.key()));
  }
  co_return objects;
}

Task<KeptWorkload::KeptObjects> KeptWorkload::list_objects_with_retries() {
  KeptObjects objects;
  co_await harness_.retry_until_success("list the kept objects", kTimeout, [&]() -> Task<TestHarness::Problem> {
    const Result<KeptObjects> result = co_await list_objects();
    if (result) objects = *result;
    const bool is_absent = has_error(result, ErrorCode::kNotImplemented) || has_error(result, ErrorCode::kNoSuchBucket);
    co_return result || is_absent ? TestHarness::Problem() : result.error().message;
  });
  co_return objects;
}

std::optional<uint64_t> KeptWorkload::find_writer_id(const pb::KeptObjectSummary& object) const {
  for (const Operation& operation : harness_.history.get_keys().at(make_history_key({bucket_, object.key()}))) {
    if (operation.observation.version != object.version()) continue;
    if (operation.request.kind == RequestKind::kPut) return operation.request.writer_id;
    if (operation.observation.writer_id) return operation.observation.writer_id;
  }
  return std::nullopt;
}

Task<Response> KeptWorkload::restore_object(pb::KeptObjectSummary object, bool replaces_object) {
  pb::RestoreObjectRequest request;
  request.set_bucket(bucket_);
  *request.mutable_object() = object;
  request.set_replaces_object(replaces_object);
  const auto serve_restore = [](GatewayThread thread, pb::RestoreObjectRequest sent,
                                const Caller* caller) -> Task<Result<Response>> {
    const auto result = co_await thread.kept_objects.restore_object(std::move(sent), caller);
    // A gateway may learn of a finalization later than the one that listed the object.
    if (has_error(result, ErrorCode::kNotImplemented)) co_return Response{.outcome = Outcome::kNoEffect};
    ZS_CO_TRY(result);
    co_return Response{.outcome = Outcome::kSucceeded};
  };
  return harness_.client.record_call_lifting_hold(
      {bucket_, object.key()},
      {.kind = RequestKind::kRestore,
       .writer_id = find_writer_id(object).value_or(UINT64_MAX),
       .if_absent = !replaces_object,
       .if_size = object.size()},
      {}, [=](GatewayThread thread, const ObjectName& name) { return serve_restore(thread, request, name.caller); });
}

Task<> KeptWorkload::restore_and_read(pb::KeptObjectSummary object, bool replaces_object) {
  if (!find_writer_id(object)) co_return;
  if ((co_await restore_object(object, replaces_object)).outcome == Outcome::kSucceeded)
    co_await harness_.client.get_object({bucket_, object.key()});
}

Task<Result<void>> KeptWorkload::purge_objects(KeptObjects objects) {
  if (objects.empty()) co_return {};
  pb::PurgeObjectsRequest request;
  request.set_bucket(bucket_);
  for (const pb::KeptObjectSummary& object : objects) {
    *request.add_objects() = object;
    possibly_purged_.emplace(object.key(), object.version());
  }
  ZS_CO_TRY(co_await harness_.cluster.call_gateway<pb::PurgeObjectsResponse>(
      [request](GatewayThread thread) { return thread.kept_objects.purge_objects(request); }));
  for (const pb::KeptObjectSummary& object : objects)
    purge_indexes_.try_emplace({object.key(), object.commit_lsn()}, harness_.history.take_timestamp().index);
  co_return {};
}

}  // namespace zonestore::simulation
