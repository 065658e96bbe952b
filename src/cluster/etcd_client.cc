#include "cluster/etcd_client.h"

#include <algorithm>
#include <optional>

#include "cluster/etcd_member_identity.h"

namespace zonestore {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMinSelectionInterval = 1s;
constexpr size_t kMaxQuotedBodySize = 200;

ErrorCode classify_refusal(int status, std::string_view body) {
  // Since etcd 3.6, a learner answers with status 400 instead of 503.
  if (body.contains("etcdserver: no leader") || body.contains("not supported for learner"))
    return ErrorCode::kUnavailable;
  return status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kUnknownOutcome;
}

}  // namespace

struct EtcdClient::CallState {
  const EtcdCall& call;
  std::optional<EtcdReply> reply;
  size_t undecided_attempt_count = 0;  // Attempts that are running, or have failed with an unknown outcome.
  size_t last_failed_attempt_number = 0;
  bool is_invalid = false;
  std::string last_failure = "too many concurrent calls";
  Condition changed;
};

Result<std::unique_ptr<EtcdClient>> EtcdClient::create(EventLoop& loop, EtcdClientOptions options) {
  if (options.endpoints.empty()) return make_error(ErrorCode::kInvalidArgument, "the list of etcd endpoints is empty");
  std::vector<Member> members;
  for (const std::string& url : options.endpoints) {
    ZS_ASSIGN(const HttpEndpoint endpoint, parse_http_endpoint(url));
    if (endpoint.is_https && !options.tls) {
      return make_error(ErrorCode::kInvalidArgument, "etcd endpoint={} requires a TLS configuration", url);
    }
    members.push_back({.client_options = {.address = endpoint.address,
                                          .tls = endpoint.is_https ? options.tls : nullptr,
                                          .priority = StreamPriority::kHigh}});
  }
  std::unique_ptr<EtcdClient> client(new EtcdClient(loop, std::move(options)));
  client->current_member_index_ = loop.generate_random() % members.size();
  client->members_ = std::move(members);
  return client;
}

// A late attempt continues beside the next one. Every member forwards to the same leader, so if that leader needs
// longer than the attempt timeout, only the first attempt can end in time.
Task<Result<EtcdReply>> EtcdClient::call_any_member(EtcdCall call) {
  const TimePoint deadline = loop_.get_time() + options_.call_timeout;
  const Semaphore::Permit permit = co_await call_slots_.acquire();
  const size_t first_index = current_member_index_;
  CallState state{.call = call};
  TaskScope attempts;
  for (size_t number = 1; !state.reply && loop_.get_time() < deadline; ++number) {
    const size_t index = (first_index + number - 1) % members_.size();
    const Duration timeout = std::min(deadline - loop_.get_time(), get_attempt_timeout(call));
    const Result<void> verified = co_await verify_member(index, timeout);
    if (state.reply) break;
    state.last_failure = fmt::format("member={}: {}", members_[index].client_options.address,
                                     verified ? "no reply within the timeout" : verified.error().message);
    if (verified) {
      attempts.start_task(run_attempt(state, index, number));
      co_await wait_for_attempt(state, number, std::min(deadline, loop_.get_time() + timeout));
      if (state.reply) break;
    }
    record_failure(index);
    if (state.is_invalid || (state.undecided_attempt_count > 0 && !call.is_repeatable)) break;
    if (number % members_.size() == 0) co_await state.changed.wait_for(loop_, kRetryDelay * static_cast<int>(number));
  }
  if (state.reply) co_return *std::move(state.reply);
  co_return make_error(state.undecided_attempt_count > 0 ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                       "etcd request path={} failed: {}", call.path, state.last_failure);
}

Duration EtcdClient::get_attempt_timeout(const EtcdCall& call) const {
  if (members_.size() == 1 || call.is_expensive) return options_.call_timeout;
  // A call that is not repeatable ends with its first late attempt, which would be every attempt in a slow etcd.
  return call.is_repeatable ? options_.attempt_timeout : std::max(options_.attempt_timeout, 2 * last_latency_);
}

Task<> EtcdClient::run_attempt(CallState& state, size_t member_index, size_t attempt_number) {
  const TimePoint start_time = loop_.get_time();
  ++state.undecided_attempt_count;
  Result<std::string> body = co_await send_request(member_index, state.call.path, state.call.body);
  if (state.reply) co_return;
  if (body) {
    state.reply = {.body = *std::move(body), .follows_unknown_outcome = state.undecided_attempt_count > 1};
    last_latency_ = loop_.get_time() - start_time;
    if (attempt_number > 1 && last_latency_ <= kMaxPromptEtcdLatency) current_member_index_ = member_index;
  } else {
    if (has_error(body, ErrorCode::kUnreachable) || has_error(body, ErrorCode::kUnavailable))
      --state.undecided_attempt_count;
    state.is_invalid |= has_error(body, ErrorCode::kInvalidArgument);
    state.last_failed_attempt_number = std::max(state.last_failed_attempt_number, attempt_number);
    state.last_failure =
        fmt::format("member={}: {}", members_[member_index].client_options.address, body.error().message);
  }
  state.changed.notify_all();
}

