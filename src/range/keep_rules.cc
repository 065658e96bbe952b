#include "range/keep_rules.h"

#include <algorithm>

#include "base/probe.h"
#include "policy/copy_records.h"
#include "policy/kept_objects.h"
#include "policy/zone_floors.h"
#include "protocol/keys.h"
#include "protocol/list_entries.h"
#include "protocol/object_attributes.h"
#include "range/object_queries.h"
#include "range/write_rules.h"

namespace zonestore {
namespace {

// The client of such a mutation has seen every append, so it loses none by mistake.
bool names_etag_or_size(const pb::WriteConditions& conditions) {
  const bool names_etag = !conditions.if_match().empty() && std::ranges::count(conditions.if_match(), "*") == 0;
  return names_etag || conditions.has_if_size() || conditions.has_if_unchanged();
}

pb::WriteConditions get_conditions(const RangeCall& call) {
  if (call.write == nullptr)
    return call.request->has_delete_object() ? call.request->delete_object()
                                             : call.request->complete_multipart().conditions();
  pb::WriteConditions conditions;
  return conditions.ParseFromString(call.write->conditions) ? conditions : pb::WriteConditions();
}

bool has_incomplete_copy(const KeyState& state) {
  return state.object && CopyRecord(state.attributes).lacks_appends(*state.object, state.attributes);
}

bool is_recent_trip(const KeyState& state, Duration day_length, int64_t now_ms) {
  if (!state.object) return false;
  return state.object->is_final ? now_ms - state.object->modified_ms < day_length / 1ms
                                : is_open_trip(*state.object, state.attributes);
}

// Whether the removed object may have appends that exist nowhere else, although the client believes them to be copied.
bool may_lose_appends(const KeepPolicy& policy, const Removal& removal) {
  const KeyState& state = removal.state;
  if (!state.object || removal.is_self_copy) return false;
  const bool is_copy_incomplete = has_incomplete_copy(state);
  const bool has_recent_appends =
      has_appends(*state.object, state.attributes) && is_recent_trip(state, policy.day_length, removal.now_ms);
  if (!is_copy_incomplete && !has_recent_appends) return false;
  const pb::WriteConditions conditions = get_conditions(removal.call);
  return (is_copy_incomplete || conditions.may_be_copy()) && !names_etag_or_size(conditions);
}

std::optional<pb::KeepReason> choose_keep_reason(const KeepPolicy& policy, const Removal& removal) {
  const RangeCall& call = removal.call;
  if (policy.bucket_duration_ms > 0) return pb::KEEP_REASON_BUCKET_SETTING;
  if (call.request != nullptr && call.request->has_restore_kept()) return pb::KEEP_REASON_RESTORE;
  if (!is_recent_trip(removal.state, policy.day_length, removal.now_ms) || names_etag_or_size(get_conditions(call)))
    return std::nullopt;
  return pb::KEEP_REASON_RECENT_TRIP;
}

}  // namespace

std::optional<pb::UploadInfo> make_kept_entry(const KeepPolicy& policy, const Removal& removal,
                                              uint64_t& recent_trip_size) {
  const KeyState& state = removal.state;
  // An empty key holds the copy of the bucket's definition.
  if (!state.object || get_object_key(removal.call.get_key()).empty()) return std::nullopt;
  const bool is_only_copy = may_lose_appends(policy, removal);
  const std::optional<pb::KeepReason> reason =
      is_only_copy ? pb::KEEP_REASON_INCOMPLETE_COPY : choose_keep_reason(policy, removal);
  if (!reason) return std::nullopt;
  if (reason == pb::KEEP_REASON_RECENT_TRIP) {
    recent_trip_size = state.object->size;
    if (policy.trip_admission == nullptr || !policy.trip_admission->can_keep_trip(recent_trip_size)) {
      ZS_PROBE("kept.no_space");
      return std::nullopt;
    }
  }
  ZS_PROBE("kept.object_kept");
  pb::UploadInfo entry;
  *entry.mutable_id() = make_stream_id(state.object->version, kKeptStream);
  entry.set_kind(pb::UPLOAD_KIND_KEPT);
  entry.set_created_ms(removal.now_ms);
  entry.set_commit_lsn(removal.lsn);
  entry.set_keep_reason(*reason);
  const bool needs_whole_day = is_only_copy || policy.bucket_duration_ms == 0;
  entry.set_expires_ms(removal.now_ms +
                       std::max(policy.bucket_duration_ms, needs_whole_day ? policy.day_length / 1ms : 0));
  state.object->fill_message(state.attributes, *entry.mutable_kept_object());
  return entry;
}

Result<void> check_copies_are_complete(const pb::WriteConditions& conditions, const KeyState& state) {
  if (!state.object || !has_incomplete_copy(state) || names_etag_or_size(conditions)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the object has grown to size={} since it was copied; copy it again, and delete it with If-Match",
                    state.object->size);
}

uint64_t estimate_kept_entry_bytes(ObjectIndex& index, const pb::RangeRequest& deletion,
                                   bool does_bucket_keep_objects) {
  constexpr uint64_t kFixedFieldBytes = 96;
  if (!does_bucket_keep_objects && names_etag_or_size(deletion.delete_object())) return 0;
  const std::string& key = deletion.key();
  const Result<KeyState> state = index.find_key(key);
  // Ordinary deletions must not need admission while the index is loading.
  if (!does_bucket_keep_objects && !(state && has_incomplete_copy(*state))) return 0;
  if (!state) return key.size() + kFixedFieldBytes;
  const uint64_t byte_count = key.size() + kFixedFieldBytes + state->attributes.size();
  return state->object && !is_within_margin(byte_count, state->object->size) ? byte_count : 0;
}

Result<pb::UploadInfo> find_restored_entry(ObjectIndex& index, const std::string& key,
                                           const pb::RestoreOperation& restore, const KeyState& state,
                                           int64_t min_now_ms) {
  ZS_ASSIGN(std::optional<pb::UploadInfo> entry, index.find_upload(key, make_kept_id(restore.version())));
  if (!entry || entry->commit_lsn() != restore.commit_lsn() || is_expired_kept_object(*entry, min_now_ms))
    return make_error(ErrorCode::kNoSuchKey, "the deleted object is no longer kept");
  if (state.object && !restore.replaces_object()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the key has an object of size={}; --replace restores the deleted one and keeps this one",
                      state.object->size);
  }
  ZS_TRY(check_no_legal_hold(state));
  ZS_PROBE("kept.object_restored");
  return *std::move(entry);
}

