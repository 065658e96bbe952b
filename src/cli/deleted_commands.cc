#include "cli/deleted_commands.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <optional>

#include "cli/bucket_command.h"
#include "cli/duration.h"
#include "cli/gateway_call.h"
#include "http/tokens.h"
#include "protocol/kept_object_methods.h"
#include "s3/s3_request.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

using Json = nlohmann::ordered_json;
using KeptObjects = google::protobuf::RepeatedPtrField<pb::KeptObjectSummary>;

std::string format_time(int64_t unix_time_ms) {
  std::string text;
  append_iso_time(text, unix_time_ms);
  return text;
}

std::string format_id(const pb::KeptObjectSummary& object) { return fmt::format("{:016x}", object.version()); }

Result<int64_t> parse_option_ms(std::string_view option, const std::string& duration) {
  const Result<std::chrono::seconds> parsed = parse_duration(duration);
  if (parsed) return *parsed / 1ms;
  return make_error(ErrorCode::kInvalidArgument, "{} {}: {}", option, quote_text(duration), parsed.error().message);
}

// Awaits `visit` for each page of the selection that is not empty.
Task<Result<void>> visit_pages(NodeEnvironment environment, const KeptSelection& selection,
                               absl::FunctionRef<Task<Result<void>>(const KeptObjects&)> visit) {
  if (selection.is_single_key || !selection.prefix.empty()) ZS_CO_TRY(validate_object_key(selection.prefix));
  ZS_CO_TRY(co_await check_bucket_command(environment, selection.bucket, Feature::kKeptObjects));
  pb::ListKeptObjectsRequest request;
  request.set_bucket(selection.bucket);
  request.set_prefix(selection.prefix);
  request.set_is_single_key(selection.is_single_key);
  while (true) {
    ZS_CO_ASSIGN(const auto page, co_await call_any_gateway(environment, kListKeptObjects, request));
    if (!page.objects().empty()) ZS_CO_TRY(co_await visit(page.objects()));
    if (!page.has_next()) co_return {};
    *request.mutable_start() = page.next();
  }
}

std::unexpected<Error> make_not_kept_error(const std::string& bucket, const std::string& key, const std::string& id) {
  return make_error(ErrorCode::kNoSuchKey,
                    "bucket={} keeps no deleted object with key={}{}; see `zonestore deleted list`", bucket,
                    quote_text(key), id.empty() ? "" : " and id=" + quote_text(id));
}

}  // namespace

Task<Result<void>> print_kept_objects(NodeEnvironment environment, KeptSelection selection, bool as_json) {
  constexpr std::string_view kRowFormat = "{:<24}  {:<24}  {:<16}  {:>13}  {}\n";
  uint64_t object_count = 0;
  const auto print_page = [&](const KeptObjects& objects) -> Task<Result<void>> {
    for (const pb::KeptObjectSummary& object : objects) {
      const bool is_first = object_count++ == 0;
      if (as_json) {
        const Json row{{"key", object.key()},
                       {"size", object.size()},
                       {"deleted_at", format_time(object.deleted_ms())},
                       {"expires_at", format_time(object.expires_ms())},
                       {"id", format_id(object)}};
        fmt::print("{}\n  {}", is_first ? "[" : ",", row.dump(-1, ' ', true, Json::error_handler_t::replace));
        continue;
      }
      if (is_first) fmt::print(kRowFormat, "DELETED", "EXPIRES", "ID", "SIZE", "KEY");
      fmt::print(kRowFormat, format_time(object.deleted_ms()), format_time(object.expires_ms()), format_id(object),
                 object.size(), quote_text(object.key()));
    }
    co_return {};
  };
  ZS_CO_TRY(co_await visit_pages(environment, selection, print_page));
  if (as_json) fmt::print("{}]\n", object_count == 0 ? "[" : "\n");
  if (!as_json && object_count == 0) fmt::print("No deleted object is kept.\n");
  co_return {};
}

