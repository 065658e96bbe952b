#include "s3/form/form_body.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"
#include "s3/object_etag.h"

namespace zonestore::s3_handlers {
namespace {

Result<WriteRequest> make_write_operation(const S3Request& request) {
  if (request.http.find_header(kLegalHoldHeader)) {
    return make_error(S3Error::kInvalidRequest, "{} must be a field of the form, not a header", kLegalHoldHeader);
  }
  ZS_ASSIGN(pb::ObjectAttributes attributes, parse_object_attributes(request));
  if (const auto tagging = request.find_header("tagging")) {
    ZS_ASSIGN(*attributes.mutable_tags(), parse_tagging_document(*tagging, kMaxObjectTagCount));
    ZS_TRY(authorize_legal_hold(request, attributes));
  }
  WriteRequest write;
  write.attributes = attributes.SerializeAsString();
  write.conditions = serialize_write_conditions(request);
  return write;
}

std::string make_redirect_url(std::string_view base_url, const ObjectName& name, std::string_view etag) {
  std::string url(base_url.substr(0, base_url.find('#')));
  const std::string_view fragment = base_url.substr(url.size());
  url += fmt::format("{}bucket={}&key=", url.contains('?') ? '&' : '?', name.bucket);
  append_percent_encoded(url, name.key, /*keep_slashes=*/false);
  append_percent_encoded(url += "&etag=", etag, /*keep_slashes=*/false);
  return url.append(fragment);
}

ReadyOrTask<Result<void>> send_result(S3Request& request, const pb::ObjectInfo& object) {
  const std::string etag = quote_etag(format_client_etag(request.name.bucket, request.name.key, object));
  HttpHeaders headers = request.make_headers();
  headers.add_header("ETag", etag);
  add_object_checksum_headers(object, headers);
  add_expiration_header(request, object, headers);
  const std::string_view redirect_url =
      request.find_header("success_action_redirect").value_or(request.find_header("redirect").value_or(""));
  if (redirect_url.starts_with("http://") || redirect_url.starts_with("https://")) {
    headers.add_header("Location", make_redirect_url(redirect_url, request.name, etag));
    return request.send_response(303, std::move(headers));
  }
  std::string location = request.format_url();
  if (!location.ends_with('/')) location += '/';
  append_percent_encoded(location, request.name.key, /*keep_slashes=*/true);
  headers.add_header("Location", location);
  const auto status = request.find_header("success_action_status");
  if (status != "201") return request.send_response(status == "200" ? 200 : 204, std::move(headers));
  XmlWriter xml("PostResponse", XmlNamespace::kNone);
  xml.add_message("Location", location);
  xml.add_text("Bucket", request.name.bucket);
  if (is_xml_text(request.name.key)) xml.add_text("Key", request.name.key);
  xml.add_text("ETag", etag);
  return request.send_response(201, std::move(headers), xml.finish_document());
}

}  // namespace

Task<Result<void>> post_object(S3Request& request) {
  ZS_CO_ASSIGN(const FileSizeLimits limits,
               check_form_policy(request.get_form(), request.context.runtime.get_unix_time_ms() / 1000));
  ZS_CO_ASSIGN(WriteRequest write, make_write_operation(request));
  FormBody body(request, limits);
  ZS_CO_TRY(co_await body.open_body());
  ZS_CO_ASSIGN(const auto& response, co_await request.objects.write_object(request.name, write, body));
  request.context.transfers.count_written_bytes(request.name.bucket, body.get_size());
  co_return co_await send_result(request, response.object.to_message(write.attributes));
}

}  // namespace zonestore::s3_handlers
