#include <gtest/gtest.h>

#include "s3/handlers/conditions.h"
#include "s3/timestamp.h"
#include "s3/xml.h"

namespace zonestore {
namespace {

TEST(TextTest, DecodesQueries) {
  const QueryParameters expected = {{"uploads", ""}, {"a b", "c=d/+"}, {"percent", "%zz%2"}};
  EXPECT_EQ(parse_query("uploads&&a+b=c=d%2f%2B&percent=%zz%2"), expected);
  EXPECT_EQ(decode_percent("a+b%20"), "a+b ");
}

TEST(TextTest, EncodingsRoundTripEveryByte) {
  std::string bytes;
  for (int value = 0; value < 256; ++value) bytes += static_cast<char>(value);
  std::string encoded;
  append_percent_encoded(encoded, bytes, /*keep_slashes=*/false);
  EXPECT_EQ(decode_percent(encoded, /*plus_is_space=*/true), bytes);
  EXPECT_EQ(decode_hex(encode_hex(bytes)), bytes);
  EXPECT_EQ(decode_base64(encode_base64(bytes)), bytes);
}

TEST(TimestampTest, FormatsAndParsesEachFormat) {
  constexpr int64_t kLeapDay = 1709251199;
  std::string iso_time;
  append_iso_time(iso_time, (kLeapDay * 1000) + 999);
  EXPECT_EQ(iso_time, "2024-02-29T23:59:59.000Z");
  EXPECT_EQ(format_http_time(kLeapDay), "Thu, 29 Feb 2024 23:59:59 GMT");
  EXPECT_EQ(format_amz_time(kLeapDay), "20240229T235959Z");
  EXPECT_EQ(parse_iso_time(iso_time), kLeapDay);
  EXPECT_EQ(parse_amz_time("20240229T235959Z"), kLeapDay);
  for (const char* text : {"Thu, 29 Feb 2024 23:59:59 GMT", "Thu, 29 Feb 2024 23:59:59 -0000",
                           "Thursday, 29-Feb-24 23:59:59 GMT", "Thu Feb 29 23:59:59 2024"}) {
    EXPECT_EQ(parse_http_time(text), kLeapDay) << text;
  }
  EXPECT_FALSE(parse_amz_time("20230229T235959Z"));
  EXPECT_FALSE(parse_http_time("infinite-future"));
}

std::string describe_range(std::string_view header) {
  const auto range = parse_range(header);
  if (!range) return "ignored";
  const auto offsets = resolve_range(*range, 100);
  return offsets ? fmt::format("[{}, {})", offsets->start_offset, offsets->end_offset) : "unsatisfiable";
}

TEST(RangeTest, ResolvesAgainstObjectSize) {
  EXPECT_EQ(describe_range("bytes=4-7"), "[4, 8)");
  EXPECT_EQ(describe_range("bytes=-10"), "[90, 100)");
  for (const char* header : {"bytes=0-", "bytes=-500", "bytes=0-99999999999999999999999"}) {
    EXPECT_EQ(describe_range(header), "[0, 100)") << header;
  }
  for (const char* header : {"bytes=100-", "bytes=-0"}) EXPECT_EQ(describe_range(header), "unsatisfiable") << header;
  for (const char* header : {"bytes=7-4", "bytes=1-2,4-5", "lines=1-2", "bytes=-", "bytes=5", ""}) {
    EXPECT_EQ(describe_range(header), "ignored") << header;
  }
}

TEST(XmlTest, PreservesText) {
  for (const std::string_view text : {"</Key>&amp;\"]]>", " ", "a\r\nb\t", "\x7f\uFF21\uFFFD"}) {
    XmlWriter xml("Delete");
    xml.add_text("Key", text);
    pugi::xml_document document;
    EXPECT_EQ(parse_xml(document, xml.finish_document(), "Delete").value().child_value("Key"), text);
  }
}

TEST(XmlTest, AcceptsOnlyReferencesToUnicodeScalarValues) {
  const auto parse_key = [](std::string_view markup) {
    pugi::xml_document document;
    const auto root = parse_xml(document, fmt::format("<Delete><Key>{}</Key></Delete>", markup), "Delete");
    return std::string(root ? root->child_value("Key") : "rejected");
  };
  EXPECT_EQ(parse_key("&#0097;&#x10FFFF;&amp;#0;"), "a\U0010FFFF&#0;");
  for (const char* markup :
       {"a&#x00;b", "a&#4294967296;b", "a&#x100000000;b", "&#x100000061;", "&#x110000;", "&#xD800;"})
    EXPECT_EQ(parse_key(markup), "rejected") << markup;
}

TEST(XmlTest, RejectsDocumentsThatCouldBeMisread) {
  for (const std::string_view text :
       {"", "<Other/>", "<Delete>", "<Delete>\xff</Delete>", "<Delete><Key>a&#0;b</Key></Delete>",
        "<Delete><Key>a<![CDATA[b]]></Key></Delete>",
        "<Delete><a><a><a><a><a><a><a><a><a/></a></a></a></a></a></a></a></a></Delete>"}) {
    pugi::xml_document document;
    EXPECT_FALSE(parse_xml(document, text, "Delete")) << text;
  }
}

}  // namespace
}  // namespace zonestore
