#include <algorithm>
#include <span>

#include "s3/body/request_body.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"
#include "s3/object_etag.h"

namespace zonestore::s3_handlers {
namespace {

using PartList = std::vector<const pb::UploadInfo*>;

Result<uint64_t> parse_upload_id(const S3Request& request) {
  const std::string_view text = request.find_parameter("uploadId").value_or("");
  const auto id = parse_integer<uint64_t>(text, 16);
  if (id && *id != 0 && format_upload_id(*id) == text) return *id;
  return make_error(S3Error::kNoSuchUpload, "uploadId={} does not exist", text);
}

Result<pb::Checksum> parse_upload_checksum_type(const S3Request& request) {
  ZS_ASSIGN(const auto algorithm,
            parse_checksum_algorithm(request.find_header("x-amz-checksum-algorithm").value_or("")));
  const std::string_view type = request.find_header("x-amz-checksum-type").value_or("");
  const bool allows_composite = algorithm != pb::CHECKSUM_NONE && algorithm != pb::CHECKSUM_CRC64NVME;
  const bool allows_full_object = get_crc_algorithm(algorithm).has_value();
  const bool is_allowed = type == "COMPOSITE" ? allows_composite : type == "FULL_OBJECT" && allows_full_object;
  if (!type.empty() && !is_allowed) {
    return make_error(S3Error::kInvalidRequest, "x-amz-checksum-type={} is invalid for x-amz-checksum-algorithm", type);
  }
  pb::Checksum checksum;
  checksum.set_algorithm(algorithm);
  checksum.set_is_composite(allows_composite && type != "FULL_OBJECT");
  return checksum;
}

std::optional<uint32_t> parse_listed_part_number(pugi::xml_node element) {
  return parse_integer<uint32_t>(trim_whitespace(element.child_value("PartNumber")));
}

// A client that uploads a part twice may list both responses. Like the last upload, the last entry replaces the others.
void remove_replaced_parts(pugi::xml_node root) {
  for (pugi::xml_node element = root.child("Part"); !element.empty();) {
    const pugi::xml_node previous = std::exchange(element, element.next_sibling("Part"));
    const auto number = parse_listed_part_number(previous);
    if (number && number == parse_listed_part_number(element)) root.remove_child(previous);
  }
}

// Sets the parts and the MD5 of `operation`.
Result<void> parse_part_list(pugi::xml_node root, pb::CompleteMultipartOperation& operation) {
  BodyHasher hasher(/*needs_md5=*/true, pb::CHECKSUM_NONE);
  for (const pugi::xml_node element : root.children("Part")) {
    const auto number = parse_listed_part_number(element);
    if (!number || element.child("ETag").empty()) {
      return make_error(S3Error::kMalformedXML, "a Part needs a PartNumber and an ETag");
    }
    if (!operation.parts().empty() && *number <= operation.parts().rbegin()->part_number()) {
      return make_error(S3Error::kInvalidPartOrder, "PartNumber={} is not in ascending order", *number);
    }
    pb::CompleteMultipartOperation::Part& part = *operation.add_parts();
    part.set_part_number(*number);
    part.set_md5(decode_hex(unquote_etag(element.child_value("ETag"))).value_or(""));
    hasher.add_bytes(part.md5());
  }
  if (operation.parts().empty()) return make_error(S3Error::kMalformedXML, "the request lists no Part");
  operation.mutable_md5()->assign(hasher.finish_digests().md5.view());
  return {};
}

bool matches_listed_checksum(pugi::xml_node element, const pb::Checksum& stored) {
  return std::ranges::all_of(kChecksumDefinitions, [&](const ChecksumDefinition& definition) {
    const std::string_view listed = element.child_value(definition.element_name);
    return listed.empty() || (stored.algorithm() == definition.algorithm && decode_base64(listed) == stored.value());
  });
}

Result<PartList> find_listed_parts(pugi::xml_node root, const pb::CompleteMultipartOperation& operation,
                                   std::span<const pb::UploadInfo> stored_parts) {
  PartList parts;
  for (const pugi::xml_node element : root.children("Part")) {
    const auto& listed = operation.parts(static_cast<int>(parts.size()));
    const auto stored = std::ranges::lower_bound(stored_parts, listed.part_number(), {}, &pb::UploadInfo::part_number);
    if (stored == stored_parts.end() || stored->part_number() != listed.part_number() ||
        stored->md5() != listed.md5() || !matches_listed_checksum(element, stored->checksum())) {
      return make_error(S3Error::kInvalidPart, "PartNumber={} was not uploaded, or has another ETag or checksum",
                        listed.part_number());
    }
    parts.push_back(&*stored);
  }
  for (const pb::UploadInfo* part : parts) {
    if (part != parts.back() && part->size() < kMinPartSize) {
      return make_error(S3Error::kEntityTooSmall, "PartNumber={} has {} bytes; the minimum is {}", part->part_number(),
                        part->size(), kMinPartSize);
    }
  }
  return parts;
}

// Returns an empty checksum unless every part has one of the algorithm that `checksum` names.
Checksum combine_part_checksums(Checksum checksum, const PartList& parts) {
  const auto has_algorithm = [&](const auto* part) { return part->checksum().algorithm() == checksum.get_algorithm(); };
  if (checksum.get_algorithm() == pb::CHECKSUM_NONE || !std::ranges::all_of(parts, has_algorithm)) return {};
  if (checksum.is_composite || !get_crc_algorithm(checksum.get_algorithm())) {
    BodyHasher hasher(/*needs_md5=*/false, checksum.get_algorithm());
    for (const pb::UploadInfo* part : parts) hasher.add_bytes(part->checksum().value());
    checksum = hasher.finish_digests().checksum;
    checksum.is_composite = true;
  } else {
    checksum = make_crc_checksum(checksum.get_algorithm(), 0);
    for (const pb::UploadInfo* part : parts) checksum = combine_checksums(checksum, part->checksum(), part->size());
  }
  return checksum;
}

// Returns the object's checksum, after comparing it and the object's size with the request's headers.
Result<Checksum> verify_object(const S3Request& request, Checksum checksum_type, const PartList& parts) {
  uint64_t size = 0;
  for (const pb::UploadInfo* part : parts) size += part->size();
  if (const auto text = request.find_header("x-amz-mp-object-size"); text && parse_integer<uint64_t>(*text) != size) {
    return make_error(S3Error::kInvalidRequest, "x-amz-mp-object-size={} is not the parts' {} bytes", *text, size);
  }
  ZS_ASSIGN(const Checksum expected, parse_checksum_header(request));
  if (!checksum_type.has_algorithm()) checksum_type.algorithm_number = expected.algorithm_number;
  const Checksum checksum = combine_part_checksums(checksum_type, parts);
  if (!expected.value.empty() && expected.value != checksum.value) {
    return make_error(S3Error::kBadDigest, "{} does not match the checksums of the parts",
                      get_checksum_definition(expected.get_algorithm()).header_name);
  }
  return checksum;
}

Task<Result<pb::ObjectInfo>> commit_upload(S3Request& request, pugi::xml_node root,
                                           pb::CompleteMultipartOperation operation) {
  ZS_CO_ASSIGN(const auto uploads, co_await request.objects.list_parts(request.name, operation.multipart_id()));
  ZS_CO_ASSIGN(const PartList parts, find_listed_parts(root, operation, std::span(uploads).subspan(1)));
  ZS_CO_ASSIGN(const Checksum checksum, verify_object(request, uploads.front().checksum(), parts));
  checksum.fill_message(*operation.mutable_checksum());
  if (operation.checksum().algorithm() != pb::CHECKSUM_NONE) {
    pb::ObjectAttributes& attributes = *operation.mutable_extra_attributes();
    for (const pb::UploadInfo* part : parts) attributes.add_part_checksums(part->checksum().value());
    if (attributes.ByteSizeLong() > kMaxPartChecksumsSize) attributes.Clear();
  }
  add_write_conditions(request, *operation.mutable_conditions());
  operation.mutable_conditions()->set_may_be_copy(may_be_copy_of_own_key(request));
  co_return co_await request.objects.complete_multipart(request.name, std::move(operation));
}

XmlWriter start_upload_result(const S3Request& request, std::string_view root_name) {
  XmlWriter xml(root_name);
  xml.add_text("Bucket", request.name.bucket);
  if (is_xml_text(request.name.key)) xml.add_text("Key", request.name.key);
  return xml;
}

}  // namespace

std::string format_upload_id(uint64_t multipart_id) { return fmt::format("{:016x}", multipart_id); }

Result<uint32_t> parse_part_number(const S3Request& request) {
  ZS_ASSIGN(const uint32_t number, request.parse_count_parameter("partNumber", 0));
  if (number >= 1 && number <= kMaxPartNumber) return number;
  return make_error(S3Error::kInvalidArgument, "partNumber={} is not from 1 to {}", number, kMaxPartNumber);
}

Result<WriteRequest> parse_part_target(const S3Request& request) {
  ZS_ASSIGN(const uint32_t part_number, parse_part_number(request));
  ZS_ASSIGN(const uint64_t multipart_id, parse_upload_id(request));
  WriteRequest write;
  write.multipart_id = multipart_id;
  write.part_number = part_number;
  return write;
}

Task<Result<void>> create_multipart_upload(S3Request& request) {
  ZS_CO_ASSIGN(const pb::ObjectAttributes attributes, parse_object_attributes(request));
  pb::UploadInfo upload;
  upload.set_attributes(attributes.SerializeAsString());
  ZS_CO_ASSIGN(*upload.mutable_checksum(), parse_upload_checksum_type(request));
  ZS_CO_ASSIGN(const uint64_t multipart_id, co_await request.objects.create_multipart(request.name, upload));
  HttpHeaders headers = request.make_headers();
  if (upload.checksum().algorithm() != pb::CHECKSUM_NONE) {
    headers.add_header("x-amz-checksum-algorithm", get_checksum_definition(upload.checksum().algorithm()).name);
    headers.add_header("x-amz-checksum-type", get_checksum_type(upload.checksum()));
  }
  XmlWriter xml = start_upload_result(request, "InitiateMultipartUploadResult");
  xml.add_text("UploadId", format_upload_id(multipart_id));
  co_return co_await request.send_response(200, std::move(headers), xml.finish_document());
}

Task<Result<void>> complete_multipart_upload(S3Request& request) {
  ZS_CO_ASSIGN(const uint64_t multipart_id, parse_upload_id(request));
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request, kMaxXmlBodySize, /*ignores_checksum=*/true));
  pugi::xml_document document;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, "CompleteMultipartUpload"));
  ZS_CO_TRY(check_structure(root, {{"CompleteMultipartUpload", {"Part*"}},
                                   {"Part",
                                    {"PartNumber", "ETag", "ChecksumCRC32", "ChecksumCRC32C", "ChecksumCRC64NVME",
                                     "ChecksumSHA1", "ChecksumSHA256"}}}));
  pb::CompleteMultipartOperation operation;
  operation.set_multipart_id(multipart_id);
  remove_replaced_parts(root);
  ZS_CO_TRY(parse_part_list(root, operation));

  Result<pb::ObjectInfo> object = co_await commit_upload(request, root, operation);
  if (has_error(object, ErrorCode::kNoSuchUpload)) {
    const Result<pb::ObjectInfo> current = co_await request.objects.head_object(request.name);
    // After an append, the ETag would be that of bytes which this client has not seen.
    const bool is_retry =
        current && current->version() == multipart_id && current->md5() == operation.md5() && !current->is_appended();
    if (is_retry || (!current && current.error().code != ErrorCode::kNoSuchKey)) object = current;
  }
  if (!object) co_return std::unexpected(object.error());

  XmlWriter xml = start_upload_result(request, "CompleteMultipartUploadResult");
  xml.add_text("Location", request.format_url());
  xml.add_text("ETag", quote_etag(format_client_etag(request.name.bucket, request.name.key, *object)));
  add_object_checksum_elements(*object, xml);
  add_expiration_header(request, *object, request.common_headers);
  co_return co_await request.send_xml(xml.finish_document());
}

