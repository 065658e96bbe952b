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

// Appends an XML document to a string. Element names are trusted; text is escaped.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name, size_t expected_size = 512);

  void open_element(std::string_view name) { ((output_ += '<') += name) += '>'; }
  void close_element(std::string_view name) { ((output_ += "</") += name) += '>'; }
  // `markup` is not escaped.
  void append_markup(std::string_view markup) { output_ += markup; }
  void append_text(std::string_view text);
  // For text that needs no escaping.
  std::string& get_output() { return output_; }

  // Each of these adds one complete element.
  void add_text(std::string_view name, std::string_view text);
  // For diagnostics that quote client input: replaces the bytes that XML cannot represent.
  void add_message(std::string_view name, std::string_view text);
  void add_number(std::string_view name, uint64_t number);
  void add_boolean(std::string_view name, bool value) { add_text(name, value ? "true" : "false"); }
  void add_time(std::string_view name, int64_t unix_time_ms);
  void add_account(std::string_view name);

  std::string finish_document();

 private:
  std::string_view root_name_;
  std::string output_;
};

// Parses `text` into `document` and returns its root element, which must be `root_name`. Entities that a DTD declares
// are never expanded. Errors: MalformedXML.
Result<pugi::xml_node> parse_xml(pugi::xml_document& document, std::string_view text, std::string_view root_name);

// Returns `root` as a document of its own, in the S3 namespace and without comments, attributes or a DTD.
std::string serialize_xml(pugi::xml_node root);

std::optional<std::string_view> find_child_text(pugi::xml_node parent, const char* name);

// Errors: MalformedXML if `parent` has a child element whose name is not in `names`.
Result<void> check_child_names(pugi::xml_node parent, std::initializer_list<std::string_view> names);

}  // namespace zonestore