Result<std::optional<KeptPosition>> scan_kept_objects(
    ObjectIndex& index, const KeptPosition& start, std::string_view end_key, size_t max_entry_count,
    absl::FunctionRef<void(std::string_view key, const pb::UploadInfo&)> visit) {
  std::optional<KeptPosition> next;
  size_t entry_count = 0;
  const auto select_entry = [&](std::string_view key, StreamId id) {
    if (++entry_count > max_entry_count) next = {std::string(key), id.version};
    return next ? UploadStep::kStop : UploadStep::kVisit;
  };
  const auto visit_entry = [&](std::string_view key, const pb::UploadInfo& upload) {
    if (upload.kind() == pb::UPLOAD_KIND_KEPT) visit(key, upload);
    return true;
  };
  ZS_TRY(index.scan_uploads(make_interval(start.key, end_key), visit_entry, select_entry, make_kept_id(start.version)));
  return next;
}

Result<pb::RangeResponse> list_kept_objects(ObjectIndex& index, const pb::KeyInterval& range,
                                            const pb::RangeRequest& request) {
  const pb::ListOperation& list = request.list();
  const std::string_view prefix = std::string_view(request.key()).substr(0, list.prefix_length());
  pb::RangeResponse response;
  const pb::KeyInterval keys = narrow_to_range(
      range, request.key(), list.is_single_key() ? get_key_successor(prefix) : get_prefix_end(prefix), response);
  ListEntries entries;
  pb::ListEntry entry;
  const auto add_entry = [&](std::string_view key, const pb::UploadInfo& upload) {
    entry.mutable_key()->assign(get_object_key(key));
    *entry.mutable_upload() = upload;
    entry.mutable_upload()->mutable_kept_object()->clear_attributes();
    entries.add_entry(entry);
  };
  ZS_ASSIGN(const std::optional<KeptPosition> next,
            scan_kept_objects(index, {keys.start(), list.first_upload_id()}, keys.end(), list.max_count(), add_entry));
  if (next) {
    response.set_next_key(next->key);
    response.set_next_upload_id(next->version);
  }
  *response.mutable_entries() = entries.take_message();
  return response;
}

Result<std::string> check_no_kept_objects(ObjectIndex& index, const pb::KeyInterval& keys, size_t max_entry_count,
                                          int64_t min_now_ms) {
  bool has_kept_object = false;
  const auto visit_entry = [&](std::string_view, const pb::UploadInfo& upload) {
    has_kept_object |=
        upload.keep_reason() == pb::KEEP_REASON_BUCKET_SETTING && !is_expired_kept_object(upload, min_now_ms);
  };
  std::optional<KeptPosition> position = KeptPosition{.key = keys.start()};
  // The caller continues at a key, so the first key is checked completely.
  while (position && position->key == keys.start() && !has_kept_object) {
    ZS_ASSIGN(position, scan_kept_objects(index, *position, keys.end(), max_entry_count, visit_entry));
  }
  if (has_kept_object) {
    return make_error(ErrorCode::kBucketNotEmpty,
                      "the bucket keeps deleted objects; wait until they expire, or run `zonestore deleted purge`");
  }
  return position ? position->key : keys.end();
}

}  // namespace zonestore