Task<Result<void>> abort_multipart_upload(S3Request& request) {
  ZS_CO_ASSIGN(const uint64_t multipart_id, parse_upload_id(request));
  ZS_CO_TRY(co_await request.objects.abort_multipart(request.name, multipart_id));
  co_return co_await request.send_status(204);
}

Task<Result<void>> list_parts(S3Request& request) {
  ZS_CO_ASSIGN(const uint64_t multipart_id, parse_upload_id(request));
  ZS_CO_ASSIGN(const uint32_t marker, request.parse_count_parameter("part-number-marker", 0));
  ZS_CO_ASSIGN(uint32_t max_count, request.parse_count_parameter("max-parts", kMaxPageEntryCount));
  max_count = std::min(max_count, kMaxPageEntryCount);
  ZS_CO_ASSIGN(const auto uploads, co_await request.objects.list_parts(request.name, multipart_id));
  const std::span remaining(
      std::ranges::upper_bound(uploads.begin() + 1, uploads.end(), marker, {}, &pb::UploadInfo::part_number),
      uploads.end());
  const std::span page = remaining.first(std::min<size_t>(remaining.size(), max_count));

  XmlWriter xml = start_upload_result(request, "ListPartsResult");
  add_upload_elements(uploads.front(), xml);
  xml.add_number("PartNumberMarker", marker);
  xml.add_number("NextPartNumberMarker", page.empty() ? 0 : page.back().part_number());
  xml.add_number("MaxParts", max_count);
  xml.add_boolean("IsTruncated", !page.empty() && page.size() < remaining.size());
  for (const pb::UploadInfo& part : page) {
    xml.open_element("Part");
    xml.add_number("PartNumber", part.part_number());
    xml.add_time("LastModified", part.created_ms());
    xml.add_text("ETag", quote_etag(encode_hex(part.md5())));
    xml.add_number("Size", part.size());
    add_checksum_element(part.checksum(), xml);
    xml.close_element("Part");
  }
  co_return co_await request.send_listing(xml.finish_document());
}

void add_upload_elements(const pb::UploadInfo& upload, XmlWriter& xml) {
  xml.add_text("UploadId", format_upload_id(upload.id().version()));
  xml.add_account("Initiator");
  xml.add_account("Owner");
  xml.add_text("StorageClass", "STANDARD");
  if (upload.checksum().algorithm() == pb::CHECKSUM_NONE) return;
  xml.add_text("ChecksumAlgorithm", get_checksum_definition(upload.checksum().algorithm()).name);
  xml.add_text("ChecksumType", get_checksum_type(upload.checksum()));
}

}  // namespace zonestore::s3_handlers
