#pragma once

#include <bit>
#include <boost/align/align_down.hpp>
#include <boost/align/align_up.hpp>
#include <cstring>
#include <optional>
#include <string_view>
#include <type_traits>

namespace zonestore {

using boost::alignment::align_down;
using boost::alignment::align_up;

static_assert(std::endian::native == std::endian::little, "stored structs are little-endian");

// A struct without padding, whose memory representation is its stored form.
template <typename T>
concept StoredStruct = std::has_unique_object_representations_v<T>;

template <StoredStruct T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

// Returns no value if `bytes` is too short.
template <StoredStruct T>
std::optional<T> load_struct(std::string_view bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
  return value;
}

}  // namespace zonestore
