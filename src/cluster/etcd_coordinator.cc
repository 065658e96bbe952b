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
constexpr Duration kMinIdentityRefreshInterval = 250ms;
constexpr Duration kMemberListPollInterval = 5s;
constexpr Duration kMemberListPollTimeout = 1s;
// Every member executes a logged read, between its writes.
constexpr int kMaxLoggedPageEntryCount = 32;
// All roots of a large cluster have megabytes, which would exceed the attempt timeout and stall the caller's thread.
constexpr int kMaxSmallPageEntryCount = 256;
// For each page, etcd also counts all remaining keys.
constexpr int kMaxLargePageKeyCount = 10000;
constexpr int kMaxLargePageValueCount = 1000;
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

int get_page_limit(const EtcdPageRequest& request) {
  if (!request.is_large) return kMaxSmallPageEntryCount;
  return request.has_values ? kMaxLargePageValueCount : kMaxLargePageKeyCount;
}

}  // namespace

Result<std::unique_ptr<EtcdCoordinator>> EtcdCoordinator::create(EventLoop& loop, EtcdClientOptions options,
                                                                 std::shared_ptr<EtcdIdentity> identity,
                                                                 std::shared_ptr<SharedPolls> polls) {
  ZS_ASSIGN(std::unique_ptr<EtcdClient> client, EtcdClient::create(loop, std::move(options)));
  return std::unique_ptr<EtcdCoordinator>(
      new EtcdCoordinator(loop, std::move(client), std::move(identity), std::move(polls)));
}

Task<Result<CoordinatorEntry>> EtcdCoordinator::read_key(std::string key) {
  ZS_CO_ASSIGN(EtcdPage page, co_await read_page(key, ""));
  co_return take_single_entry(std::move(key), std::move(page.entries));
}

Task<Result<std::vector<CoordinatorEntry>>> EtcdCoordinator::read_keys(std::vector<std::string> keys) {
  Json request = make_logged_transaction();
  for (const std::string& key : keys)
    request["success"].push_back({{"request_range", {{"key", absl::Base64Escape(key)}}}});
  ZS_CO_ASSIGN(const EtcdReply reply, co_await call_etcd({"/v3/kv/txn", request.dump()}));
  const Json response = parse_json(reply.body);
  const Json& results = get_field(response, "responses");
  if (results.size() != keys.size())
    co_return make_error(ErrorCode::kUnknownOutcome, "etcd response lacks results for key_count={}", keys.size());
  std::vector<CoordinatorEntry> entries;
  for (const Json& result : results) {
    ZS_CO_ASSIGN(auto found, parse_entries(get_field(result, "response_range")));
    entries.push_back(take_single_entry(std::move(keys[entries.size()]), std::move(found)));
  }
  co_return entries;
}

Task<Result<CoordinatorEntry>> EtcdCoordinator::poll_shared_key(std::string key) {
  return polls_ ? polls_->poll_key(loop_, key, poll_key(key)) : poll_key(key);
}

Task<Result<CoordinatorEntry>> EtcdCoordinator::read_unlogged_key(std::string key) {
  const Json request = {{"key", absl::Base64Escape(key)}};
  ZS_CO_ASSIGN(const EtcdReply reply, co_await call_etcd({"/v3/kv/range", request.dump()}));
  ZS_CO_ASSIGN(auto entries, parse_entries(parse_json(reply.body)));
  co_return take_single_entry(std::move(key), std::move(entries));
}

Task<Result<std::vector<CoordinatorEntry>>> EtcdCoordinator::read_prefix(std::string prefix) {
  const std::string end = get_prefix_end(prefix);
  ZS_CO_ASSIGN(EtcdPage snapshot, co_await read_page(prefix, end));
  while (snapshot.has_more) {
    // A read at a given revision cannot be stale: a member that lacks the revision refuses it.
    ZS_CO_ASSIGN(EtcdPage page, co_await read_unlogged_page({.start = get_key_successor(snapshot.entries.back().key),
                                                             .end = end,
                                                             .revision = snapshot.store_revision,
                                                             .has_values = true,
                                                             .is_large = false}));
    std::ranges::move(page.entries, std::back_inserter(snapshot.entries));
    snapshot.has_more = page.has_more;
  }
  co_return std::move(snapshot.entries);
}