// The request names one deletion, so its retry restores no second version.
Task<Result<void>> restore_kept_object(NodeEnvironment environment, std::string bucket, std::string key, std::string id,
                                       bool replaces_object) {
  pb::RestoreObjectRequest request;
  request.set_bucket(bucket);
  request.set_replaces_object(replaces_object);
  const auto choose_object = [&](const KeptObjects& objects) -> Task<Result<void>> {
    for (const pb::KeptObjectSummary& object : objects) {
      if (id.empty() ? object.commit_lsn() > request.object().commit_lsn() : id == format_id(object))
        *request.mutable_object() = object;
    }
    co_return {};
  };
  const KeptSelection selection{.bucket = bucket, .prefix = key, .is_single_key = true};
  ZS_CO_TRY(co_await visit_pages(environment, selection, choose_object));
  if (!request.has_object()) co_return make_not_kept_error(bucket, key, id);
  ZS_CO_TRY(co_await call_any_gateway(environment, kRestoreObject, request));
  fmt::print("Restored key={} with size={}, which was deleted at {}.\n", quote_text(key), request.object().size(),
             format_time(request.object().deleted_ms()));
  co_return {};
}

Task<Result<void>> purge_kept_objects(NodeEnvironment environment, KeptSelection selection) {
  uint64_t object_count = 0;
  uint64_t total_size = 0;
  const auto purge_page = [&](const KeptObjects& objects) -> Task<Result<void>> {
    pb::PurgeObjectsRequest request;
    request.set_bucket(selection.bucket);
    *request.mutable_objects() = objects;
    ZS_CO_TRY(co_await call_any_gateway(environment, kPurgeObjects, std::move(request)));
    object_count += objects.size();
    for (const pb::KeptObjectSummary& object : objects) total_size += object.size();
    co_return {};
  };
  ZS_CO_TRY(co_await visit_pages(environment, selection, purge_page));
  if (object_count == 0 && selection.is_single_key)
    co_return make_not_kept_error(selection.bucket, selection.prefix, /*id=*/"");
  fmt::print("Purged object_count={} with total size={}.\n", object_count, total_size);
  co_return {};
}

Task<Result<void>> set_bucket_options(NodeEnvironment environment, BucketOptions options) {
  pb::SetBucketRequest request;
  request.set_bucket(options.bucket);
  std::vector<std::string> effects;
  if (!options.keep_deleted.empty()) {
    ZS_CO_ASSIGN(const int64_t duration_ms, parse_option_ms("--keep-deleted", options.keep_deleted));
    request.set_keep_deleted_ms(duration_ms);
    effects.push_back(duration_ms == 0 ? "keeps only recent trips after their deletion"
                                       : "keeps every deleted or replaced object for " + options.keep_deleted);
  }
  if (!options.close_after.empty()) {
    ZS_CO_ASSIGN(const int64_t duration_ms, parse_option_ms("--close-after", options.close_after));
    request.set_close_after_ms(duration_ms);
    effects.push_back(duration_ms == 0 ? "leaves idle trips open"
                                       : "closes each trip that has had no append for " + options.close_after);
  }
  if (!options.max_event_backlog.empty()) {
    const uint64_t event_count = parse_integer<uint64_t>(options.max_event_backlog).value_or(0);
    if (event_count == 0) {
      co_return make_error(ErrorCode::kInvalidArgument, "--max-event-backlog {}: expected a positive decimal number",
                           quote_text(options.max_event_backlog));
    }
    request.set_max_event_backlog_count(event_count);
    effects.push_back(fmt::format("keeps up to {} undelivered events per webhook", event_count));
  }
  ZS_CO_TRY(co_await check_bucket_command(environment, options.bucket, Feature::kEvents));
  ZS_CO_TRY(co_await call_any_gateway(environment, kSetBucket, request));
  for (const std::string& effect : effects) fmt::print("From now on, bucket={} {}.\n", options.bucket, effect);
  co_return {};
}

}  // namespace zonestore
