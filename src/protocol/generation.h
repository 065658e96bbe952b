#pragma once

#include <cstdint>

namespace zonestore {

// The bits of a generation that no append, tag or hold changes. See range/key_generation.h.
inline constexpr uint64_t kGenerationIdentityMask = ~uint64_t{UINT32_MAX};

// All appends of a trip may name one generation, because their offsets order them.
constexpr bool matches_generation(uint64_t expected, uint64_t current, bool is_append) {
  return expected != 0 && ((expected ^ current) & (is_append ? kGenerationIdentityMask : UINT64_MAX)) == 0;
}

}  // namespace zonestore
