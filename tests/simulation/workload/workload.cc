#include "simulation/workload/workload.h"

#include <cstring>

namespace zonestore::simulation {
namespace {

// A shorter append could equal stored bytes by chance, and so be a retry that stores no chunk of its own.
constexpr uint64_t kMinBodySize = 8;
constexpr uint64_t kMinCopiedBodySize = uint64_t{2} << 20;  // Targets copy none that is shorter.
constexpr int kMaxAttemptCount = 4;
// The cost of the linearizability check is exponential in the concurrent writes to a key.
constexpr uint64_t kMaxWritesPerKey = 3;

}  // namespace

WorkloadConfig draw_workload_config(Random& random, Duration duration) {
  WorkloadConfig config{
      .client_count = random.draw_integer(2, 8),
      .key_count = random.draw_log_uniform(2, 96),
      .key_padding_size = random.draw_value<size_t>({0, 0, 40, 900}),
      .max_body_size = random.draw_value<uint64_t>({256, 8 << 10, 64 << 10, 64 << 10, 256 << 10, 2560 << 10}),
      .write_budget_bytes = random.draw_log_uniform(2 << 20, 16 << 20),
      .has_expiry = random.draw_boolean(0.3),
      .misbehavior_probability = random.draw_value({0.0, 0.01, 0.05}),
  };
  const uint64_t wakeup_count = random.draw_log_uniform(50, 400);
  config.mean_think_time = duration * config.client_count / wakeup_count;
  for (size_t index = 0; index < kActionCount; ++index) {
    config.actions.insert(config.actions.end(), random.draw_value<size_t>({0, 1, 2, 5}), static_cast<Action>(index));
  }
  return config;
}

Buffer make_body(uint64_t id, size_t size) {
  Buffer body = Buffer::allocate(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = (id + (offset << 24)) * 0x9e3779b97f4a7c15;  // An odd factor makes this a bijection.
    std::memcpy(body.mutable_data() + offset, &word, sizeof(word));
  }
  return body.slice(0, size);
}

Workload::Workload(SimulatedCluster& cluster, Client& client, WorkloadConfig config)
    : process_(cluster.get_client_process()),
      random_(cluster.get_simulator().get_random()),
      client_(client),
      config_(std::move(config)) {
  while (names_.size() < config_.key_count) add_key();
}

ObjectName Workload::add_key() {
  const std::string padding(random_.draw_integer(0, config_.key_padding_size), 'x');
  names_.push_back({kMainBucket, fmt::format("v{}/t{}{}", random_.draw_integer(0, 9), names_.size(), padding)});
  key_slots_.emplace_back(kMaxWritesPerKey);
  return names_.back();
}

Task<> Workload::run_clients(Duration duration) {
  TaskScope scope;
  for (size_t index = 0; index < config_.client_count; ++index) scope.spawn(run_client(process_.get_time() + duration));
  co_await scope.join_tasks();
  co_await client_.wait_for_late_calls();
}

Task<> Workload::run_client(TimePoint deadline) {
  TaskScope scope;
  while (process_.get_time() < deadline) {
    scope.spawn([this, deadline]() -> Task<> {
      for (uint64_t count = random_.draw_integer(1, 4); count > 0 && process_.get_time() < deadline; --count) {
        const size_t key_index = random_.draw_log_uniform(1, names_.size()) - 1;
        const Action action = random_.draw_element(config_.actions);
        const bool is_read = action == Action::kGet || action == Action::kHead || action == Action::kList;
        const Semaphore::Permit permit = (is_read ? read_slots_ : write_slots_).try_acquire();
        const Semaphore::Permit key_permit =
            key_slots_[action == Action::kBucket ? 0 : key_index].try_acquire(is_read ? 0 : 1);
        if (permit && key_permit) co_await run_action(action, names_[key_index]);
      }
    });
    // The load is open-loop: a request that waits for a paused gateway does not delay the next ones.
    const Duration think_time(random_.draw_integer(0, 2 * config_.mean_think_time.count()));
    co_await burst_started_.wait_until(process_, std::min(deadline, process_.get_time() + think_time));
  }
  co_await scope.join_tasks();
}

Task<> Workload::run_action(Action action, ObjectName name) {
  switch (action) {
    case Action::kAppend:
      return append_with_retries(std::move(name));
    case Action::kPut:
      return put_or_copy(name, draw_request(RequestKind::kPut, name));
    case Action::kGet:
      return read_object(std::move(name));
    case Action::kHead:
      return send_request(std::move(name), {});
    case Action::kDelete:
      return send_request(name, draw_request(RequestKind::kDelete, name));
    case Action::kList:
      return list_pages(std::move(name));
    case Action::kSetTags:
      return send_request(std::move(name), {.kind = RequestKind::kSetTags, .tags = draw_tags()});
    case Action::kMultipart:
      return upload_multipart(std::move(name));
    case Action::kBucket:
      return use_temporary_bucket();
  }
  std::unreachable();
}

Task<> Workload::send_request(ObjectName name, Request request) {
  CallOptions options = draw_call_options();
  // The late requests to a recreated bucket are not protected from a clock that hides their delay.
  if (request.kind != RequestKind::kRead && name.bucket == kMainBucket && random_.draw_boolean(0.05)) {
    options.timeout = random_.draw_duration(300ms, 1500ms);
    options.late_delivery = {.delay = random_.draw_duration(100ms, 5s),
                             .close_delay = random_.draw_duration(1ms, 200ms),
                             .hides_delay = random_.draw_boolean()};
  }
  store_observation(name, co_await client_.execute_request(name, std::move(request), options));
}

Task<> Workload::put_or_copy(ObjectName name, Request request) {
  if (request.body.size() < kMinCopiedBodySize || random_.draw_boolean())
    co_return co_await send_request(std::move(name), std::move(request));
  const uint64_t id = client_.allocate_id();
  const ObjectName source{kMainBucket, fmt::format("v{}/source{}", id % 10, id)};
  const Response stored =
      co_await client_.execute_request(source, {.kind = RequestKind::kPut, .writer_id = id, .body = request.body});
  CallOptions options = draw_call_options();
  if (stored.outcome == Outcome::kSucceeded) options.copy_source = source;
  store_observation(name, co_await client_.execute_request(name, std::move(request), options));
  co_await client_.execute_request(source, {.kind = RequestKind::kDelete});
}

Task<> Workload::append_with_retries(ObjectName name) {
  Request request{.kind = RequestKind::kAppend,
                  .body = draw_body(),
                  .append_offset = get_last_observation(name).size.value_or(0),
                  .is_final = random_.draw_boolean(0.02),
                  .tags = draw_tags()};
  if (random_.draw_boolean(0.03)) request.append_offset = random_.draw_integer(0, request.append_offset + 1);
  if (request.is_final && random_.draw_boolean()) request.body = {};
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (request.append_offset == 0) request.writer_id = client_.allocate_id();
    const Response response = co_await client_.execute_request(name, request, draw_call_options());
    store_observation(name, response);
    if (response.outcome == Outcome::kSucceeded) {
      get_last_observation(name) = {.size = request.append_offset + request.body.size()};
    }
    // The retry of a request that succeeded models a lost response.
    if (response.is_definite() && !random_.draw_boolean(0.1)) break;
    co_await process_.sleep_for(random_.draw_duration(100us, 1s));
  }
}

