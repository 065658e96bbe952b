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

// The entries of `map` cover disjoint intervals that start at their keys. Returns the one for which `covers_key` holds,
// or else the first one after `key`.
template <typename Map>
auto seek_covering_entry(Map& map, std::string_view key, auto covers_key) {
  const auto next = map.upper_bound(key);
  return next != map.begin() && covers_key(*std::prev(next)) ? std::prev(next) : next;
}

// Returns the entry whose prefix `key` starts with, or else the first one after `key`.
template <typename Map>
auto seek_prefix(Map& prefixes, std::string_view key) {
  return seek_covering_entry(prefixes, key, [key](const auto& entry) { return key.starts_with(entry.first); });
}

// Returns the entry whose prefix `key` starts with, or else end().
template <typename Map>
auto find_prefix(Map& prefixes, std::string_view key) {
  const auto entry = seek_prefix(prefixes, key);
  return entry != prefixes.end() && key.starts_with(entry->first) ? entry : prefixes.end();
}

}  // namespace zonestore
