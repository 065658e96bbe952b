#include "cluster/failure_domain.h"

#include <boost/locale/encoding_utf.hpp>
#include <locale>
#include <string_view>

namespace zonestore {

std::string normalize_failure_domain(const std::string& name) {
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