Task<> Workload::read_object(ObjectName name) {
  ByteRange range;
  const bool is_over_budget = read_bytes_ > 2 * config_.write_budget_bytes;
  const uint64_t length = random_.draw_log_uniform(1, is_over_budget ? 4096 : 512 << 10);
  if (random_.draw_boolean(0.1)) {
    range.suffix_length = length;
  } else if (is_over_budget || random_.draw_boolean(0.3)) {
    range.start_offset = random_.draw_integer(0, get_last_observation(name).size.value_or(0));
    range.end_offset = range.start_offset + length;
  }
  CallOptions options = draw_call_options();
  options.retains_version = true;
  const Response response = co_await client_.get_object(name, range, options);
  read_bytes_ += response.observation.bytes.size();
  store_observation(name, response);
}

Task<> Workload::list_pages(ObjectName name) {
  ListQuery query{.bucket = name.bucket,
                  .prefix = name.key.substr(0, random_.draw_integer(0, 3)),
                  .delimiter = random_.draw_boolean(0.3) ? "/" : "",
                  .max_count = static_cast<uint32_t>(random_.draw_log_uniform(1, 64))};
  if (query.delimiter.empty() && random_.draw_boolean(0.3)) query.start_after = random_.draw_element(names_).key;
  for (int page_index = 0; page_index < 3; ++page_index) {
    const Result<ListPage> page = co_await client_.list_objects(query, draw_call_options());
    if (!page || !page->is_truncated || page->entries.empty()) break;
    query.start_after = page->entries.get_last_entry().key();
  }
}

