#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/object_fields.h"

namespace zonestore {

// This tag sets the legal hold, whatever its value. Removing the tag does not lift the hold.
inline constexpr std::string_view kHoldTagName = "zonestore-hold";

Result<pb::ObjectAttributes> decode_object_attributes(const pb::ObjectInfo& object);

// Whether the object contains appended bytes. A self-copy retains them, but clears `is_appended` for its new ETag.
bool has_appends(const ObjectFields& object, std::string_view serialized_attributes);
// Whether the object is a trip that its writer has not closed.
bool is_open_trip(const ObjectFields& object, std::string_view serialized_attributes);
inline bool is_open_trip(const pb::ObjectInfo& object) { return is_open_trip(object, object.attributes()); }

// An object under a legal hold can be appended to, but not deleted, overwritten or expired.
bool has_legal_hold(const pb::ObjectAttributes& attributes);
// Malformed attributes count as held, so that corruption cannot cause a deletion.
bool has_legal_hold(std::string_view serialized_attributes);
// Lifting the hold also removes the tag kHoldTagName.
void set_legal_hold(pb::ObjectAttributes& attributes, bool is_held);

}  // namespace zonestore
