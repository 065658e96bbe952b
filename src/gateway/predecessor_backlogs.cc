#include "gateway/predecessor_backlogs.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace zonestore {
namespace {

// Each manifest of the successor's ranges contains their ids.
constexpr size_t kMaxPredecessorCount = 100;

// The bucket's id follows, in decimal.
std::string make_record_prefix(std::string_view bucket_name) { return fmt::format("backlogs/{}/", bucket_name); }

}  // namespace

Task<Result<void>> PredecessorBacklogs::record_backlog(const pb::Bucket& closed) {
  if (!is_enabled() || !closed.settings().has_events() || !co_await poller_.may_have_backlog(closed.bucket_id()))
    co_return {};
  const std::string name = make_record_prefix(closed.name()) + std::to_string(closed.bucket_id());
  const Result<void> added = co_await records_.add_record(name);
  if (!has_error(added, ErrorCode::kNoSpace)) co_return added;
  co_return co_await records_.add_records_to_reserve({name});
}

Task<Result<std::vector<uint64_t>>> PredecessorBacklogs::list_bucket_ids(std::string bucket_name) {
  std::vector<uint64_t> bucket_ids;
  if (!is_enabled()) co_return bucket_ids;
  const std::string prefix = make_record_prefix(bucket_name);
  ZS_CO_ASSIGN(const std::vector<std::string> suffixes, co_await records_.list_records(prefix));
  for (const std::string& suffix : suffixes) {
    uint64_t bucket_id = 0;
    if (absl::SimpleAtoi(suffix, &bucket_id) && co_await poller_.may_have_backlog(bucket_id)) {
      bucket_ids.push_back(bucket_id);
    } else {
      ZS_CO_TRY(co_await records_.remove_record(prefix + suffix));
    }
  }
  if (bucket_ids.size() <= kMaxPredecessorCount) co_return bucket_ids;
  co_return make_error(ErrorCode::kUnavailable,
                       "{} deleted buckets with name={} have undelivered events; the limit is {}: repair their "
                       "receivers, or remove those webhooks",
                       bucket_ids.size(), bucket_name, kMaxPredecessorCount);
}

}  // namespace zonestore
