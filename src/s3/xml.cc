#include "s3/xml.h"

#include <fmt/format.h>

#include <algorithm>

#include "s3/s3_error.h"
#include "s3/text.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

constexpr int kMaxDepth = 8;
// A CompleteMultipartUpload with 10,000 parts has 80,000 tags. The limit bounds the memory of the DOM.
constexpr ptrdiff_t kMaxTagCount = 131072;
// Holds the longest path of a valid request. An element name that an error quotes may have megabytes.
constexpr size_t kMaxMessageSize = 2048;
constexpr unsigned char kNoncharacterLeadByte = 0xef;  // Starts the three bytes of U+FFFE and of U+FFFF.

bool needs_escape(unsigned char byte) { return byte < 0x20 || byte == '&' || byte == '<' || byte == '>'; }

// Text that a comment or a CDATA section divides is refused, as child_value() would return only its first piece.
struct StructureCheck : pugi::xml_tree_walker {
  bool for_each(pugi::xml_node& node) override {
    return depth() < kMaxDepth && (node.type() == pugi::node_element || node.next_sibling().empty());
  }
};

// pugixml decodes a reference modulo 2^32 and truncates a value at NUL, so DeleteObjects would delete another key.
Result<void> check_character_references(std::string_view text) {
  for (size_t index = text.find("&#"); index != std::string_view::npos; index = text.find("&#", index + 1)) {
    const bool is_hexadecimal = text.substr(index).starts_with("&#x");
    const size_t start = index + (is_hexadecimal ? 3 : 2);
    const size_t end = text.find_first_not_of("0123456789abcdefABCDEF", start);
    if (end == std::string_view::npos || text[end] != ';') continue;
    const uint32_t code_point =
        parse_integer<uint32_t>(text.substr(start, end - start), is_hexadecimal ? 16 : 10).value_or(0);
    if (code_point == 0 || (code_point >= 0xd800 && code_point <= 0xdfff) || code_point > 0x10ffff) {
      return make_error(S3Error::kMalformedXML, "the reference at offset={} is NUL or not a Unicode character", index);
    }
  }
  return {};
}

// NOLINTNEXTLINE(misc-no-recursion): parse_xml() limits the depth.
void add_children(XmlWriter& xml, pugi::xml_node parent) {
  for (const pugi::xml_node child : parent.children()) {
    if (child.type() == pugi::node_element) {
      xml.open_element(child.name());
      add_children(xml, child);
      xml.close_element(child.name());
    } else {
      xml.append_text(child.value());
    }
  }
}

}  // namespace

bool is_xml_text(std::string_view text) {
  const auto is_forbidden = [](unsigned char byte) {
    return byte < 0x20 && byte != '\t' && byte != '\n' && byte != '\r';
  };
  return is_valid_utf8(text) && std::ranges::none_of(text, is_forbidden) && !text.contains("\xef\xbf\xbe") &&
         !text.contains("\xef\xbf\xbf");
}

XmlWriter::XmlWriter(std::string_view root_name, XmlNamespace xml_namespace, size_t expected_size)
    : root_name_(root_name) {
  output_.reserve(expected_size);
  (output_ += "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<") += root_name;
  if (xml_namespace == XmlNamespace::kSts) {
    output_ += R"( xmlns="https://sts.amazonaws.com/doc/2011-06-15/")";
  } else if (xml_namespace == XmlNamespace::kS3) {
    output_ += R"( xmlns="http://s3.amazonaws.com/doc/2006-03-01/")";
  }
  output_ += '>';
}

void XmlWriter::append_text(std::string_view text, bool keeps_characters) {
  const bool is_utf8 = is_valid_utf8(text);
  const auto needs_check = [&](unsigned char byte) {
    return needs_escape(byte) || (is_utf8 ? byte == kNoncharacterLeadByte : byte > 0x7f);
  };
  while (true) {
    const auto length = static_cast<size_t>(std::ranges::find_if(text, needs_check) - text.begin());
    output_ += text.substr(0, length);
    if (length == text.size()) return;
    const std::string_view character = text.substr(length, is_utf8 && !needs_escape(text[length]) ? 3 : 1);
    text.remove_prefix(length + character.size());
    if (character == "&") {
      output_ += "&amp;";
    } else if (character == "<") {
      output_ += "&lt;";
    } else if (character == ">") {
      output_ += "&gt;";
    } else if (!is_xml_text(character) && !(keeps_characters && is_utf8)) {
      output_ += "\uFFFD";
      has_replaced_text_ = true;
    } else if (character.size() == 1) {
      output_ += fmt::format("&#x{:x};", static_cast<int>(character.front()));
    } else {
      output_ += character;
    }
  }
}