Task<Result<void>> EtcdCoordinator::visit_key_suffixes(std::string prefix,
                                                       std::function<void(std::vector<std::string>)> visit_page) {
  // Reading one key gives the current revision.
  ZS_CO_ASSIGN(EtcdPage page, co_await read_page(prefix, ""));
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
  const Json request = {{"key", absl::Base64Escape(page_request.start)},
                        {"range_end", absl::Base64Escape(page_request.end)},
                        {"limit", std::to_string(get_page_limit(page_request))},
                        {"revision", std::to_string(page_request.revision)},
                        {"min_mod_revision", std::to_string(page_request.min_mod_revision)},
                        {"keys_only", !page_request.has_values}};
  // A busy member must not make the caller start again from the first page.
  Result<EtcdReply> reply;
  for (int attempt_count = 0; attempt_count < kMaxUnloggedPageAttemptCount; ++attempt_count) {
    reply = co_await call_etcd({.path = "/v3/kv/range", .body = request.dump(), .is_expensive = page_request.is_large});
    if (reply) break;
  }
  ZS_CO_TRY(reply);
  ZS_CO_ASSIGN(EtcdPage page, parse_page(parse_json(reply->body)));
  if (page.store_revision >= page_request.min_store_revision) co_return page;
  co_return make_error(ErrorCode::kUnavailable, "etcd answered at revision={}, after revision={}", page.store_revision,
                       page_request.min_store_revision);
}

Task<Result<EtcdPage>> EtcdCoordinator::read_page(std::string start, std::string end) {
  const Json range = {{"key", absl::Base64Escape(start)},
                      {"range_end", absl::Base64Escape(end)},
                      {"limit", std::to_string(kMaxLoggedPageEntryCount)}};
  Json request = make_logged_transaction();
  request["success"].push_back({{"request_range", range}});
  ZS_CO_ASSIGN(const EtcdReply reply, co_await call_etcd({"/v3/kv/txn", request.dump()}));
  const Json response = parse_json(reply.body);
  const Json& results = get_field(response, "responses");
  if (results.empty()) co_return make_error(ErrorCode::kUnknownOutcome, "etcd response has no result of the read");
  co_return parse_page(get_field(results.front(), "response_range"));
}

Task<Result<int64_t>> EtcdCoordinator::commit_transaction(CoordinatorTransaction transaction) {
  EtcdCall call{"/v3/kv/txn", encode_transaction(transaction), applies_at_most_once(transaction)};
  ZS_CO_ASSIGN(const EtcdReply reply, co_await call_etcd(std::move(call)));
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
  const Result<EtcdReply> reply = co_await client_->call_any_member({kMemberListPath, "{}"});
  if (!reply) co_return make_error(ErrorCode::kUnavailable, "{}", reply.error().message);
  std::string cluster_id = parse_etcd_cluster_id(reply->body);
  if (cluster_id.empty()) co_return make_error(ErrorCode::kUnavailable, "etcd's member list has no cluster_id");
  etcd_cluster_id_ = std::move(cluster_id);
  store_identity(reply->body);
  if (scope_.empty()) scope_.spawn(refresh_identity());
  co_return {};
}

// Hashes only what a snapshot does not restore. etcd derives its cluster id from the first members' peer URLs, which
// a single member need not own: it may have the default URL, or keep the id by --force-new-cluster.
void EtcdCoordinator::store_identity(const std::string& member_list_body) {
  const std::string identity = etcd_cluster_id_ + describe_single_etcd_member(member_list_body);
  identity_->etcd_id = (uint64_t{1} << 32) | compute_node_id(identity);
}

// A handshake may first reveal an outdated id when etcd is unavailable, so it also polls. Each poll is a single
// attempt, which limits the load on an etcd without a leader. It ignores a member that has formed a cluster of its own.
Task<> EtcdCoordinator::refresh_identity() {
  size_t member_index = client_->get_current_member_index();
  identity_->poll_time = loop_.get_time();
  while (true) {
    co_await loop_.sleep_for(kMinIdentityRefreshInterval);
    if (identity_->needs_refresh.exchange(false)) std::ignore = co_await load_identity();
    if (TimePoint poll_time = identity_->poll_time;
        loop_.get_time() < poll_time + kMemberListPollInterval ||
        !identity_->poll_time.compare_exchange_strong(poll_time, loop_.get_time()))
      continue;
    const auto body = co_await client_->call_member(member_index, kMemberListPath, "{}", kMemberListPollTimeout);
    if (body && parse_etcd_cluster_id(*body) == etcd_cluster_id_) {
      store_identity(*body);
    } else {
      member_index = (member_index + 1) % client_->get_endpoints().size();
    }
  }
}

Task<Result<EtcdReply>> EtcdCoordinator::call_etcd(EtcdCall call) {
  if (identity_ && identity_->etcd_id == EtcdIdentity::kUnknownId) ZS_CO_TRY(co_await load_identity());
  co_return co_await client_->call_any_member(std::move(call));
}

}  // namespace zonestore
