#pragma once

#include "protocol/object_attributes.h"
#include "s3/s3_request.h"
#include "s3/xml.h"

// Converts the stored headers, tags and checksum of an object from and to their HTTP and XML forms.
namespace zonestore {

using TagList = google::protobuf::RepeatedPtrField<pb::NameValue>;

// Returns the request's representation headers, user metadata, x-amz-tagging and legal hold.
Result<pb::ObjectAttributes> parse_object_attributes(const S3Request& request);
// Errors: AccessDenied if `attributes` set a legal hold, also by a tag, and the credentials lack that action.
Result<void> authorize_legal_hold(const S3Request& request, const pb::ObjectAttributes& attributes);
// Returns the attributes of `object` without the MD5 that rclone or s3cmd stored in its metadata before an append.
Result<pb::ObjectAttributes> decode_valid_attributes(const pb::ObjectInfo& object);
// Adds the stored headers, as overridden by the request's response-* parameters.
void add_attribute_headers(const S3Request& request, const pb::ObjectAttributes& attributes, HttpHeaders& headers);

// Adds the Key and Value of a Tag element to `tags`.
Result<void> parse_tag_element(pugi::xml_node tag, TagList& tags);
// Also sorts `tags` by key. Errors: InvalidTag.
Result<void> validate_tags(TagList& tags, size_t max_count);
Result<TagList> parse_tagging_document(std::string_view text, size_t max_count);

// These add nothing for an empty checksum.
void add_checksum_header(const Checksum& checksum, HttpHeaders& headers, uint32_t part_count = 0);
void add_object_checksum_headers(const pb::ObjectInfo& object, HttpHeaders& headers);
void add_checksum_element(const Checksum& checksum, XmlWriter& xml, uint32_t part_count = 0);
void add_object_checksum_elements(const pb::ObjectInfo& object, XmlWriter& xml);

}  // namespace zonestore
