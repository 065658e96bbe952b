#pragma once

#include <cstdint>
#include <optional>
#include <pugixml.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace zonestore {

// The cluster has one account, which owns everything.
inline constexpr std::string_view kAccountId = "zonestore";

// Whether `text` is UTF-8 with only characters of XML 1.0, which lacks U+FFFE, U+FFFF and most control characters.
bool is_xml_text(std::string_view text);

enum class XmlNamespace : uint8_t { kNone, kS3, kSts };

// Appends an XML 1.0 document to a string. Element names are trusted; text is escaped, and what XML cannot represent
// becomes U+FFFD.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name, XmlNamespace xml_namespace = XmlNamespace::kS3,
                     size_t expected_size = 512);

  void open_element(std::string_view name) { ((output_ += '<') += name) += '>'; }
  void close_element(std::string_view name) { ((output_ += "</") += name) += '>'; }
  // `markup` is not escaped.
  void append_markup(std::string_view markup) { output_ += markup; }
  // Replaces what XML 1.0 cannot represent. With `keeps_characters`, it replaces only bytes that are not UTF-8.
  void append_text(std::string_view text, bool keeps_characters = false);
  // For text that needs no escaping.
  std::string& get_output() { return output_; }

  // Each of these adds one complete element.
  void add_text(std::string_view name, std::string_view text);
  // For diagnostics that quote client input: replaces unprintable bytes, and truncates long text.
  void add_message(std::string_view name, std::string_view text);
  void add_number(std::string_view name, uint64_t number);
  void add_boolean(std::string_view name, bool value) { add_text(name, value ? "true" : "false"); }
  void add_time(std::string_view name, int64_t unix_time_ms);
  void add_account(std::string_view name);

  bool has_replaced_text() const { return has_replaced_text_; }
  std::string finish_document();

 private:
  std::string_view root_name_;
  std::string output_;
  bool has_replaced_text_ = false;
};

// Parses `text` into `document` and returns its root element, which must be `root_name`. Entities that a DTD declares
// are never expanded. Errors: MalformedXML.
Result<pugi::xml_node> parse_xml(pugi::xml_document& document, std::string_view text, std::string_view root_name);

// The children that an element may have, each at most once unless its name ends in `*`.
struct XmlContainer {
  std::string_view name;
  std::initializer_list<std::string_view> child_names;
};

// Refuses what a handler would ignore, as it may be a misplaced or misspelled condition: unknown and repeated
// elements, text in a container, and children of any other element. Errors: MalformedXML.
Result<void> check_structure(pugi::xml_node root, std::initializer_list<XmlContainer> containers);

// Errors: MalformedXML unless all text under `root` satisfies is_xml_text(), so that a response can return it.
Result<void> check_characters(pugi::xml_node root);

// Returns `root` as a document of its own, in the S3 namespace and without comments, attributes or a DTD.
std::string serialize_xml(pugi::xml_node root);

std::optional<std::string_view> find_child_text(pugi::xml_node parent, const char* name);

}  // namespace zonestore
