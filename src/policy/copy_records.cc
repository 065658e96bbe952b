#include "policy/copy_records.h"

#include <algorithm>
#include <utility>

#include "protocol/object_attributes.h"
#include "protocol/wire_format.h"

namespace zonestore {
namespace {

using Attributes = pb::ObjectAttributes;

bool is_copy_record_field(uint64_t number) {
  return number == Attributes::kMovedSizeFieldNumber || number == Attributes::kCopyUploadHashFieldNumber ||
         number == Attributes::kCopyUploadEndOffsetFieldNumber ||
         number == Attributes::kReplacesCopiedObjectFieldNumber;
}

}  // namespace

CopyRecord::CopyRecord(std::string_view attributes) {
  visit_wire_fields(attributes, [&](const WireField& field) {
    if (field.number == Attributes::kMovedSizeFieldNumber) moved_size_ = field.varint;
    if (field.number == Attributes::kCopyUploadHashFieldNumber) upload_hash_ = field.varint;
    if (field.number == Attributes::kCopyUploadEndOffsetFieldNumber) upload_end_offset_ = field.varint;
    if (field.number == Attributes::kReplacesCopiedObjectFieldNumber) replaces_copied_object_ = field.varint != 0;
    return true;
  });
}

bool CopyRecord::lacks_appends(const ObjectFields& object, std::string_view attributes) const {
  return moved_size_.value_or(object.size) != object.size || upload_end_offset_.value_or(object.size) != object.size ||
         (replaces_copied_object_ && has_appends(object, attributes));
}

bool CopyRecord::add_extent(const pb::CopiedExtent& extent, uint64_t version) {
  if (extent.version() != version) return !std::exchange(replaces_copied_object_, true);
  const uint64_t end_offset = extent.end_offset();
  // The smallest copy decides, because a DELETE does not name the copy that it follows.
  if (moved_size_ && (extent.upload_hash() == 0 ? *moved_size_ <= end_offset : *moved_size_ < extent.source_size()))
    return false;
  if (extent.upload_hash() == 0) {
    moved_size_ = end_offset;
    return true;
  }
  if (upload_end_offset_ && upload_hash_ == extent.upload_hash()) {
    if (end_offset <= *upload_end_offset_) return false;
  } else if (upload_end_offset_) {
    // The previous upload may get no further part.
    moved_size_ = std::min(moved_size_.value_or(UINT64_MAX), *upload_end_offset_);
  }
  upload_hash_ = extent.upload_hash();
  upload_end_offset_ = end_offset;
  return true;
}

CopyRecord CopyRecord::make_successor() const {
  CopyRecord successor({});
  successor.replaces_copied_object_ = !empty();
  return successor;
}

std::string CopyRecord::serialize_fields() const {
  if (empty()) return {};
  Attributes attributes;
  if (moved_size_) attributes.set_moved_size(*moved_size_);
  attributes.set_copy_upload_hash(upload_hash_);
  if (upload_end_offset_) attributes.set_copy_upload_end_offset(*upload_end_offset_);
  attributes.set_replaces_copied_object(replaces_copied_object_);
  return attributes.SerializeAsString();
}

pb::CopiedExtent make_whole_extent(const ObjectFields& source) {
  pb::CopiedExtent extent;
  extent.set_version(source.version);
  extent.set_end_offset(source.size);
  extent.set_source_size(source.size);
  return extent;
}

std::string remove_copy_record(std::string_view attributes) {
  std::string remainder;
  const char* start = attributes.data();
  visit_wire_fields(attributes, [&](const WireField& field) {
    const char* const end = field.bytes.data() + field.bytes.size();  // The empty bytes of a varint follow it.
    if (!is_copy_record_field(field.number)) remainder.append(start, end);
    start = end;
    return true;
  });
  return remainder.append(start, attributes.data() + attributes.size());
}

}  // namespace zonestore
