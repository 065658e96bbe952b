#include "range/write_rules.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "policy/copy_records.h"
#include "policy/etag.h"
#include "protocol/checksum.h"
#include "protocol/object_attributes.h"

namespace zonestore {
namespace {

bool matches_any_etag(const google::protobuf::RepeatedPtrField<std::string>& etags, const ObjectFields& object) {
  return std::ranges::any_of(etags,
                             [&](const std::string& etag) { return etag == "*" || etag == format_etag(object); });
}

bool is_unchanged(const pb::ObjectInfo& expected, const ObjectFields& object, std::string_view attributes) {
  return compute_state_fingerprint(expected, expected.attributes()) == compute_state_fingerprint(object, attributes);
}

}  // namespace

uint64_t compute_state_fingerprint(const ObjectFields& object, std::string_view attributes) {
  const std::string bytes = remove_copy_record(attributes);
  const std::array<uint64_t, 5> fields = {object.version, object.size, static_cast<uint64_t>(object.modified_ms),
                                          object.is_final ? 1U : 0U, XXH3_64bits(bytes.data(), bytes.size())};
  return XXH3_64bits(fields.data(), sizeof(fields));
}

uint64_t compute_tag_fingerprint(std::string_view attributes) {
  pb::ObjectAttributes message;
  uint64_t hash = 0;
  if (!message.ParseFromString(std::string(attributes))) message.Clear();
  for (const pb::NameValue& tag : message.tags()) {
    const std::string bytes = tag.SerializeAsString();
    hash += XXH3_64bits(bytes.data(), bytes.size());
  }
  return hash | 1;
}

Result<void> check_conditions(const pb::WriteConditions& conditions, const KeyState& state) {
  const std::optional<ObjectFields>& current = state.object;
  const auto fail = [](std::string_view name) {
    return make_error(ErrorCode::kPreconditionFailed, "the {} condition does not hold", name);
  };
  if (!current) {
    if (!conditions.if_match().empty())
      return make_error(ErrorCode::kNoSuchKey, "the key of an If-Match request does not exist");
    if (conditions.has_if_unchanged()) return fail("unchanged");
    return {};
  }
  if (!conditions.if_match().empty() && !matches_any_etag(conditions.if_match(), *current)) return fail("If-Match");
  if (matches_any_etag(conditions.if_none_match(), *current)) {
    auto exists = fail("If-None-Match");
    exists.error().detail = kIfNoneMatchDetail;
    return exists;
  }
  if (conditions.has_if_size() && conditions.if_size() != current->size) return fail("size");
  if (conditions.has_if_modified_s() && !current->is_identified_by_time(conditions.if_modified_s()))
    return fail("modification time");
  if (conditions.has_if_unchanged() && !is_unchanged(conditions.if_unchanged(), *current, state.attributes))
    return fail("unchanged");
  if (conditions.has_if_version() && conditions.if_version() != current->version) return fail("version");
  if (conditions.if_held() && !has_legal_hold(state.attributes)) return fail("legal hold");
  return conditions.if_not_open_trip() ? check_movable(*current, state.attributes) : Result<void>();
}

Result<void> check_movable(const ObjectFields& object, std::string_view attributes) {
  if (!is_open_trip(object, attributes)) return {};
  // The AWS CLI takes a failed precondition for an existing destination, and reports no error.
  return make_error(
      ErrorCode::kInvalidArgument,
      "the object is an open trip, so a move could lose appends; close it, or copy it and delete it with If-Match");
}

Result<void> check_moved_parts(std::span<const pb::UploadInfo* const> parts) {
  if (parts.empty() || !parts.back()->is_moved() || parts.back()->includes_source_end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the source has grown beyond part_number={} since the move read its size; move it again",
                    parts.back()->part_number());
}

Result<void> check_self_copied_parts(const pb::UploadInfo& upload, std::span<const pb::UploadInfo* const> parts,
                                     const pb::WriteConditions& conditions, const KeyState& state) {
  if (std::ranges::none_of(parts, &pb::UploadInfo::is_self_copy)) return {};
  if (!state.object) return make_error(ErrorCode::kPreconditionFailed, "the object was deleted during its copy");
  // The client chose the copy's tags before it copied the first part.
  if (upload.source_fingerprint() != 0 && upload.source_fingerprint() != compute_tag_fingerprint(state.attributes))
    return make_error(ErrorCode::kPreconditionFailed, "the object's tags changed after its copy began");
  const ObjectFields& current = *state.object;
  const uint64_t fingerprint = compute_state_fingerprint(current, state.attributes);
  uint64_t size = 0;
  bool includes_own_end = false;
  for (const pb::UploadInfo* part : parts) {
    if (part->is_self_copy() && part->source_fingerprint() == 0) {
      return make_error(ErrorCode::kInvalidPart,
                        "a version before 0.3.0 copied part_number={} without recording its source; repeat the copy "
                        "once all gateways are upgraded",
                        part->part_number());
    }
    if (part->is_self_copy() && part->source_fingerprint() != fingerprint) {
      return make_error(ErrorCode::kPreconditionFailed, "the object changed after part_number={} was copied from it",
                        part->part_number());
    }
    size += part->size();
    includes_own_end |= part->is_self_copy() && part->includes_source_end();
  }
  if (current.is_final && size > current.size)
    return make_error(ErrorCode::kObjectFinal, "the object is final at size={}", current.size);
  // The client chose its ranges before it copied the first part, so an append or a longer PUT in between changes no
  // fingerprint.
  if (!includes_own_end && std::ranges::count(conditions.if_match(), format_etag(current)) == 0) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "the copied parts end before the object's size={}; to truncate it, send its ETag in If-Match",
                      current.size);
  }
  return {};
}

Result<void> check_no_legal_hold(const KeyState& state) {
  if (!has_legal_hold(state.attributes)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the object is under a legal hold, which PutObjectLegalHold with Status=OFF lifts");
}

Result<void> check_append_offset(uint64_t offset, const std::optional<ObjectFields>& current) {
  if (!current) {
    if (offset > 0)
      return make_error(ErrorCode::kNoSuchKey, "cannot append at offset={} to a key that does not exist", offset);
    return {};
  }
  if (current->is_final) return make_error(ErrorCode::kObjectFinal, "the object is final at size={}", current->size);
  if (offset == current->size) return {};
  auto gap = make_error(ErrorCode::kOffsetGap, "offset={} is above the object's size={}", offset, current->size);
  gap.error().detail = current->size;
  return gap;
}

Checksum append_checksum(const ObjectFields& object, const Checksum& appended, uint64_t appended_size) {
  return object.size == 0 ? appended : combine_checksums(object.checksum, appended, appended_size);
}

std::vector<pb::UploadInfo> select_current_parts(std::span<const pb::UploadInfo> uploads) {
  std::vector<pb::UploadInfo> parts;
  std::ranges::copy_if(uploads, std::back_inserter(parts),
                       [](const auto& upload) { return upload.kind() == pb::UPLOAD_KIND_PART; });
  std::ranges::sort(parts, {},
                    [](const pb::UploadInfo& part) { return std::pair(part.part_number(), ~part.commit_lsn()); });
  const auto replaced = std::ranges::unique(parts, {}, &pb::UploadInfo::part_number);
  parts.erase(replaced.begin(), replaced.end());
  return parts;
}

}  // namespace zonestore