// Resumes when any attempt has succeeded, the attempt `attempt_number` has failed, or `deadline` has passed.
Task<> EtcdClient::wait_for_attempt(CallState& state, size_t attempt_number, TimePoint deadline) {
  const auto is_running = [&] { return !state.reply && state.last_failed_attempt_number != attempt_number; };
  const TimePoint prompt_deadline = std::min(deadline, loop_.get_time() + kMaxPromptEtcdLatency);
  while (is_running() && loop_.get_time() < prompt_deadline) co_await state.changed.wait_until(loop_, prompt_deadline);
  if (is_running() && members_.size() > 1 && !state.call.is_expensive && selection_scope_.empty())
    selection_scope_.spawn(select_fastest_member());
  while (is_running() && loop_.get_time() < deadline) co_await state.changed.wait_until(loop_, deadline);
}

void EtcdClient::record_failure(size_t member_index) {
  members_[member_index].idle_clients.clear();
  members_[member_index].is_verified = false;
  if (current_member_index_ == member_index) current_member_index_ = (member_index + 1) % members_.size();
}

// A follower with a slow disk or a lossy link may answer each call just within the attempt timeout.
Task<> EtcdClient::select_fastest_member() {
  bool has_selected = false;
  TaskScope probes;
  for (size_t index = 0; index < members_.size(); ++index) {
    probes.spawn([&, index]() -> Task<> {
      const Result<std::string> reply = co_await probe_member(index, kMinSelectionInterval);
      if (reply && !std::exchange(has_selected, true)) current_member_index_ = index;
    });
  }
  co_await loop_.sleep_for(kMinSelectionInterval);
}

// Errors: kUnavailable.
Task<Result<void>> EtcdClient::verify_member(size_t member_index, Duration timeout) {
  if (members_.size() == 1 || members_[member_index].is_verified) co_return {};
  std::vector<std::string> cluster_ids(members_.size());
  std::optional<Result<std::string>> own_status;
  size_t pending_count = members_.size();
  Condition answered;
  TaskScope scope;
  for (size_t index = 0; index < members_.size(); ++index) {
    scope.spawn([&, index]() -> Task<> {
      Result<std::string> status = co_await call_member(index, kEtcdStatusPath, "{}", timeout);
      cluster_ids[index] = parse_etcd_cluster_id(status.value_or(""));
      if (index == member_index) own_status = std::move(status);
      --pending_count;
      answered.notify_all();
    });
  }
  const auto has_majority = [&] {
    return own_status && 2 * std::ranges::count(cluster_ids, cluster_ids[member_index]) > std::ssize(cluster_ids);
  };
  while (pending_count > 0 && !has_majority() && (!own_status || own_status->has_value())) co_await answered.wait();
  if (own_status && !*own_status) co_return make_error(ErrorCode::kUnavailable, "{}", own_status->error().message);
  if (is_separate_etcd_member(cluster_ids, member_index)) {
    co_return make_error(ErrorCode::kUnavailable, "its etcd cluster_id={} is not that of most etcd_endpoints",
                         cluster_ids[member_index]);
  }
  members_[member_index].is_verified = true;
  co_return {};
}

Task<Result<std::string>> EtcdClient::probe_member(size_t member_index, Duration timeout) {
  return call_member(member_index, "/v3/kv/range", R"({"key":"Lw=="})", timeout);  // The key is "/".
}

Task<Result<std::string>> EtcdClient::call_member(size_t member_index, std::string path, std::string body,
                                                  Duration timeout) {
  return run_with_timeout(loop_, timeout, send_request(member_index, std::move(path), std::move(body)));
}

Task<Result<std::string>> EtcdClient::send_request(size_t member_index, std::string path, std::string body) {
  HttpClientRequest request{.method = body.empty() ? "GET" : "POST", .target = path, .body = Buffer::copy_from(body)};
  request.headers.add_header("Content-Type", "application/json");
  // With this metadata, a member without a leader refuses the request instead of waiting for an election.
  if (path != kEtcdStatusPath) request.headers.add_header("Grpc-Metadata-hasleader", "true");

  Member& member = members_[member_index];
  if (member.idle_clients.empty()) member.idle_clients.push_back(HttpClient::create(loop_, member.client_options));
  std::unique_ptr<HttpClient> client = std::move(member.idle_clients.back());
  member.idle_clients.pop_back();
  ZS_CO_ASSIGN(const HttpClientResponse response, co_await client->send_request(std::move(request)));
  member.idle_clients.push_back(std::move(client));

  std::string text = response.body.to_string();
  if (response.head.status == 200) co_return text;
  // The JSON gateway connects to its own member with the server's certificate.
  const bool may_lack_usage = member.client_options.tls && response.head.status == 503 && text.contains("connection");
  co_return make_error(classify_refusal(response.head.status, text), "status={} body={}{}", response.head.status,
                       text.substr(0, kMaxQuotedBodySize),
                       may_lack_usage ? " (check that etcd's own certificate allows clientAuth)" : "");
}

}  // namespace zonestore
