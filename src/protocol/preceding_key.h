#pragma once

#include <string>
#include <string_view>

namespace zonestore {

// Returns the highest index key below `key` whose object key is valid, which turns an exclusive bound into an inclusive
// one. Requires: the object key of `key` is not empty, and is UTF-8 up to its last character.
std::string find_preceding_key(std::string_view key);

}  // namespace zonestore
