#include "policy/etag.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <boost/endian/arithmetic.hpp>

#include "protocol/hex.h"
#include "protocol/object_attributes.h"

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
  if (!object.md5.empty() && etag == format_uploaded_etag(object)) {
    if (!object.is_appended) return object.size;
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
  // An MD5 names no version. A deleted trip may have begun with the same upload, so the bytes that the client has read
  // before `start_offset` are known to be this version's only if they lie within the upload.
  const bool is_md5 = !object.md5.empty() && etag == format_uploaded_etag(object);
  return size && (!is_md5 || start_offset < *size);
}

}  // namespace zonestore
