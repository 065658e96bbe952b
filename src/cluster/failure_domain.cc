#include "cluster/failure_domain.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <locale>
#include <string_view>

namespace zonestore {

std::string normalize_failure_domain(const std::string& name) {
  // Minimal images have no locale files.
  if (std::ranges::all_of(name, absl::ascii_isascii)) {
    std::string normalized = absl::AsciiStrToLower(name);
    std::erase_if(normalized, absl::ascii_isspace);
    return normalized;
  }
  // No-break and zero-width spaces, which isspace() excludes.
  constexpr std::wstring_view kOtherSpaces = L"\u00a0\u2007\u200b\u202f\u2060\ufeff";
  static const std::locale kUnicodeLocale("C.UTF-8");
  std::wstring normalized;
  for (const wchar_t character : boost::locale::conv::utf_to_utf<wchar_t>(name)) {
    if (std::isspace(character, kUnicodeLocale) || kOtherSpaces.contains(character)) continue;
    normalized.push_back(std::tolower(character, kUnicodeLocale));
  }
  return boost::locale::conv::utf_to_utf<char>(normalized);
}

}  // namespace zonestore
