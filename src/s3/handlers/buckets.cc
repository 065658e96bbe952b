#include <algorithm>

#include "s3/body/request_body.h"
#include "s3/handlers/bucket_documents.h"
#include "s3/handlers/handlers.h"

namespace zonestore::s3_handlers {
namespace {

// The LocationConstraint of CreateBucket, as text. It is only reported back.
constexpr std::string_view kLocationDocument = "location";
constexpr std::string_view kDefaultRegion = "us-east-1";
constexpr uint32_t kMaxBucketPageSize = 10000;

std::string_view get_bucket_region(const pb::Bucket& bucket) {
  return find_bucket_document(bucket, kLocationDocument).value_or(kDefaultRegion);
}

}  // namespace

Task<Result<void>> list_buckets(S3Request& request) {
  ZS_CO_ASSIGN(const uint32_t max_count, request.parse_count_parameter("max-buckets", kMaxBucketPageSize));
  if (max_count == 0 || max_count > kMaxBucketPageSize) {
    co_return make_error(S3Error::kInvalidArgument, "max-buckets={} is not from 1 to {}", max_count,
                         kMaxBucketPageSize);
  }
  const std::string_view prefix = request.find_parameter("prefix").value_or("");
  const std::string_view start_after = request.find_parameter("continuation-token").value_or("");
  const auto region = request.find_parameter("bucket-region");
  ZS_CO_ASSIGN(auto buckets, co_await request.objects.list_buckets());
  std::erase_if(buckets, [&](const auto& bucket) {
    return !bucket->name().starts_with(prefix) || bucket->name() <= start_after ||
           (region && *region != get_bucket_region(*bucket));
  });
  XmlWriter xml("ListAllMyBucketsResult");
  xml.add_account("Owner");
  if (!prefix.empty()) xml.add_message("Prefix", prefix);
  if (buckets.size() > max_count) {
    buckets.resize(max_count);
    xml.add_text("ContinuationToken", buckets.back()->name());
  }
  xml.open_element("Buckets");
  for (const auto& bucket : buckets) {
    xml.open_element("Bucket");
    xml.add_text("Name", bucket->name());
    xml.add_time("CreationDate", bucket->created_ms());
    xml.close_element("Bucket");
  }
  xml.close_element("Buckets");
  co_return co_await request.send_listing(xml.finish_document());
}

Task<Result<void>> create_bucket(S3Request& request) {
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request));
  std::string location;
  if (!text.empty()) {
    pugi::xml_document document;
    ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, "CreateBucketConfiguration"));
    if (!check_structure(root, {{"CreateBucketConfiguration", {"LocationConstraint"}}})) {
      co_return make_error(S3Error::kNotImplemented, "CreateBucketConfiguration supports only LocationConstraint");
    }
    ZS_CO_TRY(check_characters(root));
    location = root.child_value("LocationConstraint");
  }
  pb::BucketSettings settings;
  if (!location.empty() && location != kDefaultRegion) {
    pb::NameValue& stored = *settings.add_documents();
    stored.set_name(std::string(kLocationDocument));
    stored.set_value(location);
  }
  // As in S3's us-east-1, creating one's own bucket again succeeds. rclone does so before uploads.
  const Result<void> created =
      co_await request.objects.create_bucket(request.name.bucket, std::move(settings), &request);
  if (!created && created.error().code != ErrorCode::kAlreadyExists) co_return created;
  request.common_headers.add_header("Location", "/" + request.name.bucket);
  co_return co_await request.send_status(200);
}

Task<Result<void>> head_bucket(S3Request& request) {
  ZS_CO_ASSIGN(const auto bucket, co_await request.objects.get_bucket(request.name.bucket));
  request.common_headers.add_header("x-amz-bucket-region", get_bucket_region(*bucket));
  co_return co_await request.send_status(200);
}

Task<Result<void>> delete_bucket(S3Request& request) {
  ZS_CO_TRY(co_await request.objects.delete_bucket(request.name.bucket, &request));
  co_return co_await request.send_status(204);
}

Task<Result<void>> get_bucket_location(S3Request& request) {
  ZS_CO_ASSIGN(const auto bucket, co_await request.objects.get_bucket(request.name.bucket));
  XmlWriter xml("LocationConstraint");
  xml.append_text(find_bucket_document(*bucket, kLocationDocument).value_or(""));
  co_return co_await request.send_xml(xml.finish_document());
}

// An empty configuration means that versioning was never enabled.
Task<Result<void>> get_bucket_versioning(S3Request& request) {
  ZS_CO_TRY(co_await request.objects.get_bucket(request.name.bucket));
  co_return co_await request.send_xml(XmlWriter("VersioningConfiguration").finish_document());
}

}  // namespace zonestore::s3_handlers