void XmlWriter::add_text(std::string_view name, std::string_view text) {
  open_element(name);
  append_text(text);
  close_element(name);
}

void XmlWriter::add_message(std::string_view name, std::string_view text) {
  std::string message(text.substr(0, kMaxMessageSize));
  const bool is_utf8 = is_valid_utf8(message);
  std::ranges::replace_if(message, [&](unsigned char byte) { return byte < 0x20 || (byte > 0x7e && !is_utf8); }, '?');
  add_text(name, message);
}

void XmlWriter::add_number(std::string_view name, uint64_t number) {
  const fmt::format_int digits(number);
  add_text(name, {digits.data(), digits.size()});
}

void XmlWriter::add_time(std::string_view name, int64_t unix_time_ms) {
  open_element(name);
  append_iso_time(output_, unix_time_ms);
  close_element(name);
}

void XmlWriter::add_account(std::string_view name) {
  open_element(name);
  output_.append("<ID>").append(kAccountId).append("</ID><DisplayName>").append(kAccountId).append("</DisplayName>");
  close_element(name);
}

std::string XmlWriter::finish_document() {
  close_element(root_name_);
  return std::move(output_);
}

Result<pugi::xml_node> parse_xml(pugi::xml_document& document, std::string_view text, std::string_view root_name) {
  if (!is_valid_utf8(text) || std::ranges::count(text, '<') > kMaxTagCount) {
    return make_error(S3Error::kMalformedXML, "the body is not UTF-8 or has more than {} tags", kMaxTagCount);
  }
  ZS_TRY(check_character_references(text));
  const pugi::xml_parse_result parsed = document.load_buffer(
      text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata_single, pugi::encoding_utf8);
  if (!parsed) return make_error(S3Error::kMalformedXML, "{} at offset={}", parsed.description(), parsed.offset);
  pugi::xml_node root = document.document_element();
  StructureCheck structure_check;
  if (root.name() != root_name || !root.next_sibling().empty() || !root.traverse(structure_check)) {
    return make_error(S3Error::kMalformedXML, "expected one {} document of at most {} levels, without mixed content",
                      root_name, kMaxDepth);
  }
  return root;
}

// NOLINTNEXTLINE(misc-no-recursion): parse_xml() limits the depth.
Result<void> check_structure(pugi::xml_node root, std::initializer_list<XmlContainer> containers) {
  const auto* const container = std::ranges::find(containers, std::string_view(root.name()), &XmlContainer::name);
  const bool is_container = container != containers.end();
  for (const pugi::xml_node child : root.children()) {
    if (child.type() != pugi::node_element) {
      if (!is_container || std::string_view(child.value()).find_first_not_of(" \t\r\n") == std::string_view::npos)
        continue;
      return make_error(S3Error::kMalformedXML, "unexpected text in {}", root.name());
    }
    const std::string_view name = child.name();
    const auto is_allowed = [&](std::string_view allowed) {
      if (allowed.ends_with('*')) return name == allowed.substr(0, allowed.size() - 1);
      return name == allowed && child.next_sibling(child.name()).empty();
    };
    if (!is_container || std::ranges::none_of(container->child_names, is_allowed))
      return make_error(S3Error::kMalformedXML, "{} has an unexpected or repeated element {}", root.name(), name);
    ZS_TRY(check_structure(child, containers));
  }
  return {};
}

Result<void> check_characters(pugi::xml_node root) {
  const pugi::xml_node invalid = root.find_node([](pugi::xml_node node) { return !is_xml_text(node.value()); });
  if (invalid.empty()) return {};
  return make_error(S3Error::kMalformedXML, "{} has a character that XML 1.0 does not allow", invalid.parent().name());
}

std::string serialize_xml(pugi::xml_node root) {
  XmlWriter xml(root.name());
  add_children(xml, root);
  return xml.finish_document();
}

std::optional<std::string_view> find_child_text(pugi::xml_node parent, const char* name) {
  if (parent.child(name).empty()) return std::nullopt;
  return parent.child_value(name);
}

}  // namespace zonestore
