#include "range/key_generation.h"

#include <array>

#include "protocol/keys.h"
#include "protocol/wire_format.h"

namespace zonestore {
namespace {

// The key contains the bucket's id, so a recreated bucket has other generations.
uint64_t hash_fields(std::string_view key, std::array<uint64_t, 2> fields) {
  return XXH3_64bits_withSeed(fields.data(), sizeof(fields), KeyHash()(key)) | 1;
}

}  // namespace

// A restored object has its earlier version.
uint64_t compute_object_generation(std::string_view key, uint64_t version, std::string_view attributes) {
  uint64_t restored_version = 0;
  visit_wire_fields(attributes, [&](const WireField& field) {
    if (field.number == pb::ObjectAttributes::kRestoredVersionFieldNumber) restored_version = field.varint;
    return true;
  });
  return hash_fields(key, {version, restored_version});
}

// No object has version 0.
uint64_t compute_missing_generation(std::string_view key, int64_t deleted_ms) {
  return hash_fields(key, {0, static_cast<uint64_t>(deleted_ms)});
}

// A key whose mark was discarded must not get back the generation that it had before its object, so the range's mark
// takes the place of its own.
uint64_t compute_generation(std::string_view key, const KeyState& state) {
  if (state.object) return compute_object_generation(key, state.object->version, state.attributes);
  const int64_t mark_ms = state.mark.changed_ms;
  return compute_missing_generation(key, mark_ms != 0 ? mark_ms : state.deleted_ms.value_or(state.range_mark_ms));
}

Result<void> add_query_generation(ObjectIndex& index, const RangeCall& call, Result<void> status) {
  if (call.generation == nullptr || call.request->has_list() || has_error(status, ErrorCode::kUnavailable))
    return status;
  if (const pb::ObjectInfo& object = call.response->object(); status && object.version() != 0) {
    call.report_generation(compute_object_generation(call.get_key(), object.version(), object.attributes()));
  } else {
    ZS_ASSIGN(const KeyState state, index.find_key(call.get_key()));
    call.report_generation(compute_generation(call.get_key(), state));
  }
  return status;
}

}  // namespace zonestore
