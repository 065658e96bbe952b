#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/object_fields.h"

namespace zonestore {

struct AppendedEtag {
  uint64_t version = 0;
  uint64_t size = 0;
};

std::string format_appended_etag(AppendedEtag fields);
std::optional<AppendedEtag> parse_appended_etag(std::string_view etag);

// Returns the ETag without quotes: the MD5, MD5-PARTCOUNT for a multipart object, and for an appended object a value
// with a `-` that follows from the version and the size. Clients get that of format_client_etag() instead.
std::string format_etag(const ObjectFields& object);

// Returns the size at which this version had `etag`, which may also be a result of format_appended_etag() before
// the first append. That is 0 for the ETag of its upload if version 0.2.0 stored the first append.
std::optional<uint64_t> find_size_of_etag(const pb::ObjectInfo& message, std::string_view etag);

// Returns whether `etag` proves that the client's bytes before `start_offset`, from which it reads, are this version's.
bool matches_current_or_earlier_etag(const pb::ObjectInfo& message, std::string_view etag, uint64_t start_offset);

}  // namespace zonestore
