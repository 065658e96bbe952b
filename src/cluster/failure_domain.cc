#include "cluster/failure_domain.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <cstdlib>
#include <memory>

namespace zonestore {
namespace {

utf8proc_int32_t replace_separator(utf8proc_int32_t code_point, void*) {
  return utf8proc_category_string(code_point)[0] == 'Z' ? ' ' : code_point;
}

}  // namespace

std::string normalize_failure_domain(const std::string& name) {
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the options are bit flags.
  const auto options =
      static_cast<utf8proc_option_t>(UTF8PROC_COMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
  utf8proc_uint8_t* output = nullptr;
  const utf8proc_ssize_t size = utf8proc_map_custom(reinterpret_cast<const utf8proc_uint8_t*>(name.data()),
                                                    std::ssize(name), &output, options, replace_separator, nullptr);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> output_owner(output, &std::free);
  std::string normalized = size < 0 ? name : std::string(output, output + size);
  std::erase_if(normalized, absl::ascii_isspace);
  return normalized;
}

}  // namespace zonestore
