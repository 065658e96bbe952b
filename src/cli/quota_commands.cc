#include "cli/quota_commands.h"

#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>

#include "cli/bucket_command.h"
#include "cli/gateway_call.h"
#include "cli/settings.h"
#include "cluster/cluster_record.h"
#include "protocol/quota_methods.h"
#include "s3/s3_request.h"

namespace zonestore {
namespace {

using Json = nlohmann::ordered_json;

std::string format_json(const Json& value) { return value.dump(-1, ' ', true, Json::error_handler_t::replace); }

std::string format_size(uint64_t byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(byte_count);
  size_t exponent = 0;
  for (; value >= 1024; value /= 1024) ++exponent;
  return fmt::format("{:.{}f} {}", value, exponent == 0 ? 0 : 1, kUnits.at(exponent));
}

Json convert_usage(const pb::GetUsageResponse::Bucket& bucket) {
  const pb::Usage& usage = bucket.usage();
  return {{"bucket", bucket.name()},
          {"bytes", usage.object_bytes() + usage.part_bytes() + usage.kept_bytes()},
          {"object_count", usage.object_count()},
          {"object_bytes", usage.object_bytes()},
          {"part_bytes", usage.part_bytes()},
          {"kept_bytes", usage.kept_bytes()},
          {"reserved_bytes", usage.reserved_bytes()},
          {"metadata_bytes", usage.metadata_bytes()}};
}

Task<Result<void>> check_prefix_command(NodeEnvironment environment, const std::string& bucket,
                                        const std::string& prefix) {
  if (const Result<void> valid = prefix.empty() ? Result<void>() : validate_object_key(prefix); !valid)
    co_return make_error(ErrorCode::kInvalidArgument, "no key can start with --prefix: {}", valid.error().message);
  co_return co_await check_bucket_command(environment, bucket, Feature::kQuotas);
}

Task<Result<pb::SetQuotaResponse>> change_quota(NodeEnvironment environment, const std::string& bucket,
                                                const std::string& prefix, std::optional<uint64_t> max_bytes) {
  ZS_CO_TRY(co_await check_prefix_command(environment, bucket, prefix));
  pb::SetQuotaRequest request;
  request.set_bucket(bucket);
  request.set_prefix(prefix);
  if (max_bytes) request.set_max_bytes(*max_bytes);
  co_return co_await call_any_gateway(environment, kSetQuota, request);
}

}  // namespace

Task<Result<void>> set_quota(NodeEnvironment environment, std::string bucket, std::string prefix,
                             std::string max_size) {
  Result<uint64_t> max_bytes = parse_size(max_size);
  if (max_bytes == 0)
    max_bytes = make_error(ErrorCode::kInvalidArgument, "expected at least 1 byte; `quota remove` lifts a quota");
  if (!max_bytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "--max-bytes {}: {}", quote_text(max_size),
                         max_bytes.error().message);
  }
  if (prefix.ends_with('*')) {
    co_return make_error(ErrorCode::kInvalidArgument, "--prefix {}: a prefix has no wildcard, so omit the *",
                         quote_text(prefix));
  }
  ZS_CO_TRY(check_new_prefix(bucket, prefix));
  ZS_CO_TRY(co_await change_quota(environment, bucket, prefix, *max_bytes));
  fmt::print("The keys with prefix={} in bucket={} may now have max_bytes={} ({}).\n", quote_text(prefix), bucket,
             *max_bytes, format_size(*max_bytes));
  co_return {};
}

Task<Result<void>> remove_quota(NodeEnvironment environment, std::string bucket, std::string prefix) {
  ZS_CO_ASSIGN(const auto response, co_await change_quota(environment, bucket, prefix, std::nullopt));
  if (!response.has_previous_max_bytes()) {
    co_return make_error(ErrorCode::kNotFound, "prefix={} of bucket={} has no quota; see `zonestore quota list`",
                         quote_text(prefix), bucket);
  }
  fmt::print("Removed the quota of prefix={} in bucket={}, which had max_bytes={}.\n", quote_text(prefix), bucket,
             response.previous_max_bytes());
  co_return {};
}

Task<Result<void>> print_quotas(NodeEnvironment environment, std::string bucket, bool as_json) {
  if (bucket.empty()) {
    ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kQuotas));
  } else {
    ZS_CO_TRY(co_await check_bucket_command(environment, bucket, Feature::kQuotas));
  }
  pb::ListQuotasRequest request;
  request.set_bucket(bucket);
  ZS_CO_ASSIGN(const auto response, co_await call_any_gateway(environment, kListQuotas, request));
  if (response.quotas().empty()) {
    fmt::print("{}\n", as_json ? "[]" : "No prefix has a quota.");
    co_return {};
  }
  constexpr std::string_view kRowFormat = "{:>10}  {:>10}  {:<20}  {}\n";
  if (!as_json) fmt::print(kRowFormat, "USED", "MAX", "BUCKET", "PREFIX");
  std::string_view separator = "[";
  for (const pb::ListQuotasResponse::Quota& quota : response.quotas()) {
    if (as_json) {
      const Json row{{"bucket", quota.bucket()},
                     {"prefix", quota.prefix()},
                     {"max_bytes", quota.max_bytes()},
                     {"used_bytes", quota.has_charged_bytes() ? Json(quota.charged_bytes()) : Json()}};
      fmt::print("{}\n  {}", std::exchange(separator, ","), format_json(row));
    } else {
      fmt::print(kRowFormat, quota.has_charged_bytes() ? format_size(quota.charged_bytes()) : "counting",
                 format_size(quota.max_bytes()), quota.bucket(), quote_text(quota.prefix()));
    }
  }
  if (as_json) fmt::print("\n]\n");
  co_return {};
}

Task<Result<void>> print_usage(NodeEnvironment environment, std::string bucket, std::string prefix, bool as_json) {
  ZS_CO_TRY(co_await check_prefix_command(environment, bucket, prefix));
  pb::GetUsageRequest request;
  request.set_bucket(bucket);
  request.set_prefix(prefix);
  ZS_CO_ASSIGN(const auto response, co_await call_any_gateway(environment, kGetUsage, request));
  Json usage = convert_usage(response.buckets(0));
  usage["prefix"] = prefix;
  usage["max_bytes"] = response.has_max_bytes() ? Json(response.max_bytes()) : Json();
  if (as_json) {
    fmt::print("{}\n", format_json(usage));
    co_return {};
  }
  fmt::print("{:<16}{}\n", "object_count", usage["object_count"].get<uint64_t>());
  for (const char* field :
       {"bytes", "object_bytes", "part_bytes", "kept_bytes", "reserved_bytes", "metadata_bytes", "max_bytes"}) {
    if (usage[field].is_null()) continue;
    const auto byte_count = usage[field].get<uint64_t>();
    fmt::print("{:<16}{} ({})\n", field, byte_count, format_size(byte_count));
  }
  co_return {};
}

Task<Result<std::string>> fetch_bucket_usages(NodeEnvironment environment) {
  ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kQuotas));
  ZS_CO_ASSIGN(const auto response, co_await call_any_gateway(environment, kGetUsage, {}));
  Json buckets = Json::array();
  for (const pb::GetUsageResponse::Bucket& bucket : response.buckets()) buckets.push_back(convert_usage(bucket));
  co_return format_json(buckets);
}

}  // namespace zonestore
