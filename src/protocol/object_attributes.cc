#include "protocol/object_attributes.h"

#include <algorithm>

#include "protocol/wire_format.h"

namespace zonestore {

Result<pb::ObjectAttributes> decode_object_attributes(const pb::ObjectInfo& object) {
  pb::ObjectAttributes attributes;
  if (object.attributes().empty() || attributes.ParseFromString(object.attributes())) return attributes;
  return make_error(ErrorCode::kCorruption, "the attributes of object version={} are malformed", object.version());
}

bool has_appends(const ObjectFields& object, std::string_view serialized_attributes) {
  if (object.is_appended || !object.replaces_trip) return object.is_appended;
  bool is_trip_copy = false;
  visit_wire_fields(serialized_attributes, [&](const WireField& field) {
    if (field.number == pb::ObjectAttributes::kIsTripCopyFieldNumber) is_trip_copy = field.varint != 0;
    return true;
  });
  return is_trip_copy;
}

bool is_open_trip(const ObjectFields& object, std::string_view serialized_attributes) {
  return !object.is_final && has_appends(object, serialized_attributes);
}

bool has_legal_hold(const pb::ObjectAttributes& attributes) {
  return attributes.is_held() || std::ranges::count(attributes.tags(), kHoldTagName, &pb::NameValue::name) > 0;
}

bool has_legal_hold(std::string_view serialized_attributes) {
  if (serialized_attributes.empty()) return false;
  pb::ObjectAttributes attributes;
  return !attributes.ParseFromArray(serialized_attributes.data(), static_cast<int>(serialized_attributes.size())) ||
         has_legal_hold(attributes);
}

void set_legal_hold(pb::ObjectAttributes& attributes, bool is_held) {
  attributes.set_is_held(is_held);
  const auto tag = std::ranges::find(attributes.tags(), kHoldTagName, &pb::NameValue::name);
  if (!is_held && tag != attributes.tags().end()) attributes.mutable_tags()->erase(tag);
}

}  // namespace zonestore
