#include "protocol/etag.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <boost/endian/arithmetic.hpp>

#include "protocol/hex.h"
#include "protocol/object_attributes.h"
#include "protocol/upload_filter.h"

namespace zonestore {
namespace {

constexpr size_t kHexDigitCount = 16;

std::string format_uploaded_etag(const ObjectFields& object) {
  std::string etag(2 * object.md5.view().size(), '#');
  write_hex(etag.data(), object.md5.view());
  if (object.part_count != 0) etag += fmt::format("-{}", object.part_count);
  return etag;
}

}  // namespace

// Clients that parse ETags expect 32 hexadecimal digits, and do not verify one that has a part count.
std::string format_appended_etag(AppendedEtag fields) {
  const std::array<boost::endian::big_uint64_t, 2> numbers = {fields.version, fields.size};
  std::string etag = "################################-1";
  write_hex(etag.data(), {reinterpret_cast<const char*>(numbers.data()), sizeof(numbers)});
  return etag;
}

std::optional<AppendedEtag> parse_appended_etag(std::string_view etag) {
  AppendedEtag fields;
  const bool is_valid = etag.size() > kHexDigitCount &&
                        absl::SimpleHexAtoi(std::string(etag.substr(0, kHexDigitCount)), &fields.version) &&
                        absl::SimpleHexAtoi(std::string(etag.substr(kHexDigitCount, kHexDigitCount)), &fields.size) &&
                        etag == format_appended_etag(fields);
  return is_valid ? std::optional(fields) : std::nullopt;
}

std::string format_etag(const ObjectFields& object) {
  return object.is_appended ? format_appended_etag({object.version, object.size}) : format_uploaded_etag(object);
}

std::optional<uint64_t> find_size_of_etag(const pb::ObjectInfo& message, std::string_view etag) {
  const ObjectFields object = message;
  if (!object.is_appended) return std::nullopt;
  if (!object.md5.empty() && etag == format_uploaded_etag(object)) {
    const auto attributes = decode_object_attributes(message);
    return attributes ? attributes->uploaded_size() : 0;
  }
  const auto fields = parse_appended_etag(etag);
  if (!fields || fields->version != object.version || fields->size > object.size) return std::nullopt;
  return fields->size;
}

bool matches_current_or_earlier_etag(const pb::ObjectInfo& message, std::string_view etag, uint64_t start_offset) {
  const ObjectFields object = message;
  const std::optional<uint64_t> size = find_size_of_etag(message, etag);
  if (object.md5.empty() || etag != format_uploaded_etag(object)) return size.has_value();
  // An MD5 names no version, so if an earlier trip began with the same upload, the client's earlier bytes
  // are this version's only if they lie within that upload.
  if (!size || start_offset < *size) return true;
  const int64_t removed_ms = message.bucket_predecessor_removed_ms();
  if (removed_ms != 0 && std::chrono::milliseconds(object.modified_ms - removed_ms) < kDeletedTripRetention)
    return false;
  const pb::ObjectAttributes attributes = decode_object_attributes(message).value_or(pb::ObjectAttributes());
  return !UploadFilter::read_attributes(object, attributes).may_contain(object.md5);
}

}  // namespace zonestore
