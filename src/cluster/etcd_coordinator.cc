#include "cluster/etcd_coordinator.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/etcd_member_identity.h"
#include "cluster/node_id.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

using Json = nlohmann::json;

constexpr const char* kMemberListPath = "/v3/cluster/member/list";
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMinIdentityRefreshInterval = 250ms;
constexpr Duration kMemberListPollInterval = 5s;
constexpr size_t kMaxQuotedBodySize = 200;
// All roots of a large cluster have megabytes, which would exceed the attempt timeout and stall the caller's thread.
constexpr int kMaxPageEntryCount = 32;
// For each page, etcd also counts all remaining keys.
constexpr int kMaxUnloggedPageKeyCount = 10000;
constexpr int kMaxUnloggedPageValueCount = 1000;
constexpr int kMaxUnloggedPageAttemptCount = 3;

// The gateway omits fields with default values, and encodes 64-bit integers as strings and bytes as base64.
const Json& get_field(const Json& object, const char* name) {
  static const Json kAbsent;
  const auto field = object.find(name);
  return field == object.end() ? kAbsent : *field;
}

Json parse_json(const std::string& body) { return Json::parse(body, nullptr, /*allow_exceptions=*/false); }

Result<int64_t> parse_revision(const Json& field) {
  int64_t revision = 0;
  if (field.is_string() && absl::SimpleAtoi(field.get_ref<const std::string&>(), &revision)) return revision;
  return make_error(ErrorCode::kUnknownOutcome, "etcd response has no valid revision");
}

Result<std::string> parse_bytes(const Json& field) {
  std::string bytes;
  if (field.is_null() || (field.is_string() && absl::Base64Unescape(field.get_ref<const std::string&>(), &bytes))) {
    return bytes;
  }
  return make_error(ErrorCode::kCorruption, "etcd response has a key or value that is not base64");
}

Result<int64_t> parse_store_revision(const Json& response) {
  return parse_revision(get_field(get_field(response, "header"), "revision"));
}

Result<std::vector<CoordinatorEntry>> parse_entries(const Json& response) {
  ZS_TRY(parse_store_revision(response));
  std::vector<CoordinatorEntry> entries;
  for (const Json& element : get_field(response, "kvs")) {
    CoordinatorEntry& entry = entries.emplace_back();
    ZS_ASSIGN(entry.key, parse_bytes(get_field(element, "key")));
    ZS_ASSIGN(entry.value, parse_bytes(get_field(element, "value")));
    ZS_ASSIGN(entry.revision, parse_revision(get_field(element, "mod_revision")));
  }
  return entries;
}

Result<EtcdPage> parse_page(const Json& response) {
  EtcdPage page;
  ZS_ASSIGN(page.entries, parse_entries(response));
  ZS_ASSIGN(page.store_revision, parse_store_revision(response));
  page.key_count = parse_revision(get_field(response, "count")).value_or(0);
  page.has_more = get_field(response, "more") == Json(true) && !page.entries.empty();
  return page;
}

CoordinatorEntry take_single_entry(std::string key, std::vector<CoordinatorEntry> entries) {
  return entries.empty() ? CoordinatorEntry{.key = std::move(key)} : std::move(entries.front());
}

// etcd puts a transaction in its log if either branch has a write. This deletion of a key that never exists changes no
// revision, and is allowed above the space quota.
Json make_logged_transaction() {
  Json request = Json::object();
  request["failure"].push_back({{"request_delete_range", {{"key", absl::Base64Escape("/zonestore/absent")}}}});
  return request;
}

