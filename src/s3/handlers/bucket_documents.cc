#include "s3/handlers/bucket_documents.h"

#include <algorithm>

#include "s3/limits.h"
#include "s3/xml.h"

namespace zonestore {

std::optional<std::string_view> find_bucket_document(const pb::Bucket& bucket, std::string_view name) {
  for (const pb::NameValue& document : bucket.settings().documents()) {
    if (document.name() == name) return document.value();
  }
  return std::nullopt;
}

Task<Result<void>> store_bucket_document(S3Request& request, std::string_view name, std::string document,
                                         std::function<void(pb::BucketSettings&)> modify_settings) {
  size_t size = 0;
  const auto replace_document = [&](pb::BucketSettings& current) {
    pb::BucketSettings settings = current;
    auto& documents = *settings.mutable_documents();
    if (const auto old = std::ranges::find(documents, name, &pb::NameValue::name); old != documents.end()) {
      documents.erase(old);
    }
    if (!document.empty()) {
      pb::NameValue& stored = *documents.Add();
      stored.set_name(std::string(name));
      stored.set_value(document);
    }
    if (modify_settings) modify_settings(settings);
    size = settings.ByteSizeLong();
    if (size <= kMaxConfigurationSize) current = std::move(settings);
  };
  ZS_CO_TRY(co_await request.objects.update_bucket(request.name.bucket, replace_document, &request));
  if (size <= kMaxConfigurationSize) co_return {};
  co_return make_error(S3Error::kMaxMessageLengthExceeded, "the bucket's settings would have {} bytes; the limit is {}",
                       size, kMaxConfigurationSize);
}

Task<Result<void>> send_bucket_document(S3Request& request, std::string_view name, std::string_view root_name,
                                        S3Error missing_error) {
  ZS_CO_ASSIGN(const auto bucket, co_await request.objects.get_bucket(request.name.bucket));
  const auto document = find_bucket_document(*bucket, name);
  if (!document) co_return make_error(missing_error, "the bucket has no {} configuration", name);
  // A document that version 0.2.0 stored may have characters that XML 1.0 does not allow.
  pugi::xml_document parsed;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(parsed, *document, root_name));
  co_return co_await request.send_xml(serialize_xml(root));
}

}  // namespace zonestore
