#include "protocol/object_fields.h"

namespace zonestore {

Checksum::Checksum(const pb::Checksum& message)
    : algorithm_number(message.algorithm()), is_composite(message.is_composite()), value(message.value()) {}

void Checksum::fill_message(pb::Checksum& message) const {
  message.set_algorithm(get_algorithm());
  message.set_is_composite(is_composite);
  if (!value.empty()) message.mutable_value()->assign(value.view());
}

ObjectFields::ObjectFields(const pb::ObjectInfo& message)
    : version(message.version()),
      size(message.size()),
      modified_ms(message.modified_ms()),
      append_stamp(message.append_stamp()),
      part_count(message.part_count()),
      is_appended(message.is_appended()),
      is_final(message.is_final()),
      replaces_trip(message.replaces_trip()),
      checksum(message.checksum()),
      md5(message.md5()),
      shares_modified_second(message.shares_modified_second()),
      date_lag_s(message.date_lag_s()),
      small_append_count(message.small_append_count()) {}

void ObjectFields::fill_message(std::string_view attributes, pb::ObjectInfo& message) const {
  message.set_version(version);
  message.set_size(size);
  message.set_modified_ms(modified_ms);
  message.set_append_stamp(append_stamp);
  message.set_part_count(part_count);
  message.set_is_appended(is_appended);
  message.set_is_final(is_final);
  message.set_replaces_trip(replaces_trip);
  message.set_shares_modified_second(shares_modified_second);
  message.set_date_lag_s(date_lag_s);
  message.set_small_append_count(small_append_count);
  if (checksum.has_algorithm()) checksum.fill_message(*message.mutable_checksum());
  if (!md5.empty()) message.mutable_md5()->assign(md5.view());
  if (!attributes.empty()) message.mutable_attributes()->assign(attributes);
}

pb::ObjectInfo ObjectFields::to_message(std::string_view attributes) const {
  pb::ObjectInfo message;
  fill_message(attributes, message);
  return message;
}

}  // namespace zonestore
