#include "range/write_rules.h"

#include <algorithm>

#include "protocol/checksum.h"
#include "protocol/etag.h"
#include "protocol/object_attributes.h"

namespace zonestore {
namespace {

bool matches_any_etag(const google::protobuf::RepeatedPtrField<std::string>& etags, const ObjectFields& object) {
  return std::ranges::any_of(etags,
                             [&](const std::string& etag) { return etag == "*" || etag == format_etag(object); });
}

bool is_unchanged(const pb::ObjectInfo& expected, const ObjectFields& object, std::string_view attributes) {
  return expected.version() == object.version && expected.size() == object.size &&
         expected.modified_ms() == object.modified_ms && expected.attributes() == attributes;
}

}  // namespace

Result<void> check_conditions(const pb::WriteConditions& conditions, const KeyState& state) {
  const std::optional<ObjectFields>& current = state.object;
  const auto fail = [](std::string_view name) {
    return make_error(ErrorCode::kPreconditionFailed, "the {} condition does not hold", name);
  };
  if (!current) {
    if (!conditions.if_match().empty())
      return make_error(ErrorCode::kNoSuchKey, "the key of an If-Match request does not exist");
    return {};
  }
  if (!conditions.if_match().empty() && !matches_any_etag(conditions.if_match(), *current)) return fail("If-Match");
  if (matches_any_etag(conditions.if_none_match(), *current)) return fail("If-None-Match");
  if (conditions.has_if_size() && conditions.if_size() != current->size) return fail("size");
  if (conditions.has_if_modified_s() && conditions.if_modified_s() != current->modified_ms / 1000)
    return fail("modification time");
  if (conditions.has_if_unchanged() && !is_unchanged(conditions.if_unchanged(), *current, state.attributes))
    return fail("unchanged");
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
