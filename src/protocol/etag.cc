#include "protocol/etag.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <array>
#include <boost/algorithm/hex.hpp>

namespace zonestore {
namespace {

constexpr size_t kHexDigitCount = 16;

// Clients that parse ETags expect 32 hexadecimal digits, and do not verify one that has a part count.
void append_version_etag(std::string& output, uint64_t version, uint64_t size) {
  output.append(2 * kHexDigitCount, '0');
  boost::algorithm::hex_lower(std::array{version, size}, output.end() - (2 * kHexDigitCount));
  output += "-1";
}

void append_md5_etag(std::string& output, const pb::ObjectInfo& object) {
  output.append(2 * object.md5().size(), '0');
  boost::algorithm::hex_lower(object.md5(), output.end() - (2 * std::ssize(object.md5())));
  if (object.part_count() > 0) output += fmt::format("-{}", object.part_count());
}

}  // namespace

void append_etag(std::string& output, const pb::ObjectInfo& object) {
  if (object.is_appended()) {
    append_version_etag(output, object.version(), object.size());
  } else {
    append_md5_etag(output, object);
  }
}

std::string format_etag(const pb::ObjectInfo& object) {
  std::string etag;
  append_etag(etag, object);
  return etag;
}

bool matches_current_or_earlier_etag(const pb::ObjectInfo& object, std::string_view etag) {
  std::string upload_etag;
  append_md5_etag(upload_etag, object);
  if (!object.md5().empty() && etag == upload_etag) return true;
  uint64_t size = 0;
  if (!object.is_appended() || etag.size() <= kHexDigitCount ||
      !absl::SimpleHexAtoi(std::string(etag.substr(kHexDigitCount, kHexDigitCount)), &size)) {
    return false;
  }
  std::string earlier_etag;
  append_version_etag(earlier_etag, object.version(), size);
  return size <= object.size() && etag == earlier_etag;
}

}  // namespace zonestore
