#pragma once

#include <map>
#include <string>
#include <string_view>

#include "protocol/keys.h"

namespace zonestore {

// A map by index prefixes, none of which starts with another.
template <typename Value>
using PrefixMap = std::map<std::string, Value, std::less<>>;

inline pb::KeyInterval get_prefix_interval(std::string_view prefix) {
  return make_interval(prefix, get_prefix_end(prefix));
}

// Returns the entry whose prefix `key` starts with, or else the first one after `key`.
template <typename Map>
auto seek_prefix(Map& prefixes, std::string_view key) {
  const auto next = prefixes.upper_bound(key);
  return next != prefixes.begin() && key.starts_with(std::prev(next)->first) ? std::prev(next) : next;
}

// Returns the entry whose prefix `key` starts with, or else end().
template <typename Map>
auto find_prefix(Map& prefixes, std::string_view key) {
  const auto entry = seek_prefix(prefixes, key);
  return entry != prefixes.end() && key.starts_with(entry->first) ? entry : prefixes.end();
}

}  // namespace zonestore
