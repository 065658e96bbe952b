#include "protocol/etag.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace zonestore {
namespace {

constexpr size_t kHexDigitCount = 16;

// Clients that parse ETags expect 32 hexadecimal digits, and do not verify one that has a part count.
std::string format_appended_etag(uint64_t version, uint64_t size) {
  return fmt::format("{:016x}{:016x}-1", version, size);
}

std::string format_uploaded_etag(const pb::ObjectInfo& object) {
  std::string etag = absl::BytesToHexString(object.md5());
  return object.part_count() == 0 ? etag : fmt::format("{}-{}", etag, object.part_count());
}

}  // namespace

std::string format_etag(const pb::ObjectInfo& object) {
  return object.is_appended() ? format_appended_etag(object.version(), object.size()) : format_uploaded_etag(object);
}

bool matches_current_or_earlier_etag(const pb::ObjectInfo& object, std::string_view etag) {
  if (!object.md5().empty() && etag == format_uploaded_etag(object)) return true;
  uint64_t size = 0;
  return object.is_appended() && etag.size() > kHexDigitCount &&
         absl::SimpleHexAtoi(std::string(etag.substr(kHexDigitCount, kHexDigitCount)), &size) &&
         size <= object.size() && etag == format_appended_etag(object.version(), size);
}

}  // namespace zonestore