Task<> Workload::upload_multipart(ObjectName name) {
  Request request{.kind = RequestKind::kPut, .writer_id = client_.allocate_id(), .tags = draw_tags()};
  const Result<uint64_t> multipart_id = co_await client_.create_multipart(name, request);
  if (!multipart_id) co_return;
  const uint64_t part_count = random_.draw_integer(1, 3);
  for (uint32_t part_number = 1; part_number <= part_count;) {
    const Buffer part = draw_body();
    int attempt = 1;
    while (!co_await client_.upload_part(name, *multipart_id, part_number, part)) {
      if (++attempt > kMaxAttemptCount) co_return;
    }
    co_await process_.sleep_for(random_.draw_duration(100us, 1s));
    // The part may be replaced only if no earlier attempt can still take effect.
    if (attempt == 1 && random_.draw_boolean(0.15)) continue;
    request.body.append(part);
    ++part_number;
  }
  if (random_.draw_boolean(0.1)) {
    static_cast<void>(co_await client_.upload_part(name, *multipart_id, part_count + 1, draw_body()));
  }
  TaskScope scope;
  if (random_.draw_boolean(0.2)) {
    scope.spawn([&]() -> Task<> { static_cast<void>(co_await client_.abort_multipart(name, *multipart_id)); });
  }
  if (random_.draw_boolean(0.85)) co_await client_.complete_multipart(name, *multipart_id, std::move(request));
  co_await scope.join_tasks();
}

Task<> Workload::use_temporary_bucket() {
  if (random_.draw_boolean(0.4)) {
    const RequestKind kind = random_.draw_value({RequestKind::kPut, RequestKind::kDelete, RequestKind::kRead});
    co_await client_.execute_bucket_request(kTemporaryBucket, kind);
    co_return;
  }
  TaskScope scope;
  if (random_.draw_boolean(0.2)) {
    scope.spawn(
        [this]() -> Task<> { co_await client_.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete); });
    co_await process_.sleep_for(random_.draw_duration(500us, 20ms));
  }
  const Action action = random_.draw_value({Action::kPut, Action::kAppend, Action::kMultipart, Action::kGet,
                                            Action::kList, Action::kDelete, Action::kDelete, Action::kDelete});
  co_await run_action(action, {kTemporaryBucket, random_.draw_boolean(0.8) ? "a" : "z"});
  co_await scope.join_tasks();
}

Request Workload::draw_request(RequestKind kind, const ObjectName& name) {
  Request request{.kind = kind};
  if (kind == RequestKind::kPut) {
    request.writer_id = client_.allocate_id();
    if (!random_.draw_boolean(0.03)) request.body = draw_body();
    request.tags = draw_tags();
    request.if_absent = random_.draw_boolean(0.1);
  }
  const Observation& last = get_last_observation(name);
  if (!request.if_absent && last.writer_id && last.size && random_.draw_boolean(0.3)) {
    request.if_match = {*last.writer_id, *last.size, last.etag};
  }
  return request;
}

Buffer Workload::draw_body() {
  const uint64_t max_size = written_bytes_ < config_.write_budget_bytes ? config_.max_body_size : 256;
  const uint64_t size = random_.draw_boolean() ? random_.draw_log_uniform(kMinBodySize, max_size)
                                               : random_.draw_integer(kMinBodySize, max_size);
  written_bytes_ += size;
  return make_body(client_.allocate_id(), size);
}

Tags Workload::draw_tags() {
  if (random_.draw_boolean(0.3)) return {};
  return {.id = client_.allocate_id(),
          .matches_expiry_rule = config_.has_expiry && random_.draw_boolean(),
          .has_hold = random_.draw_boolean(0.3)};
}

CallOptions Workload::draw_call_options() {
  CallOptions options{.has_bad_digest = random_.draw_boolean(config_.misbehavior_probability)};
  // Such a client continues while a paused or isolated gateway still holds its request.
  if (random_.draw_boolean(0.4)) options.timeout = random_.draw_duration(300ms, 1500ms);
  if (random_.draw_boolean(config_.misbehavior_probability)) options.timeout = random_.draw_duration(50us, 100ms);
  if (random_.draw_boolean(2 * config_.misbehavior_probability))
    options.transfer_delay = random_.draw_duration(1ms, 2s);
  return options;
}

void Workload::store_observation(const ObjectName& name, const Response& response) {
  if (response.observation.size || response.outcome == Outcome::kNotFound) {
    get_last_observation(name) = response.observation;
  }
}

}  // namespace zonestore::simulation
