#include "s3/body/request_body.h"
#include "s3/handlers/bucket_documents.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"

namespace zonestore::s3_handlers {
namespace {

constexpr std::string_view kDocumentName = "tagging";

Task<Result<TagList>> read_tags(S3Request& request, size_t max_count) {
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request));
  co_return parse_tagging_document(text, max_count);
}

std::string format_tags(const TagList& tags) {
  XmlWriter xml("Tagging");
  xml.open_element("TagSet");
  for (const pb::NameValue& tag : tags) {
    xml.open_element("Tag");
    xml.add_text("Key", tag.name());
    xml.add_text("Value", tag.value());
    xml.close_element("Tag");
  }
  xml.close_element("TagSet");
  return xml.finish_document();
}

}  // namespace

Task<Result<void>> put_bucket_tagging(S3Request& request) {
  ZS_CO_ASSIGN(const TagList tags, co_await read_tags(request, kMaxBucketTagCount));
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, tags.empty() ? "" : format_tags(tags)));
  co_return co_await request.send_status(204);
}

Task<Result<void>> get_bucket_tagging(S3Request& request) {
  return send_bucket_document(request, kDocumentName, "Tagging", S3Error::kNoSuchTagSet);
}

Task<Result<void>> delete_bucket_tagging(S3Request& request) {
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, ""));
  co_return co_await request.send_status(204);
}

Task<Result<void>> put_object_tagging(S3Request& request) {
  pb::ObjectAttributes attributes;
  ZS_CO_ASSIGN(*attributes.mutable_tags(), co_await read_tags(request, kMaxObjectTagCount));
  // Any writer may keep the tag of a hold that already exists.
  const Result<void> permission = authorize_legal_hold(request, attributes);
  pb::WriteConditions conditions;
  add_write_conditions(request, conditions);
  conditions.set_if_held(!permission);
  const Result<void> result =
      co_await request.objects.set_tags(request.name, std::move(attributes), std::move(conditions));
  if (!permission && has_error(result, ErrorCode::kPreconditionFailed) &&
      !names_other_generation(request, /*is_append=*/false))
    co_return permission;
  ZS_CO_TRY(result);
  co_return co_await request.send_status(200);
}

Task<Result<void>> get_object_tagging(S3Request& request) {
  ZS_CO_ASSIGN(const pb::ObjectInfo object, co_await request.objects.head_object(request.name));
  ZS_CO_ASSIGN(const pb::ObjectAttributes attributes, decode_object_attributes(object));
  co_return co_await request.send_xml(format_tags(attributes.tags()));
}

Task<Result<void>> delete_object_tagging(S3Request& request) {
  pb::WriteConditions conditions;
  add_write_conditions(request, conditions);
  ZS_CO_TRY(co_await request.objects.set_tags(request.name, {}, std::move(conditions)));
  co_return co_await request.send_status(204);
}

}  // namespace zonestore::s3_handlers
