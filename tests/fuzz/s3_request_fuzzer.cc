// The input is one HTTP request. It is served as it is, which exercises SigV4 parsing, and again with a valid
// signature, which exercises the handlers' header, query and XML parsers. Each response must be well-formed XML.
#include <spdlog/spdlog.h>

#include <map>

#include "fuzz/fuzz_target.h"
#include "http/head_parser.h"
#include "s3/xml.h"
#include "support/fake_s3_environment.h"

namespace zonestore {

void fuzz_input(std::string_view input) {
  spdlog::set_level(spdlog::level::err);
  constexpr std::string_view kHeadEnd = "\r\n\r\n";
  if (!input.contains(kHeadEnd)) return;
  const size_t head_size = input.find(kHeadEnd) + kHeadEnd.size();
  const auto head = parse_http_head(HttpMessageType::kRequest, Buffer::copy_from(input.substr(0, head_size)));
  if (!head || head->target.starts_with("/_zonestore/")) return;

  FakeRequest request{.method = std::string(head->method),
                      .target = std::string(head->target),
                      .headers = {},
                      .body = std::string(input.substr(head_size))};
  FakeRequest signable_request = request;
  std::map<std::string, std::string> signable_headers;
  for (const auto& [name, value] : head->headers) {
    request.headers.emplace_back(name, value);
    signable_headers.emplace(name, value);
  }
  for (const char* name : {"authorization", "x-amz-date", "x-amz-content-sha256"}) signable_headers.erase(name);
  signable_request.headers.assign(signable_headers.begin(), signable_headers.end());

  // STS has no bucket. An absolute URL is not parsed here.
  const bool may_be_sts = !head->target.starts_with('/') || head->target.substr(0, head->target.find('?')) == "/";
  static FakeS3Environment environment;
  const std::string_view hash = head->find_header("x-amz-content-sha256").value_or(kUnsignedPayload);
  for (const FakeRequest& sent :
       {request, environment.sign_request(signable_request, environment.root_credentials, hash)}) {
    pugi::xml_document document;
    const std::string body = environment.send_request(sent);
    ZS_CHECK(parse_xml(document, body, "Error") || (may_be_sts && parse_xml(document, body, "ErrorResponse")) ||
             parse_xml(document, body, "DeleteResult"));
  }
}

}  // namespace zonestore
