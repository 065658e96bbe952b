#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace zonestore {

// The part of a multipart/form-data body that precedes the content of the field `file`.
struct Form {
  std::optional<std::string_view> find_field(std::string_view lowercase_name) const;

  // By lowercase name. The values of a repeated name are joined by commas, and ${filename} is expanded.
  std::map<std::string, std::string, std::less<>> fields;
  std::string delimiter;      // It ends the file's content.
  std::string unparsed_text;  // It starts with the file's content.
};

// `body_prefix` is the whole body, or at least its first kMaxFormFieldsSize bytes.
// Errors: PreconditionFailed (the content type), MalformedPOSTRequest, MaxPostPreDataLengthExceededError,
// InvalidArgument (no file).
Result<Form> parse_form(std::string_view content_type, std::string_view body_prefix);

}  // namespace zonestore
