#include "simulation/workload/client.h"

#include <set>

#include "simulation/workload/service_calls.h"

namespace zonestore::simulation {
namespace {

// Returns the key, or the common prefix under which `query` lists it.
std::string get_listed_name(const ListQuery& query, const std::string& key) {
  const size_t position = query.delimiter.empty() ? std::string::npos : key.find(query.delimiter, query.prefix.size());
  return position == std::string::npos ? key : key.substr(0, position + query.delimiter.size());
}

// What a gateway's HTTP server would know of a request.
struct SimulatedCaller final : Caller {
  TimePoint get_arrival_time() const override { return arrival_time; }
  bool is_abandoned() const override {
    return is_closed && (process == nullptr || process->get_time() >= min_close_time || is_close_prompt());
  }
  RequestTiming* get_timing() const override { return timing ? &*timing : nullptr; }
  uint64_t get_credential_hash() const override { return credential_hash; }

  TimePoint arrival_time;
  bool is_closed = false;
  uint64_t credential_hash = 0;
  // These are set when a late request arrives.
  const Process* process = nullptr;
  TimePoint min_close_time;
  std::function<bool()> is_close_prompt;  // While it returns true, `min_close_time` does not apply.
  mutable std::optional<RequestTiming> timing;
};

// The function returns whether an owner of cluster version 1 has lost its range since this call. The next owner does
// not know of its deletions, so it cannot recognize a request whose delay is hidden. See range/unmarked_changes.h.
std::function<bool()> watch_unmarked_ranges(const SimulatedCluster& cluster) {
  std::vector<pb::RangeRoot> roots = cluster.read_roots();
  std::erase_if(roots, [](const pb::RangeRoot& root) {
    return is_feature_enabled(decode_cluster_version(root.cluster_version()), Feature::kKeyMarks);
  });
  return [&cluster, roots = std::move(roots)] {
    std::map<uint64_t, uint64_t> epochs;
    for (const pb::RangeRoot& root : cluster.read_roots()) epochs[root.range_id()] = root.epoch();
    return std::ranges::any_of(roots,
                               [&](const pb::RangeRoot& root) { return epochs[root.range_id()] != root.epoch(); });
  };
}

// `caller` learns of the request only when it arrives.
Task<Result<Response>> deliver_late_call(SimulatedCluster& cluster, Node& gateway, LateDelivery delivery,
                                         std::shared_ptr<SimulatedCaller> caller,
                                         SimulatedCluster::GatewayCall<Response> call) {
  caller->is_close_prompt = delivery.hides_delay ? watch_unmarked_ranges(cluster) : [] { return false; };
  co_await cluster.get_client_process().sleep_for(delivery.delay);
  cluster.get_simulator().write_trace(TraceLevel::kEvents, "a late request reaches {}: delay={:.6f}s hides_delay={}",
                                      gateway.process.get_name(), to_seconds(delivery.delay), delivery.hides_delay);
  Process& process = gateway.process;
  const TimePoint now = caller->arrival_time = process.get_time();
  const int64_t signed_ms = process.get_unix_time_ms() - (delivery.hides_delay ? 0 : delivery.delay / 1ms);
  caller->process = &process;
  caller->min_close_time = now + delivery.close_delay;
  caller->timing.emplace(
      process, RequestTiming::Arrival{
                   .signed_s = signed_ms / 1000, .head_time = now, .end_time = now, .close_wait = kDefaultCloseWait});
  co_return co_await cluster.call_gateway<Response>(std::move(call), &gateway, /*timeout=*/30s);
}

}  // namespace

Response Client::interpret_error(const Operation& operation, Error error) {
  Response response{.outcome = Outcome::kNoEffect};
  switch (error.code) {
    case ErrorCode::kNoSuchBucket:
      response = {.outcome = Outcome::kNotFound, .observation = {.is_bucket_missing = true}};
      break;
    case ErrorCode::kNoSuchKey:
      response.outcome = Outcome::kNotFound;
      break;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kPreconditionFailed:
      response.outcome = Outcome::kPreconditionFailed;
      break;
    case ErrorCode::kOffsetGap:
    case ErrorCode::kOffsetOverlap:
    case ErrorCode::kOffsetConflict:
      response = {.outcome = Outcome::kAppendRejected, .observation = {.size = error.detail}};
      break;
    case ErrorCode::kObjectFinal:
      response = {.outcome = Outcome::kAppendRejected, .observation = {.is_final = true}};
      break;
    case ErrorCode::kPermissionDenied:
      response.outcome = Outcome::kHeld;
      break;
    case ErrorCode::kTimeout:
    case ErrorCode::kConnectionLost:
    case ErrorCode::kUnknownOutcome:
      response.outcome = Outcome::kUnknown;
      break;
    case ErrorCode::kUnreachable:
    case ErrorCode::kUnavailable:
    case ErrorCode::kOverloaded:
    case ErrorCode::kFenced:
    case ErrorCode::kNoSpace:
    case ErrorCode::kBucketNotEmpty:
    case ErrorCode::kNoSuchUpload:
    case ErrorCode::kObjectChanged:
    case ErrorCode::kBadDigest:
    case ErrorCode::kQuotaExceeded:
      break;
    default:
      cluster_.get_simulator().report_violation(fmt::format("unexpected error code={} ({}) for {}",
                                                            std::to_underlying(error.code), error.message,
                                                            format_operation(operation)));
  }
  response.error = std::move(error);
  return response;
}

Task<Response> Client::record_call(ObjectName name, Request request, CallOptions options, Call call) {
  const History::Timestamp invocation = history_.take_timestamp();
  Operation& operation = history_.begin_operation(make_history_key(name), std::move(request));
  Node& gateway = options.gateway != nullptr ? *options.gateway : cluster_.draw_node(Role::kGateway);
  const auto caller = std::make_shared<SimulatedCaller>();
  caller->arrival_time = gateway.process.get_time();
  caller->credential_hash = options.credential_hash;
  const auto serve_call = [call = std::move(call), name, caller](GatewayThread thread) {
    return call(thread, {name.bucket, name.key, caller.get()});
  };
  const Duration gateway_timeout = options.timeout + (operation.request.kind == RequestKind::kRead ? 0s : 30s);
  Task<Result<Response>> delivery =
      options.late_delivery ? deliver_late_call(cluster_, gateway, *options.late_delivery, caller, serve_call)
                            : cluster_.call_gateway<Response>(serve_call, &gateway, gateway_timeout);
  Result<Response> result = make_error(ErrorCode::kTimeout, "the request is still in transit");
  if (options.late_delivery && options.late_delivery->delay >= options.timeout) {
    late_calls_.spawn([](Task<Result<Response>> task) -> Task<> { std::ignore = co_await task; }(std::move(delivery)));
    co_await cluster_.get_client_process().sleep_for(options.timeout);
  } else {
    result = co_await run_with_timeout(cluster_.get_client_process(), options.timeout, std::move(delivery));
  }
  caller->is_closed = true;
  Response response = result ? *std::move(result) : interpret_error(operation, std::move(result).error());
  history_.complete_operation(operation, response.outcome, response.observation);
  if (!name.key.empty() && response.is_definite()) {
    history_.record_read(make_history_key({name.bucket, ""}), invocation,
                         response.has_error(ErrorCode::kNoSuchBucket) ? Outcome::kNotFound : Outcome::kSucceeded);
  }
  if (const Simulator& simulator = cluster_.get_simulator(); simulator.is_tracing(TraceLevel::kEvents)) {
    simulator.write_trace(TraceLevel::kEvents, "{}: {} {}", gateway.process.get_name(), format_operation(operation),
                          response.error.value_or(Error()).message);
  }
  co_return response;
}

// Lifts a legal hold that blocks the call, and repeats it, so that holds do not make deletions and overwrites rare.
Task<Response> Client::record_call_lifting_hold(ObjectName name, Request request, CallOptions options, Call call) {
  const Response response = co_await record_call(name, request, options, call);
  if (response.outcome != Outcome::kHeld) co_return response;
  co_await execute_request(name, {.kind = RequestKind::kLiftHold});
  co_return co_await record_call(std::move(name), std::move(request), options, std::move(call));
}

Task<Response> Client::execute_request(ObjectName name, Request request, CallOptions options) {
  Call call = [=](GatewayThread thread, const ObjectName& object) {
    return serve_request(thread, object, request, options);
  };
  return record_call_lifting_hold(std::move(name), std::move(request), options, std::move(call));
}

Task<Response> Client::get_object(ObjectName name, ByteRange range, CallOptions options) {
  Call call = [=](GatewayThread thread, const ObjectName& object) { return serve_get(thread, object, range, options); };
  return record_call(std::move(name), {}, options, std::move(call));
}

Task<Result<ListPage>> Client::list_objects(ListQuery query, CallOptions options) {
  const History::Timestamp invocation = history_.take_timestamp();
  Result<ListPage> page = co_await cluster_.call_gateway<ListPage>(
      [query](GatewayThread thread) { return thread.service.list_objects(query); }, options.gateway, options.timeout);
  if (page) record_listing(query, invocation, *page);
  co_return page;
}

void Client::record_listing(const ListQuery& query, History::Timestamp invocation, const ListPage& page) {
  std::set<std::string> unexplained_names;
  std::string last_name = query.start_after;
  bool is_well_formed = std::cmp_less_equal(page.entries.size(), query.max_count);
  for (const pb::ListEntry& entry : page.entries) {
    is_well_formed = is_well_formed && entry.key() > last_name;
    last_name = entry.key();
    unexplained_names.insert(last_name);
    if (!entry.has_object()) continue;
    history_.record_read(make_history_key({query.bucket, entry.key()}), invocation, Outcome::kSucceeded,
                         observe_object(entry.object(), /*has_attributes=*/false));
  }
  const std::set<std::string> listed_names = unexplained_names;
  record_absent_keys(query.bucket, invocation, [&](const std::string& key) {
    if (!key.starts_with(query.prefix)) return false;
    const std::string name = get_listed_name(query, key);
    unexplained_names.erase(name);
    return name > query.start_after && (!page.is_truncated || name < last_name) && !listed_names.contains(name);
  });
  if (!is_well_formed || !unexplained_names.empty()) {
    cluster_.get_simulator().report_violation(
        fmt::format("LIST with prefix={} delimiter={} start_after={} returned unordered, excess or unknown names",
                    query.prefix, query.delimiter, query.start_after));
  }
}

void Client::record_absent_keys(const std::string& bucket, History::Timestamp invocation,
                                const std::function<bool(const std::string&)>& is_absent) {
  const std::string prefix = make_history_key({bucket, ""});
  const auto& keys = history_.get_keys();
  for (auto key = keys.upper_bound(prefix); key != keys.end() && key->first.starts_with(prefix); ++key) {
    if (is_absent(key->first.substr(prefix.size()))) history_.record_read(key->first, invocation, Outcome::kNotFound);
  }
}

Task<Result<uint64_t>> Client::create_multipart(ObjectName name, Request request) {
  return cluster_.call_gateway<uint64_t>([name = std::move(name), request = std::move(request)](GatewayThread thread) {
    pb::UploadInfo upload;
    upload.set_attributes(encode_attributes(request));
    return thread.service.create_multipart(name, std::move(upload));
  });
}

Task<Result<WriteResponse>> Client::upload_part(ObjectName name, uint64_t multipart_id, uint32_t part_number,
                                                Buffer part) {
  return cluster_.call_gateway<WriteResponse>(
      [=, name = std::move(name), part = std::move(part)](GatewayThread thread) {
        return serve_upload_part(thread, name, multipart_id, part_number, part);
      });
}

Task<Response> Client::complete_multipart(ObjectName name, uint64_t multipart_id, Request request) {
  Call call = [=](GatewayThread thread, const ObjectName& object) {
    return serve_complete_multipart(thread, object, multipart_id, request);
  };
  return record_call_lifting_hold(std::move(name), std::move(request), {}, std::move(call));
}

Task<Result<void>> Client::abort_multipart(ObjectName name, uint64_t multipart_id) {
  return cluster_.call_gateway<void>(
      [=, name = std::move(name)](GatewayThread thread) { return thread.service.abort_multipart(name, multipart_id); });
}

Task<Result<ListPage>> Client::list_multipart_uploads(std::string bucket) {
  return cluster_.call_gateway<ListPage>([bucket = std::move(bucket)](GatewayThread thread) {
    return thread.service.list_multipart_uploads({.bucket = bucket});
  });
}

Task<Response> Client::execute_bucket_request(std::string bucket, RequestKind kind, CallOptions options) {
  const History::Timestamp invocation = history_.take_timestamp();
  Response response = co_await record_call(
      {bucket, ""}, {.kind = kind, .if_absent = kind == RequestKind::kPut}, options,
      [=](GatewayThread thread, const ObjectName& name) { return serve_bucket_request(thread, name, kind); });
  if (kind == RequestKind::kDelete && response.outcome == Outcome::kSucceeded) {
    record_absent_keys(bucket, invocation, [](const std::string&) { return true; });
  }
  co_return response;
}

Task<Result<void>> Client::enable_expiry(std::string bucket) {
  return cluster_.call_gateway<void>([bucket = std::move(bucket)](GatewayThread thread) {
    return thread.service.update_bucket(
        bucket,
        [](pb::BucketSettings& settings) {
          settings.clear_lifecycle_rules();
          *settings.add_lifecycle_rules() = make_expiry_rule();
          pb::LifecycleRule& upload_rule = *settings.add_lifecycle_rules();
          upload_rule.set_is_enabled(true);
          upload_rule.set_abort_upload_days(1);
        },
        /*caller=*/nullptr);
  });
}

}  // namespace zonestore::simulation
