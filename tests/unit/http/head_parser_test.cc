#include "http/head_parser.h"

#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <map>
#include <random>

#include "http/tokens.h"

namespace zonestore {
namespace {

namespace http = boost::beast::http;

struct ParsedHead {
  std::string start_line;
  std::multimap<std::string, std::string> headers;
  std::optional<uint64_t> content_length;
  bool is_chunked = false;
  bool keep_alive = false;

  bool operator==(const ParsedHead&) const = default;
};

template <bool kIsRequest>
std::optional<ParsedHead> parse_with_beast(std::string_view text) {
  http::parser<kIsRequest, http::empty_body> parser;
  parser.body_limit(boost::none);
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(text), error);
  const bool has_folded_line = text.contains("\r\n ") || text.contains("\r\n\t");
  if (error || has_folded_line) return std::nullopt;
  ParsedHead head{.is_chunked = parser.chunked(), .keep_alive = parser.keep_alive()};
  if (const auto length = parser.content_length()) head.content_length = *length;
  if constexpr (kIsRequest) {
    const size_t host_count = parser.get().count(http::field::host);
    if (host_count > 1 || (host_count == 0 && parser.get().version() == 11)) return std::nullopt;
    head.start_line = std::string(parser.get().method_string()) + ' ' + std::string(parser.get().target());
  } else {
    head.start_line = std::to_string(parser.get().result_int());
  }
  for (const auto& field : parser.get()) {
    if (field.name() == http::field::transfer_encoding && !equals_ignoring_case(field.value(), "chunked")) {
      return std::nullopt;
    }
    head.headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())), field.value());
  }
  return head;
}

std::optional<ParsedHead> parse_head(HttpMessageType type, std::string_view text) {
  const Result<HttpHead> parsed = parse_http_head(type, Buffer::copy_from(text));
  if (!parsed) return std::nullopt;
  ParsedHead head{.start_line = type == HttpMessageType::kRequest ? fmt::format("{} {}", parsed->method, parsed->target)
                                                                  : std::to_string(parsed->status),
                  .content_length = parsed->content_length,
                  .is_chunked = parsed->is_chunked,
                  .keep_alive = parsed->keep_alive};
  for (const auto& [name, value] : parsed->headers) head.headers.emplace(name, value);
  return head;
}

// Returns `start_line` and some headers, with up to two random edits.
std::string generate_head(std::string_view start_line, std::mt19937_64& random) {
  constexpr std::array kLines = {
      "Content-Length: 12",          "content-length:12 , 12",
      "Transfer-Encoding: Chunked",  "Connection: a, close",
      "Connection: Keep-Alive",      "Empty:",
      "Transfer-Encoding: identity", "X-Amz-Meta-A_Rather-Long.Name: \t a  long value with \xc3\xa9 "};
  constexpr std::string_view kDelimiters = "\r\n \t:,";
  std::string text(start_line);
  for (uint64_t count = random() % 4; count > 0; --count) text.append("\r\n").append(kLines[random() % kLines.size()]);
  for (uint64_t count = random() % 3; count > 0; --count) {
    const char byte = random() % 2 == 0 ? kDelimiters[random() % kDelimiters.size()] : static_cast<char>(random());
    text.replace(random() % text.size(), random() % 2, random() % 2, byte);
  }
  text += "\r\n\r\n";
  return text.substr(0, text.find("\r\n\r\n") + 4);
}

TEST(HeadParserTest, AgreesWithBeastOnMutatedRequests) {
  int valid_count = 0;
  for (uint64_t seed = 0; seed < 50'000; ++seed) {
    std::mt19937_64 random(seed);
    const std::string text =
        generate_head(seed % 2 == 0 ? "PUT /bucket/long-key?a=b HTTP/1.1\r\nHost: a" : "GET / HTTP/1.0", random);
    const std::optional<ParsedHead> expected = parse_with_beast<true>(text);
    ASSERT_EQ(parse_head(HttpMessageType::kRequest, text), expected) << testing::PrintToString(text);
    valid_count += expected ? 1 : 0;
  }
  EXPECT_GT(valid_count, 10'000);
  EXPECT_LT(valid_count, 40'000);
}

TEST(HeadParserTest, AgreesWithBeastOnMutatedResponses) {
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937_64 random(seed);
    const std::string text = generate_head(seed % 2 == 0 ? "HTTP/1.1 200 OK" : "HTTP/1.0 204 No Content", random);
    if (text[9] == '0') continue;  // No status is below 100.
    ASSERT_EQ(parse_head(HttpMessageType::kResponse, text), parse_with_beast<false>(text))
        << testing::PrintToString(text);
  }
}

}  // namespace
}  // namespace zonestore
