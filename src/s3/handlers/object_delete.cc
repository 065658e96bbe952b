#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/task_scope.h"
#include "s3/body/request_body.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/limits.h"
#include "s3/timestamp.h"
#include "s3/user_agent.h"
#include "s3/xml.h"

namespace zonestore::s3_handlers {
namespace {

constexpr uint64_t kMaxConcurrentDeletes = 128;
constexpr size_t kMaxConditionSize = 256;
// The result of one key without the text that it quotes, and the most that escaping multiplies that text by.
constexpr size_t kMaxResultMarkupSize = 320;
constexpr size_t kMaxEscapedSizeFactor = 5;

Result<void> add_size_and_time_conditions(std::optional<std::string_view> size, std::optional<std::string_view> time,
                                          pb::WriteConditions& conditions) {
  if (size) {
    const auto number = parse_integer<uint64_t>(*size);
    if (!number) return make_error(S3Error::kInvalidArgument, "the size condition '{}' is not an integer", *size);
    conditions.set_if_size(*number);
  }
  if (time) {
    const auto time_s = parse_http_time(*time).or_else([&] { return parse_iso_time(*time); });
    if (!time_s) return make_error(S3Error::kInvalidArgument, "the time condition '{}' is not a date", *time);
    conditions.set_if_modified_s(*time_s);
  }
  return {};
}

// A missing key satisfies any condition, so that a retry succeeds.
Task<Result<void>> delete_if_present(S3Request& request, ObjectName name, pb::WriteConditions conditions) {
  const Result<void> deleted = co_await request.objects.delete_object(std::move(name), std::move(conditions));
  co_return has_error(deleted, ErrorCode::kNoSuchKey) ? Result<void>() : deleted;
}

Task<Result<void>> delete_listed_object(S3Request& request, pugi::xml_node element, Semaphore& concurrency) {
  ObjectName name{.bucket = request.name.bucket, .key = element.child_value("Key"), .caller = &request};
  ZS_CO_TRY(validate_object_key(name.key));
  ZS_CO_TRY(request.authorize_access(kActionDelete, name.bucket, name.key));
  if (const std::string_view id = element.child_value("VersionId"); !id.empty() && !validate_version_id(id)) {
    co_return make_error(S3Error::kNoSuchVersion, "buckets are unversioned");
  }
  pb::WriteConditions conditions;
  if (const auto etag = find_child_text(element, "ETag")) add_etag(name, *etag, *conditions.mutable_if_match());
  ZS_CO_TRY(add_size_and_time_conditions(find_child_text(element, "Size"), find_child_text(element, "LastModifiedTime"),
                                         conditions));
  const Semaphore::Permit permit = co_await concurrency.acquire();
  co_return co_await delete_if_present(request, std::move(name), std::move(conditions));
}

Task<Result<void>> delete_and_log_object(S3Request& request, pugi::xml_node element, Semaphore& concurrency) {
  int status = 0;
  // It also runs when a shutdown cancels the request.
  const absl::Cleanup log_key = [&] {
    request.log_access("DeleteObject", {.bucket = request.name.bucket, .key = element.child_value("Key")}, status);
  };
  const Result<void> result = co_await delete_listed_object(request, element, concurrency);
  status = result ? 204 : get_http_status(to_s3_error(result.error()));
  co_return result;
}

// Refuses text that the response and the access log must not quote. Returns an upper bound of the result's size.
Result<size_t> check_listed_object(pugi::xml_node element, bool is_quiet) {
  size_t text_size = 0;
  for (const pugi::xml_node child : element.children()) {
    const size_t size = std::string_view(child.child_value()).size();
    if (child == element.child("Key")) {
      if (size > kMaxKeyLength) ZS_TRY(validate_object_key(child.child_value()));
    } else if (size > kMaxConditionSize) {
      return make_error(S3Error::kInvalidArgument, "{} has {} bytes; the limit is {}", child.name(), size,
                        kMaxConditionSize);
    }
    text_size += size;
  }
  if (!is_quiet && !check_characters(element)) {
    return make_error(S3Error::kMalformedXML,
                      "an Object has a character that XML 1.0 does not allow; set Quiet, or use DeleteObject");
  }
  return kMaxResultMarkupSize + (kMaxEscapedSizeFactor * text_size);
}

void add_delete_result(pugi::xml_node element, const Result<void>& result, XmlWriter& xml) {
  const std::string_view element_name = result ? "Deleted" : "Error";
  xml.open_element(element_name);
  xml.add_text("Key", element.child_value("Key"));
  if (const auto id = find_child_text(element, "VersionId")) xml.add_text("VersionId", *id);
  if (!result) {
    xml.add_text("Code", get_error_name(to_s3_error(result.error())));
    xml.add_message("Message", result.error().message);
  }
  xml.close_element(element_name);
}

}  // namespace

Task<Result<void>> delete_object(S3Request& request) {
  pb::WriteConditions conditions;
  add_write_conditions(request, conditions);
  conditions.set_if_not_open_trip(is_part_of_move(request));
  ZS_CO_TRY(add_size_and_time_conditions(request.find_header("x-amz-if-match-size"),
                                         request.find_header("x-amz-if-match-last-modified-time"), conditions));
  ZS_CO_TRY(co_await delete_if_present(request, request.name, std::move(conditions)));
  co_return co_await request.send_status(204);
}

Task<Result<void>> delete_objects(S3Request& request) {
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request, kMaxXmlBodySize));
  pugi::xml_document document;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, "Delete"));
  ZS_CO_TRY(check_structure(
      root, {{"Delete", {"Object*", "Quiet"}}, {"Object", {"Key", "VersionId", "ETag", "Size", "LastModifiedTime"}}}));
  const std::vector<pugi::xml_node> elements(root.children("Object").begin(), root.children("Object").end());
  if (elements.empty() || elements.size() > kMaxPageEntryCount) {
    co_return make_error(S3Error::kMalformedXML, "expected 1 to {} Object elements", kMaxPageEntryCount);
  }
  const bool is_quiet = root.child("Quiet").text().as_bool();
  size_t max_response_size = 0;
  for (const pugi::xml_node element : elements) {
    ZS_CO_ASSIGN(const size_t result_size, check_listed_object(element, is_quiet));
    max_response_size += result_size;
  }
  // A refusal for overload must have no effect, so the response is charged before the first deletion.
  ZS_CO_TRY(request.ticket.reserve_body(std::max(text.size(), max_response_size)));
  request.get_timing();  // Starts the wait for the close, so that those of queued requests overlap.
  ZS_CO_ASSIGN(Semaphore::Permit batch_permit, co_await request.ticket.admit_batch());
  Semaphore concurrency(kMaxConcurrentDeletes);
  std::vector<Task<Result<void>>> deletes;
  deletes.reserve(elements.size());
  for (const pugi::xml_node element : elements) deletes.push_back(delete_and_log_object(request, element, concurrency));
  const std::vector<Result<void>> results = co_await when_all(std::move(deletes));
  batch_permit.reset();  // The client may read the response slowly.

  // A 404 must have no effect, and these deletions may be what let DeleteBucket succeed.
  const auto is_refused = [](const Result<void>& result) {
    return !result && get_http_status(to_s3_error(result.error())) < 500;
  };
  if (std::ranges::all_of(results, is_refused)) {
    for (const Result<void>& result : results) {
      if (has_error(result, ErrorCode::kNoSuchBucket)) co_return result;
    }
  }

  // SDKs retry only whole requests, and s3fs ignores the errors of keys.
  const auto retryable_count = std::ranges::count_if(results, [](const Result<void>& result) {
    return !result && get_http_status(to_s3_error(result.error())) == 503;
  });
  if (retryable_count > 0) {
    co_return make_error(ErrorCode::kUnknownOutcome, "the deletion of {} of {} keys is unconfirmed; repeat the request",
                         retryable_count, results.size());
  }

  XmlWriter xml("DeleteResult");
  for (size_t index = 0; index < results.size(); ++index) {
    const Result<void>& result = results[index];
    if (!result || !is_quiet) add_delete_result(elements[index], result, xml);
  }
  co_return co_await request.send_xml(xml.finish_document());
}

}  // namespace zonestore::s3_handlers