std::string encode_transaction(const CoordinatorTransaction& transaction) {
  Json request = transaction.writes.empty() ? make_logged_transaction() : Json::object();
  for (const auto& [key, revision] : transaction.comparisons) {
    request["compare"].push_back({{"key", absl::Base64Escape(key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(revision)}});
  }
  for (const auto& [key, value] : transaction.writes) {
    Json operation = {{"key", absl::Base64Escape(key)}};
    if (value) operation["value"] = absl::Base64Escape(*value);
    request["success"].push_back({{value ? "request_put" : "request_delete_range", std::move(operation)}});
  }
  return request.dump();
}

// Revisions are never reused, so a transaction that writes a key whose revision it compares applies at most once.
// Revision 0 is the exception: it returns when the key is deleted.
bool applies_at_most_once(const CoordinatorTransaction& transaction) {
  return transaction.writes.empty() || std::ranges::any_of(transaction.comparisons, [&](const auto& comparison) {
           return comparison.revision != 0 &&
                  std::ranges::count(transaction.writes, comparison.key, &CoordinatorTransaction::Write::key) > 0;
         });
}

HttpClientRequest make_leader_request(const std::string& path, const std::string& body) {
  HttpClientRequest request{.method = "POST", .target = path, .body = Buffer::copy_from(body)};
  // With this metadata, a member without a leader refuses the request instead of waiting for an election.
  request.headers.add_header("Content-Type", "application/json").add_header("Grpc-Metadata-hasleader", "true");
  return request;
}

}  // namespace

Result<std::unique_ptr<EtcdCoordinator>> EtcdCoordinator::create(EventLoop& loop, EtcdOptions options) {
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
  std::unique_ptr<EtcdCoordinator> coordinator(new EtcdCoordinator(loop, std::move(options)));
  coordinator->current_member_index_ = loop.generate_random() % members.size();
  coordinator->members_ = std::move(members);
  return coordinator;
}

Task<Result<CoordinatorEntry>> EtcdCoordinator::read_key(std::string key) {
  ZS_CO_ASSIGN(EtcdPage page, co_await read_page(key, "", /*revision=*/0));
  co_return take_single_entry(std::move(key), std::move(page.entries));
}

Task<Result<CoordinatorEntry>> EtcdCoordinator::poll_key(std::string key) {
  const Json request = {{"key", absl::Base64Escape(key)}};
  ZS_CO_ASSIGN(const Reply reply, co_await call_any_member({"/v3/kv/range", request.dump(), options_.attempt_timeout}));
  ZS_CO_ASSIGN(auto entries, parse_entries(parse_json(reply.body)));
  co_return take_single_entry(std::move(key), std::move(entries));
}

Task<Result<std::vector<CoordinatorEntry>>> EtcdCoordinator::read_prefix(std::string prefix) {
  const std::string end = get_prefix_end(prefix);
  ZS_CO_ASSIGN(EtcdPage snapshot, co_await read_page(prefix, end, /*revision=*/0));
  while (snapshot.has_more) {
    ZS_CO_ASSIGN(EtcdPage page,
                 co_await read_page(get_key_successor(snapshot.entries.back().key), end, snapshot.store_revision));
    std::ranges::move(page.entries, std::back_inserter(snapshot.entries));
    snapshot.has_more = page.has_more;
  }
  co_return std::move(snapshot.entries);
}

Task<Result<void>> EtcdCoordinator::visit_key_suffixes(std::string prefix,
                                                       std::function<void(std::vector<std::string>)> visit_page) {
  // Reading one key gives the current revision.
  ZS_CO_ASSIGN(EtcdPage page, co_await read_page(prefix, "", /*revision=*/0));
  std::string start = prefix;
  do {
    ZS_CO_ASSIGN(page, co_await read_unlogged_page(
                           {.start = start, .end = get_prefix_end(prefix), .min_store_revision = page.store_revision}));
    if (page.has_more) start = get_key_successor(page.entries.back().key);
    std::vector<std::string> suffixes;
    suffixes.reserve(page.entries.size());
    for (const CoordinatorEntry& entry : page.entries) suffixes.push_back(entry.key.substr(prefix.size()));
    visit_page(std::move(suffixes));
  } while (page.has_more);
  co_return {};
}

Task<Result<EtcdPage>> EtcdCoordinator::read_unlogged_page(EtcdPageRequest page_request) {
  const int limit = page_request.has_values ? kMaxUnloggedPageValueCount : kMaxUnloggedPageKeyCount;
  const Json request = {{"key", absl::Base64Escape(page_request.start)},
                        {"range_end", absl::Base64Escape(page_request.end)},
                        {"limit", std::to_string(limit)},
                        {"revision", std::to_string(page_request.revision)},
                        {"min_mod_revision", std::to_string(page_request.min_mod_revision)},
                        {"keys_only", !page_request.has_values}};
  // A busy member must not make the caller start again from the first page.
  Result<Reply> reply;
  for (int attempt_count = 0; attempt_count < kMaxUnloggedPageAttemptCount; ++attempt_count) {
    reply = co_await call_any_member({"/v3/kv/range", request.dump(), options_.call_timeout});
    if (reply) break;
  }
  ZS_CO_TRY(reply);
  ZS_CO_ASSIGN(EtcdPage page, parse_page(parse_json(reply->body)));
  if (page.store_revision >= page_request.min_store_revision) co_return page;
  co_return make_error(ErrorCode::kUnavailable, "etcd answered at revision={}, after revision={}", page.store_revision,
                       page_request.min_store_revision);
}

