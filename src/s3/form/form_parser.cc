#include "s3/form/form_parser.h"

#include <absl/strings/ascii.h>

#include "s3/limits.h"
#include "s3/s3_error.h"
#include "s3/text.h"

namespace zonestore {
namespace {

constexpr size_t kMaxBoundaryLength = 70;  // RFC 2046, section 5.1.1.

std::unexpected<Error> make_size_error() {
  return make_error(S3Error::kMaxPostPreDataLengthExceededError, "the form fields before the file exceed {} bytes",
                    kMaxFormFieldsSize);
}

// Removes the text up to and including `separator`, and returns it without the separator.
std::optional<std::string_view> take_until(std::string_view& text, std::string_view separator) {
  const size_t length = text.find(separator);
  if (length == std::string_view::npos) return std::nullopt;
  return std::exchange(text, text.substr(length + separator.size())).substr(0, length);
}

// Returns VALUE of `TYPE; name=VALUE` or `TYPE; name="VALUE"`, or an empty string. Browsers percent-encode a quotation
// mark and send a backslash as it is, so there are no escape sequences.
std::string_view get_header_parameter(std::string_view header, std::string_view name) {
  for (take_token(header, ';'); !header.empty(); take_token(header, ';')) {
    const std::string_view parameter_name = trim_whitespace(take_token(header, '='));
    std::string_view value = trim_whitespace(header.substr(0, header.find(';')));
    if (value.starts_with('"')) {
      take_token(header, '"');
      value = take_token(header, '"');
    }
    if (equals_ignoring_case(parameter_name, name)) return value;
  }
  return {};
}

std::string_view get_content_disposition(std::string_view part_headers) {
  while (!part_headers.empty()) {
    std::string_view line = take_token(part_headers, '\n');
    if (equals_ignoring_case(take_token(line, ':'), "content-disposition")) return take_token(line, '\r');
  }
  return {};
}

Result<void> expand_filename(std::string_view path, Form& form) {
  const std::string_view filename = path.substr(path.find_last_of("/\\") + 1);
  size_t added_size = 0;
  for (auto& [name, value] : form.fields) {
    std::string expanded;
    std::string_view remainder = value;
    while (const auto text = take_until(remainder, "${filename}")) {
      added_size += filename.size();
      if (added_size > kMaxFormFieldsSize) return make_size_error();
      expanded.append(*text).append(filename);
    }
    value = expanded.append(remainder);
  }
  return {};
}

}  // namespace

std::optional<std::string_view> Form::find_field(std::string_view lowercase_name) const {
  const auto found = fields.find(lowercase_name);
  if (found == fields.end()) return std::nullopt;
  return found->second;
}

Result<Form> parse_form(std::string_view content_type, std::string_view body_prefix) {
  const std::string_view boundary = get_header_parameter(content_type, "boundary");
  if (!equals_ignoring_case(trim_whitespace(take_token(content_type, ';')), "multipart/form-data")) {
    return make_error(S3Error::kPreconditionFailed, "a POST to a bucket needs Content-Type multipart/form-data");
  }
  if (boundary.empty() || boundary.size() > kMaxBoundaryLength) {
    return make_error(S3Error::kMalformedPOSTRequest, "expected a boundary of 1 to {} bytes", kMaxBoundaryLength);
  }
  Form form{.delimiter = fmt::format("\r\n--{}", boundary)};
  std::string_view text = body_prefix.substr(0, kMaxFormFieldsSize);
  // The first delimiter needs no line break before it.
  std::optional<std::string_view> content = take_until(text, std::string_view(form.delimiter).substr(2));
  while (content) {
    if (text.starts_with("--")) return make_error(S3Error::kInvalidArgument, "the form has no field named file");
    const auto part_headers = take_until(text, "\r\n\r\n");
    if (!part_headers) break;
    const std::string_view disposition = get_content_disposition(*part_headers);
    const std::string name = absl::AsciiStrToLower(std::string(get_header_parameter(disposition, "name")));
    if (name.empty()) return make_error(S3Error::kMalformedPOSTRequest, "a part has no name in Content-Disposition");
    if (name == "file") {
      ZS_TRY(expand_filename(get_header_parameter(disposition, "filename"), form));
      form.unparsed_text.assign(text.begin(), body_prefix.end());
      return form;
    }
    content = take_until(text, form.delimiter);
    const auto [field, is_new] = form.fields.try_emplace(name);
    field->second.append(is_new ? "" : ",").append(content.value_or(""));
  }
  if (body_prefix.size() >= kMaxFormFieldsSize) return make_size_error();
  return make_error(S3Error::kMalformedPOSTRequest, "the body is not multipart/form-data with boundary={}", boundary);
}

}  // namespace zonestore
