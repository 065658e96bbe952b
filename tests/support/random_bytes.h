#pragma once

#include <cstdint>
#include <random>
#include <string>

namespace zonestore {

// The result depends only on `size` and `seed`.
inline std::string make_random_bytes(size_t size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

}  // namespace zonestore