Task<Result<EtcdPage>> EtcdCoordinator::read_page(std::string start, std::string end, int64_t revision) {
  const Json range = {{"key", absl::Base64Escape(start)},
                      {"range_end", absl::Base64Escape(end)},
                      {"limit", std::to_string(kMaxPageEntryCount)},
                      {"revision", std::to_string(revision)}};
  Json request = make_logged_transaction();
  request["success"].push_back({{"request_range", range}});
  ZS_CO_ASSIGN(const Reply reply, co_await call_any_member({"/v3/kv/txn", request.dump(), options_.attempt_timeout}));
  const Json response = parse_json(reply.body);
  const Json& results = get_field(response, "responses");
  if (results.empty()) co_return make_error(ErrorCode::kUnknownOutcome, "etcd response has no result of the read");
  co_return parse_page(get_field(results.front(), "response_range"));
}

Task<Result<int64_t>> EtcdCoordinator::commit_transaction(CoordinatorTransaction transaction) {
  Call call{"/v3/kv/txn", encode_transaction(transaction), options_.attempt_timeout, applies_at_most_once(transaction)};
  ZS_CO_ASSIGN(const Reply reply, co_await call_any_member(std::move(call)));
  const Json response = parse_json(reply.body);
  ZS_CO_ASSIGN(const int64_t revision, parse_store_revision(response));
  if (get_field(response, "succeeded") == Json(true)) co_return revision;
  if (reply.follows_unknown_outcome) {
    co_return make_error(ErrorCode::kUnknownOutcome, "an earlier attempt may have applied the etcd transaction");
  }
  co_return make_error(ErrorCode::kConflict, "a comparison of the etcd transaction failed at revision={}", revision);
}

// Errors: kUnavailable.
Task<Result<void>> EtcdCoordinator::load_identity() {
  const Result<Reply> reply = co_await call_any_member({kMemberListPath, "{}", options_.attempt_timeout});
  if (!reply) co_return make_error(ErrorCode::kUnavailable, "{}", reply.error().message);
  std::string cluster_id = parse_etcd_cluster_id(reply->body);
  if (cluster_id.empty()) co_return make_error(ErrorCode::kUnavailable, "etcd's member list has no cluster_id");
  etcd_cluster_id_ = std::move(cluster_id);
  store_identity(reply->body);
  if (!scope_.empty()) co_return {};
  scope_.spawn(refresh_identity());
  scope_.spawn(poll_member_list());
  co_return {};
}

// Hashes only what a snapshot does not restore. etcd derives its cluster id from the first members' peer URLs, which
// a single member need not own: it may have the default URL, or keep the id by --force-new-cluster.
void EtcdCoordinator::store_identity(const std::string& member_list_body) {
  const std::string identity = etcd_cluster_id_ + describe_single_etcd_member(member_list_body);
  options_.identity->etcd_id = (uint64_t{1} << 32) | compute_node_id(identity);
}

Task<> EtcdCoordinator::refresh_identity() {
  while (true) {
    co_await loop_.sleep_for(kMinIdentityRefreshInterval);
    if (options_.identity->needs_refresh.exchange(false)) std::ignore = co_await load_identity();
  }
}

// A handshake may first reveal an outdated id when etcd is unavailable. Each poll is a single attempt, which limits
// the load on an etcd without a leader. It ignores a member that has formed a cluster of its own.
Task<> EtcdCoordinator::poll_member_list() {
  size_t member_index = current_member_index_;
  while (true) {
    co_await loop_.sleep_for(kMemberListPollInterval);
    const Result<std::string> body = co_await run_with_timeout(
        loop_, options_.call_timeout, call_member(member_index, make_leader_request(kMemberListPath, "{}")));
    if (body && parse_etcd_cluster_id(*body) == etcd_cluster_id_) {
      store_identity(*body);
    } else {
      member_index = (member_index + 1) % members_.size();
    }
  }
}

