#pragma once

#include <boost/container/static_vector.hpp>
#include <string>
#include <string_view>

#include "protocol/object_fields.h"

// Owners identify an appended object by its version and size, which keys of different ranges can share. Clients take
// equal ETags for equal bytes, so theirs have a hash of the object's name XORed into the version.
namespace zonestore {

inline constexpr std::string_view kVersionEtagHeader = "x-zonestore-version-etag";

// Returns an ETag that names the object's version and size, without quotes. Unlike an MD5, it matches the appends that
// follow an upload.
std::string format_version_etag(std::string_view bucket, std::string_view key, const ObjectFields& object);

// Returns the ETag for clients, without quotes.
std::string format_client_etag(std::string_view bucket, std::string_view key, const ObjectFields& object);

// Returns the results of format_etag() that `client_etag` may stand for. The ETag of a multipart object with one part
// has the same shape as that of an appended object.
boost::container::static_vector<std::string, 2> list_owner_etags(std::string_view bucket, std::string_view key,
                                                                 std::string_view client_etag);

}  // namespace zonestore
