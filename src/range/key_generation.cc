#include "range/key_generation.h"

#include <array>

#include "protocol/generation.h"
#include "protocol/keys.h"
#include "protocol/wire_format.h"

namespace zonestore {
namespace {

// The key contains the bucket's id, so a recreated bucket has other generations.
template <typename... Fields>
uint64_t hash_fields(uint64_t seed, Fields... fields) {
  const std::array<uint64_t, sizeof...(fields)> values = {static_cast<uint64_t>(fields)...};
  return XXH3_64bits_withSeed(values.data(), sizeof(values), seed) | 1;
}

// A restored object has its earlier version. The high half equals that of release 0.4.0, so an upgrade refuses no
// append.
uint64_t compute_object_generation(std::string_view key, const ObjectFields& object, std::string_view attributes,
                                   const ClusterVersion& cluster_version) {
  uint64_t restored_version = 0;
  uint64_t change_lsn = 0;
  visit_wire_fields(attributes, [&](const WireField& field) {
    if (field.number == pb::ObjectAttributes::kRestoredVersionFieldNumber) restored_version = field.varint;
    if (field.number == pb::ObjectAttributes::kChangeLsnFieldNumber) change_lsn = field.varint;
    return true;
  });
  const uint64_t identity = hash_fields(KeyHash()(key), object.version, restored_version);
  if (!is_feature_enabled(cluster_version, Feature::kChangeGenerations)) return identity;
  return (identity & kGenerationIdentityMask) |
         (hash_fields(identity, object.size, object.is_final, change_lsn) & ~kGenerationIdentityMask);
}

uint64_t compute_missing_generation(std::string_view key, const MissingKeyHistory& history) {
  return hash_fields(KeyHash()(key), 0, history.mark_ms, history.horizon_id);
}

}  // namespace

uint64_t compute_generation(std::string_view key, const KeyState& state, const ClusterVersion& cluster_version) {
  return state.object ? compute_object_generation(key, *state.object, state.attributes, cluster_version)
                      : compute_missing_generation(key, state.history);
}

uint64_t compute_next_generation(std::string_view key, const MutationPlan& plan, const KeyMark& mark,
                                 const ClusterVersion& cluster_version) {
  std::optional<ObjectFields> object = plan.key_state->object;
  std::string_view attributes = plan.key_state->attributes;
  for (const LogWrite& write : plan.writes) {
    const pb::LogRecord& message = write.record.get_message();
    if (write.record.updated_object) object = write.record.updated_object;
    if (message.has_set_attributes()) attributes = message.set_attributes();
    if (message.has_remove_object()) object.reset();
    if (message.has_put_object()) {
      object = message.put_object();
      attributes = message.put_object().attributes();
    }
  }
  return object ? compute_object_generation(key, *object, attributes, cluster_version)
                : compute_missing_generation(
                      key, {.horizon_id = plan.key_state->history.horizon_id, .mark_ms = mark.changed_ms});
}

Result<void> add_query_generation(ObjectIndex& index, const RangeCall& call, const ClusterVersion& cluster_version,
                                  Result<void> status) {
  if (call.generation == nullptr || call.request->has_list() || has_error(status, ErrorCode::kUnavailable))
    return status;
  if (const pb::ObjectInfo& object = call.response->object(); status && object.version() != 0) {
    call.report_generation(compute_object_generation(call.get_key(), object, object.attributes(), cluster_version));
  } else {
    ZS_ASSIGN(const KeyState state, index.find_key(call.get_key()));
    call.report_generation(compute_generation(call.get_key(), state, cluster_version));
  }
  return status;
}

}  // namespace zonestore