Task<Result<EtcdCoordinator::Reply>> EtcdCoordinator::call_any_member(Call call) {
  if (options_.identity && options_.identity->etcd_id == EtcdIdentity::kUnknownId && call.path != kMemberListPath)
    ZS_CO_TRY(co_await load_identity());
  const TimePoint deadline = loop_.get_time() + options_.call_timeout;
  const Semaphore::Permit permit = co_await call_slots_.acquire();
  const HttpClientRequest request = make_leader_request(call.path, call.body);

  bool is_outcome_unknown = false;
  std::string last_failure = "too many concurrent calls";
  for (size_t attempt = 1; loop_.get_time() < deadline; ++attempt) {
    const size_t index = current_member_index_;
    const Duration remaining = deadline - loop_.get_time();
    const Duration timeout = members_.size() == 1 ? remaining : std::min(remaining, call.attempt_timeout);
    Result<std::string> body;
    if (const Result<void> verified = co_await verify_member(index, timeout); verified) {
      body =
          co_await run_with_timeout(loop_, std::min(timeout, deadline - loop_.get_time()), call_member(index, request));
    } else {
      body = std::unexpected(verified.error());
    }
    if (body) co_return Reply{*std::move(body), is_outcome_unknown};

    last_failure = fmt::format("member={}: {}", members_[index].client_options.address, body.error().message);
    members_[index].idle_clients.clear();
    members_[index].is_verified = false;
    if (current_member_index_ == index) current_member_index_ = (index + 1) % members_.size();
    is_outcome_unknown |= !has_error(body, ErrorCode::kUnreachable) && !has_error(body, ErrorCode::kUnavailable);
    if (has_error(body, ErrorCode::kInvalidArgument) || (is_outcome_unknown && !call.is_repeatable)) break;
    if (attempt % members_.size() == 0) co_await loop_.sleep_for(kRetryDelay * static_cast<int>(attempt));
  }
  co_return make_error(is_outcome_unknown ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                       "etcd request path={} failed: {}", call.path, last_failure);
}

// Errors: kUnavailable.
Task<Result<void>> EtcdCoordinator::verify_member(size_t member_index, Duration timeout) {
  if (members_.size() == 1 || members_[member_index].is_verified) co_return {};
  std::vector<std::string> cluster_ids(members_.size());
  std::optional<Result<std::string>> own_status;
  size_t pending_count = members_.size();
  Condition answered;
  TaskScope scope;
  for (size_t index = 0; index < members_.size(); ++index) {
    scope.spawn([&, index]() -> Task<> {
      HttpClientRequest request{.method = "POST", .target = kEtcdStatusPath, .body = Buffer::copy_from("{}")};
      Result<std::string> status = co_await run_with_timeout(loop_, timeout, call_member(index, std::move(request)));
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

Task<Result<std::string>> EtcdCoordinator::call_member(size_t member_index, HttpClientRequest request) {
  Member& member = members_[member_index];
  if (member.idle_clients.empty()) member.idle_clients.push_back(HttpClient::create(loop_, member.client_options));
  std::unique_ptr<HttpClient> client = std::move(member.idle_clients.back());
  member.idle_clients.pop_back();
  ZS_CO_ASSIGN(const HttpClientResponse response, co_await client->send_request(std::move(request)));
  member.idle_clients.push_back(std::move(client));

  std::string body = response.body.to_string();
  if (response.head.status == 200) co_return body;
  ErrorCode code = response.head.status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kUnknownOutcome;
  if (body.contains("etcdserver: no leader")) code = ErrorCode::kUnavailable;
  // The JSON gateway connects to its own member with the server's certificate.
  const bool may_lack_usage = member.client_options.tls && response.head.status == 503 && body.contains("connection");
  co_return make_error(code, "status={} body={}{}", response.head.status, body.substr(0, kMaxQuotedBodySize),
                       may_lack_usage ? " (check that etcd's own certificate allows clientAuth)" : "");
}

}  // namespace zonestore
