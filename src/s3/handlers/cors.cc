#include <absl/strings/ascii.h>

#include <algorithm>

#include "s3/body/request_body.h"
#include "s3/handlers/bucket_documents.h"
#include "s3/handlers/handlers.h"

namespace zonestore::s3_handlers {
namespace {

constexpr std::string_view kDocumentName = "cors";
constexpr std::string_view kRootName = "CORSConfiguration";
constexpr ptrdiff_t kMaxRuleCount = 100;

Result<void> validate_rule(pugi::xml_node rule) {
  if (rule.child("AllowedOrigin").empty() || rule.child("AllowedMethod").empty() ||
      !parse_integer<uint32_t>(find_child_text(rule, "MaxAgeSeconds").value_or("0"))) {
    return make_error(S3Error::kMalformedXML,
                      "a CORSRule needs AllowedOrigin, AllowedMethod and a valid MaxAgeSeconds");
  }
  constexpr std::array<std::string_view, 5> kMethods = {"GET", "HEAD", "PUT", "POST", "DELETE"};
  for (const pugi::xml_node child : rule.children()) {
    const std::string_view name = child.name();
    const std::string_view value = child.child_value();
    if ((name == "AllowedMethod" && std::ranges::find(kMethods, value) == kMethods.end()) ||
        (name != "ID" && std::ranges::count(value, '*') > 1)) {
      return make_error(S3Error::kInvalidRequest, "{}={} is not supported", name, value);
    }
  }
  return {};
}

// `pattern` has at most one `*`.
bool matches_pattern(std::string_view pattern, std::string_view text) {
  if (!pattern.contains('*')) return equals_ignoring_case(pattern, text);
  const std::string_view prefix = take_token(pattern, '*');
  return text.size() >= prefix.size() + pattern.size() && equals_ignoring_case(text.substr(0, prefix.size()), prefix) &&
         equals_ignoring_case(text.substr(text.size() - pattern.size()), pattern);
}

std::optional<std::string_view> find_pattern(pugi::xml_node rule, const char* element_name, std::string_view text) {
  for (const pugi::xml_node child : rule.children(element_name)) {
    if (matches_pattern(child.child_value(), text)) return child.child_value();
  }
  return std::nullopt;
}

bool allows_headers(pugi::xml_node rule, std::string_view names) {
  while (!names.empty()) {
    if (!find_pattern(rule, "AllowedHeader", trim_whitespace(take_token(names, ',')))) return false;
  }
  return true;
}

void add_list_header(pugi::xml_node rule, const char* element_name, std::string_view header_name,
                     HttpHeaders& headers) {
  std::string list;
  for (const pugi::xml_node child : rule.children(element_name)) {
    list.append(list.empty() ? "" : ", ").append(child.child_value());
  }
  if (!list.empty()) headers.add_header(header_name, list);
}

// Adds the headers of the first matching rule. Errors: AccessForbidden if there is none.
Result<void> apply_rules(S3Request& request, std::string_view method, std::string_view requested_headers) {
  const auto bucket = request.objects.find_cached_bucket(request.name.bucket);
  const auto text = bucket ? find_bucket_document(*bucket, kDocumentName) : std::nullopt;
  if (!text) return make_error(S3Error::kAccessForbidden, "the bucket has no CORS configuration");
  pugi::xml_document document;
  ZS_ASSIGN(const pugi::xml_node root, parse_xml(document, *text, kRootName));
  const std::string_view origin = request.find_header("origin").value_or("");
  HttpHeaders& headers = request.common_headers;
  headers.add_header("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method");
  for (const pugi::xml_node rule : root.children("CORSRule")) {
    const auto pattern = find_pattern(rule, "AllowedOrigin", origin);
    if (!pattern || !find_pattern(rule, "AllowedMethod", method) || !allows_headers(rule, requested_headers)) continue;
    headers.add_header("Access-Control-Allow-Origin", *pattern == "*" ? "*" : origin);
    if (*pattern != "*") headers.add_header("Access-Control-Allow-Credentials", "true");
    if (!requested_headers.empty()) {
      headers.add_header("Access-Control-Allow-Headers", absl::AsciiStrToLower(std::string(requested_headers)));
    }
    add_list_header(rule, "AllowedMethod", "Access-Control-Allow-Methods", headers);
    add_list_header(rule, "ExposeHeader", "Access-Control-Expose-Headers", headers);
    add_list_header(rule, "MaxAgeSeconds", "Access-Control-Max-Age", headers);
    return {};
  }
  return make_error(S3Error::kAccessForbidden, "no CORS rule allows this origin, method and headers");
}

}  // namespace

Task<Result<void>> put_bucket_cors(S3Request& request) {
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request));
  pugi::xml_document document;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, kRootName));
  ZS_CO_TRY(check_structure(
      root,
      {{kRootName, {"CORSRule*"}},
       {"CORSRule", {"ID", "AllowedOrigin*", "AllowedMethod*", "AllowedHeader*", "ExposeHeader*", "MaxAgeSeconds"}}}));
  ZS_CO_TRY(check_characters(root));
  const auto rules = root.children("CORSRule");
  if (const ptrdiff_t count = std::distance(rules.begin(), rules.end()); count == 0 || count > kMaxRuleCount) {
    co_return make_error(S3Error::kMalformedXML, "expected 1 to {} CORSRule elements", kMaxRuleCount);
  }
  for (const pugi::xml_node rule : rules) ZS_CO_TRY(validate_rule(rule));
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, serialize_xml(root)));
  co_return co_await request.send_status(200);
}

Task<Result<void>> get_bucket_cors(S3Request& request) {
  return send_bucket_document(request, kDocumentName, kRootName, S3Error::kNoSuchCORSConfiguration);
}

Task<Result<void>> delete_bucket_cors(S3Request& request) {
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, ""));
  co_return co_await request.send_status(204);
}

Task<Result<void>> answer_preflight(S3Request& request) {
  const auto method = request.find_header("access-control-request-method");
  if (!method || !request.find_header("origin")) {
    co_return make_error(S3Error::kBadRequest, "OPTIONS needs the headers Origin and Access-Control-Request-Method");
  }
  ZS_CO_TRY(apply_rules(request, *method, request.find_header("access-control-request-headers").value_or("")));
  co_return co_await request.send_status(200);
}

void add_cors_headers(S3Request& request) {
  const std::string_view method = request.find_header("access-control-request-method").value_or(request.http.method);
  // Without a matching rule the request proceeds, and the browser withholds the response from the page.
  std::ignore = apply_rules(request, method, "");
}

}  // namespace zonestore::s3_handlers
