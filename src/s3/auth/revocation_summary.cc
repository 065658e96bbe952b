#include "s3/auth/revocation_summary.h"

#include <algorithm>
#include <optional>

#include "s3/auth/revocation_set.h"

namespace zonestore {
namespace {

constexpr const char* kSummaryName = "/zonestore/access/summary";

}  // namespace

Task<Result<void>> RevocationSummary::load_summary() {
  ZS_CO_ASSIGN(const RecordValue record, co_await records_.read_value(kSummaryName));
  if (!stored_.ParseFromString(record.bytes))
    co_return make_error(ErrorCode::kCorruption, "record={} on the drives is malformed", kSummaryName);
  version_ = record.version;
  ZS_CO_ASSIGN(rebuild_id_, co_await registry_.read_rebuild_id());
  if (is_empty() || stored_.rebuild_id() == rebuild_id_) co_return {};
  // An empty etcd has another rebuild id too, and must not be written before its rebuild.
  ZS_CO_TRY(co_await records_.confirm_coordinator(CatalogDependency::kNoChange));
  if (stored_.has_key_removal()) ZS_CO_TRY(co_await registry_.store_revocation(kLostKeyRemovalsId));
  if (stored_.last_expiration_unix_s() == 0) co_return {};
  co_return co_await registry_.store_revocation(
      make_lost_revocations_id({.generation = version_, .expiration_unix_s = stored_.last_expiration_unix_s()}));
}

Task<Result<void>> RevocationSummary::store_summary(std::span<const std::string> unrecorded_ids,
                                                    uint64_t log_position) {
  if (unrecorded_ids.empty() && is_empty()) co_return {};
  pb::RevocationSummary summary;
  summary.set_rebuild_id(rebuild_id_);
  summary.set_log_position(log_position);
  for (const std::string& id : unrecorded_ids) {
    const std::optional<int64_t> expiration_unix_s = parse_revocation_expiration(id);
    summary.set_last_expiration_unix_s(std::max(summary.last_expiration_unix_s(), expiration_unix_s.value_or(0)));
    if (!expiration_unix_s) summary.set_has_key_removal(true);
  }
  const std::string bytes = summary.SerializeAsString();
  if (bytes == stored_.SerializeAsString()) co_return {};

  // A snapshot from before these revocations has the same rebuild id, so its restore must halt the cluster.
  if (!unrecorded_ids.empty()) ZS_CO_TRY(co_await registry_.advance_catalog_version());
  ZS_CO_TRY(co_await records_.confirm_coordinator(CatalogDependency::kAllChanges));
  // The caller may otherwise have listed the revocations of a rebuilt etcd, which lacks the summarized ones.
  ZS_CO_ASSIGN(const uint64_t rebuild_id, co_await registry_.read_rebuild_id());
  if (rebuild_id != rebuild_id_)
    co_return make_error(ErrorCode::kConflict, "etcd was rebuilt during a synchronization");
  co_return co_await records_.replace_value(kSummaryName, version_, bytes);
}

}  // namespace zonestore
