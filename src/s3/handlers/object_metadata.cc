#include "s3/handlers/object_metadata.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "s3/body/checksum.h"
#include "s3/limits.h"

namespace zonestore {
namespace {

constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
constexpr std::string_view kOverridePrefix = "response-";
constexpr std::string_view kDefaultContentType = "binary/octet-stream";
constexpr size_t kMaxTagKeyLength = 128;
constexpr size_t kMaxTagValueLength = 256;

bool is_representation_header(std::string_view name) {
  return name == "cache-control" || name == "content-disposition" || name == "content-encoding" ||
         name == "content-language" || name == "content-type" || name == "expires";
}

std::string remove_aws_chunked(std::string_view encodings) {
  std::string remainder;
  while (!encodings.empty()) {
    const std::string_view encoding = take_token(encodings, ',');
    if (equals_ignoring_case(trim_whitespace(encoding), "aws-chunked")) continue;
    remainder.append(remainder.empty() ? "" : ",").append(encoding);
  }
  return std::string(trim_whitespace(remainder));
}

void add_pair(TagList& pairs, std::string_view name, std::string_view value) {
  pb::NameValue& pair = *pairs.Add();
  pair.set_name(std::string(name));
  pair.set_value(std::string(value));
}

void store_header(pb::ObjectAttributes& attributes, std::string_view name, std::string_view value) {
  for (pb::NameValue& stored : *attributes.mutable_headers()) {
    if (stored.name() != name) continue;
    stored.mutable_value()->append(",").append(value);
    return;
  }
  add_pair(*attributes.mutable_headers(), name, value);
}

size_t count_code_points(std::string_view utf8) {
  return std::ranges::count_if(utf8, [](unsigned char byte) { return (byte & 0xc0) != 0x80; });
}

bool is_valid_tag_text(std::string_view text, size_t max_length) {
  return is_xml_text(text) && count_code_points(text) <= max_length &&
         std::ranges::none_of(text, [](unsigned char byte) { return byte < 0x20; });
}

}  // namespace

Result<pb::ObjectAttributes> parse_object_attributes(const S3Request& request) {
  pb::ObjectAttributes attributes;
  size_t user_metadata_size = 0;
  for (const auto& [name, value] : request.get_headers()) {
    if (name.starts_with(kUserMetadataPrefix)) {
      user_metadata_size += name.size() - kUserMetadataPrefix.size() + value.size();
      store_header(attributes, name, value);
    } else if (name == "content-encoding") {
      const std::string encodings = remove_aws_chunked(value);
      if (!encodings.empty()) store_header(attributes, name, encodings);
    } else if (!value.empty() && (is_representation_header(name) || name == "x-amz-website-redirect-location")) {
      store_header(attributes, name, value);
    }
  }
  if (user_metadata_size > kMaxUserMetadataSize || attributes.ByteSizeLong() > kMaxStoredHeadersSize) {
    return make_error(S3Error::kMetadataTooLarge, "the limit is {} bytes of user metadata and {} of stored headers",
                      kMaxUserMetadataSize, kMaxStoredHeadersSize);
  }
  if (const auto tagging = request.find_header("x-amz-tagging")) {
    if (!request.allows_action(kActionWrite)) {
      return make_error(S3Error::kAccessDenied, "the credentials do not allow tagging");
    }
    for (const auto& [key, value] : parse_query(*tagging)) add_pair(*attributes.mutable_tags(), key, value);
    ZS_TRY(validate_tags(*attributes.mutable_tags(), kMaxObjectTagCount));
  }
  if (const auto status = request.find_header(kLegalHoldHeader); status && *status != "OFF") {
    if (*status != "ON")
      return make_error(S3Error::kInvalidArgument, "{}={} is not ON or OFF", kLegalHoldHeader, *status);
    set_legal_hold(attributes, true);
  }
  ZS_TRY(authorize_legal_hold(request, attributes));
  return attributes;
}

Result<void> authorize_legal_hold(const S3Request& request, const pb::ObjectAttributes& attributes) {
  if (!has_legal_hold(attributes)) return {};
  if (request.allows_action(kActionHold)) {
    request.set_log_field("legal_hold", "ON");
    return {};
  }
  return make_error(S3Error::kAccessDenied, "the credentials do not allow legal holds, which the tag {} also sets",
                    kHoldTagName);
}

Result<pb::ObjectAttributes> decode_valid_attributes(const pb::ObjectInfo& object) {
  ZS_ASSIGN(pb::ObjectAttributes attributes, decode_object_attributes(object));
  if (!object.is_appended()) return attributes;
  TagList& headers = *attributes.mutable_headers();
  const auto find_header = [&](std::string_view name) {
    return std::ranges::find(headers, name, &pb::NameValue::name);
  };
  if (const auto header = find_header("x-amz-meta-md5chksum"); header != headers.end()) headers.erase(header);
  // rclone prefers this date of its upload to Last-Modified. Only an upload has an MD5.
  if (const auto header = find_header("x-amz-meta-mtime"); header != headers.end() && !object.md5().empty())
    headers.erase(header);
  if (const auto header = find_header("x-amz-meta-s3cmd-attrs"); header != headers.end()) {
    std::vector<std::string> fields = absl::StrSplit(header->value(), '/');
    std::erase_if(fields, [](const std::string& field) { return field.starts_with("md5:"); });
    header->set_value(absl::StrJoin(fields, "/"));
    if (fields.empty()) headers.erase(header);
  }
  return attributes;
}

void add_attribute_headers(const S3Request& request, const pb::ObjectAttributes& attributes, HttpHeaders& headers) {
  std::vector<std::string_view> overridden_names;
  bool has_content_type = false;
  const auto add_header = [&](std::string_view name, std::string_view value) {
    if (std::ranges::find(overridden_names, name) != overridden_names.end()) return;
    has_content_type |= name == "content-type";
    headers.add_header(name, value);
  };
  for (const auto& [parameter, value] : request.parameters) {
    if (!parameter.starts_with(kOverridePrefix)) continue;
    const std::string_view name = std::string_view(parameter).substr(kOverridePrefix.size());
    if (!is_representation_header(name)) continue;
    add_header(name, value);
    overridden_names.push_back(name);
  }
  for (const pb::NameValue& header : attributes.headers()) add_header(header.name(), header.value());
  if (!has_content_type) headers.add_header("content-type", kDefaultContentType);
  if (!attributes.tags().empty() && request.allows_action(kActionRead)) {
    headers.add_header("x-amz-tagging-count", attributes.tags().size());
  }
  if (has_legal_hold(attributes) && request.allows_action(kActionRead | kActionHold)) {
    headers.add_header(kLegalHoldHeader, "ON");
  }
}

Result<void> parse_tag_element(pugi::xml_node tag, TagList& tags) {
  if (tag.child("Key").empty() || tag.child("Value").empty()) {
    return make_error(S3Error::kMalformedXML, "a Tag needs a Key and a Value");
  }
  add_pair(tags, tag.child_value("Key"), tag.child_value("Value"));
  return {};
}

Result<void> validate_tags(TagList& tags, size_t max_count) {
  if (static_cast<size_t>(tags.size()) > max_count) {
    return make_error(S3Error::kInvalidTag, "there are {} tags; the limit is {}", tags.size(), max_count);
  }
  std::ranges::sort(tags, {}, &pb::NameValue::name);
  std::string_view previous_key;
  for (const pb::NameValue& tag : tags) {
    if (tag.name() == std::exchange(previous_key, tag.name()) || tag.name().starts_with("aws:")) {
      return make_error(S3Error::kInvalidTag, "the tag key '{}' is empty, repeated or reserved", tag.name());
    }
    if (!is_valid_tag_text(tag.name(), kMaxTagKeyLength) || !is_valid_tag_text(tag.value(), kMaxTagValueLength)) {
      return make_error(S3Error::kInvalidTag,
                        "a tag has at most {} printable characters in its key and {} in its value", kMaxTagKeyLength,
                        kMaxTagValueLength);
    }
  }
  return {};
}

Result<TagList> parse_tagging_document(std::string_view text, size_t max_count) {
  pugi::xml_document document;
  ZS_ASSIGN(const pugi::xml_node root, parse_xml(document, text, "Tagging"));
  const pugi::xml_node tag_set = root.child("TagSet");
  if (tag_set.empty()) return make_error(S3Error::kMalformedXML, "Tagging needs a TagSet");
  ZS_TRY(check_structure(root, {{"Tagging", {"TagSet"}}, {"TagSet", {"Tag*"}}, {"Tag", {"Key", "Value"}}}));
  TagList tags;
  for (const pugi::xml_node tag : tag_set.children("Tag")) ZS_TRY(parse_tag_element(tag, tags));
  ZS_TRY(validate_tags(tags, max_count));
  return tags;
}

void add_checksum_header(const Checksum& checksum, HttpHeaders& headers, uint32_t part_count) {
  if (checksum.value.empty()) return;
  headers.add_trusted_header(get_checksum_definition(checksum.get_algorithm()).header_name,
                             format_checksum(checksum, part_count));
}

void add_object_checksum_headers(const pb::ObjectInfo& object, HttpHeaders& headers) {
  if (object.checksum().value().empty()) return;
  add_checksum_header(object.checksum(), headers, object.part_count());
  headers.add_header("x-amz-checksum-type", get_checksum_type(object.checksum()));
}

void add_checksum_element(const Checksum& checksum, XmlWriter& xml, uint32_t part_count) {
  if (checksum.value.empty()) return;
  xml.add_text(get_checksum_definition(checksum.get_algorithm()).element_name, format_checksum(checksum, part_count));
}

void add_object_checksum_elements(const pb::ObjectInfo& object, XmlWriter& xml) {
  if (object.checksum().value().empty()) return;
  add_checksum_element(object.checksum(), xml, object.part_count());
  xml.add_text("ChecksumType", get_checksum_type(object.checksum()));
}

}  // namespace zonestore
